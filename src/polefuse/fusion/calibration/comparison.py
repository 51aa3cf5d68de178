"""Decides in which frames the poles of a group are compared, and compares them."""

import math
from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.agreement import (
    compare_members,
    discard_unrelated_pairs,
    has_suspicion,
)
from polefuse.fusion.calibration.health import check_members
from polefuse.fusion.calibration.least_squares import pool_biases, refine_estimate
from polefuse.fusion.calibration.matching import list_rows, match_sightings, project_sightings
from polefuse.fusion.calibration.noise import update_noise
from polefuse.fusion.calibration.sighting_log import log_sightings
from polefuse.fusion.calibration.state import CalibrationState
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

COMPARISON_PERIOD_FRAMES: Final = 3
_SETTLED_PERIOD_FRAMES: Final = 6
_REFINEMENT_PERIOD_FRAMES: Final = 12
_INITIAL_UPDATE_COUNT: Final = 8  # these are made at every comparison
_CONVERGED_UPDATE_COUNT: Final = 20
_CONVERGED_PERIOD_FRAMES: Final = 24  # between later refinements
_MAX_ELAPSED_S: Final = _CONVERGED_PERIOD_FRAMES * FRAME_PERIOD_S
# After this many updates, a comparison that finds nothing suspends the group's comparisons. An
# excess of anomalous tokens or a knock resumes them, for at least _ALERT_FRAMES. Landmarks are
# still renewed, because a knock cannot be fitted to old ones.
_SUSPENSION_UPDATE_COUNT: Final = 12
_SUSPENSION_FRAMES: Final = 15
_MAX_ANOMALY_EXCESS: Final = 3.0
_ALERT_FRAMES: Final = 12
_MOVEMENT_MEMORY_S: Final = 40.0


@internal_kernel
def _expire_movement(group: Record, member: int, elapsed_s: float) -> None:
    evidence = group.movement_log_odds[member] * math.exp(-elapsed_s / _MOVEMENT_MEMORY_S)
    group.movement_log_odds[member] = evidence * (evidence > 0.1)


@internal_kernel
def _compare_group(state: CalibrationState, group: Record, frame: int) -> None:
    scene, sightings, monitors = state.scene[0], state.sightings, state.monitors
    estimate, all_mask = group.estimate, (1 << group.member_count) - 1
    elapsed_s = min(frame - group.compared_frame, _SETTLED_PERIOD_FRAMES) * FRAME_PERIOD_S
    list_rows(scene, group, monitors, frame)
    project_sightings(scene, group, sightings, estimate.errors, all_mask)
    match_sightings(scene, group, all_mask)
    compare_members(scene, group, monitors, (frame - group.compared_frame) * FRAME_PERIOD_S)
    fused_mask = usable_mask = 0
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        monitor = monitors[row]
        is_usable = not (monitor.is_frozen or monitor.is_inconsistent or monitor.is_distorted)
        fused_mask |= (not monitor.is_excluded) << member
        usable_mask |= is_usable << member
        if not monitor.is_faulty:
            _expire_movement(group, member, elapsed_s)
    check_members(scene, group, state.sector[0], monitors, fused_mask, elapsed_s)
    interval = frame - group.updated_frame
    is_converged = estimate.update_count >= _CONVERGED_UPDATE_COUNT
    period = _CONVERGED_PERIOD_FRAMES if is_converged else _REFINEMENT_PERIOD_FRAMES
    if interval >= period or estimate.update_count < _INITIAL_UPDATE_COUNT:
        discard_unrelated_pairs(scene, group)
        update_noise(scene, group, sightings, monitors, state.sector[0], fused_mask)
        interval_s = min(interval * FRAME_PERIOD_S, _MAX_ELAPSED_S)
        refine_estimate(scene, group, sightings, usable_mask, interval_s)
        group.updated_frame = frame
    group.compared_frame = frame


@internal_kernel
def _check_anomalies(group: Record, poles: RecordArray, frame: int) -> None:
    for row in group.pole_rows[: group.member_count]:
        if poles[row].anomaly_excess > _MAX_ANOMALY_EXCESS or poles[row].weight == 0:
            group.resume_frame, group.alert_end_frame = 0, frame + _ALERT_FRAMES
            poles[row].anomaly_excess = 0.0


@kernel
def compare_groups(reference: Reference, frame: int, fusion: Reference) -> None:
    """Refine the estimates and the health of the groups that are due, and schedule them again."""
    state, poles = reference.value, fusion.value.poles
    for group in state.groups:
        _check_anomalies(group, poles, frame)
        if group.is_due and frame - group.logged_frame >= _SETTLED_PERIOD_FRAMES:
            log_sightings(state, group, frame)
        if not group.is_due or frame < group.resume_frame:
            continue
        _compare_group(state, group, frame)
        update_count, is_suspect = group.estimate.update_count, has_suspicion(group)
        is_settled = update_count >= _INITIAL_UPDATE_COUNT and not is_suspect
        group.period = _SETTLED_PERIOD_FRAMES if is_settled else COMPARISON_PERIOD_FRAMES
        is_settled &= update_count >= _SUSPENSION_UPDATE_COUNT and frame >= group.alert_end_frame
        group.resume_frame, group.is_changed = (frame + _SUSPENSION_FRAMES) * is_settled, True
    pool_biases(state.groups)
