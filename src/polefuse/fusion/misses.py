"""Describes which poles should have seen each slot in this frame, and did not."""

import math
from typing import Final

import numpy as np

from polefuse.constants import BUS
from polefuse.fusion.grid import list_slots
from polefuse.fusion.interface import Coverage
from polefuse.fusion.links import find_link, get_link, record_sighting
from polefuse.fusion.poles import get_visibility, read_coverage
from polefuse.fusion.slots import NO_LINK, Record, RecordArray, SlotTable, X, Y, count_frames
from polefuse.fusion.workspace import NO_POLE, Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import prefetch_rows

_PREFETCH_DISTANCE: Final = 16  # slots
# A pole is assumed to give a candidate a new index after missing it for this many frames.
_INDEX_RETENTION_FRAMES: Final = 6
RECENT_FRAMES: Final = 10
MAX_AGE_FRAMES: Final = 64  # as a network input
# An older clutter slot survives a missed detection, so that a real object accumulates lifetime.
_CLUTTER_LIFETIME_FRAMES: Final = 20
# Nominal sensor fields. The network learns how much a miss inside each of them means.
_NEAR_CAMERA_RANGE_M: Final = 45.0
_FAR_CAMERA_RANGE_M: Final = 70.0
_RADAR_FIELD_COSINE: Final = 0.5
_MIN_RADAR_SHARE: Final = 0.003


@internal_kernel
def _compute_radar_exposure(slot: Record, pole: Record) -> float:
    """Return 0.5 if the pole has a radar and the slot is in its nominal field, and otherwise 0."""
    offset_x, offset_y = slot.state[X] - pole.x_m, slot.state[Y] - pole.y_m
    ahead_m = offset_x * pole.cosine + offset_y * pole.sine
    is_in_field = ahead_m * abs(ahead_m) > _RADAR_FIELD_COSINE**2 * (offset_x**2 + offset_y**2)
    return float((is_in_field & (pole.radar_share > _MIN_RADAR_SHARE)) / 2)


@internal_kernel
def _add_miss(context: Record, slot: Record, pole: Record, probability: float) -> None:
    offset_x, offset_y = slot.state[X] - pole.x_m, slot.state[Y] - pole.y_m
    range_m2 = offset_x**2 + offset_y**2
    camera_share = probability * get_visibility(pole, offset_x, offset_y)
    context.missed_near_camera += camera_share * max(0.0, 1 - range_m2 / _NEAR_CAMERA_RANGE_M**2)
    context.missed_far_camera += camera_share * max(0.0, 1 - range_m2 / _FAR_CAMERA_RANGE_M**2)
    context.missed_radar += probability * _compute_radar_exposure(slot, pole)


@internal_kernel
def _compute_contradiction(slot: Record, pole: Record) -> float:
    """Return the pole's detection probability for slot, or 0 while its field is unknown there."""
    offset_x, offset_y = slot.state[X] - pole.x_m, slot.state[Y] - pole.y_m
    limit_m = _FAR_CAMERA_RANGE_M if slot.estimate.class_index <= BUS else _NEAR_CAMERA_RANGE_M
    certainty = max(0.0, 2 * get_visibility(pole, offset_x, offset_y) - 1)
    return certainty * float(max(0.0, 1 - (offset_x**2 + offset_y**2) / limit_m**2))


@internal_kernel
def _describe_silent_link(
    context: Record, link: Record, new_coverage: float, is_alive: bool, absence: float, frame: int
) -> float:
    """Return the probability of a miss by a linked pole that sent no token for the slot."""
    if link.missed_frames >= _INDEX_RETENTION_FRAMES:
        return new_coverage
    if is_alive:
        record_sighting(link, frame)
        context.alive_count += 0.5
        return 0.0
    # A candidate that returns after a miss is reported like a new one.
    absence = max(absence, new_coverage * (link.missed_frames >= 1))
    link.missed_frames += absence
    context.absent_count += absence / 2
    context.unknown_count += (1 - absence) / 2
    return absence


