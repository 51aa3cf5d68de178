from random import Random

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from polefuse.native import ciphers as native_ciphers
from polefuse.native.ciphers import NativeCipher, Operation, decrypt_ccm
from polefuse.sector.address_table import create_address_table, record_address
from polefuse.sector.datagram_batch import iterate_entries
from polefuse.sector.frame_plan import GrantSet
from polefuse.sector.grant_sealing import GRANT_TARGET, GrantDrafts
from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import (
    GRANT_TYPE,
    DownlinkSealer,
    GrantRecord,
    decode_grant_records,
    open_downlink,
    parse_downlink_header,
)


@pytest.fixture(autouse=True, params=["openssl", "fallback"])
def select_library(request, monkeypatch):
    if request.param == "fallback":
        monkeypatch.setattr(native_ciphers, "_openssl", None)


@pytest.mark.parametrize("tag_bytes", [8, 10])
def test_ccm_accepts_exactly_what_the_cryptography_package_has_sealed(tag_bytes):
    random = Random(1)
    key, output, scratch = random.randbytes(16), np.empty(1200, np.uint8), np.empty(4, np.uint8)
    cipher = NativeCipher(key, Operation.DECRYPT_CCM, tag_bytes)
    for _ in range(300):
        nonce, header, body = map(random.randbytes, (12, 2, random.randint(1, 1160)))
        sealed = AESCCM(key, tag_bytes).encrypt(nonce, body, header)
        inputs = [np.array(bytearray(item)) for item in (nonce, header, sealed)]
        if is_altered := random.random() < 0.5:
            altered = random.choice(inputs)
            altered[random.randrange(len(altered))] ^= 1 << random.randrange(8)
        assert decrypt_ccm(cipher.handle, *inputs, output, scratch, tag_bytes) != is_altered
        assert is_altered or output[: len(body)].tobytes() == body
        if native_ciphers._openssl:
            assert native_ciphers._openssl.ERR_peek_error() == 0


@pytest.mark.parametrize("sizes", [[0], [255, 256], [3] * 20, [1000, 20, 1000, 1000]])
def test_pole_decodes_the_records_of_compiled_datagrams(sizes):
    key, sealer, drafts = PoleKey(bytes(16)), DownlinkSealer(77), GrantDrafts()
    ciphers = [
        NativeCipher(key.derive_downlink_key(boot, 77), Operation.ENCRYPT_GCM) for boot in range(3)
    ]
    targets, expected = np.zeros(4, GRANT_TARGET), []
    for row, cipher in enumerate(ciphers):
        targets[row] = row, cipher.handle, list(sealer.pack_header(GRANT_TYPE, row, 9, row, 0))
    for frame, size in enumerate(sizes):
        content, offsets = Random(frame).randbytes(4 * size), [row * size for row in range(5)]
        grants = GrantSet([0, 1, 2, 3], content, offsets, [], b"")
        drafts.add_records(GrantRecord(frame, 5, 2, (0, 1), b""), grants, {1, 2, 3}, targets)
        expected.append(GrantRecord(frame, 5, 2, (0, 1), content[size : 2 * size]))
    # Row 0 is not selected, row 2 has no address, and row 3 has no session.
    addresses = create_address_table(3)
    record_address(addresses[0], b"a" * 32)
    record_address(addresses[1], b"b" * 32)
    batch = drafts.seal_batch(sealer, addresses)
    records, counters = [], [sealer.reserve_counters(1)]
    for datagram, address, _ in iterate_entries(batch):
        header = parse_downlink_header(datagram)
        assert (address, header.boot_id, header.pole_row) == (b"b" * 32, 1, 1)
        assert len(datagram) <= 1172
        records += decode_grant_records(open_downlink(key, datagram, header))
        counters.append(header.counter)
    assert records == expected
    assert len(set(counters)) == len(counters)
