"""Bit-packs the columns of a table of integers into 64-bit words: see journal/result-format.md.

A column starts with a base value, a narrow width and a wide width. If the widths are equal, each
row is its value minus the base. Otherwise each row is one bit that selects the width, then the
zigzag code of its value minus the base. Signed fields are biased to be unsigned.
"""

from typing import Any, Final

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy.typing import NDArray

from polefuse.jit import kernel

_FIELD: Final = np.dtype([("offset", "i8"), ("byte_count", "i8"), ("sign_bit", "i8")])
_WIDTH_BITS: Final = 6
_MAX_FIELD_BYTES: Final = 4
_MAX_WIDTH: Final = 8 * _MAX_FIELD_BYTES + 1
_CENTRE_SAMPLE_COUNT: Final = 15


def describe_fields(dtype: np.dtype[np.void]) -> NDArray[Any]:
    """Return the layout of dtype, whose fields are unpadded integers of at most four bytes."""
    fields, offset = [], 0
    for name in dtype.names or ():
        byte_count = dtype[name].itemsize
        fields.append((offset, byte_count, (dtype[name].kind == "i") << 8 * byte_count - 1))
        offset += byte_count
    return np.array(fields, _FIELD)


def compute_max_word_count(content_bytes: int, field_count: int) -> int:
    """Return the words that suffice for tables with these totals of bytes and fields."""
    return content_bytes // 8 + field_count + 2


@kernel
def _write_bits(words: NDArray[np.uint64], position: int, value: int, width: int) -> int:
    """Append value, which is below 2**width, to zeroed words; return the next bit position."""
    shift = np.uint64(position & 63)
    words[position >> 6] |= np.uint64(value) << shift
    words[(position >> 6) + 1] = np.uint64(value) >> np.uint64(1) >> np.uint64(63) - shift
    return position + width


@kernel
def _read_bits(words: NDArray[np.uint64], position: int, width: int) -> int:
    """Return the width bits at position. Any position stays within words."""
    index, shift = np.uint64(min(position >> 6, len(words) - 2)), np.uint64(position & 63)
    bits = (
        words[index] >> shift | words[index + np.uint64(1)] << np.uint64(1) << np.uint64(63) - shift
    )
    return int(np.int64(bits)) & (1 << width) - 1


@kernel
def _count_bits(value: int) -> int:
    return int(64 - leading_zeros(value))


@kernel
def _encode_zigzag(value: int) -> int:
    return value << 1 ^ value >> 63


@kernel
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


@kernel
def _choose_code(values: NDArray[np.int64]) -> tuple[int, int, int]:
    """Return the base, narrow width and wide width that give values the fewest bits."""
    lowest = highest = values[0]
    for row in range(len(values)):
        lowest, highest = min(lowest, values[row]), max(highest, values[row])
    width = _count_bits(highest - lowest)
    best, best_bit_count = (lowest, width, width), width * len(values)
    if width <= 1:
        return best
    median, counts = _estimate_median(values), np.zeros(_MAX_WIDTH + 1, np.int64)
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


@kernel
def encode_table(
    content: NDArray[np.uint8], fields: NDArray[Any], words: NDArray[np.uint64], position: int
) -> int:
    """Append the rows in content [row, byte] to zeroed words; return the next bit position."""
    values = np.empty(len(content), np.int64)
    for field in fields[: len(fields) if len(content) else 0]:
        values[:] = field["sign_bit"]
        for byte in range(field["byte_count"]):
            plane = content[:, field["offset"] + byte]
            for row in range(len(values)):
                values[row] ^= np.int64(plane[row]) << 8 * byte
        base, narrow, wide = _choose_code(values)
        position = _write_bits(words, position, base, 8 * field["byte_count"])
        position = _write_bits(words, position, wide << _WIDTH_BITS | narrow, 2 * _WIDTH_BITS)
        if narrow == wide:
            for row in range(len(values) if wide else 0):
                position = _write_bits(words, position, values[row] - base, wide)
            continue
        for row in range(len(values)):
            code = _encode_zigzag(values[row] - base)
            is_wide = int(code >> narrow > 0)
            width = 1 + narrow + is_wide * (wide - narrow)
            position = _write_bits(words, position, code << 1 | is_wide, width)
    return position


@kernel
def decode_table(
    content: NDArray[np.uint8], fields: NDArray[Any], words: NDArray[np.uint64], position: int
) -> int:
    """Fill content [row, byte] from the bit position in words; return the next position."""
    values = np.empty(len(content), np.int64)
    for field in fields[: len(fields) if len(content) else 0]:
        base = _read_bits(words, position, 8 * field["byte_count"])
        widths = _read_bits(words, position + 8 * field["byte_count"], 2 * _WIDTH_BITS)
        wide, narrow = widths >> _WIDTH_BITS, widths & (1 << _WIDTH_BITS) - 1
        position += 8 * field["byte_count"] + 2 * _WIDTH_BITS
        values[:] = base
        if narrow == wide:
            for row in range(len(values) if wide else 0):
                values[row] += _read_bits(words, position, wide)
                position += wide
        else:
            for row in range(len(values)):
                bits = _read_bits(words, position, 1 + wide)
                width = narrow + (bits & 1) * (wide - narrow)
                code = bits >> 1 & (1 << width) - 1
                values[row] += code >> 1 ^ -(code & 1)
                position += 1 + width
        for byte in range(field["byte_count"]):
            plane, sign_bit = content[:, field["offset"] + byte], field["sign_bit"]
            for row in range(len(values)):
                plane[row] = (values[row] ^ sign_bit) >> 8 * byte
    return position
