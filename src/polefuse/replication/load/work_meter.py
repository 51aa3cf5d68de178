"""Measures a worker's time, for WorkerLoad. Times are monotonic."""

from collections.abc import Callable
from typing import Final, NamedTuple

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.replication.limits import NEVER_NS

# Even on an idle worker, a timer may wait this long for another timer or for background work.
_USUAL_LAG_NS: Final = 4 * MILLISECOND_NS
# A worker that finishes no input for this long was paused, unless it was mostly runnable.
_MIN_PAUSE_NS: Final = 3 * FRAME_PERIOD_NS
# A hypervisor may count a pause as steal. With 3% of a core, one input took 0.85 s.
_MAX_STARVATION_NS: Final = 1200 * MILLISECOND_NS


class WorkSample(NamedTuple):
    """One interval, of at least a frame period."""

    utilization: float  # the share in which frame work was running or overdue
    stolen_share: float  # the part of utilization in which the worker got no CPU time
    lag_ns: int  # the lowest lag of its timers, which only a queue raises
    lag_growth: float  # of lag_ns since the previous interval, per unit of time


class WorkMeter:
    """Counts steal, cgroup throttling and other processes as far as they delay frame work.

    read_runnable_ns returns, for the current time, the total for which the worker has run or
    waited for a core. read_cpu_ns returns its total CPU time; by default, all recorded work counts.
    """

    def __init__(
        self, read_runnable_ns: Callable[[int], int], read_cpu_ns: Callable[[], int] | None
    ) -> None:
        self.busy_ns = 0  # the total since the start
        self.interval_start_ns = 0
        self.queue_ns = 0  # the latest timer's lag, if this worker's own work has caused it
        self._read_runnable_ns = read_runnable_ns
        self._work_ns = self._busy_end_ns = 0
        self._read_cpu_ns = read_cpu_ns or (lambda: self._work_ns)
        self._work_end_ns = self._idle_ns = 0  # The second is the end of the latest idle time.
        self._record_ns = NEVER_NS  # of the latest call of _add_busy_time
        self._pause_ns = -NEVER_NS, -NEVER_NS  # the start and the end of the latest pause
        self._lag_ns = NEVER_NS  # the lowest of this interval
        # At the start of this interval.
        self._start_busy_ns = self._start_cpu_ns = self._start_runnable_ns = self._start_lag_ns = 0

    def record_work(self, start_ns: int, now_ns: int) -> None:
        """Record that frame work has run since start_ns. Overlaps count once."""
        if start_ns - self._work_end_ns >= _USUAL_LAG_NS:
            self._idle_ns = start_ns
        self._work_end_ns = now_ns
        self._work_ns += self._add_busy_time(start_ns, now_ns)

    def record_timer(self, deadline_ns: int, now_ns: int) -> None:
        """Record a timer that is running. On average, it became due in the middle of a stall."""
        if deadline_ns <= now_ns:
            self._lag_ns = min(self._lag_ns, now_ns - deadline_ns)
            is_queued = self._idle_ns <= deadline_ns and now_ns - self._work_end_ns < _USUAL_LAG_NS
            self.queue_ns = (now_ns - deadline_ns) * is_queued
        self._add_busy_time(now_ns - 2 * (now_ns - deadline_ns - _USUAL_LAG_NS), now_ns)

    def find_pause_ns(self, now_ns: int) -> tuple[int, int]:
        """Return the start and the end of this worker's latest pause, however slowly it runs."""
        if (gap_ns := now_ns - self._record_ns) <= _MIN_PAUSE_NS:
            return self._pause_ns
        runnable_ns = self._read_runnable_ns(now_ns) - self._start_runnable_ns
        is_starved = gap_ns <= min(2 * runnable_ns, _MAX_STARVATION_NS)
        return self._pause_ns if is_starved else (self._record_ns, now_ns)

    def finish_interval(self, now_ns: int) -> WorkSample:
        """Return the sample since interval_start_ns, and start the next one."""
        duration_ns, cpu_ns = now_ns - self.interval_start_ns, self._read_cpu_ns()
        utilization = min((self.busy_ns - self._start_busy_ns) / duration_ns, 1.0)
        stolen_share = utilization - (cpu_ns - self._start_cpu_ns) / duration_ns
        lag_ns = self._start_lag_ns if self._lag_ns == NEVER_NS else self._lag_ns
        lag_growth = (lag_ns - self._start_lag_ns) / duration_ns
        self.interval_start_ns, self._lag_ns = now_ns, NEVER_NS
        self._start_busy_ns, self._start_cpu_ns, self._start_lag_ns = self.busy_ns, cpu_ns, lag_ns
        self._start_runnable_ns = self._read_runnable_ns(now_ns)
        return WorkSample(utilization, stolen_share, lag_ns, lag_growth)

    def _add_busy_time(self, start_ns: int, now_ns: int) -> int:
        self._pause_ns, self._record_ns = self.find_pause_ns(now_ns), now_ns
        if start_ns >= now_ns:
            return 0
        added_ns = now_ns - max(start_ns, self._busy_end_ns)
        self.busy_ns += added_ns
        self._busy_end_ns = now_ns
        return added_ns
