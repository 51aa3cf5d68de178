"""Finds the instant at which a pole moves or becomes late, from a jump in its own view.

Pairs of poles show only that they disagree. This shows which of them has changed and how, and it
needs neither complete uploads nor objects in common. A trial is a sequential test of one instant:
it compares the pole's first sighting of each object after that instant with its landmarks. It ends
once they match as well as usual, and otherwise a motion is fitted after each upload.
"""

import cmath
import math
from typing import Final

from polefuse.fusion.calibration.agreement import get_pair
from polefuse.fusion.calibration.knock_fit import (
    Motion,
    fit_motion,
    may_be_traffic,
    predict_gain,
    score_motion,
)
from polefuse.fusion.calibration.landmarks import capture_landmarks, record_offset
from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    MOVED_EVIDENCE,
    POSE_COUNT,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.calibration.witnesses import (
    WITNESS_GAIN,
    PoseErrors,
    check_repair,
    measure_gain,
)
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

# A motion is applied from these log-odds. The pole's own view must give _MIN_OWN_EVIDENCE, after
# the cost of the motion. Trials of healthy poles stay below about 4.
_CORRECTION_EVIDENCE: Final = 6.5
_MIN_OWN_EVIDENCE: Final = -1.0
_MAX_EVIDENCE: Final = 8.0
# A smaller motion of a vehicle at _LEVER_M and _SPEED_M_S is left to the bounded corrections.
_MIN_SIZE_M: Final = 1.5
_LEVER_M: Final = 28.0
_SPEED_M_S: Final = 6.5
# A platoon can resemble a motion, so the other poles count too. They may have moved as well.
_CONFIRMATION_SHARE: Final = 0.67  # of their gain, whose terms are correlated
_MAX_CONFIRMATION: Final = 8.0
_MAX_REFUTATION: Final = 12.0
# Recent knocks in the sector, as in a storm, make another one more probable.
_MAX_STORM_LOG_ODDS: Final = 3.5
_STORM_RETENTION: Final = 0.998  # of sector.knock_count, per frame
_MAX_TRIAL_FRAMES: Final = 25  # after a longer time, the traffic has moved unpredictably
# A large motion is expected to gain by how far a trial scores below this share of the usual score.
_USUAL_SHARE: Final = 0.8
_TYPICAL_COST: Final = 4.0
_REFUTATION: Final = 16.0  # a trial ends if its missing evidence times its sightings exceeds this
_USUAL_MEMORY: Final = 50  # in sightings
_MIN_USUAL_COUNT: Final = 4  # a pole's first uploads may show different objects
_MIN_MATCH_RATE: Final = 0.3  # random tokens match less, and fit some motion by chance
_MIN_NOVEL_SHARE: Final = 0.25
_MAX_NOVEL_SHARE: Final = 0.6
_NO_MOTION: Final = Motion(0j, 0.0, 0.0, 0.0)


@internal_kernel
def _extend_trial(trial: Record, monitor: Record, sightings: RecordArray, frame: int) -> bool:
    """Add and score the sightings of frame whose objects are new to trial. Return if any was."""
    start = count = trial.sighting_count
    for sighting in sightings[: monitor.sighting_count]:
        is_new = sighting.frame == frame and sighting.is_likely
        is_new &= not trial.index_mask >> sighting.token_index & 1
        for other in trial.sightings[: count * is_new * (sighting.slot_index != NO_SLOT)]:
            is_new &= other.slot_index != sighting.slot_index
        if is_new and count < len(trial.sightings):
            trial.sightings[count], count = sighting, count + 1
            trial.index_mask |= 1 << sighting.token_index
    trial.sighting_count, trial.alive_mask = count, monitor.alive_mask
    score = score_motion(trial, start, _NO_MOTION)
    trial.score += score
    match_count = 0.0
    for match in trial.matches[start:count]:
        match_count += match.probability
    if trial.frame == monitor.trial_frame and trial.landmark_count and count > start:
        monitor.usual_count = min(monitor.usual_count + count - start, _USUAL_MEMORY)
        excess = score - (count - start) * monitor.usual_score
        monitor.usual_score += excess / monitor.usual_count
        excess = match_count - (count - start) * monitor.usual_match_rate
        monitor.usual_match_rate += excess / monitor.usual_count
    return bool(count > start)


