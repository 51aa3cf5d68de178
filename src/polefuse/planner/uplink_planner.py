"""Divides the budget of one radio sector among its poles."""

from typing import Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import (
    FRAME_PERIOD_NS,
    GRANT_WINDOW_FRAMES,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
)
from polefuse.fusion.interface import SlotView
from polefuse.planner.centres import write_centres
from polefuse.planner.close_rule import LATEST_BATCH_NS
from polefuse.planner.hints import CENTRE_STEP_M, get_hint_headers
from polefuse.planner.marginal import MarginalPolicy
from polefuse.planner.modes import PlanMode
from polefuse.planner.other_bundles import BundleUsers, add_other_grants
from polefuse.planner.pacing import pace_uploads
from polefuse.planner.policy import PlanRequest, Policy
from polefuse.planner.probes import add_probes, select_probes
from polefuse.planner.radio import UplinkEstimate
from polefuse.planner.ranges import find_long_range_poles
from polefuse.planner.reachability import compute_arrival_probabilities
from polefuse.planner.standing_grants import StandingGrants
from polefuse.planner.tracked_tokens import (
    TrackedTokens,
    select_own_slots,
)
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.plan import Plan, select_grants
from polefuse.wire.sizes import PROTECTION_NONE, compute_upload_wire_bytes

# Bytes that leave the link later than this before LATEST_CLOSE_NS miss the frame's last batch.
DELIVERY_MARGIN_NS: Final = 31 * MILLISECOND_NS
ON_TIME_LINK_FRACTION: Final = min((LATEST_CLOSE_NS - DELIVERY_MARGIN_NS) / FRAME_PERIOD_NS, 1.0)
_MAX_PACING_FACTOR: Final = 10


class FusionState(Protocol):
    """The part of SectorFusion that the planner reads."""

    @property
    def slots(self) -> SlotView: ...
    @property
    def pole_weights(self) -> NDArray[np.float32]: ...
    @property
    def newest_frame(self) -> int: ...
    def compute_centres_m(self) -> NDArray[np.complex128]: ...


class _WindowPlan(NamedTuple):
    """The repeatable grants of `marginal` for all poles, which are planned once for frames."""

    plan: Plan
    frames: range
    granted_bytes: int


class UplinkRequest(NamedTuple):
    """The inputs of one radio sector's plan. The arrays have a row for each of its poles."""

    frame: int
    lead_frames: int  # from the newest fused frame
    budget_bytes: int
    mode: PlanMode
    is_reachable: NDArray[np.bool_]
    is_seeing: NDArray[np.bool_]
    pole_weights: NDArray[np.float32]  # in fusion; 0 for a pole that cannot see
    spare_hello_bytes: NDArray[np.int64] | None
    last_batch_ns: int  # from capture


