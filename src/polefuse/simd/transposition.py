"""Generates the code that transposes LANE_COUNT rows of 32-bit words to vectors, and back."""

import itertools
from typing import Any, Final

from llvmlite import ir
from numba.core import cgutils

from polefuse.simd.vectors import (
    INTEGER_TYPE,
    IS_VECTOR_ONE_REGISTER,
    LANE_COUNT,
    LLVM_TYPES,
    emit_shuffle,
)

WORD_BYTES: Final = 4
WORDS_TYPE: Final = LLVM_TYPES[INTEGER_TYPE]
# A call spills every vector register, which costs more than transposing this many columns.
_MAX_INLINED_WIDTH: Final = 3


def _transpose_tile(builder: Any, vectors: list[Any]) -> list[Any]:
    """Transpose a square matrix by exchanging one bit of the row and column index at a time."""
    lanes = range(LANE_COUNT)
    for bit in (1 << level for level in reversed(range(LANE_COUNT.bit_length() - 1))):
        lower = [LANE_COUNT + lane - bit if lane & bit else lane for lane in lanes]
        vectors = [
            emit_shuffle(
                builder,
                vectors[row & ~bit],
                vectors[row | bit],
                [lane + (row & bit) for lane in lower],
            )
            for row in lanes
        ]
    return vectors


def _transfer_tile(builder: Any, rows: list[Any], block: Any, width: int, is_store: bool) -> None:
    """Move width words between the addresses rows and the vectors at block."""
    row_type = ir.VectorType(WORDS_TYPE.element, width)
    rows = [builder.bitcast(row, row_type.as_pointer()) for row in rows]
    columns = [builder.gep(block, [cgutils.intp_t(column)]) for column in range(width)]
    if is_store:
        vectors = [*map(builder.load, columns), *[WORDS_TYPE(ir.Undefined)] * (LANE_COUNT - width)]
        for row, vector in zip(rows, _transpose_tile(builder, vectors), strict=True):
            builder.store(emit_shuffle(builder, vector, vector, list(range(width))), row, align=1)
        return
    padding, lanes = row_type(ir.Undefined), [min(lane, width) for lane in range(LANE_COUNT)]
    vectors = [emit_shuffle(builder, builder.load(row, align=1), padding, lanes) for row in rows]
    for column, vector in zip(columns, _transpose_tile(builder, vectors), strict=False):
        builder.store(vector, column)


def _transpose_quads(builder: Any, vectors: list[Any]) -> list[Any]:
    """Transpose the 4 by 4 matrix in each half of four vectors of eight words."""
    lower = 0, 8, 1, 9, 4, 12, 5, 13
    for _ in range(2):
        vectors = [
            emit_shuffle(builder, vectors[row], vectors[row + 2], [lane + shift for lane in lower])
            for row in range(2)
            for shift in (0, 2)
        ]
    return vectors


def _transfer_quads(builder: Any, rows: list[Any], block: Any, width: int, is_store: bool) -> None:
    """Like _transfer_tile, for 256-bit registers, of which a whole tile would need 32.

    It takes four columns of eight rows at a time. The loads and stores exchange the halves.
    """
    quad_type, half_type = (ir.VectorType(WORDS_TYPE.element, count) for count in (4, 8))
    block = builder.bitcast(block, half_type.as_pointer())
    for first, half in itertools.product(sorted({*range(0, width - 4, 4), width - 4}), range(2)):
        offset = cgutils.intp_t(first * WORD_BYTES)
        quads = [
            builder.bitcast(builder.gep(row, [offset]), quad_type.as_pointer())
            for row in rows[8 * half : 8 * half + 8]
        ]
        columns = [builder.gep(block, [cgutils.intp_t(2 * (first + i) + half)]) for i in range(4)]
        if is_store:
            vectors = _transpose_quads(builder, [*map(builder.load, columns)])
            for row, quad in enumerate(quads):
                vector, lanes = vectors[row % 4], [row // 4 * 4 + lane for lane in range(4)]
                builder.store(emit_shuffle(builder, vector, vector, lanes), quad, align=1)
        else:
            values = [builder.load(quad, align=1) for quad in quads]
            vectors = [
                emit_shuffle(builder, values[row], values[row + 4], list(range(8)))
                for row in range(4)
            ]
            for column, vector in zip(columns, _transpose_quads(builder, vectors), strict=True):
                builder.store(vector, column)


def _define_function(function: Any, width: int, is_store: bool) -> None:
    function.linkage = "linkonce_odr"
    function.attributes.add("alwaysinline" if width <= _MAX_INLINED_WIDTH else "noinline")
    data, row_bytes, rows, block, word_count = function.args
    builder = ir.IRBuilder(function.append_basic_block())
    offsets = [
        builder.mul(builder.sext(builder.extract_element(rows, lane), row_bytes.type), row_bytes)
        for lane in map(cgutils.int32_t, range(LANE_COUNT))
    ]
    transfer = _transfer_tile if IS_VECTOR_ONE_REGISTER or width < 4 else _transfer_quads
    zero, step = cgutils.intp_t(0), cgutils.intp_t(width)
    last_start = builder.sub(word_count, step)
    with cgutils.for_range_slice(builder, zero, word_count, step) as (start, _):
        # The last tile overlaps its predecessor, so no word beyond word_count is accessed.
        start = builder.select(builder.icmp_signed("<", start, last_start), start, last_start)
        tile = builder.gep(data, [builder.mul(start, cgutils.intp_t(WORD_BYTES))])
        addresses = [builder.gep(tile, [offset]) for offset in offsets]
        transfer(builder, addresses, builder.gep(block, [start]), width, is_store)
    builder.ret_void()


def emit_transposition(
    builder: Any, data: Any, row_bytes: int, rows: Any, block: Any, word_count: int, is_store: bool
) -> None:
    """Copy word_count words from data + rows * row_bytes to block, or back if is_store."""
    width = min(word_count, LANE_COUNT)
    arguments = [data, cgutils.intp_t(row_bytes), rows, block, cgutils.intp_t(word_count)]
    function_type = ir.FunctionType(ir.VoidType(), [argument.type for argument in arguments])
    name = f"polefuse_{'store' if is_store else 'load'}_tiles_{width}"
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    if function.is_declaration:
        _define_function(function, width, is_store)
    builder.call(function, arguments)
