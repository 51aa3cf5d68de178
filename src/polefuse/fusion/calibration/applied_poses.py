"""Derives what fusion applies from the estimates. No other module writes a pole's pose or latency.

    applied = accepted + knock + correction

The accepted values are those of the site file and the bundle. The knock is zero unless the pole's
own view has shown one. The correction is the rest of the estimate, scaled to the limits here.
"""

import cmath
import math
from typing import Final

from polefuse.fusion.calibration.agreement import get_pair
from polefuse.fusion.calibration.field_of_view import publish_visibilities
from polefuse.fusion.calibration.knock_review import KNOCK_SETTLING_FRAMES
from polefuse.fusion.calibration.paths import resolve_provisional_points
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    POSE_COUNT,
    RANGE_OFFSET,
    RANGE_SCALE,
    SURFACE_SHARE,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.calibration.turned_paths import remove_alternative
from polefuse.fusion.forgetting import forget_pole
from polefuse.fusion.geometry import clip_magnitude, wrap_angle
from polefuse.fusion.slots import Record, RecordArray, SlotTable
from polefuse.jit import internal_kernel, kernel
from polefuse.results.coverage import SurveyStatus
from polefuse.simd.reference import Reference

# A correction moves no point within LIMIT_RANGE_M of its pole by more than MAX_CORRECTION_M.
LIMIT_RANGE_M: Final = 40.0
MAX_CORRECTION_M: Final = 1.5
MAX_LATENCY_CORRECTION_S: Final = 0.1  # the same distance at 15 m/s
# With r the relative scale and t the turn, |(1 + r) exp(i t) - 1| <= sqrt(1 + r) hypot(r, t).
_LEVER_MARGIN: Final = math.sqrt(1 + MAX_CORRECTION_M / LIMIT_RANGE_M)
_ASSESSMENT_PERIOD_FRAMES: Final = 20
_REASSESSED_M: Final = 0.25  # the change of a limited estimate that needs another assessment
TYPICAL_SPEED_M_S: Final = 10.0
# A pole whose tokens at TYPICAL_RANGE_M move by more than _JUMP_M loses the slots it alone saw.
TYPICAL_RANGE_M: Final = 25.0
_JUMP_M: Final = 1.5
# One of the poles in a compromise is right, and its vehicles must stay in their lanes. A larger
# disagreement than corrections can span gets no compromise, because it would misplace all objects.
_MAX_COMPROMISE_M: Final = 0.95
_COMPROMISE_FADE_M: Final = 0.12
_UNVERIFIED, _RELATIVE = map(int, SurveyStatus)


@internal_kernel
def _measure_deviation(group: Record, monitor: Record, member: int, column: int) -> float:
    """Return the estimate minus the accepted value and the knock."""
    deviation = group.estimate.errors[member, column] - group.priors[member, column]
    if column < POSE_COUNT:
        deviation -= monitor.knock[column]
    return float(wrap_angle(deviation) if column == HEADING else deviation)


@internal_kernel
def _measure_displacement(group: Record, monitor: Record, member: int) -> float:
    """Return an upper bound on how far the deviations move a point within LIMIT_RANGE_M."""
    x_m, y_m, turn_rad, scale, offset_m = (
        _measure_deviation(group, monitor, member, X),
        _measure_deviation(group, monitor, member, Y),
        _measure_deviation(group, monitor, member, HEADING),
        _measure_deviation(group, monitor, member, RANGE_SCALE),
        _measure_deviation(group, monitor, member, RANGE_OFFSET),
    )
    lever_m = _LEVER_MARGIN * (LIMIT_RANGE_M + abs(group.priors[member, RANGE_OFFSET]))
    scale /= 1 + group.priors[member, RANGE_SCALE]
    return float(math.hypot(x_m, y_m) + abs(offset_m) + lever_m * math.hypot(turn_rad, scale))


@internal_kernel
def _settle_knock(group: Record, monitor: Record, member: int, frame: int) -> bool:
    """Refine a new knock, and remove one that a correction can replace. Return if one remains."""
    if not monitor.knock.any():
        return False
    x_m, y_m, turn_rad = monitor.knock[X], monitor.knock[Y], monitor.knock[HEADING]
    if 0 <= frame - monitor.knock_frame < KNOCK_SETTLING_FRAMES and not monitor.has_proposal:
        x_m += _measure_deviation(group, monitor, member, X)
        y_m += _measure_deviation(group, monitor, member, Y)
        turn_rad += _measure_deviation(group, monitor, member, HEADING)
    monitor.knock[:] = 0.0
    if _measure_displacement(group, monitor, member) <= MAX_CORRECTION_M:
        return False
    monitor.knock[X], monitor.knock[Y], monitor.knock[HEADING] = x_m, y_m, wrap_angle(turn_rad)
    return True


