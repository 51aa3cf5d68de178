"""Fits the rigid motion that puts a pole's recent sightings on its landmarks.

The two sets are the members of a scratch group, in the pole's surveyed axes. A motion maps a recent
position p to shift + p exp(i turn). With L the summed likelihood ratios of one sighting and the
landmarks, its score is the sum of log(_NOVEL_SHARE + (1 - _NOVEL_SHARE) L) over the sightings.
"""

import cmath
import math
from typing import Final, NamedTuple

from polefuse.fusion.calibration.field_of_view import is_in_view
from polefuse.fusion.calibration.least_squares import compute_pair_probability
from polefuse.fusion.calibration.matching import (
    compute_residual,
    get_position,
    get_sighting,
    match_sightings,
    project_sightings,
)
from polefuse.fusion.calibration.state import HEADING, X, Y
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_RECENT, _EARLIER = range(2)
_NOVEL_SHARE: Final = 0.35  # of the sightings, which have no landmark under the true motion
_MAX_RATIO: Final = 30.0
_MAX_SHIFT_M: Final = 6.0
_RANGE_TOLERANCE_M: Final = 1.0
_MAX_HYPOTHESIS_COUNT: Final = 60
_REFINEMENT_COUNT: Final = 3
_MAX_REFINEMENT_LOSS: Final = 1.0  # the score saturates, so it cannot rank close fits
# Most knocks only turn the pole, so a smaller shift is taken for noise.
_MAX_TURN_SHIFT_M: Final = 1.0
_MATCH_RATIO: Final = 2.0
_CARRIAGEWAY_WIDTH_M: Final = 15.0  # four lanes, and the errors of their sightings
# Traffic keeps its lanes. A motion that matches this share of the sightings is a turn of the pole
# if their displacements across the carriageway differ by more than this.
_MIN_TURNED_SHARE: Final = 0.7
_MAX_LATERAL_SPREAD_M: Final = 2.5
_MAX_TURNED_SPREAD_M: Final = 1.0  # if the motion is a turn about the pole itself
# The visible landmarks may be this multiple of the sightings, and this many more.
_MAX_LANDMARK_RATIO: Final = 1.5
_MAX_LANDMARK_EXCESS: Final = 5
# In a crowd, a true motion also pairs each sighting with up to this many of its neighbours.
_MAX_NEIGHBOUR_COUNT: Final = 3


class Motion(NamedTuple):
    """A motion, and its log-likelihood ratio against a view that is unrelated to the landmarks."""

    shift_m: complex
    turn_rad: float
    score: float


@internal_kernel
def load_landmarks(
    scene: Record, group: Record, landmarks: RecordArray, pole_row: int, counts: tuple[int, int]
) -> None:
    """Make group the counts[0] sightings in landmarks[-1] and the pole's counts[1] landmarks."""
    group.member_count = 2
    group.pole_rows[_RECENT], group.pole_rows[_EARLIER] = len(landmarks) - 1, pole_row
    group.estimate.errors[:2], group.origins_m[:2] = 0.0, 0j
    scene.starts[1], scene.starts[2] = counts[0], counts[0] + counts[1]
    project_sightings(scene, group, landmarks, group.estimate.errors, 1 << _EARLIER)


@kernel
def score_motion(
    scene: Record, group: Record, landmarks: RecordArray, shift_m: complex, turn_rad: float
) -> Motion:
    """Score one motion of the sightings that load_landmarks has listed."""
    errors, mask = group.estimate.errors, 1 << _RECENT
    errors[_RECENT, X], errors[_RECENT, Y] = shift_m.real, shift_m.imag
    errors[_RECENT, HEADING] = turn_rad
    project_sightings(scene, group, landmarks, errors, mask)
    match_sightings(scene, group, mask)
    product = 1.0
    for row in range(scene.starts[1]):
        ratio = min(scene.ratio_sums[row, _EARLIER], _MAX_RATIO)
        product *= _NOVEL_SHARE + (1 - _NOVEL_SHARE) * ratio
    return Motion(shift_m, turn_rad, math.log(product))


@internal_kernel
def _refine_motion(scene: Record, group: Record, landmarks: RecordArray, best: Motion) -> Motion:
    """Improve best by weighted least squares on its pairs."""
    for _ in range(_REFINEMENT_COUNT):
        score_motion(scene, group, landmarks, best.shift_m, best.turn_rad)
        total, source_sum, target_sum, moment = 1e-9, 0j, 0j, 0j
        for pair in range(scene.pair_count):
            row, other = scene.pair_rows[pair, 0], scene.pair_rows[pair, 1]
            x_m, y_m, xx, _, yy, _, _ = compute_residual(scene, row, other)
            sighting = get_sighting(scene, group, landmarks, row)
            source_m = complex(sighting.range_m * sighting.direction)
            target_m = get_position(scene, row) - complex(x_m, y_m)
            weight = compute_pair_probability(scene, pair) / (xx + yy)
            total, moment = total + weight, moment + weight * target_m * source_m.conjugate()
            source_sum, target_sum = source_sum + weight * source_m, target_sum + weight * target_m
        turn_rad = cmath.phase(moment - target_sum * source_sum.conjugate() / total)
        shift_m = (target_sum - source_sum * cmath.rect(1.0, turn_rad)) / total
        if abs(shift_m) < _MAX_TURN_SHIFT_M:
            shift_m, turn_rad = 0j, cmath.phase(moment)
        motion = score_motion(scene, group, landmarks, shift_m, turn_rad)
        if motion.score < best.score - _MAX_REFINEMENT_LOSS:
            break
        best = motion
    return best


