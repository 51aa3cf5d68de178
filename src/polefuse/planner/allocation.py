"""Descending-threshold greedy allocation of a sector's bytes by marginal gain per wire byte."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import NOT_GRANTED, Record, Records, evaluate_next_rate

MAX_GAIN_PER_BYTE: Final = 2.0
THRESHOLD_FACTOR: Final = 0.75
# Order matters little this far above the previous frame's final threshold, so sweeps are coarser.
FINE_SWEEP_RANGE: Final = 12.0
COARSE_THRESHOLD_FACTOR: Final = 0.25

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
        ("expected_bytes", "f8"),  # token bytes, counting each token by its probability
        ("wire_bytes", "i8"),
        ("value", "f8"),
    ],
    align=True,
)

# One per intersection.
DEMAND: Final = np.dtype(
    [
        ("floor_priority", "i8"),  # 0 if the floor is already met
        ("granted_frame", "i8"),  # the newest of its trusted poles
        ("presence_value", "f8"),  # of one more upload from its own poles, against an abstain
        ("max_floor_bytes", "i8"),  # of the upload that meets the floor; 0 for no limit
    ],
    align=True,
)
MAX_FLOOR_PRIORITY: Final = 2

# One per grantable rate, ascending.
RATE: Final = np.dtype([("wire_bytes", "i8"), ("variance_m2", "f8")])


class Prices(NamedTuple):
    """Scalar inputs of one allocation."""

    budget_bytes: int
    header_bytes: int
    min_gain_per_byte: float
    previous_gain_per_byte: float  # at which the previous frame's budget ran out
    identity_fraction: float
    upload_cost_factor: float


@internal_kernel
def _evaluate_step(
    target: Record,
    candidate: Record,
    sender: Record,
    current: Record,
    following: Record,
    identity_fraction: float,
    min_gain: float,
) -> float:
    variances_m2 = current["variance_m2"], following["variance_m2"]
    probability = sender["arrival_probability"]
    return evaluate_next_rate(
        target, candidate, variances_m2, probability, identity_fraction, min_gain
    )


@internal_kernel
def _compute_surplus(
    sender: Record,
    targets: Records,
    candidates: Records,
    rate: Record,
    threshold: float,
    identity_fraction: float,
    is_exact: bool,
) -> float:
    """Return what a closed sender's tokens gain above threshold; an upper bound unless is_exact."""
    cost = threshold * rate["wire_bytes"]
    surplus, wildcard_value = sender["discovery_value"], sender["wildcard_value"]
    for _ in range(TOKENS_PER_POLE):
        if wildcard_value <= cost:
            break
        surplus += wildcard_value - cost
        wildcard_value *= sender["wildcard_decay"]
    for index in range(sender["first_candidate"], sender["end_candidate"]):
        candidate = candidates[index]
        if is_exact and candidate["gain_per_byte_bound"] > threshold:
            target = targets[candidate["target"]]
            gain = _evaluate_step(target, candidate, sender, rate, rate, identity_fraction, np.inf)
            candidate["gain_per_byte_bound"] = gain / rate["wire_bytes"]
        excess = max(candidate["gain_per_byte_bound"] * rate["wire_bytes"] - cost, 0.0)
        surplus += candidate["detection_probability"] * excess
    return float(surplus)


@internal_kernel
def _get_evidence_probability(sender: Record) -> float:
    return float(sender["arrival_probability"] * sender["is_trusted"])


@internal_kernel
def _open_sender(sender: Record, demand: Record, wire_bytes: int) -> None:
    sender["is_open"], sender["wire_bytes"] = True, wire_bytes
    presence_value = demand["presence_value"] * _get_evidence_probability(sender)
    sender["value"] += sender["discovery_value"] + presence_value
    demand["presence_value"] -= presence_value


@internal_kernel
def _compute_charge(sender: Record, expected_bytes: float, unit_bytes: int, header: int) -> int:
    """Return the bytes, in whole unit_bytes, that the sender lacks for expected_bytes more."""
    shortfall = header + sender["expected_bytes"] + expected_bytes - sender["wire_bytes"]
    return max(math.ceil(shortfall / unit_bytes - 0.25), 0) * unit_bytes


