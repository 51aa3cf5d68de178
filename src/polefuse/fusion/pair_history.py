"""The record of a pair of slots, and what it inherits from the previous frame."""

from typing import Final

import numpy as np

from polefuse.fusion.slots import RecordArray
from polefuse.jit import internal_kernel
from polefuse.results.tables import HazardTable

HISTORY_LENGTH: Final = 4
# Older pairs are forgotten, and their alarms end.
MAX_HISTORY_GAP_FRAMES: Final = 5

PAIR_DTYPE: Final = np.dtype(
    [
        *((name, np.int32) for name in ("intersection_row", "vehicle_index", "other_index")),
        ("is_kept", np.int32),
        ("proximity", np.float32),  # in [0, 1], closeness to being a hazard
        *((name, np.int32) for name in ("vehicle_id", "other_id", "is_alarm")),
        ("time_to_collision_s", np.float32),
        # The probabilities of the pair network's outputs.
        *((name, np.float32) for name in ("score", "forecast", "imminence", "conflict")),
        ("published_score", np.float32),  # differs from score only with detections
        # The probability of a hazard from the geometry alone: now, and in the preceding frames.
        ("baseline", np.float32),
        ("history", np.float32, HISTORY_LENGTH),
        *((name, np.float32) for name in ("previous_score", "previous_imminence")),
        # The vehicle's other pairs in the previous frame, and the sum of their baselines.
        *((name, np.float32) for name in ("sibling_count", "sibling_baseline")),
    ]
)


def convert_to_pairs(hazards: HazardTable) -> RecordArray:
    """Return published hazards as the previous pairs of inherit_history."""
    pairs = np.zeros(len(hazards.scores), PAIR_DTYPE)
    pairs["intersection_row"] = np.arange(len(hazards.offsets) - 1).repeat(np.diff(hazards.offsets))
    pairs["vehicle_id"], pairs["other_id"] = hazards.object_ids.T
    pairs["is_kept"], pairs["is_alarm"] = True, hazards.is_alarm
    pairs["score"] = pairs["baseline"] = pairs["history"].T[:] = hazards.scores
    pairs["imminence"] = hazards.scores
    return pairs


@internal_kernel
def inherit_history(slots: RecordArray, previous: RecordArray, pairs: RecordArray) -> None:
    """Fill the fields of pairs that describe the past. Both arrays are in intersection order."""
    start = 0
    for pair in pairs:
        pair.vehicle_id = slots[pair.vehicle_index].object_id
        pair.other_id = slots[pair.other_index].object_id
        row, vehicle_id, other_id = pair.intersection_row, pair.vehicle_id, pair.other_id
        pair.is_alarm = pair.previous_score = pair.previous_imminence = 0
        pair.sibling_count = pair.sibling_baseline = 0
        for age in range(HISTORY_LENGTH):
            pair.history[age] = 0
        while start < len(previous) and previous[start].intersection_row < row:
            start += 1
        for old in previous[start:]:
            if old.intersection_row != row:
                break
            ids = old.vehicle_id, old.other_id
            if ids == (vehicle_id, other_id) or ids[::-1] == (vehicle_id, other_id):
                pair.is_alarm, pair.previous_score = old.is_alarm, old.score
                pair.history[0], pair.previous_imminence = old.baseline, old.imminence
                for age in range(1, HISTORY_LENGTH):
                    pair.history[age] = old.history[age - 1]
            elif old.vehicle_id == vehicle_id:
                pair.sibling_count += old.is_kept
                pair.sibling_baseline += old.baseline
