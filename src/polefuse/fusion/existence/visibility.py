"""The evidence against a road user from sensors that can see its position and do not report it."""

import math
from typing import Final

from polefuse.constants import BUS, CAR
from polefuse.fusion.existence.sensors import get_visibility, record_visibility
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.existence.views import get_moving_share, get_position, is_teaching
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.grid import find_neighbours
from polefuse.fusion.slots import SENSORS_PER_POLE, VX, VY, X, Y
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

# A road user is one opportunity for a hit per this distance, and per this time.
_OPPORTUNITY_M: Final = 4.0
_OPPORTUNITY_S: Final = 20.0
_OCCLUDER_RADIUS_M: Final = 14.0  # how far a truck or a bus can hide a road user
_OCCLUDER_MARGIN_M: Final = 0.5
_ADJACENT_M: Final = 2.0  # a detector may merge the boxes of closer road users
_OCCLUDED_SHARE: Final = 0.8


@internal_kernel
def _is_occluded(workspace: Workspace, index: int, pole_m: complex, neighbour_count: int) -> bool:
    """Return whether one of grid.neighbours can hide slot index from a sensor at pole_m."""
    slots = workspace.table.slots
    position_m = get_position(slots[index])
    sight = (pole_m - position_m) * (1 / (measure_length(pole_m - position_m) + 1e-6))
    for other_index in workspace.grid.neighbours[:neighbour_count]:
        other = slots[other_index].estimate
        offset_m = (get_position(slots[other_index]) - position_m) * sight.conjugate()
        radius_m = (other.length_m + other.width_m) / 4 + _OCCLUDER_MARGIN_M
        depth_m = _OCCLUDER_RADIUS_M if CAR < other.class_index <= BUS else radius_m + _ADJACENT_M
        is_between = 0 < offset_m.real < depth_m and abs(offset_m.imag) < radius_m
        if other_index != index and (is_between or measure_length(offset_m) < _ADJACENT_M):
            return True
    return False


@internal_kernel
def update_visibility(workspace: Workspace, state: ModelState, index: int) -> None:
    """Update the views' miss_evidence, and let a real slot teach its sensors where they can see."""
    slot, belief = workspace.table.slots[index], state.beliefs[index]
    parameters, neighbour_count = state.parameters[0], -1
    speed_m_s, belief.miss_evidence = measure_length(complex(slot.state[VX], slot.state[VY])), 0.0
    for view_index, view in enumerate(state.views[index, : belief.view_count]):
        sensor, weight, evidence = state.sensors[view.sensor_row], view.hit + view.miss, 0.0
        pole = workspace.poles[view.sensor_row // SENSORS_PER_POLE]
        pole_m = complex(pole.x_m, pole.y_m)
        offset_m = get_position(slot) - pole_m
        is_witness = sensor.has_tokens and not pole.is_doubtful
        if view.miss > 0 and is_witness and belief.corroboration < 2 * parameters.max_support:
            if neighbour_count < 0:
                x_m, y_m = slot.state[X], slot.state[Y]
                neighbour_count = find_neighbours(workspace.grid, x_m, y_m, _OCCLUDER_RADIUS_M, 0.5)
            is_occluded = _is_occluded(workspace, index, pole_m, neighbour_count)
            visibility = get_visibility(sensor, belief.category, offset_m)
            visibility *= parameters.max_visibility * (1 - _OCCLUDED_SHARE * is_occluded)
            evidence = -math.log(1 - visibility)
        gain = weight * min(sensor.period_s / parameters.miss_time_s, 1.0)
        view.miss_evidence += gain * (evidence - view.miss_evidence)
        belief.miss_evidence += view.miss_evidence * (view_index != belief.owner_index)
        if weight > 0 and is_teaching(belief):
            weight *= sensor.period_s * (speed_m_s / _OPPORTUNITY_M + 1 / _OPPORTUNITY_S)
            record_visibility(sensor, belief.category, offset_m, view.hit, weight)
    # A moving road user leaves an occlusion, so the same misses say more about it.
    share = get_moving_share(slot)
    moving = belief.miss_evidence * parameters.moving_miss_factor
    standing = parameters.max_standing_miss_evidence * math.tanh(
        belief.miss_evidence / parameters.max_standing_miss_evidence
    )
    belief.miss_evidence = share * moving + (1 - share) * standing
