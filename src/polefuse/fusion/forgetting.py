"""Removes what a pole contributed before calibration found its tokens misplaced."""

from typing import Final

from polefuse.fusion.links import find_link, remove_link
from polefuse.fusion.slots import MAX_LINKS, NO_LINK, SlotTable, count_frames
from polefuse.jit import internal_kernel

_MAX_SUPPORT_AGE_FRAMES: Final = 10


@internal_kernel
def forget_pole(table: SlotTable, pole_row: int, kept_intersection_row: int) -> None:
    """Remove a pole's links, and those of its slots that no other pole has seen recently.

    Slots at kept_intersection_row, which may be -1, are not affected.
    """
    counters = table.counters[0]
    for index in range(counters.slot_limit):
        slot, links = table.slots[index], table.links[index * MAX_LINKS :]
        link_index = find_link(slot, pole_row)
        if (
            slot.is_active
            and link_index != NO_LINK
            and slot.intersection_row != kept_intersection_row
        ):
            remove_link(table, index, link_index)
            slot.is_active = False
            for link in links[: slot.link_count]:
                age = count_frames(link.alive_frame, counters.frame)
                slot.is_active |= age <= _MAX_SUPPORT_AGE_FRAMES
