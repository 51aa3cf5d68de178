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
from polefuse.fusion.calibration.paths import remove_points
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    MOVED_EVIDENCE,
    POSE_COUNT,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.calibration.turned_paths import start_knock_test
from polefuse.fusion.calibration.witnesses import WITNESS_GAIN, PoseErrors, measure_gain
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.vectors import LANE_COUNT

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
# So do those of its own intersection, whose corrected poles then refute a false one.
_NEIGHBOUR_LOG_ODDS: Final = 2.9  # below the cost of any motion
_NEIGHBOUR_FRAMES: Final = 50
_CLEAR_GAIN: Final = 2 * WITNESS_GAIN  # below it, those log-odds keep a trial but decide nothing
STORM_RETENTION: Final = 0.998  # of sector.knock_count, per frame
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
def _compute_prior(state: CalibrationState, group: Record, member: int) -> float:
    """Return the log-odds that recent knocks of the group's other poles add to one of member."""
    has_knock = False
    for other, row in enumerate(group.pole_rows[: group.member_count]):
        age_frames = state.scene[0].frame - state.monitors[row].knock_frame
        has_knock |= other != member and age_frames < _NEIGHBOUR_FRAMES
    return _NEIGHBOUR_LOG_ODDS * has_knock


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
    own = trial.evidence - (gain < _CLEAR_GAIN) * _compute_prior(state, group, member)
    if own < _MIN_OWN_EVIDENCE:
        return -math.inf
    if motion.lag_s:  # Vehicles that brake together resemble a lag, so it needs a witness.
        return float(own + confirmation) if gain >= WITNESS_GAIN else -math.inf
    if confirmation < _MAX_CONFIRMATION and may_be_traffic(trial, motion):
        return -math.inf
    storm = min(math.log(max(1.0, state.sector[0].knock_count ** 2)), _MAX_STORM_LOG_ODDS)
    evidence = own + confirmation + min(storm, 2 * (own - _MIN_OWN_EVIDENCE))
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
    trial.evidence += _compute_prior(state, group, member)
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
        review = state.reviews[group.pole_rows[member]]
        review.repair_evidence = 0.0
        remove_points(review, trial.frame, scene.frame)
        start_knock_test(review)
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
    monitor.sighting_count, monitor.track_mask = count, 0
    for trial in state.trials[row]:
        trial.frame = 0


@internal_kernel
def _advance_trial(state: CalibrationState, group: Record, member: int, trial: Record) -> bool:
    """Add the upload of scene.frame to a running trial, or end it. Return if a motion applies."""
    row, frame = group.pole_rows[member], state.scene[0].frame
    monitor = state.monitors[row]
    is_established = monitor.usual_count >= _MIN_USUAL_COUNT
    prior = _compute_prior(state, group, member)
    # The rate includes the sightings since a knock, which is probable if prior is not 0.
    is_established &= monitor.usual_match_rate > _MIN_MATCH_RATE or prior > 0
    is_extended = _extend_trial(trial, monitor, state.sightings[row], frame)
    # The other poles may confirm a motion later.
    if is_extended or trial.evidence > _MIN_OWN_EVIDENCE:
        deficit = _USUAL_SHARE * max(monitor.usual_score, 1.0) * trial.sighting_count - trial.score
        predicted = max(predict_gain(trial), deficit - _TYPICAL_COST)
        predicted += prior
        trial.evidence = predicted - trial.fit_deficit
        if is_established and trial.evidence > _MIN_OWN_EVIDENCE:
            if _test_motion(state, group, member, trial):
                return True
            trial.fit_deficit = predicted - trial.evidence
    is_refuted = trial.sighting_count * (_MIN_OWN_EVIDENCE - trial.evidence) > _REFUTATION
    trial.frame *= is_established and not is_refuted
    return False


@internal_kernel
def prefetch_trials(state: CalibrationState, row: int, token_count: int) -> None:
    """Start loading what run_trials usually needs for the pole in row."""
    trial = state.trials[row, 0]
    prefetch_rows(trial.errors, 0, 1)
    prefetch_rows(trial.landmarks, 0, token_count // LANE_COUNT + 1)
    prefetch_rows(trial.sightings, 0, token_count)
    prefetch_rows(trial.matches, 0, token_count)
    prefetch_rows(state.tracks[row], 0, 2 * token_count)


@kernel
def run_trials(
    state: CalibrationState, group: Record, member: int, pole: Record, slots: RecordArray
) -> bool:
    """Advance the pole's trials, and replace the weakest by one that starts at scene.frame.

    Return whether a motion was found, or may be confirmed by the next uploads.
    """
    row, frame, is_suspect = group.pole_rows[member], state.scene[0].frame, False
    monitor, weakest, tracks = state.monitors[row], state.trials[row, 0], state.tracks[row]
    for trial in state.trials[row]:
        trial.frame *= frame - trial.frame <= _MAX_TRIAL_FRAMES
        if trial.frame and _advance_trial(state, group, member, trial):
            _discard_history(state, row, trial.frame)
            group.is_changed = True
            return True
        is_suspect |= trial.frame > 0 and trial.evidence > _MIN_OWN_EVIDENCE
        if weakest.frame and (not trial.frame or trial.evidence < weakest.evidence):
            weakest = trial
    for sighting in state.sightings[row, : monitor.sighting_count]:
        if sighting.frame == frame:
            record_offset(monitor, tracks[sighting.token_index], sighting, pole, slots)
    capture_landmarks(weakest, monitor, tracks, pole, slots)
    monitor.trial_frame, weakest.fit_deficit, weakest.evidence = frame, 0.0, -_TYPICAL_COST
    weakest.novel_share = min(max(1 - monitor.usual_match_rate, _MIN_NOVEL_SHARE), _MAX_NOVEL_SHARE)
    for column in range(LATENCY + 1):
        weakest.errors[column] = group.estimate.errors[member, column]
    return is_suspect


@internal_kernel
def is_random(monitor: Record) -> bool:
    """Return whether few of the pole's sightings continue one of its earlier ones."""
    return bool(monitor.usual_count == _USUAL_MEMORY and monitor.usual_match_rate < _MIN_MATCH_RATE)
