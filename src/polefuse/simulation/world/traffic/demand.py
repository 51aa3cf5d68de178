"""Vehicles join, continue to the next intersection or leave, so that counts meet their targets."""

import math

from polefuse.constants import BUS, CYCLIST, FRAME_PERIOD_S, SCORED_RADIUS_M
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, RecordArray, compute_norm
from polefuse.simulation.world.random_numbers import derive_key, draw_uniform
from polefuse.simulation.world.traffic.driving import (
    STANDSTILL_GAP_M,
    compute_safe_speed,
    compute_stop_line_speed,
    get_normal_style,
    get_queue_length,
    get_stop_line_gap,
)
from polefuse.simulation.world.traffic.model import TrafficModel
from polefuse.simulation.world.traffic.roads import (
    CYCLE_LANE,
    DIRECTION_COUNT,
    EAST,
    LANE_COUNT,
    QUARTER_TURNS,
    STOP_LINE_M,
    get_exit_direction,
    get_exit_distance,
    get_lane,
    get_lane_mask,
    update_pose,
)
from polefuse.simulation.world.traffic.state import (
    DRIVING,
    MAX_AGENTS_PER_INTERSECTION,
    MAX_SCORED_OBJECTS,
    NO_NEIGHBOUR,
    NO_TICKET,
    initialize_agent,
)

_VEHICLE_CLASS_COUNT = CYCLIST + 1
_TURN_ODDS = 0.3  # against going straight, when both routes have equal weight
# A proportional-integral controller per intersection and class: a deficit of one vehicle is
# filled after _ARRIVAL_TIME_S on average, and the integral removes the error of the mean count.
_ARRIVAL_TIME_S = 2.0
_INTEGRAL_TIME_S = 20.0
_CONTINUATION_MIN_DEFICIT = -0.1  # as a fraction of the target count
_ACCESS_CLEARANCE_M = 9.0  # kept free of queues, so that a bus can reach the access point
_CONVOY_BUSES_PER_INTERSECTION = 3


@internal_kernel
def record_approach(lane: Record, agent: Record) -> None:
    """Add agent to the summary of lane."""
    tail_station_m = agent.station_m - agent.box.length_m / 2
    if tail_station_m < lane.tail_station_m:
        lane.tail_station_m, lane.tail_speed_m_s = tail_station_m, agent.speed_m_s
    if get_stop_line_gap(agent) > -agent.box.length_m:
        lane.approach_load_m += get_queue_length(agent)


@internal_kernel
def summarize_lanes(agents: RecordArray, lanes: RecordArray) -> None:
    """Recompute one intersection's [direction, lane] summaries from its agents."""
    for direction in range(DIRECTION_COUNT):
        for lane_index in range(LANE_COUNT):
            lane = lanes[direction, lane_index]
            lane.tail_station_m, lane.head_distance_m = math.inf, -math.inf
            lane.tail_speed_m_s = lane.head_speed_m_s = 0.0
            lane.approach_load_m = lane.exit_load_m = 0.0
    for agent in agents:
        if agent.activity != DRIVING:
            continue
        for lane_index in range(LANE_COUNT):
            if get_lane_mask(agent) >> lane_index & 1:
                record_approach(lanes[agent.direction, lane_index], agent)
        if agent.ticket != NO_TICKET:
            lane = lanes[get_exit_direction(agent), get_lane(agent)]
            lane.exit_load_m += get_queue_length(agent)
            head_distance_m = get_exit_distance(agent) + agent.box.length_m / 2
            if head_distance_m > lane.head_distance_m:
                lane.head_distance_m, lane.head_speed_m_s = head_distance_m, agent.speed_m_s


@internal_kernel
def count_agents(intersection: Record, agents: RecordArray) -> None:
    """Recompute the intersection's counts from its agents."""
    intersection.admitted_count = intersection.convoy_bus_count = 0
    for object_class in range(_VEHICLE_CLASS_COUNT):
        intersection.scored_counts[object_class] = 0.0
        intersection.approaching_counts[object_class] = 0.0
    for agent in agents:
        is_scored = compute_norm(agent.box.x_m, agent.box.y_m) <= SCORED_RADIUS_M
        intersection.admitted_count += is_scored
        if agent.is_in_convoy:
            intersection.convoy_bus_count += 1
        elif agent.activity == DRIVING and is_scored:
            intersection.scored_counts[agent.box.object_class] += 1.0
        elif agent.activity == DRIVING and agent.station_m < 0:
            intersection.approaching_counts[agent.box.object_class] += 1.0
            intersection.admitted_count += 1


