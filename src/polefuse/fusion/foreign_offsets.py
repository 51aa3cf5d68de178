"""Learns what the offsets between a neighbour's tokens and their first matches mean.

A survey moves all vehicles alike. The vehicles of another lane also have a mean offset, but it
varies along the road, and some have no match. A distant sensor's lasting errors stay within the
lane. Two road users that stand would repeat one offset while they wait, so they show no error.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.geometry import measure_length, measure_square, project_covariance
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.motion import project_variance
from polefuse.fusion.slots import VX, VY, Record, X
from polefuse.fusion.survey_offsets import is_moving
from polefuse.jit import internal_kernel

_MAX_MEAN_OFFSET_M: Final = 1.5
_SAMPLE_RETENTION: Final = 0.995  # per sample
# A sum of votes gains 1 minus its share for each sample that agrees, and decides from _MIN_VOTES.
_MIN_VOTES: Final = 2.0
_INCONSISTENT_SHARE, _MATCHED_SHARE, _RANGE_ERROR_SHARE = 0.4, 0.95, 0.4
_ISOLATED_MATCHED_SHARE: Final = 0.7
# A vehicle fits the mean offset within this distance along its course, and standard deviations.
_ALONG_TOLERANCE_M, _ALONG_SIGMAS = 1.0, 1.5
# A detection is in another lane beyond this distance, and standard deviations.
_MIN_LANE_OFFSET_M, _LANE_SIGMAS = 2.0, 2.5
_MIN_LANE_NOISE_SCALE: Final = 0.25  # for the lasting errors, which a learned noise_scale lacks
_MAX_RANGE_ERROR_SIGMAS: Final = 3.0


@internal_kernel
def measure_offset(slot: Record, token: Record) -> complex:
    """Return the token's position minus the one that slot predicts, in metres."""
    x_m, y_m = predict_position(slot, token)
    return complex(token.x_m - x_m, token.y_m - y_m)


@internal_kernel
def _compute_variance(slot: Record, token: Record, direction: complex, scale: float) -> float:
    """Return the variance of measure_offset along a unit vector. scale applies to the sensor's."""
    x, y = direction.real, direction.imag
    variance_m2 = project_covariance(token.xx_m2, token.xy_m2, token.yy_m2, x, y)
    variance_m2 = scale * (variance_m2 - token.survey_variance_m2)
    return float(variance_m2 + project_variance(slot, X, x, y))


@internal_kernel
def is_in_other_lane(slot: Record, token: Record) -> bool:
    """Return whether token lies beside slot. Without an axis, the line of sight is the road's."""
    axis = complex(slot.cosine, slot.sine) if slot.has_axis else complex(token.unit_x, token.unit_y)
    across_m = (measure_offset(slot, token) * axis.conjugate()).imag
    scale = max(token.noise_scale, _MIN_LANE_NOISE_SCALE)
    limit_m2 = max(_MIN_LANE_OFFSET_M, slot.estimate.width_m) ** 2
    limit_m2 += _LANE_SIGMAS**2 * _compute_variance(slot, token, 1j * axis, scale)
    return bool(across_m**2 > limit_m2)


@internal_kernel
def may_be_range_error(slot: Record, token: Record) -> bool:
    """Return whether the offered token is in the slot's lane, and within its own stated error."""
    limit_m2 = _MAX_RANGE_ERROR_SIGMAS**2 * (token.sensor_xx_m2 + token.sensor_yy_m2)
    is_near = measure_square(measure_offset(slot, token)) < limit_m2
    return bool(is_near and not is_in_other_lane(slot, token))


@internal_kernel
def _has_mean_offset(sums: NDArray[np.float32]) -> bool:
    # The mean offset has a standard error of about 1 / sqrt(weight).
    limit = _MAX_MEAN_OFFSET_M * sums[1] + math.sqrt(sums[1])
    return bool(sums[2] ** 2 + sums[3] ** 2 > limit**2)


@internal_kernel
def has_survey_offset(pole: Record, index: int) -> bool:
    """Return whether the pole displaces the other intersection's vehicles in bin index."""
    is_same_traffic = pole.inconsistency_votes[index] < _MIN_VOTES
    is_same_traffic |= pole.match_votes[index] > _MIN_VOTES
    return bool(is_same_traffic and _has_mean_offset(pole.offset_sums[index]))


@internal_kernel
def has_range_errors(pole: Record, index: int) -> bool:
    """Return whether many of the pole's detections in bin index are metres off along their lane."""
    return bool(pole.range_error_votes[index] > _MIN_VOTES)


@internal_kernel
def _add_vote(votes: NDArray[np.float32], index: int, is_agreeing: bool, share: float) -> None:
    votes[index] = _SAMPLE_RETENTION * votes[index] + is_agreeing - share


@internal_kernel
def record_offer(pole: Record, index: int, is_matched: bool, is_isolated: bool) -> None:
    """Record the first offer of a token in bin index, at a position that the own poles face.

    A match with a vehicle that is_isolated counts more, since it is rarely one by chance.
    """
    share = _ISOLATED_MATCHED_SHARE if is_isolated else _MATCHED_SHARE
    _add_vote(pole.match_votes, index, is_matched, share)


@internal_kernel
def _is_inconsistent(slot: Record, token: Record, mean_m: complex) -> bool:
    """Return whether the token's offset is nearer to 0 than to mean_m, or far from both."""
    offset_m, course = measure_offset(slot, token), complex(slot.state[VX], slot.state[VY])
    course *= 1 / measure_length(course)
    variance_m2 = _compute_variance(slot, token, course, token.noise_scale)
    along_m = ((offset_m - mean_m) * course.conjugate()).real
    is_far = along_m**2 > _ALONG_TOLERANCE_M**2 + _ALONG_SIGMAS**2 * variance_m2
    return bool(is_far or measure_square(offset_m) < measure_square(offset_m - mean_m))


@internal_kernel
def record_match(pole: Record, index: int, slot: Record, token: Record, is_detection: bool) -> None:
    """Record that slot has taken a token in bin index in its first offer."""
    sums, offset_m = pole.offset_sums[index], measure_offset(slot, token)
    is_far = measure_length(offset_m) > _MAX_MEAN_OFFSET_M
    if is_far and not is_moving(slot):
        return
    if is_moving(slot) and _has_mean_offset(sums):
        is_inconsistent = _is_inconsistent(slot, token, complex(sums[2], sums[3]) * (1 / sums[1]))
        _add_vote(pole.inconsistency_votes, index, is_inconsistent, _INCONSISTENT_SHARE)
    if is_moving(slot) and is_detection:
        is_error = is_far and may_be_range_error(slot, token)
        _add_vote(pole.range_error_votes, index, is_error, _RANGE_ERROR_SHARE)
    weight = 1 / (1 + token.sensor_xx_m2 + token.sensor_yy_m2)
    for column in range(len(sums)):
        sums[column] *= _SAMPLE_RETENTION
    sums[0], sums[1] = sums[0] + 1, sums[1] + weight
    sums[2] += weight * offset_m.real
    sums[3] += weight * offset_m.imag
