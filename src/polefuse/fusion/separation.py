"""Separates a pedestrian from an adjacent road user of another class, if no sensor sees both.

One detection cannot tell them from one mislabelled road user. The mean positions of the detections
with either label can: two bodies have a minimum spacing.
"""

import math
from typing import Final

from polefuse.constants import CYCLIST, PEDESTRIAN
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.links import MAX_LINK_AGE, find_link, get_link
from polefuse.fusion.slots import ENTRY, NO_LINK, VX, VY, Record, SlotTable, X, Y, count_frames
from polefuse.jit import internal_kernel

# The minimum distance of a pedestrian's centre from that of a cyclist and of a motor vehicle.
_CYCLIST_SPACING_M: Final = 0.4
VEHICLE_SPACING_M: Final = 1.0
# Calibration does not align the sensors of one pole, so this much adds to their spacing.
_SENSOR_BIAS_M: Final = 0.4
LABEL_MEMORY_FRAMES: Final = 15
_TIMING_ERROR_S: Final = 0.15  # between poles; the travel in this time adds to the spacing
_STANDARD_ERROR_COUNT: Final = 3.0
# Above this speed, only the offset across the motion counts, and bodies keep a wider spacing.
_MAX_WALKING_SPEED_M_S: Final = 2.5
_RUNNING_SPACING_M: Final = 0.7
# Below this speed, a separation needs no spacing to last: calibration matches the two road users
# with each other, and so moves their detections together while they wait.
_MAX_WAITING_SPEED_M_S: Final = 0.7
_HOLD_STANDARD_ERROR_COUNT: Final = 2.0  # for two slots that were apart
_MIN_TOKEN_COUNT: Final = 3
_MAX_TOKEN_COUNT: Final = 20  # beyond it, a link's mean is a moving average


@internal_kernel
def _is_recent(table: SlotTable, frame: int) -> bool:
    return bool(count_frames(frame, table.counters[0].frame) <= LABEL_MEMORY_FRAMES)


@internal_kernel
def has_stable_label(table: SlotTable, link: Record) -> bool:
    is_current = _is_recent(table, link.frame) and not _is_recent(table, link.relabel_frame)
    return bool(is_current and link.label_count >= _MIN_TOKEN_COUNT)


@internal_kernel
def _pool_links(
    table: SlotTable, slot_index: int, is_pedestrian: bool
) -> tuple[complex, float, float]:
    """Pool the slot's links whose stable label matches is_pedestrian.

    Return their mean position, its variance, which is infinite without a link, and their spacing.
    """
    slot, spacing_m = table.slots[slot_index], _CYCLIST_SPACING_M
    count, total_m, total_m2 = 0, 0j, 0.0
    for link_index in range(slot.link_count):
        link = get_link(table.links, slot_index, link_index)
        if (link.label_index == PEDESTRIAN) == is_pedestrian and has_stable_label(table, link):
            count += link.label_count
            total_m += link.label_count * link.mean_residual_m
            total_m2 += link.label_count * link.mean_square_residual_m2
            if not is_pedestrian and link.label_index != CYCLIST:
                spacing_m = VEHICLE_SPACING_M
    if count == 0:
        return 0j, math.inf, spacing_m
    mean_m = total_m * (1 / count)
    variance_m2 = (total_m2 / count - abs(mean_m) ** 2) / (count - 1)
    return complex(slot.state[X], slot.state[Y]) + mean_m, variance_m2, spacing_m


@internal_kernel
def sum_variances(slot: Record, first: int) -> float:
    """Return the summed variance of both axes of the position (X) or the velocity (VX)."""
    covariance = slot.covariance
    return float(covariance[ENTRY[first, first]] + covariance[ENTRY[first + 1, first + 1]])


