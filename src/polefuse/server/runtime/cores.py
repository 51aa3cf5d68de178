"""Pinning of workers to CPU cores. journal/server-cpu.md gives the gain."""

import os
import sys
import time
from collections.abc import Sequence

import psutil

from polefuse.config.site import Node
from polefuse.constants import REPLICA_COUNT
from polefuse.errors import InputError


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


def measure_core_seconds() -> float:
    """Return the busy time of a pinned process's core, or else the CPU time of the process.

    The former includes interrupts, other programs and steal, which took a third of a VM's time
    in journal/separate-machines.md. It excludes the user time of low-priority processes.
    """
    if sys.platform == "linux" and len(cores := os.sched_getaffinity(0)) == 1:
        (core,) = cores
        for times in psutil.cpu_times(percpu=True)[core : core + 1]:  # A container may hide it.
            return float(times.user + times.system + times.irq + times.softirq + times.steal)
    return time.process_time()
