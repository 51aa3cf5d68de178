"""Joins the first two sightings of a vehicle, however far it has moved between two images.

A new slot has no velocity, so its predicted position is spread too thinly to win a token against a
birth. Without this rule, a fast vehicle or a slow camera leaves a trail of standing slots.
"""

from typing import Final

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.geometry import rotate_vector
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.links import find_link, get_link
from polefuse.fusion.slots import (
    ENTRY,
    LIKELY_LOG_ODDS,
    NO_LINK,
    VX,
    VY,
    Record,
    SlotTable,
    count_frames,
)
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.vectors import Value

_MIN_UNKNOWN_M2_S2: Final = 20.0  # the trace of the velocity's covariance
MAX_SPEED_M_S: Final = 45.0
MAX_INTERVAL_FRAMES: Final = 7
# Two sightings at a shorter distance may show one standing vehicle, and are left to the filter.
MIN_STEP_M: Final = 2.0
# The odds for one class at a low speed. They halve at _TYPICAL_SPEED_M_S.
_STEP_ODDS: Final = 3.0
_TYPICAL_SPEED_M_S: Final = 30.0
_MAX_SPEED_ERROR_M_S: Final = 6.0
# The step may deviate from a measured heading by this much, plus this share of its length.
_MAX_ACROSS_M: Final = 1.0
_MAX_ACROSS_SHARE: Final = 0.5


@internal_kernel
def lacks_velocity(slot: Record | Block) -> Value:
    """Return whether the slot is probably real, and its tokens have not shown its velocity yet."""
    variance = slot.covariance[ENTRY[VX, VX]] + slot.covariance[ENTRY[VY, VY]]
    return (variance > _MIN_UNKNOWN_M2_S2) & (slot.mean_log_odds > LIKELY_LOG_ODDS)


@internal_kernel
def is_speed_plausible(token: Record, vx_m_s: float, vy_m_s: float) -> bool:
    """Return whether the token has no radial speed, or one that agrees with a step's velocity."""
    error_m_s = abs(vx_m_s * token.unit_x + vy_m_s * token.unit_y - token.radial_speed_m_s)
    limit_m_s = _MAX_SPEED_ERROR_M_S + (vx_m_s * vx_m_s + vy_m_s * vy_m_s) ** 0.5 / 4
    return bool(token.speed_variance >= MAX_VARIANCE or error_m_s < limit_m_s)


@internal_kernel
def has_unsent_sighting(table: SlotTable, pole: Record, slot_index: int, token: Record) -> bool:
    """Return whether token is a step away from the slot, whose own candidate pole has not sent.

    Two detections of one image are two road users. Feature tokens of one object can be further
    apart, so they count only for a slot that lacks a velocity.
    """
    slot, unsent_mask = table.slots[slot_index], pole.alive_mask & ~pole.sent_mask
    if not (unsent_mask and (table.parameters[0].reads_detections > 0 or lacks_velocity(slot))):
        return False
    link_index, (x_m, y_m) = find_link(slot, token.pole_row), predict_position(slot, token)
    is_step = (token.x_m - x_m) ** 2 + (token.y_m - y_m) ** 2 >= MIN_STEP_M**2
    if link_index == NO_LINK or not is_step:  # The link is seldom in the cache, so it is read last.
        return False
    link = get_link(table.links, slot_index, link_index)
    return bool(unsent_mask >> link.token_index & 1 & link.sensor_mask >> token.sensor_index)


@internal_kernel
def compute_step_odds(table: SlotTable, slot_index: int, token: Record) -> float:
    """Return the odds against a birth that token is its pole's next sighting of the slot."""
    slot, link_index = table.slots[slot_index], find_link(table.slots[slot_index], token.pole_row)
    if link_index == NO_LINK or token.objectness + table.parameters[0].object_log_odds < 0:
        return 0.0
    link = get_link(table.links, slot_index, link_index)
    frame_count = count_frames(link.frame, table.counters[0].frame)
    # A pole that has missed the candidate has had an image in between. One that still has it,
    # for example during the images of a faster sensor, sends it under the same index.
    is_other_candidate = link.alive_frame != link.frame and token.index != link.token_index
    if is_other_candidate or link.missed_frames >= 1:
        return 0.0
    interval_s = (frame_count + 0.5) * FRAME_PERIOD_S
    x_m, y_m = token.x_m - slot.birth_xy_m[0], token.y_m - slot.birth_xy_m[1]
    speed_m_s = (x_m * x_m + y_m * y_m) ** 0.5 / interval_s
    is_possible = speed_m_s < MAX_SPEED_M_S and frame_count <= MAX_INTERVAL_FRAMES
    is_possible &= is_speed_plausible(token, x_m / interval_s, y_m / interval_s)
    if token.heading_variance < MAX_VARIANCE:
        along_m, across_m = rotate_vector(x_m, y_m, slot.cosine, -slot.sine)
        is_possible &= abs(across_m) < _MAX_ACROSS_M + _MAX_ACROSS_SHARE * abs(along_m)
    class_ratio = 0.0
    for index in range(CLASS_COUNT):
        share = slot.estimate.class_probabilities[index] * (index != PEDESTRIAN)
        class_ratio += share * token.class_ratios[index]
    return float(
        is_possible * class_ratio * _STEP_ODDS / (1 + (speed_m_s / _TYPICAL_SPEED_M_S) ** 2)
    )
