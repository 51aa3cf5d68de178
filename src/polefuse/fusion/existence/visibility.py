"""The evidence against a road user from sensors that can see its position and do not report it."""

import math
from typing import Final

from polefuse.constants import BUS, CAR, PEDESTRIAN
from polefuse.fusion.existence.echoes import update_echo
from polefuse.fusion.existence.fields import is_in_field
from polefuse.fusion.existence.sensors import (
    count_seen_users,
    get_real_mean,
    get_visibility,
    prefetch_cells,
    record_visibility,
)
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.existence.views import get_moving_share, get_position, is_proven
from polefuse.fusion.geometry import measure_length, measure_square
from polefuse.fusion.grid import find_neighbours
from polefuse.fusion.slots import SENSORS_PER_POLE, VX, VY, Record, X, Y
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

# A road user is one opportunity for a hit per this distance, and per this time.
_OPPORTUNITY_M: Final = 4.0
_OPPORTUNITY_S: Final = 20.0
_OCCLUDER_RADIUS_M: Final = 14.0  # how far a truck or a bus can hide a road user
_OCCLUDER_MARGIN_M: Final = 0.5
_ADJACENT_M: Final = 2.0  # a detector may merge the boxes of closer road users
_OCCLUDED_SHARE: Final = 0.8
_MIN_PRESUMED_EVIDENCE: Final = 0.01
# A sensor is confident only after this support, and this many independent scores.
_MIN_CONFIDENT_SUPPORT: Final = 3.0
_MIN_CONFIDENT_WEIGHT: Final = 3.0


@internal_kernel
def _compute_sight(position_m: complex, pole_m: complex) -> complex:
    return complex((pole_m - position_m) * (1 / (measure_length(pole_m - position_m) + 1e-6)))


@internal_kernel
def _is_occluded(workspace: Workspace, index: int, pole_m: complex, neighbour_count: int) -> bool:
    """Return whether one of grid.neighbours can hide slot index from a sensor at pole_m."""
    slots = workspace.table.slots
    position_m = get_position(slots[index])
    sight, is_occluded = _compute_sight(position_m, pole_m), False
    for other_index in workspace.grid.neighbours[:neighbour_count]:
        other = slots[other_index].estimate
        offset_m = (get_position(slots[other_index]) - position_m) * sight.conjugate()
        radius_m = (other.length_m + other.width_m) / 4 + _OCCLUDER_MARGIN_M
        depth_m = _OCCLUDER_RADIUS_M if CAR < other.class_index <= BUS else radius_m + _ADJACENT_M
        is_between = (offset_m.real > 0) & (offset_m.real < depth_m)
        is_between &= abs(offset_m.imag) < radius_m
        is_adjacent = measure_square(offset_m) < _ADJACENT_M**2
        is_occluded |= (other_index != index) & (is_between | is_adjacent)
    return is_occluded


@internal_kernel
def _measure_confidence(state: ModelState, index: int) -> float:
    """Return how steadily and highly the best sensor scores slot index, from 0 to 1.

    It does not depend on the misses of other sensors.
    """
    belief, parameters, confidence = state.beliefs[index], state.parameters[0], 0.0
    for view_index, view in enumerate(state.views[index, : belief.view_count]):
        if view.support >= _MIN_CONFIDENT_SUPPORT or view_index == belief.owner_index:
            real_mean = get_real_mean(state.sensors[view.sensor_row], belief.category, parameters)
            threshold = min(parameters.confident_log_odds, real_mean - parameters.confidence_margin)
            share = min(1 + (view.mean_log_odds - threshold) / parameters.confidence_margin, 1.0)
            confidence = max(
                confidence, share * min(view.score_weight / _MIN_CONFIDENT_WEIGHT, 1.0)
            )
    return confidence


@internal_kernel
def _limit_misses(state: ModelState, slot: Record, evidence: float, confidence: float) -> float:
    """Return the worth of misses that would be worth evidence if they were independent."""
    if evidence == 0:
        return 0.0
    parameters, share = state.parameters[0], get_moving_share(slot) * (1 - confidence)
    limit = parameters.max_standing_miss_evidence
    # A moving road user leaves an occlusion, so the same misses say more about it.
    moving = min(evidence * parameters.moving_miss_factor, parameters.max_moving_miss_evidence)
    return float(share * moving + (1 - share) * limit * math.tanh(evidence / limit))


