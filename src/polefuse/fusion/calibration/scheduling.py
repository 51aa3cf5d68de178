"""One frame of calibration: which groups are compared, refined and searched, and the result."""

import math
from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.anchoring import anchor_group
from polefuse.fusion.calibration.candidates import (
    adopt_candidate,
    defer_candidate,
    evaluate_candidate,
    is_candidate_verified,
    propose_candidate,
)
from polefuse.fusion.calibration.continuity import expire_landmarks, record_summary, track_motion
from polefuse.fusion.calibration.field_of_view import extend_view, publish_visibilities
from polefuse.fusion.calibration.health import (
    check_members,
    clear_evidence,
    compute_suspicion,
    mark_inconsistent,
    record_search,
)
from polefuse.fusion.calibration.history import (
    ALL_CATEGORIES_MASK,
    check_candidate_history,
    check_lag_history,
    discard_refuted_pairs,
    find_agreed_members,
    has_distinct_support,
    has_overlap_lead,
    has_shifted_member,
    needs_history,
    postpone_retests,
    record_blindness,
    record_history,
    replace_shift_by_lag,
    reset_overlap_counts,
    restrict_latency_change,
    restrict_pose_change,
    schedule_retests,
    withdraw_refuted_corrections,
)
from polefuse.fusion.calibration.latency import adopt_lag, defer_lag, detect_lag
from polefuse.fusion.calibration.least_squares import refine_estimate, reset_estimate
from polefuse.fusion.calibration.matching import (
    get_origin,
    list_rows,
    match_sightings,
    project_sightings,
    score_row,
)
from polefuse.fusion.calibration.noise import update_noise
from polefuse.fusion.calibration.pooling import compute_heading_log_odds, pool_errors
from polefuse.fusion.calibration.priors import MAX_LATENCY_S, find_corrected_members
from polefuse.fusion.calibration.review import (
    check_candidate_users,
    check_delays,
    is_distorted,
    is_motion_confirmed,
    review_member,
    review_shift,
)
from polefuse.fusion.calibration.search import copy_errors, search_errors, search_survey
from polefuse.fusion.calibration.sightings import (
    add_sightings,
    get_survey_rotation,
    remove_sightings,
)
from polefuse.fusion.calibration.standstill import detect_standstill
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    MAX_SIGHTING_AGE_FRAMES,
    RANGE_OFFSET,
    RANGE_SCALE,
    SURFACE_SHARE,
    CalibrationState,
)
from polefuse.fusion.forgetting import forget_pole
from polefuse.fusion.geometry import clip_magnitude, wrap_angle
from polefuse.fusion.interface import Coverage
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

# Sightings reach this far beyond the intersection's centre.
_RANGE_MARGIN_M: Final = 35.0
_LARGE_UPLOAD_TOKENS: Final = 16
_COMPARISON_PERIOD_FRAMES: Final = 3
_SETTLED_PERIOD_FRAMES: Final = 6
_REFINEMENT_PERIOD_FRAMES: Final = 12
_INITIAL_UPDATE_COUNT: Final = 8  # these are made at every comparison
_CONVERGED_UPDATE_COUNT: Final = 20
_CONVERGED_PERIOD_FRAMES: Final = 24  # between later refinements, unless the group is ambiguous
_MAX_ELAPSED_S: Final = _CONVERGED_PERIOD_FRAMES * FRAME_PERIOD_S
# After this many updates, a comparison that finds nothing suspends the group's comparisons. An
# excess of anomalous tokens or a pole's motion resumes them, for at least _ALERT_FRAMES. Landmarks
# are still renewed, because a motion cannot be fitted to old ones.
_SUSPENSION_UPDATE_COUNT: Final = 12
_SUSPENSION_FRAMES: Final = 15
_MAX_ANOMALY_EXCESS: Final = 3.0
_ALERT_FRAMES: Final = 12
_MAX_SUSPENDED_LATENCY_S: Final = 0.06
# Searches are paid from a credit, which bounds their mean CPU time but allows a burst.
_SEARCH_CREDIT_PER_FRAME: Final = 0.05
MAX_SEARCH_CREDIT: Final = 250.0
_MAX_SEARCHES_PER_FRAME: Final = 4
_MIN_SUSPICION: Final = 0.4
# A pole without any suspicion is searched at the start, and then once in this many frames.
_ROUTINE_SEARCH_FRAMES: Final = 6000
# A pole whose tokens at _TYPICAL_RANGE_M move by more than _JUMP_M loses the slots it alone saw.
_TYPICAL_RANGE_M: Final = 25.0
_JUMP_M: Final = 1.5
_JUMP_S: Final = 0.15
# Random tokens match by chance under some correction. None is adopted while more than this share of
# a fused pole's tokens continue no track. That share is under 0.3 for a cluttered sensor.
_MAX_ANOMALY_RATE: Final = 0.35


