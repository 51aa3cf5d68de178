"""Chooses which tokens a pole sends under its grant, and summarizes the others."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import PLAN_LEAD_FRAMES, SCORED_RADIUS_M, TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.hints import (
    CENTRE_STEP_M,
    HINT_HEADER,
    HINT_HEADER_BYTES,
    PRICE_LEVEL,
    RANK_BY_CONFIDENCE,
    RANK_BY_SALIENCE,
    RANK_BY_VALUE,
    SALIENCE_QUANTILE_COUNT,
    UNLIMITED_RANGE,
    decode_priority,
    encode_priority,
    get_range_m,
    get_summary_prefix_bytes,
    read_level,
)
from polefuse.planner.networks import Weights, evaluate_network, load_networks
from polefuse.planner.value import Record, Records
from polefuse.pole.ranking import (
    MAX_AGE_FRAMES,
    NO_LEVEL,
    TOKEN_FEATURE_COUNT,
    TOKEN_FEATURES,
    describe_token,
)
from polefuse.pole.tracker import LIKELY_SALIENCE, TOKEN, TrackedView
from polefuse.pole.tracks import NO_ROW
from polefuse.wire.grant import Grant, GrantLimits
from polefuse.wire.sizes import (
    MAX_DATAGRAM_TOKEN_BYTES,
    MAX_SUMMARY_BYTES,
    PROTECTION_NONE,
    compute_upload_wire_bytes,
)
from polefuse.wire.view_code import MAX_AGE_CODE

_PRECEDENCE_FACTOR: Final = 1e4
_DATAGRAM_COST: Final = 10.0  # of each datagram after the first, in tokens at min_priority
# A likely candidate is overdue once it has been unsent for this long. The first period applies if
# the server may have no confirmed slot for it. Fusion removes any slot after 60 frames.
_UNTRACKED_REFRESH_FRAMES: Final = 10
_TRACKED_REFRESH_FRAMES: Final = 30
_TRACKED_TIMEOUT_FRAMES: Final = 50
_CONFIRMING_TOKEN_COUNT: Final = 3
_OVERDUE_VALUE: Final = 100.0  # exceeds the token network's values
_LACKING_VALUE: Final = 1000.0  # of a candidate without a slot, which precedes every refresh
# The margin covers the rounding of the centre and an error in the pole's surveyed pose.
_RANGE_MARGIN_M: Final = 5.0
# Objects count as missing for this long after an omission, in which fusion confirms them.
OMISSION_FRAMES: Final = 10

TOKEN_STATE: Final = np.dtype(
    [
        ("sent_frame", "i8"),
        ("seen_frame", "i8"),
        ("first_frame", "i8"),  # in which this candidate was seen
        ("outside_frame", "i8"),  # the newest in which it was beyond the published range
        ("current", TOKEN),  # in seen_frame
        ("sent", TOKEN),  # in sent_frame
        ("sent_count", "i4"),  # of this candidate
        ("tracked_count", "i4"),  # its sent tokens since the server last had no probable slot
        ("is_reported", "?"),  # this candidate has been sent
    ],
    align=True,
)
_LAG_COUNT: Final = MAX_AGE_CODE + 1
# The selected tokens of one age. wire_bytes stays 0 for the age of the first token.
_AGE_GROUP: Final = np.dtype([("count", "i2"), ("wire_bytes", "i4"), ("payload_bytes", "i4")])


class Selection(NamedTuple):
    """The content of one upload."""

    indices: NDArray[np.int64]  # [token], most valuable first
    rates: NDArray[np.int64]  # [token]
    summary: bytes


@kernel
def _list_candidates(
    states: Records, tokens: Records, max_range_m: int, frame: int
) -> NDArray[np.int64]:
    """Update states with this frame's tokens, and return the indices in use and in range."""
    indices, count = np.empty(TOKENS_PER_POLE, np.int64), 0
    for index, state in enumerate(states):
        token = tokens[index]
        if token["source_row"] != NO_ROW:
            state["is_reported"] &= state["sent"]["track_id"] == token["track_id"]
            if state["current"]["track_id"] != token["track_id"]:
                state["first_frame"] = frame
            state["seen_frame"], state["current"] = frame, token
            indices[count] = index
            count += min(token["range_m"], UNLIMITED_RANGE) <= max_range_m
    return indices[:count]


@internal_kernel
def _get_age(state: Record) -> int:
    """Return the frames since the pole last sent the candidate, up to MAX_AGE_FRAMES."""
    age = state["seen_frame"] - state["sent_frame"] if state["is_reported"] else MAX_AGE_FRAMES
    return int(min(age, MAX_AGE_FRAMES))


