"""Measures a worker's time, for WorkerLoad. Times are monotonic."""

from collections import deque
from collections.abc import Callable, Generator
from statistics import median_low
from typing import Final, NamedTuple, TypeVar, cast

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.replication.limits import NEVER_NS

# Even on an idle worker, a timer may wait this long for another timer or for background work.
_USUAL_LAG_NS: Final = 4 * MILLISECOND_NS
# A worker that finishes no input for this long was paused, unless it was mostly runnable.
_MIN_PAUSE_NS: Final = 3 * FRAME_PERIOD_NS
# A hypervisor may count a pause as steal. With 3% of a core, one input took 0.85 s.
_MAX_STARVATION_NS: Final = 1200 * MILLISECOND_NS
_SMOOTHING, _MAX_OVERHEAD_SHARE = 0.1, 0.15
_FUSION_SAMPLE_COUNT: Final = 5
# Per interval without a fusion. It is lower while the slowdown explains their duration.
_FUSION_DECAY: Final = 1 / 16
_FUSION_MEMORY_NS: Final = 8 * FRAME_PERIOD_NS
# A fusion that takes the first time lets the worker serve its other sectors after the second.
_MIN_SPLIT_FUSION_NS, _MAX_STEP_NS = 12 * MILLISECOND_NS, 4 * MILLISECOND_NS
# With has_long_pauses, a fusion no longer yields if less than the first time is left, or if it
# would end after the second.
_MIN_REMAINDER_NS, _MAX_SPLIT_FUSION_NS = 16 * MILLISECOND_NS, 75 * MILLISECOND_NS

Result = TypeVar("Result")


