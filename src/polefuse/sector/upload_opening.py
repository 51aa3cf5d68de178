"""The compiled loops that sort a batch of datagrams by frame, and authenticate its uploads."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.native.ciphers import Bytes
from polefuse.native.uploads import NONCE_PREFIX_BYTES, Buffers, allocate_buffers, decrypt_upload
from polefuse.sector.address_table import ADDRESS_WORDS, update_entries
from polefuse.sector.datagram_batch import (
    ARRIVAL_WORD,
    ENTRY_HEADER_BYTES,
    LENGTH_WORD,
    WORD_BYTES,
    compute_entry_bytes,
    write_bytes,
)
from polefuse.simd.arrays import prefetch_rows
from polefuse.wire.drops import DropReason
from polefuse.wire.reassembly import ENTRY_HEADER, write_entry_header
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES, UPLOAD_TAG_BYTES
from polefuse.wire.upload import (
    FRAME_WINDOW,
    read_frame_residue,
    read_needs_grant,
    read_upload_header,
)

NO_SESSION: Final = -1
# Two boots, each with both tag lengths.
MAX_UPLOAD_CIPHERS: Final = 4
# Per pole row, in the order in which they are tried.
UPLOAD_KEY: Final = np.dtype(
    [
        ("session_index", "i8"),
        ("cipher_count", "i8"),
        ("ciphers", "i8", MAX_UPLOAD_CIPHERS),  # handles of NativeCipher, like the next
        ("mask_ciphers", "i8", MAX_UPLOAD_CIPHERS),  # 0 for a legacy boot
        ("tag_bytes", "i8", MAX_UPLOAD_CIPHERS),
        ("last_frames", "i8", MAX_UPLOAD_CIPHERS),  # for which the boot may have a grant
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
def _authenticate_upload(
    datagram: Bytes,
    frame: int,
    key: np.void,
    buffers: Buffers,
    max_guess_count: int,
) -> tuple[int, int, int]:
    """Return the verdict, the size of the body, and the short tags that a forgery has tried."""
    if key["session_index"] == NO_SESSION:
        return _UNKNOWN_POLE, 0, 0
    if not key["cipher_count"]:
        return _UNGRANTED, 0, 0
    write_bytes(buffers[0], NONCE_PREFIX_BYTES, datagram[:UPLOAD_HEADER_BYTES])
    sealed, guess_count = datagram[UPLOAD_HEADER_BYTES:], 0
    for index in range(key["cipher_count"]):
        mask_cipher, tag_bytes = key["mask_ciphers"][index], key["tag_bytes"][index]
        # A legacy boot has no long tag, so a limit would let forgeries silence it.
        is_limited = tag_bytes == UPLOAD_TAG_BYTES and mask_cipher != 0
        if frame > key["last_frames"][index] or (is_limited and guess_count >= max_guess_count):
            continue
        size = decrypt_upload(key["ciphers"][index], mask_cipher, tag_bytes, sealed, buffers)
        if size:
            return ACCEPTED, size, 0
        guess_count += is_limited
    return _UNAUTHENTICATED, 0, guess_count


@internal_kernel
def _prefetch_keys(
    content: Bytes,
    entries: NDArray[np.int64],
    entry_count: int,
    residue: int,
    keys: NDArray[np.void],
    addresses: NDArray[np.int64],
) -> None:
    """Start loading the state of the senders, whose cache misses would follow one another."""
    for index in range(entry_count):
        if entries[1, index] == residue:
            row, _, _ = read_upload_header(content, entries[0, index] + ENTRY_HEADER_BYTES)
            if row < len(keys):
                prefetch_rows(addresses, keys[row]["session_index"], 1)
                prefetch_rows(keys, row, 1)
                for handle in (keys[row]["ciphers"][0], keys[row]["mask_ciphers"][0]):
                    prefetch_rows(content, handle - np.int64(content.ctypes.data), 1)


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
    max_guess_count: int,
) -> tuple[int, int, int]:
    """Write the new, authentic uploads of frame to log, and record their senders' addresses.

    entries is [4, entry]: the two results of index_batch, then space for the verdict and the pole
    row of each upload that is not just ACCEPTED. Returns the bytes in log, the verdict count and
    the number of wrong short tags. After max_guess_count of those, only long tags are verified.
    """
    content, words = np.frombuffer(batch, np.uint8), np.frombuffer(batch, np.int64)
    masks = np.frombuffer(received_masks, np.int64)
    context, scratch = allocate_buffers()
    write_bytes(context, 0, np.frombuffer(nonce_and_destination, np.uint8))
    positions, residues, verdicts, verdict_rows = entries[0], entries[1], entries[2], entries[3]
    _prefetch_keys(content, entries, entry_count, frame % FRAME_WINDOW, keys, addresses)
    log_bytes = verdict_count = guess_count = 0
    for index in range(entry_count):
        if residues[index] != frame % FRAME_WINDOW:
            continue
        start, header_word = positions[index] + ENTRY_HEADER_BYTES, positions[index] // WORD_BYTES
        datagram = content[start : start + words[header_word + LENGTH_WORD]]
        row, ordinal, _ = read_upload_header(datagram, 0)
        verdict, body_bytes, body = _UNKNOWN_POLE, 0, log[log_bytes + _LOG_HEADER_BYTES :]
        if row < len(keys):
            verdict, body_bytes, added_count = _authenticate_upload(
                datagram, frame, keys[row], (context, scratch, body), max_guess_count - guess_count
            )
            guess_count += added_count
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
    return log_bytes, verdict_count, guess_count
