"""Describes pairs of slots that may collide to the pair network."""

import math
from typing import Final

import numpy as np

from polefuse.constants import BUS, CAR, CLASS_COUNT, TRUCK
from polefuse.fusion.collision import compute_gaps, estimate_time_to_collision
from polefuse.fusion.geometry import (
    compress_value,
    compute_log_odds,
    compute_probability,
    normalize_vector,
    rotate_vector,
)
from polefuse.fusion.overlap import build_box
from polefuse.fusion.slots import AX, AY, YAW_RATE, Record, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.functions import compute_log
from polefuse.simd.vectors import Value, Vector, select_lanes

HAZARD_MIN_SPEED_M_S: Final = 2.0

# Columns of the pair network's output: a hazard in this frame, in one of FORECAST_FRAMES later,
# and in one of IMMINENT_FRAMES later.
PAIR_OUTPUT_COUNT: Final = 3
HAZARD_OUTPUT, FORECAST_OUTPUT, IMMINENT_OUTPUT = range(PAIR_OUTPUT_COUNT)
FORECAST_FRAMES: Final = range(3, 8)
IMMINENT_FRAMES: Final = range(3)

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
    *("heading_sigma", "age", "length_sigma"),
)
_MEMBER_FEATURE_DTYPE: Final = np.dtype(
    [*((name, np.float32) for name in _MEMBER_FEATURE_NAMES), ("classes", np.float32, CLASS_COUNT)]
)
# The vehicle is the faster motor vehicle. Offsets are along and across its velocity, mirrored to
# put the other member on its left, so left-hand and right-hand traffic give the same inputs.
_PAIR_FEATURE_NAMES: Final = (
    *("baseline_log_odds", "overlap_log_odds", "gap_mean", "gap_sigma", "gap_ratio"),
    *("gap_along", "gap_across", "gap_passing", "later_gap", "steered_gap", "time_to_collision"),
    *("offset_along", "offset_across", "heading_cosine", "heading_sine", "closing_speed"),
)
PAIR_FEATURE_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in _PAIR_FEATURE_NAMES),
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
    features.age = math.sqrt(min(count_frames(slot.birth_frame, frame), 16)) / 2 - 2
    features.staleness = math.sqrt(count_frames(slot.update_frame, frame)) / 2
    for index in range(CLASS_COUNT):
        features.classes[index] = estimate.class_probabilities[index]
    return get_motor_probability(estimate) * compute_probability(1.7 * speed_margin)


@internal_kernel
def describe_pairs(
    features: Block, first: Block, second: Block, overlap: Vector, frame: int
) -> None:
    """Complete features. overlap is the probability that the two boxes overlap."""
    vehicle, other = first.estimate, second.estimate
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
    probability = overlap * (1 - slow_probability) * vehicle.existence * other.existence
    features.baseline_log_odds = compute_log_odds(probability)
