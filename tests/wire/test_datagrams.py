import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES
from polefuse.wire.crypto import PoleKey, decrypt_short_tag, encrypt_short_tag
from polefuse.wire.downlink import GRANT_TYPE, DownlinkSealer, open_record, split_records
from polefuse.wire.grant import (
    get_grant,
    pack_grants,
    parse_grant,
    unpack_grants,
)
from polefuse.wire.hello import Hello, parse_hello, seal_hello, verify_hello
from polefuse.wire.plan import MAX_HINT_BYTES, allocate_plan
from polefuse.wire.upload import FRAME_WINDOW, open_upload, parse_upload_header, seal_upload

seeded = settings(derandomize=True, deadline=None)
KEY, BOOT_ID, FRAME, NODE = PoleKey(bytes(range(16))), 77, 18_000_000_005, 2
UPLOAD = (2047, 62, True, b"tokens")
HELLO = Hello(2**24 - 1, FRAME, BOOT_ID, b"hash", True)


def read_upload(datagram, key=KEY, boot_id=BOOT_ID, current_frame=FRAME):
    if (header := parse_upload_header(datagram, current_frame)) is None:
        return None
    frame, pole_row, ordinal, is_last = header
    body = open_upload(key.get_upload_cipher(boot_id, frame), datagram, frame, ordinal)
    return None if body is None else (pole_row, ordinal, is_last, body)


def read_hello(datagram, key=KEY, node=NODE):
    hello = parse_hello(datagram)
    return hello if hello and verify_hello(key, datagram, hello, node) else None


def read_downlink(datagram, key=KEY):
    records = split_records(datagram)
    return open_record(key, records[0][-1]) if records else None


def seal_grant(sealer, body=b"grant"):
    return sealer.seal_record(KEY, GRANT_TYPE, 9, 1, BOOT_ID, FRAME, body)


UPLOAD_DATAGRAM = seal_upload(KEY.get_upload_cipher(BOOT_ID, FRAME), FRAME, UPLOAD)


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
@given(st.sampled_from([0x10, 0x21, 0x31, 0x40, 0xFF]), st.binary(max_size=100))
def test_arbitrary_bytes_are_rejected(first_byte, rest):
    datagram = bytes([first_byte]) + rest
    assert read_upload(datagram) is read_hello(datagram) is read_downlink(datagram) is None


def test_upload_is_bound_to_its_boot_and_its_whole_frame_number():
    assert read_upload(UPLOAD_DATAGRAM, current_frame=FRAME + 10) == UPLOAD
    assert read_upload(UPLOAD_DATAGRAM, current_frame=FRAME + FRAME_WINDOW) is None
    assert read_upload(UPLOAD_DATAGRAM, boot_id=BOOT_ID + 1) is None


def test_hello_is_bound_to_its_node():
    assert read_hello(seal_hello(KEY, HELLO, NODE), node=NODE + 1) is None


def test_keystreams_differ_across_boots_incarnations_frames_and_datagrams():
    zeros = bytes(16)
    sealers = [DownlinkSealer(incarnation) for incarnation in (1, 2)]
    keystreams = [seal_grant(sealer, zeros)[-32:-16] for sealer in sealers * 2] + [
        seal_upload(KEY.get_upload_cipher(boot_id, frame), frame, (0, ordinal, False, zeros))[3:19]
        for boot_id in (BOOT_ID, BOOT_ID + 1)
        for frame in (0, 1, FRAME_WINDOW, 4096)
        for ordinal in (0, 1, 2)
    ]
    assert len(set(keystreams)) == len(keystreams)


@seeded
@given(st.binary(min_size=1, max_size=1200), st.binary(max_size=8))
def test_short_tag_is_the_truncated_gcm_of_the_library(plaintext, header):
    secret, nonce = bytes(range(16)), bytes(12)
    sealed = encrypt_short_tag(AESGCM(secret), nonce, plaintext, header)
    mode = modes.GCM(nonce, sealed[-8:], min_tag_length=8)
    decryptor = Cipher(algorithms.AES(secret), mode).decryptor()
    decryptor.authenticate_additional_data(header)
    assert decryptor.update(sealed[:-8]) + decryptor.finalize() == plaintext
    assert decrypt_short_tag(AESGCM(secret), nonce, sealed, header) == plaintext


def test_largest_grant_round_trips_in_one_datagram():
    plan, rng = allocate_plan(1), np.random.default_rng(1)
    for array in plan:
        array[:] = rng.integers(1, 250, array.shape)
    plan.hint_lengths[:], plan.is_repeatable[:] = MAX_HINT_BYTES, False
    [body] = pack_grants(plan, np.zeros(1, np.int64), (4, 0, 65535))
    np.testing.assert_equal(unpack_grants({0: body}, 1), plan)
    np.testing.assert_equal(parse_grant(body), (get_grant(plan, 0), (4, 0, 65535)))
    assert len(seal_grant(DownlinkSealer(1), body)) + IP_UDP_HEADER_BYTES <= MAX_DATAGRAM_WIRE_BYTES
