"""Pedestrians, who walk between waypoints on the pavements and crosswalks of one intersection."""

import math

from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, RecordArray, compute_norm, wrap_angle
from polefuse.simulation.world.random_numbers import derive_key, draw_between, draw_uniform
from polefuse.simulation.world.traffic.conflicts import compute_yield_distance
from polefuse.simulation.world.traffic.jaywalking import steer_jaywalker
from polefuse.simulation.world.traffic.roads import (
    DIRECTION_COUNT,
    LEFT_CROSSWALK,
    PARKING_OFFSET_M,
    PAVEMENT_RANGE_M,
    RIGHT_CROSSWALK,
    WALK_STEPS,
    get_steps_since_green,
    rotate_to_direction,
)
from polefuse.simulation.world.traffic.state import (
    AT_BUS_STOP,
    BUS_STEP_OUT,
    CROSSING,
    DRIVING,
    JAYWALKING,
    NO_TICKET,
    STANDING,
    STEP_OUT_DISTANCE_M,
    STEPPING_OUT,
    WAITING_TO_CROSS,
    WALKING_AWAY,
    WALKING_TO_CORNER,
    issue_ticket,
)

# Distances from the centre line of the street.
WAYPOINT_OFFSET_RANGE_M = (11.3, 13.7)
BUS_STOP_OFFSET_M = 13.0
_STEP_OUT_OFFSET_M = 4.6
_ROAD_EDGE_M = 8.2

_DESTINATION_RANGE_M = (17.0, 58.0)  # along a leg, before clipping to the pavement's end
_PAVEMENT_END_M = 46.0
_STANDING_DURATION_RANGE_S = (2.0, 30.0)
_FIRST_CROSSING_PROBABILITY = 0.8
_NEXT_CROSSING_PROBABILITY = 0.25

_STEP_OUT_SPEED_M_S = 2.2
_ARRIVAL_RADIUS_M = 0.4
_AVOIDANCE_RADIUS_M = 1.6
_VELOCITY_TIME_CONSTANT_S = 0.4
_STOPPING_TIME_S = 0.8
_MAX_TURN_RATE_RAD_S = 3.0
_MIN_SPEED_M_S = 0.02


@kernel
def get_pavement_end(intersection: Record) -> float:
    """Return how far along a leg the intersection's pedestrians walk."""
    return float(min(_PAVEMENT_END_M, intersection.block_length_m / 2 - 1))


@internal_kernel
def _get_path_coordinates(agent: Record) -> tuple[float, float]:
    """Return agent's position along agent.direction and to the left of it."""
    return rotate_to_direction(agent.box.x_m, agent.box.y_m, -agent.direction % DIRECTION_COUNT)


@internal_kernel
def _set_waypoint(agent: Record, x_m: float, y_m: float) -> None:
    """Aim at (x_m, y_m), mirrored into the quadrant that agent is in."""
    agent.target_x_m = math.copysign(x_m, agent.box.x_m)
    agent.target_y_m = math.copysign(y_m, agent.box.y_m)


@internal_kernel
def _leave_corner(intersection: Record, agent: Record, key: int) -> None:
    """Choose a crosswalk or a destination along a leg."""
    has_crossed = agent.activity == CROSSING
    probability = _NEXT_CROSSING_PROBABILITY if has_crossed else _FIRST_CROSSING_PROBABILITY
    axis = int(2 * draw_uniform(key, 0))
    agent.ticket = NO_TICKET
    if draw_uniform(key, 1) < probability:
        agent.activity = WAITING_TO_CROSS
        agent.direction = (agent.direction + 1) % 2 if has_crossed else axis
        if _get_path_coordinates(agent)[0] > 0:
            agent.direction += 2
        agent.movement = LEFT_CROSSWALK if _get_path_coordinates(agent)[1] > 0 else RIGHT_CROSSWALK
        return
    agent.activity = WALKING_AWAY
    along_m = min(draw_between(key, 2, _DESTINATION_RANGE_M), get_pavement_end(intersection))
    offset_m = draw_between(key, 3, WAYPOINT_OFFSET_RANGE_M)
    x_m, y_m = rotate_to_direction(along_m, offset_m, axis)
    _set_waypoint(agent, x_m, y_m)


