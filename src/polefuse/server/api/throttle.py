"""Admission of background work to the event loop that also commits frames."""

import asyncio
import time
from collections.abc import Callable
from typing import Final

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.replication.load.worker_load import WorkerLoad

_SLICE_NS: Final = MILLISECOND_NS // 2
# Unused time is kept for this long. It also bounds each pause, so that every task is answered.
_WINDOW_NS: Final = 50 * MILLISECOND_NS
# A slice is also charged for the callbacks that it causes, such as a handshake or the next request.
_CHARGED_ITERATION_COUNT: Final = 3


class BackgroundThrottle:
    """Lets waiting tasks use get_share() of the time, in turn, with frame work in between."""

    def __init__(self, load: WorkerLoad, get_share: Callable[[], float]) -> None:
        self.used_ns = 0  # the total of all slices
        self._load, self._get_share = load, get_share
        self._loop = asyncio.get_running_loop()
        self._lock = asyncio.Lock()
        self._start_ns = self._available_ns = self._frame_work_ns = 0

    async def acquire_slice(self) -> None:
        """Wait until the caller may compute for about half a millisecond."""
        if not (self._lock.locked() and time.monotonic_ns() < self._start_ns + _SLICE_NS):
            await self.acquire_new_slice()

    async def acquire_new_slice(self) -> None:
        """Like acquire_slice, for a caller whose work runs in callbacks and so fills a slice."""
        await self._lock.acquire()
        try:
            if (delay_ns := self._available_ns - time.monotonic_ns()) >= MILLISECOND_NS:
                await asyncio.sleep(delay_ns / SECOND_NS)
        finally:
            self._start_ns, self._frame_work_ns = time.monotonic_ns(), self._load.meter.busy_ns
            self._finish_slice(_CHARGED_ITERATION_COUNT)

    def _finish_slice(self, iteration_count: int) -> None:
        if iteration_count:
            self._loop.call_soon(self._finish_slice, iteration_count - 1)
            return
        now_ns, start_ns = time.monotonic_ns(), self._start_ns
        used_ns = max(now_ns - start_ns - (self._load.meter.busy_ns - self._frame_work_ns), 0)
        self.used_ns += used_ns
        previous_ns = max(self._available_ns, start_ns - _WINDOW_NS)
        self._available_ns = min(
            previous_ns + round(used_ns / self._get_share()), now_ns + _WINDOW_NS
        )
        self._start_ns = 0
        self._lock.release()
