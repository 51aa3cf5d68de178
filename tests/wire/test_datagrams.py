import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.accuracy.replay import get_grant
from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES
from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import (
    GRANT_TYPE,
    DownlinkSealer,
    GrantRecord,
    encode_downlink_body,
    open_downlink,
    parse_downlink_header,
)
from polefuse.wire.grant import (
    pack_grants,
    parse_grant,
    unpack_grants,
)
from polefuse.wire.hello import parse_hello, seal_hello, verify_hello
from polefuse.wire.plan import MAX_HINT_BYTES, allocate_plan
from polefuse.wire.upload import (
    FRAME_WINDOW,
    NOT_AN_UPLOAD,
    encode_destination,
    encode_nonce_prefix,
    get_frame_residue,
    open_upload,
    read_upload_header,
    resolve_frame,
    seal_upload,
)
from tests.support.wire.datagrams import BOOT_ID, FRAME, HELLO, KEY, NODE, UPLOAD, UPLOAD_DATAGRAM

seeded = settings(derandomize=True, deadline=None)


def read_upload(datagram, key=KEY, boot_id=BOOT_ID, current_frame=FRAME, node=NODE):
    if (residue := get_frame_residue(datagram)) == NOT_AN_UPLOAD:
        return None
    nonce_prefix = encode_nonce_prefix(resolve_frame(residue, current_frame))
    cipher = key.derive_upload_cipher(boot_id)
    body = open_upload(cipher, datagram, nonce_prefix, encode_destination(node))
    return None if body is None else (*read_upload_header(np.array(bytearray(datagram)), 0), body)


def read_hello(datagram, key=KEY, node=NODE):
    hello = parse_hello(datagram)
    return hello if hello and verify_hello(key, datagram, hello, node) else None


def read_downlink(datagram, key=KEY):
    header = parse_downlink_header(datagram)
    body = header and open_downlink(key, datagram, header)
    return body and (header.pole_row, body)


def seal_grant(sealer, body=b"grant"):
    return sealer.seal_datagram(KEY, GRANT_TYPE, BOOT_ID, 9, 1, body)


@pytest.mark.parametrize(
    ("datagram", "read_datagram", "expected"),
    [
        (UPLOAD_DATAGRAM, read_upload, UPLOAD),
        (seal_hello(KEY, HELLO, NODE), read_hello, HELLO),
        (seal_grant(DownlinkSealer(5)), read_downlink, (1, b"grant")),
    ],
    ids=["upload", "hello", "grant"],
)
def test_wrong_key_truncation_or_any_flipped_bit_is_rejected(datagram, read_datagram, expected):
    assert read_datagram(datagram) == expected
    assert read_datagram(datagram, key=PoleKey(bytes(16))) is None
    assert read_datagram(datagram + b"\0") is None
    for length in range(len(datagram)):
        assert read_datagram(datagram[:length]) is None
    for bit in range(8 * len(datagram)):
        assert read_datagram((int.from_bytes(datagram) ^ 1 << bit).to_bytes(len(datagram))) is None


@seeded
@given(st.sampled_from([0x10, 0x14, 0x18, 0x22, 0x32, 0x40, 0x80, 0xFF]), st.binary(max_size=100))
def test_arbitrary_bytes_are_rejected(first_byte, rest):
    datagram = bytes([first_byte]) + rest
    assert read_upload(datagram) is read_hello(datagram) is read_downlink(datagram) is None


def test_upload_is_bound_to_its_boot_its_node_and_its_whole_frame_number():
    assert read_upload(UPLOAD_DATAGRAM, current_frame=FRAME + 10) == UPLOAD
    assert read_upload(UPLOAD_DATAGRAM, current_frame=FRAME + FRAME_WINDOW) is None
    assert read_upload(UPLOAD_DATAGRAM, boot_id=BOOT_ID + 1) is None
    assert read_upload(UPLOAD_DATAGRAM, node=NODE + 1) is None


@pytest.mark.parametrize(
    "key", [KEY, PoleKey(bytes(16), [KEY.secret])], ids=["current", "previous"]
)
def test_datagrams_that_release_0_2_0_has_sealed_are_accepted(key):
    hello = "15ffffff0430e2340500000006fde3800000004d686173682bdb4162007c9df1773ed5b0a7"
    boot_id = read_hello(bytes.fromhex(hello), key).boot_id
    assert (
        read_upload(bytes.fromhex("affffe00d02c3dc5870a4ce3c1d31eb89820"), key, boot_id) == UPLOAD
    )


def test_hello_is_bound_to_its_node():
    assert read_hello(seal_hello(KEY, HELLO, NODE), node=NODE + 1) is None


def test_keystreams_differ_across_boots_incarnations_frames_and_datagrams():
    zeros = bytes(16)
    sealers = [DownlinkSealer(incarnation) for incarnation in (1, 2)]
    keystreams = [seal_grant(sealer, zeros)[-32:-16] for sealer in sealers * 2] + [
        seal_upload(cipher, frame, (0, ordinal, False, zeros), NODE, False)[4:20]
        for cipher in map(KEY.derive_upload_cipher, (BOOT_ID, BOOT_ID + 1))
        for frame in (0, 1, FRAME_WINDOW, 4096)
        for ordinal in (0, 1, 2)
    ]
    assert len(set(keystreams)) == len(keystreams)


def test_largest_grant_round_trips_in_one_datagram():
    plan, rng = allocate_plan(1), np.random.default_rng(1)
    for array in plan:
        array[:] = rng.integers(1, 250, array.shape)
    plan.hint_lengths[:], plan.is_repeatable[:] = MAX_HINT_BYTES, False
    plan.protections[:] = 63  # the two bits above are flags
    content, _ = pack_grants(plan, [0])
    np.testing.assert_equal(unpack_grants(content, [0], 1), plan)
    np.testing.assert_equal(parse_grant(content), get_grant(plan, 0))
    body = encode_downlink_body([GrantRecord(FRAME, 4, FRAME, (65533, 65534, 65535), content)])
    assert len(seal_grant(DownlinkSealer(1), body)) + IP_UDP_HEADER_BYTES <= MAX_DATAGRAM_WIRE_BYTES