@internal_kernel
def _update_bus_passenger(intersection: Record, agent: Record, step: int) -> None:
    """Wait on the pavement, or in front of the bus while a step-out is pending."""
    if step >= agent.activity_end_step:
        agent.activity = AT_BUS_STOP
    offset_m = BUS_STOP_OFFSET_M
    if agent.activity == STEPPING_OUT:
        offset_m = _STEP_OUT_OFFSET_M
    elif intersection.pending_near_misses[BUS_STEP_OUT] > 0:
        offset_m = PARKING_OFFSET_M
    agent.target_x_m, agent.target_y_m = rotate_to_direction(
        STEP_OUT_DISTANCE_M, -offset_m, agent.direction
    )
    is_in_road = -_get_path_coordinates(agent)[1] < _ROAD_EDGE_M
    intersection.is_pedestrian_in_road = is_in_road or agent.activity == STEPPING_OUT


@internal_kernel
def _update_activity(intersection: Record, agent: Record, is_crowded: bool, step: int) -> None:
    box, key = agent.box, derive_key(agent.key, step)
    distance_m = compute_norm(agent.target_x_m - box.x_m, agent.target_y_m - box.y_m)
    has_arrived = distance_m < (2 * _AVOIDANCE_RADIUS_M if is_crowded else _ARRIVAL_RADIUS_M)
    near_m, far_m = min(abs(box.x_m), abs(box.y_m)), max(abs(box.x_m), abs(box.y_m))
    if agent.activity == STANDING:
        if step >= agent.activity_end_step:
            agent.activity = WALKING_TO_CORNER
            x_m = draw_between(key, 0, WAYPOINT_OFFSET_RANGE_M)
            _set_waypoint(agent, x_m, draw_between(key, 1, WAYPOINT_OFFSET_RANGE_M))
    elif agent.activity == WAITING_TO_CROSS:
        if get_steps_since_green(intersection, agent.direction, step) < WALK_STEPS:
            agent.activity = CROSSING
            issue_ticket(intersection, agent)
            along_m = draw_between(key, 0, WAYPOINT_OFFSET_RANGE_M)
            offset_m = draw_between(key, 1, WAYPOINT_OFFSET_RANGE_M)
            agent.target_x_m, agent.target_y_m = rotate_to_direction(
                along_m, math.copysign(offset_m, _get_path_coordinates(agent)[1]), agent.direction
            )
    elif agent.activity == WALKING_AWAY:
        if has_arrived:
            agent.activity = STANDING
            duration_s = draw_between(key, 0, _STANDING_DURATION_RANGE_S)
            agent.activity_end_step = step + int(duration_s * FRAMES_PER_SECOND)
    elif has_arrived and near_m >= PAVEMENT_RANGE_M[0] and far_m <= PAVEMENT_RANGE_M[1]:
        _leave_corner(intersection, agent, key)


@internal_kernel
def _scan_neighbours(
    agent: Record, agents: RecordArray, zones: RecordArray
) -> tuple[float, float, float]:
    """Return the repulsion (x, y) from other pedestrians, and the distance free of vehicles."""
    repulsion_x, repulsion_y, free_m = 0.0, 0.0, math.inf
    for other in agents:
        if other.activity >= STANDING and agent.activity < AT_BUS_STOP:
            offset_x, offset_y = agent.box.x_m - other.box.x_m, agent.box.y_m - other.box.y_m
            if 0 < offset_x**2 + offset_y**2 < _AVOIDANCE_RADIUS_M**2:
                strength = _AVOIDANCE_RADIUS_M / compute_norm(offset_x, offset_y) - 1
                repulsion_x += strength * offset_x
                repulsion_y += strength * offset_y
        elif other.activity == DRIVING and agent.activity == CROSSING:
            free_m = min(free_m, compute_yield_distance(zones, agent, other))
    return repulsion_x, repulsion_y, max(0.0, free_m - _ARRIVAL_RADIUS_M)


