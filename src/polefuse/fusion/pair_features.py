"""Describes pairs of slots that may collide to the pair network."""

import math
from typing import Final

import numpy as np

from polefuse.constants import BUS, CAR, CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN, TRUCK
from polefuse.fusion.collision import Box, compute_gap, compute_gaps, estimate_time_to_collision
from polefuse.fusion.geometry import (
    compress_value,
    compute_log_odds,
    compute_probability,
    normalize_vector,
    rotate_vector,
)
from polefuse.fusion.overlap import build_box, estimate_overlap
from polefuse.fusion.pair_history import HISTORY_LENGTH
from polefuse.fusion.slots import AX, AY, VX, VY, YAW_RATE, Record, RecordArray, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.functions import compute_log
from polefuse.simd.vectors import Value, Vector, select_lanes

HAZARD_MIN_SPEED_M_S: Final = 2.0

# The pair network corrects the log-odds of four events: a hazard in this frame, in one of
# FORECAST_FRAMES later, in one of IMMINENT_FRAMES later, and a conflict in one of CONFLICT_FRAMES
# later. A conflict is a hazard that lasts at least 0.5 s.
PAIR_OUTPUT_DTYPE: Final = np.dtype(
    [(name, np.float32) for name in ("hazard", "forecast", "imminence", "conflict")]
)
PAIR_OUTPUT_COUNT: Final = len(PAIR_OUTPUT_DTYPE.descr)
FORECAST_FRAMES: Final = range(3, 8)
IMMINENT_FRAMES: Final = range(5)
CONFLICT_FRAMES: Final = range(3)
_IMMINENT_S: Final = IMMINENT_FRAMES[-1] * FRAME_PERIOD_S

_MEMBER_FEATURE_NAMES: Final = (
    *(
        "existence",
        "score",
        "speed",
        "speed_margin",
        "rest_probability",
        "acceleration",
        "yaw_rate",
    ),
    *("along_sigma", "across_sigma", "speed_along_sigma", "speed_across_sigma", "staleness"),
    *("heading_sigma", "age", "length_sigma", "speed_correction", "course_correction"),
)
_MEMBER_FEATURE_DTYPE: Final = np.dtype(
    [*((name, np.float32) for name in _MEMBER_FEATURE_NAMES), ("classes", np.float32, CLASS_COUNT)]
)
# The vehicle is the faster motor vehicle. Offsets are along and across its velocity, mirrored to
# put the other member on its left, so left-hand and right-hand traffic give the same inputs.
_PAIR_FEATURE_NAMES: Final = (
    *("baseline_log_odds", "imminent_log_odds", "sibling_count", "sibling_baseline"),
    *("imminent_gap_along", "imminent_gap_across", "imminent_gap_passing"),
    *("earlier_gap_ratio", "next_gap_ratio", "imminent_gap_ratio"),
    *("overlap_log_odds", "gap_mean", "gap_sigma", "gap_ratio"),
    *("gap_along", "gap_across", "gap_passing", "later_gap", "steered_gap", "time_to_collision"),
    *("offset_along", "offset_across", "heading_cosine", "heading_sine", "closing_speed"),
)
PAIR_FEATURE_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in _PAIR_FEATURE_NAMES),
        ("history", np.float32, HISTORY_LENGTH),
        ("vehicle", _MEMBER_FEATURE_DTYPE),
        ("other", _MEMBER_FEATURE_DTYPE),
    ]
)


@internal_kernel
def get_speed(estimate: Record | Block) -> Value:
    return math.sqrt(estimate.vx_m_s**2 + estimate.vy_m_s**2)


@internal_kernel
def get_motor_probability(estimate: Record | Block) -> Value:
    probabilities = estimate.class_probabilities
    return probabilities[CAR] + probabilities[TRUCK] + probabilities[BUS]


@internal_kernel
def predict_box(slot: Block, elapsed_s: float, is_accelerated: bool) -> Box:
    """Return the box after elapsed_s at the current yaw rate, and optionally acceleration."""
    estimate, state = slot.estimate, slot.state
    vx, vy = estimate.vx_m_s, estimate.vy_m_s
    growth_per_s = (state[AX] * vx + state[AY] * vy) / (vx * vx + vy * vy + 0.1)
    speed_ratio = max(0.0, 1 + is_accelerated * elapsed_s * growth_per_s)
    # A pedestrian's turn does not last.
    tangent = state[YAW_RATE] * (1 - estimate.class_probabilities[PEDESTRIAN]) * elapsed_s / 2
    cosine = 1 / math.sqrt(1 + tangent * tangent)
    half_turn = cosine, cosine * tangent
    vx, vy = rotate_vector(vx, vy, *half_turn)
    travel_s = elapsed_s * (1 + speed_ratio) / 2
    x_m, y_m = estimate.x_m + travel_s * vx, estimate.y_m + travel_s * vy
    vx, vy = rotate_vector(speed_ratio * vx, speed_ratio * vy, *half_turn)
    cosine, sine = rotate_vector(estimate.cosine, estimate.sine, *half_turn)
    cosine, sine = rotate_vector(cosine, sine, *half_turn)
    return Box(x_m, y_m, vx, vy, cosine, sine, estimate.length_m / 2, estimate.width_m / 2)


