"""Spreads the disconnection of many subscribers over time."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Final

# Ending a request takes about 0.1 ms, most of it in later callbacks.
_BATCH_SIZE: Final = 16
_BATCH_INTERVAL_S: Final = 0.01


class CallPacer:
    """Runs calls in order, in batches with frame work in between. A lone call runs at once."""

    def __init__(self) -> None:
        self._calls = deque[Callable[[], None]]()
        self._is_running = False

    def add_call(self, call: Callable[[], None]) -> None:
        """Run call after those that were added before."""
        self._calls.append(call)
        if not self._is_running:
            self._run_batch()

    def run_next_call(self) -> None:
        """Run the oldest waiting call now, if there is one."""
        if self._calls:
            self._calls.popleft()()

    def _run_batch(self) -> None:
        self._is_running = bool(self._calls)
        if self._is_running:
            asyncio.get_running_loop().call_later(_BATCH_INTERVAL_S, self._run_batch)
        for _ in range(_BATCH_SIZE):
            self.run_next_call()
