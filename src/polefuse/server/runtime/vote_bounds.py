"""Passes a replica's vote bound from the worker that stops it to the one that starts it."""

import mmap
import time
from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.storage.limits import MAX_FRAME

# A sector's ID is an offset of its UDP port.
_SECTOR_COUNT: Final = 2**16
# A later start is no move between workers.
_LIFETIME_NS: Final = 2 * SECOND_NS


class VoteBounds:
    """Memory that all workers share. Only the holder of a sector's UDP port may use its entry."""

    def __init__(self) -> None:
        self._frames, self._expiry_times_ns = (
            memoryview(mmap.mmap(-1, 8 * _SECTOR_COUNT)).cast("q") for _ in range(2)
        )

    def store_bound(self, sector_id: int, frame: int) -> None:
        """Record the vote_bound_frame of a run that takes no further input."""
        self._frames[sector_id] = frame
        self._expiry_times_ns[sector_id] = time.monotonic_ns() + _LIFETIME_NS

    def take_bound(self, sector_id: int) -> int:
        """Return the stored bound, or MAX_FRAME. Every run must call it before it can vote."""
        expiry_ns, self._expiry_times_ns[sector_id] = self._expiry_times_ns[sector_id], 0
        return self._frames[sector_id] if time.monotonic_ns() < expiry_ns else MAX_FRAME
