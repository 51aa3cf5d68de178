"""Separates motor vehicles in adjacent lanes that share a slot, because no pole sees both.

Poles report different points of a long vehicle, so association accepts tokens from a whole lane
away. Across the vehicle's axis, however, the mean positions cannot differ by more than its width.
"""

import math
from typing import Final

from polefuse.constants import BUS
from polefuse.fusion.links import MAX_LINK_AGE, get_link, get_track_row
from polefuse.fusion.separation import has_stable_label, is_split_off
from polefuse.fusion.slots import GAUSSIAN_WIDTH, MODE_COUNT, SENSORS_PER_POLE, Record, SlotTable, X
from polefuse.jit import internal_kernel

MIN_LANE_WIDTH_M: Final = 2.75
_STANDARD_ERROR_COUNT: Final = 2.0
_AXIS_ERROR_RAD: Final = 0.25


@internal_kernel
def _reports_vehicle(table: SlotTable, link: Record) -> bool:
    return bool(link.label_index <= BUS and has_stable_label(table, link))


@internal_kernel
def _compute_mean_variance(link: Record) -> float:
    variance_m2 = link.mean_square_residual_m2 - abs(link.mean_residual_m) ** 2
    return float(max(variance_m2, 0.0) / (link.label_count - 1))


@internal_kernel
def _shift_slot(table: SlotTable, slot_index: int, shift_m: complex) -> None:
    """Move the slot without giving it a velocity, and forget its sensors' position errors."""
    slot = table.slots[slot_index]
    for axis, distance_m in enumerate((shift_m.real, shift_m.imag)):
        slot.state[X + axis] += distance_m
        slot.birth_xy_m[axis] += distance_m
        slot.trailing_xy_m[axis] += distance_m
        for mode in range(MODE_COUNT):
            table.modes[slot_index, mode * GAUSSIAN_WIDTH + X + axis] += distance_m
    for link_index in range(slot.link_count):
        get_link(table.links, slot_index, link_index).label_count = 0
        for sensor_index in range(SENSORS_PER_POLE):
            track: Record = table.sensor_tracks[get_track_row(slot_index, link_index, sensor_index)]
            track.frame = table.counters[0].frame - MAX_LINK_AGE
            track.range_bias_m = track.bearing_bias_m = 0.0


@internal_kernel
def check_lane(table: SlotTable, slot_index: int, link: Record) -> None:
    """Split off link if another pole reports the slot a lane away, and none in between."""
    slot, has_other_lane, shift_m = table.slots[slot_index], False, 0j
    if not (slot.has_axis and _reports_vehicle(table, link)):
        return
    for link_index in range(slot.link_count):
        if is_split_off(table, slot_index, slot.link_pole_rows[link_index]):
            return  # the other poles of that lane follow through association
        other = get_link(table.links, slot_index, link_index)
        if not _reports_vehicle(table, other):
            continue
        offset_m = (link.mean_residual_m - other.mean_residual_m) * complex(slot.cosine, -slot.sine)
        error_m = math.sqrt(_compute_mean_variance(link) + _compute_mean_variance(other))
        margin_m = _STANDARD_ERROR_COUNT * error_m + _AXIS_ERROR_RAD * abs(offset_m.real)
        if abs(offset_m.imag) > MIN_LANE_WIDTH_M + margin_m:
            has_other_lane, shift_m = True, other.mean_residual_m
        elif abs(offset_m.imag) > MIN_LANE_WIDTH_M / 3:
            return
    if has_other_lane:
        link.split_frame, link.label_count = link.frame, 0
        _shift_slot(table, slot_index, shift_m)
