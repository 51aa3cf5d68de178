"""Car following, signals and yielding, for motor vehicles and cyclists.

An agent passes the stop line only with a ticket, and keeps out of the path of every agent with a
lower ticket. Tickets are totally ordered, so agents neither collide nor deadlock.
"""

import math
from typing import NamedTuple

import numpy as np

from polefuse.constants import FRAME_PERIOD_S
from polefuse.jit import internal_kernel
from polefuse.simulation.world.hazards import compute_time_to_collision
from polefuse.simulation.world.objects import Record, RecordArray
from polefuse.simulation.world.traffic.conflicts import compute_yield_distance, get_conflict_zone
from polefuse.simulation.world.traffic.jaywalking import compute_jaywalker_gap
from polefuse.simulation.world.traffic.roads import (
    GREEN_STEPS,
    INNER_LANE,
    QUARTER_TURNS,
    STOP_LINE_M,
    TURN_END_STATIONS_M,
    TURN_RADII_M,
    TURN_START_STATIONS_M,
    get_exit_direction,
    get_exit_distance,
    get_lane,
    get_lane_mask,
    get_steps_since_green,
    is_changing_lane,
    update_pose,
)
from polefuse.simulation.world.traffic.state import (
    DRIVING,
    JAYWALKING,
    NO_NEIGHBOUR,
    NO_TICKET,
    STEP_OUT_DISTANCE_M,
    issue_ticket,
)


class DrivingStyle(NamedTuple):
    """The parameters of the safe-speed rule."""

    deceleration_m_s2: float
    reaction_time_s: float
    standstill_gap_m: float
    lateral_acceleration_m_s2: float
    is_defensive: bool  # slows down in a turn that points the vehicle at someone


STANDSTILL_GAP_M = 1.5
NEAR_MISS_STYLE = DrivingStyle(6.5, 0.15, 0.5, 4.5, is_defensive=False)

_MAX_DECELERATION_M_S2 = 8.0
_CLASS_ACCELERATIONS_M_S2 = np.array([2.4, 1.4, 1.3, 1.2])
_MIN_SPEED_M_S = 0.1
_MIN_TURN_SPEED_M_S = 1.9
_TURN_SPEED_MARGIN_M_S = 0.3
_TURN_PREVIEW_S = 0.9
_TURN_PREVIEW_COUNT = 4
_PEDESTRIAN_CLEARANCE_M = 0.5


@internal_kernel
def get_normal_style(agent: Record) -> DrivingStyle:
    """Return the style in which agent drives outside a scripted near miss."""
    return DrivingStyle(agent.deceleration_m_s2, 1.0, STANDSTILL_GAP_M, 2.5, agent.is_defensive)


@internal_kernel
def compute_safe_speed(style: DrivingStyle, gap_m: float, leader_speed_m_s: float) -> float:
    """Return the highest speed from which a driver can stop if the leader, gap_m ahead, brakes."""
    reaction = style.deceleration_m_s2 * style.reaction_time_s
    braking = 2 * style.deceleration_m_s2 * (gap_m - style.standstill_gap_m)
    return math.sqrt(reaction**2 + max(0.0, leader_speed_m_s**2 + braking)) - reaction


@internal_kernel
def get_queue_length(agent: Record) -> float:
    """Return the length of lane that agent occupies in a queue."""
    return float(agent.box.length_m + STANDSTILL_GAP_M)


@internal_kernel
def get_stop_line_gap(agent: Record) -> float:
    """Return the distance from agent's front bumper to the stop line; negative past it."""
    return float(-STOP_LINE_M - agent.station_m - agent.box.length_m / 2)


@internal_kernel
def compute_stop_line_speed(style: DrivingStyle, agent: Record) -> float:
    """Return the highest speed from which agent stops just before the stop line."""
    return compute_safe_speed(style, get_stop_line_gap(agent) + style.standstill_gap_m / 2, 0.0)


@internal_kernel
def can_stop_at_line(style: DrivingStyle, agent: Record) -> bool:
    """Return whether agent can still stop before the stop line in this style."""
    braked_speed_m_s = float(agent.speed_m_s - style.deceleration_m_s2 * FRAME_PERIOD_S)
    return get_stop_line_gap(agent) > 0 and braked_speed_m_s < compute_stop_line_speed(style, agent)


@internal_kernel
def share_approach_lane(agent: Record, other: Record) -> bool:
    """Return whether other is a vehicle that approaches in agent's lane."""
    is_parallel = other.activity == DRIVING and other.direction == agent.direction
    return bool(is_parallel and get_lane_mask(other) & get_lane_mask(agent) != 0)


