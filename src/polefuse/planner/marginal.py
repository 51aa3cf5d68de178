"""The `marginal` policy: the highest task-weighted gain per wire byte across the sector."""

import functools
import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import PLAN_LEAD_FRAMES, TOKENS_PER_POLE
from polefuse.planner.allocation import (
    MAX_GAIN_PER_BYTE,
    RATE,
    Prices,
    allocate_bytes,
)
from polefuse.planner.candidates import build_candidates, tabulate_decays
from polefuse.planner.grants import add_wildcards, write_hints, write_token_rates
from polefuse.planner.hints import (
    HINT_HEADER,
    RANK_BY_VALUE,
    UNLIMITED_RANGE,
    choose_base_priority,
    encode_priority,
)
from polefuse.planner.pacing import demand_early_uploads, estimate_window_bytes
from polefuse.planner.parameters import (
    GrantRules,
    LossWeights,
    SensorPrior,
    read_parameters,
)
from polefuse.planner.policy import Feedback, PlanRequest, Policy
from polefuse.planner.senders import build_senders, create_pole_histories, record_grants
from polefuse.planner.targets import PENDING, build_targets, record_pending
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES, MAX_DATAGRAM_TOKEN_BYTES

# A datagram's fixed cost, with a typical index code and summary.
HEADER_BYTES: Final = DATAGRAM_OVERHEAD_BYTES + 10
# The other scarce_ rules apply once the budget is this many times below scarce_token_count.
_SEVERE_SCARCITY: Final = 4
_CACHED_TERMS_COUNT: Final = 64

# The SENDER, DEMAND, TARGET and CANDIDATE tables of one plan.
_Allocation = tuple[Records, Records, Records, Records]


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


class _Terms(NamedTuple):
    """What follows from the size of the budget."""

    rules: GrantRules
    rates: NDArray[np.int64]
    rate_table: Records
    hint_header: NDArray[np.uint8]


def _build_terms(bundle: ModelBundle, scarcity: float, has_windows: bool) -> _Terms:
    """Return the terms for a budget that is scarcity times below scarce_token_count."""
    rules = read_parameters(GrantRules, bundle.planner_parameters)
    rules = rules._replace(novelty_value=scarcity * rules.novelty_value)
    if scarcity > _SEVERE_SCARCITY:
        rules = rules._replace(
            min_retained_information=rules.scarce_retained_information,
            radar_penalty=rules.scarce_radar_penalty,
        )
    if has_windows:
        rules = rules._replace(
            min_retained_information=rules.window_retained_information,
            age_bonus=rules.window_age_bonus,
            min_gain_per_byte=rules.window_gain_factor * rules.min_gain_per_byte,
        )
    rates, rate_table = _select_rates(bundle, rules)
    header = np.zeros(1, HINT_HEADER)
    header["ranking"] = RANK_BY_VALUE
    header["max_range_m"] = read_parameters(SensorPrior, bundle.planner_parameters).max_range_m
    header["novelty_priority"] = encode_priority(rules.novelty_value)
    header["novelty_range_m"] = min(math.ceil(rules.novelty_range_m), UNLIMITED_RANGE)
    header["radar_penalty_percent"] = round(100 * rules.radar_penalty)
    header["age_bonus_percent"] = min(round(100 * rules.age_bonus), 255)
    header["min_priority"] = encode_priority(rules.min_gain_per_byte * rates[0])
    return _Terms(rules, rates, rate_table, header.view(np.uint8))


