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

from polefuse.fusion.calibration.knock_fit import (
    fit_motion,
    has_lost_landmarks,
    load_landmarks,
    matches_other_objects,
    may_be_traffic,
    score_motion,
)
from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.matching import (
    get_sighting,
    list_rows,
    match_sightings,
    project_sightings,
    score_row,
)
from polefuse.fusion.calibration.priors import Errors
from polefuse.fusion.calibration.state import (
    ERROR_COUNT,
    HEADING,
    MOVED_EVIDENCE,
    POSE_COUNT,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

# The log-likelihood ratio from which a motion is applied.
_CORRECTION_EVIDENCE: Final = 7.0
_MAX_EVIDENCE: Final = 8.0
_FIT_COST: Final = 5.0  # the best of many hypotheses may gain this much by chance
# A platoon can resemble a motion, so the other poles count too. They may have moved as well.
_MAX_CONFIRMATION: Final = 4.0
_MAX_REFUTATION: Final = 12.0
_MAX_STORM_LOG_ODDS: Final = 3.5
_STORM_RETENTION: Final = 0.998  # of sector.knock_count, per frame
# Random tokens match by chance under some motion. No knock is fitted while more than this share of
# a fused pole's tokens continue no track. That share is under 0.3 for a cluttered sensor.
_MAX_ANOMALY_RATE: Final = 0.35
_MIN_PERIOD_FRAMES: Final = 3
_MAX_LANDMARK_AGE_FRAMES: Final = 20
# Landmarks are held below this share of the pole's usual score per sighting, and above _MIN_DEFICIT
# under that level in total, a motion is fitted. After knocks elsewhere, the share is higher.
_HOLD_SHARE: Final = 0.7
_HOLD_SHARE_PER_LOG_ODDS: Final = 0.03
_MIN_HOLD_SCORE: Final = 1.0
_CLEAN_VIEW_OFFSET: Final = 3.3  # a view with a usual score near the maximum of 3 is held sooner
_MIN_DEFICIT: Final = 2.5
_MAX_HOLD_FRAMES: Final = 9
_USUAL_SCORE_GAIN: Final = 0.02  # per sighting
# A held comparison may mix sightings from before and after a knock. If it has this many, the next
# one starts anew, and otherwise it adds to them.
_FULL_SIGHTING_COUNT: Final = 10
# A pole's first uploads may show different objects, so landmarks count only after this total score.
_MIN_LANDMARK_SCORE: Final = 8.0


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
    monitor.hold_frame = monitor.alive_mask = 0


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
def _compute_knock_log_odds(knock_count: float) -> float:
    """Return what knock_count recent knocks in the sector, as in a storm, add to one more."""
    return min(math.log(max(1.0, knock_count**2)), _MAX_STORM_LOG_ODDS)


@internal_kernel
def _record_movement(group: Record, member: int, evidence: float) -> None:
    """Make a disagreement more readily attributed to a pole that has probably moved."""
    if evidence > MOVED_EVIDENCE:
        log_odds = max(group.movement_log_odds[member], evidence)
        group.movement_log_odds[member] = min(log_odds, _MAX_EVIDENCE)


@kernel
def _correct_motion(state: CalibrationState, group: Record, member: int, score: float) -> bool:
    """Fit a motion to the loaded landmarks, which have score without one. Return if it applies."""
    scratch, monitor = state.scratch_group[0], state.monitors[group.pole_rows[member]]
    scene, landmarks = state.scene[0], state.landmarks
    motion = fit_motion(scene, scratch, landmarks, max(score, 0.0))
    evidence = motion.score - max(score, 0.0) - _FIT_COST
    is_plausible = evidence + _MAX_CONFIRMATION > MOVED_EVIDENCE
    if is_plausible and may_be_traffic(scene, scratch, landmarks, motion):
        return False
    if is_plausible and matches_other_objects(
        scene, scratch, landmarks, monitor.alive_mask, motion
    ):
        return False
    if not is_plausible:
        return False
    is_covered = monitor.covered_frame == monitor.upload_frame
    if is_covered and has_lost_landmarks(scene, scratch, landmarks, monitor, motion):
        return False
    errors, moved = group.estimate.errors, scratch.estimate.errors
    for other in range(group.member_count):
        for column in range(ERROR_COUNT):
            moved[other, column] = errors[other, column]
    shift_m = motion.shift_m * cmath.rect(1.0, monitor.landmark_errors[HEADING])
    for column, change in ((X, shift_m.real), (Y, shift_m.imag), (HEADING, motion.turn_rad)):
        moved[member, column] = monitor.landmark_errors[column] + change
    gain = _score_agreement(state, group, member, moved)
    gain -= _score_agreement(state, group, member, errors)
    gain = max(gain, -_MAX_REFUTATION) + _compute_knock_log_odds(state.sector[0].knock_count)
    evidence += min(gain, _MAX_CONFIRMATION)
    _record_movement(group, member, evidence)
    if evidence < _CORRECTION_EVIDENCE:
        return False
    for column in range(POSE_COUNT):
        monitor.knock[column] += moved[member, column] - errors[member, column]
        errors[member, column] = moved[member, column]
    monitor.knock_frame, monitor.log_count = scene.frame, 0
    reset_estimate(group)
    return True


@internal_kernel
def _track_motion(state: CalibrationState, group: Record, member: int, frame: int) -> bool:
    """Compare the member's recent sightings with its landmarks. Return whether it was corrected.

    Overwrites the scene and the scratch.
    """
    row, landmarks = group.pole_rows[member], state.landmarks
    scene, monitor = state.scene[0], state.monitors[row]
    if frame - monitor.landmark_frame < _MIN_PERIOD_FRAMES:
        return False
    scene.frame, sightings, scratch = frame, state.sightings[row], state.scratch_group[0]
    count = _copy_recent_sightings(monitor, sightings, landmarks[-1], monitor.landmark_frame)
    load_landmarks(scene, scratch, landmarks, row, (count, monitor.landmark_count))
    score = score_motion(scene, scratch, landmarks, 0j, 0.0).score
    share = _HOLD_SHARE_PER_LOG_ODDS * _compute_knock_log_odds(state.sector[0].knock_count)
    level = max((_HOLD_SHARE + share) * monitor.usual_score, _MIN_HOLD_SCORE)
    deficit = max(level, 2 * monitor.usual_score - _CLEAN_VIEW_OFFSET) * count - score
    is_corrected = False
    if monitor.landmark_score < _MIN_LANDMARK_SCORE:
        monitor.landmark_score = max(0.0, monitor.landmark_score + score)
    elif deficit > 0:
        is_corrected = deficit > _MIN_DEFICIT and _correct_motion(state, group, member, score)
        monitor.hold_frame = monitor.hold_frame or frame
        if is_corrected:
            monitor.sighting_count = _copy_recent_sightings(
                monitor, sightings, sightings, monitor.landmark_frame
            )
            monitor.landmark_count = 0
        elif frame - monitor.hold_frame < _MAX_HOLD_FRAMES:
            if count >= _FULL_SIGHTING_COUNT:
                monitor.landmark_frame = frame
            return False
        monitor.landmark_score = max(0.0, score)
    if monitor.landmark_count:
        gain = _USUAL_SCORE_GAIN / (1 + _USUAL_SCORE_GAIN * count)
        monitor.usual_score += gain * (score - count * monitor.usual_score)
    _renew_landmarks(monitor, landmarks[row], landmarks[-1, :count], frame)
    for column in (X, Y, HEADING):
        monitor.landmark_errors[column] = group.estimate.errors[member, column]
    return is_corrected


@kernel
def detect_knocks(reference: Reference, frame: int, fusion: Reference) -> None:
    """Compare the sightings of frame with each pole's landmarks, and record any knock."""
    state, poles = reference.value, fusion.value.poles
    sector = state.sector[0]
    sector.knock_count *= _STORM_RETENTION * (sector.knock_count > 0.1)
    for group in state.groups:
        for member, row in enumerate(group.pole_rows[: group.member_count]):
            is_coherent = poles[row].weight * poles[row].anomaly_rate < _MAX_ANOMALY_RATE
            is_new = is_coherent and state.monitors[row].upload_frame == frame
            if is_new and _track_motion(state, group, member, frame):
                sector.knock_count += 1
                group.resume_frame, group.is_changed = 0, True
                state.monitors[row].missed_counts[:] = 0.0
