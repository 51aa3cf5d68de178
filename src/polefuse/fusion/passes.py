"""The passes of a frame: over the tokens, over the slots that are due, and over the results.

A sector's state exceeds the L2 cache. Each pass therefore takes a few tokens or slots through all
of its steps, while it prefetches the next ones.
"""

import numpy as np
from numba import literal_unroll
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.alarms import set_alarms
from polefuse.fusion.assignment import MAX_GROUP_POLES
from polefuse.fusion.association import associate_poles
from polefuse.fusion.crowds import mark_crowds
from polefuse.fusion.distant_areas import add_distant_objects
from polefuse.fusion.distant_slots import score_distant_slots
from polefuse.fusion.estimates import estimate_block
from polefuse.fusion.hazards import list_pairs, score_pairs
from polefuse.fusion.interface import Coverage, FusedFrame
from polefuse.fusion.lifecycle import advance_slots
from polefuse.fusion.links import prefetch_links
from polefuse.fusion.misses import select_due_slots, tabulate_coverage
from polefuse.fusion.noise_floor import apply_noise_floor, update_noise_floor
from polefuse.fusion.noise_scale import apply_noise_scale
from polefuse.fusion.outdated_slots import (
    mark_outdated_slots,
    renew_outdated_ids,
    withhold_outdated_slots,
)
from polefuse.fusion.overlap import ERROR_SAMPLES
from polefuse.fusion.pair_features import PAIR_FEATURE_DTYPE
from polefuse.fusion.pair_history import PAIR_DTYPE
from polefuse.fusion.publication import (
    MIN_OBJECT_SCORE,
    build_hazard_table,
    build_object_table,
    list_result_tokens,
    list_token_slots,
    select_objects,
)
from polefuse.fusion.slots import RecordArray
from polefuse.fusion.third_steps import correct_steps, record_steps
from polefuse.fusion.tokens import (
    NO_TRACK,
    Batch,
    convert_block,
    index_batch,
    prefetch_measurements,
    sort_tokens,
)
from polefuse.fusion.update import sum_block
from polefuse.fusion.workspace import Workspace
from polefuse.jit import inline_kernel, internal_kernel, kernel
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.lanes import load_mask
from polefuse.simd.reference import Reference
from polefuse.simd.vectors import LANE_COUNT, pack_mask


@internal_kernel
def _prepare_detections(
    workspace: Workspace, pole_row: int, tokens: RecordArray, coverage: Coverage
) -> None:
    """Prepare one pole's tokens, whose noise and image rate the bundle does not know."""
    table, pole = workspace.table, workspace.poles[pole_row]
    pole.alive_mask = 0
    for first in range(0, TOKENS_PER_POLE, LANE_COUNT):
        pole.alive_mask |= pack_mask(load_mask(coverage.is_token_alive[pole_row], first)) << first
    for token in tokens:
        apply_noise_floor(pole, token)
        apply_noise_scale(pole, token, table.parameters[0])
    correct_steps(workspace.step_histories[pole_row], table, workspace.grid, tokens)


@internal_kernel
def _learn_from_detections(workspace: Workspace, pole_row: int, tokens: RecordArray) -> None:
    record_steps(workspace.step_histories[pole_row], workspace.table, tokens)
    for token in tokens:
        update_noise_floor(workspace.table, workspace.poles[pole_row], token)


@internal_kernel
def _measure_poles(
    workspace: Workspace, batch: Batch, token_lags_s: NDArray[np.float32], coverage: Coverage
) -> None:
    poles, tokens, rows = workspace.poles, workspace.tokens, workspace.indices
    reads_detections = workspace.table.parameters[0].reads_detections > 0
    end = assigned_count = summed_count = 0
    step = 1 if reads_detections else MAX_GROUP_POLES
    for first_row in range(0, len(poles), step):
        group, start = poles[first_row : first_row + step], end
        prefetch_rows(poles, first_row + step, step)
        end = sort_tokens(group, batch[2], start, workspace.batch_rows, workspace.sort_keys)
        for row in range(start, end, LANE_COUNT):
            prefetch_measurements(batch[2], row + end - start, LANE_COUNT)
            convert_block(poles, batch, token_lags_s, workspace.batch_rows[:end], row, tokens)
        detections = tokens[start : end if group[0].weight > 0 else 0]
        if reads_detections:
            _prepare_detections(workspace, first_row, detections, coverage)
        associate_poles(workspace, group)
        if reads_detections:
            _learn_from_detections(workspace, first_row, detections)
        for row in range(first_row, first_row + len(group)):
            tabulate_coverage(workspace, row, coverage)
        for row in range(start, end):
            rows[np.uint64(assigned_count)] = row
            assigned_count += tokens[np.uint64(row)].track_row != NO_TRACK
        # Only the last block of the frame may be partial.
        min_count = LANE_COUNT if first_row + step < len(poles) else 1
        while assigned_count - summed_count >= min_count:
            sum_block(workspace, rows[summed_count:assigned_count][:LANE_COUNT])
            summed_count += LANE_COUNT