class WorkSample(NamedTuple):
    """One interval, of at least a frame period."""

    utilization: float  # the share in which frame work was running or overdue
    stolen_share: float  # the part of utilization in which the worker got no CPU time
    runnable_share: float  # in which it ran or waited for a core, for any work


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
        self.timer_lag_ns = 0  # of the latest
        self.fusion_ns = self.slow_fusion_ns = 0  # what a usual one would take now, and a slow one
        self.has_long_pauses = False  # whether a yield may wait for much other work
        self._read_runnable_ns = read_runnable_ns
        self._ending_fusion_ns: int | None = None  # the start of one whose work is not recorded
        self._fusion_cpu_ns = deque([0], _FUSION_SAMPLE_COUNT)
        self._fusion_ends_ns: dict[int, int] = {}  # by start, of the recent ones
        self.undisturbed_fusion_ns = 0  # without other work between its steps
        self._overhead_share = 0.0  # the usual CPU share outside the utilization
        self.slowdown = 1.0  # the ratio of the time in which the worker is runnable to CPU time
        self._runnable_sum_ns = self._cpu_sum_ns = 0  # from which slowdown comes; they decay
        self._work_ns = self._busy_end_ns = 0
        self._read_cpu_ns = read_cpu_ns or (lambda: self._work_ns)
        self._record_ns = NEVER_NS  # of the latest call of _add_busy_time
        self._pause_ns = -NEVER_NS, -NEVER_NS  # the start and the end of the latest pause
        # At the start of this interval.
        self._start_busy_ns = self._start_cpu_ns = self._start_runnable_ns = 0

    @property
    def pause_end_ns(self) -> int:
        """The end of the latest recorded pause."""
        return self._pause_ns[1]

    @property
    def is_fusion_ending(self) -> bool:
        """Whether the work that is running has finished a fusion."""
        return self._ending_fusion_ns is not None

    def record_work(self, start_ns: int, now_ns: int) -> None:
        """Record that frame work has run since start_ns. Overlaps count once."""
        self._work_ns += self._add_busy_time(start_ns, now_ns)
        if self._ending_fusion_ns is not None:
            self._fusion_ends_ns[self._ending_fusion_ns], self._ending_fusion_ns = now_ns, None

    def run_proposal(
        self, now_ns: int, steps: Generator[None, None, Result]
    ) -> Generator[None, None, Result]:
        """Run steps, of which an abstain has one. Yield every _MAX_STEP_NS of a long fusion."""
        cpu_ns, is_fusion, start_cpu_ns = 0, False, self._read_cpu_ns()
        while True:
            try:
                next(steps)
            except StopIteration as end:
                if is_fusion:
                    self._ending_fusion_ns = now_ns
                    self._fusion_cpu_ns.append(cpu_ns + self._read_cpu_ns() - start_cpu_ns)
                return cast(Result, end.value)
            is_fusion, step_ns = True, self._read_cpu_ns() - start_cpu_ns
            # Where the other work fills the core, each yield would wait for all of it.
            paused_ns = self._record_ns - now_ns - self.slowdown * cpu_ns
            is_split = max(paused_ns, _MIN_SPLIT_FUSION_NS) < self.undisturbed_fusion_ns
            if self.has_long_pauses:
                remaining_ns = self.undisturbed_fusion_ns - self.slowdown * (cpu_ns + step_ns)
                is_split &= remaining_ns > _MIN_REMAINDER_NS
                is_split &= paused_ns + self.undisturbed_fusion_ns < _MAX_SPLIT_FUSION_NS
            if is_split and self.slowdown * step_ns >= _MAX_STEP_NS:
                yield
                cpu_ns, start_cpu_ns = cpu_ns + step_ns, self._read_cpu_ns()

    def get_proposal_ns(self, close_ns: int) -> int:
        """Return when the proposal of a recent frame that closed at close_ns was sent."""
        return self._fusion_ends_ns.get(close_ns, close_ns)

    def record_timer(self, deadline_ns: int, now_ns: int) -> None:
        """Record a timer that is running. On average, it became due in the middle of a stall."""
        if deadline_ns <= now_ns:
            self.timer_lag_ns = now_ns - deadline_ns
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
        # Other work, such as reads, takes CPU time outside the utilization, and would hide a loss.
        overhead_share = self._overhead_share
        if stolen_share < 0:
            self._overhead_share += _SMOOTHING * (
                min(-stolen_share, _MAX_OVERHEAD_SHARE) - overhead_share
            )
        stolen_share += overhead_share * (stolen_share > 0)
        runnable_ns = self._read_runnable_ns(now_ns)
        runnable_share = min((runnable_ns - self._start_runnable_ns) / duration_ns, 1.0)
        self._runnable_sum_ns += runnable_ns - self._start_runnable_ns - self._runnable_sum_ns // 2
        self._cpu_sum_ns += cpu_ns - self._start_cpu_ns - self._cpu_sum_ns // 2
        self.slowdown = max(self._runnable_sum_ns / max(self._cpu_sum_ns, _MAX_STEP_NS), 1)
        self._update_fusion_time(now_ns)
        self.interval_start_ns, self._start_runnable_ns = now_ns, runnable_ns
        self._start_busy_ns, self._start_cpu_ns = self.busy_ns, cpu_ns
        return WorkSample(utilization, stolen_share, runnable_share)

    def _update_fusion_time(self, now_ns: int) -> None:
        """Medians ignore stalls and a takeover's first fusion, and old samples expire."""
        oldest_ns, recent = now_ns - _FUSION_MEMORY_NS, self._fusion_ends_ns.items()
        self._fusion_ends_ns = {start: end for start, end in recent if end > oldest_ns}
        durations_ns = sorted(end - start for start, end in self._fusion_ends_ns.items())
        if not durations_ns:  # Otherwise no frame might be fused and measured again.
            decay = 1 - _FUSION_DECAY / self.slowdown
            samples_ns = [round(item * decay) for item in self._fusion_cpu_ns]
            self._fusion_cpu_ns = deque(samples_ns, _FUSION_SAMPLE_COUNT)
        self.undisturbed_fusion_ns = round(self.slowdown * median_low(self._fusion_cpu_ns))
        self.fusion_ns = self.slow_fusion_ns = self.undisturbed_fusion_ns
        if len(durations_ns) > 1:
            self.fusion_ns = max(median_low(durations_ns), self.undisturbed_fusion_ns)
            self.slow_fusion_ns = max(durations_ns[-2], self.undisturbed_fusion_ns)

    def _add_busy_time(self, start_ns: int, now_ns: int) -> int:
        self._pause_ns, self._record_ns = self.find_pause_ns(now_ns), now_ns
        if start_ns >= now_ns:
            return 0
        added_ns = now_ns - max(start_ns, self._busy_end_ns)
        self.busy_ns += added_ns
        self._busy_end_ns = now_ns
        return added_ns
