"""The stretch of each path on which an agent can touch an agent on another path."""

import functools
import itertools
import math

import numpy as np

from polefuse.constants import BUS, CAR, CLASS_COUNT, CYCLIST, PEDESTRIAN, TRUCK
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.hazards import compute_time_to_collision
from polefuse.simulation.world.objects import (
    CLASS_LENGTHS_M,
    CLASS_WIDTHS_M,
    SIZE_SCALE_RANGE,
    Record,
    RecordArray,
)
from polefuse.simulation.world.traffic.model import TrafficModel
from polefuse.simulation.world.traffic.roads import (
    CYCLE_THROUGH,
    DIRECTION_COUNT,
    EAST,
    EXIT_OFFSETS_M,
    LANE_WIDTH_M,
    LEFT_CROSSWALK,
    MOVEMENT_COUNT,
    PAVEMENT_RANGE_M,
    RIGHT_CROSSWALK,
    STOP_LINE_M,
    update_pose,
)
from polefuse.simulation.world.traffic.state import AGENT_DTYPE

# Stations of the agent's centre. Paths that never meet have the interval (inf, -inf).
_ZONE_DTYPE = np.dtype([("start_m", np.float64), ("end_m", np.float64)], align=True)
_SAMPLE_SPACING_M = 0.5
_WIDTH_MARGIN_M = 0.2
# Vehicles stay within their lanes, so parallel paths have no conflict.
_MAX_WIDTH_M = LANE_WIDTH_M - 0.01
_PATH_USERS = [
    *itertools.product(range(CYCLE_THROUGH), (CAR, TRUCK, BUS)),
    (CYCLE_THROUGH, CYCLIST),
    (RIGHT_CROSSWALK, PEDESTRIAN),
    (LEFT_CROSSWALK, PEDESTRIAN),
]


@kernel
def _update_poses(agents: RecordArray) -> None:
    for agent in agents:
        update_pose(agent)


def _sample_path(
    direction: int, movement: int, object_class: int, model: TrafficModel
) -> RecordArray:
    """Return the class's largest box at each station from the stop line to the far side."""
    scale, stretch = SIZE_SCALE_RANGE[1], model.length_variation
    length_m = CLASS_LENGTHS_M[object_class] * scale * (1 + stretch)
    width_m = CLASS_WIDTHS_M[object_class] * scale * (1 + stretch / 2) + _WIDTH_MARGIN_M
    if object_class <= BUS:
        width_m = min(width_m + 2 * model.wander_m, _MAX_WIDTH_M)
    limit_m = STOP_LINE_M + length_m / 2
    if object_class == PEDESTRIAN:
        width_m += PAVEMENT_RANGE_M[1] - PAVEMENT_RANGE_M[0]
        limit_m = PAVEMENT_RANGE_M[0]
    stations_m = np.arange(-limit_m, limit_m - EXIT_OFFSETS_M[movement], _SAMPLE_SPACING_M)
    samples = np.zeros(len(stations_m), AGENT_DTYPE)
    samples["direction"], samples["movement"] = direction, movement
    samples["station_m"] = stations_m
    samples["box"]["length_m"], samples["box"]["width_m"] = length_m, width_m
    _update_poses(samples)
    return samples


@kernel
def _find_overlap(samples: RecordArray, other_samples: RecordArray) -> tuple[float, float]:
    start_m, end_m = math.inf, -math.inf
    for sample in samples:
        for other in other_samples:
            if compute_time_to_collision(sample.box, other.box) == 0:
                start_m = min(start_m, sample.station_m - _SAMPLE_SPACING_M)
                end_m = sample.station_m + _SAMPLE_SPACING_M
                break
    return start_m, end_m


@functools.lru_cache(maxsize=8)
def build_conflict_zones(model: TrafficModel) -> RecordArray:
    """Return the table that get_conflict_zone reads."""
    user_shape = (MOVEMENT_COUNT, CLASS_COUNT)
    zones = np.empty((*user_shape, DIRECTION_COUNT, *user_shape), _ZONE_DTYPE)
    zones[...] = (math.inf, -math.inf)
    samples = {
        (direction, *user): _sample_path(direction, *user, model)
        for direction, user in itertools.product(range(DIRECTION_COUNT), _PATH_USERS)
    }
    for user, other in itertools.product(_PATH_USERS, samples):
        if not user[-1] == other[-1] == PEDESTRIAN:
            zones[(*user, *other)] = _find_overlap(samples[(EAST, *user)], samples[other])
    return zones


@internal_kernel
def get_conflict_zone(zones: RecordArray, agent: Record, other: Record) -> Record:
    """Return the stations between which agent overlaps the area that other sweeps."""
    return zones[
        agent.movement,
        agent.box.object_class,
        (other.direction - agent.direction) % DIRECTION_COUNT,
        other.movement,
        other.box.object_class,
    ]


@internal_kernel
def compute_yield_distance(zones: RecordArray, agent: Record, other: Record) -> float:
    """Return how far agent may advance without obstructing other's right of way."""
    has_priority = 0 < other.ticket < agent.ticket
    if has_priority and other.station_m < get_conflict_zone(zones, other, agent).end_m:
        return float(get_conflict_zone(zones, agent, other).start_m - agent.station_m)
    return math.inf
