"""Estimates an object's length and width from its class and from measured sizes.

Errors are proportional to the size, so everything here works on logarithms.
"""

import math
from typing import Final

import numpy as np

from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.geometry import clip_magnitude
from polefuse.fusion.slots import Record
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import gather_vector
from polefuse.simd.blocks import Block
from polefuse.simd.functions import compute_exp
from polefuse.simd.vectors import Vector, select_lanes

# [length or width, class]: the relative spread around CLASS_SIZES_M.
_CLASS_SIGMAS: Final = np.array([[0.13, 0.2, 0.15, 0.15, 0.2], [0.08, 0.08, 0.08, 0.18, 0.18]])
_LOG_CLASS_SIZES: Final = np.log(CLASS_SIZES_M)
# The share of a size's error variance that is constant for one sensor and object.
_CONSTANT_ERROR_SHARE: Final = 0.5
# A measured size beyond this many standard deviations from the typical one is believed.
_OUTLIER_SIGMAS: Final = 2.0
_MAX_PEDESTRIAN_LOG_RATIO: Final = math.log(3.0)  # which admits a wheelchair or a pram
# Within a class, the width grows as this power of the length, by at most this log ratio.
_WIDTH_EXPONENT: Final = 0.5
_MAX_WIDTH_SHIFT: Final = 0.08
# A published size within this ratio of the typical size was not measured.
_UNMEASURED_LOG_RATIO: Final = 0.005
_SEEDED_PRECISION: Final = 1 / 0.06**2


@internal_kernel
def add_size_measurement(sums: Block, track: Block, token: Block) -> None:
    """Update the sensor's mean size, and write the change of its contribution to sums."""
    for axis in range(2):
        # A coarse code may resolve the length but not the width.
        novelty = (token.log_size_variances[axis] < MAX_VARIANCE) * sums.features.novelty
        count = track.size_counts[axis] = track.size_counts[axis] + novelty
        gain = novelty / max(count, 1e-6)
        error_share = _CONSTANT_ERROR_SHARE + (1 - _CONSTANT_ERROR_SHARE) / max(count, 1.0)
        previous_mean, previous_precision = track.log_sizes[axis], track.size_precisions[axis]
        mean = previous_mean + gain * (token.log_sizes[axis] - previous_mean)
        precision = 1 / (error_share * token.log_size_variances[axis])
        precision = previous_precision + math.sqrt(gain) * (precision - previous_precision)
        track.log_sizes[axis], track.size_precisions[axis] = mean, precision
        sums.size_precisions[axis] = precision - previous_precision
        sums.weighted_log_sizes[axis] = precision * mean - previous_precision * previous_mean


@internal_kernel
def get_measured_size(slot: Block, axis: int) -> tuple[Vector, Vector]:
    """Return the mean and the variance of the measured logarithm of length (0) or width (1)."""
    variance = 1 / (abs(slot.size_precisions[axis]) + 1e-4)
    return variance * slot.weighted_log_sizes[axis], variance


@internal_kernel
def estimate_size(slot: Block) -> None:
    """Set the estimate's size from its class and the measurements."""
    estimate, width_shift = slot.estimate, 0.0
    for axis in range(2):
        mean, variance = get_measured_size(slot, axis)
        entries = axis * CLASS_COUNT + estimate.class_index
        prior_mean = gather_vector(_LOG_CLASS_SIZES, entries)
        prior_mean += axis * width_shift
        prior_variance = gather_vector(_CLASS_SIGMAS, entries) ** 2
        excess = (mean - prior_mean) ** 2 - _OUTLIER_SIGMAS**2 * (prior_variance + variance)
        prior_variance += max(0.0, excess)
        # A size far beyond a pedestrian's is that of a vehicle whose tokens the slot once took.
        is_foreign = (estimate.class_index == PEDESTRIAN) & (
            mean - prior_mean > _MAX_PEDESTRIAN_LOG_RATIO
        )
        mean = select_lanes(is_foreign, prior_mean, mean)
        gain = prior_variance / (prior_variance + variance)
        size_m = compute_exp(prior_mean + gain * (mean - prior_mean))
        if axis == 0:
            estimate.length_m = size_m
            width_shift = _WIDTH_EXPONENT * gain * (mean - prior_mean)
            width_shift = clip_magnitude(width_shift, _MAX_WIDTH_SHIFT)
            estimate.length_sigma = select_lanes(gain > 0.1, math.sqrt(gain * variance), 0.08)
        else:
            estimate.width_m = size_m


@internal_kernel
def seed_size(slot: Record, length_m: float, width_m: float) -> None:
    """Continue from a published size. The slot's class_index must be set."""
    slot.estimate.length_m, slot.estimate.width_m = length_m, width_m
    log_sizes, deviation = (math.log(max(length_m, 0.05)), math.log(max(width_m, 0.05))), 0.0
    for axis in range(2):
        deviation += abs(log_sizes[axis] - _LOG_CLASS_SIZES[axis, slot.estimate.class_index])
    for axis in range(2):
        slot.size_precisions[axis] = _SEEDED_PRECISION * (deviation > _UNMEASURED_LOG_RATIO)
        slot.weighted_log_sizes[axis] = slot.size_precisions[axis] * log_sizes[axis]
