"""Applies one frame's tokens and summaries to the model, after association."""

from typing import Final

import numpy as np

from polefuse.fusion.existence.classes import (
    add_label,
    count_label,
    estimate_class,
    find_rival_class,
)
from polefuse.fusion.existence.directions import check_direction
from polefuse.fusion.existence.duplicates import remove_if_enclosed, update_duplicate
from polefuse.fusion.existence.occlusions import update_occlusion
from polefuse.fusion.existence.odds import MIN_CLUTTER_LOG_ODDS, add_coincidence, estimate_existence
from polefuse.fusion.existence.ranking import measure_doubt
from polefuse.fusion.existence.sensors import record_image, record_token
from polefuse.fusion.existence.splits import check_split
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.existence.views import (
    add_position,
    add_score,
    is_proven,
    learn_from_removal,
    open_own_views,
    open_view,
    prefetch_belief,
    update_views,
)
from polefuse.fusion.existence.visibility import prefetch_visibility, update_visibility
from polefuse.fusion.interface import NO_SLOT, Coverage
from polefuse.fusion.slots import NO_CLASS, SENSORS_PER_POLE, Record, count_frames
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.blocks import clear_record
from polefuse.simd.reference import Reference

_PREFETCH_DISTANCE: Final = 3  # slots
_MAX_TOKEN_COUNT: Final = 1000
_VIEW_CHECK_FRAMES: Final = 4  # a slot's intersection or its sensors can change


@internal_kernel
def _inherit_history(state: ModelState, index: int, object_id: int, frame: int) -> None:
    """Continue the belief of the seeded slot index from its history, if there is one."""
    belief = state.beliefs[index]
    for history in state.histories:
        if history.age_s == 0:
            return
        if history.object_id == object_id:
            belief.inherited_age_s, belief.clutter_log_odds = history.age_s, MIN_CLUTTER_LOG_ODDS
            belief.corroboration = history.corroboration
            belief.motion_evidence = history.motion_evidence
            view = open_view(state, index, history.sensor_row, frame)
            view.mean_log_odds, view.score_weight = history.mean_log_odds, history.score_weight
            for power in range(2):
                view.detection_counts[power] = history.detection_counts[power]


@internal_kernel
def _renew_beliefs(workspace: Workspace, state: ModelState) -> None:
    """End the beliefs of removed slots, and start those of new ones."""
    table = workspace.table
    limit = max(state.belief_limit[0], table.counters[0].slot_limit)
    for index, belief in enumerate(state.beliefs[:limit]):
        slot = table.slots[index]
        is_active = index < table.counters[0].slot_limit and slot.is_active
        if belief.is_active and not (is_active and slot.has_belief):
            learn_from_removal(state, index)
            belief.is_active = False
        if is_active and not slot.has_belief:
            clear_record(belief)
            belief.is_active, slot.has_belief = True, 1
            belief.birth_frame = belief.hit_frame = slot.birth_frame
            belief.seed_class_index = slot.estimate.class_index if slot.seed_score > 0 else NO_CLASS
            if slot.seed_score > 0:
                _inherit_history(state, index, slot.object_id, table.counters[0].frame)
            if slot.seed_score >= 0.5:
                belief.distinct_evidence = state.parameters[0].max_distinct_evidence


@internal_kernel
def _add_token(workspace: Workspace, state: ModelState, token: Record) -> None:
    table, index = workspace.table, np.int64(token.slot_index).item()
    frame, belief = table.counters[0].frame, state.beliefs[index]
    view = open_view(state, index, token.pole_row * SENSORS_PER_POLE + token.sensor_index, frame)
    log_odds = token.objectness + table.parameters[0].object_log_odds
    add_coincidence(state, table.slots[index], belief, token)
    add_score(state, belief, view, log_odds, frame)
    add_position(view, table.slots[index], token)
    add_label(state, view, token, log_odds, frame)
    count_label(belief, token, log_odds)
    check_direction(state.sensors[view.sensor_row], table.slots[index], token)
    view.token_index, view.token_frame = token.index, frame
    belief.token_count = min(belief.token_count + 1, _MAX_TOKEN_COUNT)


