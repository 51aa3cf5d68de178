"""Allocates one frame's bytes in two greedy steps: first the datagrams, then their tokens.

A datagram's header costs as much as many tokens. So a pole is opened only if its tokens, at the
price per byte of the recent frames, gain more than their own bytes and that header.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import (
    ASPECT_COUNT,
    NOT_GRANTED,
    Record,
    Records,
    add_information,
    compute_gain,
)

# An intersection's own poles get this many grants in every evidence window, so that one lost
# upload causes no abstain.
FLOOR_UPLOAD_COUNT: Final = 2
# The threshold on gain per byte starts at this multiple of the price. Order matters little far
# above the price, so it first falls in coarse steps.
_FIRST_THRESHOLD_FACTOR: Final = 32.0
_FINE_THRESHOLD_FACTOR: Final = 2.5
_COARSE_STEP, _FINE_STEP = 0.4, 0.8
# Whatever the price, enough poles are opened to spend the budget on uploads of this many tokens.
_LARGE_TOKEN_COUNT: Final = 20

# One per pole. The first group of fields is input and the second is output.
SENDER: Final = np.dtype(
    [
        ("intersection_row", "i8"),
        ("first_candidate", "i8"),
        ("end_candidate", "i8"),
        ("arrival_probability", "f8"),  # 0 for a pole that gets no grant
        ("is_trusted", "?"),  # its uploads count as evidence for its intersection
        ("discovery_value", "f8"),  # of any upload, which shows new and ended candidates
        ("wildcard_value", "f8"),  # of the next wildcard
        ("wildcard_decay", "f8"),  # ratio of successive wildcards' values
        ("overdue_frames", "i8"),  # beyond the period at which it should get a grant
        ("max_wire_bytes", "i8"),  # 0 for no limit
        ("is_open", "?"),  # its datagram header is paid for
        ("surplus", "f8"),  # of its tokens over their cost; an upper bound after other grants
        ("wire_bytes", "f8"),  # counting each token by its probability
        ("value", "f8"),
    ],
    align=True,
)

# One per intersection.
DEMAND: Final = np.dtype(
    [
        ("missing_count", "i8"),  # of uploads below the floor
        ("granted_frame", "i8"),  # the newest of its trusted poles
        ("presence_value", "f8"),  # of one more upload from its own poles, against an abstain
        ("max_floor_bytes", "i8"),  # of the upload that meets the floor; 0 for no limit
    ],
    align=True,
)

# One per grantable rate, ascending. A token is worth that rate if its gain at the lowest rate
# would pay for break_even_bytes.
RATE: Final = np.dtype([("wire_bytes", "i8"), ("break_even_bytes", "f8")])


class Prices(NamedTuple):
    """Scalar inputs of one allocation."""

    budget_bytes: int
    header_bytes: int
    min_gain_per_byte: float
    gain_per_byte: float  # at which the budgets of recent frames ran out
    upload_cost_factor: float


@internal_kernel
def _compute_surplus(
    sender: Record, targets: Records, candidates: Records, cost: float, is_opening: bool
) -> float:
    """Return what the sender's tokens gain above cost each. If is_opening, count those tokens."""
    surplus, wildcard_value = sender["discovery_value"], sender["wildcard_value"]
    for _ in range(TOKENS_PER_POLE):
        if wildcard_value <= cost:
            break
        surplus += wildcard_value - cost
        wildcard_value *= sender["wildcard_decay"]
    for candidate in candidates[sender["first_candidate"] : sender["end_candidate"]]:
        if candidate["gain"] > cost:
            target = targets[candidate["target"]]
            excess = sender["arrival_probability"] * compute_gain(target, candidate) - cost
            surplus += candidate["detection_probability"] * max(excess, 0.0)
            if is_opening and excess > 0:
                add_information(target, candidate, sender["arrival_probability"])
    return float(surplus)


@internal_kernel
def _get_presence_value(sender: Record, demands: Records) -> float:
    probability = sender["arrival_probability"] * sender["is_trusted"]
    return float(probability * demands[sender["intersection_row"]]["presence_value"])


@internal_kernel
def _open_sender(
    sender: Record, demands: Records, targets: Records, candidates: Records, cost: float
) -> None:
    presence_value = _get_presence_value(sender, demands)
    sender["is_open"], sender["value"] = True, sender["discovery_value"] + presence_value
    demands[sender["intersection_row"]]["presence_value"] -= presence_value
    _compute_surplus(sender, targets, candidates, cost, True)


@kernel
def _find_floor_poles(senders: Records, demands: Records) -> NDArray[np.int64]:
    """Return each intersection's most overdue or valuable closed pole if its floor needs one."""
    poles = np.full(len(demands), -1)
    for pole, sender in enumerate(senders):
        row = sender["intersection_row"]
        is_eligible = sender["is_trusted"] and not sender["is_open"]
        if sender["arrival_probability"] * is_eligible * demands[row]["missing_count"]:
            best_rank = senders[poles[row]]["overdue_frames"], senders[poles[row]]["surplus"]
            if poles[row] < 0 or (sender["overdue_frames"], sender["surplus"]) > best_rank:
                poles[row] = pole
    return poles


