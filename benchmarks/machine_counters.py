"""Prints one JSON line of this machine's cumulative counters per second, for time_table.py.

    python benchmarks/machine_counters.py SECONDS > NODE_ID.counters

The CPU time of `polefuse serve` and its descendants is kept apart from that of other programs.
As root, it also lists each core's stalls: the periods in which a process of real-time priority
could not run there, which on a virtual machine means that the host did not run the core.
"""

import contextlib
import json
import multiprocessing
import os
import sys
import time
from collections import Counter
from multiprocessing.queues import SimpleQueue
from pathlib import Path

import psutil

PROCESS_SCAN_INTERVAL_S = 5
PROBE_INTERVAL_S, MIN_STALL_S = 0.02, 0.02


def probe_core(core: int, end_s: float, stalls: SimpleQueue) -> None:
    """Put the core, start time and duration of each stall into stalls, until end_s."""
    os.sched_setaffinity(0, [core])
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while (due_s := time.time() + PROBE_INTERVAL_S) < end_s:
            time.sleep(PROBE_INTERVAL_S)
            if (delay_s := time.time() - due_s) >= MIN_STALL_S:
                stalls.put((core, round(due_s, 3), round(delay_s, 3)))


def classify_processes() -> dict[psutil.Process, str]:
    roles = {}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if "serve" not in process.cmdline():
                roles.setdefault(process, "other")
                continue
            for member in (process, *process.children(recursive=True)):
                roles[member] = "polefuse"
    return roles


def main() -> None:
    end_s, scan_s = time.time() + float(sys.argv[1]), 0.0
    totals: Counter[str] = Counter()
    previous: dict[int, tuple[float, ...]] = {}
    context = multiprocessing.get_context("fork")
    stalls = context.SimpleQueue()
    for core in os.sched_getaffinity(0):
        context.Process(target=probe_core, args=(core, end_s, stalls), daemon=True).start()
    while (now_s := time.time()) < end_s:
        if now_s >= scan_s:
            roles, scan_s = classify_processes(), now_s + PROCESS_SCAN_INTERVAL_S
        for process, role in roles.items():
            with contextlib.suppress(psutil.Error, OSError):
                wait_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1])
                values = (*process.cpu_times()[:2], wait_ns / 1e9)
                old_values = previous.get(process.pid, values)
                previous[process.pid] = values
                names = "user", "system", "run_queue"
                for name, value, old in zip(names, values, old_values, strict=True):
                    totals[f"{role}_{name}"] += value - old
        network = psutil.net_io_counters(pernic=True)
        sample = {
            "time_s": now_s,
            "cores": [core._asdict() for core in psutil.cpu_times(percpu=True)],
            "processes": totals,
            "stalls": [stalls.get() for _ in iter(stalls.empty, True)],
            "packets": {
                name: item.packets_sent + item.packets_recv for name, item in network.items()
            },
        }
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
