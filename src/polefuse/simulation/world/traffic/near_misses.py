"""Scripted near misses, acted by road users who are already present.

A script gives one driver NEAR_MISS_STYLE and disregard for the signal. It is first run on a copy
of the intersection, and starts only if that trial yields the intended hazard and no collision.
"""

import math

from polefuse.constants import BUS, FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.hazards import compute_time_to_collision, is_fast_motor_vehicle
from polefuse.simulation.world.objects import Record, RecordArray
from polefuse.simulation.world.random_numbers import derive_key, draw_uniform
from polefuse.simulation.world.traffic.driving import (
    NEAR_MISS_STYLE,
    can_stop_at_line,
    move_vehicles,
    share_approach_lane,
)
from polefuse.simulation.world.traffic.roads import (
    GREEN_STEPS,
    OUTER_LANE,
    RIGHT_CROSSWALK,
    get_exit_direction,
    get_exit_distance,
    get_lane,
    get_steps_since_green,
)
from polefuse.simulation.world.traffic.state import (
    AT_BUS_STOP,
    BUS_STEP_OUT,
    CROSSING,
    CROSSWALK_TURN,
    NEAR_MISS_KIND_COUNT,
    NO_BUS_STOP,
    NO_TICKET,
    REAR_APPROACH,
    RED_LIGHT_RUN,
    STEP_OUT_DISTANCE_M,
    STEPPING_OUT,
)
from polefuse.simulation.world.traffic.walking import move_pedestrians

_SCRIPT_STEPS = 5 * FRAMES_PER_SECOND
_STEP_OUT_STEPS = 4 * FRAMES_PER_SECOND
_STEP_OUT_LEAD_RANGE_S = (1.5, 3.5)
_MIN_HAZARD_STEPS = 3
_MIN_CLOSING_SPEED_M_S = 4.0
_TRIAL_PERIOD_STEPS = 5
_MAX_PENDING_PER_KIND = 4
# A near miss that finds no actors changes its kind after this time on average.
_REDRAW_TIME_S = 30.0
# Only intersections with a standing bus can have step-outs, so they have more than a quarter.
_STEP_OUT_SHARE = 0.55


@internal_kernel
def _add_pending_near_miss(intersection: Record, key: int) -> None:
    kind = int(BUS_STEP_OUT * draw_uniform(key, 0))
    if intersection.bus_stop_direction != NO_BUS_STOP and draw_uniform(key, 1) < _STEP_OUT_SHARE:
        kind = BUS_STEP_OUT
    if intersection.pending_near_misses[kind] < _MAX_PENDING_PER_KIND:
        intersection.pending_near_misses[kind] += 1


@internal_kernel
def _can_act(intersection: Record, kind: int, driver: Record, other: Record, step: int) -> bool:
    """Return whether a near miss of this kind between driver and other is worth a trial."""
    if kind == REAR_APPROACH:
        is_closing = driver.speed_m_s - other.speed_m_s > _MIN_CLOSING_SPEED_M_S
        is_ahead = share_approach_lane(driver, other) and other.station_m > driver.station_m
        return bool(is_closing and is_ahead)
    is_in_outer_lane = get_lane(driver) == OUTER_LANE
    if kind == BUS_STEP_OUT:
        lead_s = (STEP_OUT_DISTANCE_M - get_exit_distance(driver)) / driver.speed_m_s
        return bool(
            other.activity == AT_BUS_STOP
            and other.box.velocity_x_m_s == other.box.velocity_y_m_s == 0
            and is_in_outer_lane
            and get_exit_direction(driver) == other.direction
            and _STEP_OUT_LEAD_RANGE_S[0] < lead_s < _STEP_OUT_LEAD_RANGE_S[1]
        )
    if other.ticket == NO_TICKET or not can_stop_at_line(NEAR_MISS_STYLE, driver):
        return False
    is_parallel = (other.direction - driver.direction) % 2 == 0
    if kind == RED_LIGHT_RUN:
        is_red = get_steps_since_green(intersection, other.direction, step) < GREEN_STEPS
        return bool(is_red and not is_parallel and other.station_m < 0)
    is_on_right = (other.movement == RIGHT_CROSSWALK) == (other.direction == driver.direction)
    is_on_exit = other.activity == CROSSING and is_parallel and is_on_right == is_in_outer_lane
    return bool(is_on_exit and driver.box.object_class != BUS)


