"""Splits a slot whose sensors report two road users, of which none of them sees both.

Association accepts a single token from a neighbour, but the sensors' mean positions show the gap.
"""

from typing import Final

import numpy as np

from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.constants import BUS, CAR, CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.displacement import displace_slot
from polefuse.fusion.existence.bodies import Body, are_unshared, compare_bodies
from polefuse.fusion.existence.classes import get_label
from polefuse.fusion.existence.sensors import get_bias_variance, record_bias
from polefuse.fusion.existence.state import NO_TOKEN, ModelState
from polefuse.fusion.existence.views import clear_view, get_position, is_teaching
from polefuse.fusion.geometry import measure_square
from polefuse.fusion.grid import insert_slot
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.lifecycle import create_slot
from polefuse.fusion.pair_features import get_speed
from polefuse.fusion.slots import (
    NO_CLASS,
    SENSORS_PER_POLE,
    Record,
    RecordArray,
    X,
    Y,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

_MIN_RESIDUAL_COUNT: Final = 3
_MIN_SUPPORT: Final = 3.0
_SCATTER_SHARE: Final = 0.5  # of the variance of a view's residuals; the slot's jitter is the rest
# Calibration does not align the sensors of one pole, so their positions may differ by this much.
_SENSOR_OFFSET_M: Final = 0.4
_MIN_SPEED_M_S: Final = 1.5
_MAX_MIDDLE_SHARE: Final = 0.2
_MIN_BIAS_COUNT: Final = 15  # tokens; two road users are split before that
_BIAS_SAMPLE_S: Final = 5.0  # a road user is one sample of a sensor's bias per this time


@internal_kernel
def _is_steady(view: Record) -> bool:
    return bool(view.residual_count >= _MIN_RESIDUAL_COUNT and view.support >= _MIN_SUPPORT)


@internal_kernel
def _get_class(slot: Record, view: Record) -> int:
    """Return the view's label, or the slot's class if that label is doubtful."""
    class_index = get_label(view)
    is_unclassified = class_index == CAR and view.sensor_row % SENSORS_PER_POLE > 0
    is_doubtful = class_index == NO_CLASS or is_unclassified
    return int(slot.estimate.class_index) if is_doubtful else class_index


@internal_kernel
def _get_body(state: ModelState, slot: Record, view: Record) -> Body:
    """Return what the view reports."""
    class_index = _get_class(slot, view)
    length_m, width_m = CLASS_SIZES_M[0, class_index], CLASS_SIZES_M[1, class_index]
    # After a start, the sensor's scatter is not measured yet, but the view's own tokens show it.
    count, own_m2 = view.residual_count, _SCATTER_SHARE * view.residual_variance_m2
    variance_m2 = max(view.scatter_m2 / count, own_m2 / (count - 1))
    variance_m2 += get_bias_variance(state.sensors[view.sensor_row], state.parameters[0])
    position_m = get_position(slot) + complex(view.mean_residual_m)
    return Body(position_m, float(variance_m2), class_index, length_m, width_m)


@internal_kernel
def _compare_views(
    state: ModelState, poles: RecordArray, slot: Record, view: Record, other: Record
) -> float:
    """Return the log-odds that two steady views report one road user."""
    is_one_pole = view.sensor_row // SENSORS_PER_POLE == other.sensor_row // SENSORS_PER_POLE
    first, second = _get_body(state, slot, view), _get_body(state, slot, other)
    sensor_rows, margin_m = (view.sensor_row, other.sensor_row), _SENSOR_OFFSET_M * is_one_pole
    is_unshared = are_unshared(state.fields, poles, sensor_rows, first, second)
    return compare_bodies(first, second, slot, margin_m, is_unshared, state.parameters[0])


@internal_kernel
def _learn_bias(state: ModelState, slot: Record, view: Record, other: Record) -> None:
    """Record the offset between two steady views, in a direction in which a body is narrow."""
    offset_m = view.mean_residual_m - other.mean_residual_m
    square_m2 = measure_square(offset_m) / 2
    if slot.estimate.class_index <= BUS:
        square_m2 = (offset_m * complex(slot.cosine, -slot.sine)).imag ** 2
    square_m2 -= view.scatter_m2 / view.residual_count + other.scatter_m2 / other.residual_count
    is_known = min(view.residual_count, other.residual_count) >= _MIN_BIAS_COUNT
    is_known &= slot.estimate.class_index > BUS or slot.has_axis > 0
    weight = is_known * other.hit * state.sensors[other.sensor_row].period_s / _BIAS_SAMPLE_S
    record_bias(state.sensors[view.sensor_row], square_m2 / 2, weight)
    record_bias(state.sensors[other.sensor_row], square_m2 / 2, weight)


@internal_kernel
def _shift_slot(workspace: Workspace, state: ModelState, index: int) -> None:
    """Move a slot to the mean of its views, without giving it a velocity."""
    table, views = workspace.table, state.views[index, : state.beliefs[index].view_count]
    slot, total_m, count = table.slots[index], 0j, 1e-6
    for view in views:
        total_m += view.residual_count * view.mean_residual_m
        count += view.residual_count
        view.residual_count = 0
    displace_slot(table, index, total_m / count)
    for axis in range(2):
        slot.size_precisions[axis] = slot.weighted_log_sizes[axis] = 0.0
    for class_index in range(CLASS_COUNT):
        state.beliefs[index].label_counts[class_index] = 0
    state.beliefs[index].distinct_evidence = state.parameters[0].max_distinct_evidence


@internal_kernel
def _split_slot(
    workspace: Workspace, state: ModelState, index: int, first: int, second: int
) -> None:
    """Move the views that are closer to view second than to view first to a copy of the slot."""
    table, slot = workspace.table, workspace.table.slots[index]
    x_m, y_m = slot.state[X], slot.state[Y]
    copy_index = create_slot(table, workspace.grid.centres_xy_m, x_m, y_m, get_speed(slot.estimate))
    if copy_index == NO_SLOT:
        return
    object_id = table.slots[copy_index].object_id
    table.slots[copy_index], state.beliefs[copy_index] = slot, state.beliefs[index]
    table.slots[copy_index].object_id = object_id
    for column in range(table.modes.shape[1]):
        table.modes[copy_index, column] = table.modes[index, column]
    for column in range(workspace.memories.shape[1]):
        workspace.memories[copy_index, column] = workspace.memories[index, column]
    views = state.views[index, : state.beliefs[index].view_count]
    first_m, second_m = views[first].mean_residual_m, views[second].mean_residual_m
    for view_index, view in enumerate(views):
        state.views[copy_index, view_index] = view
        is_moved = abs(view.mean_residual_m - second_m) < abs(view.mean_residual_m - first_m)
        if is_moved and view.token_index != NO_TOKEN:
            pole = workspace.poles[view.sensor_row // SENSORS_PER_POLE]
            if pole.slot_indices[view.token_index] == index:
                pole.slot_indices[view.token_index] = copy_index
        cleared = view if is_moved else state.views[copy_index, view_index]
        clear_view(cleared, view.sensor_row, table.counters[0].frame)
    state.beliefs[index].owner_index, state.beliefs[copy_index].owner_index = first, second
    _shift_slot(workspace, state, index)
    _shift_slot(workspace, state, copy_index)
    insert_slot(workspace.grid, copy_index, table.slots[copy_index])


@internal_kernel
def _has_view_between(views: RecordArray, first: int, second: int) -> bool:
    """Return whether a steady view lies midway between two, which then are errors of one body."""
    start_m, has_view = views[first].mean_residual_m, False
    offset_m = views[second].mean_residual_m - start_m
    for view in views:
        share = ((view.mean_residual_m - start_m) * offset_m.conjugate()).real / measure_square(
            offset_m
        )
        has_view |= _is_steady(view) and abs(share - 0.5) < _MAX_MIDDLE_SHARE
    return has_view


@internal_kernel
def check_split(workspace: Workspace, state: ModelState, index: int) -> None:
    """Split slot index if its views show two road users, and otherwise set hidden_class_index."""
    slot, belief = workspace.table.slots[index], state.beliefs[index]
    views, first = state.views[index, : belief.view_count], np.int64(belief.owner_index).item()
    second, log_odds, slot.hidden_class_index = first, state.parameters[0].split_log_odds, NO_CLASS
    is_pedestrian = slot.estimate.class_index == PEDESTRIAN
    is_moving = get_speed(slot.estimate) > _MIN_SPEED_M_S
    if belief.view_count == 0:  # a seeded slot, before its first view check
        return
    owner_class_index = _get_class(slot, views[first])
    for view_index, view in enumerate(views):
        if not _is_steady(view):
            continue
        class_index = _get_class(slot, view)
        if (class_index == PEDESTRIAN) != is_pedestrian:
            slot.hidden_class_index = class_index
        if view_index != first and _is_steady(views[first]):
            candidate = _compare_views(state, workspace.poles, slot, views[first], view)
            # Vehicles that keep their offset while they drive are likelier one, seen by a wrongly
            # surveyed pole. If they are two, association separates them when their speeds differ.
            is_lockstep = is_moving and max(class_index, owner_class_index) <= BUS
            if candidate < log_odds and not is_lockstep:
                second, log_odds = view_index, candidate
            if is_teaching(belief) and class_index == owner_class_index:
                _learn_bias(state, slot, views[first], view)
    if second != first and not _has_view_between(views, first, second):
        _split_slot(workspace, state, index, first, second)
