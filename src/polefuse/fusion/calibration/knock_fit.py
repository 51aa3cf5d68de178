"""Fits the motion of a pole that puts the sightings of a trial on its landmarks.

A motion maps a sighting's position p to shift + p exp(i turn), and makes it older by lag. With L
the likelihood ratio of a sighting and its best landmark, the score of a motion is the sum of
log(novel_share + (1 - novel_share) L) over the sightings.
"""

import cmath
import math
from typing import Final, NamedTuple

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.matching import RESIDUAL_ERROR_M2, compute_ratio, measure_length
from polefuse.fusion.geometry import rotate_covariance
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.vectors import LANE_COUNT, find_lowest_bit, get_lane_indices, pack_mask

_MAX_RATIO: Final = 40.0
_GATE_M: Final = 5.0
# The prior weight of a landmark with the sighting's token index, and of one that the pole still
# holds under another index. Partial uploads show one row of a queue after the other.
_SAME_INDEX_WEIGHT: Final = 1.5
_OTHER_CANDIDATE_WEIGHT: Final = 0.02
# Standard deviations of the acceleration. Across the heading, it is proportional to the speed.
_VEHICLE_M_S2: Final = 1.2
_PEDESTRIAN_M_S2: Final = 0.3
_YAW_RATE_RAD_S: Final = 0.08
# The negative log-prior of each kind of motion, which exceeds what its fit gains by chance.
_TURN_COST: Final = 3.0
_TURN_COST_PER_RAD: Final = 3.0
_SHIFT_COST: Final = 5.0
_LAG_COST: Final = 4.0
_MAX_SHIFT_M: Final = 6.0
_MIN_SHIFT_M: Final = 1.0  # most knocks only turn the pole
_MIN_TURN_RAD: Final = math.radians(2.0)  # a bounded correction absorbs less
_MIN_LAG_S: Final = 0.15
_MAX_LAG_S: Final = 2.0
_TOLERANCE_M: Final = 1.2  # of a hypothesis, across its direction
_SOURCE_COUNT: Final = 4
_MAX_CLASS_CHANGE: Final = 0.8
_REFINEMENT_COUNT: Final = 2
_CARRIAGEWAY_WIDTH_M: Final = 15.0  # four lanes, and the errors of their sightings
# Traffic keeps its lanes. A motion that matches this share of the sightings is a turn of the pole
# if their displacements across the carriageway differ by more than this.
_MIN_TURNED_SHARE: Final = 0.7
_MAX_LATERAL_SPREAD_M: Final = 2.5
_MAX_TURNED_SPREAD_M: Final = 1.0  # if the motion is a turn about the pole itself


class Motion(NamedTuple):
    """A motion, and its score minus its cost."""

    shift_m: complex
    turn_rad: float
    lag_s: float
    score: float


@internal_kernel
def _get_source(sighting: Record) -> complex:
    return complex(sighting.range_m * sighting.direction)


@internal_kernel
def _measure_interval(trial: Record, sighting: Record) -> float:
    return float((sighting.frame - trial.frame) * FRAME_PERIOD_S - sighting.reported_age_s)


@internal_kernel
def _predict_landmark(block: Record, lane: int, interval_s: float) -> tuple[complex, complex]:
    """Return the position of a landmark after interval_s, and its velocity."""
    velocity_m_s = complex(block.vx_m_s[lane], block.vy_m_s[lane])
    return complex(block.x_m[lane], block.y_m[lane]) + interval_s * velocity_m_s, velocity_m_s