class UplinkPlanner:
    """Plans the poles of layout, which are the rows poles of their shard.

    Attributes:
        is_choosing: The newest plan came from policy, which therefore needs feedback.
    """

    def __init__(
        self,
        layout: SectorLayout,
        poles: slice,
        first_intersection_row: int,
        bundle: ModelBundle,
        policy: Policy,
        radio: UplinkEstimate,
        tracked_tokens: TrackedTokens,
        fusion: FusionState,
    ) -> None:
        self.poles, self.policy, self.is_choosing = poles, policy, True
        self._layout, self._first_intersection_row = layout, first_intersection_row
        self._bundle, self._bundle_tag = bundle, compute_bundle_tag(bundle.hash)
        self._radio, self._fusion = radio, fusion
        self._tracked_tokens = TrackedTokens._make(column[poles] for column in tracked_tokens)
        self._centres_m = np.full(layout.pole_count, np.inf, np.complex128)
        self._is_long_range = find_long_range_poles(layout, bundle)
        self._standing_grants: StandingGrants | None = None
        self._window: _WindowPlan | None = None
        self._coded_plan: Plan | None = None  # the newest that has its codecs
        self._spare_hello_bytes: NDArray[np.int64] | None = None  # for the plan in progress
        self.set_header_size(0)

    def set_header_size(self, extra_header_bytes: int) -> None:
        """Plan for datagrams with extra_header_bytes: see polefuse.wire.sizes."""
        self._extra_header_bytes, rate = extra_header_bytes, int(self._bundle.rates[0])
        probe_bytes = compute_upload_wire_bytes(1, rate, 1, PROTECTION_NONE, extra_header_bytes)
        self._probe = rate, probe_bytes
        if isinstance(self.policy, MarginalPolicy):
            self._standing_grants = StandingGrants(
                self._layout, self._bundle, self._radio, extra_header_bytes
            )

    def update_centres(self, centres_m: NDArray[np.complex128]) -> None:
        """Follow centres_m, from FusionState.compute_centres_m."""
        # The noise of the estimates would otherwise renew the standing grants continually.
        if (np.abs(centres_m[self.poles] - self._centres_m) > CENTRE_STEP_M / 2).any():
            self._centres_m = centres_m[self.poles]

    def plan_frame(self, request: UplinkRequest, other_bundles: BundleUsers | None) -> Plan:
        """Return this radio sector's part of SectorPlanner.plan_frame."""
        link_bytes = self._radio.limit_budget(max(int(request.budget_bytes), 0))
        budget_bytes, self._spare_hello_bytes = int(ON_TIME_LINK_FRACTION * link_bytes), None
        if (spare_bytes := request.spare_hello_bytes) is not None and spare_bytes.any():
            total_bytes = link_bytes + int(spare_bytes.sum())
            if self._radio.limit_budget(total_bytes) == total_bytes:
                link_bytes = total_bytes
                self._spare_hello_bytes = (ON_TIME_LINK_FRACTION * spare_bytes).astype(np.int64)
        if not other_bundles:
            return self._write_codecs(self._plan_own_poles(request, budget_bytes, link_bytes))
        is_own = ~np.any(list(other_bundles.values()), axis=0)
        own_bytes, own_link_bytes = (
            total * int(is_own.sum()) // len(is_own) for total in (budget_bytes, link_bytes)
        )
        own_request = request._replace(is_reachable=request.is_reachable & is_own)
        return add_other_grants(
            self._write_codecs(self._plan_own_poles(own_request, own_bytes, own_link_bytes)),
            self._layout,
            self._build_request(request, budget_bytes, request.is_reachable.astype(np.float64)),
            other_bundles,
            self._radio.links,
            request.is_seeing,
            self._centres_m,
        )

    def _write_codecs(self, plan: Plan) -> Plan:
        if plan is not self._coded_plan:
            plan.bundle_tags.fill(self._bundle_tag)
            plan.is_long_range[:], self._coded_plan = self._is_long_range, plan
        return plan

    def _plan_own_poles(self, request: UplinkRequest, budget_bytes: int, link_bytes: int) -> Plan:
        frame, is_reachable = request.frame, request.is_reachable
        if self._standing_grants:
            self._standing_grants.set_centres(self._centres_m)
            if standing_plan := self._standing_grants.update_plan(
                frame, budget_bytes, link_bytes, is_reachable, request.pole_weights, request.mode
            ):
                self.is_choosing = False
                return standing_plan
        self.is_choosing = True
        links, (_, probe_bytes) = self._radio.links, self._probe
        is_live = is_reachable & ~links["is_silent"]
        window = self._window
        if window and not (frame in window.frames and window.granted_bytes <= budget_bytes):
            window = None
        if window and is_live.all():
            return window.plan
        probes, count = select_probes(links, is_reachable, frame, budget_bytes // probe_bytes)
        token_bytes = budget_bytes - count * probe_bytes
        if not window:
            plan = self._choose_tokens(request, token_bytes, link_bytes)
            if self._standing_grants and plan.is_repeatable.any():
                frames = range(frame, frame + GRANT_WINDOW_FRAMES)
                window = _WindowPlan(plan, frames, int(plan.byte_limits.sum()))
        if window:
            plan = window.plan if is_live.all() else select_grants(window.plan, is_live)
        self._window = window
        if self._spare_hello_bytes is not None:
            budget_bytes += int(self._spare_hello_bytes[plan.replaces_hello].sum())
        add_probes(plan, links, probes, frame, self._probe, budget_bytes)
        return plan

    def _select_slots(self) -> SlotView:
        """Return the slots, with only this radio sector's active and in the rows of its layout."""
        slots = self._fusion.slots
        is_active, rows = select_own_slots(
            self._tracked_tokens,
            self._layout.pole_intersection_rows,
            self._first_intersection_row,
            slots.is_active,
            slots.intersection_rows,
        )
        return slots._replace(is_active=is_active, intersection_rows=rows)

    def _build_request(
        self, request: UplinkRequest, budget_bytes: int, arrival_probabilities: NDArray[np.float64]
    ) -> PlanRequest:
        return PlanRequest(
            request.frame,
            request.lead_frames,
            budget_bytes,
            arrival_probabilities,
            request.pole_weights,
            self._select_slots(),
            self._tracked_tokens,
            self._extra_header_bytes,
            self._spare_hello_bytes,
        )

    def _choose_tokens(self, request: UplinkRequest, budget_bytes: int, link_bytes: int) -> Plan:
        links, rows = self._radio.links, self._layout.pole_intersection_rows
        probabilities = compute_arrival_probabilities(
            links, self._radio.sector_loss, request.is_reachable
        )
        plan, expected_bytes = self.policy.draft_plan(
            self._build_request(request, budget_bytes, probabilities)
        )
        write_centres(plan, self._centres_m)
        order = get_hint_headers(plan.hints)["upload_priority"].argsort(kind="stable")
        # The windows that cover a frame come from five plans, whose send times must agree.
        phase = 0 if plan.is_repeatable.any() else request.frame
        pacing_bytes = self._compute_pacing_bytes(link_bytes, request.last_batch_ns)
        pace_uploads(plan.send_offsets_ns, order, rows, expected_bytes, pacing_bytes, phase)
        return plan

    def _compute_pacing_bytes(self, link_bytes: int, last_batch_ns: int) -> int:
        """Return the rate per frame that delivers the budget by last_batch_ns, if the link can.

        Among distant members, frames close before uploads at the budget's own rate have arrived.
        """
        lost_fraction = (LATEST_BATCH_NS - last_batch_ns) / FRAME_PERIOD_NS / ON_TIME_LINK_FRACTION
        required_bytes = int(link_bytes / max(1 - lost_fraction, 1 / _MAX_PACING_FACTOR))
        return max(link_bytes, self._radio.limit_budget(required_bytes))