@internal_kernel
def _compute_baseline_score(header: Record, state: Record, is_named: bool) -> float:
    token = state["current"]
    score = token["salience"] if header["ranking"] == RANK_BY_SALIENCE else token["confidence"]
    score *= 1 + _get_age(state) * header["age_bonus_percent"] / 100
    return float(score * _PRECEDENCE_FACTOR if is_named else score)


@kernel
def _read_levels(hint: NDArray[np.uint8]) -> NDArray[np.int64]:
    """Return the level of each token index, or NO_LEVEL."""
    header = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0]
    levels, count = np.full(TOKENS_PER_POLE, NO_LEVEL), 0
    for index in range(TOKENS_PER_POLE):
        if header["query_mask"] >> index & 1 and HINT_HEADER_BYTES + count // 2 < len(hint):
            levels[index], count = read_level(hint, count), count + 1
    return levels


@internal_kernel
def _is_likely(token: Record) -> bool:
    is_real = min(token["salience"], token["confidence"]) >= LIKELY_SALIENCE
    return bool(is_real and token["variance_m2"] < math.inf)


@kernel
def _raise_overdue_values(
    hint: NDArray[np.uint8],
    states: Records,
    indices: NDArray[np.int64],
    values: NDArray[np.float64],
    has_omission: bool,
) -> NDArray[np.bool_]:
    """Rank overdue candidates near the centre first. Return [index]: the server may lack it.

    The token network takes a candidate whose slot has ended for clutter, and would never resend it.
    With has_omission, such a candidate is missing at any age, which prolongs that omission.
    """
    header, levels = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0], _read_levels(hint)
    has_levels, is_missing = levels.max() > NO_LEVEL, np.zeros(TOKENS_PER_POLE, np.bool_)
    centre_m = CENTRE_STEP_M * complex(header["centre_x"], header["centre_y"])
    radius_m = max(SCORED_RADIUS_M, get_range_m(header)) + _RANGE_MARGIN_M
    for row, index in enumerate(indices):
        state = states[index]
        if centre_m != 0 and abs(state["current"]["position_m"] - centre_m) > radius_m:
            state["outside_frame"] = state["seen_frame"]
            continue
        if not _is_likely(state["current"]):
            continue
        start_frame = state["sent_frame"] if state["is_reported"] else state["first_frame"]
        age = abs(state["seen_frame"] - start_frame)
        has_slot, has_lost_slot = state["is_reported"], False
        if has_slot and has_levels and levels[index] <= 0 and age > PLAN_LEAD_FRAMES:
            state["tracked_count"], has_slot, has_lost_slot = 0, False, True
        is_tracked = has_slot and state["tracked_count"] >= _CONFIRMING_TOKEN_COUNT
        period = _TRACKED_REFRESH_FRAMES if is_tracked else _UNTRACKED_REFRESH_FRAMES
        timeout = _TRACKED_TIMEOUT_FRAMES if has_slot else _UNTRACKED_REFRESH_FRAMES
        is_missing[index] = age >= timeout or (has_omission and has_lost_slot)
        is_missing[index] &= abs(state["seen_frame"] - state["outside_frame"]) >= timeout
        # A level below PRICE_LEVEL means that the slot needs no token from this pole.
        is_missing[index] &= not (has_slot and 0 < levels[index] < PRICE_LEVEL)
        if age >= period and header["ranking"] == RANK_BY_VALUE:
            values[row] = (_OVERDUE_VALUE if has_slot else _LACKING_VALUE) + age - period
    return is_missing


@kernel
def _describe_tokens(
    hint: NDArray[np.uint8], states: Records, indices: NDArray[np.int64]
) -> NDArray[np.float32]:
    """Return the token network's inputs [feature, index]; zeros for a token without a position."""
    header, levels = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0], _read_levels(hint)
    table, has_levels = np.zeros(len(indices), TOKEN_FEATURES), levels.max() > NO_LEVEL
    for row, index in enumerate(indices):
        if states[index]["current"]["variance_m2"] < math.inf:
            describe_token(table[row], states[index], levels[index], header)
            table[row]["has_levels"] = has_levels
    return table.view(np.float32).reshape(-1, TOKEN_FEATURE_COUNT).T.copy()


@kernel
def _compute_values(
    hint: NDArray[np.uint8],
    states: Records,
    indices: NDArray[np.int64],
    token_rates: NDArray[np.uint16],
    weights: Weights,
) -> NDArray[np.float64]:
    """Return the value of each of indices under hint."""
    header, values = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0], np.zeros(len(indices))
    if header["ranking"] == RANK_BY_VALUE:
        log_values = evaluate_network(weights, _describe_tokens(hint, states, indices))[0]
        for row, index in enumerate(indices):
            has_position = states[index]["current"]["variance_m2"] < math.inf
            is_due = 0 < header["refresh_frames"] <= _get_age(states[index])
            min_value = decode_priority(header["min_priority"] + 1) if is_due else 0.0
            values[row] = has_position * max(math.exp(log_values[row]), min_value)
    for row, index in enumerate(indices):
        if 100 * states[index]["current"]["confidence"] < header["min_confidence_percent"]:
            values[row] = 0.0
        elif header["ranking"] != RANK_BY_VALUE:
            values[row] = _compute_baseline_score(header, states[index], token_rates[index] > 0)
    return values


