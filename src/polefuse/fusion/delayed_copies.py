"""Recognizes a pair of slots that may be one vehicle, seen by poles with different latencies.

Until calibration has found a latency, the late poles keep a second slot on the vehicle's own path.
That slot seems about to hit the first whenever the vehicle slows down. The slots are two vehicles
if a pole has seen both at once, or if the follower is faster than the leader can have been there.
"""

from typing import Final

from polefuse.fusion.links import find_link, get_link
from polefuse.fusion.pair_features import get_motor_probability, get_speed
from polefuse.fusion.slots import NO_LINK, Record, SlotTable, count_frames
from polefuse.jit import internal_kernel

_MAX_DELAY_S: Final = 2.5
_MIN_SPEED_M_S: Final = 1.0
_MAX_VIEW_AGE_FRAMES: Final = 10
# The offset across the path may be this much, plus this share of the offset along it.
_LATERAL_TOLERANCE_M: Final = 1.5
_LATERAL_SHARE: Final = 0.15
_SPEED_TOLERANCE_M_S: Final = 2.5  # for the errors of both speeds, and the decay of the peak
_MAX_DECELERATION_M_S2: Final = 6.0  # of the leader, before it was tracked
_MIN_OVERLAP_FRAMES: Final = 5


@internal_kernel
def _is_on_one_path(first_slot: Record, second_slot: Record) -> bool:
    """Return whether a constant acceleration joins two slots within _MAX_DELAY_S."""
    first, second = first_slot.estimate, second_slot.estimate
    x_m, y_m = second.x_m - first.x_m, second.y_m - first.y_m
    vx_m_s, vy_m_s = (first.vx_m_s + second.vx_m_s) / 2, (first.vy_m_s + second.vy_m_s) / 2
    speed_m_s = (vx_m_s**2 + vy_m_s**2 + 1e-6) ** 0.5
    lead_m = (x_m * vx_m_s + y_m * vy_m_s) / speed_m_s
    leader, along_m = second_slot if lead_m > 0 else first_slot, abs(lead_m)
    # An obstacle that has never moved has no past elsewhere, whichever poles see it.
    has_moved = get_speed(leader.estimate) > _MIN_SPEED_M_S or leader.travel_m > along_m
    across_m = abs(x_m * vy_m_s - y_m * vx_m_s) / speed_m_s
    is_in_line = across_m < _LATERAL_TOLERANCE_M + _LATERAL_SHARE * along_m
    limit_m2_s2 = (leader.peak_speed_m_s + _SPEED_TOLERANCE_M_S) ** 2
    birth_xy_m, estimate = leader.birth_xy_m, leader.estimate
    tracked_m = ((estimate.x_m - birth_xy_m[0]) ** 2 + (estimate.y_m - birth_xy_m[1]) ** 2) ** 0.5
    limit_m2_s2 += 2 * _MAX_DECELERATION_M_S2 * max(0.0, along_m - tracked_m)
    has_past_speed = get_speed(first if lead_m > 0 else second) ** 2 < limit_m2_s2
    return bool(has_moved and has_past_speed and is_in_line and along_m < _MAX_DELAY_S * speed_m_s)


@internal_kernel
def has_shared_view(
    table: SlotTable, first_index: int, second_index: int, counts_past: bool
) -> bool:
    """Return whether a pole has both slots in its newest view.

    With counts_past, it suffices that a pole once tracked both at the same time.
    """
    first, frame = table.slots[first_index], table.counters[0].frame
    for link_index in range(first.link_count):
        other_index = find_link(table.slots[second_index], first.link_pole_rows[link_index])
        if other_index == NO_LINK:
            continue
        link = get_link(table.links, first_index, link_index)
        other = get_link(table.links, second_index, other_index)
        start_age = min(
            count_frames(link.first_frame, frame), count_frames(other.first_frame, frame)
        )
        end_age = max(count_frames(link.frame, frame), count_frames(other.frame, frame))
        if counts_past and start_age - end_age >= _MIN_OVERLAP_FRAMES:
            return True
        # A summary keeps both links of a candidate alive after it has changed slots.
        is_shared = link.alive_frame == other.alive_frame and link.token_index != other.token_index
        if is_shared and count_frames(link.alive_frame, frame) <= _MAX_VIEW_AGE_FRAMES:
            return True
    return False


@internal_kernel
def may_be_delayed_copy(table: SlotTable, first_index: int, second_index: int) -> bool:
    """Return whether one of two slots may be the other's past."""
    first, second = table.slots[first_index], table.slots[second_index]
    is_motorized = get_motor_probability(first.estimate) > 0.5
    return (
        is_motorized == (get_motor_probability(second.estimate) > 0.5)
        and _is_on_one_path(first, second)
        and not has_shared_view(table, first_index, second_index, True)
    )