@kernel
def _publish_group(state: CalibrationState, group: Record, poles: RecordArray) -> None:
    """Write the group's estimates to the records that the filter reads."""
    errors = group.current.errors
    for member in range(group.member_count):
        row = group.pole_rows[member]
        pole, monitor = poles[row], state.monitors[row]
        origin_m, latency_s = get_origin(group, errors, member), errors[member, LATENCY]
        heading_rad = pole.configured_heading_rad + errors[member, HEADING]
        max_latency_s = MAX_LATENCY_S * (1.0 if monitor.is_excluded else 1.1)
        is_excluded = monitor.is_frozen or monitor.is_inconsistent or latency_s > max_latency_s
        jump_m = abs(origin_m - complex(pole.x_m, pole.y_m))
        jump_m += _TYPICAL_RANGE_M * abs(wrap_angle(heading_rad - pole.heading_rad))
        has_moved = jump_m > _JUMP_M or abs(latency_s - pole.latency_s) > _JUMP_S
        state.has_jumped[row] |= pole.weight > 0 and (is_excluded or has_moved)
        monitor.is_excluded, pole.weight = is_excluded, not is_excluded
        pole.x_m, pole.y_m, pole.heading_rad = origin_m.real, origin_m.imag, heading_rad
        pole.cosine, pole.sine = math.cos(heading_rad), math.sin(heading_rad)
        pole.latency_s, pole.surface_share = latency_s, errors[member, SURFACE_SHARE]
        pole.range_scale = 1 + clip_magnitude(errors[member, RANGE_SCALE], 0.5)
        pole.range_offset_m = errors[member, RANGE_OFFSET]
        log_variance = state.sector[0].log_variance + monitor.log_variance
        pole.variance_scale = state.variance_priors[row] * math.exp(log_variance)
        if group.updated_frame == group.compared_frame:
            publish_visibilities(monitor, pole, get_survey_rotation(pole))


@kernel
def publish_groups(state: CalibrationState, poles: RecordArray) -> None:
    """Write every group's estimates to poles, after their initialization or restoration."""
    for group in state.groups:
        if group.is_restored:
            reset_estimate(group.current, group)
            group.is_restored = group.candidate_mask = 0
        group.updated_frame = group.compared_frame
        _publish_group(state, group, poles)
    state.has_jumped[:] = False


@kernel
def _load_scene(state: CalibrationState, group: Record, frame: int) -> int:
    """Match the group's sightings under its current errors. Return the mask of trusted members."""
    scene, trusted_mask = state.scene[0], 0
    list_rows(scene, group, state.monitors, frame)
    for member in range(group.member_count):
        trusted_mask |= (not state.monitors[group.pole_rows[member]].is_excluded) << member
    all_mask = (1 << group.member_count) - 1
    project_sightings(scene, group, state.sightings, group.current.errors, all_mask)
    match_sightings(scene, group, all_mask)
    return trusted_mask


@internal_kernel
def _score_scene(scene: Record, group: Record) -> None:
    for row in range(scene.starts[group.member_count]):
        scene.current_scores[row] = score_row(scene, group, row)


@internal_kernel
def _check_candidate(state: CalibrationState, group: Record) -> bool:
    """Return whether past traffic allows the group's candidate."""
    if needs_history(group) and is_motion_confirmed(state, group):
        postpone_retests(group)
    elif not check_candidate_history(state, group):
        return False
    if check_delays(state, group, group.candidate.errors) and check_candidate_users(state, group):
        return True
    defer_candidate(group)
    return False


@internal_kernel
def _check_lag(state: CalibrationState, group: Record, mask: int, lag_s: float) -> bool:
    """Return whether past traffic allows delaying the members in mask. Overwrites the bridge."""
    errors = state.bridge[0].current.errors
    copy_errors(errors, group.current.errors, -1)
    for member in range(group.member_count):
        errors[member, LATENCY] += lag_s * (mask >> member & 1)
    if not check_lag_history(state, group, mask, errors):
        return False
    if check_delays(state, group, errors):
        return True
    defer_lag(group, mask)
    return False


