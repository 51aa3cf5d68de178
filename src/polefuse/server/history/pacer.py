"""Limits the work of a history process to the time that its worker can spare."""

import mmap
import threading
import time
from typing import Final

# Bytes per second. That is more than a core copies, since the process yields its core to the
# worker at once. The limit is for the kernel's share; see journal/history-process.md.
_RATE_PER_SHARE: Final = 600e6
# Twice the rate at which twelve sectors produce history, so that every copy ends.
_MIN_RATE: Final = 2e6


class Pacer:
    """One rate limit for all threads. Create it before the fork that starts the process."""

    def __init__(self) -> None:
        self._copy_share = memoryview(mmap.mmap(-1, 8)).cast("d")
        self._fetched_bytes = memoryview(mmap.mmap(-1, 8)).cast("q")
        self._available_s = 0.0
        self._lock = threading.Lock()

    def set_copy_share(self, copy_share: float) -> None:
        """Publish WorkerLoad.copy_share, from the worker."""
        self._copy_share[0] = copy_share

    def add_fetched_bytes(self, byte_count: int) -> None:
        """Count received history, from the history process."""
        with self._lock:
            self._fetched_bytes[0] += byte_count

    def get_fetched_bytes(self) -> int:
        """Return the total of add_fetched_bytes, in either process."""
        return self._fetched_bytes[0]

    def charge_bytes(self, start_s: float, byte_count: float) -> float:
        """Account for a batch that began at the monotonic start_s; return when the next may."""
        rate = max(_RATE_PER_SHARE * self._copy_share[0], _MIN_RATE)
        with self._lock:
            self._available_s = max(self._available_s, start_s) + byte_count / rate
            return self._available_s

    def wait_after_batch(self, start_s: float, byte_count: float) -> None:
        """Charge a batch, and sleep until the next one may begin."""
        time.sleep(max(self.charge_bytes(start_s, byte_count) - time.monotonic(), 0))
