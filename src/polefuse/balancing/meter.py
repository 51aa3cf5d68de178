"""Turns a worker's clocks into its slowness, and into the work of each of its replicas."""

from collections import deque
from collections.abc import Mapping
from statistics import fmean
from typing import NamedTuple

# In samples. A worker counts as slow within seconds, and as fast again only after about a minute.
_SHORT_WINDOW, _LONG_WINDOW = 4, 40
# A core that shares its execution units alternates between two speeds, so a median would jump.
_PROBE_COUNT, _PROBES_PER_OUTLIER = 16, 8


class WorkerTimes(NamedTuple):
    """Totals in nanoseconds, and the latest measurement of the processor's speed."""

    time_ns: int
    cpu_ns: int
    runnable_ns: int  # cpu_ns, and the time that other programs or a hypervisor delayed it by
    background_ns: int  # the part of runnable_ns for work that yields to frames
    replica_ns: Mapping[int, int]  # by sector ID; only the proportions matter
    cpu_slowness: float  # the CPU time of a fixed computation, relative to a reference machine


class LoadMeter:
    """slowness is the worker's time for a unit of work, and cpu_slowness its CPU time.

    Both are 0 until they are measured.
    """

    def __init__(self) -> None:
        self.slowness = self.cpu_slowness = 0.0
        self._previous: WorkerTimes | None = None
        self._probes = deque[float](maxlen=_PROBE_COUNT)
        self._short_mean = self._long_mean = 0.0
        self._sample_count = 0

    def measure_works(self, times: WorkerTimes) -> dict[int, float]:
        """Return the work of each replica since the previous call, by sector ID.

        A worker's sockets and event loop are charged to its replicas in proportion.
        """
        previous, self._previous = self._previous, times
        self._probes.append(times.cpu_slowness)
        if previous is None or times.cpu_ns <= previous.cpu_ns:
            return {}
        runnable_ns = max(times.runnable_ns - previous.runnable_ns, times.cpu_ns - previous.cpu_ns)
        probes, outlier_count = sorted(self._probes), len(self._probes) // _PROBES_PER_OUTLIER
        self.cpu_slowness = fmean(probes[outlier_count : len(probes) - outlier_count])
        slowness = self.cpu_slowness * runnable_ns / (times.cpu_ns - previous.cpu_ns)
        count = self._sample_count = self._sample_count + 1
        self._short_mean += (slowness - self._short_mean) / min(count, _SHORT_WINDOW)
        self._long_mean += (slowness - self._long_mean) / min(count, _LONG_WINDOW)
        self.slowness = max(self._short_mean, self._long_mean)
        frame_ns = max(runnable_ns - (times.background_ns - previous.background_ns), 0)
        work = frame_ns / (times.time_ns - previous.time_ns) / slowness
        busy_ns = {
            sector: total_ns - previous.replica_ns[sector]
            for sector, total_ns in times.replica_ns.items()
            if total_ns > previous.replica_ns.get(sector, total_ns)
        }
        total_ns = sum(busy_ns.values())
        return {sector: work * item / total_ns for sector, item in busy_ns.items()}
