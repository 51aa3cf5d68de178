"""Replays in which one part of the planner is removed or replaced by an alternative."""

import copy
from unittest import mock

import numpy as np

from benchmarks.accuracy.replay import Replay
from polefuse.constants import FRAMES_PER_SECOND, LATEST_CLOSE_NS, MILLISECOND_NS
from polefuse.planner import marginal, standing_grants
from polefuse.planner.modes import PlanMode
from polefuse.planner.thinning import compute_skip_masks
from polefuse.wire.sizes import PROTECTION_REPEAT


class WithoutHazardForecast(Replay):
    def plan_ahead(self, frame):
        self.fusion.slots.hazard_forecast[:] = self.fusion.slots.hazard_proximity[:] = 0
        super().plan_ahead(frame)


class WithoutPendingGrants(Replay):
    def plan_ahead(self, frame):
        with mock.patch.object(marginal, "record_pending"):
            super().plan_ahead(frame)


class WithoutLateFeedback(Replay):
    def run_frames(self):
        self.planner.observe_late = lambda *arguments: None
        return super().run_frames()


class EconomyMode(Replay):
    """The plans of a server that sheds load."""

    mode = PlanMode.ECONOMY


class MinimalMode(EconomyMode):
    mode = PlanMode.MINIMAL


class HalfOfUploads(Replay):
    """Standing grants under which the poles take turns: see journal/less-work-per-result.md."""

    upload_fraction = 0.5

    def compute_masks(self, links, is_reachable, weights, intersection_count, _fraction, frame):
        health = links, is_reachable, weights
        return compute_skip_masks(*health, intersection_count, self.upload_fraction, frame)

    def run_frames(self):
        with mock.patch.object(standing_grants, "compute_skip_masks", self.compute_masks):
            return super().run_frames()


class ThreeQuartersOfUploads(HalfOfUploads):
    upload_fraction = 0.75


class AllUploadsNearHazards(HalfOfUploads):
    """All poles of an intersection upload for 1 s after a hazard forecast."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._forecast_frames = np.full(self.layout.intersection_count, -np.inf)

    def compute_masks(self, *arguments):
        masks, slots, frame = super().compute_masks(*arguments), self.fusion.slots, arguments[-1]
        is_forecast = slots.is_active & (slots.hazard_forecast > 0.05)
        self._forecast_frames[slots.intersection_rows[is_forecast]] = frame
        is_recent = frame - self._forecast_frames <= FRAMES_PER_SECOND
        masks[is_recent[self.layout.pole_intersection_rows]] = 0
        return masks


class WaitForEverything(Replay):
    timeout_ns = LATEST_CLOSE_NS

    def run_frames(self):
        radio = self.planner.radio
        radio.predict_batch_offsets_ns = lambda _plan: (0, self.timeout_ns)
        radio.is_nearly_complete = lambda plan, arrived, _share: arrived[plan.byte_limits > 0].all()
        return super().run_frames()


class Timeout55(WaitForEverything):
    timeout_ns = 55 * MILLISECOND_NS


class Timeout75(WaitForEverything):
    timeout_ns = 75 * MILLISECOND_NS


class Timeout95(WaitForEverything):
    timeout_ns = 95 * MILLISECOND_NS


class Timeout115(WaitForEverything):
    timeout_ns = 115 * MILLISECOND_NS


class AlwaysRepeat(Replay):
    """Every upload pays for its protection from its own limit, doubled if the budget allows."""

    def get_plan(self, frame):
        plan = copy.deepcopy(super().get_plan(frame))  # Full grants reuse one plan.
        if 2 * plan.byte_limits.sum() < self.budget_bytes:
            plan.byte_limits[:] *= 2
        is_affordable = plan.byte_limits >= 2 * (marginal.HEADER_BYTES + plan.wildcard_rates)
        plan.protections[:] = PROTECTION_REPEAT * is_affordable
        plan.send_offsets_ns[:] //= 2
        return plan
