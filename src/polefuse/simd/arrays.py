"""Moves vectors from and to contiguous arrays. Indices are flat.

Like Numba's own indices, they are bounds-checked only with NUMBA_BOUNDSCHECK=1.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numpy.typing import DTypeLike, NDArray

from polefuse.jit import internal_kernel
from polefuse.simd.vectors import (
    FLOAT_TYPE,
    INTEGER_TYPE,
    LANE_COUNT,
    LLVM_TYPES,
    Vector,
    define_intrinsic,
    emit_call,
    emit_shuffle,
    get_lane_indices,
    promote_types,
)

_CACHE_LINE_BYTES = 64


def build_padded_dtype(fields: list[Any]) -> np.dtype[Any]:
    """Return an aligned structured dtype whose size is a multiple of a cache line."""
    size = -np.dtype(fields, align=True).itemsize % _CACHE_LINE_BYTES
    return np.dtype([*fields, *[("padding", np.uint8, (size,))] * (size > 0)], align=True)


def allocate_aligned(count: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return count zeros that start at a cache line."""
    size = count * np.dtype(dtype).itemsize
    buffer = np.zeros(size + _CACHE_LINE_BYTES, np.uint8)
    return np.frombuffer(buffer.data, dtype, count, -buffer.ctypes.data % _CACHE_LINE_BYTES)


def emit_data_pointer(context: Any, builder: Any, array_type: Any, array: Any) -> Any:
    """Return the address of the first element of array."""
    if array_type.layout != "C":
        raise TypeError(f"expected a C-contiguous array, got {array_type}")
    return context.make_array(array_type)(context, builder, array).data


def emit_bounds_check(
    context: Any, builder: Any, array_type: Any, array: Any, indices: Any, item_bytes: int = 0
) -> None:
    """Raise IndexError unless each of indices names an item of array, if bounds checks are on.

    indices is an int32 vector, or the first of LANE_COUNT consecutive ones. An item has item_bytes,
    or else the size of an element.
    """
    if not context.enable_boundscheck:
        return
    fields = context.make_array(array_type)(context, builder, array)
    count = fields.nitems
    if item_bytes:
        count = builder.udiv(builder.mul(count, fields.itemsize), count.type(item_bytes))
    if isinstance(indices.type, ir.VectorType):
        # As unsigned numbers, negative indices are the highest.
        name = f"llvm.vector.reduce.umax.v{LANE_COUNT}i32"
        highest = builder.zext(emit_call(builder, name, cgutils.int32_t, indices), count.type)
    else:
        last = builder.add(indices, indices.type(LANE_COUNT - 1))
        highest = builder.select(builder.icmp_unsigned(">", indices, last), indices, last)
    with cgutils.if_unlikely(builder, builder.icmp_unsigned(">=", highest, count)):
        context.call_conv.return_user_exc(builder, IndexError, ("a lane is out of bounds",))


