"""The histories in a node's data directory, as a worker reports them."""

import asyncio
import contextlib
import math
import time
from pathlib import Path
from typing import Final

from polefuse.server.disk.data_directory import DataDirectory

_MAX_AGE_S: Final = 0.5
# On a stalled disk, a status has the previous histories after this time.
_TIMEOUT_S: Final = 0.5


class StoredHistories:
    """Reads the directory in a thread, and only when a status is requested.

    Attributes:
        by_sector: The result of DataDirectory.read_stored_histories.
    """

    def __init__(self, data_directory: Path) -> None:
        self._directory = DataDirectory(data_directory)
        self.by_sector = self._directory.read_stored_histories()
        self._state: tuple[int, list[Path]] | None = None
        self._start_s = -math.inf  # of _task
        self._task: asyncio.Task[None] | None = None

    async def refresh_histories(self, site_revision: int) -> None:
        """Reread the histories if site_revision or the set of directories has changed."""
        now_s = time.monotonic()
        if self._task is None or (self._task.done() and now_s >= self._start_s + _MAX_AGE_S):
            self._start_s = now_s
            self._task = asyncio.create_task(asyncio.to_thread(self._read_changes, site_revision))
        if not self._task.done() and (timeout_s := self._start_s + _TIMEOUT_S - now_s) > 0:
            await asyncio.wait([self._task], timeout=timeout_s)

    def _read_changes(self, site_revision: int) -> None:
        with contextlib.suppress(OSError):
            if (state := (site_revision, self._directory.list_sector_paths())) != self._state:
                self.by_sector, self._state = self._directory.read_stored_histories(), state
