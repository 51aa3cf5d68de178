"""Tests corrections on past traffic, while no two poles of a group have agreed on moving objects.

Such poles may have a wrong survey, or watch different lanes whose vehicles move alike for a while.
The correction of a wrong survey also matches the road users from before it was proposed. One that
joins two lanes leaves them unmatched, in the views of both poles.
"""

import cmath
import math
from typing import Final, NamedTuple

from polefuse.fusion.calibration.field_of_view import is_in_view
from polefuse.fusion.calibration.matching import (
    get_origin,
    get_position,
    get_sighting,
    measure_speed,
)
from polefuse.fusion.calibration.priors import USUAL_SIGMAS, Errors, find_corrected_members
from polefuse.fusion.calibration.search import copy_errors
from polefuse.fusion.calibration.state import (
    HEADING,
    HISTORY_LENGTH,
    HISTORY_SIGHTING_COUNT,
    LATENCY,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_REFUTED, _UNDECIDED, _ACCEPTED = range(3)

_PERIOD_FRAMES: Final = 9
_MAX_UPLOAD_AGE_FRAMES: Final = 3
_MIN_VEHICLE_SPEED_M_S: Final = 0.8
_MIN_PEDESTRIAN_SPEED_M_S: Final = 0.35
# Of the moving sightings in other poles' views: the matches from which a group's views overlap.
_MIN_OVERLAP_COUNT: Final = 6
_MIN_OVERLAP_SHARE: Final = 0.25
_MIN_OVERLAP_RATIO: Final = 6.0  # distant vehicles in adjacent lanes reach about 2
_FIT_GATE_M: Final = 5.0
_MIN_TOLERANCE_M: Final = 1.5
_TOLERANCE_SIGMAS: Final = 2.0
# The error of extrapolating over a latency: a share of the travel, and half an acceleration.
_TRAVEL_ERROR_SHARE: Final = 0.1
_MANOEUVRE_M_S2: Final = 0.75
# Detectors miss objects, so only this many consecutive misses of one slot are a contradiction.
_MIN_MISS_COUNT: Final = 3
_MAX_CONTRADICTIONS_PER_MATCH: Final = 0.15
# A sample with matches adds 1 to the support if they may be vehicles in parallel lanes.
_MIN_SUPPORT: Final = 15
_DISTINCT_SAMPLE_SUPPORT: Final = 3
_MIN_PARALLEL_COSINE: Final = math.cos(math.radians(15))
_MIN_LANE_OFFSET_M: Final = 2.0
# One pole may see a subset of the other's road users, which takes more support and fewer
# contradictions per match.
_MAX_SUBSET_RATIO: Final = 0.04
_MIN_SUBSET_SUPPORT: Final = 30


class _Transform(NamedTuple):
    """Maps an offset p from one pole to shift_m + rotation p from another, which is lag_s newer."""

    shift_m: complex
    rotation: complex
    lag_s: float


@internal_kernel
def _is_vehicle(scene: Record, row: int) -> bool:
    return bool(scene.vehicle_probability[row] > 0.5)


@internal_kernel
def _is_moving(scene: Record, row: int) -> bool:
    min_m_s = _MIN_VEHICLE_SPEED_M_S if _is_vehicle(scene, row) else _MIN_PEDESTRIAN_SPEED_M_S
    return measure_speed(scene, row) > min_m_s


@internal_kernel
def _write_sample(state: CalibrationState, group: Record, member: int) -> None:
    scene, errors, pole_row = state.scene[0], group.current.errors, group.pole_rows[member]
    monitor = state.monitors[pole_row]
    sample = state.history[pole_row, group.sample_count % HISTORY_LENGTH]
    start, end = scene.starts[member], scene.starts[member + 1]
    is_recent = scene.frame - monitor.covered_frame <= _MAX_UPLOAD_AGE_FRAMES
    sample.is_complete = is_recent and not monitor.is_frozen
    sample.is_complete &= end - start <= HISTORY_SIGHTING_COUNT
    sample.row_count = min(end - start, HISTORY_SIGHTING_COUNT)
    origin_m = get_origin(group, errors, member)
    rotation = cmath.rect(1.0, -errors[member, HEADING])
    for index in range(sample.row_count):
        row = start + index
        sample.offsets_m[index] = (get_position(scene, row) - origin_m) * rotation
        velocity_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row]) * rotation
        sample.velocities_m_s[index] = velocity_m_s if _is_moving(scene, row) else 0j
        sample.ages_s[index] = scene.age_s[row] - errors[member, LATENCY]
        sample.variances_m2[index] = (scene.xx_m2[row] + scene.yy_m2[row]) / 2
        sample.is_vehicle[index] = _is_vehicle(scene, row)
        sample.slot_indices[index] = get_sighting(scene, group, state.sightings, row).slot_index