@kernel
def fit_motion(scene: Record, group: Record, landmarks: RecordArray, min_score: float) -> Motion:
    """Return the best motion, or no shift and turn with min_score if none scores higher.

    Each hypothesis is a shift or a turn that puts one sighting on one landmark.
    """
    best, count = Motion(0j, 0.0, min_score), 0
    for row, sighting in enumerate(landmarks[-1, : scene.starts[1]]):
        source_m = complex(sighting.range_m * sighting.direction)
        for other in range(scene.starts[1], scene.starts[2] * (count < _MAX_HYPOTHESIS_COUNT)):
            velocity_m_s = complex(scene.vx_m_s[other], scene.vy_m_s[other])
            interval_s = scene.age_s[other] - scene.age_s[row]
            target_m = 0j + get_position(scene, other) + velocity_m_s * interval_s
            if abs(target_m - source_m) < _MAX_SHIFT_M:
                motion = score_motion(scene, group, landmarks, target_m - source_m, 0.0)
                best, count = motion if motion.score > best.score else best, count + 1
            if abs(abs(target_m) - sighting.range_m) < _RANGE_TOLERANCE_M:
                turn_rad = cmath.phase(target_m * source_m.conjugate())
                motion = score_motion(scene, group, landmarks, 0j, turn_rad)
                best, count = motion if motion.score > best.score else best, count + 1
    return _refine_motion(scene, group, landmarks, best) if best.score > min_score else best


@kernel
def may_be_traffic(scene: Record, group: Record, landmarks: RecordArray, motion: Motion) -> bool:
    """Return whether the sightings that motion matches may have moved along one carriageway."""
    score_motion(scene, group, landmarks, motion.shift_m, motion.turn_rad)
    travel_m = 0j
    for row, sighting in enumerate(landmarks[-1, : scene.starts[1]]):
        if scene.ratio_sums[row, _EARLIER] > _MATCH_RATIO:
            travel_m += get_position(scene, row) - sighting.range_m * sighting.direction
    rotation, left_m, right_m = cmath.rect(1.0, -cmath.phase(travel_m)), -math.inf, math.inf
    match_count, min_lateral_m, max_lateral_m = 0, math.inf, -math.inf
    for row, sighting in enumerate(landmarks[-1, : scene.starts[1]]):
        if scene.ratio_sums[row, _EARLIER] > _MATCH_RATIO:
            across_m = (get_position(scene, row) * rotation).imag
            left_m, right_m = max(left_m, across_m), min(right_m, across_m)
            lateral_m = across_m - (sighting.range_m * sighting.direction * rotation).imag
            min_lateral_m = min(min_lateral_m, lateral_m)
            max_lateral_m = max(max_lateral_m, lateral_m)
            match_count += 1
    max_spread_m = _MAX_LATERAL_SPREAD_M if motion.shift_m else _MAX_TURNED_SPREAD_M
    is_turn = max_lateral_m - min_lateral_m > max_spread_m
    is_turn &= match_count >= _MIN_TURNED_SHARE * scene.starts[1]
    return travel_m != 0 and not is_turn and left_m - right_m < _CARRIAGEWAY_WIDTH_M


@kernel
def has_lost_landmarks(
    scene: Record, group: Record, landmarks: RecordArray, monitor: Record, motion: Motion
) -> bool:
    """Return whether motion leaves far more of the newest landmarks in view than have sightings.

    A motion of the pole removes no object, so the sightings are then of other objects.
    """
    newest_frame = visible_count = 0
    for row in range(scene.starts[1], scene.starts[2]):
        landmark = get_sighting(scene, group, landmarks, row)
        if landmark.frame > newest_frame:
            newest_frame, visible_count = landmark.frame, 0
        offset_m = (get_position(scene, row) - motion.shift_m) * cmath.rect(1.0, -motion.turn_rad)
        if landmark.frame == newest_frame:
            visible_count += is_in_view(monitor, offset_m, landmark.category)
    return bool(visible_count > _MAX_LANDMARK_RATIO * scene.starts[1] + _MAX_LANDMARK_EXCESS)


@kernel
def matches_other_objects(
    scene: Record, group: Record, landmarks: RecordArray, alive_mask: int, motion: Motion
) -> bool:
    """Return whether motion mostly pairs objects that the pole sees at the same time.

    Partial uploads show other objects in turn, and one row of a queue resembles the next.
    """
    score_motion(scene, group, landmarks, motion.shift_m, motion.turn_rad)
    distinct_excess = 0
    for pair in range(scene.pair_count):
        if scene.pair_ratios[pair] > _MATCH_RATIO:
            index = get_sighting(scene, group, landmarks, scene.pair_rows[pair, 0]).token_index
            other = get_sighting(scene, group, landmarks, scene.pair_rows[pair, 1]).token_index
            is_distinct = index != other and alive_mask >> other & 1 == 1
            distinct_excess += 1 if is_distinct else -_MAX_NEIGHBOUR_COUNT
    return distinct_excess > 0
