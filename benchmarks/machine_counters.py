"""Prints one JSON line of this machine's cumulative counters per second, for time_table.py.

    python benchmarks/machine_counters.py SECONDS > NODE_ID.counters

The CPU time of `polefuse serve` and its descendants is kept apart from that of other programs.
"""

import contextlib
import json
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

PROCESS_SCAN_INTERVAL_S = 5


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
            "packets": {
                name: item.packets_sent + item.packets_recv for name, item in network.items()
            },
        }
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
