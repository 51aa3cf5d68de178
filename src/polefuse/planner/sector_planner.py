"""Plans a sector's uploads and decides when its frames close. It performs no I/O."""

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
    TOKENS_PER_POLE,
)
from polefuse.errors import InputError
from polefuse.fusion.interface import Coverage, SlotView
from polefuse.planner.baselines import (
    EqualSharePolicy,
    FillingPolicy,
    SectorTopKPolicy,
    list_tuned_settings,
)
from polefuse.planner.centres import write_centres
from polefuse.planner.hints import CENTRE_STEP_M, get_hint_headers
from polefuse.planner.marginal import MarginalPolicy
from polefuse.planner.modes import PlanMode
from polefuse.planner.observations import FrameBatch
from polefuse.planner.other_bundles import BundleUsers, add_other_grants
from polefuse.planner.pacing import pace_uploads
from polefuse.planner.policy import Feedback, PlanRequest, Policy
from polefuse.planner.probes import add_probes, select_probes
from polefuse.planner.radio import RadioEstimate
from polefuse.planner.ranges import find_long_range_poles
from polefuse.planner.reachability import compute_arrival_probabilities, record_hellos
from polefuse.planner.standing_grants import StandingGrants
from polefuse.planner.summaries import Summaries, decode_summaries
from polefuse.planner.tracked_tokens import (
    create_tracked_tokens,
    record_late_tokens,
    record_tokens,
    remove_ended_tokens,
)
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.plan import Plan, select_grants
from polefuse.wire.reassembly import Arrivals
from polefuse.wire.sizes import PROTECTION_NONE, compute_upload_wire_bytes

BASELINE_TYPES: Final = {
    "confidence": EqualSharePolicy,
    "filling": FillingPolicy,
    "sector_top_k": SectorTopKPolicy,
    "rotating": EqualSharePolicy,
    "object_list": EqualSharePolicy,
    "all_tokens": EqualSharePolicy,
}
POLICY_NAMES: Final = ("marginal", *BASELINE_TYPES)
# Older slots say nothing more about the planned frame.
MAX_LEAD_FRAMES: Final = 20
# Bytes that leave the link later than this before LATEST_CLOSE_NS miss the frame's last batch.
DELIVERY_MARGIN_NS: Final = 31 * MILLISECOND_NS
ON_TIME_LINK_FRACTION: Final = min((LATEST_CLOSE_NS - DELIVERY_MARGIN_NS) / FRAME_PERIOD_NS, 1.0)
_NO_ARRIVALS: Final = Arrivals(*np.zeros((len(Arrivals._fields), 0), np.int64))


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


def create_policy(name: str, layout: SectorLayout, bundle: ModelBundle, slot_count: int) -> Policy:
    """Return the policy called name, which is one of POLICY_NAMES."""
    if name not in POLICY_NAMES:
        raise InputError(f"planner.policy must be one of {', '.join(POLICY_NAMES)}, got {name!r}")
    if name == "marginal":
        return MarginalPolicy(layout, bundle, slot_count)
    return BASELINE_TYPES[name](layout, bundle, list_tuned_settings(bundle, name))


