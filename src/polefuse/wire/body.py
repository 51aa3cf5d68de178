"""The body of a data datagram: an index code, the tokens by ascending index, and a summary.

Rates are not sent, because the grant fixes them. Only an upload's first body has a summary.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import inline_kernel, internal_kernel, kernel
from polefuse.simd.memory import copy_memory
from polefuse.wire.index_code import (
    INVALID_CODE,
    MAX_INDEX_CODE_BYTES,
    get_index_code_bytes,
    read_index_code,
    write_index_code,
)
from polefuse.wire.sizes import (
    DATAGRAM_OVERHEAD_BYTES,
    MAX_DATA_DATAGRAMS,
    MAX_DATAGRAM_TOKEN_BYTES,
    MAX_SUMMARY_BYTES,
)

EMPTY_BODY: Final = b"\0"
_UNSENT: Final = -1


class ParsedBodies(NamedTuple):
    """The tokens and summaries of bodies. A rejected body has neither."""

    pole_rows: NDArray[np.int64]  # [token]
    token_indices: NDArray[np.int64]  # [token]
    rates: NDArray[np.int64]  # [token]
    payload_offsets: NDArray[np.int64]  # [token]
    token_offsets: NDArray[np.int64]  # [body + 1], into the token arrays
    summary_lengths: NDArray[np.int64]  # [body]; the summary is the end of the body
    is_malformed: NDArray[np.bool_]  # [body]
    is_ungranted: NDArray[np.bool_]  # [body], it exceeds the pole's wildcard count


@kernel
def assign_datagrams(
    token_indices: NDArray[np.int64],
    token_rates: NDArray[np.uint16],
    wildcard_count: int,
    wildcard_rate: int,
    summary_bytes: int,
    protection: int,
    byte_limit: int,
    extra_header_bytes: int,
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]]:
    """Fill datagrams with token_indices, in order, skipping each token that the grant excludes.

    Return the indices and rates in wire order, and each datagram's token count. There is no
    datagram if even an empty one exceeds byte_limit.
    """
    ordinals = np.full(TOKENS_PER_POLE, _UNSENT, np.int64)
    ordinal, count, payload_bytes = 0, 0, 0
    fixed_bytes = DATAGRAM_OVERHEAD_BYTES + extra_header_bytes
    open_bytes = fixed_bytes + get_index_code_bytes(0) + summary_bytes
    closed_bytes, first_bytes = 0, open_bytes
    if (1 + protection) * open_bytes > byte_limit:
        return _sort_tokens(ordinals, ordinal, token_rates, wildcard_rate)
    for index in token_indices:
        if not 0 <= index < TOKENS_PER_POLE or ordinals[index] != _UNSENT:
            continue
        is_wildcard = token_rates[index] == 0
        rate = _get_rate(token_rates[index], wildcard_rate)
        if (is_wildcard and wildcard_count == 0) or not 0 < rate <= MAX_DATAGRAM_TOKEN_BYTES:
            continue
        is_full = payload_bytes + rate > MAX_DATAGRAM_TOKEN_BYTES
        new_ordinal, new_closed_bytes = ordinal + is_full, closed_bytes + is_full * open_bytes
        new_count, new_payload_bytes = (1, rate) if is_full else (count + 1, payload_bytes + rate)
        size = fixed_bytes + get_index_code_bytes(new_count) + new_payload_bytes
        size += summary_bytes if new_ordinal == 0 else 0
        new_first_bytes = size if new_ordinal == 0 else first_bytes
        total_bytes = new_closed_bytes + size + protection * new_first_bytes
        if total_bytes <= byte_limit and new_ordinal < MAX_DATA_DATAGRAMS:
            ordinal, count, payload_bytes = new_ordinal, new_count, new_payload_bytes
            closed_bytes, open_bytes, first_bytes = new_closed_bytes, size, new_first_bytes
            ordinals[index] = ordinal
            wildcard_count -= is_wildcard
    return _sort_tokens(ordinals, ordinal + 1, token_rates, wildcard_rate)


@inline_kernel
def _get_rate(named_rate: int, wildcard_rate: int) -> int:
    return named_rate + (named_rate == 0) * wildcard_rate


@kernel
def _sort_tokens(
    ordinals: NDArray[np.int64],
    datagram_count: int,
    token_rates: NDArray[np.uint16],
    wildcard_rate: int,
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]]:
    indices, rates = np.empty(TOKENS_PER_POLE, np.int64), np.empty(TOKENS_PER_POLE, np.int64)
    token_counts = np.empty(datagram_count, np.int64)
    total = 0
    for ordinal in range(datagram_count):
        start = total
        for index in range(TOKENS_PER_POLE):
            if ordinals[index] == ordinal:
                indices[total], rates[total] = index, _get_rate(token_rates[index], wildcard_rate)
                total += 1
        token_counts[ordinal] = total - start
    return indices[:total], rates[:total], token_counts


@internal_kernel
def copy_bytes(source: NDArray[np.uint8], target: NDArray[np.uint8]) -> int:
    """Copy source to the start of target, and return its length."""
    return int(copy_memory(source, target, 0))


@kernel
def write_bodies(
    indices: NDArray[np.int64],
    rates: NDArray[np.int64],
    token_counts: NDArray[np.int64],
    codes: NDArray[np.uint8],
    summary: NDArray[np.uint8],
) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the concatenated bodies and their offsets [body + 1].

    The first three arguments come from assign_datagrams, and codes holds their encoded tokens.
    """
    capacity = len(codes) + len(summary) + len(token_counts) * MAX_INDEX_CODE_BYTES
    bodies, offsets = np.empty(capacity, np.uint8), np.empty(len(token_counts) + 1, np.int64)
    offset, token, code_offset = 0, 0, 0
    offsets[0] = 0
    for ordinal, count in enumerate(token_counts):
        write_index_code(indices[token : token + count], bodies[offset:])
        offset += get_index_code_bytes(count)
        code_end = code_offset
        for rate in rates[token : token + count]:
            code_end += rate
        offset += copy_bytes(codes[code_offset:code_end], bodies[offset:])
        if ordinal == 0:
            offset += copy_bytes(summary, bodies[offset:])
        offsets[ordinal + 1], token, code_offset = offset, token + count, code_end
    return bodies, offsets