@kernel
def record_history(state: CalibrationState, group: Record) -> None:
    """Sample the scene if it has moving objects. It must hold witness_masks and dissent_masks."""
    scene = state.scene[0]
    if group.has_overlap or scene.frame - group.sample_frame < _PERIOD_FRAMES:
        return
    moving_count = 0
    for row in range(scene.starts[group.member_count]):
        if _is_moving(scene, row):
            moving_count += 1
            group.shared_count += (scene.witness_masks[row] | scene.dissent_masks[row]) != 0
            group.matched_count += scene.ratio_sums[row].max() > _MIN_OVERLAP_RATIO
    min_count = max(_MIN_OVERLAP_COUNT, _MIN_OVERLAP_SHARE * group.shared_count)
    group.has_overlap = group.matched_count >= min_count
    if moving_count:
        for member in range(group.member_count):
            _write_sample(state, group, member)
        group.sample_count, group.sample_frame = group.sample_count + 1, scene.frame


@internal_kernel
def _compute_transform(group: Record, errors: Errors, first: int, second: int) -> _Transform:
    rotation = cmath.rect(1.0, -errors[second, HEADING])
    return _Transform(
        (get_origin(group, errors, first) - get_origin(group, errors, second)) * rotation,
        cmath.rect(1.0, errors[first, HEADING]) * rotation,
        errors[first, LATENCY] - errors[second, LATENCY],
    )


@internal_kernel
def _find_nearest(
    transform: _Transform, own: Record, index: int, other: Record
) -> tuple[int, complex, float]:
    """Return other's row nearest to row index of own (or -1), its residual, and the interval."""
    position_m = transform.shift_m + transform.rotation * own.offsets_m[index]
    velocity_m_s = transform.rotation * own.velocities_m_s[index]
    best_row, best_residual_m, best_interval_s, best_m2 = -1, 0j, 0.0, math.inf
    for row in range(other.row_count):
        interval_s = own.ages_s[index] - other.ages_s[row] + transform.lag_s
        residual_m = other.offsets_m[row] - position_m - velocity_m_s * interval_s
        distance_m2 = residual_m.real**2 + residual_m.imag**2
        if distance_m2 < best_m2:
            best_row, best_residual_m, best_m2 = row, residual_m, distance_m2
            best_interval_s = interval_s
    return best_row, best_residual_m, best_interval_s


@internal_kernel
def _fit_shift(
    transform: _Transform, own: RecordArray, other: RecordArray, gate_m: float
) -> _Transform:
    """Return transform, shifted by the mean of the moving objects' residuals below gate_m."""
    total_m, count = 0j, 0
    for position, sample in enumerate(own):
        for index in range(sample.row_count):
            if sample.velocities_m_s[index] != 0:
                row, residual_m, _ = _find_nearest(transform, sample, index, other[position])
                if row >= 0 and abs(residual_m) < gate_m:
                    total_m, count = total_m + residual_m, count + 1
    shift_m = transform.shift_m + total_m / max(count, 1)
    return _Transform(shift_m, transform.rotation, transform.lag_s)


@internal_kernel
def _score_sighting(
    transform: _Transform, survey: _Transform, own: Record, index: int, other: Record
) -> int:
    """Return the support that row index of own gets from a match in other, or 0 without one."""
    row, residual_m, interval_s = _find_nearest(transform, own, index, other)
    if row < 0:
        return 0
    speed_m_s = abs(own.velocities_m_s[index])
    direction = own.velocities_m_s[index] / speed_m_s
    residual_m *= (transform.rotation * direction).conjugate()
    sigma_m = math.sqrt(own.variances_m2[index] + other.variances_m2[row])
    across_m = max(_MIN_TOLERANCE_M, _TOLERANCE_SIGMAS * sigma_m)
    along_m = across_m + _TRAVEL_ERROR_SHARE * speed_m_s * abs(interval_s)
    along_m += _MANOEUVRE_M_S2 * interval_s**2
    if (residual_m.real / along_m) ** 2 + (residual_m.imag / across_m) ** 2 > 1:
        return 0
    change_m = transform.shift_m - survey.shift_m
    change_m += (transform.rotation - survey.rotation) * own.offsets_m[index]
    offset_m = (change_m * (survey.rotation * direction).conjugate()).imag
    is_parallel = (transform.rotation * survey.rotation.conjugate()).real > _MIN_PARALLEL_COSINE
    is_offset = abs(offset_m) > _MIN_LANE_OFFSET_M
    return 1 if own.is_vehicle[index] and is_parallel and is_offset else _DISTINCT_SAMPLE_SUPPORT