@kernel
def open_senders(
    senders: Records,
    demands: Records,
    targets: Records,
    candidates: Records,
    rates: Records,
    prices: Prices,
    floor_rows: NDArray[np.int64],
) -> None:
    """Choose the poles that upload. Intersections get their floor in the order of floor_rows."""
    cost = prices.gain_per_byte * rates[0]["wire_bytes"]
    header_cost = prices.gain_per_byte * prices.header_bytes * prices.upload_cost_factor
    remaining_count = prices.budget_bytes // (prices.header_bytes + rates[0]["wire_bytes"])
    large_bytes = prices.header_bytes + _LARGE_TOKEN_COUNT * rates[0]["wire_bytes"]
    optional_count = remaining_count - prices.budget_bytes // large_bytes
    for sender in senders:
        sender["surplus"] = _compute_surplus(sender, targets, candidates, cost, False)
    for _ in range(FLOOR_UPLOAD_COUNT):  # Two frames without a grant leave the whole floor missing.
        floor_poles = _find_floor_poles(senders, demands)
        for row in floor_rows:
            if floor_poles[row] >= 0 and remaining_count:
                sender, remaining_count = senders[floor_poles[row]], remaining_count - 1
                sender["max_wire_bytes"] = demands[row]["max_floor_bytes"]
                demands[row]["missing_count"] -= 1
                demands[row]["max_floor_bytes"] = 0
                _open_sender(sender, demands, targets, candidates, cost)
    # An upper bound on the surplus of each closed pole, which is refreshed once it is the highest.
    bounds, refreshed_pole = np.zeros(len(senders)), -1
    for pole, sender in enumerate(senders):
        if sender["arrival_probability"] > 0 and not sender["is_open"]:
            bounds[pole] = sender["surplus"] + _get_presence_value(sender, demands)
    while remaining_count:
        pole = int(bounds.argmax())
        if not bounds[pole] > header_cost * (remaining_count <= optional_count):
            break
        if pole == refreshed_pole:
            _open_sender(senders[pole], demands, targets, candidates, cost)
            bounds[pole], remaining_count = 0, remaining_count - 1
        else:
            bounds[pole] = _compute_surplus(senders[pole], targets, candidates, cost, False)
            bounds[pole] += _get_presence_value(senders[pole], demands)
            refreshed_pole = pole


@internal_kernel
def _select_rate(rates: Records, gain: float, gain_per_byte: float) -> int:
    index = 0
    while index + 1 < len(rates) and gain >= gain_per_byte * rates[index + 1]["break_even_bytes"]:
        index += 1
    return index


@internal_kernel
def _grant_tokens(
    sender: Record,
    targets: Records,
    candidates: Records,
    rates: Records,
    min_gain: float,
    gain_per_byte: float,
    max_wire_bytes: float,
) -> None:
    """Grant the sender's tokens and wildcards that gain min_gain, within max_wire_bytes."""
    token_bytes, probability = rates[0]["wire_bytes"], sender["arrival_probability"]
    for candidate in candidates[sender["first_candidate"] : sender["end_candidate"]]:
        if candidate["gain"] < min_gain or candidate["rate_index"] != NOT_GRANTED:
            continue
        target = targets[candidate["target"]]
        candidate["gain"] = gain = compute_gain(target, candidate)
        rate_index = _select_rate(rates, gain, gain_per_byte)
        added_bytes = candidate["detection_probability"] * rates[rate_index]["wire_bytes"]
        if probability * gain >= min_gain and sender["wire_bytes"] + added_bytes <= max_wire_bytes:
            add_information(target, candidate, probability)
            candidate["rate_index"] = rate_index
            sender["value"] += gain * candidate["detection_probability"]
            sender["wire_bytes"] += added_bytes
    while (
        sender["wildcard_value"] >= min_gain
        and sender["wire_bytes"] + token_bytes <= max_wire_bytes
    ):
        sender["value"] += sender["wildcard_value"]
        sender["wildcard_value"] *= sender["wildcard_decay"]
        sender["wire_bytes"] += token_bytes


@kernel
def grant_tokens(
    senders: Records, targets: Records, candidates: Records, rates: Records, prices: Prices
) -> float:
    """Divide the budget among the open senders, and return the gain per byte at which it ran out.

    The sum of the senders' wire_bytes never exceeds prices.budget_bytes.
    """
    token_bytes, remaining_bytes = rates[0]["wire_bytes"], float(prices.budget_bytes)
    # Every upload holds at least one token.
    min_bytes = prices.header_bytes + token_bytes
    full_bytes = prices.header_bytes + TOKENS_PER_POLE * rates[-1]["wire_bytes"]
    for target in targets:
        for aspect in range(ASPECT_COUNT):
            target["information"][aspect] = 0
    for sender in senders:
        sender["wire_bytes"] = sender["is_open"] * prices.header_bytes
        remaining_bytes -= sender["is_open"] * min_bytes
    threshold = _FIRST_THRESHOLD_FACTOR * prices.gain_per_byte
    while remaining_bytes >= token_bytes and threshold > prices.min_gain_per_byte:
        is_fine = threshold < _FINE_THRESHOLD_FACTOR * prices.gain_per_byte
        threshold *= _FINE_STEP if is_fine else _COARSE_STEP
        threshold = max(threshold, prices.min_gain_per_byte)
        for sender in senders:
            if sender["is_open"]:
                allocated_bytes = max(sender["wire_bytes"], min_bytes)
                limit = min(
                    allocated_bytes + remaining_bytes, sender["max_wire_bytes"] or full_bytes
                )
                gains = threshold * token_bytes, prices.gain_per_byte
                _grant_tokens(sender, targets, candidates, rates, *gains, limit)
                remaining_bytes -= max(sender["wire_bytes"], min_bytes) - allocated_bytes
    for sender in senders:
        sender["wire_bytes"] = max(sender["wire_bytes"], sender["is_open"] * min_bytes)
    return threshold
