"""Handles the slots of an intersection without results for seconds, in an overload or an outage.

Their predictions are metres off, and a queue may have advanced by one vehicle, so the next token
may be another road user's. Such a slot is removed, or it gets a new ID and is withheld until it
has a token; `sector.coverage` names its poles meanwhile. A slot that its poles report as absent is
hidden, and not outdated.
"""

from typing import Final

from polefuse.constants import REPLICA_COUNT
from polefuse.fusion.deferral import MAX_DEFERRED_SPEED_M_S
from polefuse.fusion.interface import Coverage
from polefuse.fusion.slots import VX, VY, Record, SlotTable, count_frames
from polefuse.fusion.workspace import NO_POLE, Workspace
from polefuse.jit import internal_kernel

# Under 1% of the IDs would move to another road user after 2 s, and up to 3% after 2.5 s.
OUTDATED_FRAMES: Final = 25
# The values of a slot's outdated_state.
_CURRENT, _AWAITS_ID, _AWAITS_TOKEN = 0, 1, 2
_MAX_WITHHELD_SCORE: Final = 0.2  # the studies take positions from a score of 0.25


@internal_kernel
def _has_reporting_pole(workspace: Workspace, slot: Record) -> bool:
    """Return whether a pole of the slot or its intersection has uploaded in OUTDATED_FRAMES."""
    poles, is_reporting = workspace.poles, False
    for row in slot.link_pole_rows[: slot.link_count]:
        is_reporting |= poles[row].silent_frame_count < OUTDATED_FRAMES
    # While one of these uploads, results continue and may call the slot's ground observed.
    for row in workspace.own_pole_rows[slot.intersection_row]:
        is_reporting |= row != NO_POLE and poles[row].silent_frame_count < OUTDATED_FRAMES
    return is_reporting


@internal_kernel
def _mark_slots(workspace: Workspace, frame: int) -> None:
    table = workspace.table
    counters, reads_detections = table.counters[0], table.parameters[0].reads_detections > 0
    for slot in table.slots[: counters.slot_limit]:
        is_silent = slot.is_active and count_frames(slot.alive_frame, frame) >= OUTDATED_FRAMES
        if is_silent and not (slot.outdated_state or _has_reporting_pole(workspace, slot)):
            # Feature tokens confirm any other object sooner than they refute an outdated slot.
            is_still = abs(slot.state[VX]) + abs(slot.state[VY]) < MAX_DEFERRED_SPEED_M_S
            slot.is_active = reads_detections or (is_still and slot.link_count <= 1)
            slot.outdated_state, counters.has_outdated_slots = _AWAITS_ID, 1


@internal_kernel
def mark_outdated_slots(
    workspace: Workspace, frame: int, frame_count: int, coverage: Coverage
) -> None:
    """Mark or remove the slots that are outdated at frame, before they take its tokens."""
    has_silent_pole = False
    for pole in workspace.poles:
        pole.silent_frame_count = min(pole.silent_frame_count + frame_count, OUTDATED_FRAMES)
        has_silent_pole |= pole.silent_frame_count == OUTDATED_FRAMES
    if has_silent_pole:
        _mark_slots(workspace, frame)
    for row, pole in enumerate(workspace.poles):
        if pole.sent_mask or coverage.new_candidates[row] > 0:
            pole.silent_frame_count = 0


@internal_kernel
def renew_outdated_ids(table: SlotTable) -> None:
    """Give the marked slots new IDs, once seeded ones have found their histories by the old."""
    counters = table.counters[0]
    for slot in table.slots[: counters.slot_limit * counters.has_outdated_slots]:
        if slot.is_active and slot.outdated_state == _AWAITS_ID:
            slot.object_id, slot.outdated_state = counters.next_object_id, _AWAITS_TOKEN
            counters.next_object_id += REPLICA_COUNT


@internal_kernel
def withhold_outdated_slots(table: SlotTable) -> None:
    """Lower the scores of the marked slots that have had no token since."""
    counters = table.counters[0]
    slots = table.slots[: counters.slot_limit * counters.has_outdated_slots]
    counters.has_outdated_slots = 0
    for slot in slots:
        if slot.update_frame == counters.frame:
            slot.outdated_state = _CURRENT
        if slot.is_active and slot.outdated_state:
            counters.has_outdated_slots = 1
            slot.estimate.score = min(slot.estimate.score, _MAX_WITHHELD_SCORE)
