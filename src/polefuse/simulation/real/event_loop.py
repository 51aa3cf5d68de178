"""A Scheduler on the wall clock."""

import time
from collections.abc import Callable
from heapq import heappop

from polefuse.constants import SECOND_NS
from polefuse.simulation.scheduler import Scheduler


def sleep_until_due(
    scheduler: Scheduler, now_ns: int, min_sleep_ns: int, max_sleep_ns: int
) -> None:
    """Sleep until the next timer of scheduler, within the given bounds."""
    sleep_ns = min(max(scheduler.get_next_time_ns() - now_ns, min_sleep_ns), max_sleep_ns)
    time.sleep(sleep_ns / SECOND_NS)


class RealTimeLoop(Scheduler):
    """Runs each callback once read_time_ns has reached its time."""

    def __init__(self, read_time_ns: Callable[[], int]) -> None:
        super().__init__(read_time_ns())
        self._read_time_ns = read_time_ns

    def run_until(self, end_ns: int) -> None:
        while self.now_ns < end_ns:
            sleep_until_due(self, self._read_time_ns(), 0, end_ns - self.now_ns)
            self.run_due_callbacks()

    def run_due_callbacks(self) -> int:
        """Run the callbacks that are due, and return the greatest lateness in nanoseconds."""
        timers, lag_ns = self._timers, 0
        self.now_ns = batch_ns = self._read_time_ns()
        while timers and timers[0][0] <= batch_ns:
            time_ns, _, callback, arguments = heappop(timers)
            lag_ns = max(lag_ns, self.now_ns - time_ns)
            callback(*arguments)
            self.now_ns = self._read_time_ns()
        return lag_ns
