"""Measurement of how much CPU time is unavailable to a worker."""

import os
import sys
import time

import psutil


class CpuMeter:
    """Counts other processes, interrupts and steal too, since they delay frames just the same."""

    def __init__(self) -> None:
        self._times_s = _read_times_s()

    def measure_share(self) -> float:
        """Return the thread's or, if higher, its cores' busy share since the previous call."""
        previous, self._times_s = self._times_s, _read_times_s()
        thread_s, wall_s, busy_s, total_s = (
            new - old for new, old in zip(self._times_s, previous, strict=True)
        )
        return max(thread_s / wall_s, busy_s / total_s if total_s > 0 else 0.0)


def _read_times_s() -> tuple[float, float, float, float]:
    """Return the thread's CPU time, the monotonic time, and its cores' busy and total times."""
    cores = psutil.cpu_times(percpu=True)
    if sys.platform == "linux":
        cores = [cores[index] for index in os.sched_getaffinity(0) if index < len(cores)]
    total_s = sum(map(sum, cores))
    spare_s = sum(core.idle + core.nice + getattr(core, "iowait", 0.0) for core in cores)
    return time.thread_time(), time.monotonic(), total_s - spare_s, total_s
