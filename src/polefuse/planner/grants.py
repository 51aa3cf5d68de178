"""Writes an allocation into a plan: rates, wildcards and the priority of each tracked token."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.hints import HINT_HEADER, HINT_HEADER_BYTES, encode_priority, write_level
from polefuse.planner.tracked_tokens import TrackedTokens
from polefuse.planner.value import NOT_GRANTED, Record, Records, evaluate_next_rate
from polefuse.wire.body import copy_bytes
from polefuse.wire.plan import MAX_HINT_BYTES, Plan
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES

# A pole may exceed its expected bytes by this factor if the budget is not needed elsewhere.
MAX_HEADROOM_FACTOR: Final = 2
assert HINT_HEADER_BYTES + TOKENS_PER_POLE // 2 <= MAX_HINT_BYTES


@kernel
def write_token_rates(
    plan: Plan,
    senders: Records,
    candidates: Records,
    rates: NDArray[np.int64],
    tracked: TrackedTokens,
    frame: int,
) -> None:
    """Give each pole's wildcards the mean rate of its tokens, and name those of a higher rate."""
    for pole, sender in enumerate(senders):
        plan.byte_limits[pole] = sender["wire_bytes"]
        pole_candidates = candidates[sender["first_candidate"] : sender["end_candidate"]]
        rate_index_sum, granted_count = 0.0, 1e-6
        for candidate in pole_candidates:
            if candidate["rate_index"] != NOT_GRANTED:
                tracked.tokens[pole, candidate["token_index"]]["sent_frame"] = frame
                rate_index_sum += candidate["detection_probability"] * candidate["rate_index"]
                granted_count += candidate["detection_probability"]
        mean_rate_index = int(rate_index_sum / granted_count + 0.25)
        plan.wildcard_rates[pole] = rates[mean_rate_index]
        for candidate in pole_candidates:
            if candidate["rate_index"] > mean_rate_index:
                plan.token_rates[pole, candidate["token_index"]] = rates[candidate["rate_index"]]


@internal_kernel
def _evaluate_gain(
    target: Record, candidate: Record, sender: Record, rate: Record, identity_fraction: float
) -> float:
    """Return the gain with which candidate was granted, or else its gain after all grants."""
    if candidate["rate_index"] != NOT_GRANTED:
        return float(candidate["gain"])
    variances_m2 = rate["variance_m2"], rate["variance_m2"]
    return evaluate_next_rate(
        target, candidate, variances_m2, sender["arrival_probability"], identity_fraction, np.inf
    )


@kernel
def write_hints(
    plan: Plan,
    allocation: tuple[Records, Records, Records, Records],
    tracked_masks: NDArray[np.int64],
    header_bytes: NDArray[np.uint8],
    rates: Records,
    identity_fraction: float,
    base_priority: int,
) -> None:
    """Give each open sender the priorities of its tracked tokens, granted or not.

    allocation holds the senders, the demands, the targets and the candidates.
    """
    senders, _, targets, candidates = allocation
    for pole, sender in enumerate(senders):
        if not sender["is_open"]:
            continue
        hint, row, count = plan.hints[pole], sender["first_candidate"], 0
        copy_bytes(header_bytes, hint)
        header = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0]
        header["upload_priority"] = encode_priority(sender["value"])
        header["base_priority"] = base_priority
        header["query_mask"] = mask = tracked_masks[pole] * sender["is_trusted"]
        for index in range(TOKENS_PER_POLE):
            if row < sender["end_candidate"] and candidates[row]["token_index"] == index and mask:
                target = targets[candidates[row]["target"]]
                gain = _evaluate_gain(target, candidates[row], sender, rates[0], identity_fraction)
                write_level(hint, count, gain, base_priority)
                row += 1
            count += mask >> index & 1
        plan.hint_lengths[pole] = HINT_HEADER_BYTES + (count + 1) // 2


@kernel
def add_wildcards(plan: Plan, senders: Records, budget_bytes: int) -> None:
    """Raise the limits from spare budget, and allow a wildcard for every token that fits.

    Any named token may have disappeared by capture, and then a wildcard takes its bytes.
    """
    total_bytes = 0
    for byte_limit in plan.byte_limits:
        total_bytes += byte_limit
    allowed_bytes = min(budget_bytes, MAX_HEADROOM_FACTOR * total_bytes)
    for pole, sender in enumerate(senders):
        if sender["is_open"]:
            plan.byte_limits[pole] = plan.byte_limits[pole] * allowed_bytes // total_bytes
            token_bytes = (
                sender["wire_bytes"] * allowed_bytes // total_bytes - DATAGRAM_OVERHEAD_BYTES
            )
            unnamed_count = 0
            for index in range(TOKENS_PER_POLE):
                unnamed_count += plan.token_rates[pole, index] == 0
            plan.wildcard_counts[pole] = min(
                token_bytes // plan.wildcard_rates[pole], unnamed_count
            )