@internal_kernel
def _exceeds_spacing(
    table: SlotTable, pedestrian_index: int, other_index: int, was_apart: bool
) -> bool:
    """Compare the pedestrian labels of one slot with the other labels of the same or another."""
    pedestrian_m, variance_m2, _ = _pool_links(table, pedestrian_index, True)
    other_m, other_variance_m2, spacing_m = _pool_links(table, other_index, False)
    variance_m2 += other_variance_m2
    pedestrian, other = table.slots[pedestrian_index], table.slots[other_index]
    is_better = sum_variances(pedestrian, VX) < sum_variances(other, VX)
    state = table.slots[pedestrian_index if is_better else other_index].state
    speed_m_s = math.hypot(state[VX], state[VY])
    offset_m2 = abs(pedestrian_m - other_m) ** 2
    limit_m2 = spacing_m**2 + (_TIMING_ERROR_S * speed_m_s) ** 2
    if speed_m_s > _MAX_WALKING_SPEED_M_S:
        across_m = ((pedestrian_m - other_m) * complex(state[VX], -state[VY])).imag / speed_m_s
        offset_m2, limit_m2 = across_m**2, max(spacing_m, _RUNNING_SPACING_M * (not was_apart)) ** 2
    is_waiting = speed_m_s < _MAX_WAITING_SPEED_M_S
    if pedestrian_index != other_index and not (was_apart or is_waiting):
        # Each mean includes the error of its own slot's track.
        limit_m2 += sum_variances(pedestrian, X) + sum_variances(other, X)
    if not was_apart or variance_m2 == math.inf:
        limit_m2 += _STANDARD_ERROR_COUNT**2 * variance_m2
    else:
        limit_m2 = (not is_waiting) * limit_m2 + _HOLD_STANDARD_ERROR_COUNT**2 * variance_m2
    return bool(offset_m2 > limit_m2)


@internal_kernel
def _record_sensor_label(
    link: Record, token: Record, label_index: int, residual_m: complex
) -> None:
    index = token.sensor_index
    count = link.sensor_label_counts[index] * (link.sensor_labels[index] == label_index)
    count = min(count + 1, _MAX_TOKEN_COUNT)
    link.sensor_labels[index], link.sensor_label_counts[index] = label_index, count
    link.sensor_residuals_m[index] += (residual_m - link.sensor_residuals_m[index]) * (1 / count)
    link.sensor_variances_m2[index] = token.scatter_m2 / count


@internal_kernel
def _has_disjoint_sensors(link: Record, slot: Record) -> bool:
    """Return whether one sensor of the link's pole reports a pedestrian, and the other a cyclist.

    A motor vehicle's label proves nothing: a radar without a classifier gives it to everything.
    """
    labels, counts = link.sensor_labels, link.sensor_label_counts
    has_both = min(labels[0], labels[1]) == CYCLIST and max(labels[0], labels[1]) == PEDESTRIAN
    limit_m2 = (_CYCLIST_SPACING_M + _SENSOR_BIAS_M) ** 2
    limit_m2 += _TIMING_ERROR_S**2 * (slot.state[VX] ** 2 + slot.state[VY] ** 2)
    variance_m2 = link.sensor_variances_m2[0] + link.sensor_variances_m2[1]
    offset_m = abs(link.sensor_residuals_m[0] - link.sensor_residuals_m[1])
    is_apart = offset_m**2 > limit_m2 + _STANDARD_ERROR_COUNT**2 * variance_m2
    return bool(has_both and is_apart and min(counts[0], counts[1]) >= _MIN_TOKEN_COUNT)


@internal_kernel
def record_label(link: Record, slot: Record, token: Record, label_index: int) -> None:
    """Add token to the link's mean residual, which restarts when label_index changes."""
    if link.label_count and (label_index == PEDESTRIAN) != (link.label_index == PEDESTRIAN):
        link.label_count, link.relabel_frame = 0, link.frame
    link.label_index, link.label_count = label_index, min(link.label_count + 1, _MAX_TOKEN_COUNT)
    x_m, y_m = predict_position(slot, token)
    residual_m, gain = complex(token.x_m - x_m, token.y_m - y_m), 1 / link.label_count
    link.mean_residual_m += gain * (residual_m - link.mean_residual_m)
    link.mean_square_residual_m2 += gain * (abs(residual_m) ** 2 - link.mean_square_residual_m2)
    _record_sensor_label(link, token, label_index, residual_m)
    if slot.birth_frame == link.frame:
        link.label_count = 0  # until its first estimate, the slot lies at one pole's token