@internal_kernel
def _validate_batch(pole_count: int, batch: Batch, coverage: Coverage, age_count: int) -> None:
    pole_rows, token_indices, measurements = batch
    has_one_length = len(token_indices) == len(pole_rows)
    for column in literal_unroll(measurements):
        has_one_length &= len(column) == len(pole_rows)
    if not has_one_length:
        raise ValueError("pole_rows, token_indices and measurements have different lengths")
    has_shape = coverage.absent_tokens.shape == (pole_count, TOKENS_PER_POLE)
    has_shape &= coverage.is_token_alive.shape == (pole_count, TOKENS_PER_POLE)
    if not (has_shape and len(coverage.new_candidates) == age_count == pole_count):
        raise ValueError("view_ages_s or coverage does not match the sector's poles and tokens")
    for row in range(len(pole_rows)):
        if not (0 <= pole_rows[row] < pole_count and 0 <= token_indices[row] < TOKENS_PER_POLE):
            raise ValueError("pole_rows or token_indices has a value out of range")


@kernel
def measure_batch(
    reference: Reference,
    frame: int,
    frame_count: int,
    batch: Batch,
    coverage: Coverage,
    view_ages_s: NDArray[np.float32],
    token_lags_s: NDArray[np.float32],
) -> int:
    """Advance the slots, and add the batch's tokens to their sums. Return as advance_slots does."""
    workspace = reference.value
    _validate_batch(len(workspace.poles), batch, coverage, len(view_ages_s))
    for row, pole in enumerate(workspace.poles):
        pole.view_age_s = pole.latency_s + view_ages_s[row]
        workspace.pole_weights[row] = pole.weight
    index_batch(workspace.poles, *batch)
    mark_outdated_slots(workspace, frame, frame_count, coverage)
    frame_count = advance_slots(reference, frame, frame_count)
    _measure_poles(workspace, batch, token_lags_s, coverage)
    return frame_count


@internal_kernel
def _estimate_due_slots(workspace: Workspace, frame_count: int) -> None:
    table, indices = workspace.table, workspace.indices[: select_due_slots(workspace)]
    for start in range(0, len(indices), LANE_COUNT):
        for index in indices[start + LANE_COUNT : start + 2 * LANE_COUNT]:
            prefetch_rows(table.slots, index, 1)
            prefetch_links(table.links, index)
            prefetch_rows(table.sums, index, 1)
            prefetch_rows(table.modes, index, 1)
            prefetch_rows(workspace.memories, index, 1)
        estimate_block(workspace, indices[start : start + LANE_COUNT], frame_count)


@kernel
def estimate_slots(reference: Reference, frame_count: int) -> None:
    """Apply the sums of the slots that are due, and update their estimates."""
    renew_outdated_ids(reference.value.table)
    _estimate_due_slots(reference.value, frame_count)


@inline_kernel
def _collect_pairs(
    slots: RecordArray, offsets: NDArray[np.int64], members: NDArray[np.int32], scratch: RecordArray
) -> RecordArray:
    buffer = scratch
    while True:
        count = list_pairs(slots, offsets, members, buffer)
        if count < len(buffer):
            return buffer[:count].copy()
        buffer = np.empty(4 * count, PAIR_DTYPE)


@kernel
def publish_frame(
    reference: Reference,
    pole_rows: NDArray[np.int64],
    token_indices: NDArray[np.int64],
    previous_pairs: RecordArray,
) -> tuple[FusedFrame, RecordArray, RecordArray]:
    """Return the frame's results, its scored pairs, and their features if they are recorded."""
    workspace = reference.value
    table, poles, centres_xy_m = workspace.table, workspace.poles, workspace.grid.centres_xy_m
    slots, result_count = table.slots[: table.counters[0].slot_limit], len(workspace.own_pole_rows)
    score_distant_slots(table, centres_xy_m)
    withhold_outdated_slots(table)
    indices = workspace.publishable_indices[: table.counters[0].publishable_count]
    nearby = select_objects(slots, indices, centres_xy_m, result_count)  # only these form hazards
    offsets, members = add_distant_objects(table.distant_areas, slots, MIN_OBJECT_SCORE, *nearby)
    objects = build_object_table(table, offsets, members, centres_xy_m)
    is_incomplete = np.empty(result_count, np.bool_)
    for row in range(result_count):
        is_incomplete[row] = table.refused_birth_counts[row] > 0
    mark_crowds(objects, is_incomplete)
    pairs = _collect_pairs(slots, nearby[0], nearby[1], workspace.pairs)
    features = np.empty(len(pairs) * (len(workspace.recording.features) > 0), PAIR_FEATURE_DTYPE)
    count = score_pairs(table, previous_pairs, pairs, ERROR_SAMPLES, workspace.networks, features)
    set_alarms(table, poles, objects, pairs)
    listed = list_result_tokens(
        len(slots), poles, workspace.pole_order, offsets, members, workspace.entries
    )
    hazards = build_hazard_table(slots, pairs, count, result_count)
    token_slots = list_token_slots(poles, pole_rows, token_indices)
    fused = FusedFrame(objects, hazards, token_slots, listed[0], listed[1], is_incomplete)
    return fused, pairs, features
