"""Decides which hazards are alarms."""

from typing import Final

from polefuse.fusion.publication import MIN_HAZARD_SCORE
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel

# Relative to the value of starting an alarm for a conflict in this frame. A false alarm costs more
# than that, because an uncertain conflict can still get its alarm in a later frame.
_FALSE_ALARM_COST: Final = 2.5
_BRIEF_HAZARD_VALUE: Final = 0.05
_MIN_START_SCORE: Final = 0.45
_MIN_OVERLAP_SCORE: Final = 0.9
# An alarm ends when the imminence and the last two scores are all below this.
_HOLD_PROBABILITY: Final = 0.1


@internal_kernel
def may_be_duplicate(pair: Record) -> bool:
    """Return whether boxes overlap without an earlier alarm, as two slots of one object do."""
    is_certain = min(pair.score, pair.previous_score) >= _MIN_OVERLAP_SCORE
    return bool(pair.time_to_collision_s == 0 and not pair.is_alarm and not is_certain)


@internal_kernel
def decide_alarm(pair: Record) -> bool:
    """Return whether a scored pair is an alarm. Its is_alarm is that of the previous frame."""
    if pair.is_alarm:
        probability = max(pair.imminence, pair.score, pair.previous_score)
        return bool(probability >= _HOLD_PROBABILITY and pair.score >= MIN_HAZARD_SCORE)
    value = pair.conflict + _BRIEF_HAZARD_VALUE * pair.imminence
    return bool(value > _FALSE_ALARM_COST * (1 - pair.imminence) and pair.score > _MIN_START_SCORE)