@internal_kernel
def _rate_block(
    trial: Record,
    start: int,
    sighting: Record,
    position_m: complex,
    direction: complex,
    interval_s: float,
) -> int:
    """Write the ratios and precisions of the landmarks from start. Return the near ones' bits."""
    block = trial.landmarks[start // LANE_COUNT]
    vx, vy = load_vector(block.vx_m_s, 0), load_vector(block.vy_m_s, 0)
    x_m = load_vector(block.x_m, 0) + vx * interval_s - position_m.real
    y_m = load_vector(block.y_m, 0) + vy * interval_s - position_m.imag
    is_near = (x_m**2 + y_m**2 <= _GATE_M**2) & (start + get_lane_indices() < trial.landmark_count)
    lanes = pack_mask(is_near)
    if not lanes:
        return 0
    own, other = sighting.vehicle_probability, load_vector(block.vehicle_probability, 0)
    square_s2, acceleration_m_s2 = interval_s**2, max(_VEHICLE_M_S2 * other, _PEDESTRIAN_M_S2)
    along_m2_s2 = load_vector(block.along_m2_s2, 0) + square_s2 / 4 * acceleration_m_s2**2
    across_m2_s2 = square_s2 / 4 * _YAW_RATE_RAD_S**2 * (vx**2 + vy**2)
    across_m2_s2 += load_vector(block.across_m2_s2, 0)
    along_m2 = load_vector(block.along_m2, 0) + square_s2 * along_m2_s2 + RESIDUAL_ERROR_M2
    across_m2 = load_vector(block.across_m2, 0) + square_s2 * across_m2_s2 + RESIDUAL_ERROR_M2
    axis = load_vector(block.cosine, 0), load_vector(block.sine, 0)
    xx, xy, yy = rotate_covariance(along_m2, 0.0, across_m2, *axis)
    noise = rotate_covariance(
        sighting.radial_m2, 0.0, sighting.tangential_m2, direction.real, direction.imag
    )
    xx, xy, yy = xx + noise[0], xy + noise[1], yy + noise[2]
    class_ratio = 0.05 + 0.6 * (own * other + (1 - own) * (1 - other))
    store_vector(trial.block_ratios, 0, class_ratio * compute_ratio(x_m, y_m, xx, xy, yy))
    store_vector(trial.block_precisions, 0, 2 / (xx + yy))
    return int(lanes)


@kernel
def score_motion(trial: Record, start: int, motion: Motion) -> float:
    """Return the score of the sightings from index start on, and set their trial.matches."""
    rotation, likelihood = cmath.rect(1.0, motion.turn_rad) if motion.turn_rad else 1 + 0j, 1.0
    other_mask = trial.alive_mask & ~trial.index_mask
    for index in range(start, trial.sighting_count):
        sighting, match, best_ratio = trial.sightings[index], trial.matches[index], 0.0
        position_m = motion.shift_m + rotation * _get_source(sighting)
        interval_s = _measure_interval(trial, sighting) - motion.lag_s
        direction = rotation * sighting.direction
        for first in range(0, trial.landmark_count, LANE_COUNT):
            lanes = _rate_block(trial, first, sighting, position_m, direction, interval_s)
            block = trial.landmarks[first // LANE_COUNT]
            while lanes:
                lane, lanes = find_lowest_bit(lanes), lanes & lanes - 1
                ratio, token_index = (
                    float(trial.block_ratios[lane]),
                    block.token_indices[lane],
                )
                if token_index == sighting.token_index:
                    ratio *= _SAME_INDEX_WEIGHT
                elif other_mask >> token_index & 1:
                    ratio *= _OTHER_CANDIDATE_WEIGHT
                if ratio > best_ratio:
                    best_ratio, match.precision = ratio, trial.block_precisions[lane]
                    match.target_m, match.velocity_m_s = _predict_landmark(block, lane, interval_s)
        term = (1 - trial.novel_share) * best_ratio / (1 + best_ratio / _MAX_RATIO)
        match.ratio, match.probability = best_ratio, term / (trial.novel_share + term)
        likelihood *= trial.novel_share + term
    return math.log(likelihood)


@internal_kernel
def _compute_cost(shift_m: complex, turn_rad: float, lag_s: float) -> float:
    """Return the negative log-prior, which is infinite for a motion that is no knock."""
    if shift_m:
        cost = _SHIFT_COST + (turn_rad != 0)
        is_knock = _MIN_SHIFT_M < measure_length(shift_m) < _MAX_SHIFT_M
    elif lag_s:
        cost, is_knock = _LAG_COST, _MIN_LAG_S < lag_s < _MAX_LAG_S
    else:
        cost, is_knock = _TURN_COST, abs(turn_rad) > _MIN_TURN_RAD
    return cost + _TURN_COST_PER_RAD * min(abs(turn_rad), 1.0) if is_knock else math.inf


@internal_kernel
def _try_motion(
    trial: Record, best: Motion, shift_m: complex, turn_rad: float, lag_s: float
) -> Motion:
    """Return the given motion if it scores higher than best, and otherwise best."""
    cost = _compute_cost(shift_m, turn_rad, lag_s)
    if cost == math.inf:
        return best
    score = score_motion(trial, 0, Motion(shift_m, turn_rad, lag_s, 0.0)) - cost
    return Motion(shift_m, turn_rad, lag_s, score) if score > best.score else best


@kernel
def _solve_motions(trial: Record) -> tuple[Motion, Motion, Motion, Motion]:
    """Return the least-squares turn, shift, both, and added lag for trial.matches.

    Each score is the gain that a Gaussian model predicts.
    """
    total, source_sum, target_sum, moment = 1e-9, 0j, 0j, 0j
    inertia, travel, speed_sum = 0.0, 0.0, 1e-9
    for index, match in enumerate(trial.matches[: trial.sighting_count]):
        if match.ratio:
            source_m, target_m = _get_source(trial.sightings[index]), complex(match.target_m)
            weight, velocity_m_s = match.probability * match.precision, match.velocity_m_s
            total, moment = total + weight, moment + weight * target_m * source_m.conjugate()
            source_sum, target_sum = source_sum + weight * source_m, target_sum + weight * target_m
            inertia += weight * (source_m.real**2 + source_m.imag**2)
            travel += weight * ((target_m - source_m) * velocity_m_s.conjugate()).real
            speed_sum += weight * (velocity_m_s.real**2 + velocity_m_s.imag**2)
    turn_rad, shift_m = cmath.phase(moment), (target_sum - source_sum) / total
    both_rad = cmath.phase(moment - target_sum * source_sum.conjugate() / total)
    return (
        Motion(0j, turn_rad, 0.0, inertia * turn_rad**2 / 2),
        Motion(shift_m, 0.0, 0.0, total * measure_length(shift_m) ** 2 / 2),
        Motion((target_sum - source_sum * cmath.rect(1.0, both_rad)) / total, both_rad, 0.0, 0.0),
        Motion(0j, 0.0, travel / speed_sum, max(travel, 0.0) ** 2 / speed_sum / 2),
    )


@internal_kernel
def predict_gain(trial: Record) -> float:
    """Return about what a small motion would gain on trial.matches, which are those of none."""
    turn, shift, _, lag = _solve_motions(trial)
    # The matches favour small residuals, so these underestimate the motion by up to a half.
    return max(
        -_SHIFT_COST,
        turn.score - _compute_cost(0j, 2 * turn.turn_rad, 0.0),
        shift.score - _compute_cost(2 * shift.shift_m, 0.0, 0.0),
        lag.score - _compute_cost(0j, 0.0, 2 * lag.lag_s),
    )


@kernel
def fit_motion(trial: Record) -> Motion:
    """Return the best motion, given the trial.matches of none. It overwrites them.

    Each hypothesis puts one of the worst matched sightings on one landmark.
    """
    source_mask, matches = 0, trial.matches[: trial.sighting_count]
    for index, match in enumerate(matches):
        rank = 0
        for other_index, other in enumerate(matches):
            rank += (other.ratio, other_index) < (match.ratio, index)
        # Sightings without any landmark nearby may be new objects, so only some are used.
        is_source = rank < _SOURCE_COUNT or (rank < 3 * _SOURCE_COUNT and rank % 2 == 0)
        source_mask |= is_source << index
    turn = shift = lag = best = Motion(0j, 0.0, 0.0, -math.inf)
    for index, sighting in enumerate(trial.sightings[: trial.sighting_count]):
        source_m, interval_s = _get_source(sighting), _measure_interval(trial, sighting)
        for row in range(trial.landmark_count * (source_mask >> index & 1)):
            block, lane = trial.landmarks[row // LANE_COUNT], row % LANE_COUNT
            if (
                abs(block.vehicle_probability[lane] - sighting.vehicle_probability)
                > _MAX_CLASS_CHANGE
            ):
                continue
            target_m, velocity_m_s = _predict_landmark(block, lane, interval_s)
            shift = _try_motion(trial, shift, target_m - source_m, 0.0, 0.0)
            if abs(measure_length(target_m) - sighting.range_m) < _TOLERANCE_M:
                turn_rad = cmath.phase(target_m * source_m.conjugate())
                turn = _try_motion(trial, turn, 0j, turn_rad, 0.0)
            speed_m_s = measure_length(velocity_m_s) + 1e-3
            offset_m = (target_m - source_m) * velocity_m_s.conjugate() * (1 / speed_m_s)
            if abs(offset_m.imag) < _TOLERANCE_M:
                lag = _try_motion(trial, lag, 0j, 0.0, offset_m.real / speed_m_s)
    for motion in (turn, shift, lag):
        for _ in range(_REFINEMENT_COUNT * (motion.score > -math.inf)):
            score_motion(trial, 0, motion)
            for item in _solve_motions(trial):
                if (item.lag_s != 0) == (motion.lag_s != 0):
                    lag_s = motion.lag_s + item.lag_s
                    motion = _try_motion(trial, motion, item.shift_m, item.turn_rad, lag_s)
        best = motion if motion.score > best.score else best
    return best


@kernel
def may_be_traffic(trial: Record, motion: Motion) -> bool:
    """Return whether the sightings that motion matches may have moved along one carriageway."""
    score_motion(trial, 0, motion)
    matches, travel_m = trial.matches[: trial.sighting_count], 0j
    turn = cmath.rect(1.0, motion.turn_rad) - 1
    for index, match in enumerate(matches):
        if match.probability > 0.8:
            travel_m += motion.shift_m + turn * _get_source(trial.sightings[index])
    rotation, left_m, right_m = cmath.rect(1.0, -cmath.phase(travel_m)), -math.inf, math.inf
    match_count, min_lateral_m, max_lateral_m = 0, math.inf, -math.inf
    for index, match in enumerate(matches):
        if match.probability > 0.8:
            across_m = (match.target_m * rotation).imag
            left_m, right_m = max(left_m, across_m), min(right_m, across_m)
            lateral_m = (turn * _get_source(trial.sightings[index]) * rotation).imag
            min_lateral_m = min(min_lateral_m, lateral_m)
            max_lateral_m = max(max_lateral_m, lateral_m)
            match_count += 1
    max_spread_m = _MAX_LATERAL_SPREAD_M if motion.shift_m else _MAX_TURNED_SPREAD_M
    is_turn = max_lateral_m - min_lateral_m > max_spread_m
    is_turn &= match_count >= _MIN_TURNED_SHARE * len(matches)
    return travel_m != 0 and not is_turn and left_m - right_m < _CARRIAGEWAY_WIDTH_M