@internal_kernel
def _compute_errors(trial: Record, motion: Motion) -> PoseErrors:
    """Return the errors X, Y, HEADING and LATENCY after motion."""
    shift_m, errors = motion.shift_m * cmath.rect(1.0, trial.errors[HEADING]), trial.errors
    x_m, y_m = errors[X] + shift_m.real, errors[Y] + shift_m.imag
    return x_m, y_m, errors[HEADING] + motion.turn_rad, errors[LATENCY] + motion.lag_s


@internal_kernel
def _weigh_motion(
    state: CalibrationState, group: Record, member: int, trial: Record, motion: Motion
) -> float:
    """Return the log-odds of motion, from trial.evidence, the other members and the sector."""
    size_m = max(abs(motion.shift_m), _LEVER_M * abs(motion.turn_rad), _SPEED_M_S * motion.lag_s)
    if trial.evidence < _MIN_OWN_EVIDENCE or size_m < _MIN_SIZE_M:
        return -math.inf
    gain = measure_gain(state, group, member, trial.frame + 1, _compute_errors(trial, motion))
    confirmation = max(min(gain, _CONFIRMATION_SHARE * gain, _MAX_CONFIRMATION), -_MAX_REFUTATION)
    if motion.lag_s:  # Vehicles that brake together resemble a lag, so it needs a witness.
        return float(trial.evidence + confirmation) if gain >= WITNESS_GAIN else -math.inf
    if confirmation < _MAX_CONFIRMATION and may_be_traffic(trial, motion):
        return -math.inf
    storm = min(math.log(max(1.0, state.sector[0].knock_count ** 2)), _MAX_STORM_LOG_ODDS)
    evidence = trial.evidence + confirmation + min(storm, 2 * (trial.evidence - _MIN_OWN_EVIDENCE))
    if evidence > MOVED_EVIDENCE:  # A disagreement is then more readily attributed to this pole.
        log_odds = max(group.movement_log_odds[member], evidence)
        group.movement_log_odds[member] = min(log_odds, _MAX_EVIDENCE)
    return float(evidence)


@kernel
def _test_motion(state: CalibrationState, group: Record, member: int, trial: Record) -> bool:
    """Fit a motion to trial, and change the estimate if its evidence suffices. Return whether."""
    scene, monitor = state.scene[0], state.monitors[group.pole_rows[member]]
    motion = fit_motion(trial)
    trial.score = score_motion(trial, 0, _NO_MOTION)
    trial.evidence = max(motion.score - max(trial.score, 0.0), -_TYPICAL_COST)
    if _weigh_motion(state, group, member, trial, motion) < _CORRECTION_EVIDENCE:
        score_motion(trial, 0, _NO_MOTION)  # It restores trial.matches.
        return False
    errors = group.estimate.errors[member]
    for column, value in enumerate(_compute_errors(trial, motion)):
        if column < POSE_COUNT and not motion.lag_s:
            monitor.knock[column] += value - errors[column]
        errors[column] = value
    if motion.lag_s:  # It is not applied. Its witnesses make it a proposal.
        for other in range(group.member_count):
            is_witness = scene.member_gains[other] >= WITNESS_GAIN
            get_pair(group, member, other).is_verified |= is_witness
            get_pair(group, other, member).is_verified |= is_witness
        group.assessed_frame = 0
    else:
        monitor.knock_frame, monitor.missed_counts[:] = scene.frame, 0.0
        state.sector[0].knock_count += 1
    monitor.log_count = 0
    reset_estimate(group)
    return True