@internal_kernel
def _add_pole(workspace: Workspace, state: ModelState, row: int, coverage: Coverage) -> None:
    pole, frame = workspace.poles[row], workspace.table.counters[0].frame
    tokens = workspace.tokens[pole.token_start : pole.token_end if pole.weight > 0 else 0]
    sensors = state.sensors[row * SENSORS_PER_POLE : (row + 1) * SENSORS_PER_POLE]
    for token in tokens:
        prefetch_belief(workspace, state, np.int64(token.slot_index).item())
        record_token(sensors[token.sensor_index], frame)
    camera, radar = sensors[0], sensors[1]
    camera.is_present = camera.has_tokens or not radar.has_tokens
    radar.is_present = radar.has_tokens
    is_alone = camera.is_present != radar.is_present
    for sensor in sensors:
        record_image(sensor, coverage.new_candidates[row] > 0, is_alone, frame)
    for token in tokens:
        if token.slot_index != NO_SLOT and not token.is_repeat:
            _add_token(workspace, state, token)


@internal_kernel
def _update_beliefs(workspace: Workspace, state: ModelState, coverage: Coverage) -> None:
    table, counters = workspace.table, workspace.table.counters[0]
    _renew_beliefs(workspace, state)
    for row in range(len(workspace.poles)):
        _add_pole(workspace, state, row, coverage)
    beliefs = state.beliefs[: counters.slot_limit]
    for index, belief in enumerate(beliefs):
        prefetch_belief(workspace, state, index + _PREFETCH_DISTANCE)
        prefetch_visibility(workspace, state, min(index + 1, len(beliefs) - 1))
        if belief.is_active:
            age = count_frames(belief.birth_frame, counters.frame)
            if age <= 1 or age % _VIEW_CHECK_FRAMES == 0:
                open_own_views(workspace, state, index)
            update_views(workspace, state, index, coverage)
            update_visibility(workspace, state, index)
    for index, belief in enumerate(beliefs):
        prefetch_belief(workspace, state, index + _PREFETCH_DISTANCE)
        if belief.is_active:
            check_split(workspace, state, index)
    beliefs = state.beliefs[: counters.slot_limit]  # with the slots of splits
    state.belief_limit[0] = counters.slot_limit
    for index, belief in enumerate(beliefs):
        prefetch_belief(workspace, state, index + _PREFETCH_DISTANCE)
        if belief.is_active:
            slot = table.slots[index]
            estimate_class(state, slot, index, counters.frame)
            slot.doubt = measure_doubt(slot, belief)
            is_stale = slot.hidden_class_index == slot.estimate.class_index
            if is_stale or slot.hidden_class_index == NO_CLASS:
                slot.hidden_class_index = find_rival_class(slot, belief)


@internal_kernel
def _update_scores(workspace: Workspace, state: ModelState) -> None:
    table = workspace.table
    for index, belief in enumerate(state.beliefs[: table.counters[0].slot_limit]):
        prefetch_belief(workspace, state, index + _PREFETCH_DISTANCE)
        if belief.is_active:
            remove_if_enclosed(workspace, state, index)
            slot, original_index = table.slots[index], update_duplicate(workspace, state, index)
            update_occlusion(workspace, state, index)
            estimate_existence(workspace, state, index)
            if belief.duplicate_log_odds > state.parameters[0].merge_log_odds:
                slot.is_active = False
                original = table.slots[original_index]
                if is_proven(belief) and count_frames(slot.birth_frame, original.birth_frame) > 0:
                    original.object_id = slot.object_id  # consumers know the older ID


@kernel
def update_beliefs(reference: Reference, state: Reference, coverage: Coverage) -> None:
    """Apply the frame's tokens and summaries, and set the class of every slot."""
    _update_beliefs(reference.value, state.value, coverage)


@kernel
def update_scores(reference: Reference, state: Reference) -> None:
    """Set the existence and the score of every slot, once the filter has applied its tokens."""
    _update_scores(reference.value, state.value)
