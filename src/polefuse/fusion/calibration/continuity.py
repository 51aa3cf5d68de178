"""Corrects a pole that moves, by comparing its sightings with its own earlier ones.

Pairs of poles show only that they disagree. This shows which of them has moved and how, and it
needs neither complete uploads nor objects in common. The earlier sightings are the pole's
landmarks. They are renewed while the recent sightings match them, and are otherwise held, so that
a motion can be fitted to several small uploads together. A view also changes when its traffic moves
unobserved, so neither a gap in the uploads nor a shift along one carriageway counts as a motion.
"""

import cmath
import math
from typing import Final

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.matching import (
    get_sighting,
    list_rows,
    match_sightings,
    project_sightings,
    score_row,
)
from polefuse.fusion.calibration.pooling import compute_fault_log_odds
from polefuse.fusion.calibration.priors import Errors
from polefuse.fusion.calibration.registration import (
    fit_motion,
    has_lost_landmarks,
    load_landmarks,
    matches_other_objects,
    may_be_traffic,
    score_motion,
)
from polefuse.fusion.calibration.search import copy_errors
from polefuse.fusion.calibration.state import HEADING, CalibrationState, X, Y
from polefuse.fusion.interface import Coverage
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

# The log-likelihood ratios from which a pole counts as moved, and from which its motion is applied.
MOVED_EVIDENCE: Final = 4.0
_CORRECTION_EVIDENCE: Final = 7.0
_MAX_EVIDENCE: Final = 8.0
_FIT_COST: Final = 5.0  # the best of many hypotheses may gain this much by chance
# A platoon can resemble a motion, so the other poles count too. They may have moved as well.
_MAX_CONFIRMATION: Final = 4.0
_MAX_REFUTATION: Final = 5.0
_MEMORY_S: Final = 40.0
_MIN_PERIOD_FRAMES: Final = 3
_MAX_LANDMARK_AGE_FRAMES: Final = 20
# Between two uploads whose sightings are compared. A small budget causes nearly such gaps.
_MAX_GAP_FRAMES: Final = 20
# Landmarks are held below this score per sighting, for at most this many comparisons.
_HOLD_SCORE: Final = 1.0
_MAX_HOLD_COUNT: Final = 3
_HOLD_SCORE_PER_LOG_ODDS: Final = 0.12  # after other faults in the sector, more fits are worthwhile
_MIN_DEFICIT: Final = 3.5  # below that level in total, from which a motion is fitted
# A pole's first uploads may show different objects, so landmarks count only after this total score.
_MIN_LANDMARK_SCORE: Final = 8.0
_MIN_JUMP_DEFICIT: Final = 10.0  # of one upload; five sightings without a landmark cause it


@internal_kernel
def _copy_recent_sightings(
    monitor: Record, source: RecordArray, target: RecordArray, after_frame: int
) -> int:
    """Copy the sightings that are newer than after_frame, and return their number."""
    count = 0
    for sighting in source[: monitor.sighting_count]:
        target[count] = sighting
        count += sighting.frame > after_frame
    return count


@internal_kernel
def _renew_landmarks(
    monitor: Record, landmarks: RecordArray, recent: RecordArray, frame: int
) -> None:
    """Append recent, and remove the landmarks that are too old or of the same slots."""
    count = 0
    for landmark in landmarks[: monitor.landmark_count]:
        is_kept = frame - landmark.frame <= _MAX_LANDMARK_AGE_FRAMES
        for sighting in recent:
            is_kept &= sighting.slot_index != landmark.slot_index
        landmarks[count] = landmark
        count += is_kept and count + len(recent) < len(landmarks)
    for index, sighting in enumerate(recent):
        landmarks[count + index] = sighting
    monitor.landmark_count, monitor.landmark_frame = count + len(recent), frame
    monitor.hold_count = monitor.alive_mask = 0


@internal_kernel
def _score_agreement(state: CalibrationState, group: Record, member: int, errors: Errors) -> float:
    """Return how well the member's recent sightings match those of the others under errors."""
    scene, monitor, score = state.scene[0], state.monitors[group.pole_rows[member]], 0.0
    list_rows(scene, group, state.monitors, scene.frame)
    project_sightings(scene, group, state.sightings, errors, (1 << group.member_count) - 1)
    match_sightings(scene, group, 1 << member)
    for row in range(scene.starts[member], scene.starts[member + 1]):
        if get_sighting(scene, group, state.sightings, row).frame > monitor.landmark_frame:
            score += score_row(scene, group, row)
    return score


@internal_kernel
def _record_movement(monitor: Record, evidence: float) -> None:
    """Make a pole that has probably moved a suspect, whose errors the prior expects."""
    if evidence > MOVED_EVIDENCE:
        monitor.moved_excess = min(evidence, _MAX_EVIDENCE)
        monitor.movement_evidence = max(monitor.movement_evidence, monitor.moved_excess)
        monitor.search_count, monitor.is_corrected = 0.0, False