@internal_kernel
def _limit_error(group: Record, monitor: Record, member: int, column: int, share: float) -> float:
    """Return the applied value of one column, with that share of its deviation."""
    correction = (share - 1) * _measure_deviation(group, monitor, member, column)
    return float(group.estimate.errors[member, column] + correction)


@internal_kernel
def _measure_centre_shift(group: Record, monitors: RecordArray, member: int) -> complex:
    """Return how far the deviations of the pose move the centre of the intersection."""
    monitor = monitors[group.pole_rows[member]]
    x_m = _measure_deviation(group, monitor, member, X)
    y_m = _measure_deviation(group, monitor, member, Y)
    rotation = cmath.rect(1.0, _measure_deviation(group, monitor, member, HEADING))
    return complex(complex(x_m, y_m) + (rotation - 1) * (group.centre_m - group.origins_m[member]))


@internal_kernel
def _compute_compromise(group: Record, monitors: RecordArray, member: int) -> complex:
    """Return the shift towards the mean of the poles between which a small disagreement is tied.

    Either may be right, and at their accepted poses they would list each road user twice.
    """
    total_m, count, radius_m = 0j, 0, 0.0
    rows = group.pole_rows[: group.member_count]
    if not (monitors[rows[member]].is_doubtful and monitors[rows[member]].is_ambiguous):
        return 0j
    for other, row in enumerate(rows):
        if monitors[row].is_doubtful:
            total_m, count = total_m + _measure_centre_shift(group, monitors, other), count + 1
    for other, row in enumerate(rows):
        if monitors[row].is_doubtful:
            distance_m = abs(_measure_centre_shift(group, monitors, other) - total_m / count)
            radius_m = max(radius_m, distance_m)
    share = min(max(1 - (radius_m - MAX_CORRECTION_M) / _COMPROMISE_FADE_M, 0.0), 1.0)
    shift_m = _measure_centre_shift(group, monitors, member) - total_m / count
    return complex(share * shift_m * _MAX_COMPROMISE_M / max(abs(shift_m), _MAX_COMPROMISE_M))


@internal_kernel
def _write_pose(
    group: Record, monitor: Record, member: int, pole: Record, shift_m: complex
) -> bool:
    """Write the applied pose, range and latency. Return whether the estimate exceeds a limit.

    A shift_m other than 0 replaces the correction.
    """
    displacement_m = _measure_displacement(group, monitor, member)
    lag_s = _measure_deviation(group, monitor, member, LATENCY)
    is_corrected, origin_m = (
        not (monitor.has_proposal or shift_m),
        group.origins_m[member] + shift_m,
    )
    share = is_corrected * MAX_CORRECTION_M / max(displacement_m, MAX_CORRECTION_M)
    pole.x_m = origin_m.real + _limit_error(group, monitor, member, X, share)
    pole.y_m = origin_m.imag + _limit_error(group, monitor, member, Y, share)
    heading_rad = pole.configured_heading_rad + _limit_error(group, monitor, member, HEADING, share)
    pole.heading_rad = heading_rad
    monitor.survey_rotation = cmath.rect(1.0, pole.configured_heading_rad - pole.heading_rad)
    pole.cosine, pole.sine = math.cos(heading_rad), math.sin(heading_rad)
    pole.range_scale = 1 + _limit_error(group, monitor, member, RANGE_SCALE, share)
    pole.range_offset_m = _limit_error(group, monitor, member, RANGE_OFFSET, share)
    correction_s = is_corrected * clip_magnitude(lag_s, MAX_LATENCY_CORRECTION_S)
    pole.latency_s = group.priors[member, LATENCY] + correction_s
    return displacement_m > MAX_CORRECTION_M or abs(lag_s) > MAX_LATENCY_CORRECTION_S


