"""Simulated poles and three nodes that watch the corridor's signals, in virtual time."""

import dataclasses
from collections.abc import Callable
from typing import Final

import numpy as np
from msgspec.structs import replace

from polefuse.config.site import DEFAULT_RANGE_M, Ring
from polefuse.evaluation.records import RecordBuffer
from polefuse.replication.interface import Decision
from polefuse.simulation.corridor.network import Corridor
from polefuse.simulation.corridor.traffic import OBSERVED_RADIUS_M
from polefuse.simulation.preparation import load_inputs
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.site_history import SiteHistory
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.world.objects import RecordArray, concatenate_records
from polefuse.simulation.world.sector_world import SectorWorld

# On the simulated grid, no pole sees the vehicles of another signal.
_GRID_SPACING_M: Final = 3 * OBSERVED_RADIUS_M
_ADVANCE_KEYS: Final = ("advance_radar", "advance_camera")

# Returns the next frame's vehicles by signal, relative to its centre.
VehicleSource = Callable[[], list[RecordArray]]


class _GridTraffic:
    """A TrafficSource that moves each signal's vehicles to its simulated poles."""

    def __init__(self, list_vehicles: VehicleSource, centres_m: RecordArray) -> None:
        self._list_vehicles, self._centres_m = list_vehicles, centres_m

    def advance_step(self) -> RecordArray:
        arrays = self._list_vehicles()
        objects = concatenate_records(arrays)
        offsets_m = self._centres_m.repeat(list(map(len, arrays)), axis=0)
        objects["x_m"] += offsets_m[:, 0]
        objects["y_m"] += offsets_m[:, 1]
        return objects.take(np.argsort(objects["id"]))


class CorridorCluster(SectorSimulation):
    """receive_decision gets each frame once and in order, as a client does."""

    def __init__(
        self,
        scenario: Scenario,
        approaches_m: tuple[Ring, ...],
        list_vehicles: VehicleSource,
        receive_decision: Callable[[Decision], None],
    ) -> None:
        (context,) = build_virtual_contexts(scenario, load_inputs(scenario))
        items = (replace(item, approaches_m=approaches_m) for item in context.sector.intersections)
        site = replace(context.site, sectors=(replace(context.sector, intersections=tuple(items)),))
        context = dataclasses.replace(context, history=SiteHistory(site, site, ()))
        world = SectorWorld(
            scenario, 0, create_traffic=lambda centres_m: _GridTraffic(list_vehicles, centres_m)
        )
        super().__init__(context, world, RecordBuffer())
        self._newest_frame, self._receive_decision = 0, receive_decision
        self.report_decision = self._forward_decision

    def _forward_decision(self, decision: Decision) -> None:
        if decision.frame > self._newest_frame:
            self._newest_frame = decision.frame
            self._receive_decision(decision)


def build_scenario(
    corridor: Corridor, seed: int, profile: str, range_m: float, has_failure: bool
) -> Scenario:
    """With has_failure, the primary is dead for the second quarter of the run.

    With a range_m above the default, the poles have advance radars and cameras.
    """
    quarter_s = corridor.duration_s / 4
    failure = {"kind": "kill_node", "node": "primary:0", "at_s": quarter_s, "duration_s": quarter_s}
    site = {"intersections": corridor.signal_count, "block_length_m": _GRID_SPACING_M}
    return parse_scenario(
        {
            "seed": seed,
            "duration_s": corridor.duration_s,
            "site": site | {"range_m": range_m},
            "sensors": {"profile": profile}
            | dict.fromkeys(_ADVANCE_KEYS, range_m > DEFAULT_RANGE_M),
            "events": [failure] * has_failure,
        }
    )