@internal_kernel
def _exclude_distorted_members(state: CalibrationState, group: Record) -> None:
    """Test one member for each sample, and those whose exclusion a few matches would end."""
    for member in range(group.member_count):
        monitor = state.monitors[group.pole_rows[member]]
        is_due = monitor.is_inconsistent or member == group.sample_count % group.member_count
        if is_due and is_distorted(state, group, member):
            mark_inconsistent(monitor)


@internal_kernel
def _shift_separate_member(state: CalibrationState, group: Record) -> int:
    """Test one member for each sample, unless it has agreed. Return its mask if it is shifted."""
    member = group.sample_count % group.member_count
    if find_agreed_members(group, ALL_CATEGORIES_MASK) >> member & 1:
        return 0
    _load_scene(state, group, group.sample_frame)
    return int(review_shift(state, group, member) << member)


@kernel
def _review_history(state: CalibrationState, group: Record) -> None:
    """Replace or withdraw errors that past traffic contradicts. Call once for each sample."""
    changed_mask = 0
    for member in range(group.member_count):
        if review_member(state, group, member):
            changed_mask, state.monitors[group.pole_rows[member]].retest_count = 1 << member, 0
            break
    changed_mask = changed_mask or withdraw_refuted_corrections(state, group)
    changed_mask = changed_mask or _shift_separate_member(state, group)
    if not changed_mask:
        _exclude_distorted_members(state, group)
        return
    for member in range(group.member_count):
        if changed_mask >> member & 1:
            clear_evidence(state.monitors[group.pole_rows[member]])
    reset_estimate(group.current, group)
    postpone_retests(group)
    group.candidate_mask, group.updated_frame = 0, group.compared_frame
    group.lag_evidence[:], group.anchor_evidence[:] = 0.0, 0.0


@kernel
def _compare_group(state: CalibrationState, group: Record, frame: int, is_coherent: bool) -> None:
    scene, sightings, monitors = state.scene[0], state.sightings, state.monitors
    sector, trusted_mask = state.sector[0], _load_scene(state, group, frame)
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        group.movement_log_odds[member] = monitors[row].movement_evidence
    elapsed_s = min(frame - group.compared_frame, _SETTLED_PERIOD_FRAMES) * FRAME_PERIOD_S
    check_members(scene, group, sector, monitors, trusted_mask, elapsed_s)
    record_history(state, group)
    late_mask, lag_s = detect_lag(scene, sector, group, monitors, elapsed_s)
    if not is_coherent:
        group.candidate_mask = late_mask = 0
        group.lag_evidence[:] = 0.0
    if group.candidate_mask:
        _score_scene(scene, group)
    current, interval = group.current, frame - group.updated_frame
    interval_s = min(interval * FRAME_PERIOD_S, _MAX_ELAPSED_S)
    is_converged = current.update_count >= _CONVERGED_UPDATE_COUNT and not group.is_ambiguous
    period = _CONVERGED_PERIOD_FRAMES if is_converged else _REFINEMENT_PERIOD_FRAMES
    if interval >= period or current.update_count < _INITIAL_UPDATE_COUNT:
        discard_refuted_pairs(state, group)
        update_noise(scene, group, sightings, monitors, sector, trusted_mask)
        refine_estimate(scene, group, sightings, current, trusted_mask, trusted_mask, interval_s)
        group.updated_frame = frame
    if group.candidate_mask:
        evaluate_candidate(scene, group, sightings, trusted_mask, elapsed_s)
    group.compared_frame = frame
    is_adopted = group.candidate_mask and is_candidate_verified(sector, group, monitors)
    is_adopted = is_adopted and _check_candidate(state, group)
    if late_mask and not _check_lag(state, group, late_mask, lag_s):
        late_mask = 0
    # Once poles have agreed, a new latency needs no history, and is found before a shift.
    may_be_lag = not has_overlap_lead(group) or has_shifted_member(group)
    previous_errors = state.search[0].errors  # scratch space between searches
    copy_errors(previous_errors, current.errors, -1)
    if is_adopted and needs_history(group):
        schedule_retests(group, monitors)
    elif is_adopted or late_mask:
        postpone_retests(group)
    if is_adopted:
        sector.pose_fault_count += 1
        for member in range(group.member_count):
            if group.candidate_mask >> member & 1:
                clear_evidence(monitors[group.pole_rows[member]])
        adopted_mask, is_first_correction = group.candidate_mask, needs_history(group)
        adopt_candidate(group)
        if adopted_mask == (1 << group.member_count) - 1:
            restrict_pose_change(state, group, previous_errors)
        if is_first_correction and has_distinct_support(state, group, adopted_mask):
            reset_overlap_counts(group, adopted_mask)
    elif late_mask:
        adopt_lag(sector, group, late_mask, lag_s)
        reset_estimate(current, group)
    if is_adopted or late_mask:
        if may_be_lag and has_shifted_member(group):
            _load_scene(state, group, frame)
            if replace_shift_by_lag(state, group):
                reset_estimate(current, group)
                group.candidate_mask = 0
        group.lag_evidence[:] = 0.0
        group.updated_frame = frame
    elif is_coherent and group.sample_frame == frame:
        _review_history(state, group)
    if group.updated_frame == frame:
        anchor_group(state, group, frame, interval_s)
    if is_adopted or late_mask:
        restrict_latency_change(state, group, previous_errors)


