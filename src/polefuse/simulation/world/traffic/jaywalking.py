"""Pedestrians who cross a leg back and forth, away from the crosswalk and whatever the signal.

A jaywalker's direction points outwards along its leg, and its station is its distance from the
centre. An offset is the distance to the left of that leg's centre line. Drivers brake for a
jaywalker in their lane, who in turn does not step in front of a vehicle that cannot stop.
"""

import math

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.jit import internal_kernel
from polefuse.simulation.world.objects import Record, RecordArray
from polefuse.simulation.world.random_numbers import derive_key, draw_between, draw_uniform
from polefuse.simulation.world.traffic.roads import (
    DIRECTION_COUNT,
    LANE_WIDTH_M,
    PAVEMENT_RANGE_M,
    RIGHT_OFFSETS_M,
    get_exit_direction,
    get_exit_distance,
    is_changing_lane,
    rotate_to_direction,
)
from polefuse.simulation.world.traffic.state import DRIVING

_DECISION_INTERVAL_RANGE_S = (1.0, 4.0)
_STOP_PROBABILITY, _WALK_PROBABILITY = 0.35, 0.5
_TURN_BACK_PROBABILITY = 0.1
# The vehicle in the way may itself wait for one that waits for the jaywalker.
_BLOCKED_TURN_BACK_PROBABILITY = 0.5

# Distances from a jaywalker's centre to a vehicle: at contact, at which the driver brakes, and at
# which the jaywalker waits.
_CONTACT_M, _BRAKING_CLEARANCE_M, _WAITING_CLEARANCE_M = 0.45, 0.6, 0.8
_DRIVER_PREVIEW_S = 0.5
_DRIVER_REACTION_TIME_S = 0.3
_STOPPING_TIME_S = 0.8
# The desired velocity stays this close to the current one, which limits acceleration to 4 m/s2.
_MAX_VELOCITY_ERROR_M_S = 1.6


@internal_kernel
def _get_lateral_state(jaywalker: Record) -> tuple[float, float]:
    """Return jaywalker's offset and its rate of change."""
    box, direction = jaywalker.box, -jaywalker.direction % DIRECTION_COUNT
    offset_m = rotate_to_direction(box.x_m, box.y_m, direction)[1]
    return offset_m, rotate_to_direction(box.velocity_x_m_s, box.velocity_y_m_s, direction)[1]


@internal_kernel
def _locate_crossing(vehicle: Record, jaywalker: Record) -> tuple[float, float, float]:
    """Return vehicle's gap to jaywalker's line, and the offset and half-width that it sweeps there.

    The gap is negative while vehicle is on the line, and inf if it will not come to it.
    """
    offset_m = RIGHT_OFFSETS_M[vehicle.movement]
    half_width_m = vehicle.box.width_m / 2 + vehicle.wander_amplitude_m
    if get_exit_direction(vehicle) == jaywalker.direction:
        distance_m, offset_m = jaywalker.station_m - get_exit_distance(vehicle), -offset_m
    elif vehicle.direction == (jaywalker.direction + 2) % DIRECTION_COUNT:
        distance_m = -jaywalker.station_m - vehicle.station_m
        if is_changing_lane(vehicle):
            offset_m, half_width_m = LANE_WIDTH_M, half_width_m + LANE_WIDTH_M / 2
    else:
        distance_m = math.inf
    reach_m = vehicle.box.length_m / 2 + _CONTACT_M
    return distance_m - reach_m if distance_m > -reach_m else math.inf, offset_m, half_width_m


@internal_kernel
def compute_jaywalker_gap(vehicle: Record, jaywalker: Record) -> float:
    """Return how far ahead jaywalker is in, or about to enter, vehicle's lane; otherwise inf."""
    gap_m, lane_offset_m, half_width_m = _locate_crossing(vehicle, jaywalker)
    offset_m, velocity_m_s = _get_lateral_state(jaywalker)
    offset_m -= lane_offset_m
    distance_m = min(abs(offset_m), abs(offset_m + velocity_m_s * _DRIVER_PREVIEW_S))
    is_in_lane = distance_m < half_width_m + _BRAKING_CLEARANCE_M
    return gap_m if is_in_lane and gap_m > 0 else math.inf


