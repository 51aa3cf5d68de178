"""Blocks: LANE_COUNT records or matrix rows on the stack, transposed so that fields are vectors.

A block has the attributes, nested records and one-dimensional arrays of its record type, so code
for one record also works on a block. Only float32 and int32 fields are accessible. A block is
valid until the kernel that loaded or allocated it returns.
"""

import hashlib
import operator
from typing import Any, Final, TypeAlias

import numba.extending
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, AttributeTemplate, infer_global

from polefuse.simd.arrays import emit_bounds_check, emit_data_pointer
from polefuse.simd.transposition import WORD_BYTES, WORDS_TYPE, emit_transposition
from polefuse.simd.vectors import (
    FLOAT_TYPE,
    INTEGER_TYPE,
    LANE_COUNT,
    LLVM_TYPES,
    VectorType,
    define_intrinsic,
)

Block: TypeAlias = Any

_VECTOR_TYPES: Final = {types.float32: FLOAT_TYPE, types.int32: INTEGER_TYPE}


def _get_size(element: Any) -> int:
    return int(getattr(element, "size", WORD_BYTES) * getattr(element, "nitems", 1))


class BlockType(types.Type):  # type: ignore[misc]
    """The bytes start to end of a record or array type."""

    def __init__(self, element: Any, start: int = 0, end: int | None = None) -> None:
        self.element, self.start, self.end = element, start, end or _get_size(element)
        self.word_count = (self.end - self.start) // WORD_BYTES
        digest = hashlib.sha256(str(element).encode()).hexdigest()[:12]
        super().__init__(f"Block({digest}, {self.start}, {self.end})")


@numba.extending.register_model(BlockType)
class _BlockModel(numba.extending.models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, block_type: BlockType) -> None:
        super().__init__(manager, block_type, WORDS_TYPE.as_pointer())


def _get_field_type(block: BlockType, name: str) -> Any:
    field = getattr(block.element, "fields", {}).get(name)
    if field is None or not block.start <= field.offset < block.end:
        return None
    is_nested = isinstance(field.type, types.Record | types.NestedArray)
    return BlockType(field.type) if is_nested else _VECTOR_TYPES[field.type]


def _emit_field_address(builder: Any, block: BlockType, pointer: Any, name: str) -> Any:
    word_index = (block.element.offset(name) - block.start) // WORD_BYTES
    return builder.gep(pointer, [cgutils.intp_t(word_index)])


@numba.extending.infer_getattr
class _FieldTemplate(AttributeTemplate):  # type: ignore[misc]
    key = BlockType

    def generic_resolve(self, block: BlockType, name: str) -> Any:
        return _get_field_type(block, name)


def _get_field(context: Any, builder: Any, block: BlockType, pointer: Any, name: str) -> Any:
    address = _emit_field_address(builder, block, pointer, name)
    llvm_type = LLVM_TYPES.get(_get_field_type(block, name))
    return builder.bitcast(builder.load(address), llvm_type) if llvm_type else address


def _set_field(context: Any, builder: Any, signature: Any, values: Any, name: str) -> None:
    block, value_type = signature.args
    field_type = _get_field_type(block, name)
    address = _emit_field_address(builder, block, values[0], name)
    value = context.cast(builder, values[1], value_type, field_type)
    if isinstance(field_type, BlockType):
        cgutils.memcpy(builder, address, value, cgutils.intp_t(field_type.word_count))
    else:
        builder.store(builder.bitcast(value, WORDS_TYPE), address)


class _ItemTemplate(AbstractTemplate):  # type: ignore[misc]
    def generic(self, operands: Any, keywords: Any) -> Any:
        block, _, *value = operands
        if not isinstance(block, BlockType):
            return None
        item = _VECTOR_TYPES[block.element.dtype]
        return types.none(block, types.int64, item) if value else item(block, types.int64)