@internal_kernel
def _sort_by_value(
    indices: NDArray[np.int64], values: NDArray[np.float64], min_value: float
) -> int:
    """Move the entries above min_value to the front, in descending order; return their count."""
    count = 0
    for row in range(len(indices)):
        value, index, position = values[row], indices[row], count
        if value > min_value:
            while position and values[position - 1] < value:
                values[position], indices[position] = values[position - 1], indices[position - 1]
                position -= 1
            values[position], indices[position] = value, index
            count += 1
    return count


@internal_kernel
def _count_profitable(
    indices: NDArray[np.int64],
    values: NDArray[np.float64],
    token_rates: NDArray[np.uint16],
    wildcard_rate: int,
    token_cost: float,
    datagram_cost: float,
) -> int:
    """Return how many of the ranked tokens give the most value after the cost of sending them."""
    best_count, best_surplus, surplus, payload_bytes = 0, 0.0, 0.0, 0
    for rank, index in enumerate(indices):
        rate = token_rates[index] if token_rates[index] else wildcard_rate
        surplus, payload_bytes = surplus + values[rank] - token_cost, payload_bytes + rate
        if payload_bytes > MAX_DATAGRAM_TOKEN_BYTES:
            surplus, payload_bytes = surplus - datagram_cost, rate
        if surplus > best_surplus:
            best_count, best_surplus = rank + 1, surplus
    return best_count


@internal_kernel
def _write_summary_prefix(
    summary: NDArray[np.uint8],
    ranking: int,
    values: NDArray[np.float64],
    unsent_count: int,
    cutoff_value: float,
) -> None:
    summary[0] = encode_priority(cutoff_value) if ranking == RANK_BY_VALUE else unsent_count
    if ranking == RANK_BY_SALIENCE and len(values):
        for quantile in range(SALIENCE_QUANTILE_COUNT):
            rank = quantile * (len(values) - 1) // (SALIENCE_QUANTILE_COUNT - 1)
            summary[1 + quantile] = encode_priority(values[rank])