@internal_kernel
def _grant_tokens(
    sender: Record,
    targets: Records,
    candidates: Records,
    rates: Records,
    threshold: float,
    prices: Prices,
    remaining_bytes: int,
) -> int:
    """Grant an open sender's tokens, rate upgrades and wildcards; return the remaining bytes."""
    token_bytes = rates[0]["wire_bytes"]
    for index in range(sender["first_candidate"], sender["end_candidate"]):
        candidate = candidates[index]
        while candidate["gain_per_byte_bound"] >= threshold:
            target, rate_index = targets[candidate["target"]], candidate["rate_index"]
            current, following = rates[max(rate_index, 0)], rates[rate_index + 1]
            step_bytes = following["wire_bytes"] - current["wire_bytes"]
            step_bytes = token_bytes if rate_index == NOT_GRANTED else step_bytes
            expected_bytes = candidate["detection_probability"] * step_bytes
            charge = _compute_charge(sender, expected_bytes, step_bytes, prices.header_bytes)
            min_gain = threshold * step_bytes if charge <= remaining_bytes else np.inf
            gain = _evaluate_step(
                target, candidate, sender, current, following, prices.identity_fraction, min_gain
            )
            if not gain >= min_gain:
                candidate["gain_per_byte_bound"] = gain / step_bytes
                break
            candidate["rate_index"] += 1
            candidate["gain"] += gain
            candidate["gain_per_byte_bound"] = np.inf if rate_index + 2 < len(rates) else 0.0
            sender["value"] += gain * candidate["detection_probability"]
            sender["expected_bytes"] += expected_bytes
            sender["wire_bytes"] += charge
            remaining_bytes -= charge
    while sender["wildcard_value"] >= threshold * token_bytes and token_bytes <= remaining_bytes:
        if sender["expected_bytes"] >= TOKENS_PER_POLE * token_bytes:
            break
        charge = _compute_charge(sender, float(token_bytes), token_bytes, prices.header_bytes)
        sender["value"] += sender["wildcard_value"]
        sender["wildcard_value"] *= sender["wildcard_decay"]
        sender["expected_bytes"] += token_bytes
        sender["wire_bytes"] += min(charge, remaining_bytes)
        remaining_bytes -= min(charge, remaining_bytes)
    return remaining_bytes


@kernel
def _find_best_senders(
    senders: Records,
    demands: Records,
    targets: Records,
    candidates: Records,
    rate: Record,
    prices: Prices,
) -> NDArray[np.int64]:
    """Return the most valuable pole of each intersection below its floor, or -1."""
    best_poles = np.full(len(demands), -1)
    best_surpluses = np.zeros(len(demands))
    for pole in range(len(senders)):
        sender = senders[pole]
        row = sender["intersection_row"]
        if _get_evidence_probability(sender) > 0 and demands[row]["floor_priority"]:
            threshold = prices.previous_gain_per_byte
            surplus = _compute_surplus(
                sender, targets, candidates, rate, threshold, prices.identity_fraction, True
            )
            best_rank = senders[best_poles[row]]["overdue_frames"], best_surpluses[row]
            if best_poles[row] < 0 or (sender["overdue_frames"], surplus) > best_rank:
                best_poles[row], best_surpluses[row] = pole, surplus
    return best_poles


@kernel
def allocate_bytes(
    senders: Records,
    demands: Records,
    targets: Records,
    candidates: Records,
    rates: Records,
    prices: Prices,
    floor_rows: NDArray[np.int64],
) -> float:
    """Fill in senders and candidates, and return the gain per byte of the last sweep.

    Intersections get their floor in the order of floor_rows.
    The sum of the senders' wire_bytes never exceeds prices.budget_bytes.
    """
    remaining_bytes = prices.budget_bytes
    opening_bytes = prices.header_bytes + rates[0]["wire_bytes"]
    floor_poles = _find_best_senders(senders, demands, targets, candidates, rates[0], prices)
    for row in floor_rows:
        pole = floor_poles[row]
        if pole >= 0 and opening_bytes <= remaining_bytes:
            _open_sender(senders[pole], demands[row], opening_bytes)
            senders[pole]["max_wire_bytes"] = demands[row]["max_floor_bytes"]
            remaining_bytes -= opening_bytes

    threshold = MAX_GAIN_PER_BYTE
    while remaining_bytes >= rates[0]["wire_bytes"] and threshold > prices.min_gain_per_byte:
        is_far = threshold > FINE_SWEEP_RANGE * prices.previous_gain_per_byte
        had_spare_budget = prices.previous_gain_per_byte <= prices.min_gain_per_byte
        factor = COARSE_THRESHOLD_FACTOR if is_far or had_spare_budget else THRESHOLD_FACTOR
        threshold = max(threshold * factor, prices.min_gain_per_byte)
        for sender in senders:
            demand = demands[sender["intersection_row"]]
            if not sender["is_open"]:
                if sender["arrival_probability"] == 0 or opening_bytes > remaining_bytes:
                    continue
                cost = threshold * prices.header_bytes * prices.upload_cost_factor
                cost -= demand["presence_value"] * _get_evidence_probability(sender)
                inputs = sender, targets, candidates, rates[0], threshold, prices.identity_fraction
                if (
                    _compute_surplus(*inputs, False) < cost
                    or _compute_surplus(*inputs, True) < cost
                ):
                    continue
                _open_sender(sender, demand, opening_bytes)
                remaining_bytes -= opening_bytes
            allowed_bytes = remaining_bytes
            if sender["max_wire_bytes"]:
                allowed_bytes = min(allowed_bytes, sender["max_wire_bytes"] - sender["wire_bytes"])
            remaining_bytes -= allowed_bytes - _grant_tokens(
                sender, targets, candidates, rates, threshold, prices, allowed_bytes
            )
    return threshold