class SectorPlanner:
    """Per frame: compute_coverage, observe_frame, then plan_frame.

    Attributes:
        is_seeing: [pole], set by the caller. A pole that cannot see is planned like one that
            fusion excludes: its few grants show when it has recovered.
    """

    def __init__(
        self, layout: SectorLayout, bundle: ModelBundle, policy: Policy, fusion: FusionState
    ) -> None:
        self.is_seeing = np.ones(layout.pole_count, np.bool_)
        self._policy, self._fusion = policy, fusion
        self._intersection_rows = layout.pole_intersection_rows
        self._layout, self._bundle_tag = layout, compute_bundle_tag(bundle.hash)
        self._bundle, self._centres_m = bundle, fusion.compute_centres_m()
        self._centre_frame = -GRANT_WINDOW_FRAMES  # of the plan that last checked _centres_m
        self._empty_frame = -1  # the newest that fusion has skipped
        self._is_long_range = find_long_range_poles(layout, bundle)
        self.tracked_tokens = create_tracked_tokens(layout)
        self.radio = RadioEstimate(layout.pole_intersection_rows)
        self._standing_grants: StandingGrants | None = None
        self._is_choosing = True  # the newest plan came from the policy, which needs feedback
        self._window: _WindowPlan | None = None
        self._decoded: tuple[FrameBatch, Summaries] | None = None
        self._is_in_image = np.zeros((layout.pole_count, TOKENS_PER_POLE), np.bool_)
        self._spare_hello_bytes: NDArray[np.int64] | None = None  # for the plan in progress
        self._set_header_size(0)

    def plan_frame(
        self,
        frame: int,
        budget_bytes: int,
        is_reachable: NDArray[np.bool_],
        mode: PlanMode = PlanMode.NORMAL,
        other_bundles: BundleUsers | None = None,
        extra_header_bytes: int = 0,
        spare_hello_bytes: NDArray[np.int64] | None = None,
    ) -> Plan:
        """Return grants for reachable poles, whose byte_limits sum to at most budget_bytes.

        A grant with replaces_hello may add its pole's spare_hello_bytes to that sum.
        The caller must not modify the plan, which may be returned again.
        """
        if extra_header_bytes != self._extra_header_bytes:
            self._set_header_size(extra_header_bytes)
        link_bytes = self.radio.limit_budget(max(int(budget_bytes), 0))
        budget_bytes, self._spare_hello_bytes = int(ON_TIME_LINK_FRACTION * link_bytes), None
        if spare_hello_bytes is not None:
            total_bytes = link_bytes + int(spare_hello_bytes.sum())
            if self.radio.limit_budget(total_bytes) == total_bytes:
                link_bytes = total_bytes
                self._spare_hello_bytes = (ON_TIME_LINK_FRACTION * spare_hello_bytes).astype(
                    np.int64
                )
        if not other_bundles:
            plan = self._plan_own_poles(frame, budget_bytes, link_bytes, is_reachable, mode)
            self._write_codecs(plan)
            return plan
        is_own = ~np.any(list(other_bundles.values()), axis=0)
        own_bytes, own_link_bytes = (
            total * int(is_own.sum()) // len(is_reachable) for total in (budget_bytes, link_bytes)
        )
        plan = self._plan_own_poles(frame, own_bytes, own_link_bytes, is_reachable & is_own, mode)
        self._write_codecs(plan)
        request = self._build_request(frame, budget_bytes, is_reachable.astype(np.float64))
        return add_other_grants(
            plan,
            self._layout,
            request,
            other_bundles,
            self.radio.links,
            self.is_seeing,
            self._centres_m,
        )

    def _write_codecs(self, plan: Plan) -> None:
        plan.bundle_tags.fill(self._bundle_tag)
        plan.is_long_range[:] = self._is_long_range

    def _update_centres(self, frame: int) -> None:
        """Follow the estimated poses once per window."""
        if frame >= self._centre_frame + GRANT_WINDOW_FRAMES:
            centres_m, self._centre_frame = self._fusion.compute_centres_m(), frame
            # The noise of the estimates would otherwise renew the standing grants continually.
            if (np.abs(centres_m - self._centres_m) > CENTRE_STEP_M / 2).any():
                self._centres_m = centres_m

    def _plan_own_poles(
        self,
        frame: int,
        budget_bytes: int,
        link_bytes: int,
        is_reachable: NDArray[np.bool_],
        mode: PlanMode,
    ) -> Plan:
        self._update_centres(frame)
        if self._standing_grants:
            self._standing_grants.set_centres(self._centres_m)
        if self._standing_grants and (
            standing_plan := self._standing_grants.update_plan(
                frame, budget_bytes, link_bytes, is_reachable, self._get_pole_weights(), mode
            )
        ):
            self._is_choosing = False
            return standing_plan
        self._is_choosing = True
        links, (_, probe_bytes) = self.radio.links, self._probe
        is_live = is_reachable & ~links["is_silent"]
        window = self._window
        if window and not (frame in window.frames and window.granted_bytes <= budget_bytes):
            window = None
        if window and is_live.all():
            return window.plan
        probes, count = select_probes(links, is_reachable, frame, budget_bytes // probe_bytes)
        token_bytes = budget_bytes - count * probe_bytes
        if not window:
            plan = self._choose_tokens(frame, token_bytes, link_bytes, is_reachable)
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

    def compute_coverage(self, plan: Plan, batch: FrameBatch) -> Coverage:
        """Return what batch's summaries say about the tokens that it does not contain."""
        return self._decode_batch(plan, batch).coverage

    def observe_frame(self, plan: Plan, batch: FrameBatch, token_slots: NDArray[np.int64]) -> None:
        """Learn from batch, which fusion has just assigned to token_slots."""
        self.radio.observe_frame(batch.frame, plan, batch.arrivals)
        if not self._is_choosing:
            return
        summaries = self._decode_batch(plan, batch)
        slots, tracked, frame = self._fusion.slots, self.tracked_tokens, batch.frame
        tokens = batch.pole_rows, batch.token_indices, token_slots
        record_tokens(tracked, frame, tokens, batch.measurements, slots.object_ids)
        remove_ended_tokens(tracked, frame, summaries.coverage, slots.is_active, slots.object_ids)
        self._policy.observe_frame(Feedback(batch, summaries))

    def observe_empty_frame(self, frame: int, plan: Plan) -> None:
        """Learn from a frame without uploads, which fusion has skipped because it has no slots."""
        self.radio.observe_frame(frame, plan, _NO_ARRIVALS)
        self._empty_frame = frame

    def observe_late(
        self,
        frame: int,
        arrivals: Arrivals,
        pole_rows: NDArray[np.int64],
        token_indices: NDArray[np.int64],
    ) -> None:
        """Learn from datagrams and tokens that arrived after frame closed."""
        self.radio.observe_late(frame, arrivals)
        if self._is_choosing:
            record_late_tokens(self.tracked_tokens, frame, pole_rows, token_indices)

    def observe_hellos(self, pole_rows: NDArray[np.int64]) -> None:
        """Record that the poles of pole_rows have sent a hello."""
        record_hellos(self.radio.links, pole_rows)

    def _set_header_size(self, extra_header_bytes: int) -> None:
        self._extra_header_bytes, rate = extra_header_bytes, int(self._bundle.rates[0])
        probe_bytes = compute_upload_wire_bytes(1, rate, 1, PROTECTION_NONE, extra_header_bytes)
        self._probe = rate, probe_bytes
        if isinstance(self._policy, MarginalPolicy):
            self._standing_grants = StandingGrants(
                self._layout, self._bundle, self.radio, extra_header_bytes
            )

    def _get_pole_weights(self) -> NDArray[np.float32]:
        return self._fusion.pole_weights * self.is_seeing

    def _build_request(
        self, frame: int, budget_bytes: int, arrival_probabilities: NDArray[np.float64]
    ) -> PlanRequest:
        observed_frame = max(self._fusion.newest_frame, self._empty_frame)
        return PlanRequest(
            frame,
            min(max(frame - observed_frame, 0), MAX_LEAD_FRAMES),
            budget_bytes,
            arrival_probabilities,
            self._get_pole_weights(),
            self._fusion.slots,
            self.tracked_tokens,
            self._extra_header_bytes,
            self._spare_hello_bytes,
        )

    def _choose_tokens(
        self, frame: int, budget_bytes: int, link_bytes: int, is_reachable: NDArray[np.bool_]
    ) -> Plan:
        radio = self.radio
        probabilities = compute_arrival_probabilities(radio.links, radio.sector_loss, is_reachable)
        request = self._build_request(frame, budget_bytes, probabilities)
        plan, expected_bytes = self._policy.draft_plan(request)
        write_centres(plan, self._centres_m)
        order = get_hint_headers(plan.hints)["upload_priority"].argsort(kind="stable")
        # The windows that cover a frame come from five plans, whose send times must agree.
        phase = 0 if plan.is_repeatable.any() else frame
        pace_uploads(
            plan.send_offsets_ns, order, self._intersection_rows, expected_bytes, link_bytes, phase
        )
        return plan

    def _decode_batch(self, plan: Plan, batch: FrameBatch) -> Summaries:
        if self._decoded is None or self._decoded[0] is not batch:
            self._decoded = batch, decode_summaries(plan.hints, batch, self._is_in_image)
        return self._decoded[1]
