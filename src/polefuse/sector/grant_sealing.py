"""The compiled loops that gather each pole's grant records into datagrams, and seal those."""

import struct
from collections.abc import Container
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import inline_kernel, nonallocating_kernel
from polefuse.native.ciphers import Bytes, encrypt_gcm
from polefuse.sector.address_table import (
    ADDRESS_WORDS,
    LIFETIME_WORD,
    MAX_ADDRESSES_PER_POLE,
)
from polefuse.sector.datagram_batch import (
    ENTRY_HEADER_BYTES,
    write_bytes,
    write_entry,
)
from polefuse.sector.frame_plan import GrantSet
from polefuse.simd.memory import view_buffer
from polefuse.wire.crypto import FULL_TAG_BYTES
from polefuse.wire.downlink import (
    COUNTER_BYTES,
    DOWNLINK_HEADER_BYTES,
    MAX_DOWNLINK_BODY_BYTES,
    DownlinkSealer,
    GrantRecord,
    encode_downlink_body,
)
from polefuse.wire.upload import ROW_MASK

# Per pole row, the boot that a GrantSet names. cipher is the handle of a NativeCipher, or 0.
GRANT_TARGET: Final = np.dtype(
    [("session_index", "i8"), ("cipher", "i8"), ("header", "u1", DOWNLINK_HEADER_BYTES)], align=True
)
_DRAFT: Final = np.dtype(
    [
        ("session_index", "i8"),
        ("cipher", "i8"),
        ("length", "i8"),
        ("datagram", "u1", MAX_DATAGRAM_WIRE_BYTES),
    ]
)
_MAX_DRAFT_BYTES: Final = DOWNLINK_HEADER_BYTES + MAX_DOWNLINK_BODY_BYTES
# MessagePack's type bytes.
_EMPTY_ARRAY, _FULL_ARRAY, _BINARY_8, _BINARY_16 = 0x90, 0x9F, 0xC4, 0xC5
_EMPTY_BINARY: Final = bytes([_BINARY_8, 0])
_SCRATCH_BYTES: Final = 4  # of encrypt_gcm, at the end of the batch's buffer


@inline_kernel
def _append_record(draft: np.void, prefix: Bytes, grant: Bytes) -> None:
    datagram = draft["datagram"][:]
    datagram[DOWNLINK_HEADER_BYTES] += 1
    position, is_long = write_bytes(datagram, draft["length"], prefix), len(grant) >> 8 != 0
    datagram[position] = _BINARY_16 if is_long else _BINARY_8
    datagram[position + 1] = len(grant) >> 8
    datagram[position + 1 + is_long] = len(grant) & 0xFF
    draft["length"] = write_bytes(datagram, position + 2 + is_long, grant)


@nonallocating_kernel
def _append_records(
    drafts: NDArray[np.void],
    count: int,
    draft_indices: NDArray[np.int64],
    targets: NDArray[np.void],
    record_prefix: bytes,
    content: bytes,
    table: bytes,
) -> int:
    """Add a record to each row's newest of count drafts, or to a new one; return the new count.

    table holds three rows of int64: the pole rows, and their grants' starts and ends in content.
    """
    prefix, grants = view_buffer(record_prefix, np.uint8), view_buffer(content, np.uint8)
    words = view_buffer(table, np.int64)
    grant_count = len(words) // 3
    for index in range(grant_count):
        row, start, end = words[index], words[grant_count + index], words[2 * grant_count + index]
        if row >= len(targets) or not targets[row]["cipher"]:
            continue
        target, grant = targets[row], grants[start:end]
        draft, record_bytes = drafts[draft_indices[row]], len(prefix) + 3 + len(grant)
        if record_bytes >= MAX_DOWNLINK_BODY_BYTES:
            raise ValueError("a grant record exceeds MAX_DOWNLINK_BODY_BYTES")
        if (
            draft_indices[row] >= count
            or draft["cipher"] != target["cipher"]
            or draft["length"] + record_bytes > _MAX_DRAFT_BYTES
            or draft["datagram"][DOWNLINK_HEADER_BYTES] == _FULL_ARRAY
        ):
            draft, draft_indices[row], count = drafts[count], count, count + 1
            draft["session_index"], draft["cipher"] = target["session_index"], target["cipher"]
            draft["length"] = write_bytes(draft["datagram"][:], 0, target["header"][:]) + 1
            draft["datagram"][DOWNLINK_HEADER_BYTES] = _EMPTY_ARRAY
        _append_record(draft, prefix, grant)
    return count