@internal_kernel
def _check_survey(group: Record, monitors: RecordArray, frame: int) -> None:
    """Set the group's survey_status, and is_discordant of its members.

    A pole is discordant if its survey is over MAX_CORRECTION_M from that of each verified partner.
    Least squares divides such an error between two poles, so neither estimate shows it.
    """
    group.survey_status = _RELATIVE if frame >= group.dispute_end_frame else _UNVERIFIED
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        partner_count = concordant_count = 0
        shift_m, monitor = _measure_centre_shift(group, monitors, member), monitors[row]
        for other, other_row in enumerate(group.pole_rows[: group.member_count]):
            if get_pair(group, member, other).is_verified and not monitors[other_row].has_proposal:
                distance_m = abs(_measure_centre_shift(group, monitors, other) - shift_m)
                partner_count += 1
                concordant_count += distance_m <= MAX_CORRECTION_M
        monitor.is_discordant = partner_count > 0 and concordant_count == 0
        if monitor.is_faulty or not concordant_count:
            group.survey_status = _UNVERIFIED


@internal_kernel
def _has_drifted(group: Record, member: int) -> bool:
    """Return whether the member's pose or latency has changed since the last assessment."""
    errors, assessed = group.estimate.errors[member], group.assessed_errors[member]
    change_m = abs(errors[X] - assessed[X]) + abs(errors[Y] - assessed[Y])
    change_m += TYPICAL_RANGE_M * abs(errors[HEADING] - assessed[HEADING])
    change_m += TYPICAL_SPEED_M_S * abs(errors[LATENCY] - assessed[LATENCY])
    return bool(change_m > _REASSESSED_M)


@kernel
def apply_group(
    state: CalibrationState, group: Record, poles: RecordArray, table: SlotTable, frame: int
) -> None:
    """Write the group's applied values, weights and doubts to the records that fusion reads."""
    is_assessment_due = frame - group.assessed_frame >= _ASSESSMENT_PERIOD_FRAMES
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        pole, monitor = poles[row], state.monitors[row]
        previous_m, previous_rad = complex(pole.x_m, pole.y_m), float(pole.heading_rad)
        had_knock, review = monitor.knock.any(), state.reviews[row]
        has_knock = _settle_knock(group, monitor, member, frame)
        shift_m = _compute_compromise(group, state.monitors, member)
        exceeds_limit = _write_pose(group, monitor, member, pole, shift_m)
        is_excluded = monitor.is_frozen or monitor.is_inconsistent
        is_excluded |= monitor.is_distorted or monitor.is_rejected
        jump_m = abs(previous_m - complex(pole.x_m, pole.y_m))
        jump_m += TYPICAL_RANGE_M * abs(wrap_angle(previous_rad - pole.heading_rad))
        if pole.weight > 0 and (is_excluded or jump_m > _JUMP_M):
            forget_pole(table, row, -1)
        monitor.is_excluded, pole.weight = is_excluded, not is_excluded
        is_disputed = is_excluded or monitor.has_proposal or monitor.is_doubtful
        if (is_disputed or had_knock) and not has_knock:
            resolve_provisional_points(review, False)
            remove_alternative(review)
            review.point_count *= not is_disputed
        is_faulty = is_disputed or has_knock or review.has_turned_paths
        if is_faulty or monitor.is_faulty:
            review.is_doubtful &= has_knock
            review.heard_frame *= has_knock
            review.repair_evidence *= has_knock
            is_doubtful = monitor.is_doubtful or review.is_doubtful or review.has_turned_paths
            pole.is_doubtful = is_doubtful and not is_excluded
            state.sector[0].fault_revision += 1
        monitor.is_faulty = is_faulty
        group.needs_assessment |= is_faulty or monitor.is_ambiguous
        group.needs_assessment |= exceeds_limit and _has_drifted(group, member)
        pole.surface_share = group.estimate.errors[member, SURFACE_SHARE]
        log_variance = state.sector[0].log_variance + monitor.log_variance
        pole.variance_scale = state.variance_priors[row] * math.exp(log_variance)
        publish_visibilities(monitor, pole)
    group.needs_assessment &= is_assessment_due
    _check_survey(group, state.monitors, frame)
    group.is_changed = False


@kernel
def apply_estimates(reference: Reference, frame: int, fusion: Reference) -> None:
    """Pass the changed groups on to the Workspace fusion."""
    state, workspace = reference.value, fusion.value
    for group in state.groups:
        if group.is_changed:
            apply_group(state, group, workspace.poles, workspace.table, frame)
