"""A slot's links: the poles that see it, and what each of their sensors last measured."""

from typing import Final

import numpy as np

from polefuse.fusion.slots import (
    MAX_LINKS,
    NO_LINK,
    SENSORS_PER_POLE,
    Record,
    RecordArray,
    SlotTable,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import load_vector, prefetch_rows
from polefuse.simd.blocks import clear_record
from polefuse.simd.vectors import Value, find_lowest_bit, pack_mask

# Every use of a link treats this age like an infinite one.
MAX_LINK_AGE: Final = 1000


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
def get_track_row(slot_index: Value, link_index: Value, sensor_index: Value) -> Value:
    """Return the row of SlotTable.sensor_tracks for one sensor of one link."""
    return (slot_index * MAX_LINKS + link_index) * SENSORS_PER_POLE + sensor_index


@internal_kernel
def prefetch_links(links: RecordArray, slot_index: int) -> None:
    """Start loading a slot's links into the cache."""
    prefetch_rows(links, slot_index * MAX_LINKS, MAX_LINKS)


@internal_kernel
def record_sighting(link: Record, frame: int) -> None:
    """Record that a token or a summary shows the link's candidate in frame."""
    link.alive_frame, link.missed_frames = frame, 0.0


@internal_kernel
def record_sensor(link: Record, sensor_index: int, frame: int) -> None:
    """Record a sensor's token in frame."""
    link.sensor_mask = link.sensor_mask * (link.frame == frame) | 1 << sensor_index
    link.frame = frame


@internal_kernel
def add_link(table: SlotTable, slot_index: int, pole_row: int) -> int:
    """Link a slot to a pole, replacing the oldest link if all are in use. Return its index."""
    slot, frame = table.slots[slot_index], table.counters[0].frame
    link_index, largest_age = min(slot.link_count, MAX_LINKS - 1), -1
    for index in range(MAX_LINKS if slot.link_count == MAX_LINKS else 0):
        age = count_frames(get_link(table.links, slot_index, index).frame, frame)
        if age > largest_age:
            link_index, largest_age = index, age
    if largest_age == 0:
        return NO_LINK  # every link has a token in this frame
    slot.link_count = min(slot.link_count + 1, MAX_LINKS)
    slot.link_pole_rows[link_index] = pole_row
    link = get_link(table.links, slot_index, link_index)
    link.first_frame, link.modality_mask, link.sensor_mask = frame, 0, 0
    link.missed_frames = 0.0
    for sensor_index in range(SENSORS_PER_POLE):
        track: Record = table.sensor_tracks[get_track_row(slot_index, link_index, sensor_index)]
        clear_record(track)
        track.frame = frame - MAX_LINK_AGE
    return int(link_index)


@internal_kernel
def remove_link(table: SlotTable, slot_index: int, link_index: int) -> None:
    """Replace one link of a slot with its last link."""
    slot, tracks = table.slots[slot_index], table.sensor_tracks
    last_index = slot.link_count = slot.link_count - 1
    slot.link_pole_rows[link_index] = slot.link_pole_rows[last_index]
    table.links[slot_index * MAX_LINKS + link_index] = get_link(table.links, slot_index, last_index)
    for sensor_index in range(SENSORS_PER_POLE):
        last_track = tracks[get_track_row(slot_index, last_index, sensor_index)]
        tracks[get_track_row(slot_index, link_index, sensor_index)] = last_track


@internal_kernel
def count_shared_poles(table: SlotTable, first_index: int, second_index: int) -> int:
    """Return how many poles see both slots with one sensor, which proves them distinct."""
    first, frame, count = table.slots[first_index], table.counters[0].frame, 0
    for first_link in range(first.link_count):
        second_link = find_link(table.slots[second_index], first.link_pole_rows[first_link])
        link = get_link(table.links, first_index, first_link)
        if link.alive_frame == frame and second_link != NO_LINK:
            other = get_link(table.links, second_index, second_link)
            count += other.alive_frame == frame and link.sensor_mask & other.sensor_mask != 0
    return count
