"""The odds that a token belongs to a slot, against the birth of a new slot."""

import math
from typing import Final

from polefuse.constants import BUS, CAR, CLASS_COUNT, TRUCK
from polefuse.fusion.geometry import project_covariance, rotate_vector, wrap_angle, wrap_axis_angle
from polefuse.fusion.innovations import (
    predict_position,
    predict_radial_speed,
)
from polefuse.fusion.motion import MAX_USABLE_HEADING_VARIANCE, project_variance
from polefuse.fusion.slots import ENTRY, HEADING, VX, VY, Record, X, Y
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.vectors import Vector, select_lanes

# The density of a new candidate's radial speed at 0, per m/s, and the speed where it has halved.
_BIRTH_SPEED_DENSITY: Final = 0.25
_BIRTH_SPEED_SCALE_M_S: Final = 2.0
_REVERSED_HEADING_PROBABILITY: Final = 0.07


@internal_kernel
def _compute_line_density(error: Vector, variance: Vector) -> Vector:
    """Return a Student t density with 7 degrees of freedom."""
    return 0.385 / (math.sqrt(variance) * (1 + error * error / (7 * variance)) ** 4)


@internal_kernel
def _compare_heading(slot: Block, token: Block, parameters: Record) -> Vector:
    """Return the likelihood of the token's heading, relative to a birth."""
    turn_rad = wrap_angle(token.heading_rad - slot.state[HEADING])
    variance = token.heading_variance + slot.heading_variance
    density = _compute_line_density(wrap_axis_angle(turn_rad), variance)
    is_reversed = (abs(turn_rad) > math.pi / 2) ^ (slot.direction_evidence < 0)
    density *= select_lanes(is_reversed, _REVERSED_HEADING_PROBABILITY, 1.0)
    is_comparable = token.heading_variance < MAX_VARIANCE
    is_comparable &= slot.heading_variance <= MAX_USABLE_HEADING_VARIANCE
    ratio = parameters.heading_mismatch_ratio + 2 * math.pi * density
    return select_lanes(is_comparable, ratio, 1.0)


@internal_kernel
def _compare_speed(slot: Block, token: Block, parameters: Record) -> Vector:
    """Return the likelihood of the token's radial speed, relative to a birth."""
    unit_x, unit_y, speed_m_s = token.unit_x, token.unit_y, token.radial_speed_m_s
    # The line of sight is known only as well as the token's bearing.
    tangential = rotate_vector(slot.state[VX], slot.state[VY], unit_x, -unit_y)[1]
    across_m2 = project_covariance(token.xx_m2, token.xy_m2, token.yy_m2, -unit_y, unit_x)
    variance = token.speed_variance + across_m2 * (tangential / token.range_m) ** 2
    variance += project_variance(slot, VX, unit_x, unit_y)
    error = speed_m_s - predict_radial_speed(slot, unit_x, unit_y, token.age_s)
    birth_density = _BIRTH_SPEED_DENSITY / (1 + abs(speed_m_s) / _BIRTH_SPEED_SCALE_M_S)
    ratio = parameters.speed_mismatch_ratio + _compute_line_density(error, variance) / birth_density
    return select_lanes(token.speed_variance < MAX_VARIANCE, ratio, 1.0)


@internal_kernel
def compute_pair_odds(slot: Block, token: Block, parameters: Record) -> Vector:
    """Return the odds that each token belongs to its lane's slot rather than to a new candidate.

    The position has a Student t density with 4 degrees of freedom, whose tails allow for outliers.
    """
    x_m, y_m = predict_position(slot, token)
    xx = token.xx_m2 + slot.covariance[ENTRY[X, X]] + slot.bias_variance_m2
    xy = token.xy_m2 + slot.covariance[ENTRY[X, Y]]
    yy = token.yy_m2 + slot.covariance[ENTRY[Y, Y]] + slot.bias_variance_m2
    inverse = 1 / abs(xx * yy - xy * xy)
    distance = abs(project_covariance(yy, -xy, xx, token.x_m - x_m, token.y_m - y_m)) * inverse
    odds = parameters.association_odds * (parameters.existence_floor + slot.estimate.existence)
    odds *= math.sqrt(inverse) / (2 * math.pi * (1 + distance / 4) ** 3)
    class_ratio = parameters.class_mismatch_ratio
    for index in range(CLASS_COUNT):
        class_ratio += slot.estimate.class_probabilities[index] * token.class_ratios[index]
    odds *= class_ratio * _compare_heading(slot, token, parameters)
    return odds * _compare_speed(slot, token, parameters)


@internal_kernel
def get_repeat_share(slot: Record, parameters: Record) -> float:
    """Return the odds of a second token of one sensor for slot, relative to the first."""
    probabilities = slot.estimate.class_probabilities
    long_probability = probabilities[TRUCK] + probabilities[BUS]
    share = parameters.long_vehicle_repeat_share * long_probability**2
    return float(share + parameters.car_repeat_share * probabilities[CAR])
