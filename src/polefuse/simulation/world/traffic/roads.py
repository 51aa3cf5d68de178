"""The lanes, turning paths and signal plan of one intersection.

A path is a direction of approach (quarter turns anticlockwise from east) and a movement. Its
station is the arc length in metres; before any turn it equals the signed distance past the centre.
Traffic keeps right.
"""

import math

import numpy as np

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, compute_norm, wrap_angle

DIRECTION_COUNT = 4
EAST = 0

LANE_COUNT = 3
INNER_LANE, OUTER_LANE, CYCLE_LANE = range(LANE_COUNT)
LANE_WIDTH_M = 3.2  # of the two lanes for motor vehicles

# A vehicle's movement is 2 * lane, plus 1 if it turns.
MOVEMENT_COUNT = 7
INNER_THROUGH, LEFT_TURN, OUTER_THROUGH, RIGHT_TURN, CYCLE_THROUGH = range(5)
RIGHT_CROSSWALK, LEFT_CROSSWALK = 5, 6

# Distances from the centre line of the street.
PARKING_OFFSET_M = 9.1
PAVEMENT_RANGE_M = (11.0, 14.0)
STOP_LINE_M = 15.2

# Indexed by movement.
RIGHT_OFFSETS_M = np.array([1.6, 1.6, 4.8, 4.8, 7.1, 12.5, -12.5])
QUARTER_TURNS = np.array([0, 1, 0, -1, 0, 0, 0])
TURN_RADII_M = np.array([0.0, 12.0, 0.0, 8.0, 0.0, 0.0, 0.0])
TURN_START_STATIONS_M = QUARTER_TURNS * RIGHT_OFFSETS_M - TURN_RADII_M
TURN_END_STATIONS_M = TURN_START_STATIONS_M + TURN_RADII_M * math.pi / 2
# Added to a station past the turn, this gives the distance from the centre along the exit leg.
EXIT_OFFSETS_M = -TURN_START_STATIONS_M - TURN_END_STATIONS_M

# Both axles follow the path. Each is this fraction of the length from the centre.
_AXLE_OFFSET = 0.33

# Two phases, east-west and north-south. Each ends with 4 s of amber and all-red.
_PHASE_STEPS = 20 * FRAMES_PER_SECOND
CYCLE_STEPS = 2 * _PHASE_STEPS
GREEN_STEPS = 16 * FRAMES_PER_SECOND
WALK_STEPS = 5 * FRAMES_PER_SECOND


@internal_kernel
def get_steps_since_green(intersection: Record, direction: int, step: int) -> int:
    """Return how many steps ago the signal for direction last turned green."""
    return int(step + intersection.signal_offset_steps + direction * _PHASE_STEPS) % CYCLE_STEPS