@internal_kernel
def is_on_approach_lanes(jaywalker: Record, vehicle: Record) -> bool:
    """Return whether jaywalker is on either lane of vehicle's approach, and not behind vehicle."""
    is_on_leg = vehicle.direction == (jaywalker.direction + 2) % DIRECTION_COUNT
    distance_m = abs(_get_lateral_state(jaywalker)[0] - LANE_WIDTH_M)
    is_on_lanes = is_on_leg and distance_m < LANE_WIDTH_M + _WAITING_CLEARANCE_M
    return bool(is_on_lanes and _locate_crossing(vehicle, jaywalker)[0] < math.inf)


@internal_kernel
def _compute_free_distance(jaywalker: Record, agents: RecordArray, offset_m: float) -> float:
    """Return how far jaywalker can go before the lane of a vehicle that cannot stop for it."""
    free_m = math.inf
    for vehicle in agents:
        if vehicle.activity != DRIVING:
            continue
        gap_m, lane_offset_m, half_width_m = _locate_crossing(vehicle, jaywalker)
        stopping_s = _DRIVER_REACTION_TIME_S + vehicle.speed_m_s / vehicle.deceleration_m_s2 / 2
        distance_m = jaywalker.crossing_sign * (lane_offset_m - offset_m)
        is_outside_lane = distance_m > half_width_m or (distance_m > 0 and gap_m < 0)
        if is_outside_lane and gap_m < vehicle.speed_m_s * stopping_s:
            free_m = min(free_m, distance_m - half_width_m - _WAITING_CLEARANCE_M)
    return max(0.0, free_m)


@internal_kernel
def _choose_gait(jaywalker: Record, is_blocked: bool, step: int) -> None:
    key = derive_key(jaywalker.key, step)
    interval_s = draw_between(key, 0, _DECISION_INTERVAL_RANGE_S)
    jaywalker.activity_end_step = step + round(interval_s * FRAMES_PER_SECOND)
    if draw_uniform(key, 1) < _STOP_PROBABILITY:
        jaywalker.gait_speed_m_s = 0.0
    elif draw_uniform(key, 1) < _STOP_PROBABILITY + _WALK_PROBABILITY:
        jaywalker.gait_speed_m_s = jaywalker.desired_speed_m_s
    else:
        jaywalker.gait_speed_m_s = jaywalker.running_speed_m_s
    probability = _BLOCKED_TURN_BACK_PROBABILITY if is_blocked else _TURN_BACK_PROBABILITY
    if draw_uniform(key, 2) < probability:
        jaywalker.crossing_sign = -jaywalker.crossing_sign


@internal_kernel
def steer_jaywalker(jaywalker: Record, agents: RecordArray, step: int) -> tuple[float, float]:
    """Update jaywalker's gait and sense of crossing, and return its desired velocity."""
    offset_m, velocity_m_s = _get_lateral_state(jaywalker)
    if step >= jaywalker.activity_end_step:
        is_blocked = _compute_free_distance(jaywalker, agents, offset_m) < _CONTACT_M
        _choose_gait(jaywalker, is_blocked, step)
    if jaywalker.crossing_sign * offset_m > PAVEMENT_RANGE_M[0]:
        jaywalker.crossing_sign = -jaywalker.crossing_sign
    free_m = _compute_free_distance(jaywalker, agents, offset_m)
    desired_m_s = jaywalker.crossing_sign * min(jaywalker.gait_speed_m_s, free_m / _STOPPING_TIME_S)
    desired_m_s = max(desired_m_s, velocity_m_s - _MAX_VELOCITY_ERROR_M_S)
    desired_m_s = min(desired_m_s, velocity_m_s + _MAX_VELOCITY_ERROR_M_S)
    return rotate_to_direction(0.0, desired_m_s, jaywalker.direction)
