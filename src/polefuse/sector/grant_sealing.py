"""The compiled loops that gather each pole's grant records into datagrams, and seal those."""

from array import array
from collections.abc import Container, Iterable
from itertools import compress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import inline_kernel, kernel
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


@inline_kernel
def _append_record(draft: np.void, prefix: Bytes, grant: Bytes) -> None:
    datagram = draft["datagram"][:]
    datagram[DOWNLINK_HEADER_BYTES] += 1
    position, is_long = write_bytes(datagram, draft["length"], prefix), len(grant) >> 8 != 0
    datagram[position] = _BINARY_16 if is_long else _BINARY_8
    datagram[position + 1] = len(grant) >> 8
    datagram[position + 1 + is_long] = len(grant) & 0xFF
    draft["length"] = write_bytes(datagram, position + 2 + is_long, grant)


@kernel
def _append_records(
    drafts: NDArray[np.void],
    count: int,
    draft_indices: NDArray[np.int64],
    targets: NDArray[np.void],
    record_prefix: bytes,
    content: bytes,
    table: bytes,
    grant_count: int,
) -> int:
    """Add a record to each row's newest of count drafts, or to a new one; return the new count.

    table holds int64: the pole_rows and the offsets of a GrantSet, then the indices to add.
    """
    prefix, grants = np.frombuffer(record_prefix, np.uint8), np.frombuffer(content, np.uint8)
    words = np.frombuffer(table, np.int64)
    for index in words[2 * grant_count + 1 :]:
        row, start, end = words[index], words[grant_count + index], words[grant_count + index + 1]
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


@kernel
def _seal_drafts(
    drafts: NDArray[np.void],
    count: int,
    first_counter: int,
    addresses: NDArray[np.int64],
    batch: Bytes,
) -> int:
    """Write each draft to batch once per address of its pole, and return the size of batch."""
    scratch, position = np.empty(4, np.uint8), 0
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
        self._drafts, self._batch = np.empty(0, _DRAFT), np.empty(0, np.uint8)
        self._draft_indices = np.zeros(ROW_MASK + 1, np.int64)  # by pole row; may be stale
        self._count = 0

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
        indices: Iterable[int] = range(len(grants.pole_rows))
        if rows is not None:
            indices = compress(indices, map(rows.__contains__, grants.pole_rows))
        table = array("q", [*grants.pole_rows, *grants.offsets, *indices]).tobytes()
        if (capacity := self._count + len(grants.pole_rows)) > len(self._drafts):
            self._drafts = np.concatenate([self._drafts, np.empty(capacity, _DRAFT)], dtype=_DRAFT)
            batch_bytes = self._drafts.nbytes + len(self._drafts) * ENTRY_HEADER_BYTES
            self._batch = np.empty(MAX_ADDRESSES_PER_POLE * batch_bytes, np.uint8)
        prefix = encode_downlink_body(template).removesuffix(_EMPTY_BINARY)
        self._count = _append_records(
            self._drafts,
            self._count,
            self._draft_indices,
            targets,
            prefix,
            grants.content,
            table,
            len(grants.pole_rows),
        )

    def seal_batch(self, sealer: DownlinkSealer, addresses: NDArray[np.int64]) -> bytes:
        """Return the drafts as a datagram batch, and start anew. addresses is by session index."""
        count, self._count = self._count, 0
        first_counter = sealer.reserve_counters(count)
        size = _seal_drafts(self._drafts, count, first_counter, addresses, self._batch)
        return self._batch.data[:size].tobytes()