@kernel
def _correct_motion(state: CalibrationState, group: Record, member: int, score: float) -> bool:
    """Fit a motion to the loaded landmarks, which have score without one. Return if it applies."""
    bridge, monitor = state.bridge[0], state.monitors[group.pole_rows[member]]
    scene, landmarks = state.scene[0], state.landmarks
    motion = fit_motion(scene, bridge, landmarks, max(score, 0.0))
    evidence = motion.score - max(score, 0.0) - _FIT_COST
    is_plausible = evidence + _MAX_CONFIRMATION > MOVED_EVIDENCE
    if is_plausible and may_be_traffic(scene, bridge, landmarks, motion):
        return False
    if is_plausible and matches_other_objects(scene, bridge, landmarks, monitor.alive_mask, motion):
        return False
    _record_movement(monitor, -score)
    if not is_plausible:
        return False
    is_covered = monitor.covered_frame == monitor.upload_frame
    if is_covered and has_lost_landmarks(scene, bridge, landmarks, monitor, motion):
        return False
    errors, moved = group.current.errors, bridge.current.errors
    copy_errors(moved, errors, -1)
    shift_m = motion.shift_m * cmath.rect(1.0, monitor.landmark_errors[HEADING])
    for column, change in ((X, shift_m.real), (Y, shift_m.imag), (HEADING, motion.turn_rad)):
        moved[member, column] = monitor.landmark_errors[column] + change
    gain = _score_agreement(state, group, member, moved)
    gain -= _score_agreement(state, group, member, errors)
    gain = max(gain, -_MAX_REFUTATION) + compute_fault_log_odds(state.sector[0].pose_fault_count)
    evidence += min(gain, _MAX_CONFIRMATION)
    _record_movement(monitor, evidence)
    if evidence < _CORRECTION_EVIDENCE:
        return False
    copy_errors(errors, moved, 1 << member)
    reset_estimate(group.current, group)
    group.candidate_mask = 0
    group.anchor_evidence[:] = 0.0
    return True


@internal_kernel
def record_summary(monitor: Record, coverage: Coverage, pole_row: int) -> None:
    """Update monitor.alive_mask from what the pole reports about its unsent tokens."""
    alive_mask = absent_mask = 0
    for index in range(TOKENS_PER_POLE):
        alive_mask |= int(coverage.is_token_alive[pole_row, index]) << index
        absent_mask |= int(coverage.absent_tokens[pole_row, index] == 1) << index
    monitor.alive_mask = monitor.alive_mask & ~absent_mask | alive_mask


@internal_kernel
def expire_landmarks(monitor: Record, frame: int) -> None:
    """Discard the landmarks if the pole's upload of frame ends a gap. Call before it is added."""
    if frame - monitor.upload_frame > _MAX_GAP_FRAMES:
        monitor.landmark_count, monitor.landmark_score = 0, 0.0


@kernel
def _score_sightings(state: CalibrationState, row: int, after_frame: int) -> tuple[int, float]:
    """Load the sightings that are newer than after_frame. Return their count and unmoved score."""
    scene, bridge, monitor = state.scene[0], state.bridge[0], state.monitors[row]
    count = _copy_recent_sightings(monitor, state.sightings[row], state.landmarks[-1], after_frame)
    load_landmarks(scene, bridge, state.landmarks, row, (count, monitor.landmark_count))
    return count, score_motion(scene, bridge, state.landmarks, 0j, 0.0).score


@kernel
def track_motion(state: CalibrationState, group: Record, member: int, frame: int) -> bool:
    """Compare the member's recent sightings with its landmarks. Return whether it was corrected.

    Overwrites the scene and the bridge.
    """
    row, landmarks = group.pole_rows[member], state.landmarks
    scene, monitor = state.scene[0], state.monitors[row]
    if frame - monitor.landmark_frame < _MIN_PERIOD_FRAMES:
        return False
    scene.frame, sightings = frame, state.sightings[row]
    newest_count, newest_score = _score_sightings(state, row, frame - 1)
    count, score = _score_sightings(state, row, monitor.landmark_frame)
    # A motion gives the tokens new slots, so the sightings from before it stay and still match.
    is_jump = _HOLD_SCORE * newest_count - newest_score > _MIN_JUMP_DEFICIT
    is_jump &= score - newest_score > _HOLD_SCORE * (count - newest_count)
    if is_jump and monitor.landmark_score >= _MIN_LANDMARK_SCORE:
        monitor.landmark_frame = frame - 1
        count, score = _score_sightings(state, row, monitor.landmark_frame)
    fault_log_odds = compute_fault_log_odds(state.sector[0].pose_fault_count)
    deficit = (_HOLD_SCORE + _HOLD_SCORE_PER_LOG_ODDS * fault_log_odds) * count - score
    is_corrected = False
    if monitor.landmark_score < _MIN_LANDMARK_SCORE:
        monitor.landmark_score = max(0.0, monitor.landmark_score + score)
    elif deficit > 0:
        is_corrected = deficit > _MIN_DEFICIT and _correct_motion(state, group, member, score)
        if is_corrected:
            monitor.sighting_count = _copy_recent_sightings(
                monitor, sightings, sightings, monitor.landmark_frame
            )
            monitor.landmark_count = 0
        monitor.hold_count += 1
        if not is_corrected and monitor.hold_count < _MAX_HOLD_COUNT:
            return False
        monitor.landmark_score = max(0.0, score)
    _renew_landmarks(monitor, landmarks[row], landmarks[-1, :count], frame)
    for column in (X, Y, HEADING):
        monitor.landmark_errors[column] = group.current.errors[member, column]
    return is_corrected


@internal_kernel
def expire_movement(monitor: Record, elapsed_s: float) -> None:
    """Reduce the evidence of a pole that is consistent at its surveyed position."""
    evidence = monitor.movement_evidence * math.exp(-elapsed_s / _MEMORY_S)
    monitor.movement_evidence = evidence * (evidence > 0.1)
