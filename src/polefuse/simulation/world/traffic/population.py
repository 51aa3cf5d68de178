"""The initial state: street links, target counts, parked vehicles and pedestrians."""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CAR, FRAMES_PER_SECOND, PEDESTRIAN
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.world.grid import compute_grid_indices
from polefuse.simulation.world.objects import CLASS_SHARES, RECORDED_RADIUS_M, Record, RecordArray
from polefuse.simulation.world.traffic.model import TrafficModel
from polefuse.simulation.world.traffic.roads import (
    CYCLE_STEPS,
    DIRECTION_COUNT,
    PARKING_OFFSET_M,
    rotate_to_direction,
)
from polefuse.simulation.world.traffic.state import (
    AGENT_DTYPE,
    AT_BUS_STOP,
    BUS_STOP_DISTANCE_M,
    INTERSECTION_DTYPE,
    JAYWALKING,
    MAX_AGENTS_PER_INTERSECTION,
    MAX_SCORED_OBJECTS,
    NO_BUS_STOP,
    NO_NEIGHBOUR,
    PARKED,
    STANDING,
    STEP_OUT_DISTANCE_M,
    initialize_agent,
)
from polefuse.simulation.world.traffic.walking import (
    BUS_STOP_OFFSET_M,
    WAYPOINT_OFFSET_RANGE_M,
    get_pavement_end,
)

_IDS_PER_INTERSECTION = 10_000_000
_DIRECTION_OFFSETS = ((1, 0), (0, 1), (-1, 0), (0, -1))
# Vehicles leave and join a street at its access point, just outside the recorded radius.
_ACCESS_DISTANCE_M = RECORDED_RADIUS_M + 1
_EDGE_ENTRY_DISTANCE_M = 55.0
_MAX_LINKED_BLOCK_LENGTH_M = 140.0
# The convoy uses whole east-west streets with this many intersections, or half of the sector's.
_CONVOY_ROUTE_INTERSECTIONS = 10

_PARKED_CAR_SHARE = 0.2
_STANDING_BUS_SHARE = 0.6
# A signal serves about this many motor vehicles within the scored radius. The rest are parked.
_MAX_DRIVING_MOTOR_VEHICLES = 22
_PARKING_DISTANCES_M = (18.5, 24.5, 30.5, 36.5)
_PARKING_SPACE_LENGTH_M = 5.5
_MAX_STANDING_BUS_LENGTH_M = 14.0  # fits between the crosswalk and the step-out line
_MIN_PEDESTRIAN_DISTANCE_M = 15.0
_JAYWALKING_DISTANCES_M = (18.0, 36.0)
_JAYWALKING_MID_BLOCK_CLEARANCE_M = 9.0  # from the vehicles of the next intersection
_JAYWALKING_PARKING_CLEARANCE_M = 0.55
_JAYWALKING_LINE_ATTEMPTS = 200
_MAX_START_DELAY_STEPS = 60 * FRAMES_PER_SECOND
# The share of its time that a pedestrian spends within the scored radius, by pavement length.
_PAVEMENT_ENDS_M, _PEDESTRIAN_SCORED_SHARES = (37.5, 39.0, 46.0), (1.0, 0.91, 0.85)


def compute_zipf_counts(count: int, mean_objects: float, exponent: float) -> NDArray[np.float64]:
    """Return object counts by rank. What exceeds the cap goes to the others, in proportion."""
    weights = np.arange(1.0, count + 1) ** -exponent
    counts = np.full(count, float(MAX_SCORED_OBJECTS))
    for rank in range(count):
        remaining = mean_objects * count - MAX_SCORED_OBJECTS * rank
        uncapped = remaining * weights[rank:] / weights[rank:].sum()
        if uncapped[0] <= MAX_SCORED_OBJECTS:
            counts[rank:] = uncapped
            break
    return counts


def _round_counts(counts: NDArray[np.float64], generator: np.random.Generator) -> NDArray[np.int64]:
    """Round each count up or down without bias, changing their sum by less than 1."""
    totals = np.floor(np.cumsum(counts) + generator.random()).astype(np.int64)
    return np.diff(totals, prepend=0)


