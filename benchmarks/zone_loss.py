"""Loses a zone of a site with uneven sectors and slowed nodes, and checks what `status` predicted.

    python benchmarks/zone_loss.py --intersections 1500 --nodes 6 --workers 3 [--set KEY=VALUE]...

Each worker is pinned to a core of its own, and the load generator gets the remaining cores. A
worker's load is the share of time in which it runs or waits for its core. The script uses only
commands and records, so the interpreter of an earlier version can run it too.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from itertools import chain, pairwise
from operator import itemgetter
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

COMMAND = [sys.executable, "-m", "polefuse"]
DEADLINE_MS, SECOND_NS, ZONE_COUNT = 250, 10**9, 3
# Objects per intersection. A quarter of the sectors are downtown, and those are adjacent.
SECTOR_MEAN_OBJECTS = [50, 50, 50, 20, 20, 20, 20, 20, 8, 8, 8, 8]
# Like a hypervisor, it takes a share of a core in slices of random length, at real-time priority.
COMPETITOR = """
import os, random, sys, time
core, share, parent = int(sys.argv[1]), float(sys.argv[2]), os.getppid()
os.sched_setaffinity(0, [core])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while os.getppid() == parent:
    end_s = time.monotonic() + (period_s := random.uniform(0.001, 0.007)) * share
    while time.monotonic() < end_s:
        pass
    time.sleep(period_s * (1 - share))
"""


def write_scenario(path, options):
    path.write_text(f"""
duration_s = {options.loss_s + options.after_s}
generator = "batched"
seed = {options.seed}
site.intersections = {options.intersections}
traffic.sector_mean_objects = {options.objects}
subscribers = {{ stream = "packed", connections = "per_sector" }}
cluster = {{ nodes = {options.nodes}, workers_per_node = {options.workers}, zones = {ZONE_COUNT} }}
events = [{{ kind = "kill_zone", zone = {options.zone}, at_s = {options.loss_s} }}]
""")


def list_workers(nodes):
    """Return (node index, process) of each worker."""
    return [
        (node["index"], worker)
        for node in nodes
        for worker in sorted(psutil.Process(node["pid"]).children(), key=lambda item: item.pid)
    ]


def set_cores(process, cores):
    for item in (process, *process.children(recursive=True)):
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            for thread in item.threads():
                os.sched_setaffinity(thread.id, cores)


def measure_loads(workers, duration_s):
    """Return the load of each of workers during the next duration_s."""

    def read_totals_ns():
        texts = (Path(f"/proc/{worker.pid}/schedstat").read_text() for _, worker in workers)
        return np.array([sum(map(int, text.split()[:2])) for text in texts])

    start_ns = read_totals_ns()
    time.sleep(duration_s)
    return (read_totals_ns() - start_ns) / (duration_s * SECOND_NS)


def format_loads(loads):
    return f"mean {loads.mean():.0%}, busiest {loads.max():.0%}"


def fetch_forecast(directory, zone):
    command = [*COMMAND, "status", "--json", "--site", directory / "site"]
    losses = json.loads(subprocess.run(command, capture_output=True).stdout)["losses"]
    loss = next(item for item in losses if item["lost"] == f"zone zone-{zone}")
    return f"busiest {loss['busiest_worker_percent']}%, survives: {loss['survives']}"


def observe_run(directory, options, server_cores, stack):
    """Pin and slow the workers, and print their loads."""
    start_s = time.monotonic() + 1  # of the first recorded frame
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    workers = list_workers(nodes)
    for (node, worker), core in zip(workers, server_cores, strict=True):
        set_cores(worker, [core])
        if share := options.stolen[node % len(options.stolen)]:
            process = subprocess.Popen([sys.executable, "-Sc", COMPETITOR, str(core), str(share)])
            stack.callback(stack.enter_context(process).kill)
    time.sleep(2)
    print("at first:", format_loads(measure_loads(workers, 4)))
    time.sleep(max(start_s + options.loss_s - 12 - time.monotonic(), 0))
    print("before the loss:", format_loads(measure_loads(workers, 6)))
    print("forecast:", fetch_forecast(directory, options.zone))
    survivors = [item for item in workers if item[0] % ZONE_COUNT != options.zone]
    time.sleep(max(start_s + options.loss_s + 0.5 - time.monotonic(), 0))
    print("after the loss:", format_loads(measure_loads(survivors, 4)))
    time.sleep(max(start_s + options.loss_s + options.after_s - 6 - time.monotonic(), 0))
    print("at last:", format_loads(measure_loads(survivors, 4)))


def read_events(directory, name):
    """Return the Unix time in nanoseconds and the record of each of the nodes' events name."""
    logs = (path.read_text() for path in directory.glob("nodes/node-*.log"))
    records = [json.loads(line) for log in logs for line in log.splitlines() if name in line]
    return [
        (datetime.fromisoformat(item["time"]).timestamp() * SECOND_NS, item) for item in records
    ]