@internal_kernel
def _select_actors(
    intersection: Record, agents: RecordArray, kind: int, step: int, key: int
) -> tuple[int, int]:
    """Return the indices of a uniformly drawn eligible pair, or (-1, -1)."""
    selected, pair_count = (-1, -1), 0
    for driver_index in range(len(agents)):
        driver = agents[driver_index]
        if step < driver.script_end_step or not is_fast_motor_vehicle(driver.box):
            continue
        for other_index in range(len(agents)):
            if _can_act(intersection, kind, driver, agents[other_index], step):
                pair_count += 1
                if draw_uniform(key, pair_count) * pair_count < 1:
                    selected = (driver_index, other_index)
    return selected


@internal_kernel
def _start_script(kind: int, driver: Record, other: Record, step: int) -> None:
    driver.script_end_step = step + _SCRIPT_STEPS
    if kind == CROSSWALK_TURN:
        driver.movement, driver.ticket = 2 * get_lane(driver) + 1, NO_TICKET
    elif kind == BUS_STEP_OUT:
        other.activity, other.activity_end_step = STEPPING_OUT, step + _STEP_OUT_STEPS


@internal_kernel
def _is_colliding(agent: Record, agents: RecordArray) -> bool:
    collision_count = 0
    for other in agents:
        if other.box.id != agent.box.id:
            collision_count += compute_time_to_collision(agent.box, other.box) == 0
    return collision_count > 0


@kernel
def _run_trial(
    intersections: RecordArray,
    agents: RecordArray,
    lanes: RecordArray,
    zones: RecordArray,
    row: int,
    start_step: int,
    kind: int,
    actors: tuple[int, int],
) -> bool:
    """Return whether the script yields a hazard between its actors and no collision."""
    intersections, agents, lanes = intersections.copy(), agents.copy(), lanes.copy()
    driver_index, other_index = actors
    _start_script(kind, agents[driver_index], agents[other_index], start_step)
    hazard_step_count = 0
    for step in range(start_step, start_step + _SCRIPT_STEPS):
        move_pedestrians(intersections[row], agents, zones, step)
        move_vehicles(intersections[row], agents, lanes, zones, row, step)
        driver, other = agents[driver_index], agents[other_index]
        if _is_colliding(other if kind == BUS_STEP_OUT else driver, agents):
            return False
        if is_fast_motor_vehicle(driver.box):
            hazard_step_count += compute_time_to_collision(driver.box, other.box) < math.inf
    return hazard_step_count >= _MIN_HAZARD_STEPS


@kernel
def schedule_near_misses(
    intersections: RecordArray,
    agents: RecordArray,
    lanes: RecordArray,
    zones: RecordArray,
    row: int,
    step: int,
    near_misses_per_step: float,
) -> None:
    """Draw near misses for the intersection in row, and start those that its agents can act."""
    intersection = intersections[row]
    step_key = derive_key(intersection.near_miss_key, step)
    if draw_uniform(step_key, 0) < near_misses_per_step:
        _add_pending_near_miss(intersection, derive_key(step_key, 1))
    kind = (step + row) % _TRIAL_PERIOD_STEPS
    if kind >= NEAR_MISS_KIND_COUNT or intersection.pending_near_misses[kind] == 0:
        return
    actors = _select_actors(intersection, agents, kind, step, derive_key(step_key, 2))
    redraw_probability = _TRIAL_PERIOD_STEPS * FRAME_PERIOD_S / _REDRAW_TIME_S
    if actors[0] >= 0 and _run_trial(intersections, agents, lanes, zones, row, step, kind, actors):
        _start_script(kind, agents[actors[0]], agents[actors[1]], step)
        intersection.pending_near_misses[kind] -= 1
        intersection.started_near_misses[kind] += 1
    elif draw_uniform(step_key, 3) < redraw_probability * intersection.pending_near_misses[kind]:
        intersection.pending_near_misses[kind] -= 1
        _add_pending_near_miss(intersection, derive_key(step_key, 4))