@internal_kernel
def _describe_links(
    context: Record, table: SlotTable, slot_index: int, poles: RecordArray, coverage: Coverage
) -> None:
    slot, frame = table.slots[slot_index], table.counters[0].frame
    for link_index in range(slot.link_count):
        link, row = get_link(table.links, slot_index, link_index), slot.link_pole_rows[link_index]
        if link.frame != frame and poles[row].weight > 0:
            is_alive, absence = read_coverage(coverage, poles[row], row, link.token_index)
            # A candidate whose newest token went to another slot does not keep this one alive.
            is_alive &= poles[row].slot_indices[link.token_index] == slot_index
            new_coverage = coverage.new_candidates[row]
            miss = _describe_silent_link(context, link, new_coverage, is_alive, absence, frame)
            _add_miss(context, slot, poles[row], miss)
            slot.alive_frame = frame if link.alive_frame == frame else slot.alive_frame
        context.recent_pole_count += (count_frames(link.alive_frame, frame) < RECENT_FRAMES) / 2


@internal_kernel
def _check_clutter(
    table: SlotTable, slot_index: int, poles: RecordArray, coverage: Coverage
) -> None:
    """Remove a new clutter slot without a token if its poles report it as absent."""
    slot, frame, absent_count = table.slots[slot_index], table.counters[0].frame, 0.0
    for link_index in range(slot.link_count):
        link, row = get_link(table.links, slot_index, link_index), slot.link_pole_rows[link_index]
        is_alive, absence = read_coverage(coverage, poles[row], row, link.token_index)
        absent_count += absence
        slot.alive_frame = frame if is_alive else slot.alive_frame
    is_long_lived = count_frames(slot.birth_frame, frame) > _CLUTTER_LIFETIME_FRAMES
    slot.is_active = absent_count < 1 or slot.alive_frame == frame or is_long_lived


@internal_kernel
def select_due_slots(workspace: Workspace, coverage: Coverage) -> int:
    """List the slots to estimate in workspace.indices, by intersection, and count them."""
    table, poles, indices = workspace.table, workspace.poles, workspace.indices
    prefetch_rows(coverage.absent_tokens, 0, len(poles))
    prefetch_rows(coverage.is_token_alive, 0, len(poles))
    frame, listed_count, count = table.counters[0].frame, list_slots(workspace.grid, indices), 0
    for position, index in enumerate(indices[:listed_count]):
        later_slot = table.slots[indices[min(position + _PREFETCH_DISTANCE, listed_count - 1)]]
        prefetch_rows(later_slot.link_pole_rows, 0, 1)  # its first cache line
        slot = table.slots[index]
        if slot.is_clutter & (slot.update_frame != frame):
            _check_clutter(table, np.int64(index).item(), poles, coverage)
        if slot.is_deferred and table.parameters[0].reads_detections:
            # Its links count every image. The context is scratch space here.
            _describe_links(workspace.contexts[0], table, np.int64(index).item(), poles, coverage)
        indices[count] = index
        count += slot.is_active & (not slot.is_deferred)
    return count


@internal_kernel
def describe_misses(context: Record, workspace: Workspace, index: int, coverage: Coverage) -> None:
    """Describe the poles of slot index in its zeroed context."""
    table, poles, own_pole_rows = workspace.table, workspace.poles, workspace.own_pole_rows
    slot, frame = table.slots[index], table.counters[0].frame
    context.age = math.sqrt(min(count_frames(slot.birth_frame, frame), MAX_AGE_FRAMES)) / 4
    context.pole_count = min(slot.link_count, 4) / 2
    _describe_links(context, table, index, poles, coverage)
    for column in range(own_pole_rows.shape[1]):
        row = own_pole_rows[slot.intersection_row, column]
        if row == NO_POLE:
            break
        is_sending = poles[row].weight * (poles[row].sent_mask != 0)
        context.radar_exposure += is_sending * _compute_radar_exposure(slot, poles[row]) / 2
        if find_link(slot, row) == NO_LINK:
            miss = poles[row].weight * coverage.new_candidates[row]
            _add_miss(context, slot, poles[row], 1.0 * miss)
            miss *= max(count_frames(slot.estimate_frame, frame), 1)
            slot.contradictions += miss * _compute_contradiction(slot, poles[row])
    slot.support = context.recent_pole_count / 4 + context.age / 8