@kernel
def update_deficits(intersections: RecordArray) -> None:
    """Advance the controllers. Without mid-block access they act on the sector's total."""
    for object_class in range(_VEHICLE_CLASS_COUNT):
        total_count, total_target = 0.0, 1e-9
        for intersection in intersections:
            total_count += intersection.scored_counts[object_class]
            total_target += intersection.target_counts[object_class]
        for intersection in intersections:
            target = intersection.target_counts[object_class]
            error = target - intersection.scored_counts[object_class]
            if not intersection.has_mid_block_access:
                error = target * (1 - total_count / total_target)
            integral = intersection.integrated_errors[object_class]
            integral += error * FRAME_PERIOD_S / _INTEGRAL_TIME_S
            integral = min(max(integral, -3 - target), 3 + target)
            intersection.integrated_errors[object_class] = integral
            approaching_count = intersection.approaching_counts[object_class]
            intersection.deficits[object_class] = error + integral - approaching_count


@internal_kernel
def _start_approach(intersection: Record, agent: Record, direction: int, lane: int) -> None:
    """Choose agent's movement at intersection. Busier neighbours attract more traffic."""
    agent.activity, agent.direction, agent.movement = DRIVING, direction, 2 * lane
    agent.ticket, agent.script_end_step = NO_TICKET, 0
    agent.key = derive_key(agent.key, 0)
    if lane != CYCLE_LANE and not agent.is_in_convoy:
        turn_direction = (direction + QUARTER_TURNS[2 * lane + 1]) % DIRECTION_COUNT
        turn_weight = _TURN_ODDS * intersection.route_weights[turn_direction]
        total_weight = turn_weight + intersection.route_weights[direction]
        if draw_uniform(agent.key, 1) * total_weight < turn_weight:
            agent.movement += 1


@internal_kernel
def _has_room(intersection: Record, lane: Record, agent: Record) -> bool:
    storage_m = intersection.entry_distances_m[agent.direction] - STOP_LINE_M - _ACCESS_CLEARANCE_M
    is_below_cap = agent.is_in_convoy or intersection.admitted_count < MAX_SCORED_OBJECTS
    return bool(is_below_cap and lane.approach_load_m + agent.box.length_m <= storage_m)


@internal_kernel
def _admit_vehicle(intersection: Record, lane: Record, agent: Record) -> None:
    """Count agent, which is in the first unused element of the intersection's agents."""
    intersection.agent_count += 1
    if not agent.is_in_convoy:
        intersection.deficits[agent.box.object_class] -= 1.0
    record_approach(lane, agent)
    update_pose(agent)


@internal_kernel
def _continue_to_neighbour(
    neighbour: Record, agents: RecordArray, lanes: RecordArray, agent: Record
) -> None:
    """Copy agent to neighbour's agents, unless it leaves the street at the access point."""
    lane = lanes[get_exit_direction(agent), get_lane(agent)]
    agent.station_m = get_exit_distance(agent) - neighbour.block_length_m
    _start_approach(neighbour, agent, get_exit_direction(agent), get_lane(agent))
    object_class = agent.box.object_class
    min_deficit = _CONTINUATION_MIN_DEFICIT * neighbour.target_counts[object_class]
    has_demand = agent.is_in_convoy or neighbour.deficits[object_class] > min_deficit
    if neighbour.has_mid_block_access and not (has_demand and _has_room(neighbour, lane, agent)):
        return
    if neighbour.agent_count < MAX_AGENTS_PER_INTERSECTION:
        agents[neighbour.agent_count] = agent
        _admit_vehicle(neighbour, lane, agents[neighbour.agent_count])


