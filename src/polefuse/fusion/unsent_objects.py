"""Finds detected objects that are unconfirmed or lost because no grant has held their token."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import SCORED_RADIUS_M
from polefuse.fusion.first_steps import MAX_INTERVAL_FRAMES, MIN_STEP_M
from polefuse.fusion.misses import RECENT_FRAMES
from polefuse.fusion.slots import LIKELY_LOG_ODDS, Record, count_frames
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

# Summed over both axes. About a fifth of such objects are over 2 m off.
_MAX_POSITION_VARIANCE_M2: Final = 2.0


@internal_kernel
def _is_published(slot: Record) -> bool:
    return bool(slot.is_active and slot.estimate.score >= 0.5)


@internal_kernel
def _is_awaiting_token(slot: Record, frame: int) -> bool:
    """Return whether a summary has reported the slot since its last token, which is overdue."""
    token_age = count_frames(slot.update_frame, frame)
    is_reported = count_frames(slot.alive_frame, frame) < min(token_age, RECENT_FRAMES)
    is_relevant = slot.mean_log_odds > LIKELY_LOG_ODDS and slot.centre_distance_m <= SCORED_RADIUS_M
    is_relevant &= max(slot.contradictions, slot.missed_detections) < 1  # no pole denies it
    return bool(slot.is_active and is_relevant and is_reported and token_age >= MAX_INTERVAL_FRAMES)


@internal_kernel
def _is_unlocated(slot: Record, frame: int) -> bool:
    """Return whether a pole still reports a slot whose position is unknown for lack of a token."""
    variance_m2 = slot.estimate.along_sigma_m**2 + slot.estimate.across_sigma_m**2
    return bool(variance_m2 > _MAX_POSITION_VARIANCE_M2 and _is_awaiting_token(slot, frame))


@kernel
def mark_unsent_objects(reference: Reference, is_incomplete: NDArray[np.bool_]) -> None:
    """Set is_incomplete for each intersection with such an object, unless it is a duplicate."""
    table = reference.value.table
    counters = table.counters[0]
    slots = table.slots[: counters.slot_limit]
    for slot in slots:
        if _is_published(slot) and _is_unlocated(slot, counters.frame):
            is_incomplete[slot.intersection_row] = True
        if _is_awaiting_token(slot, counters.frame) and not _is_published(slot):
            is_missing = True
            for other in slots:
                x_m = other.estimate.x_m - slot.estimate.x_m
                y_m = other.estimate.y_m - slot.estimate.y_m
                is_missing &= not (_is_published(other) and x_m**2 + y_m**2 < MIN_STEP_M**2)
            is_incomplete[slot.intersection_row] |= is_missing