@internal_kernel
def check_split(table: SlotTable, slot_index: int, link: Record) -> None:
    """Split off a link with another label than its slot's, if it reports another road user."""
    if _has_disjoint_sensors(link, table.slots[slot_index]):
        link.split_frame, link.label_count = link.frame, 0
        link.relabel_frame = link.frame - MAX_LINK_AGE  # neither sensor has changed its label
        link.sensor_label_counts[0] = link.sensor_label_counts[1] = 0
    elif has_stable_label(table, link) and _exceeds_spacing(table, slot_index, slot_index, False):
        link.split_frame, link.label_count = link.frame, 0


@internal_kernel
def is_split_off(table: SlotTable, slot_index: int, pole_row: int) -> bool:
    """Return whether the pole has been found to report a neighbour of the slot instead."""
    link_index = find_link(table.slots[slot_index], pole_row)
    if link_index == NO_LINK:
        return False
    return _is_recent(table, get_link(table.links, slot_index, link_index).split_frame)


@internal_kernel
def has_split_pole(table: SlotTable, slot_index: int, other_index: int) -> bool:
    """Return whether a pole of the slot is split off slot other_index."""
    slot, has_pole = table.slots[slot_index], False
    for link_index in range(slot.link_count):
        has_pole |= is_split_off(table, other_index, slot.link_pole_rows[link_index])
    return has_pole


@internal_kernel
def _was_apart(table: SlotTable, slot_index: int) -> bool:
    """Return whether update_separation has recently found the slot apart from a neighbour."""
    was_apart = False
    for link_index in range(table.slots[slot_index].link_count):
        was_apart |= _is_recent(table, get_link(table.links, slot_index, link_index).apart_frame)
    return was_apart


@internal_kernel
def are_separated(table: SlotTable, index: int, older_index: int) -> bool:
    """Return whether the mean positions have recently shown that two slots are two road users."""
    were_apart = _was_apart(table, index) and _was_apart(table, older_index)
    return were_apart or has_split_pole(table, index, older_index)


@internal_kernel
def _record_separation(
    table: SlotTable, slot_index: int, other_index: int, is_pedestrian: bool
) -> None:
    """Mark the slot's links, and split off those whose pole reports only slot other_index."""
    slot, frame = table.slots[slot_index], table.counters[0].frame
    for link_index in range(slot.link_count):
        link = get_link(table.links, slot_index, link_index)
        link.apart_frame = frame
        other_link_index = find_link(table.slots[other_index], slot.link_pole_rows[link_index])
        if other_link_index != NO_LINK and (link.label_index == PEDESTRIAN) != is_pedestrian:
            sees_both = get_link(table.links, other_index, other_link_index).frame == link.frame
            if not (sees_both or _is_recent(table, link.relabel_frame)):
                link.split_frame = frame


@internal_kernel
def update_separation(table: SlotTable, pedestrian_index: int, other_index: int) -> bool:
    """Return whether the poles report two slots as two road users, and record it in their links."""
    was_apart = _was_apart(table, pedestrian_index) and _was_apart(table, other_index)
    for index, old_index in ((pedestrian_index, other_index), (other_index, pedestrian_index)):
        if has_split_pole(table, index, old_index):
            was_apart = True
            if _pool_links(table, index, index == pedestrian_index)[1] == math.inf:
                return True  # the new slot has too few tokens to refute the split
    if not _exceeds_spacing(table, pedestrian_index, other_index, was_apart):
        return False
    _record_separation(table, pedestrian_index, other_index, True)
    _record_separation(table, other_index, pedestrian_index, False)
    return True
