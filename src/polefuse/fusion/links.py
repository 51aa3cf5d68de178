"""A slot's links: the newest token that each nearby pole contributed to it."""

from typing import Final

import numpy as np

from polefuse.fusion.slots import MAX_LINKS, NO_LINK, Record, RecordArray, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import load_vector, prefetch_rows
from polefuse.simd.blocks import clear_record
from polefuse.simd.vectors import find_lowest_bit, pack_mask

# Every use of a link treats this age like an infinite one.
MAX_LINK_AGE: Final = 100


@internal_kernel
def find_link(slot: Record, pole_row: int) -> int:
    """Return the index of the slot's link to pole_row, or NO_LINK."""
    index: int = find_lowest_bit(pack_mask(load_vector(slot.link_pole_rows, 0) == pole_row))
    return index if index < slot.link_count else NO_LINK


@internal_kernel
def get_link(links: RecordArray, slot_index: int, link_index: int) -> Record:
    """Return one link of one slot."""
    return links[np.uint64(slot_index * MAX_LINKS + link_index)]


@internal_kernel
def prefetch_links(links: RecordArray, slot_index: int) -> None:
    """Start loading a slot's links into the cache."""
    prefetch_rows(links, slot_index * MAX_LINKS, MAX_LINKS)


@internal_kernel
def add_link(slot: Record, slot_index: int, links: RecordArray, token: Record, frame: int) -> int:
    """Link slot to the token's pole, replacing the oldest link if all are in use."""
    link_index, largest_age = min(slot.link_count, MAX_LINKS - 1), -1
    for index in range(MAX_LINKS if slot.link_count == MAX_LINKS else 0):
        age = count_frames(get_link(links, slot_index, index).frame, frame)
        if age > largest_age:
            link_index, largest_age = index, age
    slot.link_count = min(slot.link_count + 1, MAX_LINKS)
    slot.link_pole_rows[link_index] = token.pole_row
    link = get_link(links, slot_index, link_index)
    clear_record(link)
    link.token_index = token.index
    link.frame = link.heading_frame = link.speed_frame = frame - MAX_LINK_AGE
    return int(link_index)