@internal_kernel
def _discard_history(state: CalibrationState, row: int, last_frame: int) -> None:
    """Remove the pole's landmarks, and its sightings up to last_frame."""
    monitor, sightings, count = state.monitors[row], state.sightings[row], 0
    for sighting in sightings[: monitor.sighting_count]:
        sightings[count] = sighting
        count += sighting.frame > last_frame
    monitor.sighting_count = count
    for track in state.tracks[row]:
        track.frame = 0
    for trial in state.trials[row]:
        trial.frame = 0


@internal_kernel
def _advance_trial(state: CalibrationState, group: Record, member: int, trial: Record) -> bool:
    """Add the upload of scene.frame to a running trial, or end it. Return if a motion applies."""
    row, frame = group.pole_rows[member], state.scene[0].frame
    monitor = state.monitors[row]
    is_established = monitor.usual_count >= _MIN_USUAL_COUNT
    is_established &= monitor.usual_match_rate > _MIN_MATCH_RATE
    is_extended = _extend_trial(trial, monitor, state.sightings[row], frame)
    # The other poles may confirm a motion later.
    if is_extended or trial.evidence > _MIN_OWN_EVIDENCE:
        deficit = _USUAL_SHARE * max(monitor.usual_score, 1.0) * trial.sighting_count - trial.score
        predicted = max(predict_gain(trial), deficit - _TYPICAL_COST)
        trial.evidence = predicted - trial.fit_deficit
        if is_established and trial.evidence > _MIN_OWN_EVIDENCE:
            if _test_motion(state, group, member, trial):
                return True
            trial.fit_deficit = predicted - trial.evidence
    is_refuted = trial.sighting_count * (_MIN_OWN_EVIDENCE - trial.evidence) > _REFUTATION
    trial.frame *= is_established and not is_refuted
    return False


@internal_kernel
def _run_trials(
    state: CalibrationState, group: Record, member: int, pole: Record, slots: RecordArray
) -> None:
    """Advance the pole's trials, and replace the weakest by one that starts at scene.frame."""
    row, frame = group.pole_rows[member], state.scene[0].frame
    monitor, weakest = state.monitors[row], state.trials[row, 0]
    for trial in state.trials[row]:
        trial.frame *= frame - trial.frame <= _MAX_TRIAL_FRAMES
        if trial.frame and _advance_trial(state, group, member, trial):
            _discard_history(state, row, trial.frame)
            group.resume_frame, group.is_changed = 0, True
            return
        if (trial.frame > 0, trial.evidence) < (weakest.frame > 0, weakest.evidence):
            weakest = trial
    for sighting in state.sightings[row, : monitor.sighting_count]:
        if sighting.frame == frame:
            record_offset(state.tracks[row], sighting, pole, slots)
    capture_landmarks(weakest, state.tracks[row], pole, slots, frame)
    monitor.trial_frame, weakest.fit_deficit, weakest.evidence = frame, 0.0, -_TYPICAL_COST
    weakest.novel_share = min(max(1 - monitor.usual_match_rate, _MIN_NOVEL_SHARE), _MAX_NOVEL_SHARE)
    for column in range(LATENCY + 1):
        weakest.errors[column] = group.estimate.errors[member, column]


@kernel
def detect_knocks(reference: Reference, frame: int, fusion: Reference) -> None:
    """Test each pole with sightings of frame for a jump, or for a repair if it is excluded."""
    state, poles, slots = reference.value, fusion.value.poles, fusion.value.table.slots
    sector, state.scene[0].frame = state.sector[0], frame
    sector.knock_count *= _STORM_RETENTION * (sector.knock_count > 0.1)
    for group in state.groups:
        for member, row in enumerate(group.pole_rows[: group.member_count]):
            monitor = state.monitors[row]
            if monitor.upload_frame == frame and poles[row].weight > 0:
                _run_trials(state, group, member, poles[row], slots)
            elif monitor.upload_frame == frame and monitor.is_rejected:
                check_repair(state, group, member)
