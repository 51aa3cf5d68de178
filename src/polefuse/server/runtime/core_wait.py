"""Measures how long a worker was runnable without running, which elapsed times include."""

import functools
import os
import re
import time
from collections.abc import Collection
from pathlib import Path
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.limits import NEVER_NS

# In a line "cpuN user nice system idle iowait irq softirq steal ..." of /proc/stat.
_STEAL_PATTERN: Final = rb"cpu(?:%b) (?:\d+ ){7}(\d+)"
_MAX_STAT_BYTES: Final = 64 << 10  # The lines of the cores come first.
MAX_STEAL_AGE_NS: Final = FRAME_PERIOD_NS // 2


class CoreWaitMeter:
    """Adds this process's time in the run queue to the mean steal time of cores.

    The former is caused by other programs and by CPU quotas, the latter by a hypervisor.
    """

    def __init__(self, proc_directory: Path, cores: Collection[int]) -> None:
        # The descriptors stay open until the worker exits.
        self._schedstat_descriptor = os.open(proc_directory / "self/schedstat", os.O_RDONLY)
        self._stat_descriptor = os.open(proc_directory / "stat", os.O_RDONLY)
        self._steal_pattern = re.compile(_STEAL_PATTERN % "|".join(map(str, cores)).encode())
        self._ticks_per_second = os.sysconf("SC_CLK_TCK") * len(cores)
        self._steal_ns, self._steal_read_ns = 0, -NEVER_NS

    def read_total_ns(self, now_ns: int, max_steal_age_ns: int = MAX_STEAL_AGE_NS) -> int:
        """Return the total wait so far. Its steal time, which is slow to read, may be cached."""
        if now_ns >= self._steal_read_ns + max_steal_age_ns:
            self._steal_ns, self._steal_read_ns = self._read_steal_ns(), now_ns
        return self._steal_ns + self.read_queue_ns()

    def read_queue_ns(self) -> int:
        """Return the total time in the run queue, without steal time."""
        return int(os.pread(self._schedstat_descriptor, 128, 0).split()[1])

    def _read_steal_ns(self) -> int:
        content = os.pread(self._stat_descriptor, _MAX_STAT_BYTES, 0)
        tick_count = sum(map(int, self._steal_pattern.findall(content)))
        return tick_count * SECOND_NS // self._ticks_per_second


@functools.cache
def get_core_wait_meter() -> CoreWaitMeter | None:
    """Return the meter of this worker, or None if the operating system has no such counters."""
    try:
        return CoreWaitMeter(Path("/proc"), os.sched_getaffinity(0))
    except (OSError, AttributeError):  # Only Linux has sched_getaffinity.
        return None


def read_runnable_ns(now_ns: int) -> int:
    """Return the total time for which this worker's event loop has run or waited for a core."""
    meter = get_core_wait_meter()
    return time.thread_time_ns() + (meter.read_total_ns(now_ns) if meter else 0)
