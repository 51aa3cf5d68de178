"""Operations across the lanes of a vector, and on one field of LANE_COUNT records."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from polefuse.simd.arrays import emit_bounds_check, emit_data_pointer
from polefuse.simd.vectors import (
    FLOAT_TYPE,
    INTEGER_TYPE,
    LANE_COUNT,
    LLVM_TYPES,
    MASK_TYPE,
    define_intrinsic,
    emit_call,
    emit_shuffle,
    promote_types,
)


@define_intrinsic
def get_lane(typing_context: Any, vector: Any, lane: Any) -> Any:
    """Return one lane of a float32 vector, or of an int32 vector as an int64."""
    result = types.int64 if vector == INTEGER_TYPE else vector.dtype

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return context.cast(builder, builder.extract_element(*values), vector.dtype, result)

    return result(vector, types.int64), generate_code


@define_intrinsic
def find_largest_lane(typing_context: Any, vector: Any) -> Any:
    """Return the largest value of a float32 vector, ignoring NaN, or of an int32 vector."""
    name = {FLOAT_TYPE: "fmax.v{}f32", INTEGER_TYPE: "smax.v{}i32"}[vector].format(LANE_COUNT)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_call(builder, f"llvm.vector.reduce.{name}", values[0].type.element, values[0])

    return vector.dtype(vector), generate_code


@define_intrinsic
def load_mask(typing_context: Any, array: Any, start: Any) -> Any:
    """Return array.flat[start : start + LANE_COUNT], for bool elements."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        emit_bounds_check(context, builder, array, *values)
        address = builder.gep(emit_data_pointer(context, builder, array, values[0]), [values[1]])
        bytes_type = ir.VectorType(cgutils.int8_t, LANE_COUNT)
        flags = builder.load(builder.bitcast(address, bytes_type.as_pointer()), align=1)
        return builder.icmp_unsigned("!=", flags, bytes_type(None))

    return MASK_TYPE(array, types.int64), generate_code


@define_intrinsic
def count_bits(typing_context: Any, bits: Any) -> Any:
    """Return the number of set bits of an int64."""
    return types.int64(types.int64), lambda _, builder, __, values: builder.ctpop(values[0])


@define_intrinsic
def add_pair_products(typing_context: Any, total: Any, first: Any, second: Any) -> Any:
    """Return total plus the dot product of first and second, whose lanes are two int16 each."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        halves, words = (ir.VectorType(ir.IntType(bits), 2 * LANE_COUNT) for bits in (16, 32))
        products = builder.mul(
            *(builder.sext(builder.bitcast(v, halves), words) for v in values[1:])
        )
        even, odd = (
            emit_shuffle(builder, products, products, list(range(start, 2 * LANE_COUNT, 2)))
            for start in range(2)
        )
        return builder.add(values[0], builder.add(even, odd))

    return INTEGER_TYPE(INTEGER_TYPE, INTEGER_TYPE, INTEGER_TYPE), generate_code


def _get_element_type(records: Any, name: Any) -> Any:
    field_type = records.dtype.typeof(name.literal_value)
    return getattr(field_type, "dtype", field_type)


def _emit_addresses(context: Any, builder: Any, signature: Any, values: Any) -> list[Any]:
    """Return each lane's address. values are the records, the rows, the name and the columns."""
    records, _, name = signature.args[:3]
    element = context.get_data_type(_get_element_type(records, name))
    emit_bounds_check(context, builder, records, *values[:2])
    data = builder.bitcast(
        emit_data_pointer(context, builder, records, values[0]), cgutils.voidptr_t
    )
    data = builder.gep(data, [cgutils.intp_t(records.dtype.offset(name.literal_value))])
    row_bytes, element_bytes = (
        LLVM_TYPES[INTEGER_TYPE]([size] * LANE_COUNT)
        for size in (records.dtype.size, context.get_abi_sizeof(element))
    )
    offsets = builder.add(builder.mul(values[1], row_bytes), builder.mul(values[3], element_bytes))
    return [
        builder.bitcast(
            builder.gep(data, [builder.extract_element(offsets, lane)]), element.as_pointer()
        )
        for lane in map(cgutils.int32_t, range(LANE_COUNT))
    ]


@define_intrinsic
def gather_field(typing_context: Any, records: Any, rows: Any, name: Any, columns: Any) -> Any:
    """Return records[name][rows, columns] as float32, int32 or bool. A scalar has column 0.

    records must be smaller than 2 GiB.
    """
    if not isinstance(name, types.Literal):
        return None
    element = _get_element_type(records, name)
    result = promote_types(element)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        vector = LLVM_TYPES[result](None)
        for lane, address in enumerate(_emit_addresses(context, builder, signature, values)):
            value = context.unpack_value(builder, element, address, align=1)
            value = context.cast(builder, value, element, result.dtype)
            vector = builder.insert_element(vector, value, cgutils.int32_t(lane))
        return vector

    return result(records, INTEGER_TYPE, name, INTEGER_TYPE), generate_code


@define_intrinsic
def scatter_field(
    typing_context: Any, records: Any, rows: Any, name: Any, columns: Any, vector: Any
) -> Any:
    """Set what gather_field returns."""
    if not isinstance(name, types.Literal):
        return None
    element = _get_element_type(records, name)
    vector = promote_types(element)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        for lane, address in enumerate(_emit_addresses(context, builder, signature, values)):
            value = builder.extract_element(values[4], cgutils.int32_t(lane))
            value = context.cast(builder, value, vector.dtype, element)
            context.pack_value(builder, element, value, address, align=1)

    return types.none(records, INTEGER_TYPE, name, INTEGER_TYPE, vector), generate_code


@define_intrinsic
def prefetch_record(typing_context: Any, records: Any, index: Any, byte_count: Any) -> Any:
    """Start loading the first byte_count bytes of records[index]. Any index is safe."""
    if not isinstance(byte_count, types.Literal):
        return None

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        record = builder.gep(emit_data_pointer(context, builder, records, values[0]), [values[1]])
        for offset in map(cgutils.intp_t, range(0, byte_count.literal_value, 64)):
            address = builder.gep(builder.bitcast(record, cgutils.voidptr_t), [offset])
            options = map(cgutils.int32_t, (0, 3, 1))  # for reading, into every level, data
            emit_call(builder, "llvm.prefetch", ir.VoidType(), address, *options)

    return types.none(records, types.int64, byte_count), generate_code
