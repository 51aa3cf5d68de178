"""Bit-packs the columns of tables of integers into 64-bit words: see journal/result-format.md.

A column starts with a base value, a narrow width and a wide width. If the widths are equal, each
row is its value minus the base. Otherwise each row is one bit that selects the width, then the
zigzag code of its value minus the base. Signed fields are biased to be unsigned.
"""

from collections.abc import Sequence
from typing import Any, Final

import numpy as np
from numba.core import types
from numba.cpython.unsafe.numbers import leading_zeros
from numba.extending import intrinsic
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel

_FIELD: Final = np.dtype(
    [(name, "i8") for name in ("table", "row_bytes", "offset", "byte_count", "sign_bit")]
)
_WIDTH_BITS: Final = 6
_WIDTH_MASK: Final = 2**_WIDTH_BITS - 1
MIN_WORD_COUNT: Final = 2
_MAX_FIELD_BYTES: Final = 4
_MAX_WIDTH: Final = 8 * _MAX_FIELD_BYTES + 1
_READ_BITS: Final = 62
_CENTRE_SAMPLE_COUNT: Final = 15


def describe_fields(dtypes: Sequence[np.dtype[np.void]]) -> NDArray[Any]:
    """Return the layout of tables of dtypes, whose fields are integers of at most four bytes."""
    fields = []
    for table, dtype in enumerate(dtypes):
        for field_dtype, offset, *_ in (dtype.fields or {}).values():
            sign_bit = (field_dtype.kind == "i") << 8 * field_dtype.itemsize - 1
            fields.append((table, dtype.itemsize, offset, field_dtype.itemsize, sign_bit))
    return np.array(fields, _FIELD)


def compute_max_word_count(content_bytes: int, field_count: int) -> int:
    """Return the words that suffice for tables with these totals of bytes and fields."""
    return content_bytes // 8 + field_count + MIN_WORD_COUNT


@internal_kernel
def _write_bits(words: NDArray[np.uint64], position: int, value: int, width: int) -> int:
    """Append value, which is below 2**width, to words; return the next bit position."""
    shift = np.uint64(position & 63)
    words[position >> 6] |= np.uint64(value) << shift
    words[(position >> 6) + 1] = np.uint64(value) >> np.uint64(1) >> np.uint64(63) - shift
    return position + width


@internal_kernel
def _read_bits(words: NDArray[np.uint64], position: int, width: int) -> int:
    """Return the width bits at position. Any position stays within words."""
    index, shift = np.uint64(min(position >> 6, len(words) - 2)), np.uint64(position & 63)
    bits = (
        words[index] >> shift | words[index + np.uint64(1)] << np.uint64(1) << np.uint64(63) - shift
    )
    return int(np.int64(bits)) & (1 << width) - 1


@internal_kernel
def _count_bits(value: int) -> int:
    return int(64 - leading_zeros(value))


@internal_kernel
def _encode_zigzag(value: int) -> int:
    return value << 1 ^ value >> 63


@internal_kernel
def _select_width(narrow: int, wide: int, is_wide: int) -> int:
    # LLVM compiles a conditional or a product into a branch, which would often be mispredicted.
    return (wide << 8 | narrow) >> 8 * is_wide & _WIDTH_MASK


