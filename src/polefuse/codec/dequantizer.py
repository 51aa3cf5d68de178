"""Codes to component values, LANE_COUNT components at a time. See quantizer.py for the format."""

from collections.abc import Iterator
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.quantizer import (
    CELL_BITS,
    CELL_COUNT,
    FRACTION_BITS,
    FRACTION_COUNT,
    MAX_COMPONENT_BITS,
    Quantizer,
)
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import load_vector, prefetch_rows, store_vector
from polefuse.simd.blocks import load_rows
from polefuse.simd.vectors import LANE_COUNT, Vector, get_lane_indices, select_lanes

_WORD_BYTES: Final = 4
_WORD_BITS: Final = 8 * _WORD_BYTES
_PREFETCH_DISTANCE: Final = 8  # tokens
_NODE_COUNT: Final = 2 * CELL_COUNT
_ENTRY_COUNT: Final = _NODE_COUNT + CELL_COUNT

# The fields of one layer and one vector of components that lie within one little-endian word.
_SEGMENT_DTYPE: Final = np.dtype(
    [
        ("rotations", np.int32, LANE_COUNT),  # to the left, from the word to the component's code
        ("masks", np.int32, LANE_COUNT),  # the bits of the code
        ("byte_offset", np.int32),
    ]
)


class Dequantizer(NamedTuple):
    """The tables of a Quantizer, arranged for decoding."""

    component_count: int
    mode_by_prefix: NDArray[np.uint8]
    segments: NDArray[Any]  # [segment] of _SEGMENT_DTYPE
    # [mode, vector, rate + 1]: rate i reads the segments from entry 0 to entry i + 1.
    segment_offsets: NDArray[np.int64]
    bit_counts: NDArray[np.int32]  # [mode, rate, padded component]
    # [mode, padded component, _ENTRY_COUNT, 2]: each node's value and variance, then each cell's
    # lower edge and width.
    entries: NDArray[np.float32]


def _list_segments(starts: NDArray[np.int64], counts: NDArray[np.int64]) -> Iterator[NDArray[Any]]:
    """Cover the fields at the bit offsets starts. counts has the bits before and after them."""
    widths = counts[1] - counts[0]
    is_pending, low_bits = widths > 0, MAX_COMPONENT_BITS - counts[1]
    while is_pending.any():
        byte_offset = starts[is_pending.argmax()] // 8
        shifts = starts - 8 * byte_offset
        is_covered = is_pending & (shifts + widths <= _WORD_BITS)
        masks = is_covered * ((1 << widths) - 1 << low_bits)
        yield np.array(((low_bits - shifts) % _WORD_BITS, masks, byte_offset), _SEGMENT_DTYPE)
        is_pending &= ~is_covered


def build_dequantizer(quantizer: Quantizer) -> Dequantizer:
    """Return the decoding tables of quantizer."""
    mode_count, layer_count, component_count = quantizer.bit_counts.shape
    no_padding, padding = (0, 0), (0, -component_count % LANE_COUNT)
    counts = np.pad(quantizer.bit_counts, (no_padding, no_padding, padding)).astype(np.int64)
    widths = np.diff(counts, axis=1).reshape(mode_count, -1)
    starts = widths.cumsum(axis=1) - widths + quantizer.mode_code_lengths[:, None]
    starts = starts.reshape(mode_count, layer_count - 1, -1, LANE_COUNT)
    vector_counts = counts.reshape(mode_count, layer_count, -1, LANE_COUNT)
    offsets = np.zeros((mode_count, starts.shape[2], layer_count), np.int64)
    segments: list[NDArray[Any]] = []
    for mode, vector, layer in np.ndindex(mode_count, starts.shape[2], layer_count - 1):
        offsets[mode, vector, layer] = len(segments)
        layer_counts = vector_counts[mode, layer : layer + 2, vector]
        segments += _list_segments(starts[mode, layer, vector], layer_counts)
        offsets[mode, vector, layer + 1] = len(segments)
    nodes = np.stack([quantizer.node_values, quantizer.node_variances], axis=-1)
    cells = np.stack([quantizer.cell_edges[..., :-1], np.diff(quantizer.cell_edges)], axis=-1)
    entries = np.concatenate([nodes, cells], axis=2, dtype=np.float32)
    return Dequantizer(
        component_count,
        quantizer.mode_by_prefix,
        np.array(segments, _SEGMENT_DTYPE),
        offsets,
        np.ascontiguousarray(counts[:, 1:], np.int32),
        np.pad(entries, (no_padding, padding, no_padding, no_padding)),
    )


