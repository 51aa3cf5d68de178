"""Plans a shard's uploads and decides when its frames close. It performs no I/O."""

import operator
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import (
    GRANT_WINDOW_FRAMES,
    TOKENS_PER_POLE,
)
from polefuse.errors import InputError
from polefuse.fusion.interface import Coverage
from polefuse.planner.baselines import (
    EqualSharePolicy,
    FillingPolicy,
    SectorTopKPolicy,
    list_tuned_settings,
)
from polefuse.planner.close_rule import LATEST_BATCH_NS
from polefuse.planner.marginal import MarginalPolicy
from polefuse.planner.modes import PlanMode
from polefuse.planner.observations import FrameBatch
from polefuse.planner.other_bundles import BundleUsers
from polefuse.planner.policy import Feedback, Policy
from polefuse.planner.radio import RadioEstimate
from polefuse.planner.reachability import record_hellos
from polefuse.planner.summaries import Summaries, decode_summaries
from polefuse.planner.tracked_tokens import (
    create_tracked_tokens,
    record_late_tokens,
    record_tokens,
    remove_ended_tokens,
)
from polefuse.planner.uplink_planner import FusionState, UplinkPlanner, UplinkRequest
from polefuse.wire.plan import Plan
from polefuse.wire.reassembly import Arrivals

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
_NO_ARRIVALS: Final = Arrivals(*np.zeros((len(Arrivals._fields), 0), np.int64))


def create_policies(
    name: str, layout: SectorLayout, bundle: ModelBundle, slot_count: int
) -> list[Policy]:
    """Return the policy called name, which is one of POLICY_NAMES, for each radio sector."""
    if name not in POLICY_NAMES:
        raise InputError(f"planner.policy must be one of {', '.join(POLICY_NAMES)}, got {name!r}")
    if name == "marginal":
        return [MarginalPolicy(item, bundle, slot_count) for item in layout.radio_layouts]
    choices = list_tuned_settings(bundle, name)
    return [BASELINE_TYPES[name](item, bundle, choices) for item in layout.radio_layouts]