@nonallocating_kernel
def _seal_drafts(
    drafts: NDArray[np.void],
    count: int,
    first_counter: int,
    addresses: NDArray[np.int64],
    batch: Bytes,
) -> int:
    """Write each draft to batch once per address of its pole, and return the size of batch."""
    scratch, position = batch[-_SCRATCH_BYTES:], 0
    for index in range(count):
        draft, counter = drafts[index], first_counter + index
        entries = addresses[draft["session_index"]]
        if entries[0, LIFETIME_WORD]:
            datagram = draft["datagram"][: draft["length"] + FULL_TAG_BYTES]
            for shift in range(COUNTER_BYTES):
                datagram[DOWNLINK_HEADER_BYTES - 1 - shift] = counter >> 8 * shift & 0xFF
            encrypt_gcm(draft["cipher"], datagram, DOWNLINK_HEADER_BYTES, scratch)
            for entry_index in range(MAX_ADDRESSES_PER_POLE):
                if entries[entry_index, LIFETIME_WORD]:
                    address = entries[entry_index][:ADDRESS_WORDS].view(np.uint8)
                    position = write_entry(batch, position, datagram, address, 0)
    return position


class GrantDrafts:
    """Unsealed grant datagrams: one per boot, or more if its records do not fit."""

    def __init__(self) -> None:
        self._allocate_buffers(np.empty(0, _DRAFT))
        self._draft_indices = np.zeros(ROW_MASK + 1, np.int64)  # by pole row; may be stale
        self._count = 0

    def _allocate_buffers(self, drafts: NDArray[np.void]) -> None:
        batch_bytes = MAX_ADDRESSES_PER_POLE * (drafts.nbytes + len(drafts) * ENTRY_HEADER_BYTES)
        self._drafts, self._batch = drafts, np.empty(batch_bytes + _SCRATCH_BYTES, np.uint8)
        self._batch_view = self._batch.data

    def add_records(
        self,
        template: GrantRecord,
        grants: GrantSet,
        rows: Container[int] | None,
        targets: NDArray[np.void],
    ) -> None:
        """Add template with the body of each grant to one of rows, or to any row if that is None.

        The ciphers of targets must stay referenced until seal_batch.
        """
        pole_rows, offsets = grants.pole_rows, grants.offsets
        starts, ends = offsets[:-1], offsets[1:]
        if rows is not None:
            indices = [index for index, row in enumerate(pole_rows) if row in rows]
            pole_rows, starts, ends = (
                [column[index] for index in indices] for column in (pole_rows, starts, ends)
            )
        table = struct.pack(f"{3 * len(pole_rows)}q", *pole_rows, *starts, *ends)
        if (capacity := self._count + len(pole_rows)) > len(self._drafts):
            added = np.empty(capacity, _DRAFT)
            self._allocate_buffers(np.concatenate([self._drafts, added], dtype=_DRAFT))
        prefix = encode_downlink_body(template).removesuffix(_EMPTY_BINARY)
        self._count = _append_records(
            self._drafts, self._count, self._draft_indices, targets, prefix, grants.content, table
        )

    def seal_batch(self, sealer: DownlinkSealer, addresses: NDArray[np.int64]) -> bytes:
        """Return the drafts as a datagram batch, and start anew. addresses is by session index."""
        count, self._count = self._count, 0
        first_counter = sealer.reserve_counters(count)
        size = _seal_drafts(self._drafts, count, first_counter, addresses, self._batch)
        return self._batch_view[:size].tobytes()