@internal_kernel
def get_lane(agent: Record) -> int:
    """Return the lane that a vehicle uses, both before and after the intersection."""
    return int(agent.movement // 2)


@internal_kernel
def is_changing_lane(agent: Record) -> bool:
    """Return whether a vehicle is still moving into the lane that get_lane returns."""
    return bool(agent.odometer_m < agent.lane_change_end_m)


@internal_kernel
def get_lane_mask(agent: Record) -> int:
    """Return one bit for each lane that a vehicle occupies."""
    return 1 << INNER_LANE | 1 << OUTER_LANE if is_changing_lane(agent) else 1 << get_lane(agent)


@internal_kernel
def get_exit_direction(agent: Record) -> int:
    """Return the direction in which a vehicle leaves the intersection."""
    return int(agent.direction + QUARTER_TURNS[agent.movement]) % DIRECTION_COUNT


@internal_kernel
def get_exit_distance(agent: Record) -> float:
    """Return a vehicle's distance past the centre, measured along its exit leg."""
    return float(agent.station_m + EXIT_OFFSETS_M[agent.movement])


@kernel
def rotate_to_direction(x: float, y: float, direction: int) -> tuple[float, float]:
    """Rotate (x, y) from the eastbound approach to the approach in direction."""
    for _ in range(direction):
        x, y = -y, x
    return x, y


@internal_kernel
def _locate_station(movement: int, station_m: float) -> tuple[float, float, float, float]:
    """Return the point and the unit tangent of an eastbound path."""
    y_m, sign = -RIGHT_OFFSETS_M[movement], QUARTER_TURNS[movement]
    start_m, radius_m = TURN_START_STATIONS_M[movement], TURN_RADII_M[movement]
    if sign == 0 or station_m <= start_m:
        return station_m, y_m, 1.0, 0.0
    straight_m = max(0.0, station_m - TURN_END_STATIONS_M[movement])
    angle_rad = (station_m - straight_m - start_m) / radius_m
    cosine, sine = math.cos(angle_rad), math.sin(angle_rad)
    y_m += sign * (radius_m * (1 - cosine) + straight_m)
    return start_m + radius_m * sine, y_m, cosine, sign * sine


@internal_kernel
def _compute_deviation(agent: Record) -> tuple[float, float]:
    """Return how far a vehicle is to the left of its path, and the change per metre driven."""
    angle_rad = agent.wander_rad_per_m * agent.odometer_m
    left_m = agent.wander_amplitude_m * math.sin(angle_rad)
    slope = agent.wander_amplitude_m * agent.wander_rad_per_m * math.cos(angle_rad)
    if is_changing_lane(agent):
        rad_per_m = math.pi / (agent.lane_change_end_m - agent.lane_change_start_m)
        angle_rad = rad_per_m * (agent.odometer_m - agent.lane_change_start_m)
        amplitude_m = LANE_WIDTH_M / (2 if get_lane(agent) == OUTER_LANE else -2)
        left_m += amplitude_m * (1 + math.cos(angle_rad))
        slope -= amplitude_m * rad_per_m * math.sin(angle_rad)
    return left_m, slope


@internal_kernel
def update_pose(agent: Record) -> None:
    """Set the position, heading and velocity of agent.box from its path, station and speed."""
    box = agent.box
    axle_m = _AXLE_OFFSET * box.length_m
    front_x, front_y, front_dx, front_dy = _locate_station(agent.movement, agent.station_m + axle_m)
    rear_x, rear_y, rear_dx, rear_dy = _locate_station(agent.movement, agent.station_m - axle_m)
    box.x_m, box.y_m = rotate_to_direction(
        (front_x + rear_x) / 2, (front_y + rear_y) / 2, agent.direction
    )
    half_speed = agent.speed_m_s / 2
    box.velocity_x_m_s, box.velocity_y_m_s = rotate_to_direction(
        (front_dx + rear_dx) * half_speed, (front_dy + rear_dy) * half_speed, agent.direction
    )
    axis_x, axis_y = rotate_to_direction(front_x - rear_x, front_y - rear_y, agent.direction)
    box.heading_rad = math.atan2(axis_y, axis_x)
    if agent.wander_amplitude_m == 0 and not is_changing_lane(agent):
        return
    left_m, slope = _compute_deviation(agent)
    wheelbase_m = compute_norm(axis_x, axis_y)
    unit_x, unit_y = axis_x / wheelbase_m, axis_y / wheelbase_m
    turn_m = (front_x - rear_x) * (front_dy - rear_dy) - (front_y - rear_y) * (front_dx - rear_dx)
    shortening = left_m * turn_m / wheelbase_m**2  # on the inside of a curve
    box.x_m -= left_m * unit_y
    box.y_m += left_m * unit_x
    box.velocity_x_m_s -= agent.speed_m_s * (shortening * unit_x + slope * unit_y)
    box.velocity_y_m_s -= agent.speed_m_s * (shortening * unit_y - slope * unit_x)
    box.heading_rad = wrap_angle(box.heading_rad + math.atan(slope))
