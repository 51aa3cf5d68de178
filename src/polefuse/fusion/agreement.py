"""Decides whether detections with scores below 0.5 report a road user.

One sensor's errors persist, so its repetitions prove nothing: a reflection is as steady as a car.
Several sensors that each report the slot in most of their images are independent evidence.
"""

from typing import Final

from polefuse.fusion.links import MAX_SILENT_LINK_FRAMES, compute_image_balance, get_link
from polefuse.fusion.slots import SlotTable, count_frames
from polefuse.jit import internal_kernel

_MIN_SENSOR_COUNT: Final = 2
# The least image_balance of each link that agrees, and of all of them together.
_MIN_LINK_BALANCE: Final = 2.0
_MIN_TOTAL_BALANCE: Final = 8.0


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
        # One sensor alone can saturate image_balance, so a second one needs joint_balance.
        count = (balance >= _MIN_LINK_BALANCE) * (1 + (link.joint_balance >= _MIN_LINK_BALANCE))
        sensor_count += count
        total_log_odds += count * link.mean_log_odds
    is_agreed = sensor_count >= _MIN_SENSOR_COUNT and total_balance >= _MIN_TOTAL_BALANCE
    return is_agreed, total_log_odds / max(sensor_count, 1)
