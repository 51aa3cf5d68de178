"""The arrays that hold generated traffic.

Each intersection owns the agents on its four legs: agents[row, :intersection.agent_count], in
coordinates relative to its centre.
"""

import math

import numpy as np

from polefuse.constants import BUS, CLASS_COUNT
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import OBJECT_DTYPE, Record, draw_box_size
from polefuse.simulation.world.random_numbers import derive_key, draw_between
from polefuse.simulation.world.traffic.model import TrafficModel
from polefuse.simulation.world.traffic.roads import DIRECTION_COUNT, LANE_WIDTH_M

MAX_AGENTS_PER_INTERSECTION = 160
MAX_SCORED_OBJECTS = 90

# Values of agent.activity. Those from STANDING on are pedestrians'.
PARKED, DRIVING = 0, 1
STANDING, WALKING_TO_CORNER, WAITING_TO_CROSS, CROSSING, WALKING_AWAY = range(2, 7)
AT_BUS_STOP, STEPPING_OUT, JAYWALKING = range(7, 10)

NEAR_MISS_KIND_COUNT = 4
RED_LIGHT_RUN, CROSSWALK_TURN, REAR_APPROACH, BUS_STEP_OUT = range(NEAR_MISS_KIND_COUNT)

NO_TICKET = 0
NO_NEIGHBOUR = -1
NO_BUS_STOP = -1
# Distances along the exit leg: the standing bus's centre, and the line in front of the bus on
# which a pedestrian steps into the road.
BUS_STOP_DISTANCE_M = 22.5
STEP_OUT_DISTANCE_M = 30.0

AGENT_DTYPE = np.dtype(
    [
        ("box", OBJECT_DTYPE),
        ("key", np.int64),  # of the agent's random numbers
        ("activity", np.int64),
        ("direction", np.int64),
        ("movement", np.int64),
        ("station_m", np.float64),
        ("speed_m_s", np.float64),
        ("desired_speed_m_s", np.float64),
        ("ticket", np.int64),  # order of entry into the intersection; the lower has right of way
        ("script_end_step", np.int64),  # the agent acts in a near miss before this step
        ("activity_end_step", np.int64),  # of STANDING, STEPPING_OUT and a jaywalker's gait
        ("target_x_m", np.float64),  # a pedestrian's waypoint
        ("target_y_m", np.float64),
        ("gait_speed_m_s", np.float64),  # a jaywalker's: 0, the desired or the running speed
        ("running_speed_m_s", np.float64),
        ("crossing_sign", np.float64),  # 1 if a jaywalker is bound to the left of direction, or -1
        ("deceleration_m_s2", np.float64),  # in normal driving
        ("max_deceleration_m_s2", np.float64),
        ("odometer_m", np.float64),  # distance driven, from a random origin
        ("wander_amplitude_m", np.float64),
        ("wander_rad_per_m", np.float64),
        ("lane_change_start_m", np.float64),  # on the odometer
        ("lane_change_end_m", np.float64),
        ("is_defensive", np.bool_),
        ("is_in_convoy", np.bool_),
    ],
    align=True,
)

INTERSECTION_DTYPE = np.dtype(
    [
        ("demand_key", np.int64),
        ("near_miss_key", np.int64),
        ("agent_count", np.int64),
        ("admitted_count", np.int64),  # agents within the scored radius or driving towards it
        ("convoy_bus_count", np.int64),
        ("last_id", np.int64),
        ("last_ticket", np.int64),
        ("signal_offset_steps", np.int64),
        ("block_length_m", np.float64),
        # Indexed by direction of travel.
        ("neighbour_rows", np.int64, DIRECTION_COUNT),
        ("entry_distances_m", np.float64, DIRECTION_COUNT),
        ("exit_distances_m", np.float64, DIRECTION_COUNT),
        ("route_weights", np.float64, DIRECTION_COUNT),
        # Indexed by class; they count DRIVING agents only.
        ("target_counts", np.float64, CLASS_COUNT),
        ("scored_counts", np.float64, CLASS_COUNT),
        ("approaching_counts", np.float64, CLASS_COUNT),
        ("integrated_errors", np.float64, CLASS_COUNT),
        ("deficits", np.float64, CLASS_COUNT),
        # Indexed by kind of near miss.
        ("pending_near_misses", np.int64, NEAR_MISS_KIND_COUNT),
        ("started_near_misses", np.int64, NEAR_MISS_KIND_COUNT),
        ("bus_stop_direction", np.int64),
        ("is_pedestrian_in_road", np.bool_),  # in front of the standing bus
        ("is_on_convoy_route", np.bool_),
        # Whether vehicles may join and leave between this intersection and its neighbours.
        ("has_mid_block_access", np.bool_),
    ],
    align=True,
)

# One element per [intersection, direction of travel, lane], recomputed every step.
LANE_DTYPE = np.dtype(
    [
        ("tail_station_m", np.float64),  # rear bumper of the last approaching vehicle
        ("tail_speed_m_s", np.float64),
        ("approach_load_m", np.float64),  # queue length if all before the stop line stopped
        ("head_distance_m", np.float64),  # front bumper of the first departing vehicle
        ("head_speed_m_s", np.float64),
        ("exit_load_m", np.float64),  # queue length of the ticket holders bound for this exit
    ],
    align=True,
)

_CLASS_SPEEDS_M_S = np.array([11.0, 10.0, 9.5, 4.5, 1.35])
_SPEED_SCALE_RANGE = (0.8, 1.2)
_WANDER_WAVELENGTH_RANGE_M = (40.0, 80.0)


@internal_kernel
def _initialize_driver(agent: Record, key: int, model: TrafficModel) -> None:
    agent.deceleration_m_s2, agent.is_defensive = model.deceleration_m_s2, model.has_defensive_turns
    agent.max_deceleration_m_s2 = max(model.deceleration_m_s2, model.max_deceleration_m_s2)
    wavelength_m = draw_between(key, 0, _WANDER_WAVELENGTH_RANGE_M)
    agent.odometer_m, agent.lane_change_end_m = draw_between(key, 1, (0.0, wavelength_m)), 0.0
    agent.wander_rad_per_m = 2 * math.pi / wavelength_m
    # The corners swing further than the centre, and must stay within the lane too.
    corner_gain = math.hypot(1.0, agent.wander_rad_per_m * agent.box.length_m / 2)
    room_m = max(0.0, LANE_WIDTH_M - agent.box.width_m) / 2 / corner_gain
    agent.wander_amplitude_m = min(model.wander_m, room_m) * (agent.box.object_class <= BUS)


@kernel
def initialize_agent(agent: Record, object_class: int, key: int, model: TrafficModel) -> None:
    """Give an unused element a class, a size, a desired speed and a driving style."""
    box = agent.box
    box.object_class = object_class
    size_m = draw_box_size(object_class, key, model.length_variation)
    box.length_m, box.width_m, box.height_m = size_m
    speed_scale = draw_between(key, 1, _SPEED_SCALE_RANGE)
    agent.desired_speed_m_s = _CLASS_SPEEDS_M_S[object_class] * speed_scale
    agent.key = derive_key(key, 2)
    agent.ticket = NO_TICKET
    agent.script_end_step = 0
    agent.is_in_convoy = False
    _initialize_driver(agent, derive_key(key, 4), model)


@internal_kernel
def issue_ticket(intersection: Record, agent: Record) -> None:
    """Let agent enter the intersection, yielding to every current ticket holder."""
    intersection.last_ticket += 1
    agent.ticket = intersection.last_ticket