def _get_item(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    words = builder.load(builder.gep(values[0], [values[1]]))
    return builder.bitcast(words, LLVM_TYPES[signature.return_type])


def _set_item(context: Any, builder: Any, signature: Any, values: Any) -> None:
    builder.store(builder.bitcast(values[2], WORDS_TYPE), builder.gep(values[0], [values[1]]))


numba.extending.lower_getattr_generic(BlockType)(_get_field)
numba.extending.lower_setattr_generic(BlockType)(_set_field)
infer_global(operator.getitem)(_ItemTemplate)
infer_global(operator.setitem)(_ItemTemplate)
numba.extending.lower_builtin(operator.getitem, BlockType, types.int64)(_get_item)
numba.extending.lower_builtin(operator.setitem, BlockType, types.int64, VectorType)(_set_item)


def _emit_allocation(builder: Any, block: BlockType) -> Any:
    return cgutils.alloca_once(builder, WORDS_TYPE, block.word_count)


def _emit_transfer(
    context: Any, builder: Any, array: Any, block: BlockType, values: Any, is_store: bool
) -> None:
    """values are the array, the rows and the block."""
    data = emit_data_pointer(context, builder, array, values[0])
    data = builder.gep(builder.bitcast(data, cgutils.voidptr_t), [cgutils.intp_t(block.start)])
    row_bytes = _get_size(block.element)
    emit_bounds_check(context, builder, array, values[0], values[1], row_bytes)
    emit_transposition(builder, data, row_bytes, values[1], values[2], block.word_count, is_store)


def _define_load(block: BlockType, array: Any, *literals: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointer = _emit_allocation(builder, block)
        _emit_transfer(context, builder, array, block, (*values[:2], pointer), is_store=False)
        return pointer

    return block(array, INTEGER_TYPE, *literals), generate_code


def _define_allocation(block: BlockType, *arguments: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointer = _emit_allocation(builder, block)
        size = cgutils.intp_t(block.word_count * WORD_BYTES * LANE_COUNT)
        cgutils.memset(builder, pointer, size, 0)
        return pointer

    return block(*arguments), generate_code


def _build_row_type(width: Any) -> BlockType:
    return BlockType(types.NestedArray(types.float32, (width,)))


@define_intrinsic
def load_records(typing_context: Any, records: Any, rows: Any) -> Any:
    """Return records[rows] as a block."""
    return _define_load(BlockType(records.dtype), records)


@define_intrinsic
def load_fields(typing_context: Any, records: Any, rows: Any, first: Any, last: Any) -> Any:
    """Return a block with the fields of records[rows] from the name first to the name last."""
    if not isinstance(first, types.Literal):
        return None
    start, final = (records.dtype.fields[name.literal_value] for name in (first, last))
    block = BlockType(records.dtype, start.offset, final.offset + _get_size(final.type))
    return _define_load(block, records, first, last)


@define_intrinsic
def load_rows(typing_context: Any, matrix: Any, rows: Any, width: Any) -> Any:
    """Return matrix[rows] as a block. The float32 matrix has the constant width."""
    if not isinstance(width, types.Literal) or matrix.dtype != types.float32:
        return None
    return _define_load(_build_row_type(width.literal_value), matrix, width)


@define_intrinsic
def store_block(typing_context: Any, array: Any, rows: Any, block: Any) -> Any:
    """Write block to array[rows]. Lanes with the same row must hold the same values."""
    if array.dtype not in (block.element, getattr(block.element, "dtype", None)):
        return None

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        _emit_transfer(context, builder, array, block, values, is_store=True)

    return types.none(array, INTEGER_TYPE, block), generate_code


@define_intrinsic
def allocate_records(typing_context: Any, dtype: Any) -> Any:
    """Return a block of zeros with the fields of a structured dtype."""
    return _define_allocation(BlockType(dtype.dtype), dtype)


@define_intrinsic
def allocate_rows(typing_context: Any, width: Any) -> Any:
    """Return a block of zeros that is indexed from 0 to the constant width."""
    if not isinstance(width, types.Literal):
        return None
    return _define_allocation(_build_row_type(width.literal_value), width)


@define_intrinsic
def view_columns(typing_context: Any, block: Any) -> Any:
    """Return the float32 values of block by index, as one type for all blocks."""
    return _build_row_type(1)(block), lambda _, builder, __, values: values[0]


@define_intrinsic
def slice_columns(typing_context: Any, block: Any, start: Any) -> Any:
    """Return view_columns(block) from the column start onwards."""
    signature = _build_row_type(1)(block, types.int64)
    return signature, lambda _, builder, __, values: builder.gep(values[0], [values[1]])


@define_intrinsic
def add_record(typing_context: Any, total: Any, record: Any) -> Any:
    """Add every field of record to that of total. All fields are float32."""
    if total != record:
        return None

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        pointer_type = ir.VectorType(ir.FloatType(), total.size // WORD_BYTES).as_pointer()
        target, source = (builder.bitcast(value, pointer_type) for value in values)
        result = builder.fadd(builder.load(target, align=1), builder.load(source, align=1))
        builder.store(result, target, align=1)

    return types.none(total, record), generate_code


@define_intrinsic
def clear_record(typing_context: Any, record: Any) -> Any:
    """Set every field of one record to 0."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        cgutils.memset(builder, values[0], cgutils.intp_t(record.size), 0)

    return types.none(record), generate_code
