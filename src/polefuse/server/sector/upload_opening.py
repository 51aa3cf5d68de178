"""The compiled loops that sort a batch of datagrams by frame, and authenticate its uploads."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import kernel
from polefuse.server.native_ciphers import Bytes, decrypt_ccm, encrypt_gcm
from polefuse.server.sector.address_table import ADDRESS_WORDS, update_entries
from polefuse.server.sector.datagram_batch import (
    ARRIVAL_WORD,
    ENTRY_HEADER_BYTES,
    LENGTH_WORD,
    WORD_BYTES,
    compute_entry_bytes,
    write_bytes,
)
from polefuse.wire.crypto import FULL_TAG_BYTES, NONCE_BYTES
from polefuse.wire.drops import DropReason
from polefuse.wire.reassembly import ENTRY_HEADER, write_entry_header
from polefuse.wire.sizes import LEGACY_UPLOAD_TAG_BYTES, UPLOAD_HEADER_BYTES, UPLOAD_TAG_BYTES
from polefuse.wire.upload import (
    FRAME_WINDOW,
    read_frame_residue,
    read_needs_grant,
    read_upload_header,
)

NO_SESSION: Final = -1
# Per pole row. The ciphers are handles of NativeCipher, or 0. A legacy boot has no mask cipher.
UPLOAD_KEY: Final = np.dtype(
    [
        ("session_index", "i8"),
        ("cipher", "i8"),
        ("mask_cipher", "i8"),
        ("previous_cipher", "i8"),
        ("previous_mask_cipher", "i8"),
        ("previous_last_frame", "i8"),  # for which the previous boot may have a grant
    ]
)
# The verdict on an upload is one of the first two, or a key of DROP_REASONS.
ACCEPTED, NEEDS_GRANT, _UNKNOWN_POLE, _UNGRANTED, _UNAUTHENTICATED, _REPLAYED = range(6)
DROP_REASONS: Final = {
    _UNKNOWN_POLE: DropReason.UNKNOWN_POLE,
    _UNGRANTED: DropReason.UNGRANTED,
    _UNAUTHENTICATED: DropReason.UNAUTHENTICATED,
    _REPLAYED: DropReason.REPLAYED,
}
_LOG_HEADER_BYTES: Final = ENTRY_HEADER.size
_NONCE_PREFIX_BYTES: Final = NONCE_BYTES - UPLOAD_HEADER_BYTES


@kernel
def index_batch(batch: bytes, entries: NDArray[np.int64]) -> int:
    """Return the number of entries. Fill two rows of entries with their positions and residues."""
    positions, residues = entries[0], entries[1]
    content, words = np.frombuffer(batch, np.uint8), np.frombuffer(batch, np.int64)
    count = position = 0
    while position < len(content):
        start, length = position + ENTRY_HEADER_BYTES, words[position // WORD_BYTES + LENGTH_WORD]
        if count < len(positions):
            positions[count] = position
            residues[count] = read_frame_residue(content[start : start + length])
        count, position = count + 1, position + compute_entry_bytes(length)
    return count


@kernel
def _decrypt_body(
    cipher: int, mask_cipher: int, sealed: Bytes, context: Bytes, scratch: Bytes, body: Bytes
) -> int:
    """Write body as UploadCipher.decrypt does. Return its size, or 0 if sealed is not authentic."""
    tag_bytes = UPLOAD_TAG_BYTES if mask_cipher else LEGACY_UPLOAD_TAG_BYTES
    body_bytes = len(sealed) - tag_bytes
    if body_bytes <= 0:
        return 0
    end, tag = write_bytes(scratch, NONCE_BYTES, sealed[:body_bytes]), sealed[body_bytes:]
    if mask_cipher:
        write_bytes(scratch, write_bytes(scratch, 0, tag), context[tag_bytes:NONCE_BYTES])
        encrypt_gcm(mask_cipher, scratch[: end + FULL_TAG_BYTES], NONCE_BYTES, context[-4:])
    unmasked = scratch[NONCE_BYTES : write_bytes(scratch, end, tag)]
    destination = context[NONCE_BYTES : NONCE_BYTES + 2]
    is_valid = decrypt_ccm(cipher, context, destination, unmasked, body, context[-4:], tag_bytes)
    return body_bytes * is_valid


@kernel
def _authenticate_upload(
    datagram: Bytes, frame: int, key: np.void, context: Bytes, scratch: Bytes, body: Bytes
) -> tuple[int, int]:
    """Return the verdict and the size of body. context has the nonce, destination and a C int."""
    if key["session_index"] == NO_SESSION:
        return _UNKNOWN_POLE, 0
    if not key["cipher"]:
        return _UNGRANTED, 0
    write_bytes(context, _NONCE_PREFIX_BYTES, datagram[:UPLOAD_HEADER_BYTES])
    sealed = datagram[UPLOAD_HEADER_BYTES:]
    for cipher, mask_cipher in (
        (key["cipher"], key["mask_cipher"]),
        (
            key["previous_cipher"] * (frame <= key["previous_last_frame"]),
            key["previous_mask_cipher"],
        ),
    ):
        size = _decrypt_body(cipher, mask_cipher, sealed, context, scratch, body) if cipher else 0
        if size:
            return ACCEPTED, size
    return _UNAUTHENTICATED, 0


@kernel
def open_uploads(
    batch: bytes,
    entries: NDArray[np.int64],
    entry_count: int,
    frame: int,
    capture_ns: int,
    nonce_and_destination: bytes,
    keys: NDArray[np.void],
    addresses: NDArray[np.int64],
    received_masks: bytearray,
    log: Bytes,
) -> tuple[int, int]:
    """Write the new, authentic uploads of frame to log, and record their senders' addresses.

    entries is [4, entry]: the two results of index_batch, then space for the verdict and the pole
    row of each upload that is not just ACCEPTED. Returns the bytes in log and the verdict count.
    """
    content, words = np.frombuffer(batch, np.uint8), np.frombuffer(batch, np.int64)
    masks = np.frombuffer(received_masks, np.int64)
    scratch = np.empty(NONCE_BYTES + MAX_DATAGRAM_WIRE_BYTES + FULL_TAG_BYTES, np.uint8)
    context = np.empty(NONCE_BYTES + 8, np.uint8)
    write_bytes(context, 0, np.frombuffer(nonce_and_destination, np.uint8))
    positions, residues, verdicts, verdict_rows = entries[0], entries[1], entries[2], entries[3]
    log_bytes = verdict_count = 0
    for index in range(entry_count):
        if residues[index] != frame % FRAME_WINDOW:
            continue
        start, header_word = positions[index] + ENTRY_HEADER_BYTES, positions[index] // WORD_BYTES
        datagram = content[start : start + words[header_word + LENGTH_WORD]]
        row, ordinal, _ = read_upload_header(datagram, 0)
        verdict, body_bytes, body = _UNKNOWN_POLE, 0, log[log_bytes + _LOG_HEADER_BYTES :]
        if row < len(keys):
            key = keys[row]
            verdict, body_bytes = _authenticate_upload(datagram, frame, key, context, scratch, body)
        if verdict == ACCEPTED:
            is_new, address_end = masks[row] >> ordinal & 1 == 0, start // WORD_BYTES
            address_words = words[address_end - ADDRESS_WORDS : address_end]
            may_add = is_new or read_needs_grant(datagram)  # its grants may go to a copier
            update_entries(addresses[keys[row]["session_index"]], address_words, is_new, may_add)
            verdict = ACCEPTED if is_new else _REPLAYED
        if verdict == ACCEPTED:
            masks[row] |= 1 << ordinal
            offset_ns = words[header_word + ARRIVAL_WORD] - capture_ns
            write_entry_header(log, log_bytes, datagram, offset_ns, body_bytes)
            log_bytes += _LOG_HEADER_BYTES + body_bytes
            verdict = NEEDS_GRANT if read_needs_grant(datagram) else ACCEPTED
        if verdict != ACCEPTED:
            verdicts[verdict_count], verdict_rows[verdict_count] = verdict, row
            verdict_count += 1
    return log_bytes, verdict_count