@internal_kernel
def _compute_desired_velocity(
    agent: Record, repulsion_x: float, repulsion_y: float, free_m: float
) -> tuple[float, float]:
    offset_x, offset_y = agent.target_x_m - agent.box.x_m, agent.target_y_m - agent.box.y_m
    distance_m = compute_norm(offset_x, offset_y)
    is_waiting = agent.activity == STANDING or agent.activity == WAITING_TO_CROSS
    if is_waiting or distance_m < _ARRIVAL_RADIUS_M / 2:
        return 0.0, 0.0
    speed_m_s = _STEP_OUT_SPEED_M_S if agent.activity == STEPPING_OUT else agent.desired_speed_m_s
    speed_m_s = min(speed_m_s, min(distance_m, free_m) / _STOPPING_TIME_S)
    forward_x, forward_y = offset_x / distance_m, offset_y / distance_m
    # Repulsion from ahead becomes a sidestep, so opposing pedestrians pass each other.
    opposition = max(0.0, -repulsion_x * forward_x - repulsion_y * forward_y)
    leftward = repulsion_y * forward_x - repulsion_x * forward_y
    sidestep = leftward + math.copysign(4 * opposition, leftward)
    scale = speed_m_s / compute_norm(1.0, sidestep)
    return scale * (forward_x - sidestep * forward_y), scale * (forward_y + sidestep * forward_x)


@internal_kernel
def _confine_velocity(position_m: float, velocity_m_s: float, max_offset_m: float) -> float:
    """Limit one velocity component so that the coordinate stays on the pavement."""
    sign = math.copysign(1.0, position_m)
    lowest = (PAVEMENT_RANGE_M[0] - abs(position_m)) / _VELOCITY_TIME_CONSTANT_S
    highest = (max_offset_m - abs(position_m)) / _VELOCITY_TIME_CONSTANT_S
    return sign * min(max(sign * velocity_m_s, lowest), highest)


@internal_kernel
def _advance_pedestrian(agent: Record, desired_x_m_s: float, desired_y_m_s: float) -> None:
    box, gain = agent.box, FRAME_PERIOD_S / _VELOCITY_TIME_CONSTANT_S
    velocity_x = box.velocity_x_m_s + gain * (desired_x_m_s - box.velocity_x_m_s)
    velocity_y = box.velocity_y_m_s + gain * (desired_y_m_s - box.velocity_y_m_s)
    if agent.activity < AT_BUS_STOP:
        is_crossing = agent.activity == CROSSING
        is_at_crosswalk = is_crossing or agent.activity == WAITING_TO_CROSS
        max_offset_m = PAVEMENT_RANGE_M[1] if is_at_crosswalk else math.inf
        if not is_crossing or agent.direction % 2 == 1:
            velocity_x = _confine_velocity(box.x_m, velocity_x, max_offset_m)
        if not is_crossing or agent.direction % 2 == 0:
            velocity_y = _confine_velocity(box.y_m, velocity_y, max_offset_m)
    agent.speed_m_s = compute_norm(velocity_x, velocity_y)
    if agent.speed_m_s < _MIN_SPEED_M_S:
        velocity_x, velocity_y = 0.0, 0.0
    else:
        turn_rad = wrap_angle(math.atan2(velocity_y, velocity_x) - box.heading_rad)
        limit_rad = _MAX_TURN_RATE_RAD_S * FRAME_PERIOD_S * min(1.0, agent.speed_m_s)
        box.heading_rad = wrap_angle(box.heading_rad + min(max(turn_rad, -limit_rad), limit_rad))
    box.x_m += (box.velocity_x_m_s + velocity_x) / 2 * FRAME_PERIOD_S
    box.y_m += (box.velocity_y_m_s + velocity_y) / 2 * FRAME_PERIOD_S
    box.velocity_x_m_s, box.velocity_y_m_s = velocity_x, velocity_y
    agent.station_m = _get_path_coordinates(agent)[0]


@internal_kernel
def move_pedestrians(
    intersection: Record, agents: RecordArray, zones: RecordArray, step: int
) -> None:
    """Advance the intersection's pedestrians by one step."""
    for agent in agents:
        if agent.activity < STANDING:
            continue
        if agent.activity == JAYWALKING:
            velocity_x, velocity_y = steer_jaywalker(agent, agents, step)
            _advance_pedestrian(agent, velocity_x, velocity_y)
            continue
        repulsion_x, repulsion_y, free_m = _scan_neighbours(agent, agents, zones)
        velocity_x, velocity_y = _compute_desired_velocity(agent, repulsion_x, repulsion_y, free_m)
        _advance_pedestrian(agent, velocity_x, velocity_y)
        if agent.activity >= AT_BUS_STOP:
            _update_bus_passenger(intersection, agent, step)
        else:
            _update_activity(intersection, agent, repulsion_x != 0 or repulsion_y != 0, step)
