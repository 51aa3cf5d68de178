"""The plan for a budget that covers every token, where choosing would cost more than it saves."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.planner.hints import (
    HINT_HEADER,
    HINT_HEADER_BYTES,
    RANK_BY_CONFIDENCE,
    encode_priority,
)
from polefuse.planner.pacing import pace_uploads
from polefuse.planner.parameters import GrantRules, SensorPrior, read_parameters
from polefuse.planner.protection import add_repeats
from polefuse.planner.radio import RadioEstimate
from polefuse.planner.token_history import MAX_SUMMARY_BYTES
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.sizes import PROTECTION_NONE, compute_upload_wire_bytes

_QUERY_MASK: Final = -1  # the summary reports on every unsent token
# A pole keeps its repeat until its loss is below this fraction of full_repeat_loss.
_REPEAT_HYSTERESIS: Final = 0.8
# Send times are recomputed once the link's rate has changed by this fraction.
_PACING_TOLERANCE: Final = 0.05


@kernel
def _update_copy_counts(
    copy_counts: NDArray[np.int8],
    links: Records,
    is_reachable: NDArray[np.bool_],
    sector_loss: float,
    repeat_loss: float,
) -> bool:
    """Set how many copies of its upload each pole should send; return whether any changed."""
    has_changed = False
    for pole, previous_count in enumerate(copy_counts):
        max_loss = repeat_loss * _REPEAT_HYSTERESIS if previous_count > 1 else repeat_loss
        count = is_reachable[pole] * (1 + (sector_loss + links[pole]["excess_loss"] > max_loss))
        has_changed |= count != previous_count
        copy_counts[pole] = count
    return has_changed


class FullGrants:
    """Lets each pole send all plausible tokens in range. Its hints hold no predictions.

    A silent pole keeps its grant, because no other pole needs the bytes.
    """

    def __init__(self, layout: SectorLayout, bundle: ModelBundle, radio: RadioEstimate) -> None:
        rules = read_parameters(GrantRules, bundle.planner_parameters)
        self._layout, self._radio, self._repeat_loss = layout, radio, rules.full_repeat_loss
        is_sufficient = bundle.rate_noise.retained_information >= rules.full_retained_information
        self._rate = int(bundle.rates[is_sufficient].min(initial=bundle.rates[-1]))
        self._byte_limit = compute_upload_wire_bytes(
            TOKENS_PER_POLE, TOKENS_PER_POLE * self._rate, MAX_SUMMARY_BYTES, PROTECTION_NONE
        )
        self.min_budget_bytes = self._byte_limit * layout.pole_count
        header = np.zeros(1, HINT_HEADER)
        header["ranking"], header["upload_priority"] = RANK_BY_CONFIDENCE, encode_priority(1.0)
        header["max_range_m"] = read_parameters(SensorPrior, bundle.planner_parameters).max_range_m
        header["min_confidence_percent"] = round(100 * rules.full_min_confidence)
        header["query_mask"] = _QUERY_MASK
        self._hint = header.view(np.uint8)
        self._copy_counts = np.zeros(layout.pole_count, np.int8)
        self._plan = allocate_plan(layout.pole_count)
        self._granted_bytes = self._link_bytes = 0  # of _plan

    def update_plan(
        self, budget_bytes: int, link_bytes: int, is_reachable: NDArray[np.bool_], may_repeat: bool
    ) -> Plan:
        """Return the plan for at least min_budget_bytes: the same object while it is unchanged."""
        radio, repeat_loss = self._radio, self._repeat_loss if may_repeat else np.inf
        has_changed = _update_copy_counts(
            self._copy_counts, radio.links, is_reachable, radio.sector_loss, repeat_loss
        )
        is_pacing_stale = abs(link_bytes - self._link_bytes) > _PACING_TOLERANCE * link_bytes
        if has_changed or is_pacing_stale or self._granted_bytes > budget_bytes:
            self._plan = self._build_plan(budget_bytes, link_bytes)
            self._granted_bytes, self._link_bytes = int(self._plan.byte_limits.sum()), link_bytes
        return self._plan

    def _build_plan(self, budget_bytes: int, link_bytes: int) -> Plan:
        plan, poles = allocate_plan(self._layout.pole_count), self._copy_counts.nonzero()[0]
        plan.byte_limits[poles], plan.wildcard_counts[poles] = self._byte_limit, TOKENS_PER_POLE
        plan.wildcard_rates[poles], plan.is_repeatable[poles] = self._rate, True
        plan.hints[poles, :HINT_HEADER_BYTES] = self._hint
        plan.hint_lengths[poles] = HINT_HEADER_BYTES
        # A typical pole has a candidate in range for about half of its tokens or fewer. Send
        # times ignore repeats and missing poles, so that one pole's change leaves other rows equal.
        rows = self._layout.pole_intersection_rows
        expected_bytes = np.full(len(rows), self._byte_limit // 2)
        pace_uploads(
            plan.send_offsets_ns, np.arange(len(rows)), rows, expected_bytes, link_bytes, 0
        )
        add_repeats(plan, np.flatnonzero(self._copy_counts > 1), budget_bytes)
        return plan
