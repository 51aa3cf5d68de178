"""The compiled loops that sort a batch of datagrams by frame, and authenticate its uploads."""

from collections.abc import Iterable
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, nonallocating_kernel
from polefuse.native.ciphers import Bytes
from polefuse.native.uploads import (
    BUFFER_BYTES,
    Buffers,
    decrypt_upload,
    prepare_buffers,
    write_context,
)
from polefuse.sector.address_table import ADDRESS_WORDS, update_entries
from polefuse.sector.datagram_batch import (
    ARRIVAL_WORD,
    ENTRY_HEADER_BYTES,
    LENGTH_WORD,
    WORD_BYTES,
    compute_entry_bytes,
)
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.memory import view_buffer
from polefuse.wire.drops import DropReason
from polefuse.wire.reassembly import ENTRY_HEADER, write_entry_header
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES, UPLOAD_TAG_BYTES
from polefuse.wire.upload import (
    FRAME_WINDOW,
    NOT_AN_UPLOAD,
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
# The rows of the index of a batch. Only the first two have a column for each datagram.
_INDEX_ROW_COUNT: Final = 6
_POSITIONS, _RESIDUES, _DISTINCT_RESIDUES, _OTHER_POSITIONS, _VERDICTS, _VERDICT_ROWS = range(
    _INDEX_ROW_COUNT
)


@nonallocating_kernel
def _index_batch(batch: bytes, entries: NDArray[np.int64], capacity: int) -> tuple[int, int, int]:
    """Fill entries for the first capacity datagrams.

    Return the number of all datagrams, of distinct residues, and of indexed non-uploads.
    """
    content, words = view_buffer(batch, np.uint8), view_buffer(batch, np.int64)
    count = position = residue_mask = residue_count = other_count = 0
    while position < len(content):
        start, length = position + ENTRY_HEADER_BYTES, words[position // WORD_BYTES + LENGTH_WORD]
        if count < capacity:
            residue = read_frame_residue(content[start : start + length])
            entries[_POSITIONS, count], entries[_RESIDUES, count] = position, residue
            if residue == NOT_AN_UPLOAD:
                entries[_OTHER_POSITIONS, other_count], other_count = position, other_count + 1
            elif not residue_mask >> residue & 1:
                entries[_DISTINCT_RESIDUES, residue_count] = residue
                residue_mask, residue_count = residue_mask | 1 << residue, residue_count + 1
        count, position = count + 1, position + compute_entry_bytes(length)
    return count, residue_count, other_count


@internal_kernel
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
        if entries[_RESIDUES, index] == residue:
            start = entries[_POSITIONS, index] + ENTRY_HEADER_BYTES
            row, _, _ = read_upload_header(content, start)
            if row < len(keys):
                prefetch_rows(addresses, keys[row]["session_index"], 1)
                prefetch_rows(keys, row, 1)
                for handle in (keys[row]["ciphers"][0], keys[row]["mask_ciphers"][0]):
                    prefetch_rows(content, handle - np.int64(content.ctypes.data), 1)


@nonallocating_kernel
def _open_uploads(
    batch: bytes,
    entries: NDArray[np.int64],
    entry_count: int,
    frame: int,
    capture_ns: int,
    node: int,
    keys: NDArray[np.void],
    addresses: NDArray[np.int64],
    received_masks: bytearray,
    space: Bytes,
    max_guess_count: int,
) -> tuple[int, int, int]:
    """Write the log after the BUFFER_BYTES of space. Return its size, and two counts.

    They are of the uploads that are not just ACCEPTED, and of the wrong short tags.
    """
    content, words = view_buffer(batch, np.uint8), view_buffer(batch, np.int64)
    masks = view_buffer(received_masks, np.int64)
    (context, scratch), log = prepare_buffers(space), space[BUFFER_BYTES:]
    positions, residues = entries[_POSITIONS], entries[_RESIDUES]
    verdicts, verdict_rows = entries[_VERDICTS], entries[_VERDICT_ROWS]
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
            write_context(context, frame, datagram, node)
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


class BatchOpener:
    """Holds one batch at a time, in buffers that it reuses. Its results expire with the batch."""

    def __init__(self) -> None:
        self._batch, self._entry_count = b"", 0
        self._allocate_buffers(ENTRY_HEADER_BYTES)

    def _allocate_buffers(self, batch_bytes: int) -> None:
        self._max_batch_bytes = batch_bytes
        self._entries = np.empty((_INDEX_ROW_COUNT, batch_bytes // ENTRY_HEADER_BYTES), np.int64)
        self._space = np.empty(BUFFER_BYTES + batch_bytes, np.uint8)
        # With cold caches, a slice of these takes a fraction of the time of NumPy's.
        self._rows = [row.data for row in self._entries]
        self._log = self._space.data[BUFFER_BYTES:]

    def index_batch(self, batch: bytes, capacity: int) -> tuple[int, memoryview, memoryview]:
        """Take the first capacity datagrams of batch.

        Return the number of all its datagrams, the uploads' frame residues in the order of their
        first arrival, and the positions of the datagrams that are no uploads.
        """
        if len(batch) > self._max_batch_bytes:
            self._allocate_buffers(2 * len(batch))
        count, residue_count, other_count = _index_batch(batch, self._entries, capacity)
        self._batch, self._entry_count, rows = batch, min(count, capacity), self._rows
        return count, rows[_DISTINCT_RESIDUES][:residue_count], rows[_OTHER_POSITIONS][:other_count]

    def count_uploads(self, residue: int) -> int:
        """Return the number of uploads whose frames have residue."""
        return self._rows[_RESIDUES][: self._entry_count].tolist().count(residue)

    def open_uploads(
        self,
        frame: int,
        capture_ns: int,
        node: int,
        keys: NDArray[np.void],
        addresses: NDArray[np.int64],
        received_masks: bytearray,
        max_guess_count: int,
    ) -> tuple[bytes, Iterable[tuple[int, int]], int]:
        """Authenticate the uploads of frame to node, and record their senders' addresses.

        Return the log of the new ones, the verdict and the pole row of each that is not just
        ACCEPTED, and the number of wrong short tags. After max_guess_count of those, only long tags
        are verified.
        """
        log_bytes, count, guess_count = _open_uploads(
            self._batch,
            self._entries,
            self._entry_count,
            frame,
            capture_ns,
            node,
            keys,
            addresses,
            received_masks,
            self._space,
            max_guess_count,
        )
        rows = self._rows
        verdicts = zip(rows[_VERDICTS][:count], rows[_VERDICT_ROWS], strict=False) if count else ()
        return self._log[:log_bytes].tobytes(), verdicts, guess_count