class SectorPlanner:
    """Per frame: compute_coverage, observe_frame, then plan_frame.

    It observes all radio sectors of layout at once. An UplinkPlanner divides the budget of each.

    Attributes:
        is_seeing: [pole], set by the caller. A pole that cannot see is planned like one that
            fusion excludes: its few grants show when it has recovered.
    """

    def __init__(
        self,
        layout: SectorLayout,
        bundle: ModelBundle,
        policies: Sequence[Policy],
        fusion: FusionState,
    ) -> None:
        self.is_seeing = np.ones(layout.pole_count, np.bool_)
        self.tracked_tokens = tracked = create_tracked_tokens(layout)
        parts = layout.radio_layouts
        self.radio = RadioEstimate(*(part.pole_intersection_rows for part in parts))
        self._uplinks: list[UplinkPlanner] = []
        first_pole = first_row = 0
        for part, policy, radio in zip(parts, policies, self.radio.uplinks, strict=True):
            poles = slice(first_pole, first_pole + part.pole_count)
            self._uplinks.append(
                UplinkPlanner(part, poles, first_row, bundle, policy, radio, tracked, fusion)
            )
            first_pole, first_row = poles.stop, first_row + part.intersection_count
        self._fusion, self._extra_header_bytes = fusion, 0
        self._centre_frame = -GRANT_WINDOW_FRAMES  # of the plan that last updated the centres
        self._empty_frame = -1  # the newest that fusion has skipped
        self._choosing = self._uplinks  # those with is_choosing
        self._plan_parts: list[Plan] = []  # of _plan
        self._decoded: tuple[FrameBatch, Summaries] | None = None
        self._is_in_image = np.zeros((layout.pole_count, TOKENS_PER_POLE), np.bool_)

    def plan_frame(
        self,
        frame: int,
        budgets_bytes: Sequence[int],
        is_reachable: NDArray[np.bool_],
        mode: PlanMode = PlanMode.NORMAL,
        other_bundles: BundleUsers | None = None,
        extra_header_bytes: int = 0,
        spare_hello_bytes: NDArray[np.int64] | None = None,
        last_batch_ns: int = LATEST_BATCH_NS,
    ) -> Plan:
        """Return grants for reachable poles, within the budgets_bytes of each radio sector.

        A grant with replaces_hello may add its pole's spare_hello_bytes to that budget.
        last_batch_ns is the latest offset from capture at which frame is expected to close.
        The caller must not modify the plan, which may be returned again.
        """
        self._prepare_uplinks(frame, extra_header_bytes)
        observed_frame = max(self._fusion.newest_frame, self._empty_frame)
        lead_frames = min(max(frame - observed_frame, 0), MAX_LEAD_FRAMES)
        weights, parts = self._fusion.pole_weights * self.is_seeing, []
        for uplink, budget_bytes in zip(self._uplinks, budgets_bytes, strict=True):
            poles = uplink.poles
            request = UplinkRequest(
                frame,
                lead_frames,
                budget_bytes,
                mode,
                is_reachable[poles],
                self.is_seeing[poles],
                weights[poles],
                None if spare_hello_bytes is None else spare_hello_bytes[poles],
                last_batch_ns,
            )
            users = other_bundles and {
                bundle: is_user[poles]
                for bundle, is_user in other_bundles.items()
                if is_user[poles].any()
            }
            parts.append(uplink.plan_frame(request, users))
        self._choosing = [uplink for uplink in self._uplinks if uplink.is_choosing]
        if len(parts) == 1:
            return parts[0]
        if not (self._plan_parts and all(map(operator.is_, parts, self._plan_parts))):
            self._plan_parts = parts
            self._plan = Plan._make(map(np.concatenate, zip(*parts, strict=True)))
        return self._plan

    def compute_coverage(self, plan: Plan, batch: FrameBatch) -> Coverage:
        """Return what batch's summaries say about the tokens that it does not contain."""
        return self._decode_batch(plan, batch).coverage

    def observe_frame(self, plan: Plan, batch: FrameBatch, token_slots: NDArray[np.int64]) -> None:
        """Learn from batch, which fusion has just assigned to token_slots."""
        self.radio.observe_frame(batch.frame, plan, batch.arrivals)
        if not self._choosing:
            return
        summaries = self._decode_batch(plan, batch)
        slots, tracked, frame = self._fusion.slots, self.tracked_tokens, batch.frame
        tokens = batch.pole_rows, batch.token_indices, token_slots
        record_tokens(tracked, frame, tokens, batch.measurements, slots.object_ids)
        remove_ended_tokens(tracked, frame, summaries.coverage, slots.is_active, slots.object_ids)
        for uplink in self._choosing:
            uplink.policy.observe_frame(Feedback(batch, summaries, uplink.poles))

    def observe_grants(self, frame: int, pole_rows: Sequence[int]) -> None:
        """Learn that another replica has granted pole_rows for frame."""
        is_granted = np.zeros(len(self.is_seeing), np.bool_)
        is_granted[pole_rows] = True
        for uplink in self._uplinks:
            uplink.policy.observe_grants(frame, is_granted[uplink.poles])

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
        if self._choosing:
            record_late_tokens(self.tracked_tokens, frame, pole_rows, token_indices)

    def observe_hellos(self, pole_rows: NDArray[np.int64]) -> None:
        """Record that the poles of pole_rows have sent a hello."""
        record_hellos(self.radio.links, pole_rows)

    def _prepare_uplinks(self, frame: int, extra_header_bytes: int) -> None:
        """Pass on a new header size, and once per window the estimated poses."""
        if extra_header_bytes != self._extra_header_bytes:
            self._extra_header_bytes = extra_header_bytes
            for uplink in self._uplinks:
                uplink.set_header_size(extra_header_bytes)
        if frame >= self._centre_frame + GRANT_WINDOW_FRAMES:
            centres_m, self._centre_frame = self._fusion.compute_centres_m(), frame
            for uplink in self._uplinks:
                uplink.update_centres(centres_m)

    def _decode_batch(self, plan: Plan, batch: FrameBatch) -> Summaries:
        if self._decoded is None or self._decoded[0] is not batch:
            self._decoded = batch, decode_summaries(plan.hints, batch, self._is_in_image)
        return self._decoded[1]
