"""Passes a replica's vote bound from the worker that stops it to the one that starts it."""

import mmap
import struct
import time
from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import VoteBound

# A sector's ID is an offset of its UDP port.
_SECTOR_COUNT: Final = 2**16
# A later start is no move between workers.
_LIFETIME_NS: Final = 2 * SECOND_NS
_EXPIRY: Final = struct.Struct("q")
_ENTRY: Final = struct.Struct("4q")  # the expiry time, and the fields of a VoteBound


class VoteBounds:
    """Memory that all workers share. Only the holder of a sector's UDP port may use its entry."""

    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, _ENTRY.size * _SECTOR_COUNT)

    def store_bound(self, sector_id: int, bound: VoteBound) -> None:
        """Record the vote_bound of a run that takes no further input."""
        offset = _ENTRY.size * sector_id
        # The expiry time is written last, since the worker may be killed at any instruction.
        _ENTRY.pack_into(self._memory, offset, 0, *bound)
        _EXPIRY.pack_into(self._memory, offset, time.monotonic_ns() + _LIFETIME_NS)

    def take_bound(self, sector_id: int) -> VoteBound:
        """Return the stored bound, or the default. Every run must call it before it can vote."""
        offset = _ENTRY.size * sector_id
        expiry_ns, *fields = _ENTRY.unpack_from(self._memory, offset)
        _EXPIRY.pack_into(self._memory, offset, 0)
        return VoteBound(*fields) if time.monotonic_ns() < expiry_ns else VoteBound()