@kernel
def transfer_vehicles(
    intersections: RecordArray, agents: RecordArray, lanes: RecordArray, is_convoy_active: bool
) -> None:
    """Move each vehicle at the end of an exit leg to the next intersection, or remove it."""
    for row in range(len(intersections)):
        intersection = intersections[row]
        for index in range(intersection.agent_count - 1, -1, -1):
            agent = agents[row, index]
            if agent.activity != DRIVING:
                continue
            direction = get_exit_direction(agent)
            if get_exit_distance(agent) < intersection.exit_distances_m[direction]:
                continue
            agent.is_in_convoy = agent.is_in_convoy and is_convoy_active
            next_row = intersection.neighbour_rows[direction]
            if next_row != NO_NEIGHBOUR:
                _continue_to_neighbour(
                    intersections[next_row], agents[next_row], lanes[next_row], agent
                )
            intersection.agent_count -= 1
            agents[row, index] = agents[row, intersection.agent_count]


@internal_kernel
def has_upstream_gap(intersection: Record, agent: Record, lanes: RecordArray, lane: int) -> bool:
    """Return whether the vehicles that leave the previous intersection in lane can follow agent."""
    upstream_row = intersection.neighbour_rows[(agent.direction + 2) % DIRECTION_COUNT]
    if upstream_row == NO_NEIGHBOUR:
        return True
    upstream = lanes[upstream_row, agent.direction, lane]
    tail_distance_m = intersection.block_length_m + agent.station_m - agent.box.length_m / 2
    gap_m = tail_distance_m - upstream.head_distance_m
    safe_speed_m_s = compute_safe_speed(get_normal_style(agent), gap_m, agent.speed_m_s)
    return bool(gap_m >= STANDSTILL_GAP_M and safe_speed_m_s >= upstream.head_speed_m_s)


@internal_kernel
def _insert_vehicle(
    intersection: Record, agent: Record, lanes: RecordArray, row: int, direction: int
) -> None:
    """Admit a new agent at the start of an approach, if that needs nobody to brake hard."""
    is_cyclist = agent.box.object_class == CYCLIST
    lane_index = CYCLE_LANE if is_cyclist else int(2 * draw_uniform(agent.key, 1))
    lane, half_length_m = lanes[row, direction, lane_index], agent.box.length_m / 2
    agent.station_m = -intersection.entry_distances_m[direction]
    _start_approach(intersection, agent, direction, lane_index)
    gap_m = lane.tail_station_m - agent.station_m - half_length_m
    if gap_m < STANDSTILL_GAP_M or not _has_room(intersection, lane, agent):
        return
    agent.speed_m_s = min(
        min(agent.desired_speed_m_s, compute_stop_line_speed(get_normal_style(agent), agent)),
        compute_safe_speed(get_normal_style(agent), gap_m, lane.tail_speed_m_s),
    )
    is_at_edge = intersection.neighbour_rows[(direction + 2) % DIRECTION_COUNT] == NO_NEIGHBOUR
    has_access = is_at_edge or intersection.has_mid_block_access
    if not (has_access and has_upstream_gap(intersection, agent, lanes, lane_index)):
        return
    intersection.last_id += 1
    agent.box.id = intersection.last_id
    _admit_vehicle(intersection, lane, agent)


@internal_kernel
def generate_arrivals(
    intersection: Record,
    agents: RecordArray,
    lanes: RecordArray,
    row: int,
    step: int,
    is_convoy_active: bool,
    model: TrafficModel,
) -> None:
    """Add at most one vehicle per class and one convoy bus. agents includes unused elements."""
    step_key = derive_key(intersection.demand_key, step)
    for attempt in range(_VEHICLE_CLASS_COUNT + 1):
        key = derive_key(step_key, attempt)
        is_in_convoy = attempt == _VEHICLE_CLASS_COUNT
        if is_in_convoy:
            object_class, direction = BUS, EAST
            is_due = is_convoy_active and intersection.is_on_convoy_route
            is_due &= intersection.convoy_bus_count < _CONVOY_BUSES_PER_INTERSECTION
        else:
            object_class, direction = attempt, int(DIRECTION_COUNT * draw_uniform(key, 0))
            probability = intersection.deficits[attempt] * FRAME_PERIOD_S / _ARRIVAL_TIME_S
            is_due = draw_uniform(key, 1) < probability
        if is_due and intersection.agent_count < MAX_AGENTS_PER_INTERSECTION:
            agent = agents[intersection.agent_count]
            initialize_agent(agent, object_class, derive_key(key, 2), model)
            agent.is_in_convoy = is_in_convoy
            _insert_vehicle(intersection, agent, lanes, row, direction)
