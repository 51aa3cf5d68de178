"""Pinning of workers to CPU cores. journal/server-cpu.md gives the gain."""

import contextlib
import os
import sys
import time
from collections.abc import Collection, Sequence
from typing import Final

import psutil

from polefuse.config.site import Node
from polefuse.constants import REPLICA_COUNT, SECOND_NS
from polefuse.errors import InputError
from polefuse.logs import log_info
from polefuse.server.runtime.rate_meter import RateMeter

# A pinned worker that waits for its core for this share of an interval is unpinned.
_MAX_WAIT_SHARE, _INTERVAL_NS = 0.2, SECOND_NS
# It stays so for this long, which doubles whenever its core is still contended afterwards.
_FIRST_HOLD_NS: Final = 30 * SECOND_NS
_MAX_HOLD_NS: Final = 32 * _FIRST_HOLD_NS


def select_cores(
    node: Node, site_nodes: Sequence[Node], requested: Sequence[int]
) -> tuple[int, ...]:
    """Return the core of each of node's workers, or none if they should not be pinned.

    Without a request, only a node that appears to have its machine to itself is pinned.
    """
    available = sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else []
    if not requested:
        if len(available) != node.workers or node.is_loopback:
            return ()
        first_index = _choose_first_core_index(node, site_nodes)
        return (*available[first_index:], *available[:first_index])
    if len(requested) != node.workers or not set(requested) <= set(available):
        raise InputError(f"cores = {list(requested)}: expected {node.workers} of {available}")
    return tuple(requested)


def _choose_first_core_index(node: Node, site_nodes: Sequence[Node]) -> int:
    """Return the index of the core of worker 0, which differs between failure domains.

    A shard's replicas mostly have one worker index, and equal servers handle their network on
    equal cores. On one core, all three would be slow at once: see journal/network-core.md.
    """
    domains = [*dict.fromkeys(item.failure_domain for item in (*site_nodes, node))]
    return domains.index(node.failure_domain) * node.workers // REPLICA_COUNT % node.workers


def pin_process(core: int) -> None:
    """Restrict this thread, and the threads that it starts, to core."""
    if sys.platform == "linux":
        os.sched_setaffinity(0, {core})


class CoreAffinity:
    """Lets the worker with index use all of cores while other work occupies its own.

    That work is often the network's, which cannot move: see journal/network-core.md.
    """

    def __init__(self, cores: Sequence[int], index: int) -> None:
        self._cores, self._core = cores, cores[index]
        self._start: tuple[int, int] | None = None  # the time and wait_ns of the interval's start
        self._hold_ns = self._hold_end_ns = 0
        self._is_pinned = True

    def update_affinity(self, now_ns: int, wait_ns: int) -> None:
        """wait_ns is the worker's total time in the run queue."""
        if not self._is_pinned:
            if now_ns >= self._hold_end_ns:
                self._set_cores([self._core])
            return
        start_ns, start_wait_ns = self._start = self._start or (now_ns, wait_ns)
        if now_ns < start_ns + _INTERVAL_NS:
            return
        self._start = now_ns, wait_ns
        if wait_ns - start_wait_ns > _MAX_WAIT_SHARE * (now_ns - start_ns):
            is_repeat = now_ns < self._hold_end_ns + _FIRST_HOLD_NS
            self._hold_ns = min(max(2 * self._hold_ns * is_repeat, _FIRST_HOLD_NS), _MAX_HOLD_NS)
            self._hold_end_ns = now_ns + self._hold_ns
            self._set_cores(self._cores)

    def _set_cores(self, cores: Collection[int]) -> None:
        """Move all threads, since any of them can hold the GIL."""
        self._is_pinned, self._start = len(cores) == 1, None
        for thread in psutil.Process().threads():
            with contextlib.suppress(OSError):  # It has ended, or the cpuset has changed.
                os.sched_setaffinity(thread.id, cores)
        log_info("cores_changed", cores=sorted(cores))


def measure_core_seconds() -> float:
    """Return the busy time of a pinned process's core, or else the CPU time of the process.

    The former includes interrupts, other programs and steal, which took a third of a VM's time
    in journal/separate-machines.md. It excludes the user time of low-priority processes.
    """
    if (core := _find_pinned_core()) is not None:
        for times in psutil.cpu_times(percpu=True)[core : core + 1]:  # A container may hide it.
            return float(times.user + times.system + times.irq + times.softirq + times.steal)
    return time.process_time()


def _find_pinned_core() -> int | None:
    is_pinned = sys.platform == "linux" and len(cores := os.sched_getaffinity(0)) == 1
    return min(cores) if is_pinned else None


class CoreUsageMeter:
    """The rate of measure_core_seconds, whose total changes its meaning with the affinity."""

    def __init__(self) -> None:
        self._core: int | None = None
        self._meter = RateMeter()

    def measure_share(self) -> float:
        """Return the recent rate; 0 during the first second of an affinity."""
        if (core := _find_pinned_core()) != self._core:
            self._core, self._meter = core, RateMeter()
        return self._meter.measure_rate(time.monotonic(), measure_core_seconds())
