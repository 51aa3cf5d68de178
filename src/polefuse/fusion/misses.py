"""Describes which poles should have seen each slot in this frame, and did not."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, TOKENS_PER_POLE
from polefuse.fusion.grid import list_slots
from polefuse.fusion.interface import NO_SLOT, Coverage
from polefuse.fusion.poles import find_bearing_bin
from polefuse.fusion.slots import (
    CONTEXT_DTYPE,
    MAX_LINKS,
    RecordArray,
    X,
    Y,
    count_frames,
    prefetch_flags,
)
from polefuse.fusion.workspace import NO_POLE, Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import (
    gather_vector,
    get_block_rows,
    load_vector,
    prefetch_rows,
    store_vector,
)
from polefuse.simd.blocks import Block, allocate_records, load_fields, load_records, store_block
from polefuse.simd.lanes import find_largest_lane, gather_field, load_mask, scatter_field
from polefuse.simd.vectors import (
    LANE_COUNT,
    Vector,
    convert_to_floats,
    convert_to_int32,
    get_lane_indices,
    select_lanes,
)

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
_RADAR_RANGE_M: Final = 100.0
_MIN_RADAR_SHARE: Final = 0.003


class _PoleView(NamedTuple):
    """How each lane's pole faces that lane's slot."""

    range_m2: Vector
    visibility: Vector  # the probability that the slot is in the camera's field
    radar_exposure: Vector  # 0.5 in the nominal field of a pole that has a radar, and otherwise 0


@internal_kernel
def _compute_view(slot: Block, pole: Block, poles: RecordArray, rows: Vector) -> _PoleView:
    offset_x, offset_y = slot.state[X] - pole.x_m, slot.state[Y] - pole.y_m
    range_m2 = offset_x**2 + offset_y**2
    ahead_m = offset_x * pole.radar_cosine + offset_y * pole.radar_sine
    is_in_field = ahead_m * abs(ahead_m) > _RADAR_FIELD_COSINE**2 * range_m2
    visibility = gather_field(poles, rows, "visibilities", find_bearing_bin(offset_x, offset_y))
    return _PoleView(range_m2, visibility, 0.5 * (is_in_field & (range_m2 < _RADAR_RANGE_M**2)))


@internal_kernel
def _add_miss(context: Block, view: _PoleView, probability: Vector) -> None:
    share = probability * view.visibility
    context.missed_near_camera += share * max(0.0, 1 - view.range_m2 / _NEAR_CAMERA_RANGE_M**2)
    context.missed_far_camera += share * max(0.0, 1 - view.range_m2 / _FAR_CAMERA_RANGE_M**2)
    context.missed_radar += probability * view.radar_exposure


@internal_kernel
def _compute_contradiction(slot: Block, view: _PoleView) -> Vector:
    """Return the pole's detection probability for slot, or 0 while its field is unknown there."""
    is_large = slot.estimate.class_index <= BUS
    limit_m2 = select_lanes(is_large, _FAR_CAMERA_RANGE_M**2, _NEAR_CAMERA_RANGE_M**2)
    return max(0.0, 2 * view.visibility - 1) * max(0.0, 1 - view.range_m2 / limit_m2)


@internal_kernel
def _encode_slot(indices: Vector) -> Vector:
    """Return the negative token state of a candidate that a summary shows, by its slot."""
    return convert_to_floats(NO_SLOT - 1 - indices)


@internal_kernel
def _read_token_states(workspace: Workspace, pole_rows: Vector, link_rows: Vector) -> Vector:
    token_indices = gather_field(workspace.table.links, link_rows, "token_index", 0)
    return gather_vector(workspace.token_states, pole_rows * TOKENS_PER_POLE + token_indices)