@internal_kernel
def _will_point_at_other_agent(agent: Record, agents: RecordArray) -> bool:
    """Return whether agent's path puts it on a collision course within _TURN_PREVIEW_S."""
    station_m, speed_m_s, course_count = agent.station_m, agent.speed_m_s, 0
    agent.speed_m_s += _TURN_SPEED_MARGIN_M_S
    for _ in range(_TURN_PREVIEW_COUNT):
        agent.station_m += speed_m_s * _TURN_PREVIEW_S / _TURN_PREVIEW_COUNT
        update_pose(agent)
        for other in agents:
            if course_count == 0 and not share_approach_lane(agent, other):
                course_count += compute_time_to_collision(agent.box, other.box) < math.inf
    agent.station_m, agent.speed_m_s = station_m, speed_m_s
    update_pose(agent)
    return course_count > 0


@internal_kernel
def _compute_turn_speed(style: DrivingStyle, agent: Record, agents: RecordArray) -> float:
    movement = agent.movement
    if QUARTER_TURNS[movement] == 0 or agent.station_m > TURN_END_STATIONS_M[movement]:
        return math.inf
    distance_m = max(0.0, TURN_START_STATIONS_M[movement] - agent.station_m)
    is_turning = distance_m < agent.speed_m_s * _TURN_PREVIEW_S
    braked_speed_m_s = float(agent.speed_m_s - style.deceleration_m_s2 * FRAME_PERIOD_S)
    if style.is_defensive and is_turning and _will_point_at_other_agent(agent, agents):
        return max(braked_speed_m_s, _MIN_TURN_SPEED_M_S)
    squared_speed = style.lateral_acceleration_m_s2 * TURN_RADII_M[movement]
    return math.sqrt(squared_speed + 2 * style.deceleration_m_s2 * distance_m)


@internal_kernel
def _compute_jaywalker_speed(style: DrivingStyle, agent: Record, agents: RecordArray) -> float:
    """Return the speed that jaywalkers allow. Braking exceeds style's only to avoid contact."""
    gap_m = math.inf
    for other in agents:
        if other.activity == JAYWALKING:
            gap_m = min(gap_m, compute_jaywalker_gap(agent, other))
    braking_m = max(gap_m - _PEDESTRIAN_CLEARANCE_M, gap_m / 2)
    deceleration_m_s2 = max(style.deceleration_m_s2, agent.speed_m_s**2 / (2 * braking_m))
    braked_speed_m_s = float(agent.speed_m_s - deceleration_m_s2 * FRAME_PERIOD_S)
    return max(compute_safe_speed(style, gap_m, 0.0), braked_speed_m_s)


@internal_kernel
def _compute_following_speed(
    style: DrivingStyle, agent: Record, agents: RecordArray, zones: RecordArray
) -> tuple[float, bool]:
    """Return the speed that agents allow, and whether all of agent's leaders hold tickets."""
    speed_m_s, leaders_hold_tickets = math.inf, True
    for other in agents:
        lead_m = 0.0
        if share_approach_lane(agent, other):
            has_diverged = other.station_m > get_conflict_zone(zones, other, agent).end_m
            is_merging = is_changing_lane(agent) or is_changing_lane(other)
            if is_merging or other.movement == agent.movement or not has_diverged:
                lead_m = other.station_m - agent.station_m
            if lead_m > 0 and other.ticket == NO_TICKET:
                leaders_hold_tickets = False
        elif NO_TICKET < other.ticket < agent.ticket:
            gap_m = compute_yield_distance(zones, agent, other) + style.standstill_gap_m / 2
            speed_m_s = min(speed_m_s, compute_safe_speed(style, gap_m, 0.0))
            is_same_lane = other.activity == DRIVING and get_lane(other) == get_lane(agent)
            if is_same_lane and get_exit_direction(other) == get_exit_direction(agent):
                lead_m = get_exit_distance(other) - get_exit_distance(agent)
        if lead_m > 0:
            gap_m = lead_m - (agent.box.length_m + other.box.length_m) / 2
            speed_m_s = min(speed_m_s, compute_safe_speed(style, gap_m, other.speed_m_s))
    return speed_m_s, leaders_hold_tickets


