"""Decides which hazards are alarms.

The rule's whole memory is the previous frame's published hazards, so a node that takes a sector
over continues it exactly.
"""

from typing import Final

from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel
from polefuse.results.tables import HazardTable

# An alarm starts at once if a hazard is this certain to exist now or within two frames.
_START_IMMINENCE: Final = 0.8
_START_SCORE: Final = 0.4
# It also starts if the score reaches this in two consecutive frames.
_REPEATED_SCORE: Final = 0.6
# Boxes that overlap without an earlier alarm are usually one object in two slots, and need more.
_OVERLAP_SCORE: Final = 0.9
# It ends when the score is below this in two consecutive frames.
_HOLD_SCORE: Final = 0.1
# Older published hazards are forgotten.
MAX_ALARM_GAP_FRAMES: Final = 5


@internal_kernel
def find_previous_hazard(
    previous: HazardTable, intersection_row: int, first_id: int, second_id: int
) -> tuple[float, bool]:
    """Return the score and is_alarm of a pair in previous, or 0 and False."""
    for row in range(previous.offsets[intersection_row], previous.offsets[intersection_row + 1]):
        ids = previous.object_ids[row, 0], previous.object_ids[row, 1]
        if min(ids) == min(first_id, second_id) and max(ids) == max(first_id, second_id):
            return float(previous.scores[row]), bool(previous.is_alarm[row])
    return 0.0, False


@internal_kernel
def decide_alarm(pair: Record, previous_score: float, was_alarm: bool) -> bool:
    """Return whether a scored pair is an alarm."""
    if was_alarm:
        return bool(max(pair.score, previous_score) >= _HOLD_SCORE)
    if pair.time_to_collision_s == 0:
        return bool(min(pair.score, previous_score) >= _OVERLAP_SCORE)
    is_imminent = pair.imminence >= _START_IMMINENCE and pair.score >= _START_SCORE
    return bool(is_imminent or min(pair.score, previous_score) >= _REPEATED_SCORE)
