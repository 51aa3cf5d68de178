"""The passes of a frame: over the tokens, over the slots that are due, and over the results.

A sector's state exceeds the L2 cache. Each pass therefore takes a few tokens or slots through all
of its steps, while it prefetches the next ones.
"""

import numpy as np
from numba import literal_unroll
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.alarms import set_alarms
from polefuse.fusion.association import associate_pole
from polefuse.fusion.crowds import mark_crowds
from polefuse.fusion.estimates import estimate_block
from polefuse.fusion.hazards import list_pairs, score_pairs
from polefuse.fusion.interface import Coverage, FusedFrame
from polefuse.fusion.lifecycle import advance_slots
from polefuse.fusion.links import prefetch_links
from polefuse.fusion.misses import describe_misses, select_due_slots
from polefuse.fusion.neighbours import relate_slot
from polefuse.fusion.noise_floor import apply_noise_floor, update_noise_floor
from polefuse.fusion.noise_scale import apply_noise_scale
from polefuse.fusion.overlap import ERROR_SAMPLES
from polefuse.fusion.pair_features import PAIR_FEATURE_DTYPE
from polefuse.fusion.pair_history import PAIR_DTYPE
from polefuse.fusion.publication import (
    build_hazard_table,
    build_object_table,
    list_result_tokens,
    list_token_slots,
    select_objects,
)
from polefuse.fusion.slots import RecordArray
from polefuse.fusion.third_steps import correct_steps, record_steps
from polefuse.fusion.tokens import NO_TRACK, Batch, convert_block, sort_tokens
from polefuse.fusion.update import sum_block
from polefuse.fusion.workspace import Workspace
from polefuse.jit import inline_kernel, internal_kernel, kernel
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.blocks import clear_record
from polefuse.simd.reference import Reference
from polefuse.simd.vectors import LANE_COUNT


@internal_kernel
def _associate_detections(workspace: Workspace, pole_row: int) -> None:
    """Associate one pole's tokens, whose noise and image rate the bundle does not know."""
    table, pole = workspace.table, workspace.poles[pole_row]
    tokens = workspace.tokens[pole.token_start : pole.token_end if pole.weight > 0 else 0]
    for token in tokens:
        apply_noise_floor(pole, token)
        apply_noise_scale(pole, token, table.parameters[0])
    correct_steps(workspace.step_histories[pole_row], table, workspace.grid, tokens)
    associate_pole(workspace, pole)
    record_steps(workspace.step_histories[pole_row], table, tokens)
    for token in tokens:
        update_noise_floor(table, pole, token)


@internal_kernel
def _measure_poles(workspace: Workspace, batch: Batch, token_lags_s: NDArray[np.float32]) -> None:
    poles, tokens, rows = workspace.poles, workspace.tokens, workspace.indices
    count = sort_tokens(poles, batch, workspace.batch_rows, workspace.sort_keys)
    converted_count = assigned_count = summed_count = 0
    for pole_row in range(len(poles) + 1):
        # Only whole blocks of earlier poles are summed, whose sensor tracks have been prefetched.
        ready_count = assigned_count
        if pole_row < len(poles):
            ready_count -= LANE_COUNT - 1
            pole = poles[pole_row]
            while converted_count < pole.token_end:
                convert_block(poles, batch, workspace.batch_rows[:count], converted_count, tokens)
                converted_count += LANE_COUNT
            for token in tokens[pole.token_start : pole.token_end]:
                token.age_s += token_lags_s[pole.batch_rows[token.index]]
            if workspace.table.parameters[0].reads_detections:
                _associate_detections(workspace, pole_row)
            else:
                associate_pole(workspace, pole)
            for row in range(pole.token_start, pole.token_end):
                rows[assigned_count] = row
                assigned_count += tokens[row].track_row != NO_TRACK
        while summed_count < ready_count:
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
    frame_count = advance_slots(reference, frame, frame_count)
    prefetch_rows(workspace.poles, 0, len(workspace.poles))
    for row, pole in enumerate(workspace.poles):
        pole.view_age_s = pole.latency_s + view_ages_s[row]
        workspace.pole_weights[row], pole.alive_mask = pole.weight, 0
        for index in range(TOKENS_PER_POLE * workspace.table.parameters[0].reads_detections):
            pole.alive_mask |= np.int64(coverage.is_token_alive[row, index]) << index
    _measure_poles(workspace, batch, token_lags_s)
    return frame_count


@internal_kernel
def _estimate_due_slots(workspace: Workspace, coverage: Coverage, frame_count: int) -> None:
    table, indices = workspace.table, workspace.indices[: select_due_slots(workspace, coverage)]
    for start in range(0, len(indices), LANE_COUNT):
        for lane, index in enumerate(indices[start : start + LANE_COUNT]):
            prefetch_rows(table.modes, index, 1)
            clear_record(workspace.contexts[lane])
            describe_misses(workspace.contexts[lane], workspace, np.int64(index).item(), coverage)
            prefetch_rows(table.sums, index, 1)
            prefetch_rows(workspace.memories, index, 1)
        for lane, index in enumerate(indices[start : start + LANE_COUNT]):
            later_index = indices[min(start + lane + LANE_COUNT, len(indices) - 1)]
            prefetch_rows(table.slots, later_index, 1)
            prefetch_links(table.links, later_index)
            relate_slot(workspace.contexts[lane], table, workspace.grid, np.int64(index).item())
        estimate_block(workspace, indices[start : start + LANE_COUNT], frame_count)


@kernel
def estimate_slots(reference: Reference, coverage: Coverage, frame_count: int) -> None:
    """Apply the sums of the slots that are due, and update their estimates."""
    _estimate_due_slots(reference.value, coverage, frame_count)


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
    offsets, members = select_objects(slots, centres_xy_m, result_count)
    objects = build_object_table(table, offsets, members, centres_xy_m)
    is_incomplete = np.empty(result_count, np.bool_)
    for row in range(result_count):
        is_incomplete[row] = table.refused_birth_counts[row] > 0
    mark_crowds(objects, is_incomplete)
    pairs = _collect_pairs(slots, offsets, members, workspace.pairs)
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
