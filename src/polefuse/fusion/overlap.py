"""The probability that two uncertain boxes overlap within the hazard horizon."""

import math
from statistics import NormalDist
from typing import Final

import numpy as np

from polefuse.fusion.collision import Box, compute_gap
from polefuse.fusion.geometry import (
    compress_value,
    compute_log_odds,
    compute_probability,
    rotate_vector,
)
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.functions import compute_log
from polefuse.simd.vectors import Vector, convert_to_floats

_GAP_SMOOTHING_M: Final = 0.08
_SAMPLE_COUNT: Final = 32
_SAMPLE_FIELDS: Final = ("along", "across", "speed_along", "turn", "size")


def _draw_samples() -> RecordArray:
    """Return [sample, member] standard normal errors: antithetic, with identity covariance."""
    half_count, column_count = _SAMPLE_COUNT // 2, 2 * len(_SAMPLE_FIELDS)
    steps = np.sqrt([2, 3, 5, 7, 11, 13, 17, 19, 23, 29])[:column_count]
    uniform = np.outer(np.arange(1, half_count + 1), steps) % 1
    left, _, right = np.linalg.svd(np.vectorize(NormalDist().inv_cdf)(uniform), full_matrices=False)
    half = math.sqrt(half_count) * left @ right
    return np.vstack([half, -half], dtype=np.float32).view(
        [(name, np.float32) for name in _SAMPLE_FIELDS]
    )


ERROR_SAMPLES: Final = _draw_samples()


@internal_kernel
def build_box(estimate: Block, elapsed_s: float) -> Box:
    vx, vy = estimate.vx_m_s, estimate.vy_m_s
    x_m, y_m = estimate.x_m + elapsed_s * vx, estimate.y_m + elapsed_s * vy
    half_length_m, half_width_m = estimate.length_m / 2, estimate.width_m / 2
    return Box(x_m, y_m, vx, vy, estimate.cosine, estimate.sine, half_length_m, half_width_m)


@internal_kernel
def _perturb_box(estimate: Block, sample: Record) -> Box:
    """Return a possible true box. One error turns both its heading and its velocity."""
    cosine, sine = estimate.cosine, estimate.sine
    x_m, y_m = rotate_vector(
        sample.along * estimate.along_sigma_m, sample.across * estimate.across_sigma_m, cosine, sine
    )
    along_m_s = sample.speed_along * estimate.along_sigma_m_s
    vx, vy = rotate_vector(along_m_s, sample.turn * estimate.across_sigma_m_s, cosine, sine)
    tangent = sample.turn * estimate.heading_sigma_rad
    norm = 1 / math.sqrt(1 + tangent * tangent)
    cosine, sine = rotate_vector(norm, norm * tangent, cosine, sine)
    size_error = estimate.length_sigma * sample.size
    return Box(
        estimate.x_m + x_m,
        estimate.y_m + y_m,
        estimate.vx_m_s + vx,
        estimate.vy_m_s + vy,
        cosine,
        sine,
        (1 + size_error) * estimate.length_m / 2,
        (1 + size_error) * estimate.width_m / 2,
    )


@internal_kernel
def estimate_overlap(
    features: Block, vehicle: Block, other: Block, samples: RecordArray
) -> tuple[Vector, Vector]:
    """Describe the gap. Return the probability of an overlap, and the gap's standard deviation."""
    probability = gap_sum = squared_sum = convert_to_floats(0.0)
    for index in range(_SAMPLE_COUNT):
        first = _perturb_box(vehicle, samples[index, 0])
        gap_m = compute_gap(first, _perturb_box(other, samples[index, 1]))
        probability += min(max(0.5 - gap_m / (4 * _GAP_SMOOTHING_M), 0.0), 1.0) / _SAMPLE_COUNT
        gap_sum += gap_m
        squared_sum += gap_m * gap_m
    mean_m = gap_sum / _SAMPLE_COUNT
    sigma_m = math.sqrt(max(squared_sum / _SAMPLE_COUNT - mean_m * mean_m, 1e-4))
    # The samples resolve the centre of the distribution, and a logistic fit its tail.
    probability = (probability + compute_probability(-1.7 * mean_m / sigma_m)) / 2
    features.overlap_log_odds = compute_log_odds(probability) / 3
    features.gap_mean, features.gap_sigma = compress_value(2 * mean_m), compute_log(sigma_m) + 1
    features.gap_ratio = compress_value(mean_m / sigma_m)
    return probability, sigma_m