@internal_kernel
def _read_word(payload: NDArray[np.uint8], offset: int) -> int:
    """Return the word at offset. Bytes beyond the end of payload are 0."""
    word = 0
    if offset + _WORD_BYTES <= len(payload):  # with a constant count, the loop becomes one load
        for index in range(_WORD_BYTES):
            word |= payload[np.uint64(offset + index)] << 8 * index
    else:
        for index in range(len(payload) - offset):
            word |= payload[offset + index] << 8 * index
    return word


@internal_kernel
def _look_up_codes(
    entries: NDArray[np.float32], components: Vector, codes: Vector, bit_counts: Vector
) -> tuple[Vector, Vector]:
    """Return the value and the error variance of codes, whose dropped bits are 0."""
    dropped_bits, is_node = MAX_COMPONENT_BITS - bit_counts, bit_counts <= CELL_BITS
    nodes = (1 << MAX_COMPONENT_BITS | codes) >> dropped_bits
    rows = select_lanes(is_node, nodes, _NODE_COUNT + (codes >> FRACTION_BITS))
    entry = load_rows(entries, components * _ENTRY_COUNT + rows, 2)
    unit = entry[1] / FRACTION_COUNT
    step = unit * (1 << dropped_bits)
    centre = entry[0] + unit * (codes & FRACTION_COUNT - 1) + step / 2
    return select_lanes(is_node, entry[0], centre), select_lanes(is_node, entry[1], step**2 / 12)


@kernel
def decode_components(
    dequantizer: Dequantizer,
    rate_indices: NDArray[np.int64],
    payload: NDArray[np.uint8],
    offsets: NDArray[np.int64],
) -> tuple[NDArray[np.int64], NDArray[np.float32], NDArray[np.float32]]:
    """Return the mode of each code that pack_codes wrote, and its values and error variances."""
    width, mode_by_prefix, segments, segment_offsets, bit_counts, entries = dequantizer
    count, rate_count, padded_width = len(offsets), bit_counts.shape[1], bit_counts.shape[2]
    modes = np.empty(count, np.int64)
    # The last vector of a row extends into the following rows, before they are written.
    values = np.empty((count + LANE_COUNT, width), np.float32)
    variances = np.empty((count + LANE_COUNT, width), np.float32)
    for row in range(count):
        prefetch_rows(payload, offsets[min(row + _PREFETCH_DISTANCE, count - 1)], padded_width)
        offset, rate_index = offsets[row], rate_indices[row]
        mode = modes[row] = mode_by_prefix[_read_word(payload, offset) & len(mode_by_prefix) - 1]
        for vector in range(segment_offsets.shape[1]):
            codes, first = 0 * get_lane_indices(), vector * LANE_COUNT
            end = segment_offsets[mode, vector, rate_index + 1]
            for index in range(segment_offsets[mode, vector, 0], end):
                segment = segments[np.uint64(index)]
                word = _read_word(payload, offset + segment.byte_offset)
                left = load_vector(segment.rotations, 0) & _WORD_BITS - 1
                rotated = word << left | word >> (_WORD_BITS - left & _WORD_BITS - 1)
                codes |= rotated & load_vector(segment.masks, 0)
            counts = load_vector(
                bit_counts, (mode * rate_count + rate_index) * padded_width + first
            )
            components = mode * padded_width + first + get_lane_indices()
            value, variance = _look_up_codes(entries, components, codes, counts)
            store_vector(values, row * width + first, value)
            store_vector(variances, row * width + first, variance)
    return modes, values[:count], variances[:count]
