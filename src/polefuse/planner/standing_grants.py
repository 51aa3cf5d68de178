"""Plans that stay the same from frame to frame, and leave the choice of tokens to the poles."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES, TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.planner.centres import write_centres
from polefuse.planner.hints import (
    HINT_HEADER,
    HINT_HEADER_BYTES,
    RANK_BY_VALUE,
    choose_base_priority,
    encode_priority,
    get_hint_headers,
)
from polefuse.planner.modes import PlanMode
from polefuse.planner.pacing import estimate_window_bytes, pace_uploads
from polefuse.planner.parameters import (
    GrantRules,
    SensorPrior,
    StandingRules,
    choose_min_priority,
    read_parameters,
)
from polefuse.planner.protection import add_repeats
from polefuse.planner.radio import UplinkEstimate
from polefuse.planner.ranges import compute_ranges_m, extend_ranges
from polefuse.planner.summaries import MAX_SUMMARY_BYTES
from polefuse.planner.thinning import compute_skip_masks
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.sizes import PROTECTION_NONE, compute_upload_wire_bytes

_QUERY_MASK: Final = -1  # the summary reports on every unsent token
# A pole keeps its repeat until its loss is below this fraction of full_repeat_loss.
_REPEAT_HYSTERESIS: Final = 0.8
_USUAL_POLE_COUNT: Final = 4  # of an intersection, to which full_repeat_loss applies
# Send times are recomputed once the link's rate has changed by this fraction.
_PACING_TOLERANCE: Final = 0.05


class _Terms(NamedTuple):
    """The grant of every pole in one PlanMode."""

    rate: int
    min_byte_limit: int  # with a smaller share of the budget, the planner chooses the tokens
    max_byte_limit: int
    hint: NDArray[np.uint8]
    upload_fraction: float  # of an intersection's poles, in each frame
    repeat_loss: float


def _compute_byte_limit(token_count: int, rate: int, extra_header_bytes: int) -> int:
    return compute_upload_wire_bytes(
        token_count, token_count * rate, MAX_SUMMARY_BYTES, PROTECTION_NONE, extra_header_bytes
    )


def _build_terms(bundle: ModelBundle, mode: PlanMode, extra_header_bytes: int) -> _Terms:
    rules = read_parameters(StandingRules, bundle.planner_parameters)
    header = np.zeros(1, HINT_HEADER)
    header["query_mask"], header["upload_priority"] = _QUERY_MASK, encode_priority(1.0)
    header["max_range_m"] = read_parameters(SensorPrior, bundle.planner_parameters).max_range_m
    header["ranking"] = RANK_BY_VALUE
    if mode == PlanMode.NORMAL:
        retained_information, min_token_count = (
            rules.full_retained_information,
            rules.full_token_count,
        )
        value_factor, header["refresh_frames"] = rules.full_value_factor, rules.full_refresh_frames
        upload_fraction, repeat_loss = 1.0, rules.full_repeat_loss
    else:
        value_factor = rules.shedding_value_factor
        retained_information = rules.shedding_retained_information
        is_minimal = mode == PlanMode.MINIMAL
        min_token_count = (
            rules.minimal_min_token_count if is_minimal else rules.economy_min_token_count
        )
        # A busy server misses uploads by its own lag, and repeats would add to its load.
        upload_fraction, repeat_loss = rules.shedding_upload_fraction, np.inf
    is_sufficient = bundle.rate_noise.fold_excess() >= retained_information
    rate = int(bundle.rates[is_sufficient].min(initial=bundle.rates[-1]))
    grant_rules = read_parameters(GrantRules, bundle.planner_parameters)
    price = value_factor * grant_rules.get_min_token_value(rate)
    is_normal = mode == PlanMode.NORMAL
    header["min_priority"] = (
        choose_min_priority(bundle, price) if is_normal else encode_priority(price)
    )
    header["base_priority"] = choose_base_priority(price)
    min_byte_limit = _compute_byte_limit(min_token_count, rate, extra_header_bytes)
    max_byte_limit = _compute_byte_limit(TOKENS_PER_POLE, rate, extra_header_bytes)
    if mode == PlanMode.MINIMAL:
        max_byte_limit = min(max_byte_limit, max(MAX_DATAGRAM_WIRE_BYTES, min_byte_limit))
    return _Terms(
        rate,
        min_byte_limit,
        max_byte_limit,
        header.view(np.uint8),
        upload_fraction,
        repeat_loss,
    )


@kernel
def _update_copy_counts(
    copy_counts: NDArray[np.int8],
    links: Records,
    is_reachable: NDArray[np.bool_],
    sector_loss: float,
    repeat_losses: NDArray[np.float64],
) -> bool:
    """Set how many copies of its upload each pole should send; return whether any changed."""
    has_changed = False
    for pole, previous_count in enumerate(copy_counts):
        max_loss = repeat_losses[pole] * (_REPEAT_HYSTERESIS if previous_count > 1 else 1.0)
        count = is_reachable[pole] * (1 + (sector_loss + links[pole]["excess_loss"] > max_loss))
        has_changed |= count != previous_count
        copy_counts[pole] = count
    return has_changed


class StandingGrants:
    """Gives each pole an equal share of wildcards, without priorities.

    PlanMode.NORMAL uses them if the share holds many tokens, and the other modes to save CPU time.
    A silent pole keeps its grant.
    """

    def __init__(
        self,
        layout: SectorLayout,
        bundle: ModelBundle,
        radio: UplinkEstimate,
        extra_header_bytes: int,
    ) -> None:
        self._layout, self._radio = layout, radio
        self._terms = [_build_terms(bundle, mode, extra_header_bytes) for mode in PlanMode]
        # With fewer poles, a lower loss leaves an intersection without uploads as often.
        rows = layout.pole_intersection_rows
        exponents = np.maximum(_USUAL_POLE_COUNT / np.bincount(rows)[rows], 1)
        self._repeat_losses = [terms.repeat_loss**exponents for terms in self._terms]
        self._plan = allocate_plan(layout.pole_count)
        self._ranges_m = compute_ranges_m(layout, bundle)
        # The inputs of _plan, and the sum of its byte limits.
        self._mode = PlanMode.NORMAL
        self._copy_counts = np.zeros(layout.pole_count, np.int8)
        self._skip_masks = np.zeros(layout.pole_count, np.uint16)
        self._link_bytes = self._granted_bytes = 0
        self._centres_m = self._planned_centres_m = np.zeros(layout.pole_count, np.complex128)

    def set_centres(self, centres_m: NDArray[np.complex128]) -> None:
        """Set the centres of the next plan. Another array than before renews the plan."""
        self._centres_m = centres_m

    def update_plan(
        self,
        frame: int,
        budget_bytes: int,
        link_bytes: int,
        is_reachable: NDArray[np.bool_],
        pole_weights: NDArray[np.float32],
        mode: PlanMode,
    ) -> Plan | None:
        """Return the plan, as the same object while it is unchanged; None for a small budget."""
        layout, radio, terms = self._layout, self._radio, self._terms[mode]
        if budget_bytes < terms.min_byte_limit * layout.pole_count:
            return None
        has_changed = _update_copy_counts(
            self._copy_counts,
            radio.links,
            is_reachable,
            radio.sector_loss,
            self._repeat_losses[mode],
        )
        health = radio.links, is_reachable, pole_weights
        masks = compute_skip_masks(*health, layout.intersection_count, terms.upload_fraction, frame)
        has_changed |= mode != self._mode or masks.tobytes() != self._skip_masks.tobytes()
        has_changed |= self._centres_m is not self._planned_centres_m
        is_pacing_stale = abs(link_bytes - self._link_bytes) > _PACING_TOLERANCE * link_bytes
        if has_changed or is_pacing_stale or self._granted_bytes > budget_bytes:
            self._mode, self._skip_masks, self._link_bytes = mode, masks, link_bytes
            self._plan = self._build_plan(budget_bytes)
            self._granted_bytes = int(self._plan.byte_limits.sum())
        return self._plan

    def _build_plan(self, budget_bytes: int) -> Plan:
        terms, rows = self._terms[self._mode], self._layout.pole_intersection_rows
        byte_limit = min(budget_bytes // len(rows), terms.max_byte_limit)
        plan, poles = allocate_plan(len(rows)), self._copy_counts.nonzero()[0]
        plan.byte_limits[poles], plan.wildcard_counts[poles] = byte_limit, TOKENS_PER_POLE
        plan.wildcard_rates[poles], plan.is_repeatable[poles] = terms.rate, True
        plan.hints[poles, :HINT_HEADER_BYTES] = terms.hint
        plan.hint_lengths[poles] = HINT_HEADER_BYTES
        extend_ranges(plan, self._ranges_m)
        write_centres(plan, self._centres_m)
        self._planned_centres_m = self._centres_m
        get_hint_headers(plan.hints)["skip_mask"] = self._skip_masks
        expected_bytes = estimate_window_bytes(byte_limit, terms.rate, len(rows))
        # Half of the intersections get their early upload in even frames, and half in odd ones.
        order = (~self._skip_masks >> rows % 2 & 1).argsort(kind="stable")
        pace_uploads(plan.send_offsets_ns, order, rows, expected_bytes, self._link_bytes, 0)
        add_repeats(plan, np.flatnonzero(self._copy_counts > 1), budget_bytes)
        return plan
