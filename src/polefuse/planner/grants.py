"""Writes an allocation into a plan: named tokens, wildcards and each pole's predictions."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.hints import HINT_HEADER, HINT_HEADER_BYTES, encode_priority
from polefuse.planner.predictions import PREDICTION_BYTES, Prediction, encode_prediction
from polefuse.planner.sightings import NO_TOKEN, claim_sighting
from polefuse.planner.value import NOT_GRANTED, Record, Records, evaluate_next_rate
from polefuse.wire.plan import MAX_HINT_BYTES, Plan
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES

# A pole may exceed its expected bytes by this factor if the budget is not needed elsewhere.
MAX_HEADROOM_FACTOR: Final = 2
_RANGE_MARGIN_M: Final = 2.0  # for the error of a token's range
_UNLISTED: Final = -1.0  # a gain
MAX_PREDICTION_COUNT: Final = 94
assert HINT_HEADER_BYTES + MAX_PREDICTION_COUNT * PREDICTION_BYTES <= MAX_HINT_BYTES


class HintRules(NamedTuple):
    """How a hint values the slots without a grant, and which of them it omits."""

    rate_variance_m2: float
    identity_fraction: float
    min_detection_probability: float
    novelty_range_m: float
    min_distant_gain: float  # beyond novelty_range_m


@kernel
def write_token_rates(
    plan: Plan,
    senders: Records,
    targets: Records,
    candidates: Records,
    rates: NDArray[np.int64],
    sightings: Records,
    frame: int,
) -> None:
    """Name each granted token whose index is known; the others need the pole's wildcard rate."""
    for pole, sender in enumerate(senders):
        plan.byte_limits[pole] = sender["wire_bytes"]
        rate_index_sum, granted_count, named_bytes = 0.0, 1e-6, 0
        for index in range(sender["first_candidate"], sender["end_candidate"]):
            candidate = candidates[index]
            if candidate["rate_index"] == NOT_GRANTED:
                continue
            target, rate = targets[candidate["target"]], rates[candidate["rate_index"]]
            sighting = sightings[target["slot"], candidate["column"]]
            claim_sighting(sighting, target["object_id"], pole)
            sighting["granted_frame"] = frame
            if sighting["token_index"] != NO_TOKEN and named_bytes + rate < sender["wire_bytes"]:
                plan.token_rates[pole, sighting["token_index"]] = rate
                named_bytes += rate
            rate_index_sum += candidate["detection_probability"] * candidate["rate_index"]
            granted_count += candidate["detection_probability"]
        plan.wildcard_rates[pole] = rates[int(rate_index_sum / granted_count + 0.5)]


@internal_kernel
def _encode_candidate(pose: Record, target: Record, candidate: Record, gain: float) -> int:
    east_m, north_m = target["x_m"] - pose["x_m"], target["y_m"] - pose["y_m"]
    gain -= candidate["class_gain"] * candidate["camera_probability"]
    return encode_prediction(
        Prediction(
            pose["cosine"] * east_m + pose["sine"] * north_m,
            pose["cosine"] * north_m - pose["sine"] * east_m,
            (east_m * target["vx_m_s"] + north_m * target["vy_m_s"]) / candidate["range_m"],
            (target["covariance"][0] + target["covariance"][2]) / 2,
            encode_priority(gain),
            encode_priority(gain + candidate["class_gain"]),
        )
    )


@internal_kernel
def _replace_lowest(codes: NDArray[np.int64], code: int) -> None:
    lowest = 0
    for position in range(len(codes)):
        if codes[position] < codes[lowest]:
            lowest = position
    codes[lowest] = max(codes[lowest], code)


@internal_kernel
def _evaluate_listing(
    target: Record, candidate: Record, arrival_probability: float, rules: HintRules
) -> float:
    """Return the gain with which a hint lists candidate, or _UNLISTED."""
    if candidate["rate_index"] != NOT_GRANTED:
        return float(candidate["gain"])
    if candidate["detection_probability"] < rules.min_detection_probability:
        return _UNLISTED
    variances_m2 = rules.rate_variance_m2, rules.rate_variance_m2
    gain = evaluate_next_rate(
        target, candidate, variances_m2, arrival_probability, rules.identity_fraction, np.inf
    )
    is_distant = candidate["range_m"] > rules.novelty_range_m + _RANGE_MARGIN_M
    return _UNLISTED if is_distant and gain < rules.min_distant_gain else gain


@kernel
def write_hints(
    plan: Plan,
    senders: Records,
    targets: Records,
    candidates: Records,
    header_bytes: NDArray[np.uint8],
    poses: Records,
    rules: HintRules,
) -> None:
    """List the slots that each open sender may see, so that it can replace a missing token."""
    codes = np.empty(MAX_PREDICTION_COUNT, np.int64)
    for pole, sender in enumerate(senders):
        if not sender["is_open"]:
            continue
        for offset in range(HINT_HEADER_BYTES):
            plan.hints[pole, offset] = header_bytes[offset]
        header = plan.hints[pole, :HINT_HEADER_BYTES].view(HINT_HEADER)[0]
        header["upload_priority"] = encode_priority(sender["value"])
        count = 0
        for index in range(sender["first_candidate"], sender["end_candidate"]):
            candidate = candidates[index]
            target = targets[candidate["target"]]
            gain = _evaluate_listing(target, candidate, sender["arrival_probability"], rules)
            if gain == _UNLISTED:
                continue
            code = _encode_candidate(poses[pole], target, candidate, gain)
            if count < MAX_PREDICTION_COUNT:
                codes[count], count = code, count + 1
            else:
                _replace_lowest(codes, code)
        for row in range(count):
            for byte in range(PREDICTION_BYTES):
                offset = HINT_HEADER_BYTES + row * PREDICTION_BYTES + byte
                plan.hints[pole, offset] = codes[row] >> 8 * byte
        plan.hint_lengths[pole] = HINT_HEADER_BYTES + count * PREDICTION_BYTES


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
