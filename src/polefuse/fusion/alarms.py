"""Decides which hazards are alarms."""

from typing import Final

from polefuse.fusion.delayed_copies import has_shared_view
from polefuse.fusion.links import get_link
from polefuse.fusion.publication import MIN_HAZARD_SCORE
from polefuse.fusion.slots import Record, RecordArray, SlotTable, count_frames
from polefuse.jit import internal_kernel, kernel
from polefuse.results.tables import ObjectTable

_BRIEF_HAZARD_VALUE: Final = 0.05
_MIN_START_SCORE: Final = 0.45
_MIN_ALARM_SCORE: Final = 0.5  # in a result, while the geometry has it
_MIN_OVERLAP_SCORE: Final = 0.9
# An alarm ends when the imminence and the last two scores are all below this.
_HOLD_PROBABILITY: Final = 0.1
# A pole sees a slot if it had the slot at most this long before the last pole did.
_MAX_LINK_LAG_FRAMES: Final = 10


@internal_kernel
def decide_alarm(pair: Record, false_alarm_cost: float) -> bool:
    """Return whether a scored pair is an alarm. Its is_alarm is that of the previous frame."""
    if pair.is_alarm:
        probability = max(pair.imminence, pair.score, pair.previous_score)
        return bool(probability >= _HOLD_PROBABILITY and pair.score >= MIN_HAZARD_SCORE)
    # Boxes that overlap without an earlier alarm are often two slots of one object.
    if pair.time_to_collision_s == 0 and min(pair.score, pair.previous_score) < _MIN_OVERLAP_SCORE:
        return False
    value = pair.conflict + _BRIEF_HAZARD_VALUE * pair.imminence
    return bool(value > false_alarm_cost * (1 - pair.imminence) and pair.score > _MIN_START_SCORE)


@internal_kernel
def _may_be_one_road_user(objects: ObjectTable, pair: Record, slots: RecordArray) -> bool:
    """Return whether one member is published as a possible duplicate of the other."""
    first, second = slots[pair.vehicle_index].object_id, slots[pair.other_index].object_id
    offsets = objects.offsets[pair.intersection_row :]
    for row in range(offsets[0], offsets[1]):
        object_id, duplicate_id = objects.object_ids[row], objects.duplicate_ids[row]
        if object_id == first and duplicate_id == second:
            return True
        if object_id == second and duplicate_id == first:
            return True
    return False


@internal_kernel
def _count_doubtful_poles(table: SlotTable, poles: RecordArray, index: int) -> int:
    """Return how many doubtful poles see a slot now, or 0 if another pole does too.

    A neighbour's pole with a large offset from the slot's intersection counts too.
    """
    slot, count = table.slots[index], 0
    for link_index in range(slot.link_count):
        alive_frame = get_link(table.links, index, link_index).alive_frame
        if count_frames(alive_frame, slot.alive_frame) <= _MAX_LINK_LAG_FRAMES:
            pole = poles[slot.link_pole_rows[link_index]]
            is_disputed = pole.is_disputed and pole.intersection_row != slot.intersection_row
            if not (pole.is_doubtful or is_disputed):
                return 0
            count += 1
    return count


@internal_kernel
def _may_be_misplaced(table: SlotTable, poles: RecordArray, pair: Record) -> bool:
    """Return whether the members' offset depends on the pose of a doubtful pole.

    A pole that sees both measures that offset correctly, whatever its pose. A past view
    does not count, because a slot may since have taken another pole's misplaced road user.
    """
    first, second = pair.vehicle_index, pair.other_index
    first_count = _count_doubtful_poles(table, poles, first)
    second_count = _count_doubtful_poles(table, poles, second)
    # One member shows that they disagree here, so the other probably joins different road users.
    if min(first_count, second_count) == 1 < max(first_count, second_count):
        return True
    return first_count + second_count > 0 and not has_shared_view(table, first, second, False)


@kernel
def set_alarms(
    table: SlotTable, poles: RecordArray, objects: ObjectTable, pairs: RecordArray
) -> None:
    """Set is_alarm of the scored pairs, whose members are published as objects."""
    for pair in pairs:
        pair.is_alarm = (
            decide_alarm(pair, table.parameters[0].false_alarm_cost)
            and not _may_be_one_road_user(objects, pair, table.slots)
            and not _may_be_misplaced(table, poles, pair)
        )
        if pair.is_alarm and table.parameters[0].reads_detections:
            pair.published_score = max(pair.published_score, min(pair.score, _MIN_ALARM_SCORE))