class MarginalPolicy(Policy):
    """Values each token that a pole has sent before. The poles value the others themselves."""

    def __init__(self, layout: SectorLayout, bundle: ModelBundle, slot_count: int) -> None:
        self._layout = layout
        self._weights = read_parameters(LossWeights, bundle.planner_parameters)
        self._get_terms = functools.lru_cache(_CACHED_TERMS_COUNT)(
            functools.partial(_build_terms, bundle)
        )
        rules, rates, *_ = self._get_terms(1.0, False)
        self._scarce_bytes = rules.scarce_token_count * int(rates[0]) * layout.intersection_count
        window_rate = int(self._get_terms(1.0, True).rates[0])
        share_bytes = HEADER_BYTES + rules.window_token_count * window_rate
        self._min_window_budget_bytes = share_bytes * layout.pole_count
        self._decays = tabulate_decays(read_parameters(SensorPrior, bundle.planner_parameters))
        # Under a window, only the pole knows when it has last sent a token.
        self._window_decays = self._decays.copy()
        self._window_decays["independence"] = 1
        self._pending = np.zeros((slot_count, PLAN_LEAD_FRAMES), PENDING)
        self._pole_histories = create_pole_histories(layout.pole_intersection_rows)
        self._gain_per_byte = MAX_GAIN_PER_BYTE

    def draft_plan(self, request: PlanRequest) -> tuple[Plan, NDArray[np.int64]]:
        has_windows = request.budget_bytes >= self._min_window_budget_bytes
        scarcity = max(round(self._scarce_bytes / max(request.budget_bytes, 1), 1), 1.0)
        terms = self._get_terms(scarcity, has_windows)
        decays = self._window_decays if has_windows else self._decays
        allocation = self._predict_tokens(request, terms.rules, decays)
        plan = allocate_plan(self._layout.pole_count)
        grant_bytes = self._share_budget if has_windows else self._allocate_budget
        expected_bytes = grant_bytes(plan, request, terms, allocation)
        price = terms.rules.min_gain_per_byte if has_windows else self._gain_per_byte
        write_hints(
            plan,
            allocation,
            request.tracked_tokens.masks,
            terms.hint_header,
            terms.rate_table,
            terms.rules.identity_fraction,
            choose_base_priority(price * int(terms.rates[0])),
        )
        return plan, expected_bytes

    def observe_frame(self, feedback: Feedback) -> None:
        batch = feedback.batch
        self._pole_histories["answered_frame"][batch.arrivals.pole_rows] = batch.frame

    def _predict_tokens(
        self, request: PlanRequest, rules: GrantRules, decays: Records
    ) -> _Allocation:
        frame, tracked = request.frame, request.tracked_tokens
        targets, object_counts = build_targets(
            request.slots,
            self._layout.intersection_xy_m,
            self._pending,
            frame,
            request.lead_frames,
            self._weights,
        )
        candidates, offsets = build_candidates(tracked, targets, len(self._pending), decays, frame)
        senders, demands = build_senders(
            self._pole_histories,
            request.arrival_probabilities,
            request.pole_weights,
            offsets,
            object_counts,
            (frame - request.lead_frames, frame),
            rules,
        )
        return senders, demands, targets, candidates

    def _share_budget(
        self, plan: Plan, request: PlanRequest, terms: _Terms, allocation: _Allocation
    ) -> NDArray[np.int64]:
        """Give each live pole a repeatable equal share, in which it sends what is worth sending."""
        senders, is_live = allocation[0], request.arrival_probabilities > 0
        senders["is_open"], senders["value"] = is_live, 1.0
        share_bytes = request.budget_bytes // len(senders)
        plan.byte_limits[is_live], plan.wildcard_counts[is_live] = share_bytes, TOKENS_PER_POLE
        plan.wildcard_rates[:], plan.is_repeatable[:] = terms.rates[0], is_live
        return estimate_window_bytes(share_bytes, len(senders))

    def _allocate_budget(
        self, plan: Plan, request: PlanRequest, terms: _Terms, allocation: _Allocation
    ) -> NDArray[np.int64]:
        """Grant the uploads and tokens of the highest gain per byte, for this frame alone."""
        (senders, demands, targets, candidates), rules, frame = (
            allocation,
            terms.rules,
            request.frame,
        )
        prices = Prices(
            request.budget_bytes,
            HEADER_BYTES,
            rules.min_gain_per_byte,
            self._gain_per_byte,
            rules.identity_fraction,
            rules.upload_cost_factor,
        )
        demand_early_uploads(demands, request.budget_bytes, frame)
        initial_targets = targets.view(np.uint8).copy().view(targets.dtype)
        floor_rows = demands["granted_frame"].argsort(kind="stable")
        self._gain_per_byte = allocate_bytes(*allocation, terms.rate_table, prices, floor_rows)
        record_pending(self._pending, initial_targets, targets, frame)
        record_grants(self._pole_histories, senders, frame)
        write_token_rates(plan, senders, candidates, terms.rates, request.tracked_tokens, frame)
        expected_bytes = plan.byte_limits.copy()
        add_wildcards(plan, senders, request.budget_bytes)
        return expected_bytes
