"""Design of nested scalar quantizers, and allocation of bits by reverse water-filling."""

import heapq
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import gaussian_filter1d

from polefuse.codec.quantizer import CELL_BITS, CELL_COUNT, MAX_COMPONENT_BITS, Quantizer
from polefuse.training.regression import FloatArray

_HISTOGRAM_BIN_COUNT: Final = 256
_SMOOTHING_BINS: Final = 2.0
# Relative to the mean; bounds the cell width where another site has values that the labels lack.
_MIN_POINT_DENSITY: Final = 0.15
# Bounds the longest mode code, and with it the decoder's lookup table.
_MIN_MODE_PROBABILITY: Final = 0.002
_MIN_CELL_WIDTH: Final = 1e-4


class ComponentQuantizer(NamedTuple):
    """The quantizer of one component in one mode."""

    cell_edges: FloatArray  # [CELL_COUNT + 1]
    node_values: FloatArray  # [2 * CELL_COUNT]
    node_variances: FloatArray  # [2 * CELL_COUNT]
    distortions: FloatArray  # [MAX_COMPONENT_BITS + 1], weighted mean squared error by bit count


CONSTANT_ZERO_QUANTIZER: Final = ComponentQuantizer(
    np.linspace(-1, 1, CELL_COUNT + 1),
    np.zeros(2 * CELL_COUNT),
    np.zeros(2 * CELL_COUNT),
    np.zeros(MAX_COMPONENT_BITS + 1),
)


def design_compander_edges(
    samples: FloatArray, weights: FloatArray, limits: tuple[float, float]
) -> FloatArray:
    """Return the edges that are optimal at many bits: point density is weighted density ^ 1/3.

    The first and last cell extend from the extreme samples to limits, so a value outside the
    fitted range decodes with a large variance instead of being clipped.
    """
    histogram, bin_edges = np.histogram(samples, _HISTOGRAM_BIN_COUNT, weights=weights)
    density = np.cbrt(gaussian_filter1d(histogram, _SMOOTHING_BINS))
    cumulative = np.append(0, np.cumsum(density + _MIN_POINT_DENSITY * density.mean()))
    inner = np.interp(np.linspace(0, cumulative[-1], CELL_COUNT - 1), cumulative, bin_edges)
    bin_width = bin_edges[1] - bin_edges[0]
    lower, upper = min(limits[0], inner[0] - bin_width), max(limits[1], inner[-1] + bin_width)
    return np.concatenate([[lower], inner, [upper]])


def design_lloyd_edges(samples: FloatArray, weights: FloatArray) -> FloatArray:
    """Return the edges that are optimal at few bits: each bit is the best split of its cell."""
    order = np.argsort(samples, kind="stable")
    samples, weights = samples[order], weights[order]

    def find_threshold(lower: float, upper: float) -> float:
        start, end = np.searchsorted(samples, [lower, upper])
        if end - start < 2 or samples[start] == samples[end - 1]:
            return (lower + upper) / 2
        masses = np.cumsum(weights[start:end])
        moments = np.cumsum(weights[start:end] * samples[start:end])
        left_means = moments[:-1] / masses[:-1]
        right_masses = masses[-1] - masses[:-1]
        right_means = (moments[-1] - moments[:-1]) / right_masses
        best = np.argmax(masses[:-1] * right_masses * (right_means - left_means) ** 2)
        return float(left_means[best] + right_means[best]) / 2

    edges = [samples[0] - _MIN_CELL_WIDTH, samples[-1] + _MIN_CELL_WIDTH]
    for _ in range(CELL_BITS):
        edges = sorted(edges + [find_threshold(lower, upper) for lower, upper in pairwise(edges)])
    # Lowering the lower edges keeps all of them distinct in float32.
    distinct_edges: FloatArray = edges - _MIN_CELL_WIDTH * np.arange(CELL_COUNT, -1, -1)
    return distinct_edges


def _assign_cells(edges: FloatArray, samples: FloatArray) -> NDArray[np.intp]:
    return np.searchsorted(edges[1:-1], samples, side="right")


def _sum_by_node(cell_sums: FloatArray) -> FloatArray:
    """Return the sum over each node's cells. Node 0 is unused and repeats the root."""
    levels = [cell_sums.reshape(1 << bits, -1).sum(axis=1) for bits in range(CELL_BITS + 1)]
    return np.concatenate([levels[0], *levels])


def sum_samples_by_node(edges: FloatArray, samples: FloatArray, terms: FloatArray) -> FloatArray:
    """Return, for each node, the sum of terms over the samples that lie in it."""
    cell_sums = np.bincount(_assign_cells(edges, samples), terms, CELL_COUNT)
    return _sum_by_node(cell_sums.astype(np.float64))