@internal_kernel
def tabulate_coverage(workspace: Workspace, row: int, coverage: Coverage) -> None:
    """Fill a pole's observer and token_states, once its tokens are assigned."""
    pole, observer = workspace.poles[row], workspace.observers[row]
    has_radar = pole.radar_share > _MIN_RADAR_SHARE
    observer.x_m, observer.y_m, observer.weight = pole.x_m, pole.y_m, pole.weight
    observer.radar_cosine, observer.radar_sine = has_radar * pole.cosine, has_radar * pole.sine
    observer.sending_weight = pole.weight * (pole.sent_mask != 0)
    observer.new_coverage = coverage.new_candidates[row]
    for first in range(0, TOKENS_PER_POLE, LANE_COUNT):
        start, codes = (
            row * TOKENS_PER_POLE + first,
            _encode_slot(load_vector(pole.slot_indices, first)),
        )
        is_alive = load_mask(coverage.is_token_alive, start)
        states = select_lanes(is_alive, codes, load_vector(coverage.absent_tokens, start))
        # A slot reads this only if it did not take the token, so a sent token counts as absent.
        is_sent = convert_to_int32(pole.sent_mask >> first) >> get_lane_indices() & 1
        store_vector(workspace.token_states, start, select_lanes(is_sent > 0, 1.0, states))


@internal_kernel
def _describe_links(context: Block, slot: Block, indices: Vector, workspace: Workspace) -> Vector:
    """Count the misses of linked poles. Return bit i for pole i of the slot's intersection."""
    table, poles, frame = workspace.table, workspace.poles, workspace.table.counters[0].frame
    link_counts, own_masks = gather_field(table.slots, indices, "link_count", 0), 0 * indices
    context.pole_count, column_count = min(link_counts, 4) / 2, workspace.own_pole_rows.shape[1]
    for link_index in range(find_largest_lane(link_counts)):
        is_linked, link_rows = link_index < link_counts, indices * MAX_LINKS + link_index
        link = load_fields(table.links, link_rows, "frame", "missed_frames")
        rows = gather_field(table.slots, indices, "link_pole_rows", link_index)
        pole = load_records(workspace.observers, rows)
        column = pole.own_index - slot.intersection_row * column_count
        own_masks |= (is_linked & (column >= 0) & (column < column_count)) << (column & 15)
        is_silent = is_linked & (link.frame != frame) & (pole.weight > 0)
        states = _read_token_states(workspace, rows, link_rows)
        # A candidate whose newest token went to another slot does not keep this one alive.
        is_alive, absence = states == _encode_slot(indices), max(states, 0.0)
        has_index = is_silent & (link.missed_frames < _INDEX_RETENTION_FRAMES)
        is_alive, is_unreported = has_index & is_alive, has_index & ~is_alive
        # A candidate that returns after a miss is reported like a new one.
        absence = is_unreported * max(absence, pole.new_coverage * (link.missed_frames >= 1))
        link.alive_frame = select_lanes(is_alive, frame, link.alive_frame)
        link.missed_frames = select_lanes(is_alive, 0.0, link.missed_frames + absence)
        store_block(table.links, link_rows, link)
        context.alive_count += is_alive / 2
        context.absent_count += absence / 2
        context.unknown_count += (is_unreported - absence) / 2
        miss = select_lanes(is_silent & ~has_index, pole.new_coverage, absence)
        _add_miss(context, _compute_view(slot, pole, poles, rows), miss)
        slot.alive_frame = select_lanes(is_alive, frame, slot.alive_frame)
        is_recent = is_linked & (count_frames(link.alive_frame, frame) < RECENT_FRAMES)
        context.recent_pole_count += is_recent / 2
    scatter_field(table.slots, indices, "alive_frame", 0, slot.alive_frame)
    return own_masks


@internal_kernel
def _check_clutter(workspace: Workspace, indices: Vector) -> None:
    """Remove each new clutter slot without a token if its poles report it as absent."""
    table, frame, absent_counts = workspace.table, workspace.table.counters[0].frame, 0.0
    slot = load_fields(table.slots, indices, "birth_frame", "alive_frame")
    link_counts = gather_field(table.slots, indices, "link_count", 0)
    for link_index in range(find_largest_lane(link_counts)):
        rows = gather_field(table.slots, indices, "link_pole_rows", link_index)
        states = _read_token_states(workspace, rows, indices * MAX_LINKS + link_index)
        states *= link_index < link_counts
        absent_counts += max(states, 0.0)
        slot.alive_frame = select_lanes(states < 0, frame, slot.alive_frame)
    is_long_lived = count_frames(slot.birth_frame, frame) > _CLUTTER_LIFETIME_FRAMES
    is_active = (absent_counts < 1) | (slot.alive_frame == frame) | is_long_lived
    scatter_field(table.slots, indices, "alive_frame", 0, slot.alive_frame)
    scatter_field(table.slots, indices, "is_active", 0, is_active)


