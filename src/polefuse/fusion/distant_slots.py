"""Judges the slots that only a longer range_m publishes.

The slot network was fitted near the poles, where a real object has several sensors and an error
under 2 m. It doubts a vehicle that one radar follows from 150 m, although clutter does not move.
journal/range.md has the measurements.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import PEDESTRIAN, SCORED_RADIUS_M
from polefuse.fusion.slots import VX, VY, Record, SlotTable, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.vectors import Mask

# From the nearest centre. Between these distances, this score gradually replaces the network's.
_BLEND_RANGE_M: Final = (48.0, 60.0)
# A slot that has had tokens and moved for this many frames exists with a probability of 0.5.
_CONFIRMATION_FRAMES: Final = 6.0
_LOG_ODDS_PER_FRAME: Final = 0.7
_MAX_LOG_ODDS: Final = 3.5
# Per frame without a report. A standing vehicle is often hidden, and radar misses half of them.
_MOVING_SILENCE_WEIGHT: Final = 0.25
_RESTING_SILENCE_WEIGHT: Final = 0.1
# Two slots of one vehicle differ by less than this, and one ends before it has this many frames.
_MAX_DUPLICATE_SPEED_M_S: Final = 4.0
_MAX_DUPLICATE_FRAMES: Final = 10


@internal_kernel
def are_distinct_vehicles(slot: Record, other: Record) -> Mask:
    """Return whether a distant slot's box overlaps that of other only by a position error.

    There, a bearing error exceeds the width of a lane, also between opposite directions.
    """
    is_distant = slot.centre_distance_m == SCORED_RADIUS_M  # see distant_areas.reduce_distance
    speed_m2_s2 = (slot.state[VX] - other.state[VX]) ** 2 + (slot.state[VY] - other.state[VY]) ** 2
    is_established = count_frames(slot.birth_frame, slot.update_frame) > _MAX_DUPLICATE_FRAMES
    is_established &= count_frames(slot.update_frame, other.update_frame) < _MAX_DUPLICATE_FRAMES
    return is_distant & ((speed_m2_s2 > _MAX_DUPLICATE_SPEED_M_S**2) | is_established)


@internal_kernel
def score_distant_slots(table: SlotTable, centres_xy_m: NDArray[np.float32]) -> None:
    """Raise the existence of distant slots that have moved, and make it their score."""
    counters, (near_m, far_m) = table.counters[0], _BLEND_RANGE_M
    is_needed = len(table.distant_areas) and not table.parameters[0].reads_detections
    for slot in table.slots[: counters.slot_limit if is_needed else 0]:
        estimate, row = slot.estimate, slot.intersection_row
        x_m, y_m = estimate.x_m - centres_xy_m[0, row], estimate.y_m - centres_xy_m[1, row]
        weight = min((math.sqrt(x_m * x_m + y_m * y_m) - near_m) / (far_m - near_m), 1.0)
        if not slot.is_active or weight <= 0:
            continue
        frames = min(slot.moving_frames, count_frames(slot.birth_frame, slot.update_frame))
        log_odds = _LOG_ODDS_PER_FRAME * (frames - _CONFIRMATION_FRAMES)
        log_odds = _MAX_LOG_ODDS if slot.seed_score > 0.5 else min(log_odds, _MAX_LOG_ODDS)
        is_resting = estimate.rest_probability > 0.5
        silence_weight = _RESTING_SILENCE_WEIGHT if is_resting else _MOVING_SILENCE_WEIGHT
        log_odds -= silence_weight * count_frames(slot.alive_frame, counters.frame)
        estimate.existence = max(estimate.existence, weight / (1 + math.exp(-log_odds)))
        score = weight * estimate.existence * (1 - estimate.class_probabilities[PEDESTRIAN])
        estimate.score = max(estimate.score, score)