@internal_kernel
def _inspect_exit(
    style: DrivingStyle, agent: Record, intersection: Record, lanes: RecordArray, row: int
) -> tuple[float, bool]:
    """Return the speed that the exit leg allows, and whether agent could queue on that leg."""
    direction, lane = get_exit_direction(agent), get_lane(agent)
    front_m = get_exit_distance(agent) + agent.box.length_m / 2
    speed_m_s = math.inf
    passes_bus_stop = direction == intersection.bus_stop_direction and lane != INNER_LANE
    if intersection.is_pedestrian_in_road and passes_bus_stop and front_m < STEP_OUT_DISTANCE_M:
        gap_m = STEP_OUT_DISTANCE_M - _PEDESTRIAN_CLEARANCE_M - front_m
        speed_m_s = compute_safe_speed(style, gap_m, 0.0)
    if intersection.neighbour_rows[direction] == NO_NEIGHBOUR:
        return speed_m_s, True
    next_lane = lanes[intersection.neighbour_rows[direction], direction, lane]
    gap_m = intersection.block_length_m + next_lane.tail_station_m - front_m
    speed_m_s = min(speed_m_s, compute_safe_speed(style, gap_m, next_lane.tail_speed_m_s))
    # The next intersection issues no ticket before the transfer, so its stop line is an obstacle.
    gap_m = intersection.block_length_m - STOP_LINE_M - front_m
    speed_m_s = min(speed_m_s, compute_safe_speed(get_normal_style(agent), gap_m, 0.0))
    load_m = lanes[row, direction, lane].exit_load_m + next_lane.approach_load_m
    has_room = load_m + get_queue_length(agent) <= intersection.block_length_m - 2 * STOP_LINE_M
    return speed_m_s, has_room or intersection.has_mid_block_access


@internal_kernel
def _advance_vehicle(agent: Record, allowed_speed_m_s: float) -> None:
    speed_m_s = max(allowed_speed_m_s, agent.speed_m_s - _MAX_DECELERATION_M_S2 * FRAME_PERIOD_S)
    if speed_m_s < _MIN_SPEED_M_S:
        speed_m_s = 0.0
    distance_m = (agent.speed_m_s + speed_m_s) / 2 * FRAME_PERIOD_S
    agent.station_m += distance_m
    agent.odometer_m += distance_m
    agent.speed_m_s = speed_m_s
    update_pose(agent)


@internal_kernel
def _compute_free_speed(agent: Record) -> float:
    """Return agent's next speed on an empty road."""
    throttle = 1 - (agent.speed_m_s / agent.desired_speed_m_s) ** 4
    acceleration_m_s2 = _CLASS_ACCELERATIONS_M_S2[agent.box.object_class] * throttle
    return float(agent.speed_m_s + acceleration_m_s2 * FRAME_PERIOD_S)


@internal_kernel
def move_vehicles(
    intersection: Record,
    agents: RecordArray,
    lanes: RecordArray,
    zones: RecordArray,
    row: int,
    step: int,
) -> None:
    """Advance the DRIVING agents of the intersection in row by one step."""
    for agent in agents:
        if agent.activity != DRIVING:
            continue
        is_scripted = step < agent.script_end_step
        style = NEAR_MISS_STYLE if is_scripted else get_normal_style(agent)
        following_speed, leaders_hold_tickets = _compute_following_speed(
            style, agent, agents, zones
        )
        exit_speed, has_room = _inspect_exit(style, agent, intersection, lanes, row)
        turn_speed = _compute_turn_speed(style, agent, agents)
        speed_m_s = min(_compute_free_speed(agent), turn_speed, following_speed, exit_speed)
        is_green = get_steps_since_green(intersection, agent.direction, step) < GREEN_STEPS
        may_enter = leaders_hold_tickets and (is_green or is_scripted)
        if not leaders_hold_tickets or (not may_enter and can_stop_at_line(style, agent)):
            agent.ticket = NO_TICKET
        stop_line_speed = compute_stop_line_speed(style, agent)
        if agent.ticket == NO_TICKET and stop_line_speed <= speed_m_s:
            if may_enter and has_room:
                issue_ticket(intersection, agent)
                exit_lane = lanes[row, get_exit_direction(agent), get_lane(agent)]
                exit_lane.exit_load_m += get_queue_length(agent)
            else:
                speed_m_s = stop_line_speed
            if not has_room:
                # Chains of through movements end at the sector's edge, which prevents gridlock.
                agent.movement = 2 * get_lane(agent)
        if not is_scripted:
            max_speed_loss_m_s = agent.max_deceleration_m_s2 * FRAME_PERIOD_S
            speed_m_s = max(speed_m_s, agent.speed_m_s - max_speed_loss_m_s)
        _advance_vehicle(agent, min(speed_m_s, _compute_jaywalker_speed(style, agent, agents)))