@internal_kernel
def _compute_visibility(workspace: Workspace, state: ModelState, index: int, view: Record) -> float:
    """Return the share of its images in which the view's sensor should have slot index.

    That is 0 outside its declared field. Set the view's witness_percent, which is 0 where it has
    seen no traffic, unless the slot is an echo.
    """
    slot, belief = workspace.table.slots[index], state.beliefs[index]
    category = belief.category
    sensor, pole_row = state.sensors[view.sensor_row], view.sensor_row // SENSORS_PER_POLE
    pole, min_count = workspace.poles[pole_row], state.parameters[0].min_witness_count
    offset_m = get_position(slot) - complex(pole.x_m, pole.y_m)
    count = count_seen_users(sensor, category, offset_m)
    view.is_familiar = count >= min_count
    count += count_seen_users(sensor, 1 - category, offset_m) + belief.is_echo * min_count
    view.witness_percent = math.ceil(100 * min(count / min_count, 1.0))
    if count == 0 and belief.corroboration >= state.parameters[0].max_support:
        return 0.0
    is_pedestrian = slot.estimate.class_index == PEDESTRIAN
    if not is_in_field(state.fields[pole_row], pole, offset_m, is_pedestrian):
        return 0.0
    return float(get_visibility(sensor, category, offset_m))


@internal_kernel
def prefetch_visibility(workspace: Workspace, state: ModelState, index: int) -> None:
    """Start loading the parts of the sensors' maps that update_visibility uses for slot index."""
    belief, position_m = state.beliefs[index], get_position(workspace.table.slots[index])
    for view in state.views[index, : belief.view_count * belief.is_active]:
        sensor = state.sensors[view.sensor_row]
        if sensor.has_image:
            pole = workspace.observers[view.sensor_row // SENSORS_PER_POLE]
            has_token = view.token_frame == workspace.table.counters[0].frame
            offset_m = position_m - complex(pole.x_m, pole.y_m)
            prefetch_cells(sensor, belief.category, offset_m, has_token)


@internal_kernel
def update_visibility(workspace: Workspace, state: ModelState, index: int) -> None:
    """Update the views' miss_evidence, and let a confident slot teach where sensors can see."""
    slot, belief = workspace.table.slots[index], state.beliefs[index]
    parameters, neighbour_count, total = state.parameters[0], -1, 0.0
    speed_m_s, belief.familiar_evidence = measure_length(complex(slot.state[VX], slot.state[VY])), 0
    presumed_total = 0.0
    update_echo(workspace, state, index)
    confidence = 0.0 if belief.is_echo else _measure_confidence(state, index)
    is_present = belief.departure_evidence < 1 and belief.duplicate_log_odds < -1
    belief.is_confident = is_present and confidence == 1
    for view_index, view in enumerate(state.views[index, : belief.view_count]):
        sensor, weight = state.sensors[view.sensor_row], view.hit + view.miss
        pole = workspace.poles[view.sensor_row // SENSORS_PER_POLE]
        pole_m, visibility, evidence = complex(pole.x_m, pole.y_m), 0.0, 0.0
        is_witness = sensor.has_tokens and not pole.is_doubtful
        if view.miss > 0 and is_witness and belief.corroboration < 2 * parameters.max_support:
            visibility = _compute_visibility(workspace, state, index, view)
        if visibility > 0:
            if neighbour_count < 0 and view.witness_percent:
                x_m, y_m = slot.state[X], slot.state[Y]
                neighbour_count = find_neighbours(workspace.grid, x_m, y_m, _OCCLUDER_RADIUS_M, 0.5)
            count = neighbour_count if view.witness_percent else 0
            is_occluded = _is_occluded(workspace, index, pole_m, count)
            visibility *= parameters.max_visibility * (1 - _OCCLUDED_SHARE * is_occluded)
            evidence = -math.log(1 - visibility)
        gain = weight * min(sensor.period_s / parameters.miss_time_s, 1.0)
        view.miss_evidence += gain * (evidence - view.miss_evidence)
        if view_index != belief.owner_index:
            total += view.miss_evidence * 0.01 * view.witness_percent
            presumed_total += view.miss_evidence
            belief.familiar_evidence += view.miss_evidence * view.is_familiar
        if weight > 0 and belief.is_confident and is_proven(belief):
            weight *= sensor.period_s * (speed_m_s / _OPPORTUNITY_M + 1 / _OPPORTUNITY_S)
            record_visibility(
                sensor, belief.category, get_position(slot) - pole_m, view.hit, weight
            )
    belief.miss_evidence = _limit_misses(state, slot, total, confidence)
    belief.presumed_evidence = belief.miss_evidence
    if presumed_total > total + _MIN_PRESUMED_EVIDENCE:
        # One obstacle can hide the place from all of them, so they have the lower limit.
        presumed = _limit_misses(state, slot, presumed_total, 1.0)
        belief.presumed_evidence = max(presumed, belief.miss_evidence)