@internal_kernel
def _check_unseen_clutter(workspace: Workspace, indices: NDArray[np.int32]) -> None:
    for start in range(0, len(indices), LANE_COUNT):
        for index in indices[start + LANE_COUNT : start + 2 * LANE_COUNT]:
            prefetch_rows(workspace.table.links, index * MAX_LINKS, 1)
        _check_clutter(workspace, gather_vector(indices, get_block_rows(start, len(indices))))


@internal_kernel
def _describe_deferred_links(workspace: Workspace, indices: NDArray[np.int32]) -> None:
    """With detections, the links of a deferred slot count every image."""
    for start in range(0, len(indices), LANE_COUNT):
        rows = gather_vector(indices, get_block_rows(start, len(indices)))
        slot = load_fields(workspace.table.slots, rows, "intersection_row", "is_new_seed")
        _describe_links(allocate_records(CONTEXT_DTYPE), slot, rows, workspace)


@internal_kernel
def select_due_slots(workspace: Workspace) -> int:
    """List the slots to estimate in workspace.indices, by intersection, and count them.

    It also fills workspace.publishable_indices.
    """
    table, indices, frame = workspace.table, workspace.indices, workspace.table.counters[0].frame
    listed = indices[: list_slots(workspace.grid, len(workspace.own_pole_rows), indices)]
    reads_detections, publishable = (
        table.parameters[0].reads_detections > 0,
        workspace.publishable_indices,
    )
    unseen, deferred = indices[len(listed) :], indices[2 * len(listed) :]
    due_count = unseen_count = deferred_count = publishable_count = np.uint64(0)
    for position, index in enumerate(listed):
        prefetch_flags(table.slots, listed[np.uint64(min(position + LANE_COUNT, len(listed) - 1))])
        slot = table.slots[np.uint64(index)]
        indices[due_count] = unseen[unseen_count] = index
        deferred[deferred_count] = publishable[publishable_count] = index
        due_count += np.uint64(not slot.is_deferred)
        unseen_count += np.uint64(slot.is_clutter & (slot.update_frame != frame))
        deferred_count += np.uint64(slot.is_deferred & reads_detections)
        publishable_count += np.uint64(reads_detections | (not slot.is_deferred & slot.is_clutter))
    table.counters[0].publishable_count = publishable_count
    _check_unseen_clutter(workspace, unseen[:unseen_count])
    _describe_deferred_links(workspace, deferred[:deferred_count])
    count = 0
    for index in indices[:due_count]:
        indices[np.uint64(count)] = index
        count += table.slots[np.uint64(index)].is_active
    return count


@internal_kernel
def describe_age(frame_count: Vector) -> Vector:
    """Return the network input `age` of a slot that has existed for frame_count frames."""
    return math.sqrt(min(frame_count, MAX_AGE_FRAMES)) / 4


@internal_kernel
def describe_misses(context: Block, slot: Block, indices: Vector, workspace: Workspace) -> None:
    """Describe the poles of the slots at indices in their zeroed context."""
    table, poles, own_pole_rows = workspace.table, workspace.poles, workspace.own_pole_rows
    frame = table.counters[0].frame
    context.age = describe_age(count_frames(slot.birth_frame, frame))
    own_masks = _describe_links(context, slot, indices, workspace)
    frame_counts = max(count_frames(slot.estimate_frame, frame), 1)
    for column in range(own_pole_rows.shape[1]):
        rows = gather_vector(own_pole_rows, slot.intersection_row * own_pole_rows.shape[1] + column)
        is_present, rows = rows != NO_POLE, max(rows, 0)
        pole = load_records(workspace.observers, rows)
        view, weight = _compute_view(slot, pole, poles, rows), is_present * pole.weight
        context.radar_exposure += is_present * pole.sending_weight * view.radar_exposure / 2
        miss = weight * pole.new_coverage * (own_masks >> column & 1 == 0)
        _add_miss(context, view, miss)
        slot.contradictions += miss * frame_counts * _compute_contradiction(slot, view)
    slot.support = context.recent_pole_count / 4 + context.age / 8
    scatter_field(table.slots, indices, "support", 0, slot.support)
