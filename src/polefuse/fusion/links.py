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
# A pole reports a slot until it has missed it in this many images, or is silent for these frames.
_MAX_MISSED_IMAGES: Final = 2.5
MAX_SILENT_LINK_FRAMES: Final = 10
# Above this missed_share, three misses in a row are common, so a fourth is required.
_FREQUENT_MISS_SHARE: Final = 0.1
_MISSED_SHARE_GAIN: Final = 0.06  # per image
# image_balance rises while over two thirds of the pole's images contain the slot.
_MISSED_IMAGE_WEIGHT: Final = 2.0
_MAX_IMAGE_BALANCE: Final = 16.0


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
def compute_image_balance(link: Record) -> float:
    """Return the link's image_balance, including the misses since its alive_frame."""
    return float(link.image_balance - _MISSED_IMAGE_WEIGHT * link.missed_frames)


@internal_kernel
def record_sighting(link: Record, frame: int) -> None:
    """Record that a token or a summary shows the link's candidate in frame."""
    balance = compute_image_balance(link) + 1
    link.image_balance = min(max(balance, -_MAX_IMAGE_BALANCE), _MAX_IMAGE_BALANCE)
    missed_share = link.missed_share + _MISSED_SHARE_GAIN * link.missed_frames
    link.missed_share = missed_share / (1 + _MISSED_SHARE_GAIN * (link.missed_frames + 1))
    link.alive_frame, link.missed_frames = frame, 0.0


@internal_kernel
def record_sensor(link: Record, sensor_index: int, frame: int) -> None:
    """Record a sensor's token in frame.

    joint_balance rises while over two thirds of the link's frames have tokens of all sensors.
    """
    if link.frame != frame and link.sensor_mask:
        is_joint = link.sensor_mask == (1 << SENSORS_PER_POLE) - 1
        balance = link.joint_balance + (1.0 if is_joint else -_MISSED_IMAGE_WEIGHT)
        link.joint_balance = min(max(balance, -_MAX_IMAGE_BALANCE), _MAX_IMAGE_BALANCE)
        link.sensor_mask = 0
    link.sensor_mask |= 1 << sensor_index
    link.frame = frame


@internal_kernel
def has_lost_candidate(link: Record) -> bool:
    """Return whether the link's pole has missed its slot in too many images for chance."""
    is_unreliable = link.missed_share > _FREQUENT_MISS_SHARE
    return bool(link.missed_frames >= _MAX_MISSED_IMAGES + is_unreliable)


@internal_kernel
def is_reporting(link: Record, frame: int) -> bool:
    """Return whether the link's pole still reports its slot."""
    is_recent = count_frames(link.alive_frame, frame) <= MAX_SILENT_LINK_FRAMES
    return bool(is_recent and not has_lost_candidate(link))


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
    link.image_balance = link.joint_balance = link.mean_log_odds = 0.0
    link.missed_frames = link.missed_share = 0.0
    link.label_frame = link.relabel_frame = frame - MAX_LINK_AGE
    link.split_frame = link.apart_frame = frame - MAX_LINK_AGE
    link.label_count, link.mean_residual_m, link.mean_square_residual_m2 = 0, 0j, 0.0
    for sensor_index in range(SENSORS_PER_POLE):
        track: Record = table.sensor_tracks[get_track_row(slot_index, link_index, sensor_index)]
        clear_record(track)
        link.vote_balances[sensor_index] = link.sensor_label_counts[sensor_index] = 0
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
