"""Decides whether detections with scores below 0.5 report a road user.

One sensor's errors persist, so its repetitions prove nothing: a reflection is as steady as a car.
Several sensors that each report the slot in most of their images are independent evidence.
"""

from typing import Final

from polefuse.fusion.links import (
    MAX_SILENT_LINK_FRAMES,
    compute_image_balance,
    get_link,
    get_track_row,
)
from polefuse.fusion.slots import SENSORS_PER_POLE, Record, SlotTable, count_frames
from polefuse.jit import internal_kernel

_MIN_SENSOR_COUNT: Final = 2
# The least image_balance of each link that agrees, and of all of them together.
_MIN_LINK_BALANCE: Final = 2.0
_MIN_TOTAL_BALANCE: Final = 8.0
_MAX_SENSOR_LAG_FRAMES: Final = 10  # of a sensor's newest token, behind its pole's


@internal_kernel
def measure_agreement(table: SlotTable, slot_index: int) -> tuple[bool, float]:
    """Return whether several sensors steadily report the slot, and their mean log-odds."""
    sensor_count, total_balance, total_log_odds = 0, 0.0, 0.0
    for link_index in range(table.slots[slot_index].link_count):
        link = get_link(table.links, slot_index, link_index)
        if count_frames(link.alive_frame, table.counters[0].frame) > MAX_SILENT_LINK_FRAMES:
            continue
        balance = compute_image_balance(link)
        total_balance += balance
        for sensor_index in range(SENSORS_PER_POLE * (balance >= _MIN_LINK_BALANCE)):
            track: Record = table.sensor_tracks[get_track_row(slot_index, link_index, sensor_index)]
            if count_frames(track.frame, link.frame) <= _MAX_SENSOR_LAG_FRAMES:
                sensor_count, total_log_odds = sensor_count + 1, total_log_odds + link.mean_log_odds
    is_agreed = sensor_count >= _MIN_SENSOR_COUNT and total_balance >= _MIN_TOTAL_BALANCE
    return is_agreed, total_log_odds / max(sensor_count, 1)
