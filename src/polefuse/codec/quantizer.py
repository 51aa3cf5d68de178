"""Nested scalar quantization of component vectors into fixed-length, prefix-decodable codes.

A code starts with a prefix code for its mode, which selects the quantizers and the bit allocation.
One layer per rate follows, with the next most significant bits of each component. Bits are packed
from the least significant bit of the first byte.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import inline_kernel, kernel

# The first CELL_BITS bits of a component select a fitted cell; the rest divide it uniformly.
CELL_BITS: Final = 5
CELL_COUNT: Final = 1 << CELL_BITS
MAX_COMPONENT_BITS: Final = 16
FRACTION_BITS: Final = MAX_COMPONENT_BITS - CELL_BITS
FRACTION_COUNT: Final = 1 << FRACTION_BITS


class Quantizer(NamedTuple):
    """One piecewise-linear compander per mode and component, and the bits that each rate keeps."""

    rates: NDArray[np.int64]  # [rate], bytes, ascending
    mode_codes: NDArray[np.int64]  # [mode]
    mode_code_lengths: NDArray[np.int64]  # [mode], bits
    mode_by_prefix: NDArray[np.uint8]  # [2 ** longest mode code]
    bit_counts: NDArray[np.uint8]  # [mode, rate + 1, component], cumulative; zeros first
    cell_edges: NDArray[np.float32]  # [mode, component, CELL_COUNT + 1], strictly ascending
    # [mode, component, node]; a code of b <= CELL_BITS bits is node 2 ** b + code.
    node_values: NDArray[np.float32]
    node_variances: NDArray[np.float32]


@inline_kernel
def find_cell(edges: NDArray[np.float32], component: int, value: float) -> int:
    """Return the cell of edges[component] that contains value, or the nearest outer cell."""
    cell = 0
    for level in range(CELL_BITS):
        step = CELL_COUNT >> (level + 1)
        # A comparison would compile to a branch that is mispredicted half of the time.
        difference = np.float32(value - edges[component, np.uint64(cell + step)])
        cell += step & ~(int(difference.view(np.int32)) >> 31)
    return cell


@kernel
def quantize_components(
    quantizer: Quantizer, modes: NDArray[np.int64], components: NDArray[np.float32]
) -> NDArray[np.uint16]:
    """Return each component's code of MAX_COMPONENT_BITS bits, saturating at the outer edges."""
    codes = np.empty(components.shape, np.uint16)
    for row in range(len(modes)):
        edges = quantizer.cell_edges[modes[row]]
        for component in range(components.shape[1]):
            value = components[row, component]
            cell = find_cell(edges, component, value)
            lower, upper = edges[component, cell], edges[component, cell + 1]
            fraction = (value - lower) / (upper - lower) * np.float32(FRACTION_COUNT)
            fraction = min(max(fraction, np.float32(0)), np.float32(FRACTION_COUNT - 1))
            codes[row, component] = cell << FRACTION_BITS | int(fraction)
    return codes


@kernel
def pack_codes(
    quantizer: Quantizer,
    modes: NDArray[np.int64],
    rate_indices: NDArray[np.int64],
    codes: NDArray[np.uint16],
    payload: NDArray[np.uint8],
    offsets: NDArray[np.int64],
) -> None:
    """Write each row's mode and layers to payload at its offset."""
    bit_counts = quantizer.bit_counts
    words = np.empty(quantizer.rates[-1] // 2 + 2, np.uint16)
    for row in range(len(modes)):
        mode, rate = np.uint64(modes[row]), quantizer.rates[rate_indices[row]]
        pending = quantizer.mode_codes[mode]
        position = quantizer.mode_code_lengths[mode]
        for layer in range(rate_indices[row] + 1):
            previous_counts, counts = bit_counts[mode, layer], bit_counts[mode, layer + 1]
            for component in range(len(counts)):
                kept_bits = np.int64(counts[component])
                width = kept_bits - previous_counts[component]
                field = codes[row, component] >> (MAX_COMPONENT_BITS - kept_bits)
                pending_bits = position & 15
                pending |= (field & ((1 << width) - 1)) << pending_bits
                words[np.uint64(position >> 4)] = pending
                pending >>= (pending_bits + width) & 16
                position += width
        for word in range(position >> 4, (rate + 1) >> 1):
            words[word] = pending
            pending = 0
        for index in range(rate):
            payload[offsets[row] + index] = words[index >> 1] >> (8 * (index & 1))