def fit_component(
    edges: FloatArray, samples: FloatArray, weights: FloatArray
) -> ComponentQuantizer:
    """Return each node's centroid and variance, and the weighted distortion at each bit count."""
    # One uniformly distributed pseudo-sample per cell defines the statistics of empty cells.
    midpoints, uniform_variances = (edges[:-1] + edges[1:]) / 2, np.diff(edges) ** 2 / 12
    cells = _assign_cells(edges, samples)
    counts = _sum_by_node(np.bincount(cells, minlength=CELL_COUNT) + 1.0)
    values = _sum_by_node(np.bincount(cells, samples, CELL_COUNT) + midpoints) / counts
    squares = np.bincount(cells, samples**2, CELL_COUNT) + midpoints**2 + uniform_variances
    variances = np.maximum(_sum_by_node(squares) / counts - values**2, 0)

    uniform_distortion = np.mean(weights * uniform_variances[cells])
    distortions = uniform_distortion / 4.0 ** (np.arange(MAX_COMPONENT_BITS + 1) - CELL_BITS)
    for bits in range(CELL_BITS + 1):
        nodes = (CELL_COUNT + cells) >> (CELL_BITS - bits)
        distortions[bits] = np.mean(weights * (samples - values[nodes]) ** 2)
    return ComponentQuantizer(edges, values, variances, distortions)


def allocate_bits(distortions: FloatArray, bit_budgets: Sequence[int]) -> NDArray[np.uint8]:
    """Return [budget + 1, component] bit counts, for distortions [component, bit count].

    Each bit goes to the component whose distortion it reduces most, which is reverse water-filling
    with integer bits. Bits are never taken back, so each allocation extends the previous one.
    """
    # The best mean gain over any number of further bits handles curves that are not convex.
    gains = np.zeros(distortions.shape)
    for bits in range(MAX_COMPONENT_BITS):
        reductions = distortions[:, bits, None] - distortions[:, bits + 1 :]
        gains[:, bits] = (reductions / np.arange(1, reductions.shape[1] + 1)).max(axis=1)
    components = np.arange(len(distortions))
    allocations = [np.zeros(len(distortions), np.int64)]
    for budget in bit_budgets:
        bit_counts = allocations[-1].copy()
        while bit_counts.sum() < budget and gains[components, bit_counts].max() > 0:
            bit_counts[np.argmax(gains[components, bit_counts])] += 1
        allocations.append(bit_counts)
    return np.array(allocations, np.uint8)


def build_prefix_code(frequencies: FloatArray) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return Huffman codes, read from the least significant bit, and their lengths."""
    probabilities = np.maximum(frequencies / frequencies.sum(), _MIN_MODE_PROBABILITY)
    codes, lengths = np.zeros(len(frequencies), np.int64), np.zeros(len(frequencies), np.int64)
    heap = sorted((float(probability), [mode]) for mode, probability in enumerate(probabilities))
    while len(heap) > 1:
        (first_weight, first), (second_weight, second) = heapq.heappop(heap), heapq.heappop(heap)
        codes[first + second] <<= 1
        codes[second] |= 1
        lengths[first + second] += 1
        heapq.heappush(heap, (first_weight + second_weight, first + second))
    return codes, lengths


def build_quantizer(
    modes: Sequence[Sequence[ComponentQuantizer]], mode_counts: FloatArray, rates: Sequence[int]
) -> Quantizer:
    """Combine the component quantizers of each mode, and allocate the bits of each rate."""
    edges, values, variances, distortions = (
        np.array([[component[member] for component in mode] for mode in modes])
        for member in range(len(ComponentQuantizer._fields))
    )
    # Every code has the same length, so a short mode code saves no bytes: it leaves more bits for
    # the components. The shortest go to frequent modes with much distortion at the second rate,
    # the lowest that carries all fields.
    low_rate_distortions = [
        np.take_along_axis(
            table, allocate_bits(table, [8 * max(rates[:2])])[1][:, None], axis=1
        ).sum()
        for table in distortions
    ]
    codes, lengths = build_prefix_code(mode_counts * low_rate_distortions)
    mode_by_prefix = np.zeros(1 << lengths.max(), np.uint8)
    for mode, (code, length) in enumerate(zip(codes, lengths, strict=True)):
        mode_by_prefix[code :: 1 << length] = mode
    bit_counts = [
        allocate_bits(table, [8 * rate - length for rate in rates])
        for table, length in zip(distortions, lengths, strict=True)
    ]
    return Quantizer(
        rates=np.array(rates, np.int64),
        mode_codes=codes,
        mode_code_lengths=lengths,
        mode_by_prefix=mode_by_prefix,
        bit_counts=np.array(bit_counts),
        cell_edges=edges.astype(np.float32),
        node_values=values.astype(np.float32),
        node_variances=variances.astype(np.float32),
    )