@internal_kernel
def _has_disagreement(group: Record, monitors: RecordArray) -> bool:
    has_disagreement = False
    for row in group.pole_rows[: group.member_count]:
        has_disagreement |= monitors[row].unmatched_excess > _MIN_SUSPICION / 2
    return has_disagreement


@kernel
def _review_corrections(state: CalibrationState, group: Record, frame: int) -> None:
    """Propose the survey in place of corrections under which the group's members disagree.

    This needs no search credit, because the meaningless tokens that lead to wrong corrections also
    exhaust the credit and maximize each pole's backoff.
    """
    corrected_mask = find_corrected_members(group, group.current.errors)
    if corrected_mask:
        _load_scene(state, group, frame)
        _score_scene(state.scene[0], group)
        search_survey(state.search[0], state.scene[0], group, state.sightings, corrected_mask)
        propose_candidate(state.search[0], group, frame)


@internal_kernel
def _select_suspect(state: CalibrationState, frame: int, rank: int) -> tuple[int, int]:
    """Return the group row and the member with the most suspicion, or -1 and -1.

    rank is the number of searches that frame has had.
    """
    # Weak suspicions, which are frequent at a small budget, leave credit for a real fault.
    best_suspicion = _MIN_SUSPICION * (MAX_SEARCH_CREDIT / state.sector[0].search_credit) ** 2
    best_suspicion *= 1 + 1.5 * rank
    best_row = best_member = -1
    for group_row, group in enumerate(state.groups):
        is_testing = (
            group.candidate_mask and frame - group.candidate_frame <= _COMPARISON_PERIOD_FRAMES
        )
        if is_testing or group.member_count < 2 or frame - group.compared_frame > 2:
            continue
        is_turning = group.candidate_mask == (1 << group.member_count) - 1
        weight = 1 + compute_heading_log_odds(state.sector[0], group) * (not is_turning)
        for member in range(group.member_count):
            monitor = state.monitors[group.pole_rows[member]]
            if frame - monitor.upload_frame >= _COMPARISON_PERIOD_FRAMES or monitor.is_frozen:
                continue
            routine = _MIN_SUSPICION * (frame - monitor.search_frame) / _ROUTINE_SEARCH_FRAMES
            routine = min(weight**2 * routine, 3 * _MIN_SUSPICION)
            suspicion = weight * (compute_suspicion(monitor) + routine)
            if suspicion > best_suspicion and monitor.sighting_count:
                best_row, best_member, best_suspicion = group_row, member, suspicion
    return best_row, best_member


@kernel
def _search_suspects(state: CalibrationState, frame: int) -> None:
    sector, search = state.sector[0], state.search[0]
    sector.search_credit = min(sector.search_credit + _SEARCH_CREDIT_PER_FRAME, MAX_SEARCH_CREDIT)
    for rank in range(min(_MAX_SEARCHES_PER_FRAME, int(sector.search_credit))):
        group_row, member = _select_suspect(state, frame, rank)
        if group_row < 0:
            return
        group = state.groups[group_row]
        _load_scene(state, group, frame)
        _score_scene(state.scene[0], group)
        search_errors(search, state.scene[0], sector, group, state.sightings, member)
        propose_candidate(search, group, frame)
        record_search(state.monitors[group.pole_rows[member]], frame)
        sector.search_credit -= 1
        sector.search_count += 1


@internal_kernel
def _choose_period(group: Record, monitors: RecordArray, frame: int) -> int:
    """Return the number of frames between the group's comparisons."""
    if group.candidate_mask and group.candidate_lead > 0:
        is_new = frame - group.candidate_frame <= _COMPARISON_PERIOD_FRAMES
        return 1 if is_new else _COMPARISON_PERIOD_FRAMES
    is_unsettled = group.current.update_count < _INITIAL_UPDATE_COUNT or group.has_lag_evidence > 0
    is_unsettled |= _has_disagreement(group, monitors)
    return _COMPARISON_PERIOD_FRAMES if is_unsettled else _SETTLED_PERIOD_FRAMES


