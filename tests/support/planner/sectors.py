"""Sectors with constructed slots, and short closed-loop runs of the simulated world."""

import functools
from types import SimpleNamespace

import numpy as np

from benchmarks.accuracy.recordings import record_sector
from benchmarks.accuracy.replay import Replay
from polefuse.codec.bundle import load_bundle
from polefuse.constants import CAR, CLASS_COUNT, PLAN_LEAD_FRAMES
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.planner.modes import PlanMode
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.grid import build_sector_layout

FIRST_FRAME = 18_000_000_000
load_cached_bundle = functools.cache(load_bundle)


class StaticSector:
    """A planner whose slots the test writes."""

    def __init__(self, intersection_count=4, bundle="compact", policy="marginal"):
        scenario = parse_scenario({"site": {"intersections": intersection_count}})
        self.layout, self.bundle = build_sector_layout(scenario, 0), load_cached_bundle(bundle)
        fusion = SectorFusion(self.layout, self.bundle)
        self.fusion = SimpleNamespace(
            slots=fusion.slots,
            pole_weights=fusion.pole_weights,
            newest_frame=FIRST_FRAME,
            compute_centres_m=fusion.compute_centres_m,
        )
        policies = create_policies(policy, self.layout, self.bundle, fusion.slot_count)
        self.planner = SectorPlanner(self.layout, self.bundle, policies, self.fusion)
        self.is_reachable = np.ones(self.layout.pole_count, np.bool_)

    def add_slot(self, row, xy_m, variance_m2, class_index=CAR, hazard_forecast=0.0):
        slots = self.fusion.slots
        slot = slots.is_active.sum()
        slots.is_active[slot], slots.object_ids[slot], slots.existence[slot] = True, slot + 1, 1
        slots.states[slot, :2] = self.layout.intersection_xy_m[row] + xy_m
        slots.covariances[slot] = variance_m2 * np.eye(4)
        slots.class_probabilities[slot] = np.eye(CLASS_COUNT)[class_index]
        slots.intersection_rows[slot], slots.hazard_forecast[slot] = row, hazard_forecast
        self._track_slot(slot, row)

    def _track_slot(self, slot, row):
        """Give slot a token at each pole of intersection row that has a free index."""
        tracked = self.planner.tracked_tokens
        for pole in np.flatnonzero(self.layout.pole_intersection_rows == row):
            if tracked.masks[pole] != -1:
                index = int(tracked.masks[pole]).bit_count()
                tracked.masks[pole] |= np.int64(1) << index
                # The range error grows with the range, as a camera's does.
                x_m, y_m = 0.04 * (self.fusion.slots.states[slot, :2] - self.layout.pole_xy_m[pole])
                covariance = 0.1 + x_m**2, x_m * y_m, 0.1 + y_m**2
                tracked.tokens[pole, index] = slot, slot + 1, 0, 0, 0, covariance, 0, True

    def add_ring(self, row, count, variance_m2, **fields):
        for angle in np.linspace(0, 2 * np.pi, count, endpoint=False):
            self.add_slot(row, 20 * np.array([np.cos(angle), np.sin(angle)]), variance_m2, **fields)

    def plan_next_frame(self, budget_bytes, mode=PlanMode.NORMAL):
        self.fusion.newest_frame += 1
        frame = self.fusion.newest_frame + PLAN_LEAD_FRAMES
        return self.planner.plan_frame(frame, [budget_bytes], self.is_reachable, mode)

    def sum_by_intersection(self, pole_values):
        return np.bincount(self.layout.pole_intersection_rows, pole_values)


class ObservedReplay(Replay):
    """Keeps every frame's plan and uploads."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.history, self.saliences = [], []  # the latter by frame, pole and token index

    def transmit_uploads(self, frame, plan):
        uploads, delivered = super().transmit_uploads(frame, plan)
        self.history.append((plan, uploads))
        self.saliences.append([item.newest.view.tokens["salience"] for item in self.monitors])
        return uploads, delivered

    def get_byte_limits(self):
        return np.array([plan.byte_limits for plan, _ in self.history])


def _build_scenario(budget_mbit_s, **keys):
    site = {"intersections": 9, "budget_mbit_s": budget_mbit_s}
    return parse_scenario({"seed": 7, "duration_s": 10, "site": site} | keys)


@functools.cache
def record_shared_sector():
    return record_sector(_build_scenario(1), 0)


def run_replay(budget_mbit_s, bundle="compact", **keys):
    """Play 13 s of nine intersections; return the replay and its result."""
    scenario = _build_scenario(budget_mbit_s, **keys)
    replay = ObservedReplay(scenario, record_shared_sector(), load_cached_bundle(bundle))
    return replay, replay.run_frames()
