"""Turns an upload log into tokens and summaries, in one kernel call."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import SECOND_NS
from polefuse.jit import kernel
from polefuse.wire.body import copy_bytes, parse_bodies
from polefuse.wire.plan import Plan
from polefuse.wire.reassembly import Arrivals, reassemble_uploads
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES, MAX_SUMMARY_BYTES
from polefuse.wire.view_code import ViewState, decode_view_code, merge_view_codes

_PARTLY_BLIND: Final = int(ViewState.PARTLY_BLIND)


class UploadBatch(NamedTuple):
    """The granted, well-formed content of some of a frame's uploads."""

    log: NDArray[np.uint8]
    pole_rows: NDArray[np.int64]  # [token]
    token_indices: NDArray[np.int64]  # [token]
    rates: NDArray[np.int64]  # [token]
    payload_offsets: NDArray[np.int64]  # [token], into log
    lags_s: NDArray[np.float32]  # [token], its age minus the one in view_codes
    arrivals: Arrivals
    is_complete: NDArray[np.bool_]  # [pole], all of its data has arrived
    has_body: NDArray[np.bool_]  # [pole], the batch has a valid body of it
    view_codes: NDArray[np.uint8]  # [pole], merged over its bodies; see polefuse.wire.view_code
    is_partly_blind: NDArray[np.bool_]  # [pole], one of its bodies says so
    summaries: NDArray[np.uint8]  # [pole, MAX_SUMMARY_BYTES]
    summary_lengths: NDArray[np.int64]  # [pole]
    arrived_wire_bytes: int
    fused_wire_bytes: int  # arrived_wire_bytes without unneeded repeats
    malformed_count: int
    ungranted_count: int


@kernel
def _parse_log(
    log: NDArray[np.uint8],
    first_position: int,
    byte_limits: NDArray[np.int64],
    token_rates: NDArray[np.uint16],
    wildcard_counts: NDArray[np.int64],
    wildcard_rates: NDArray[np.int64],
) -> UploadBatch:
    reassembly = reassemble_uploads(log, first_position, byte_limits)
    pole_rows, ordinals, starts, lengths = reassembly.bodies
    parsed = parse_bodies(
        log, starts, lengths, pole_rows, token_rates, wildcard_counts, wildcard_rates
    )
    has_body = np.zeros(len(byte_limits), np.bool_)
    view_codes, is_partly_blind = np.zeros(len(byte_limits), np.uint8), has_body.copy()
    summaries = np.zeros((len(byte_limits), MAX_SUMMARY_BYTES), np.uint8)
    summary_lengths = np.zeros(len(byte_limits), np.int64)
    fused_bytes, malformed_count, ungranted_count = 0, 0, reassembly.ungranted_count
    for body, row in enumerate(pole_rows):
        fused_bytes += lengths[body] + DATAGRAM_OVERHEAD_BYTES
        malformed_count += parsed.is_malformed[body]
        ungranted_count += parsed.is_ungranted[body]
        if not (parsed.is_malformed[body] or parsed.is_ungranted[body]):
            code = int(np.int64(reassembly.view_codes[body]))
            view_codes[row] = merge_view_codes(code, view_codes[row]) if has_body[row] else code
            is_partly_blind[row] |= decode_view_code(code)[0] == _PARTLY_BLIND
            has_body[row] = True
        if ordinals[body] == 0:
            end = starts[body] + lengths[body]
            summary = log[end - parsed.summary_lengths[body] : end]
            summary_lengths[row] = copy_bytes(summary, summaries[row])
    lags_s = np.empty(len(parsed.rates), np.float32)
    for body, row in enumerate(pole_rows):
        lag_ns = decode_view_code(reassembly.view_codes[body])[1]
        lag_ns -= decode_view_code(view_codes[row])[1]
        for token in range(parsed.token_offsets[body], parsed.token_offsets[body + 1]):
            lags_s[token] = max(lag_ns, 0) / SECOND_NS
    return UploadBatch(
        log,
        parsed.pole_rows,
        parsed.token_indices,
        parsed.rates,
        parsed.payload_offsets,
        lags_s,
        reassembly.arrivals,
        reassembly.is_complete,
        has_body,
        view_codes,
        is_partly_blind,
        summaries,
        summary_lengths,
        reassembly.arrived_wire_bytes,
        fused_bytes,
        malformed_count,
        ungranted_count,
    )


def parse_upload_log(log: bytearray, first_position: int, plan: Plan) -> UploadBatch:
    """Return what the entries from first_position add to log, under the grants of plan."""
    grants = plan.byte_limits, plan.token_rates, plan.wildcard_counts, plan.wildcard_rates
    return _parse_log(np.frombuffer(log, np.uint8).copy(), first_position, *grants)