@kernel
def parse_bodies(
    payload: NDArray[np.uint8],
    body_starts: NDArray[np.int64],
    body_lengths: NDArray[np.int64],
    body_pole_rows: NDArray[np.int64],
    token_rates: NDArray[np.uint16],
    wildcard_counts: NDArray[np.int64],
    wildcard_rates: NDArray[np.int64],
) -> ParsedBodies:
    """Locate the tokens in payload, whose content is untrusted, under the grants of a Plan."""
    parsed = _allocate_parsed_bodies(len(body_lengths))
    seen_masks = np.zeros(len(wildcard_counts), np.int64)
    used_wildcards = np.zeros(len(wildcard_counts), np.int64)
    total = 0
    for body, pole in enumerate(body_pole_rows):
        start, end = body_starts[body], body_starts[body] + body_lengths[body]
        count = read_index_code(payload[start:end], parsed.token_indices[total:])
        offset = start + get_index_code_bytes(max(count, 0))
        mask, wildcard_count = 0, used_wildcards[pole]
        for token in range(total, total + count):
            index = parsed.token_indices[token]
            rate = _get_rate(token_rates[pole, index], wildcard_rates[pole])
            parsed.pole_rows[token], parsed.rates[token] = pole, rate
            parsed.payload_offsets[token] = offset
            wildcard_count += token_rates[pole, index] == 0
            mask |= 1 << index
            offset += rate
        has_valid_length = 0 <= end - offset <= MAX_SUMMARY_BYTES
        if wildcard_count > (wildcard_counts[pole] if wildcard_rates[pole] else 0):
            parsed.is_ungranted[body] = True
        elif count == INVALID_CODE or not has_valid_length or mask & seen_masks[pole]:
            parsed.is_malformed[body] = True
        else:
            seen_masks[pole] |= mask
            used_wildcards[pole], parsed.summary_lengths[body] = wildcard_count, end - offset
            total += count
        parsed.token_offsets[body + 1] = total
    return _trim_tokens(parsed, total)


@inline_kernel
def _allocate_parsed_bodies(body_count: int) -> ParsedBodies:
    capacity = body_count * TOKENS_PER_POLE
    return ParsedBodies(
        np.empty(capacity, np.int64),
        np.empty(capacity, np.int64),
        np.empty(capacity, np.int64),
        np.empty(capacity, np.int64),
        np.zeros(body_count + 1, np.int64),
        np.zeros(body_count, np.int64),
        np.zeros(body_count, np.bool_),
        np.zeros(body_count, np.bool_),
    )


@inline_kernel
def _trim_tokens(parsed: ParsedBodies, token_count: int) -> ParsedBodies:
    return ParsedBodies(
        parsed.pole_rows[:token_count],
        parsed.token_indices[:token_count],
        parsed.rates[:token_count],
        parsed.payload_offsets[:token_count],
        parsed.token_offsets,
        parsed.summary_lengths,
        parsed.is_malformed,
        parsed.is_ungranted,
    )