@internal_kernel
def _check_anomalies(group: Record, poles: RecordArray, frame: int) -> None:
    for row in group.pole_rows[: group.member_count]:
        if poles[row].anomaly_excess > _MAX_ANOMALY_EXCESS or poles[row].weight == 0:
            group.resume_frame, group.alert_end_frame = 0, frame + _ALERT_FRAMES
            poles[row].anomaly_excess = 0.0


@internal_kernel
def _is_coherent(group: Record, poles: RecordArray) -> bool:
    is_coherent = True
    for row in group.pole_rows[: group.member_count]:
        is_coherent &= poles[row].weight * poles[row].anomaly_rate < _MAX_ANOMALY_RATE
    return is_coherent


@internal_kernel
def _may_suspend(group: Record, monitors: RecordArray, frame: int) -> bool:
    is_settled = _choose_period(group, monitors, frame) == _SETTLED_PERIOD_FRAMES
    is_settled &= group.current.update_count >= _SUSPENSION_UPDATE_COUNT
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        latency_s = group.current.errors[member, LATENCY] - group.priors[member, LATENCY]
        is_settled &= monitors[row].moved_excess == 0 and latency_s < _MAX_SUSPENDED_LATENCY_S
    return is_settled and frame >= group.alert_end_frame and not group.is_ambiguous


@kernel
def calibrate_frame(
    reference: Reference, frame: int, fusion: Reference, coverage: Coverage
) -> None:
    """Learn from the tokens of frame, after fusion, and update poles for the next frame."""
    state, workspace = reference.value, fusion.value
    slots, poles, tokens = workspace.table.slots, workspace.poles, workspace.tokens
    for group_row, group in enumerate(state.groups):
        _check_anomalies(group, poles, frame)
        is_coherent = _is_coherent(group, poles)
        period = _choose_period(group, state.monitors, frame)
        is_due = (state.sector[0].frame_count + group_row) % period == 0
        for member, row in enumerate(group.pole_rows[: group.member_count]):
            pole, monitor, sightings = poles[row], state.monitors[row], state.sightings[row]
            own_tokens = tokens[pole.token_start : pole.token_end]
            record_summary(monitor, coverage, row)
            is_complete = coverage.new_candidates[row] == 1
            # covered_frame refers to the working sensors, and coverage to all sensors.
            if monitor.covered_frame == frame:
                record_blindness(group, monitor, member, coverage.new_candidates[row] == 0)
            # A large upload replaces most sightings, so only those that get compared are needed.
            is_needed = is_due or frame - monitor.upload_frame > period
            is_needed |= len(own_tokens) < _LARGE_UPLOAD_TOKENS and not is_complete
            if not (is_needed and (len(own_tokens) or is_complete)):
                continue
            monitor.is_complete = is_complete
            detect_standstill(monitor, pole, own_tokens, frame)
            first_frame = frame if is_complete else frame - MAX_SIGHTING_AGE_FRAMES
            remove_sightings(monitor, sightings, own_tokens, first_frame)
            range_m = _RANGE_MARGIN_M + abs(complex(pole.x_m, pole.y_m) - group.centre_m)
            expire_landmarks(monitor, frame)
            add_sightings(monitor, sightings, pole, own_tokens, slots, frame, range_m)
            extend_view(monitor, sightings)
            if is_coherent and track_motion(state, group, member, frame):
                state.sector[0].pose_fault_count += 1
                group.resume_frame, group.alert_end_frame = 0, frame + _ALERT_FRAMES
                clear_evidence(monitor)
                postpone_retests(group)
                monitor.retest_count = 0
                _publish_group(state, group, poles)
            if monitor.moved_excess:
                group.resume_frame = 0
        if is_due and frame >= group.resume_frame:
            _compare_group(state, group, frame, is_coherent)
            _publish_group(state, group, poles)
            if group.updated_frame == frame and _has_disagreement(group, state.monitors):
                _review_corrections(state, group, frame)
            is_suspended = _may_suspend(group, state.monitors, frame)
            group.resume_frame = frame + _SUSPENSION_FRAMES if is_suspended else 0
    for row, has_jumped in enumerate(state.has_jumped):
        if has_jumped:
            forget_pole(workspace.table, row)
            state.has_jumped[row] = False
    _search_suspects(state, frame)
    pool_errors(state.sector[0], state.groups)
    state.sector[0].frame_count += 1
