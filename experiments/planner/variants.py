"""Replays in which one part of the planner is removed or replaced by an alternative."""

import copy
from unittest import mock

from benchmarks.accuracy.replay import Replay
from polefuse.constants import LATEST_CLOSE_NS, MILLISECOND_NS
from polefuse.planner import marginal
from polefuse.planner.modes import PlanMode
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
