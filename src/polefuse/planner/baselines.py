"""The policies that `marginal` is compared with. They share its radio handling and fusion."""

import functools
import math
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import MAX_POLES_PER_INTERSECTION, TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.planner.hints import (
    HINT_HEADER_BYTES,
    MAX_PRIORITY,
    RANK_BY_CONFIDENCE,
    RANK_BY_SALIENCE,
    SALIENCE_QUANTILE_COUNT,
    UNLIMITED_RANGE,
    get_hint_headers,
    get_summary_prefix_bytes,
)
from polefuse.planner.policy import Feedback, PlanRequest, Policy
from polefuse.planner.protection import add_repeats
from polefuse.planner.tracked_tokens import compute_query_masks, find_present_tokens
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.sizes import MAX_DATAGRAM_TOKEN_BYTES, compute_upload_wire_bytes

SETTINGS_PATH: Final = Path(__file__).with_name("baseline_settings.json")
_RANKS: Final = np.arange(TOKENS_PER_POLE)
_FIRST_SCORE: Final = 1e6
_MAX_QUERY_EXISTENCE: Final = 0.9  # summaries report on the tokens of less certain slots


class BaselineSettings(msgspec.Struct, frozen=True, omit_defaults=True):
    """One baseline's settings at one budget; benchmarks/accuracy/tune_baselines.py writes them."""

    bytes_per_pole: float = 1  # the budget per frame at which they were tuned
    rate: int = MAX_DATAGRAM_TOKEN_BYTES  # the bundle's highest rate up to this one is used
    uploads_per_frame: float = MAX_POLES_PER_INTERSECTION  # per intersection, poles in rotation
    max_range_m: int = UNLIMITED_RANGE
    min_confidence_percent: int = 0
    age_bonus_percent: int = 0
    has_repeats: bool = False  # from spare budget
    min_token_count: int = 1  # per upload; for `filling` these are wildcards
    cell_size_m: float = 3.0  # `filling` only
    demand: float = 1.5  # `filling` only: the confidence at which a cell is covered
    # `filling` and `sector_top_k`: tokens of slots with this hazard forecast precede all others.
    min_hazard_forecast: float = 0.03
    min_upload_forecast: float = 0.3  # a pole with such a token uploads out of turn


SettingsTable = dict[str, dict[str, list[BaselineSettings]]]  # by bundle objective and policy


@functools.cache
def load_settings_table() -> SettingsTable:
    """Return the tuned settings of every baseline."""
    return msgspec.json.decode(SETTINGS_PATH.read_bytes(), type=SettingsTable)


def list_tuned_settings(bundle: ModelBundle, policy: str) -> list[BaselineSettings]:
    """Return the settings of policy at each budget, for the objective of bundle."""
    return load_settings_table().get(bundle.objective, {}).get(policy, [BaselineSettings()])


def select_settings(choices: list[BaselineSettings], bytes_per_pole: float) -> BaselineSettings:
    """Return the one of choices that was tuned at the nearest budget."""
    return min(choices, key=lambda entry: abs(math.log(entry.bytes_per_pole / bytes_per_pole)))


