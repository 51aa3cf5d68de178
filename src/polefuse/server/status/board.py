"""Shared memory through which the processes of a node see each other's status."""

import mmap
import struct
import zlib
from typing import Final

# Payload size and CRC-32. The checksum detects a read that overlaps a write; a lock could be
# left held by a killed worker.
_HEADER: Final = struct.Struct("<II")
_SLOT_BYTES: Final = 4 << 20


class StatusBoard:
    """slot_count slots, each with one writer. Create it before forking."""

    def __init__(self, slot_count: int) -> None:
        self._memory = mmap.mmap(-1, slot_count * _SLOT_BYTES)
        self._previous_payloads = [b""] * slot_count

    def write_slot(self, slot: int, payload: bytes) -> None:
        """Replace the content of slot."""
        content = _HEADER.pack(len(payload), zlib.crc32(payload)) + payload
        if len(content) > _SLOT_BYTES:
            raise ValueError(f"status of {len(payload)} bytes exceeds the slot size {_SLOT_BYTES}")
        self._memory[slot * _SLOT_BYTES : slot * _SLOT_BYTES + len(content)] = content

    def read_slot(self, slot: int) -> bytes:
        """Return the content of slot or, during a write, what the previous call returned."""
        size, checksum = _HEADER.unpack_from(self._memory, slot * _SLOT_BYTES)
        start = slot * _SLOT_BYTES + _HEADER.size
        payload = self._memory[start : start + min(size, _SLOT_BYTES)]
        if zlib.crc32(payload) == checksum:
            self._previous_payloads[slot] = payload
        return self._previous_payloads[slot]
