"""The timer queue that drives the simulated components."""

import heapq
import itertools
from collections.abc import Callable
from typing import Any, TypeVarTuple

Arguments = TypeVarTuple("Arguments")

NEVER_NS = 2**63 - 1


class Scheduler:
    """Runs callbacks in virtual time. Callbacks with equal times run in order of submission."""

    def __init__(self, now_ns: int) -> None:
        self.now_ns = now_ns
        self._timers: list[tuple[int, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def call_at(
        self, time_ns: int, callback: Callable[[*Arguments], None], *arguments: *Arguments
    ) -> None:
        heapq.heappush(self._timers, (time_ns, next(self._sequence), callback, arguments))

    def get_next_time_ns(self) -> int:
        """Return the time of the earliest timer, or NEVER_NS."""
        return self._timers[0][0] if self._timers else NEVER_NS

    def run_until(self, end_ns: int) -> None:
        """Run the callbacks that are due before end_ns."""
        timers = self._timers
        while timers and timers[0][0] < end_ns:
            time_ns, _, callback, arguments = heapq.heappop(timers)
            if time_ns > self.now_ns:
                self.now_ns = time_ns
            callback(*arguments)
        self.now_ns = max(self.now_ns, end_ns)
