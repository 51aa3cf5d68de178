"""Writes an allocation into a plan: limits, rates and the priority of each tracked token."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.planner.hints import HINT_HEADER, HINT_HEADER_BYTES, encode_priority, write_level
from polefuse.planner.tracked_tokens import TrackedTokens
from polefuse.planner.value import NOT_GRANTED, Records, compute_gain
from polefuse.wire.body import copy_bytes
from polefuse.wire.plan import MAX_HINT_BYTES, Plan

# A pole may exceed its expected bytes by this factor if the budget is not needed elsewhere.
MAX_HEADROOM_FACTOR: Final = 2
assert HINT_HEADER_BYTES + TOKENS_PER_POLE // 2 <= MAX_HINT_BYTES


@kernel
def write_limits(plan: Plan, senders: Records, sizes: tuple[int, int], budget_bytes: int) -> None:
    """Round the open senders' bytes to whole tokens, and raise them from spare budget.

    sizes holds the wire bytes of a header and of a token.
    """
    header_bytes, token_bytes = sizes
    extra_bytes = 1e-9  # beyond each upload's first token
    for sender in senders:
        budget_bytes -= sender["is_open"] * (header_bytes + token_bytes)
        extra_bytes += sender["is_open"] * (sender["wire_bytes"] - header_bytes - token_bytes)
    scale, remainder = min(budget_bytes / extra_bytes, MAX_HEADROOM_FACTOR), 0.0
    for pole, sender in enumerate(senders):
        if sender["is_open"]:
            remainder += scale * (sender["wire_bytes"] - header_bytes - token_bytes)
            count, remainder = divmod(remainder, token_bytes)
            plan.byte_limits[pole] = header_bytes + (1 + int(count)) * token_bytes
            plan.wildcard_counts[pole] = TOKENS_PER_POLE


@kernel
def write_token_rates(
    plan: Plan,
    senders: Records,
    candidates: Records,
    rates: NDArray[np.int64],
    tracked: TrackedTokens,
    frame: int,
) -> None:
    """Give each pole's wildcards the lowest rate, and name the tokens of a higher rate."""
    for pole, sender in enumerate(senders):
        plan.wildcard_rates[pole] = rates[0]
        for candidate in candidates[sender["first_candidate"] : sender["end_candidate"]]:
            if candidate["rate_index"] != NOT_GRANTED:
                tracked.tokens[pole, candidate["token_index"]]["sent_frame"] = frame
            if candidate["rate_index"] > 0:
                plan.token_rates[pole, candidate["token_index"]] = rates[candidate["rate_index"]]
                plan.wildcard_counts[pole] -= 1


@kernel
def write_hints(
    plan: Plan,
    senders: Records,
    targets: Records,
    candidates: Records,
    tracked_masks: NDArray[np.int64],
    header_bytes: NDArray[np.uint8],
    base_priority: int,
) -> None:
    """Give each open sender the priorities of its tracked tokens.

    That is the gain with which a token was granted, or else its gain after all grants.
    """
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
                candidate, row = candidates[row], row + 1
                if candidate["rate_index"] == NOT_GRANTED:
                    candidate["gain"] = compute_gain(targets[candidate["target"]], candidate)
                write_level(hint, count, candidate["gain"], base_priority)
            count += mask >> index & 1
        plan.hint_lengths[pole] = HINT_HEADER_BYTES + (count + 1) // 2
