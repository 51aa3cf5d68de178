"""The odds that a token belongs to a slot, against the birth of a new slot."""

import math
from typing import Final

from polefuse.constants import BUS, CAR, CLASS_COUNT, TRUCK
from polefuse.fusion.geometry import project_covariance, wrap_angle
from polefuse.fusion.links import MAX_LINK_AGE
from polefuse.fusion.motion import project_variance
from polefuse.fusion.slots import (
    ENTRY,
    HEADING,
    MAX_LINKS,
    NO_LINK,
    VX,
    VY,
    Record,
    RecordArray,
    SlotTable,
    count_frames,
)
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.fusion.update import compute_innovation_covariance, compute_position_innovation
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, load_fields, load_records
from polefuse.simd.vectors import Value, Vector, select_lanes

# The density of a new candidate's radial speed, per m/s.
_BIRTH_SPEED_DENSITY: Final = 0.25
# A car yields a second token at one pole this rarely, relative to a truck or bus.
_REPEATED_CAR_VIEW_RATIO: Final = 0.02
_UNCHANGED_SIGMAS: Final = 3.0
_NEGLIGIBLE_ODDS: Final = 0.05
_MIN_LONG_PROBABILITY: Final = 0.15


@internal_kernel
def _compute_plane_density(x: Value, y: Value, xx: Value, xy: Value, yy: Value) -> Value:
    """Return a Student t density with 6 degrees of freedom, whose tails allow for outliers."""
    determinant = xx * yy - xy * xy
    base = 1 + project_covariance(yy, -xy, xx, x, y) / (6 * determinant)
    return 1 / (2 * math.pi * math.sqrt(determinant) * base**4)


@internal_kernel
def _compute_line_density(error: Value, variance: Value) -> Value:
    """Return a Student t density with 7 degrees of freedom."""
    return 0.385 / (math.sqrt(variance) * (1 + error * error / (7 * variance)) ** 4)


@internal_kernel
def _compare_motion(slot: Record | Block, token: Record | Block, parameters: Record) -> Value:
    """Return the likelihood of the token's heading and radial speed, relative to a birth."""
    error = wrap_angle(token.heading_rad - slot.state[HEADING])
    variance = token.heading_variance + slot.covariance[ENTRY[HEADING, HEADING]]
    density = _compute_line_density(error, variance)
    has_heading = (token.heading_variance < MAX_VARIANCE) & (slot.has_heading > 0)
    heading_ratio = parameters.heading_mismatch_ratio + 2 * math.pi * density
    predicted = slot.state[VX] * token.unit_x + slot.state[VY] * token.unit_y
    variance = token.speed_variance + project_variance(slot, VX, token.unit_x, token.unit_y)
    density = _compute_line_density(token.radial_speed_m_s - predicted, variance)
    has_speed = token.speed_variance < MAX_VARIANCE
    speed_ratio = parameters.speed_mismatch_ratio + density / _BIRTH_SPEED_DENSITY
    return select_lanes(has_heading, heading_ratio, 1.0) * select_lanes(has_speed, speed_ratio, 1.0)


@internal_kernel
def compute_pair_odds(table: SlotTable, tokens: RecordArray, pair: Block) -> Vector:
    """Return the odds that each pair's token belongs to its slot rather than to a new candidate."""
    frame, parameters = table.counters[0].frame, table.parameters[0]
    token = load_fields(tokens, pair.token_row, "x_m", "class_ratios")
    slot = load_fields(table.slots, pair.slot_index, "estimate", "covariance")
    link = load_records(table.links, pair.slot_index * MAX_LINKS + max(pair.link_index, 0))
    is_linked = pair.link_index != NO_LINK
    age = select_lanes(is_linked, count_frames(link.frame, frame), MAX_LINK_AGE)
    innovation = compute_position_innovation(slot.state, link, token, age, parameters)
    xx, xy, yy = compute_innovation_covariance(slot.covariance, token, innovation)
    is_same_index = link.token_index == pair.token_index
    odds = select_lanes(is_same_index, parameters.same_index_odds, parameters.changed_index_odds)
    odds = select_lanes(is_linked, odds, parameters.new_pole_odds)
    odds *= parameters.existence_floor + slot.estimate.existence
    class_ratio = parameters.class_mismatch_ratio
    for index in range(CLASS_COUNT):
        class_ratio += slot.estimate.class_probabilities[index] * token.class_ratios[index]
    odds *= _compute_plane_density(innovation[0], innovation[1], xx, xy, yy) * class_ratio
    motion_ratio = _compare_motion(slot, token, parameters)
    return select_lanes(odds > _NEGLIGIBLE_ODDS, odds * motion_ratio, 0.0)


@internal_kernel
def get_repeat_share(slot: Record, parameters: Record) -> float:
    """Return the odds of a second token of one pole for slot, relative to the first."""
    probabilities = slot.estimate.class_probabilities
    long_probability = probabilities[TRUCK] + probabilities[BUS]
    return float(parameters.repeat_share * max(0.0, long_probability - _MIN_LONG_PROBABILITY))


@internal_kernel
def compute_repeated_view_odds(
    slot: Record, link: Record, token: Record, parameters: Record
) -> float:
    """Return the odds that token is a further part of the long vehicle that link describes."""
    class_ratio = 0.0
    for index in (CAR, TRUCK, BUS):
        share = _REPEATED_CAR_VIEW_RATIO if index == CAR else 1.0
        class_ratio += share * slot.estimate.class_probabilities[index] * token.class_ratios[index]
    extra_m2 = link.position_variance_m2 / 2 if link.modality_mask != token.modality_mask else 0.0
    xx, yy = token.xx_m2 + extra_m2, token.yy_m2 + extra_m2
    density = _compute_plane_density(
        token.x_m - link.x_m, token.y_m - link.y_m, xx, token.xy_m2, yy
    )
    odds: float = parameters.repeated_view_odds
    return float(odds * class_ratio * density * _compare_motion(slot, token, parameters))


@internal_kernel
def is_unchanged_view(link: Record, token: Record) -> bool:
    """Return whether token repeats the linked token's sensors and position, within its noise."""
    xx, xy, yy = token.xx_m2, token.xy_m2, token.yy_m2
    distance = project_covariance(yy, -xy, xx, token.x_m - link.x_m, token.y_m - link.y_m)
    is_near = distance < _UNCHANGED_SIGMAS**2 * (xx * yy - xy * xy)
    return bool(is_near & (link.modality_mask == token.modality_mask))