def mark_moved_results(directory, intersections, capture_ns):
    """Return the count of moves, and which results were captured in the second after one."""
    sectors = json.loads((directory / "cluster.json").read_text())["sectors"]
    move_times_ns, is_moved = defaultdict(list), np.zeros(len(capture_ns), bool)
    for time_ns, record in sorted(read_events(directory, "priorities_changed"), key=itemgetter(0)):
        times_ns = move_times_ns[record["sector"]]
        if not times_ns or time_ns > times_ns[-1] + 2 * SECOND_NS:  # Each member logs it.
            times_ns.append(time_ns)
            members = [item for item in sectors if item["shard"] == record["sector"]]
            is_member = np.isin(intersections, [*chain(*(x["intersections"] for x in members))])
            is_moved |= is_member & (capture_ns >= time_ns) & (capture_ns < time_ns + SECOND_NS)
    return sum(map(len, move_times_ns.values())), is_moved


def print_outcomes(directory, loss_s):
    deliveries = pq.read_table(
        directory / "records/deliveries",
        columns=["intersection", "frame", "received_ns", "abstain_reason"],
    ).group_by(keys := ["intersection", "frame"])
    first = deliveries.aggregate([("received_ns", "min"), ("abstain_reason", "min")])
    frames = pq.read_table(directory / "records/frames", columns=[*keys, "capture_ns"])
    table = frames.join(first, keys)
    capture_ns = table["capture_ns"].to_numpy()
    seconds = (capture_ns - capture_ns.min()) / SECOND_NS
    latencies_ms = (table["received_ns_min"].to_numpy() - capture_ns) / 1e6
    abstains = np.isin(table["abstain_reason_min"].to_numpy(), ["overload", "failover", "outage"])
    bounds_s = [0, 5, 20, loss_s - 0.5, loss_s + 3, seconds.max() + 0.1]
    groups = {
        f"{start_s:.0f}-{stop_s:.0f} s": (seconds >= start_s) & (seconds < stop_s)
        for start_s, stop_s in pairwise(bounds_s)
    }
    count, is_moved = mark_moved_results(directory, table["intersection"].to_numpy(), capture_ns)
    for label, rows in (groups | {f"1 s after {count} moves": is_moved}).items():
        if rows.any():
            median_ms, max_ms = np.nanquantile(latencies_ms[rows], [0.5, 1])
            print(
                f"{label}: {(~(latencies_ms[rows] <= DEADLINE_MS)).sum()} late"
                f" and {abstains[rows].sum()} abstains of {rows.sum()},"
                f" median {median_ms:.0f} ms, slowest {max_ms:.0f} ms"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--intersections", type=int, default=1500)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--workers", type=int, default=3, help="per node")
    parser.add_argument("--objects", type=json.loads, default=SECTOR_MEAN_OBJECTS)
    parser.add_argument(
        "--stolen", type=json.loads, default=[0], help="by node, a share of its cores; needs root"
    )
    parser.add_argument("--zone", type=int, default=0, help="to lose")
    parser.add_argument("--loss-s", type=int, default=60)
    parser.add_argument("--after-s", type=int, default=25)
    parser.add_argument("--seed", type=int, default=1)
    options, run_options = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    core_count = options.nodes * options.workers
    if core_count >= len(cores):
        parser.error(f"{core_count} server cores leave none of {len(cores)} for the generator")
    with tempfile.TemporaryDirectory() as name:
        write_scenario(scenario_path := Path(name) / "scenario.toml", options)
        directory = Path(name) / "run"
        command = [*COMMAND, "run", scenario_path, "--output", directory, *run_options]
        with (
            psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as launcher,
            contextlib.ExitStack() as stack,
        ):
            while not (directory / "cluster.json").exists():
                if launcher.poll() is not None:
                    sys.exit(launcher.stderr.read().decode())
                time.sleep(0.05)
            set_cores(launcher, cores[core_count:])
            os.sched_setaffinity(0, cores[core_count:])
            start = np.array(psutil.cpu_times(percpu=True))
            observe_run(directory, options, cores[:core_count], stack)
            times = np.array(psutil.cpu_times(percpu=True)) - start
            stack.close()
            time.sleep(3)
            with contextlib.suppress(psutil.Error):
                launcher.cpu_affinity(cores)  # for the report
            errors = launcher.communicate()[1].decode()
        if not (directory / "report.json").exists():
            sys.exit(errors)
        print_outcomes(directory, options.loss_s)
        report = json.loads((directory / "report.json").read_text())
        change_count = len(read_events(directory, "primary_changed"))
    fields = psutil.cpu_times()._fields
    shares = times / times.sum(axis=1, keepdims=True)
    lags = report["generator_lag_ms"].values()
    p99_ms, max_ms = (max(lag[key] for lag in lags) for key in ("p99", "max"))
    idle_share = shares[cores[core_count:], fields.index("idle")].mean()
    print(
        f"accuracy {report['accuracy']:.1f}, {report['server_cpu_ms_per_result']:.2f} ms/result,"
        f" {change_count} primary_changed lines;"
        f" generator {1 - idle_share:.0%} busy, lag p99 {p99_ms:.0f} ms, max {max_ms:.0f} ms;"
        f" steal {shares[cores, fields.index('steal')].max():.1%}; exit {launcher.returncode}"
    )


if __name__ == "__main__":
    main()