def _select_convoy_route(north_indices: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return which intersections lie on the central east-west streets that the convoy uses."""
    required_count = min(_CONVOY_ROUTE_INTERSECTIONS, math.ceil(len(north_indices) / 2))
    distances = np.abs(north_indices - (north_indices.max() / 2 - 0.25))
    return np.asarray(distances <= np.sort(distances)[required_count - 1])


def _link_streets(
    intersections: RecordArray, object_counts: NDArray[np.float64], block_length_m: float
) -> None:
    grid_indices = compute_grid_indices(len(intersections))
    rows = {(east, north): row for row, (east, north) in enumerate(grid_indices.tolist())}
    is_on_route = _select_convoy_route(grid_indices[:, 1])
    has_access = block_length_m >= 2 * _ACCESS_DISTANCE_M
    exit_distance_m = min(_ACCESS_DISTANCE_M, block_length_m / 2)
    intersections["block_length_m"] = block_length_m
    intersections["is_on_convoy_route"] = is_on_route
    intersections["has_mid_block_access"] = has_access
    intersections["neighbour_rows"] = NO_NEIGHBOUR
    intersections["entry_distances_m"] = _EDGE_ENTRY_DISTANCE_M
    intersections["exit_distances_m"] = _ACCESS_DISTANCE_M
    intersections["route_weights"] = np.median(object_counts)
    for ((east, north), row), direction in itertools.product(rows.items(), range(DIRECTION_COUNT)):
        east_offset, north_offset = _DIRECTION_OFFSETS[direction]
        next_row = rows.get((east + east_offset, north + north_offset))
        if next_row is None or block_length_m > _MAX_LINKED_BLOCK_LENGTH_M:
            continue
        if has_access and is_on_route[row] != is_on_route[next_row]:
            # Unlinked, so that a convoy leaves the traffic off its route exactly as it was.
            intersections["entry_distances_m"][next_row, direction] = min(
                _EDGE_ENTRY_DISTANCE_M, block_length_m / 2
            )
            continue
        intersections["neighbour_rows"][row, direction] = next_row
        intersections["route_weights"][row, direction] = object_counts[next_row]
        intersections["exit_distances_m"][row, direction] = exit_distance_m
        intersections["entry_distances_m"][next_row, direction] = block_length_m - exit_distance_m


class _ResidentBuilder:
    """Adds the agents that stay at one intersection."""

    def __init__(
        self,
        intersection: Record,
        agents: RecordArray,
        model: TrafficModel,
        generator: np.random.Generator,
    ) -> None:
        self._intersection = intersection
        self._agents = agents
        self._model = model
        self._generator = generator

    def add_bus_stop(self, has_passenger: bool) -> None:
        direction = int(self._generator.integers(DIRECTION_COUNT))
        self._intersection["bus_stop_direction"] = direction
        bus = self._add_agent(BUS, PARKED, direction, BUS_STOP_DISTANCE_M, PARKING_OFFSET_M)["box"]
        bus["length_m"] = min(bus["length_m"], _MAX_STANDING_BUS_LENGTH_M)
        if has_passenger:
            self._add_agent(
                PEDESTRIAN, AT_BUS_STOP, direction, STEP_OUT_DISTANCE_M, BUS_STOP_OFFSET_M
            )

    def add_parked_cars(self, count: int) -> int:
        """Return how many cars found a parking space."""
        max_distance_m = self._intersection["block_length_m"] / 2 - _PARKING_SPACE_LENGTH_M
        spaces = [
            (direction, sign * distance_m)
            for direction, sign in itertools.product(range(DIRECTION_COUNT), (-1, 1))
            if (direction, sign) != (self._intersection["bus_stop_direction"], 1)
            for distance_m in _PARKING_DISTANCES_M
            if distance_m <= max_distance_m
        ]
        for index in self._generator.permutation(len(spaces))[:count]:
            direction, station_m = spaces[index]
            self._add_agent(CAR, PARKED, direction, station_m, PARKING_OFFSET_M)
        return min(count, len(spaces))

    def add_pedestrian(self) -> None:
        generator = self._generator
        direction = int(generator.integers(DIRECTION_COUNT))
        end_m = get_pavement_end(self._intersection)
        station_m = generator.choice((-1, 1)) * generator.uniform(_MIN_PEDESTRIAN_DISTANCE_M, end_m)
        offset_m = generator.uniform(*WAYPOINT_OFFSET_RANGE_M)
        agent = self._add_agent(PEDESTRIAN, STANDING, direction, station_m, offset_m)
        agent["activity_end_step"] = generator.integers(_MAX_START_DELAY_STEPS)

    def add_jaywalker(self) -> None:
        """Add a jaywalker whose line passes between the parked vehicles, added before."""
        generator, (min_m, max_m) = self._generator, _JAYWALKING_DISTANCES_M
        mid_block_m = self._intersection["block_length_m"] / 2
        max_m = min(max_m, mid_block_m - _JAYWALKING_MID_BLOCK_CLEARANCE_M)
        stations_m = generator.uniform(min_m, max_m, _JAYWALKING_LINE_ATTEMPTS)
        directions = generator.integers(DIRECTION_COUNT, size=_JAYWALKING_LINE_ATTEMPTS)
        residents = self._agents[: self._intersection["agent_count"]]
        parked = residents["box"][residents["activity"] == PARKED, None]
        parked_stations_m = ((parked["x_m"] + 1j * parked["y_m"]) / 1j**directions).real
        clearances_m = abs(parked_stations_m - stations_m) - parked["length_m"] / 2
        best = clearances_m.min(axis=0, initial=_JAYWALKING_PARKING_CLEARANCE_M).argmax()
        offset_m = generator.choice((-1, 1)) * WAYPOINT_OFFSET_RANGE_M[0]
        direction, station_m = int(directions[best]), stations_m[best]
        agent = self._add_agent(PEDESTRIAN, JAYWALKING, direction, station_m, offset_m)
        agent["station_m"], agent["crossing_sign"] = station_m, np.sign(offset_m)
        agent["running_speed_m_s"] = self._model.running_speed_m_s

    def _add_agent(
        self, object_class: int, activity: int, direction: int, station_m: float, offset_m: float
    ) -> Record:
        agent = self._agents[self._intersection["agent_count"]]
        self._intersection["agent_count"] += 1
        self._intersection["last_id"] += 1
        initialize_agent(agent, object_class, int(self._generator.integers(2**63)), self._model)
        agent["activity"], agent["direction"] = activity, direction
        box = agent["box"]
        box["id"] = self._intersection["last_id"]
        box["x_m"], box["y_m"] = rotate_to_direction(station_m, -offset_m, direction)
        box["heading_rad"] = math.remainder(direction * math.pi / 2, math.tau)
        return agent


def _add_residents(
    intersections: RecordArray,
    agents: RecordArray,
    model: TrafficModel,
    generator: np.random.Generator,
) -> None:
    """Add parked vehicles and pedestrians, and subtract them from the target counts."""
    targets = intersections["target_counts"]  # [intersection, class]
    bus_counts = _round_counts(np.minimum(1, _STANDING_BUS_SHARE * targets[:, BUS]), generator)
    if bus_counts.any():
        targets[:, BUS] *= max(0, 1 - bus_counts.sum() / targets[:, BUS].sum())
    excess = targets[:, : BUS + 1].sum(axis=1) - _MAX_DRIVING_MOTOR_VEHICLES
    car_counts = _round_counts(np.maximum(_PARKED_CAR_SHARE * targets[:, CAR], excess), generator)
    has_passenger = (bus_counts > 0) & (targets[:, PEDESTRIAN] >= 1)
    pavement_end_m = get_pavement_end(intersections[0])
    scored_share = np.interp(pavement_end_m, _PAVEMENT_ENDS_M, _PEDESTRIAN_SCORED_SHARES)
    walking_counts = targets[:, PEDESTRIAN] - has_passenger
    jaywalker_counts = np.minimum(walking_counts, model.jaywalkers_per_intersection)
    pedestrian_counts = _round_counts(
        jaywalker_counts + (walking_counts - jaywalker_counts) / scored_share, generator
    )
    targets[:, PEDESTRIAN] = 0
    for row, intersection in enumerate(intersections):
        builder = _ResidentBuilder(intersection, agents[row], model, generator)
        if bus_counts[row]:
            builder.add_bus_stop(has_passenger[row])
        targets[row, CAR] = max(0, targets[row, CAR] - builder.add_parked_cars(car_counts[row]))
        for index in range(pedestrian_counts[row]):
            if index < model.jaywalkers_per_intersection:
                builder.add_jaywalker()
            else:
                builder.add_pedestrian()


def build_population(
    scenario: Scenario, sector: int, count: int, model: TrafficModel, generator: np.random.Generator
) -> tuple[RecordArray, RecordArray]:
    """Return count intersections and their [intersection, agent] array, with empty lanes."""
    traffic = scenario.traffic
    object_counts = generator.permutation(
        compute_zipf_counts(count, scenario.get_mean_objects(sector), traffic.zipf_exponent)
    )
    intersections = np.zeros(count, INTERSECTION_DTYPE)
    intersections["demand_key"] = generator.integers(2**63, size=count)
    intersections["near_miss_key"] = generator.integers(2**63, size=count)
    intersections["signal_offset_steps"] = generator.integers(CYCLE_STEPS, size=count)
    intersections["last_id"] = np.arange(count) * _IDS_PER_INTERSECTION
    intersections["bus_stop_direction"] = NO_BUS_STOP
    intersections["target_counts"] = np.outer(object_counts, CLASS_SHARES)
    _link_streets(intersections, object_counts, scenario.site.block_length_m)
    agents = np.zeros((count, MAX_AGENTS_PER_INTERSECTION), AGENT_DTYPE)
    _add_residents(intersections, agents, model, generator)
    return intersections, agents
