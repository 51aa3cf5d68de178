"""The generated traffic of one sector."""

import numpy as np

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAME_PERIOD_NS, FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.jit import kernel
from polefuse.simulation.scenario import BusHerd, Scenario
from polefuse.simulation.world.objects import RecordArray, convert_field_types
from polefuse.simulation.world.traffic.conflicts import build_conflict_zones
from polefuse.simulation.world.traffic.demand import (
    count_agents,
    generate_arrivals,
    summarize_lanes,
    transfer_vehicles,
    update_deficits,
)
from polefuse.simulation.world.traffic.driving import move_vehicles
from polefuse.simulation.world.traffic.lane_changes import start_lane_changes
from polefuse.simulation.world.traffic.model import TRAFFIC_BEHAVIOURS, TrafficModel
from polefuse.simulation.world.traffic.near_misses import schedule_near_misses
from polefuse.simulation.world.traffic.population import build_population
from polefuse.simulation.world.traffic.roads import DIRECTION_COUNT, LANE_COUNT
from polefuse.simulation.world.traffic.state import LANE_DTYPE, MAX_AGENTS_PER_INTERSECTION
from polefuse.simulation.world.traffic.walking import move_pedestrians

# Simulated before the first frame, so that queues and controllers start in steady state.
_BURN_IN_STEPS = 150 * FRAMES_PER_SECOND


@kernel
def _move_agents(
    intersections: RecordArray,
    agents: RecordArray,
    lanes: RecordArray,
    zones: RecordArray,
    step: int,
    near_misses_per_step: float,
) -> None:
    for row in range(len(intersections)):
        intersection = intersections[row]
        present = agents[row][: intersection.agent_count]
        schedule_near_misses(intersections, present, lanes, zones, row, step, near_misses_per_step)
        move_pedestrians(intersection, present, zones, step)
        move_vehicles(intersection, present, lanes, zones, row, step)
        summarize_lanes(present, lanes[row])
        count_agents(intersection, present)


@kernel
def _enter_lanes(
    intersections: RecordArray,
    agents: RecordArray,
    lanes: RecordArray,
    step: int,
    is_convoy_active: bool,
    model: TrafficModel,
) -> None:
    """Start lane changes and add new vehicles."""
    for row in range(len(intersections)):
        intersection = intersections[row]
        start_lane_changes(intersection, agents[row][: intersection.agent_count], lanes, row, model)
        generate_arrivals(intersection, agents[row], lanes, row, step, is_convoy_active, model)


class GeneratedTraffic:
    """A TrafficSource that simulates signals, drivers and pedestrians."""

    def __init__(
        self,
        scenario: Scenario,
        layout: SectorLayout,
        generator: np.random.Generator,
        model: TrafficModel | None = None,
    ) -> None:
        """model replaces the scenario's traffic.behaviour."""
        self._model = model = convert_field_types(
            model or TRAFFIC_BEHAVIOURS[scenario.traffic.behaviour]
        )
        self._centres_m = layout.intersection_xy_m
        self._herds = [
            event
            for event in scenario.events
            if isinstance(event, BusHerd) and event.sector == layout.sector
        ]
        self._near_misses_per_step = scenario.traffic.hazards_per_minute / 60 * FRAME_PERIOD_S
        count = layout.intersection_count
        self._intersections, self._agents = build_population(
            scenario, layout.sector, count, model, generator
        )
        self._lanes = np.zeros((count, DIRECTION_COUNT, LANE_COUNT), LANE_DTYPE)
        self._zones = build_conflict_zones(model)
        self._step = 0  # includes the burn-in
        for _ in range(_BURN_IN_STEPS):
            self._simulate_step()

    def advance_step(self) -> RecordArray:
        """Return the next frame's OBJECT_DTYPE rows in sector coordinates, sorted by id."""
        self._simulate_step()
        agent_counts = self._intersections["agent_count"]
        rows, indices = np.nonzero(np.arange(MAX_AGENTS_PER_INTERSECTION) < agent_counts[:, None])
        objects: RecordArray = self._agents["box"][rows, indices]
        objects["x_m"] += self._centres_m[rows, 0]
        objects["y_m"] += self._centres_m[rows, 1]
        return objects.take(np.argsort(objects["id"]))

    def count_near_misses(self) -> list[int]:
        """Return how many scripts of each kind have started, including during the burn-in."""
        return [int(count) for count in self._intersections["started_near_misses"].sum(axis=0)]

    def _simulate_step(self) -> None:
        offset_ns = (self._step - _BURN_IN_STEPS) * FRAME_PERIOD_NS
        is_convoy_active = any(herd.is_active(offset_ns) for herd in self._herds)
        state = (self._intersections, self._agents, self._lanes)
        _move_agents(*state, self._zones, self._step, self._near_misses_per_step)
        update_deficits(self._intersections)
        transfer_vehicles(*state, is_convoy_active)
        _enter_lanes(*state, self._step, is_convoy_active, self._model)
        self._step += 1
