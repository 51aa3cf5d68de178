"""The `marginal` policy: the highest gain in accuracy per wire byte across the sector."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.distant_areas import build_distant_areas
from polefuse.planner.allocation import RATE, Prices, grant_tokens, open_senders
from polefuse.planner.candidates import build_candidates, tabulate_decays
from polefuse.planner.grants import write_hints, write_limits, write_token_rates
from polefuse.planner.hello_slots import add_slot_uploads, choose_slot_uploads
from polefuse.planner.hints import (
    HINT_HEADER,
    RANK_BY_VALUE,
    choose_base_priority,
)
from polefuse.planner.networks import load_networks
from polefuse.planner.pacing import demand_early_uploads, estimate_window_bytes
from polefuse.planner.parameters import (
    GrantRules,
    SensorPrior,
    choose_min_priority,
    read_parameters,
)
from polefuse.planner.policy import Feedback, PlanRequest, Policy
from polefuse.planner.ranges import compute_ranges_m, extend_ranges
from polefuse.planner.senders import (
    build_senders,
    create_pole_histories,
    record_answers,
    record_grants,
)
from polefuse.planner.targets import SLOT_HISTORY, build_targets, record_pending
from polefuse.planner.tracked_tokens import count_seeing_poles
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES, MAX_DATAGRAM_TOKEN_BYTES

# A datagram's fixed cost, with a typical index code and summary.
HEADER_BYTES: Final = DATAGRAM_OVERHEAD_BYTES + 10
_HEADER_BYTES_PER_TOKEN: Final = 3
_INITIAL_TOKEN_PRICE: Final = 0.05
_MAX_TOKEN_PRICE: Final = 4.0
_PRICE_SMOOTHING: Final = 0.2  # per frame, of its logarithm


class Allocation(NamedTuple):
    """The tables of one plan."""

    senders: Records
    demands: Records
    targets: Records
    candidates: Records


def _select_rates(bundle: ModelBundle, min_retained_information: float) -> NDArray[np.bool_]:
    """Return which rates of bundle can be granted."""
    retained = bundle.rate_noise.retained_information
    is_usable = bundle.rates <= MAX_DATAGRAM_TOKEN_BYTES
    is_usable &= retained >= min(min_retained_information, retained[is_usable].max())
    return is_usable


def _tabulate_rates(bundle: ModelBundle, rules: GrantRules) -> tuple[NDArray[np.int64], Records]:
    """Return the rates of frame grants in bytes, and as a RATE table."""
    is_usable = _select_rates(bundle, rules.min_retained_information)
    rates, retained = bundle.rates[is_usable], bundle.rate_noise.retained_information[is_usable]
    table = np.zeros(len(rates), RATE)
    table["wire_bytes"] = rates + rates * HEADER_BYTES // MAX_DATAGRAM_TOKEN_BYTES
    relative_gains = rules.upgrade_weight * np.diff(retained) / retained[0]
    table["break_even_bytes"][1:] = np.diff(rates) / np.maximum(relative_gains, 1e-9)
    return rates, table


def _build_hint_header(prior: SensorPrior, min_priority: int) -> NDArray[np.uint8]:
    header = np.zeros(1, HINT_HEADER)
    header["ranking"], header["max_range_m"] = RANK_BY_VALUE, prior.max_range_m
    header["min_priority"] = min_priority
    return header.view(np.uint8)


class MarginalPolicy(Policy):
    """Values each token that a pole has sent before. The poles value the others themselves.

    Attributes:
        allocation, slot_features: Those of the newest plan, from which the networks are fitted.
    """

    allocation: Allocation
    slot_features: NDArray[np.float32]

    def __init__(self, layout: SectorLayout, bundle: ModelBundle, slot_count: int) -> None:
        self._layout, self._weights = layout, load_networks().slot
        self._distant_areas = build_distant_areas(layout, np.zeros(2))
        self._rules = rules = read_parameters(GrantRules, bundle.planner_parameters)
        prior = read_parameters(SensorPrior, bundle.planner_parameters)
        self._rates, self._rate_table = _tabulate_rates(bundle, rules)
        self._decays, self._hint_header = tabulate_decays(prior), _build_hint_header(prior, 0)
        self._token_price, self._ranges_m = _INITIAL_TOKEN_PRICE, compute_ranges_m(layout, bundle)

        rate = int(bundle.rates[_select_rates(bundle, rules.window_retained_information)][0])
        self._window_rate, self._window_price = rate, rules.get_min_token_value(rate)
        min_priority = choose_min_priority(bundle, self._window_price)
        self._window_hint_header = _build_hint_header(prior, min_priority)
        share_bytes = 2 * HEADER_BYTES + rules.window_token_count * rate
        self._min_window_budget_bytes = share_bytes * layout.pole_count
        # Under a window, only the pole knows when it has last sent a token.
        self._window_decays = self._decays.copy()
        self._window_decays["independence"] = 1

        self._slot_histories = np.zeros(slot_count, SLOT_HISTORY)
        self._pole_histories = create_pole_histories(layout.pole_intersection_rows)

    def draft_plan(self, request: PlanRequest) -> tuple[Plan, NDArray[np.int64]]:
        plan, masks = allocate_plan(self._layout.pole_count), request.tracked_tokens.masks
        if request.budget_bytes >= self._min_window_budget_bytes:
            expected_bytes = self._share_budget(plan, request)
            header, price = self._window_hint_header, self._window_price
        else:
            expected_bytes = self._allocate_budget(plan, request)
            header, price = self._hint_header, self._token_price
        senders, _, targets, candidates = self.allocation
        write_hints(plan, senders, targets, candidates, masks, header, choose_base_priority(price))
        extend_ranges(plan, self._ranges_m)
        return plan, expected_bytes

    def observe_grants(self, frame: int, is_granted: NDArray[np.bool_]) -> None:
        record_grants(self._pole_histories, is_granted, frame)

    def observe_frame(self, feedback: Feedback) -> None:
        batch = feedback.batch
        record_answers(
            self._pole_histories, batch.arrivals.pole_rows, feedback.poles.start, batch.frame
        )

    def _predict_tokens(
        self, request: PlanRequest, decays: Records, token_count: float, send_probability: float
    ) -> None:
        frame, tracked, histories = request.frame, request.tracked_tokens, self._slot_histories
        frames = frame - request.lead_frames, frame
        targets, self.slot_features, object_counts = build_targets(
            request.slots,
            count_seeing_poles(tracked, len(histories)),
            self._layout.intersection_xy_m,
            self._distant_areas,
            histories,
            self._weights,
            frames,
            token_count,
        )
        candidates, offsets = build_candidates(
            tracked, targets, len(histories), decays, frame, send_probability
        )
        senders, demands = build_senders(
            self._pole_histories,
            request.arrival_probabilities,
            request.pole_weights,
            offsets,
            object_counts,
            frames,
            self._rules,
        )
        self.allocation = Allocation(senders, demands, targets, candidates)

    def _share_budget(self, plan: Plan, request: PlanRequest) -> NDArray[np.int64]:
        """Give every pole a repeatable equal share. UplinkPlanner removes the silent ones."""
        self._predict_tokens(
            request, self._window_decays, np.inf, self._rules.window_send_probability
        )
        senders = self.allocation.senders
        senders["is_open"], senders["value"] = True, 1.0
        share_bytes = request.budget_bytes // len(senders)
        plan.byte_limits[:], plan.wildcard_counts[:] = share_bytes, TOKENS_PER_POLE
        plan.wildcard_rates[:], plan.is_repeatable[:] = self._window_rate, True
        return estimate_window_bytes(share_bytes, self._window_rate, len(senders))

    def _allocate_budget(self, plan: Plan, request: PlanRequest) -> NDArray[np.int64]:
        """Grant the uploads and tokens of the highest gain per byte, for this frame alone."""
        rules, rates, frame = self._rules, self._rate_table, request.frame
        budget_bytes, token_bytes = request.budget_bytes, int(rates[0]["wire_bytes"])
        token_count = budget_bytes / (token_bytes + _HEADER_BYTES_PER_TOKEN)
        self._predict_tokens(request, self._decays, token_count, 0.0)
        senders, demands, targets, candidates = self.allocation
        header_bytes = HEADER_BYTES + request.extra_header_bytes
        if (spare_bytes := request.spare_hello_bytes) is not None:
            min_bytes = header_bytes + token_bytes
            slot_limits = choose_slot_uploads(
                senders, demands, spare_bytes, min_bytes, budget_bytes
            )
            budget_bytes -= int(np.maximum(slot_limits - spare_bytes, 0).sum())
        prices = Prices(
            budget_bytes,
            header_bytes,
            rules.min_token_value / token_bytes,
            self._token_price / token_bytes,
            rules.upload_cost_factor,
        )
        demand_early_uploads(demands, budget_bytes, frame)
        floor_rows = demands["granted_frame"].argsort(kind="stable")
        open_senders(*self.allocation, rates, prices, floor_rows)
        price = token_bytes * grant_tokens(senders, targets, candidates, rates, prices)
        self._token_price *= (min(price, _MAX_TOKEN_PRICE) / self._token_price) ** _PRICE_SMOOTHING
        record_pending(self._slot_histories, targets)
        write_limits(plan, senders, (header_bytes, token_bytes), budget_bytes)
        if spare_bytes is not None:
            add_slot_uploads(plan, senders, spare_bytes, slot_limits)
        record_grants(self._pole_histories, senders["is_open"].copy(), frame)
        write_token_rates(plan, senders, candidates, self._rates, request.tracked_tokens, frame)
        return plan.byte_limits
