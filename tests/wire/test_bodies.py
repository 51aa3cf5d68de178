import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES, TOKENS_PER_POLE
from polefuse.wire.body import parse_bodies
from polefuse.wire.crypto import PoleKey
from polefuse.wire.index_code import (
    INVALID_CODE,
    get_index_code_bytes,
    read_index_code,
    write_index_code,
)
from polefuse.wire.sizes import MAX_SUMMARY_BYTES, PROTECTION_REPEAT, compute_upload_wire_bytes
from polefuse.wire.upload import list_uploads, seal_upload
from tests.support.wire.bodies import NO_NAMED_TOKENS, convert_bytes, pack_bodies

seeded = settings(derandomize=True, deadline=None, max_examples=150)
index_lists = st.tuples(
    st.permutations(range(TOKENS_PER_POLE)), st.integers(0, TOKENS_PER_POLE)
).map(lambda drawn: drawn[0][: drawn[1]])
rates = st.sampled_from([3, 8, 80, 144, 256, 1024])
protections = st.integers(0, PROTECTION_REPEAT)
summaries = st.binary(max_size=MAX_SUMMARY_BYTES)


def parse_pole_bodies(bodies, token_rates, wildcards):
    lengths, pole_rows = np.array(list(map(len, bodies)), np.int64), np.zeros(len(bodies), np.int64)
    limits = (np.array([value]) for value in wildcards)
    return parse_bodies(
        convert_bytes(b"".join(bodies)),
        lengths.cumsum() - lengths,
        lengths,
        pole_rows,
        token_rates[None],
        *limits,
    )


def list_wire_bytes(bodies, protection):
    cipher = PoleKey(bytes(16)).derive_upload_cipher(1)
    uploads = list_uploads(0, bodies, protection) if bodies else []
    return [
        len(seal_upload(cipher, 0, upload, 0, False)) + IP_UDP_HEADER_BYTES for upload in uploads
    ]


@seeded
@given(index_lists)
def test_index_code_round_trips_and_rejects_truncation(indices):
    code = np.zeros(get_index_code_bytes(len(indices)), np.uint8)
    decoded = np.zeros(TOKENS_PER_POLE, np.int64)
    write_index_code(np.array(sorted(indices), np.int64), code)
    assert decoded[: read_index_code(code, decoded)].tolist() == sorted(indices)
    assert read_index_code(code[:-1], decoded) == INVALID_CODE


@pytest.mark.parametrize("code", [b"\x41", b"\x01\x40", b"\x20" + b"\xff" * 8])
def test_index_code_rejects_count_or_rank_out_of_range(code):
    assert read_index_code(convert_bytes(code), np.zeros(TOKENS_PER_POLE, np.int64)) == INVALID_CODE


@seeded
@given(
    index_lists,
    st.dictionaries(st.integers(0, TOKENS_PER_POLE - 1), rates),
    st.tuples(st.integers(0, TOKENS_PER_POLE), rates),
    summaries,
    protections,
    st.integers(0, 9000),
)
def test_upload_stays_within_grant_and_round_trips(
    indices, named_rates, wildcards, summary, protection, byte_limit
):
    token_rates = np.array([named_rates.get(index, 0) for index in range(64)], np.uint16)
    requested = [-1, *indices, *indices, TOKENS_PER_POLE]
    bodies = pack_bodies(requested, token_rates, wildcards, summary, protection, byte_limit)
    wire_bytes = list_wire_bytes(bodies, protection)
    assert sum(wire_bytes) <= byte_limit
    assert max(wire_bytes, default=0) <= MAX_DATAGRAM_WIRE_BYTES

    parsed, payload = parse_pole_bodies(bodies, token_rates, wildcards), b"".join(bodies)
    assert not (parsed.is_malformed | parsed.is_ungranted).any()
    assert len(set(parsed.token_indices.tolist()) - named_rates.keys()) <= wildcards[0]
    tokens = zip(parsed.token_indices, parsed.payload_offsets, parsed.rates, strict=True)
    for index, offset, rate in tokens:
        assert index in indices
        assert payload[offset : offset + rate] == bytes([index]) * named_rates.get(
            index, wildcards[1]
        )
    if bodies:
        assert bodies[0].endswith(summary)
        assert parsed.summary_lengths.tolist() == [len(summary)] + [0] * (len(bodies) - 1)


@seeded
@given(st.integers(0, 60), rates, summaries, protections)
def test_predicted_wire_bytes_are_exact_for_one_rate(token_count, rate, summary, protection):
    expected = compute_upload_wire_bytes(
        token_count, token_count * rate, len(summary), protection, 0
    )
    wildcards = (TOKENS_PER_POLE, rate)
    bodies = pack_bodies(
        range(token_count), NO_NAMED_TOKENS, wildcards, summary, protection, expected
    )
    assert sum(body[0] for body in bodies) == token_count
    assert sum(list_wire_bytes(bodies, protection)) == expected


@seeded
@given(st.lists(st.tuples(st.integers(0, 6) | st.integers(0, 255), st.binary(max_size=40))))
def test_arbitrary_bodies_yield_only_distinct_granted_tokens_inside_their_body(parts):
    bodies = [bytes([count]) + rest for count, rest in parts] + [b""]
    parsed = parse_pole_bodies(bodies, NO_NAMED_TOKENS, (5, 3))
    body_ends = np.repeat(np.cumsum(list(map(len, bodies))), np.diff(parsed.token_offsets))
    assert (parsed.payload_offsets + parsed.rates <= body_ends).all()
    indices = parsed.token_indices.tolist()
    assert len(indices) == len(set(indices) & set(range(TOKENS_PER_POLE))) <= 5
    assert parsed.is_malformed[-1]


def test_body_beyond_wildcard_count_or_with_repeated_token_is_rejected():
    bodies = [pack_bodies(item, NO_NAMED_TOKENS, (9, 4))[0] for item in ([1, 2], [2], [3, 4], [5])]
    parsed = parse_pole_bodies(bodies, NO_NAMED_TOKENS, (3, 4))
    assert parsed.token_indices.tolist() == [1, 2, 5]
    assert parsed.is_malformed.tolist() == [False, True, False, False]
    assert parsed.is_ungranted.tolist() == [False, False, True, False]
