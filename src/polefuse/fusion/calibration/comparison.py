"""The work in each frame. It decides when the poles of a group are compared, and compares them.

| State of a group | Frames between uploads that are tested for a knock | Between comparisons |
|---|---|---|
| New, changed or suspect | 3 | 3 |
| Alert | 6 | 6 |
| Settled | 6 | 18 |

A settled group is dormant if its estimate has converged and all its poles are verified. Then its
incomplete uploads are sampled too, and it is refined and searched less often.
An excess of anomalous tokens or a possible knock makes a group alert in the same frame.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.agreement import (
    compare_members,
    discard_unrelated_pairs,
    is_corroborated,
    suspect_latencies,
)
from polefuse.fusion.calibration.applied_poses import apply_group
from polefuse.fusion.calibration.collection import collect_sightings
from polefuse.fusion.calibration.health import check_members
from polefuse.fusion.calibration.knock_review import check_silence, review_members
from polefuse.fusion.calibration.knocks import STORM_RETENTION, run_trials
from polefuse.fusion.calibration.least_squares import pool_biases, refine_estimate
from polefuse.fusion.calibration.matching import list_rows, match_sightings, project_sightings
from polefuse.fusion.calibration.neighbour_surveys import check_neighbours
from polefuse.fusion.calibration.noise import update_noise
from polefuse.fusion.calibration.sighting_log import log_sightings
from polefuse.fusion.calibration.state import CalibrationState
from polefuse.fusion.calibration.turned_sensors import check_sensors
from polefuse.fusion.calibration.witnesses import check_repair
from polefuse.fusion.interface import Coverage
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.results.coverage import SurveyStatus
from polefuse.simd.reference import Reference

COMPARISON_PERIOD_FRAMES: Final = 3
_SETTLED_PERIOD_FRAMES: Final = 6
_REFINEMENT_PERIOD_FRAMES: Final = 12
_INITIAL_UPDATE_COUNT: Final = 8  # these are made at every comparison
CONVERGED_UPDATE_COUNT: Final = 20
_CONVERGED_PERIOD_FRAMES: Final = 24  # between later refinements
_MAX_ELAPSED_S: Final = _CONVERGED_PERIOD_FRAMES * FRAME_PERIOD_S
_FINAL_UPDATE_COUNT: Final = 32  # from which a dormant group doubles that period
_SETTLED_UPDATE_COUNT: Final = 12
_SETTLED_PERIOD_COUNT: Final = 3  # between comparisons
_MAX_ANOMALY_EXCESS: Final = 3.0
_ALERT_FRAMES: Final = 12
_SUSPECT_FRAMES: Final = 50  # for which a group stays alert after evidence of a turned sensor
_MOVEMENT_MEMORY_S: Final = 40.0
_RELATIVE: Final = int(SurveyStatus.RELATIVE)


@internal_kernel
def _expire_movement(group: Record, member: int, elapsed_s: float) -> None:
    evidence = group.movement_log_odds[member] * math.exp(-elapsed_s / _MOVEMENT_MEMORY_S)
    group.movement_log_odds[member] = evidence * (evidence > 0.1)


@kernel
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
    if check_sensors(state, group):
        group.alert_end_frame = frame + _SUSPECT_FRAMES
    check_members(scene, group, state.sector[0], monitors, state.logs, fused_mask, elapsed_s)
    interval = frame - group.updated_frame
    is_converged = estimate.update_count >= CONVERGED_UPDATE_COUNT
    period = _CONVERGED_PERIOD_FRAMES if is_converged else _REFINEMENT_PERIOD_FRAMES
    period *= 1 + (estimate.update_count >= _FINAL_UPDATE_COUNT and group.is_dormant)
    if interval >= period or estimate.update_count < _INITIAL_UPDATE_COUNT:
        discard_unrelated_pairs(scene, group)
        update_noise(scene, group, sightings, monitors, state.sector[0], fused_mask)
        interval_s = min(interval * FRAME_PERIOD_S, _MAX_ELAPSED_S)
        refine_estimate(scene, group, sightings, usable_mask, interval_s)
        suspect_latencies(group)
        group.updated_frame = frame
    review_members(state, group)
    group.compared_frame = frame


@internal_kernel
def _alert_group(group: Record, frame: int) -> None:
    group.resume_frame, group.alert_end_frame = 0, frame + _ALERT_FRAMES
    group.is_dormant = False


@internal_kernel
def _check_anomalies(group: Record, poles: RecordArray, frame: int) -> None:
    for row in group.pole_rows[: group.member_count]:
        if poles[row].anomaly_excess > _MAX_ANOMALY_EXCESS or poles[row].weight == 0:
            _alert_group(group, frame)
            poles[row].anomaly_excess = 0.0


@internal_kernel
def _schedule_group(group: Record, frame: int) -> None:
    """Set the period and resume_frame of a group that has just been compared."""
    update_count = group.estimate.update_count
    is_calm = update_count >= _INITIAL_UPDATE_COUNT
    for member in range(group.member_count):
        is_calm &= not is_corroborated(group, member, True)
    is_settled = (
        is_calm and update_count >= _SETTLED_UPDATE_COUNT and frame >= group.alert_end_frame
    )
    group.period = _SETTLED_PERIOD_FRAMES if is_calm else COMPARISON_PERIOD_FRAMES
    group.is_dormant = is_settled and group.survey_status == _RELATIVE
    group.is_dormant &= update_count >= CONVERGED_UPDATE_COUNT
    group.resume_frame = is_settled * (frame + (_SETTLED_PERIOD_COUNT - 1) * group.period + 1)


@kernel
def observe_groups(
    reference: Reference,
    frame: int,
    fusion: Reference,
    new_candidates: NDArray[np.float32],
    absent_tokens: NDArray[np.float32],
    is_token_alive: NDArray[np.bool_],
) -> bool:
    """Learn from the frame that the Workspace fusion has fused, given the fields of its Coverage.

    Return whether a group needs an assessment or a search.
    """
    state, workspace, has_work, is_refined = reference.value, fusion.value, False, False
    sector, poles, state.scene[0].frame = state.sector[0], workspace.poles, frame
    coverage = Coverage(new_candidates, absent_tokens, is_token_alive)
    sector.knock_count *= STORM_RETENTION * (sector.knock_count > 0.1)
    for group_row, group in enumerate(state.groups):
        was_dormant, rows = group.is_dormant, group.pole_rows
        _check_anomalies(group, poles, frame)
        is_due = (
            sector.frame_count + group_row
        ) % group.period == 0 or was_dormant > group.is_dormant
        for row in rows[: group.member_count]:
            collect_sightings(state, group, row, workspace, coverage, is_due)
            if is_due:
                check_neighbours(state.groups, workspace, row, frame)
        for member in range(group.member_count):
            pole, monitor = poles[rows[member]], state.monitors[rows[member]]
            if monitor.is_faulty and monitor.knock.any():
                group.is_changed |= check_silence(state.reviews[rows[member]], monitor, frame)
            if monitor.upload_frame == frame and pole.weight > 0:
                if run_trials(state, group, member, pole, workspace.table.slots):
                    _alert_group(group, frame)
            elif monitor.upload_frame == frame and monitor.is_rejected:
                check_repair(state, group, member)
        if is_due and frame - group.logged_frame >= _SETTLED_PERIOD_FRAMES:
            log_sightings(state, group, frame)
        if is_due and frame >= group.resume_frame:
            _compare_group(state, group, frame)
            _schedule_group(group, frame)
            group.is_changed, is_refined = True, is_refined or group.updated_frame == frame
        if group.is_changed:
            apply_group(state, group, poles, workspace.table, frame)
        has_work |= group.needs_assessment or group.needs_search
    if is_refined:
        pool_biases(state.groups)
    sector.frame_count += 1
    return has_work
