"""Lane changes on the approach to an intersection. A vehicle occupies both lanes during one."""

from polefuse.constants import BUS
from polefuse.jit import internal_kernel
from polefuse.simulation.world.objects import Record, RecordArray
from polefuse.simulation.world.random_numbers import draw_between, draw_uniform
from polefuse.simulation.world.traffic.demand import has_upstream_gap, record_approach
from polefuse.simulation.world.traffic.driving import (
    STANDSTILL_GAP_M,
    compute_safe_speed,
    get_normal_style,
    get_stop_line_gap,
)
from polefuse.simulation.world.traffic.jaywalking import is_on_approach_lanes
from polefuse.simulation.world.traffic.model import TrafficModel
from polefuse.simulation.world.traffic.roads import (
    INNER_LANE,
    OUTER_LANE,
    get_lane,
    get_lane_mask,
    is_changing_lane,
)
from polefuse.simulation.world.traffic.state import DRIVING, JAYWALKING, NO_TICKET

# A driver looks for a gap over this distance, up to the last point from which the change is
# complete at the stop line.
_SEARCH_DISTANCE_RANGE_M = (1.5, 10.0)


@internal_kernel
def _is_seeking_lane_change(agent: Record, model: TrafficModel) -> bool:
    """Return whether agent would start a lane change now, given a gap."""
    if agent.activity != DRIVING or agent.box.object_class > BUS or agent.is_in_convoy:
        return False
    if is_changing_lane(agent) or draw_uniform(agent.key, 2) >= model.lane_change_share:
        return False
    slack_m = get_stop_line_gap(agent) - model.lane_change_length_m
    return 0 <= slack_m < draw_between(agent.key, 3, _SEARCH_DISTANCE_RANGE_M)


@internal_kernel
def _can_follow(follower: Record, leader: Record) -> bool:
    gap_m = leader.station_m - follower.station_m
    gap_m -= (leader.box.length_m + follower.box.length_m) / 2
    safe_speed_m_s = compute_safe_speed(get_normal_style(follower), gap_m, leader.speed_m_s)
    return bool(gap_m >= STANDSTILL_GAP_M and follower.speed_m_s <= safe_speed_m_s)


@internal_kernel
def _has_gap(agent: Record, agents: RecordArray, lane: int) -> bool:
    for other in agents:
        if other.activity == JAYWALKING and is_on_approach_lanes(other, agent):
            return False
        is_parallel = other.activity == DRIVING and other.direction == agent.direction
        if not (is_parallel and get_lane_mask(other) >> lane & 1):
            continue
        if other.station_m > agent.station_m:
            if not _can_follow(agent, other):
                return False
        elif not _can_follow(other, agent):
            return False
    return True


@internal_kernel
def _revoke_tickets(agent: Record, agents: RecordArray) -> None:
    """Revoke the tickets of agent and all behind it, so that a follower's is never the lower."""
    for other in agents:
        is_parallel = other.activity == DRIVING and other.direction == agent.direction
        if is_parallel and other.station_m <= agent.station_m:
            other.ticket = NO_TICKET


@internal_kernel
def start_lane_changes(
    intersection: Record, agents: RecordArray, lanes: RecordArray, row: int, model: TrafficModel
) -> None:
    """Start the lane changes at the intersection in row that force nobody to brake hard."""
    for agent in agents:
        if not _is_seeking_lane_change(agent, model):
            continue
        lane = INNER_LANE + OUTER_LANE - get_lane(agent)
        if _has_gap(agent, agents, lane) and has_upstream_gap(intersection, agent, lanes, lane):
            _revoke_tickets(agent, agents)
            agent.movement = 2 * lane + agent.movement % 2
            agent.lane_change_start_m = agent.odometer_m
            agent.lane_change_end_m = agent.odometer_m + model.lane_change_length_m
            record_approach(lanes[row, agent.direction, lane], agent)