@define_intrinsic
def load_vector(typing_context: Any, array: Any, start: Any) -> Any:
    """Return array.flat[start : start + LANE_COUNT], for float32, int32 or int16 elements."""
    result = promote_types(array.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        emit_bounds_check(context, builder, array, *values[:2])
        address = builder.gep(emit_data_pointer(context, builder, array, values[0]), [values[1]])
        stored_type = ir.VectorType(context.get_data_type(array.dtype), LANE_COUNT)
        vector = builder.load(builder.bitcast(address, stored_type.as_pointer()), align=1)
        return builder.sext(vector, LLVM_TYPES[result])  # no instruction if the types are equal

    return result(array, types.int64), generate_code


@define_intrinsic
def store_vector(typing_context: Any, array: Any, start: Any, vector: Any) -> Any:
    """Set array.flat[start : start + LANE_COUNT], for float32 or int32 elements."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        emit_bounds_check(context, builder, array, *values[:2])
        address = builder.gep(emit_data_pointer(context, builder, array, values[0]), [values[1]])
        builder.store(values[2], builder.bitcast(address, values[2].type.as_pointer()), align=1)

    return types.none(array, types.int64, promote_types(array.dtype)), generate_code


def _emit_short_pointer(context: Any, builder: Any, array_type: Any, array: Any) -> Any:
    data = emit_data_pointer(context, builder, array_type, array)
    return builder.bitcast(data, ir.VectorType(ir.FloatType(), array_type.nitems).as_pointer())


@define_intrinsic
def load_short_array(typing_context: Any, array: Any) -> Any:
    """Return a record's float32 array of at most LANE_COUNT elements, followed by zeros."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        vector = builder.load(_emit_short_pointer(context, builder, array, values[0]), align=1)
        lanes = [min(lane, array.nitems) for lane in range(LANE_COUNT)]
        return emit_shuffle(builder, vector, vector.type(None), lanes)

    return FLOAT_TYPE(array), generate_code


@define_intrinsic
def store_short_array(typing_context: Any, array: Any, vector: Any) -> Any:
    """Set what load_short_array returns."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        vector = emit_shuffle(builder, values[1], values[1], list(range(array.nitems)))
        builder.store(vector, _emit_short_pointer(context, builder, array, values[0]), align=1)

    return types.none(array, FLOAT_TYPE), generate_code


@define_intrinsic
def gather_vector(typing_context: Any, array: Any, indices: Any) -> Any:
    """Return array.flat[indices], converted to float32, int32 or bool."""
    result = promote_types(array.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        emit_bounds_check(context, builder, array, *values[:2])
        data = emit_data_pointer(context, builder, array, values[0])
        vector = LLVM_TYPES[result](None)
        for lane in map(cgutils.int32_t, range(LANE_COUNT)):
            address = builder.gep(data, [builder.extract_element(values[1], lane)])
            element = context.unpack_value(builder, array.dtype, address)
            element = context.cast(builder, element, array.dtype, result.dtype)
            vector = builder.insert_element(vector, element, lane)
        return vector

    return result(array, INTEGER_TYPE), generate_code


@define_intrinsic
def scatter_vector(typing_context: Any, array: Any, indices: Any, vector: Any) -> Any:
    """Set array.flat[indices]."""
    vector = promote_types(array.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        emit_bounds_check(context, builder, array, *values[:2])
        data = emit_data_pointer(context, builder, array, values[0])
        for lane in map(cgutils.int32_t, range(LANE_COUNT)):
            index, element = (builder.extract_element(value, lane) for value in values[1:])
            element = context.cast(builder, element, vector.dtype, array.dtype)
            context.pack_value(builder, array.dtype, element, builder.gep(data, [index]))

    return types.none(array, INTEGER_TYPE, vector), generate_code


@define_intrinsic
def prefetch_rows(typing_context: Any, array: Any, start: Any, count: Any) -> Any:
    """Start loading array[start : start + count] into the cache. Any start is safe."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        data = emit_data_pointer(context, builder, array, values[0])
        row_bytes = cgutils.intp_t(context.get_abi_sizeof(context.get_data_type(array.dtype)))
        if array.ndim > 1:
            strides = context.make_array(array)(context, builder, values[0]).strides
            row_bytes = builder.extract_value(strides, 0)
        offset, size = (builder.mul(value, row_bytes) for value in values[1:])
        first = builder.gep(builder.bitcast(data, cgutils.voidptr_t), [offset])
        zero, step = cgutils.intp_t(0), cgutils.intp_t(_CACHE_LINE_BYTES)
        with cgutils.for_range_slice(builder, zero, size, step) as (line, _):
            options = map(cgutils.int32_t, (0, 3, 1))  # for reading, into every level, data
            emit_call(builder, "llvm.prefetch", ir.VoidType(), builder.gep(first, [line]), *options)

    return types.none(array, types.int64, types.int64), generate_code


@internal_kernel
def get_block_rows(start: int, end: int) -> Vector:
    """Return LANE_COUNT rows from start, padded with copies of row end - 1.

    A padding lane computes and stores the same values as the lane that it copies, so the last
    block of a loop needs no mask.
    """
    return min(start + get_lane_indices(), end - 1)