@kernel
def _admit_tokens(
    ordered_poles: NDArray[np.int64],
    rate: int,
    summary_bytes: NDArray[np.int64],
    budget_bytes: int,
    extra_header_bytes: int,
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Give one token to each of ordered_poles that fits; return token counts and wire bytes."""
    token_counts = np.zeros(len(summary_bytes), np.int64)
    wire_bytes = np.zeros(len(summary_bytes), np.int64)
    for pole in ordered_poles:
        count = token_counts[pole] + 1
        total = compute_upload_wire_bytes(
            count, count * rate, summary_bytes[pole], 0, extra_header_bytes
        )
        if total - wire_bytes[pole] <= budget_bytes:
            budget_bytes -= total - wire_bytes[pole]
            token_counts[pole], wire_bytes[pole] = count, total
    return token_counts, wire_bytes


def _find_hazard_tokens(request: PlanRequest, min_forecast: float) -> NDArray[np.bool_]:
    """Return [pole, index]: whether the token's slot is forecast to be in a hazard."""
    tracked = request.tracked_tokens
    forecasts = request.slots.hazard_forecast[tracked.tokens["slot"]]
    return np.asarray(find_present_tokens(tracked) & (forecasts >= min_forecast))


class EqualSharePolicy(Policy):
    """Gives the poles whose turn it is equal shares, which they fill by confidence."""

    ranking = RANK_BY_CONFIDENCE
    uses_forecast = False

    def __init__(
        self, layout: SectorLayout, bundle: ModelBundle, choices: list[BaselineSettings]
    ) -> None:
        self._layout, self._bundle, self._choices = layout, bundle, choices
        self.pole_count = layout.pole_count  # that share the budget

    def draft_plan(self, request: PlanRequest) -> tuple[Plan, NDArray[np.int64]]:
        pole_count = self._layout.pole_count
        settings = select_settings(self._choices, max(request.budget_bytes, 1) / self.pole_count)
        rates = self._bundle.rates
        rate = int(rates[rates <= settings.rate].max(initial=rates[0]))
        is_selected = np.zeros(pole_count, np.bool_)
        is_selected[self._select_poles(request, settings.uploads_per_frame)] = True
        is_hazard = np.zeros((pole_count, TOKENS_PER_POLE), np.bool_)
        if self.uses_forecast:
            is_hazard = _find_hazard_tokens(request, settings.min_hazard_forecast)
            is_urgent = _find_hazard_tokens(request, settings.min_upload_forecast).any(axis=1)
            is_selected |= is_urgent & (request.arrival_probabilities > 0)
        # Rolling the poles changes which of them win ties.
        poles = np.roll(np.flatnonzero(is_selected), request.frame)
        scores = self._score_ranks(request, settings, poles, is_hazard)
        # Hazard tokens and each upload's minimum come first, and displace the other ranks.
        ranks = _RANKS - is_hazard[poles].sum(axis=1)[:, None]
        scores = np.take_along_axis(scores, np.maximum(ranks, 0), axis=1)
        scores = np.where(ranks < settings.min_token_count, _FIRST_SCORE - ranks, scores)
        query_masks = compute_query_masks(
            request.tracked_tokens, request.slots.existence, _MAX_QUERY_EXISTENCE
        )
        query_counts = np.bitwise_count(query_masks.view(np.uint64)).astype(np.int64)
        summary_bytes = get_summary_prefix_bytes(self.ranking) + (query_counts + 7) // 8
        ordered_poles = poles[(-scores).argsort(axis=None, kind="stable") // TOKENS_PER_POLE]
        plan = allocate_plan(pole_count)
        plan.wildcard_counts[:], plan.byte_limits[:] = _admit_tokens(
            ordered_poles, rate, summary_bytes, request.budget_bytes, request.extra_header_bytes
        )
        plan.wildcard_rates[:], plan.hint_lengths[:] = rate, HINT_HEADER_BYTES
        plan.token_rates[is_hazard] = rate
        self._name_tokens(plan, request.frame, settings)
        headers = get_hint_headers(plan.hints)
        headers["ranking"], headers["upload_priority"] = (
            self.ranking,
            MAX_PRIORITY * (plan.byte_limits > 0),
        )
        headers["query_mask"] = query_masks
        for name in ("max_range_m", "min_confidence_percent", "age_bonus_percent"):
            headers[name] = getattr(settings, name)
        if settings.uploads_per_frame >= MAX_POLES_PER_INTERSECTION and not self.uses_forecast:
            plan.is_repeatable[poles] = True
        if settings.has_repeats:
            add_repeats(plan, poles[plan.byte_limits[poles] > 0], request.budget_bytes)
        return plan, plan.byte_limits.copy()

    def _select_poles(self, request: PlanRequest, uploads_per_frame: float) -> NDArray[np.int64]:
        """Return the poles whose turn it is; each intersection rotates through its live poles."""
        live_poles = np.flatnonzero(request.arrival_probabilities)
        rows = self._layout.pole_intersection_rows[live_poles]
        order = rows.argsort(kind="stable")
        live_poles, rows = live_poles[order], rows[order]
        positions = np.arange(len(rows)) - np.searchsorted(rows, rows)
        first_turns = np.floor((request.frame + rows) * uploads_per_frame)
        turn_counts = np.floor((request.frame + rows + 1) * uploads_per_frame) - first_turns
        is_selected = (positions - first_turns) % np.bincount(rows)[rows] < turn_counts
        return live_poles[np.flatnonzero(is_selected)]

    def _score_ranks(
        self,
        request: PlanRequest,
        settings: BaselineSettings,
        poles: NDArray[np.int64],
        is_hazard: NDArray[np.bool_],
    ) -> NDArray[np.float64]:
        """Return [len(poles), TOKENS_PER_POLE]: the score of each pole's first, second... token."""
        return np.zeros((len(poles), 1)) - _RANKS

    def _name_tokens(self, plan: Plan, frame: int, settings: BaselineSettings) -> None:
        """Name the tokens of plan; by default the poles choose all of them."""


class SectorTopKPolicy(EqualSharePolicy):
    """Admits the sector's most salient tokens, from quantiles in each pole's newest summary."""

    ranking = RANK_BY_SALIENCE
    uses_forecast = True

    def __init__(
        self, layout: SectorLayout, bundle: ModelBundle, choices: list[BaselineSettings]
    ) -> None:
        super().__init__(layout, bundle, choices)
        self._scores = np.zeros((layout.pole_count, 1)) + MAX_PRIORITY - _RANKS

    def observe_frame(self, feedback: Feedback) -> None:
        poles = np.flatnonzero(feedback.summaries.is_valid[feedback.poles])
        rows = poles + feedback.poles.start
        content = feedback.batch.summaries[rows].astype(np.float64)
        token_counts = feedback.summaries.is_sent[rows].sum(axis=1) + content[:, 0]
        quantiles = content[:, 1 : 1 + SALIENCE_QUANTILE_COUNT]
        # Interpolate between the quantiles, and extrapolate for tokens that may appear.
        last_ranks = np.maximum(token_counts - 1, 1)[:, None]
        positions = _RANKS * (SALIENCE_QUANTILE_COUNT - 1) / last_ranks
        segments = np.minimum(positions.astype(np.int64), SALIENCE_QUANTILE_COUNT - 2)
        upper = np.take_along_axis(quantiles, segments, axis=1)
        lower = np.take_along_axis(quantiles, segments + 1, axis=1)
        excess_ranks = np.maximum(_RANKS - last_ranks, 0)
        self._scores[poles] = upper + (lower - upper) * (positions - segments) - excess_ranks

    def _score_ranks(
        self,
        request: PlanRequest,
        settings: BaselineSettings,
        poles: NDArray[np.int64],
        is_hazard: NDArray[np.bool_],
    ) -> NDArray[np.float64]:
        return self._scores[poles]


class FillingPolicy(EqualSharePolicy):
    """Covers each ground cell up to a demand with its most confident tokens."""

    uses_forecast = True

    def __init__(
        self, layout: SectorLayout, bundle: ModelBundle, choices: list[BaselineSettings]
    ) -> None:
        super().__init__(layout, bundle, choices)
        shape = layout.pole_count, TOKENS_PER_POLE
        self._locations_m = np.zeros(shape, np.complex128)  # x + iy, sector coordinates
        self._confidences = np.zeros(shape)
        self._named_frames = np.zeros(shape, np.int64)
        self._token_scores = np.zeros(shape)

    def observe_frame(self, feedback: Feedback) -> None:
        batch, layout = feedback.batch, self._layout
        rows = feedback.select_rows(batch.pole_rows)
        poles = batch.pole_rows[rows] - feedback.poles.start
        tokens = poles, batch.token_indices[rows]
        local_m = batch.measurements.position_xy_m[rows] @ np.array([1, 1j])
        origins_m = layout.pole_xy_m[poles] @ np.array([1, 1j])
        rotations = np.exp(1j * layout.pole_heading_rad)[poles]
        self._locations_m[tokens] = origins_m + rotations * local_m
        log_odds = batch.measurements.objectness_log_ratio[rows] + self._bundle.object_log_odds
        self._confidences[tokens] = (1 + np.tanh(log_odds / 2)) / 2
        self._named_frames[tokens] = np.maximum(self._named_frames[tokens], batch.frame)

    def _score_ranks(
        self,
        request: PlanRequest,
        settings: BaselineSettings,
        poles: NDArray[np.int64],
        is_hazard: NDArray[np.bool_],
    ) -> NDArray[np.float64]:
        is_known = np.zeros(self._confidences.shape, np.bool_)
        is_known[poles] = (find_present_tokens(request.tracked_tokens) & ~is_hazard)[poles]
        confidences = self._confidences[is_known]
        cells = np.round(self._locations_m[is_known] / settings.cell_size_m)
        ages = request.frame - self._named_frames[is_known]
        scores = confidences * (1 + ages * settings.age_bonus_percent / 100)
        order = np.lexsort((-scores, cells.imag, cells.real))
        preceding = confidences[order].cumsum() - confidences[order]
        covered = preceding - preceding[np.searchsorted(cells[order], cells[order])]
        # Tokens within their cell's demand come first; the others use what budget remains.
        scores[order[covered < settings.demand]] += _FIRST_SCORE / 2
        self._token_scores[:] = 0
        self._token_scores[is_known] = scores
        ranked = -np.sort(-self._token_scores[poles], axis=1) - _RANKS / _FIRST_SCORE
        return np.roll(ranked, settings.min_token_count, axis=1)

    def _name_tokens(self, plan: Plan, frame: int, settings: BaselineSettings) -> None:
        ranks = (-self._token_scores).argsort(axis=1, kind="stable").argsort(axis=1)
        hazard_counts = np.count_nonzero(plan.token_rates, axis=1)
        named_counts = (plan.wildcard_counts - hazard_counts)[:, None] - settings.min_token_count
        is_named = (ranks < named_counts) & (self._token_scores > 0)
        plan.token_rates[is_named] = plan.wildcard_rates[0]
        self._named_frames[is_named] = frame