@internal_kernel
def _estimate_median(values: NDArray[np.int64]) -> int:
    samples = values[:: len(values) // _CENTRE_SAMPLE_COUNT + 1]
    median, min_distance = 0, 1 << 62
    for candidate in samples:
        distance = 0
        for sample in samples:
            distance += abs(sample - candidate)
        if distance < min_distance:
            median, min_distance = candidate, distance
    return median


@internal_kernel
def _choose_code(values: NDArray[np.int64], counts: NDArray[np.int64]) -> tuple[int, int, int]:
    """Return the base, narrow width and wide width that give values the fewest bits."""
    lowest = highest = values[0]
    for row in range(len(values)):
        lowest, highest = min(lowest, values[row]), max(highest, values[row])
    width = _count_bits(highest - lowest)
    best, best_bit_count = (lowest, width, width), width * len(values)
    if width <= 1:
        return best
    median, counts[:] = _estimate_median(values), 0
    for row in range(len(values)):
        counts[_count_bits(_encode_zigzag(values[row] - median))] += 1
    wide = _count_bits(_encode_zigzag(lowest - median) | _encode_zigzag(highest - median))
    narrow_count = 0
    for narrow in range(wide):
        narrow_count += counts[narrow]
        bit_count = (1 + wide) * len(values) - (wide - narrow) * narrow_count
        if bit_count < best_bit_count:
            best, best_bit_count = (median, narrow, wide), bit_count
    return best


@intrinsic  # type: ignore[untyped-decorator]
def _load_integer(typing_context: Any, content: Any, offset: Any, example: Any) -> Any:
    """Return the integer of the type of example in the bytes of content from offset."""

    def emit_load(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array, index, item = arguments
        data = context.make_array(signature.args[0])(context, builder, array).data
        pointer = builder.bitcast(builder.gep(data, [index]), item.type.as_pointer())
        return builder.load(pointer, align=1)

    return example(content, offset, example), emit_load


@internal_kernel
def _read_column(values: NDArray[np.int64], content: NDArray[np.uint8], field: Any) -> None:
    """Invert _write_column."""
    row_bytes, offset, sign_bit = field["row_bytes"], field["offset"], field["sign_bit"]
    if field["byte_count"] == 1:
        for row in range(len(values)):
            values[row] = _load_integer(content, row * row_bytes + offset, np.uint8(0)) ^ sign_bit
    elif field["byte_count"] == 2:
        for row in range(len(values)):
            values[row] = _load_integer(content, row * row_bytes + offset, np.uint16(0)) ^ sign_bit
    else:
        for row in range(len(values)):
            values[row] = _load_integer(content, row * row_bytes + offset, np.uint32(0)) ^ sign_bit


@intrinsic  # type: ignore[untyped-decorator]
def _store_integer(typing_context: Any, content: Any, offset: Any, value: Any) -> Any:
    """Store value, a NumPy integer, in the bytes of content from offset, which may be unaligned."""

    def emit_store(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        array, index, item = arguments
        pointer = builder.gep(
            context.make_array(signature.args[0])(context, builder, array).data, [index]
        )
        builder.store(item, builder.bitcast(pointer, item.type.as_pointer()), align=1)

    return types.void(content, offset, value), emit_store


@internal_kernel
def _write_column(values: NDArray[np.int64], content: NDArray[np.uint8], field: Any) -> None:
    """Fill field in the rows of content, which has as many as values. It assumes little-endian."""
    row_bytes, offset, sign_bit = field["row_bytes"], field["offset"], field["sign_bit"]
    if field["byte_count"] == 1:
        for row in range(len(values)):
            _store_integer(content, row * row_bytes + offset, np.uint8(values[row] ^ sign_bit))
    elif field["byte_count"] == 2:
        for row in range(len(values)):
            _store_integer(content, row * row_bytes + offset, np.uint16(values[row] ^ sign_bit))
    else:
        for row in range(len(values)):
            _store_integer(content, row * row_bytes + offset, np.uint32(values[row] ^ sign_bit))


@internal_kernel
def _encode_column(
    values: NDArray[np.int64],
    base_width: int,
    words: NDArray[np.uint64],
    position: int,
    counts: NDArray[np.int64],
) -> int:
    """Append the code of values, which it overwrites, and return the next bit position."""
    base, narrow, wide = _choose_code(values, counts)
    header = (wide << _WIDTH_BITS | narrow) << base_width | base
    position = _write_bits(words, position, header, base_width + 2 * _WIDTH_BITS)
    if not wide:
        return position
    # Each value becomes its code above its width, in a loop that the compiler vectorizes.
    for row in range(len(values)):
        code, width = values[row] - base, wide
        if narrow != wide:
            code = _encode_zigzag(code)
            is_wide = int(code >> narrow > 0)
            code, width = code << 1 | is_wide, 1 + _select_width(narrow, wide, is_wide)
        values[row] = code << _WIDTH_BITS | width
    # One write serves several rows, which shortens the chain of dependent stores.
    group_size = _READ_BITS // (wide + (narrow != wide))
    for start in range(0, len(values), group_size):
        bits = bit_count = 0
        for item in values[start : start + group_size]:
            bits, bit_count = (
                bits | item >> _WIDTH_BITS << bit_count,
                bit_count + (item & _WIDTH_MASK),
            )
        position = _write_bits(words, position, bits, bit_count)
    return position


@internal_kernel
def _decode_column(
    values: NDArray[np.int64], base_width: int, words: NDArray[np.uint64], position: int
) -> int:
    header = _read_bits(words, position, base_width + 2 * _WIDTH_BITS)
    narrow, wide = header >> base_width & _WIDTH_MASK, header >> base_width + _WIDTH_BITS
    base, position = header & (1 << base_width) - 1, position + base_width + 2 * _WIDTH_BITS
    if not wide:
        values[:] = base
        return position
    # One read serves several rows, which shortens the chain of dependent instructions per row.
    group_size = max(_READ_BITS // (wide + (narrow != wide)), 1)
    for start in range(0, len(values), group_size):
        bits, group = _read_bits(words, position, _READ_BITS), values[start : start + group_size]
        if narrow == wide:
            for row in range(len(group)):
                group[row], bits = base + (bits & (1 << wide) - 1), bits >> wide
            position += wide * len(group)
            continue
        for row in range(len(group)):
            width = _select_width(narrow, wide, bits & 1)
            code = bits >> 1 & (1 << width) - 1
            group[row], bits = base + (code >> 1 ^ -(code & 1)), bits >> 1 >> width
            position += 1 + width
    return position


@kernel
def encode_tables(
    content: NDArray[np.uint8],
    fields: NDArray[Any],
    row_counts: tuple[int, ...],
    words: NDArray[np.uint64],
) -> int:
    """Write the tables that are concatenated in content to words; return the words used."""
    values, counts = np.empty(max(row_counts), np.int64), np.empty(_MAX_WIDTH + 1, np.int64)
    words[0] = position = start = end = 0
    for field in fields:
        column = values[: row_counts[field["table"]]]
        if field["offset"] == 0:
            start, end = end, end + len(column) * field["row_bytes"]
        if len(column):
            _read_column(column, content[start:end], field)
            position = _encode_column(column, 8 * field["byte_count"], words, position, counts)
    word_count = position // 64 + MIN_WORD_COUNT
    words[word_count - 1] = 0  # padding, because _read_bits loads two words
    return word_count


@kernel
def decode_tables(
    content: NDArray[np.uint8],
    fields: NDArray[Any],
    row_counts: tuple[int, ...],
    words: NDArray[np.uint64],
) -> None:
    """Fill content with the first tables in words, whose sizes sum to its length."""
    values, position, start, end = np.empty(max(row_counts), np.int64), 0, 0, 0
    for field in fields:
        column = values[: row_counts[field["table"]]]
        if field["offset"] == 0:
            start, end = end, end + len(column) * field["row_bytes"]
        if len(column) and end <= len(content):
            position = _decode_column(column, 8 * field["byte_count"], words, position)
            _write_column(column, content[start:end], field)
