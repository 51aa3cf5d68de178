"""The `marginal` policy: the highest task-weighted gain per wire byte across the sector."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import PLAN_LEAD_FRAMES
from polefuse.fusion.interface import SlotView
from polefuse.planner.allocation import (
    MAX_GAIN_PER_BYTE,
    RATE,
    Prices,
    allocate_bytes,
)
from polefuse.planner.candidates import build_candidates, build_geometry
from polefuse.planner.grants import HintRules, add_wildcards, write_hints, write_token_rates
from polefuse.planner.hints import (
    HINT_HEADER,
    RANK_BY_PREDICTIONS,
    encode_priority,
)
from polefuse.planner.parameters import (
    GrantRules,
    LossWeights,
    RankingWeights,
    SensorPrior,
    read_parameters,
)
from polefuse.planner.policy import Feedback, PlanRequest, Policy
from polefuse.planner.protection import add_repeats
from polefuse.planner.senders import build_senders, create_pole_histories, record_grants
from polefuse.planner.sightings import create_sightings, record_requests, record_tokens
from polefuse.planner.targets import PENDING, build_targets, record_pending
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES, MAX_DATAGRAM_TOKEN_BYTES

# A datagram's fixed cost, with a typical index code and summary.
HEADER_BYTES: Final = DATAGRAM_OVERHEAD_BYTES + 10
# The other scarce_ rules apply once the budget is this many times below scarce_token_count.
_SEVERE_SCARCITY: Final = 4


def _select_rates(bundle: ModelBundle, rules: GrantRules) -> tuple[NDArray[np.int64], Records]:
    """Return the grantable rates in bytes, and as a RATE table."""
    noise = bundle.rate_noise
    is_usable = bundle.rates <= MAX_DATAGRAM_TOKEN_BYTES
    required = min(rules.min_retained_information, noise.retained_information[is_usable].max())
    is_usable &= noise.retained_information >= required
    is_usable[1:] &= (
        ~is_usable[:-1] | (noise.position_variance_m2 > rules.negligible_variance_m2)[:-1]
    )
    rates = bundle.rates[is_usable]
    table = np.zeros(len(rates), RATE)
    table["wire_bytes"] = rates + rates * HEADER_BYTES // MAX_DATAGRAM_TOKEN_BYTES
    table["variance_m2"] = rules.quantization_weight * noise.position_variance_m2[is_usable]
    return rates, table


def _build_hint_header(max_range_m: int) -> Records:
    header = np.zeros(1, HINT_HEADER)
    header["ranking"] = RANK_BY_PREDICTIONS
    header["max_range_m"] = max_range_m
    return header


class MarginalPolicy(Policy):
    """Plans from the slots alone, so that a new owner needs no state from the previous one."""

    def __init__(self, layout: SectorLayout, bundle: ModelBundle, slot_count: int) -> None:
        self._layout, self._bundle = layout, bundle
        self._weights = read_parameters(LossWeights, bundle.planner_parameters)
        self._prior = read_parameters(SensorPrior, bundle.planner_parameters)
        self._rules = read_parameters(GrantRules, bundle.planner_parameters)
        self._novelty_range_m = read_parameters(
            RankingWeights, bundle.planner_parameters
        ).novelty_range_m
        self._rates, self._rate_table = _select_rates(bundle, self._rules)
        self._min_rate = int(self._rates[0])
        self._hint_bytes = _build_hint_header(self._prior.max_range_m).view(np.uint8)
        self._scaled_rules, self._scarcity = self._rules, 0.0
        self._geometry = build_geometry(layout, self._prior)
        self._sightings = create_sightings(slot_count, self._geometry.columns)
        self._pending = np.zeros((slot_count, PLAN_LEAD_FRAMES), PENDING)
        self._pole_histories = create_pole_histories(layout.pole_intersection_rows)
        self._requests: dict[int, tuple[Records, Records, NDArray[np.int64]]] = {}  # by frame
        self._gain_per_byte = MAX_GAIN_PER_BYTE

    def draft_plan(self, request: PlanRequest) -> tuple[Plan, NDArray[np.int64]]:
        frame, rules = request.frame, self._scale_rules(request)
        targets, target_offsets, object_counts = build_targets(
            request.slots,
            self._layout.intersection_xy_m,
            self._pending,
            frame,
            request.lead_frames,
            self._weights,
        )
        candidates, offsets = build_candidates(
            self._geometry,
            request.arrival_probabilities,
            targets,
            target_offsets,
            self._sightings,
            frame,
            self._prior,
        )
        senders, demands = build_senders(
            self._pole_histories,
            request.arrival_probabilities,
            request.pole_weights,
            offsets,
            object_counts,
            (frame - request.lead_frames, frame),
            rules,
        )
        prices = Prices(
            request.budget_bytes,
            HEADER_BYTES,
            rules.min_gain_per_byte,
            self._gain_per_byte,
            rules.identity_fraction,
        )
        initial_targets = targets.view(np.uint8).copy().view(targets.dtype)
        self._gain_per_byte = allocate_bytes(
            senders, demands, targets, candidates, self._rate_table, prices
        )
        record_pending(self._pending, initial_targets, targets, frame)
        record_grants(self._pole_histories, senders, frame)
        self._requests = {
            key: value for key, value in self._requests.items() if key > frame - PLAN_LEAD_FRAMES
        } | {frame: (targets, candidates, offsets)}
        plan = self._write_plan(frame, senders, targets, candidates)
        if self._gain_per_byte <= rules.min_gain_per_byte:
            gains = senders["value"] * (1 - request.arrival_probabilities) / (plan.byte_limits + 1)
            (poles,) = (gains > rules.protection_gain_per_byte).nonzero()
            add_repeats(plan, poles[(-gains[poles]).argsort(kind="stable")], request.budget_bytes)
        expected_bytes = plan.byte_limits.copy()
        add_wildcards(plan, senders, request.budget_bytes)
        return plan, expected_bytes

    def observe_frame(self, feedback: Feedback) -> None:
        frame, summaries, slots = feedback.batch.frame, feedback.summaries, feedback.slots
        self._pole_histories["answered_frame"][feedback.batch.arrivals.pole_rows] = frame
        if frame not in self._requests:
            return
        requests = self._requests.pop(frame)
        record_requests(
            self._sightings, *requests, summaries.is_valid, feedback.batch.summaries, frame
        )
        self._record_tokens(frame, feedback.tracked_tokens, summaries.is_sent, True, slots)

    def observe_late_tokens(
        self, frame: int, is_received: NDArray[np.bool_], tracked_tokens: Records, slots: SlotView
    ) -> None:
        if self._requests:
            self._record_tokens(frame, tracked_tokens, is_received, True, slots)

    def _scale_rules(self, request: PlanRequest) -> GrantRules:
        """Return the rules for the budget of request, and put them in the hints."""
        rules = self._rules
        scarce_bytes = rules.scarce_token_count * self._min_rate * self._layout.intersection_count
        scarcity = max(scarce_bytes / max(request.budget_bytes, 1), 1.0)
        if scarcity != self._scarcity:
            rules = rules._replace(novelty_value=scarcity * rules.novelty_value)
            self._scaled_rules, self._scarcity = rules, scarcity
            radar_penalty = 0.0
            if scarcity > _SEVERE_SCARCITY:
                radar_penalty = rules.scarce_radar_penalty
                rules = rules._replace(min_retained_information=rules.scarce_retained_information)
            self._rates, self._rate_table = _select_rates(self._bundle, rules)
            header = self._hint_bytes.view(HINT_HEADER)
            header["novelty_priority"] = encode_priority(rules.novelty_value)
            header["radar_penalty_percent"] = round(100 * radar_penalty)
            header["min_priority"] = encode_priority(rules.min_gain_per_byte * self._min_rate)
        return self._scaled_rules

    def _record_tokens(
        self,
        frame: int,
        tracked: Records,
        is_selected: NDArray[np.bool_],
        is_detected: bool,
        slots: SlotView,
    ) -> None:
        columns, rows = self._geometry.columns, slots.intersection_rows
        record_tokens(self._sightings, tracked, is_selected, is_detected, columns, rows, frame)

    def _write_plan(
        self, frame: int, senders: Records, targets: Records, candidates: Records
    ) -> Plan:
        plan = allocate_plan(len(senders))
        allocation = plan, senders, targets, candidates
        write_token_rates(*allocation, self._rates, self._sightings, frame)
        # The pole rescales priorities, so a slot far below a high price may still get a token.
        distant_gain_per_byte = math.sqrt(self._gain_per_byte * self._rules.min_gain_per_byte)
        hint_rules = HintRules(
            float(self._rate_table["variance_m2"][0]),
            self._rules.identity_fraction,
            self._rules.min_hint_probability,
            self._novelty_range_m,
            distant_gain_per_byte * self._min_rate,
        )
        write_hints(*allocation, self._hint_bytes, self._geometry.poses, hint_rules)
        return plan