@kernel
def _replay_history(
    state: CalibrationState, group: Record, errors: Errors, members: tuple[int, int], gate_m: float
) -> tuple[int, float, int]:
    """Look for the moving objects of members[0] in the samples of members[1], under errors.

    Return the support, the contradictions per match, and how many more samples of members[1]
    are complete than incomplete.
    """
    first, second = members
    count = min(group.sample_count, HISTORY_LENGTH)
    own_samples = state.history[group.pole_rows[first], :count]
    other_samples = state.history[group.pole_rows[second], :count]
    monitor = state.monitors[group.pole_rows[second]]
    survey = _compute_transform(group, group.priors, first, second)
    transform = _compute_transform(group, errors, first, second)
    transform = _fit_shift(transform, own_samples, other_samples, gate_m)
    transform = _fit_shift(transform, own_samples, other_samples, gate_m / 2)
    support = match_count = contradiction_count = complete_excess = 0
    for step in range(count):
        position = (group.sample_count + step) % count
        own, other = own_samples[position], other_samples[position]
        previous, sample_support = own_samples[(position + count - 1) % count], 0
        complete_excess += 1 if other.is_complete else -1
        for index in range(own.row_count):
            own.miss_counts[index] = 0
            if own.velocities_m_s[index] == 0:
                continue
            score = _score_sighting(transform, survey, own, index, other)
            sample_support, match_count = max(sample_support, score), match_count + (score > 0)
            offset_m = transform.shift_m + transform.rotation * own.offsets_m[index]
            if other.is_complete and not score and is_in_view(monitor, offset_m):
                own.miss_counts[index] = 1
                for row in range(previous.row_count * (step > 0)):
                    if previous.slot_indices[row] == own.slot_indices[index] >= 0:
                        own.miss_counts[index] = previous.miss_counts[row] + 1
                contradiction_count += own.miss_counts[index] >= _MIN_MISS_COUNT
        support += sample_support
    return support, contradiction_count / max(match_count, 1), complete_excess


@kernel
def _check_history(
    state: CalibrationState, group: Record, errors: Errors, member_mask: int, gate_m: float
) -> int:
    """Return _REFUTED, _UNDECIDED or _ACCEPTED for errors, which change the members in member_mask.

    Pairs of poles without contradictions add up their support. Partial uploads refute nothing.
    The errors may be imprecise, so each pair is first aligned on its residuals below gate_m.
    """
    if group.has_overlap:
        return _ACCEPTED
    verdict, total_support = _REFUTED, 0
    for second in range(group.member_count):
        for first in range(second):
            if not (member_mask >> first | member_mask >> second) & 1:
                continue
            forward = _replay_history(state, group, errors, (first, second), gate_m)
            backward = _replay_history(state, group, errors, (second, first), gate_m)
            if min(forward[2], backward[2]) < 0:
                return _ACCEPTED
            if max(forward[1], backward[1]) <= _MAX_CONTRADICTIONS_PER_MATCH:
                verdict, total_support = _UNDECIDED, total_support + max(forward[0], backward[0])
            for support, contradiction_ratio, _ in (forward, backward):
                if support >= _MIN_SUBSET_SUPPORT and contradiction_ratio <= _MAX_SUBSET_RATIO:
                    return _ACCEPTED
    return _ACCEPTED if total_support >= _MIN_SUPPORT else verdict


@internal_kernel
def check_candidate_history(state: CalibrationState, group: Record) -> bool:
    """Return whether past traffic allows the group's candidate. Reject it if it is refuted."""
    errors, mask = group.candidate.errors, group.candidate_mask
    if not find_corrected_members(group, errors) & mask:
        return True
    verdict = _check_history(state, group, errors, mask, _FIT_GATE_M)
    if verdict == _REFUTED:
        group.candidate_mask = 0
    group.candidate_deferred_frame = state.scene[0].frame
    return verdict == _ACCEPTED


@internal_kernel
def check_lag_history(state: CalibrationState, group: Record, mask: int, lag_s: float) -> bool:
    """Return whether past traffic allows delaying the members in mask. Overwrites the bridge."""
    errors = state.bridge[0].current.errors
    copy_errors(errors, group.current.errors, -1)
    for member in range(group.member_count):
        errors[member, LATENCY] += lag_s * (mask >> member & 1)
    verdict = _check_history(state, group, errors, mask, 0.0)
    if verdict == _REFUTED:
        group.lag_evidence[:] = 0.0
    return verdict == _ACCEPTED


@internal_kernel
def is_refinement_refuted(state: CalibrationState, group: Record) -> bool:
    """Return whether least squares is moving poles together that see different road users."""
    errors, mask = group.current.errors, 0
    for member in range(group.member_count):
        for column in (X, Y, HEADING, LATENCY):
            deviation = errors[member, column] - group.priors[member, column]
            mask |= (abs(deviation) > USUAL_SIGMAS[column]) << member
    return mask != 0 and _check_history(state, group, errors, mask, _FIT_GATE_M) == _REFUTED