@internal_kernel
def _describe_trend(features: Block, first: Block, second: Block, sigma_m: Vector) -> Vector:
    """Describe how the gap changes. Return the probability of an overlap after _IMMINENT_S."""
    step_s = _IMMINENT_S / 2
    gap_m = compute_gap(predict_box(first, -step_s, True), predict_box(second, -step_s, True))
    features.earlier_gap_ratio = compress_value(gap_m / sigma_m)
    gap_m = compute_gap(predict_box(first, step_s, True), predict_box(second, step_s, True))
    features.next_gap_ratio = compress_value(gap_m / sigma_m)
    boxes = predict_box(first, _IMMINENT_S, True), predict_box(second, _IMMINENT_S, True)
    along_m, across_m, passing_m = compute_gaps(*boxes)
    features.imminent_gap_along = compress_value(2 * along_m)
    features.imminent_gap_across = compress_value(2 * across_m)
    features.imminent_gap_passing = compress_value(2 * passing_m)
    ratio = max(max(along_m, across_m), passing_m) / sigma_m
    features.imminent_gap_ratio = compress_value(ratio)
    return compute_probability(-1.7 * ratio)


@internal_kernel
def _describe_history(features: Block, pair: Block) -> None:
    for age in range(HISTORY_LENGTH):
        features.history[age] = compute_log_odds(pair.history[age]) / 3
    features.sibling_count = compute_log(1 + pair.sibling_count)
    features.sibling_baseline = compress_value(pair.sibling_baseline)


@internal_kernel
def _describe_member(features: Block, slot: Block, mirror: Vector, frame: int) -> Vector:
    """Fill one member's inputs. Return the probability that it is a fast motor vehicle."""
    estimate = slot.estimate
    speed_m_s = get_speed(estimate)
    speed_margin = (speed_m_s - HAZARD_MIN_SPEED_M_S) / (estimate.along_sigma_m_s + 0.01)
    features.existence = compute_log_odds(estimate.existence) / 4
    features.score = compute_log_odds(estimate.score) / 4
    features.speed = min(speed_m_s, 16.0) / 6
    features.speed_margin = 2 * compute_probability(speed_margin / 1.5) - 1
    features.rest_probability = estimate.rest_probability
    acceleration = slot.state[AX] * estimate.vx_m_s + slot.state[AY] * estimate.vy_m_s
    acceleration /= speed_m_s + 0.1
    features.acceleration = compress_value(acceleration)
    features.yaw_rate = compress_value(6 * mirror * slot.state[YAW_RATE])
    features.along_sigma = compute_log(estimate.along_sigma_m + 0.01) + 1.5
    features.across_sigma = compute_log(estimate.across_sigma_m + 0.01) + 1.5
    features.speed_along_sigma = compute_log(estimate.along_sigma_m_s + 0.01) + 2
    features.speed_across_sigma = compute_log(estimate.across_sigma_m_s + 0.01) + 2
    features.heading_sigma = compute_log(estimate.heading_sigma_rad + 0.005) + 3
    features.length_sigma = min(2 * estimate.length_sigma * estimate.length_m, 2.0)
    vx, vy = estimate.vx_m_s - slot.state[VX], estimate.vy_m_s - slot.state[VY]
    along_m_s, across_m_s = rotate_vector(vx, vy, estimate.cosine, -estimate.sine)
    features.speed_correction = compress_value(4 * along_m_s)
    features.course_correction = compress_value(4 * mirror * across_m_s)
    features.age = math.sqrt(min(count_frames(slot.birth_frame, frame), 16)) / 2 - 2
    features.staleness = math.sqrt(count_frames(slot.update_frame, frame)) / 2
    for index in range(CLASS_COUNT):
        features.classes[index] = estimate.class_probabilities[index]
    return get_motor_probability(estimate) * compute_probability(1.7 * speed_margin)


@internal_kernel
def describe_pairs(
    features: Block, pair: Block, first: Block, second: Block, samples: RecordArray, frame: int
) -> None:
    """Set the pair's baseline, and all features except later_gap and steered_gap."""
    vehicle, other = first.estimate, second.estimate
    overlap, sigma_m = estimate_overlap(features, vehicle, other, samples)
    imminent_overlap = max(overlap, _describe_trend(features, first, second, sigma_m))
    _describe_history(features, pair)
    boxes = build_box(vehicle, 0.0), build_box(other, 0.0)
    along_m, across_m, passing_m = compute_gaps(*boxes)
    features.gap_along, features.gap_across = compress_value(along_m), compress_value(2 * across_m)
    features.gap_passing = compress_value(2 * passing_m)
    features.time_to_collision = estimate_time_to_collision(*boxes)
    axis = normalize_vector(vehicle.vx_m_s, -vehicle.vy_m_s)
    along_m, across_m = rotate_vector(other.x_m - vehicle.x_m, other.y_m - vehicle.y_m, *axis)
    cosine, sine = rotate_vector(other.cosine, other.sine, *axis)
    mirror = select_lanes(across_m < 0, -1.0, 1.0)
    features.offset_along = compress_value(along_m / 6)
    features.offset_across = compress_value(abs(across_m))
    features.heading_cosine, features.heading_sine = cosine, compress_value(4 * mirror * sine)
    vx, vy = vehicle.vx_m_s - other.vx_m_s, vehicle.vy_m_s - other.vy_m_s
    features.closing_speed = compress_value(rotate_vector(vx, vy, *axis)[0] / 4)
    slow_probability = 1 - _describe_member(features.vehicle, first, mirror, frame)
    slow_probability *= 1 - _describe_member(features.other, second, mirror, frame)
    eligibility = (1 - slow_probability) * vehicle.existence * other.existence
    pair.baseline = eligibility * overlap
    features.baseline_log_odds = compute_log_odds(pair.baseline)
    features.imminent_log_odds = compute_log_odds(eligibility * imminent_overlap)
