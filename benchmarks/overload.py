"""Confines the servers of a real run to one core for a while, and prints each second's outcomes.

    python benchmarks/overload.py OUTPUT_DIRECTORY [OPTION]... [--set KEY=VALUE]...

The default site fits on one core, so other processes take CPU time from it. Demand is the CPU time
that the workers used before that, and capacity is the CPU time that they could get afterwards.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

from polefuse.constants import DEADLINE_NS, SECOND_NS

DURATION_S, BASELINE_S, OVERLOAD_S = 22, 4, 14
# Takes a share of each period. Below 1, it has real-time priority, like a hypervisor or a quota.
COMPETITOR = """
import os, sys, time
core, share, period_s, parent = *map(float, sys.argv[1:]), os.getppid()
os.sched_setaffinity(0, [int(core)])
if share < 1:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while os.getppid() == parent:
    if (phase := time.monotonic() / period_s % 1) > share:
        time.sleep((1 - phase) * period_s)
"""


def set_server_cores(nodes, cores):
    groups = {node["pid"] for node in nodes}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(task.name)) in groups:
                os.sched_setaffinity(int(task.name), cores)


def read_worker_cpu_s(nodes):
    pids = filter(psutil.pid_exists, [node["pid"] for node in nodes])
    return sum(sum(item.cpu_times()[:2]) for pid in pids for item in psutil.Process(pid).children())


def measure_cpu_share(nodes, duration_s):
    """The result is meaningless if a scenario's event kills one of nodes."""
    start_s = read_worker_cpu_s(nodes)
    time.sleep(duration_s)
    return (read_worker_cpu_s(nodes) - start_s) / duration_s


@contextlib.contextmanager
def run_competitors(shares, core, period_s):
    with contextlib.ExitStack() as stack:
        for share in filter(None, shares):
            arguments = map(str, (core, share, period_s))
            process = subprocess.Popen([sys.executable, "-Sc", COMPETITOR, *arguments])
            stack.callback(stack.enter_context(process).kill)
        yield


def print_timeline(records_directory, start_ns):
    keys = ["intersection", "frame"]
    deliveries = pq.read_table(records_directory / "deliveries").group_by(keys)
    first = deliveries.aggregate([("received_ns", "min"), ("abstain_reason", "min")])
    table = pq.read_table(records_directory / "frames").join(first, keys)
    seconds = (table["capture_ns"].to_numpy() - start_ns) // SECOND_NS
    reasons = table["abstain_reason_min"].to_numpy()
    latencies_ns = table["received_ns_min"].to_numpy() - table["capture_ns"].to_numpy()
    is_on_time = latencies_ns <= DEADLINE_NS
    is_result = table["abstain_reason_min"].is_null().to_numpy()
    print("second  results %  overload %  late %  p50 ms  max ms")
    for second in np.unique(seconds):
        rows = seconds == second
        masks = (is_on_time & is_result, is_on_time & (reasons == "overload"), ~is_on_time)
        percentages = "".join(f"{100 * mask[rows].mean():10.0f}" for mask in masks)
        median_ms, max_ms = np.nanquantile(latencies_ns[rows], [0.5, 1]) / 1e6
        print(f"{second:6}{percentages}{median_ms:9.0f}{max_ms:8.0f}")
    rows = (seconds >= 1) & (seconds < OVERLOAD_S)
    print("steady" + "".join(f"{100 * mask[rows].mean():10.1f}" for mask in masks))
    intersections = table["intersection"].to_numpy()[rows]
    shares = np.bincount(intersections, masks[0][rows]) / np.bincount(intersections)
    print(f"results per intersection: {shares.min():.0%} to {shares.max():.0%}")
    print(f"late outcomes in the whole run: {masks[2].sum()}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--competitors", type=int, default=0, help="busy loops on the core")
    parser.add_argument("--stolen-share", type=float, default=0, help="of the core; needs root")
    parser.add_argument("--demand", type=float, help="as a multiple of capacity; needs root")
    parser.add_argument("--period-ms", type=float, default=4, help="of the last two options")
    parser.add_argument("--dead-node", action="store_true", help="kill node 0, confine only node 1")
    parser.add_argument("--streams", type=int, default=0, help="to add; confines only node 1")
    parser.add_argument("--readers", type=int, default=0, help="to add; confines only node 1")
    options, run_options = parser.parse_known_args()
    output_directory, cores = options.output_directory, sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    command = [sys.executable, "-m", "polefuse", "run", "--output", output_directory]
    settings = "site.intersections=75", "cluster.workers_per_node=1", f"duration_s={DURATION_S}"
    command += [f"--set={setting}" for setting in settings]
    with subprocess.Popen([*command, *run_options]) as process:
        while not (output_directory / "cluster.json").exists():
            if process.poll() is not None:
                sys.exit(process.returncode)
            time.sleep(0.1)
        nodes = json.loads((output_directory / "cluster.json").read_text())["nodes"]
        has_clients = options.streams or options.readers
        confined_nodes = nodes[1:2] if options.dead_node or has_clients else nodes
        set_server_cores(confined_nodes, cores[:1])
        time.sleep(BASELINE_S)
        demand = measure_cpu_share(confined_nodes, BASELINE_S)
        stolen_share = 1 - demand / options.demand if options.demand else options.stolen_share
        if options.dead_node:
            os.killpg(nodes[0]["pid"], signal.SIGKILL)
        shares = [stolen_share] + [1] * options.competitors
        with contextlib.ExitStack() as stack:
            if has_clients:
                script = Path(__file__).with_name("extra_clients.py")
                arguments = script, output_directory, OVERLOAD_S, options.streams, options.readers
                stack.enter_context(subprocess.Popen([sys.executable, *map(str, arguments)]))
            stack.enter_context(run_competitors(shares, cores[0], options.period_ms / 1000))
            start_ns, used_share = time.time_ns(), measure_cpu_share(confined_nodes, OVERLOAD_S)
        set_server_cores(confined_nodes, cores)
    print_timeline(output_directory / "records", start_ns)
    print(f"core share: {demand:.0%} before, {used_share:.0%} during, {stolen_share:.0%} stolen")


if __name__ == "__main__":
    main()
