"""CPU time and peak memory of the nodes during the recorded frames."""

import contextlib
import os
from collections import defaultdict

import psutil

from polefuse.evaluation.records import RecordBuffer


def _list_group_processes(group_id: int) -> list[psutil.Process]:
    # Process.children parses a file for every process of the machine, which delays fault events.
    processes = []
    for process_id in psutil.pids():
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(process_id) == group_id:
                processes.append(psutil.Process(process_id))
    return processes


class UsageMeter:
    """Accumulates samples of each node's CPU counter, which a restart resets."""

    def __init__(self) -> None:
        self._previous_cpu_s: dict[int, float] = {}
        self._cpu_s: dict[int, float] = defaultdict(float)
        self._peak_memory_bytes: dict[int, int] = defaultdict(int)

    def add_sample(self, node: int, cpu_s: float, memory_bytes: int) -> None:
        """Count the increase of cpu_s. The first sample after a reset only sets the baseline."""
        self._cpu_s[node] += max(cpu_s - self._previous_cpu_s.get(node, cpu_s), 0)
        self._previous_cpu_s[node] = cpu_s
        self._peak_memory_bytes[node] = max(self._peak_memory_bytes[node], memory_bytes)

    def sample_process_group(self, node: int, group_id: int) -> None:
        """Add a sample of the local process group group_id."""
        with contextlib.suppress(psutil.NoSuchProcess):
            processes = _list_group_processes(group_id)
            cpu_s = sum(
                times.user + times.system + times.children_user + times.children_system
                for times in map(psutil.Process.cpu_times, processes)
            )
            self.add_sample(node, cpu_s, sum(process.memory_info().rss for process in processes))

    def record_usage(self, records: RecordBuffer, site_intersection_count: int) -> None:
        nodes = sorted(self._cpu_s)
        records.append_rows(
            "servers",
            {
                "node": nodes,
                "site_intersection_count": [site_intersection_count] * len(nodes),
                "cpu_s": [self._cpu_s[node] for node in nodes],
                "peak_memory_bytes": [self._peak_memory_bytes[node] for node in nodes],
            },
        )