@kernel
def _fill_grant(
    header: Record,
    states: Records,
    sources: Records,
    indices: NDArray[np.int64],
    values: NDArray[np.float64],
    token_rates: NDArray[np.uint16],
    limits: GrantLimits,
    frame: int,
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.uint8]]:
    """Take the ranked tokens that fit; return their indices, their rates and the summary.

    The tokens of each age have their own datagrams. Those of the first token have the summary.
    """
    byte_limit, wildcard_count, wildcard_rate, protection, extra_header_bytes = limits
    query_mask, first_bit = header["query_mask"], 8 * get_summary_prefix_bytes(header["ranking"])
    bit_count = first_bit
    for index in range(TOKENS_PER_POLE):
        bit_count += query_mask >> index & 1
    rates, count, cutoff_value = np.empty(len(indices), np.int64), 0, 0.0
    groups, first_lag, later_bytes = np.zeros(_LAG_COUNT, _AGE_GROUP), 0, 0
    for rank, index in enumerate(indices):
        is_wildcard, is_queried = token_rates[index] == 0, query_mask >> index & 1
        rate = wildcard_rate if is_wildcard else token_rates[index]
        lag = int(np.int64(sources[index]["lag_steps"]))
        first_lag = first_lag if count else lag
        group, first_group, is_first = groups[lag], groups[first_lag], lag == first_lag
        group_bytes = (not is_first) * compute_upload_wire_bytes(
            group["count"] + 1,
            group["payload_bytes"] + rate,
            0,
            PROTECTION_NONE,
            extra_header_bytes,
        )
        wire_bytes = later_bytes + group_bytes - group["wire_bytes"]
        wire_bytes += compute_upload_wire_bytes(
            first_group["count"] + is_first,
            first_group["payload_bytes"] + is_first * rate,
            (bit_count - is_queried + 7) // 8,
            protection,
            extra_header_bytes,
        )
        if wire_bytes > byte_limit or is_wildcard > wildcard_count:
            cutoff_value = max(cutoff_value, values[rank])
            continue
        indices[count], rates[count] = index, rate
        state = states[index]
        state["sent_count"] = state["sent_count"] + 1 if state["is_reported"] else 1
        state["tracked_count"] = state["is_reported"] * state["tracked_count"] + 1
        state["sent_frame"], state["is_reported"] = frame, True
        state["sent"] = state["current"]
        count, later_bytes = count + 1, later_bytes + group_bytes - group["wire_bytes"]
        group["count"], group["wire_bytes"] = group["count"] + 1, group_bytes
        group["payload_bytes"] += rate
        wildcard_count -= is_wildcard
        query_mask, bit_count = query_mask & ~(1 << index), bit_count - is_queried

    summary, bit = np.zeros(MAX_SUMMARY_BYTES, np.uint8), first_bit
    _write_summary_prefix(summary, header["ranking"], values, len(values) - count, cutoff_value)
    for index, state in enumerate(states):
        # The other sensor's token now stands for the road user. A slot that still waits for this
        # one is a duplicate, which the summary must not keep alive.
        state["is_reported"] &= not sources[index]["is_duplicate"]
        if query_mask >> index & 1:
            is_present = state["seen_frame"] == frame or sources[index]["is_held"]
            summary[bit // 8] |= (state["is_reported"] and is_present) << bit % 8
            bit += 1
    return indices[:count], rates[:count], summary[: (bit + 7) // 8]


@kernel
def select_view_tokens(
    states: Records,
    frame: int,
    tokens: Records,
    sources: Records,
    hint: NDArray[np.uint8],
    token_rates: NDArray[np.uint16],
    limits: GrantLimits,
    weights: Weights,
    is_pending: NDArray[np.bool_],
    has_omission: bool,
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.uint8], bool]:
    """Fill is_pending. Return a Selection's fields, and whether it omits a missing candidate."""
    header = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0]
    indices = _list_candidates(states, tokens, header["max_range_m"], frame)
    values = _compute_values(hint, states, indices, token_rates, weights)
    is_missing = _raise_overdue_values(hint, states, indices, values, has_omission)
    min_value = decode_priority(header["min_priority"]) if header["min_priority"] else 0.0
    count = _sort_by_value(indices, values, min_value)
    if min_value:
        _, _, wildcard_rate, _, _ = limits
        datagram_value = _DATAGRAM_COST * min_value
        count = _count_profitable(
            indices[:count], values, token_rates, wildcard_rate, min_value, datagram_value
        )
    indices, values = indices[:count], values[:count]
    is_pending[:] = False
    for index in indices:
        is_pending[index] = _is_likely(states[index]["current"])
    indices, rates, summary = _fill_grant(
        header, states, sources, indices, values, token_rates, limits, frame
    )
    for index in indices:
        is_pending[index] = False
    return indices, rates, summary, bool((is_pending & is_missing).any())


def build_default_hint() -> NDArray[np.uint8]:
    header = np.zeros(1, HINT_HEADER)
    header["ranking"], header["max_range_m"] = RANK_BY_CONFIDENCE, UNLIMITED_RANGE
    return header.view(np.uint8)


class TokenSelector:
    """One pole's side of the planner. The hint in each grant says how to rank the tokens.

    Attributes:
        is_pending: [token index], a likely candidate that did not fit into the newest selection.
    """

    def __init__(self) -> None:
        self.is_pending = np.zeros(TOKENS_PER_POLE, np.bool_)
        self._omission_frames = range(0)
        self._weights = load_networks().token
        self._states = np.zeros(TOKENS_PER_POLE, TOKEN_STATE)
        self._default_hint = build_default_hint()

    def has_omitted_objects(self, frame: int) -> bool:
        """Return whether the server may lack, in frame, a likely object that was not sent."""
        return frame in self._omission_frames

    def record_omission(self, frame: int) -> None:
        """Count objects as missing from frame until fusion has had the time to confirm them."""
        self._omission_frames = range(frame, frame + OMISSION_FRAMES)

    def describe_view(
        self, frame: int, view: TrackedView, hint: NDArray[np.uint8]
    ) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
        """Return the indices of view and their features [feature, index], for fitting."""
        indices = _list_candidates(self._states, view.tokens, UNLIMITED_RANGE, frame)
        return indices, _describe_tokens(hint, self._states, indices)

    def select_tokens(self, frame: int, view: TrackedView, grant: Grant) -> Selection:
        """Return tokens and a summary within grant, as compute_upload_wire_bytes counts them."""
        hint = grant.hint
        if len(hint) < HINT_HEADER_BYTES:
            hint = self._default_hint
        indices, rates, summary, has_omission = select_view_tokens(
            self._states,
            frame,
            view.tokens,
            view.sources,
            hint,
            grant.token_rates,
            grant.limits,
            self._weights,
            self.is_pending,
            self.has_omitted_objects(frame),
        )
        if has_omission:
            self.record_omission(frame)
        return Selection(indices, rates, summary.tobytes())
