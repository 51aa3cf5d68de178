"""Uploads in the place of hellos, for a sector whose hello_period is too short for its budget.

The bytes of a hello stay reserved, because its pole may reboot. But that pole sends either the
hello or an upload, so its own grant can use them.
"""

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan


def choose_slot_uploads(
    senders: Records,
    demands: Records,
    spare_bytes: NDArray[np.int64],
    min_bytes: int,
    budget_bytes: int,
) -> NDArray[np.int64]:
    """Return the byte limit that each pole gets for its hello slot, and deduct it from demands.

    If spare_bytes is below min_bytes, budget_bytes pays the difference, but only for the floor.
    """
    limits, rows = np.zeros_like(spare_bytes), senders["intersection_row"]
    poles = np.flatnonzero(spare_bytes * senders["is_trusted"] * senders["arrival_probability"])
    order = np.lexsort((-senders["overdue_frames"][poles], demands["granted_frame"][rows[poles]]))
    for pole in poles[order]:
        demand, added_bytes = demands[rows[pole]], max(min_bytes - spare_bytes[pole], 0)
        if added_bytes <= budget_bytes * (demand["missing_count"] > 0):
            limits[pole], budget_bytes = spare_bytes[pole] + added_bytes, budget_bytes - added_bytes
            demand["missing_count"] = max(demand["missing_count"] - 1, 0)
            demand["presence_value"] *= max(1 - senders[pole]["arrival_probability"], 0)
    return limits


def add_slot_uploads(
    plan: Plan, senders: Records, spare_bytes: NDArray[np.int64], limits: NDArray[np.int64]
) -> None:
    """Add limits to the byte limits of plan, and spare_bytes to those of its other senders."""
    senders["is_open"] |= limits > 0
    plan.replaces_hello[:] = senders["is_open"] & (spare_bytes > 0)
    plan.byte_limits[:] += plan.replaces_hello * np.maximum(limits, spare_bytes)
    plan.wildcard_counts[plan.replaces_hello] = TOKENS_PER_POLE
