"""Confines all servers of a real run to one core for a while, and prints each second's outcomes.

    python benchmarks/overload.py OUTPUT_DIRECTORY [--competitors COUNT] [--set KEY=VALUE]...

The default site fits on one core, so COUNT busy processes compete with the servers for it.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

from polefuse.constants import DEADLINE_NS, FRAMES_PER_SECOND

DURATION_S, OVERLOAD_START_S, OVERLOAD_S = 30, 5, 18


def set_server_cores(cluster, cores):
    groups = {node["pid"] for node in cluster["nodes"]}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(task.name)) in groups:
                os.sched_setaffinity(int(task.name), cores)


def read_worker_cpu_s(cluster):
    workers = [item for node in cluster["nodes"] for item in psutil.Process(node["pid"]).children()]
    return sum(worker.cpu_times().user + worker.cpu_times().system for worker in workers)


@contextlib.contextmanager
def run_competitors(count, core):
    script = (
        f"import os\nos.sched_setaffinity(0, [{core}])\nwhile os.getppid() == {os.getpid()}: pass"
    )
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            process = subprocess.Popen([sys.executable, "-c", script])
            stack.callback(stack.enter_context(process).kill)
        yield


def print_timeline(records_directory):
    keys = ["intersection", "frame"]
    deliveries = pq.read_table(records_directory / "deliveries").group_by(keys)
    first = deliveries.aggregate([("received_ns", "min"), ("abstain_reason", "min")])
    table = pq.read_table(records_directory / "frames").join(first, keys)
    frames, reasons = table["frame"].to_numpy(), table["abstain_reason_min"].to_numpy()
    latencies_ns = table["received_ns_min"].to_numpy() - table["capture_ns"].to_numpy()
    is_on_time = latencies_ns <= DEADLINE_NS
    is_result = table["abstain_reason_min"].is_null().to_numpy()
    print("second  results %  overload %  late %  p50 ms  max ms")
    for second in range(DURATION_S):
        rows = (frames - frames.min()) // FRAMES_PER_SECOND == second
        masks = (is_on_time & is_result, is_on_time & (reasons == "overload"), ~is_on_time)
        percentages = "".join(f"{100 * mask[rows].mean():10.0f}" for mask in masks)
        median_ms, max_ms = np.nanquantile(latencies_ns[rows], [0.5, 1]) / 1e6
        print(f"{second:6}{percentages}{median_ms:9.0f}{max_ms:8.0f}")
    seconds = (frames - frames.min()) // FRAMES_PER_SECOND
    rows = (seconds >= OVERLOAD_START_S) & (seconds < OVERLOAD_S)
    print("steady" + "".join(f"{100 * mask[rows].mean():10.1f}" for mask in masks))
    print("   all" + "".join(f"{100 * mask.mean():10.1f}" for mask in masks))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--competitors", type=int, default=2)
    options, run_options = parser.parse_known_args()
    output_directory, cores = options.output_directory, sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    command = [sys.executable, "-m", "polefuse", "run", "--output", output_directory]
    command += ["--set", "site.intersections=100", "--set", f"duration_s={DURATION_S}"]
    with subprocess.Popen([*command, *run_options]) as process:
        while not (output_directory / "cluster.json").exists():
            if process.poll() is not None:
                sys.exit(process.returncode)
            time.sleep(0.1)
        cluster = json.loads((output_directory / "cluster.json").read_text())
        time.sleep(OVERLOAD_START_S)
        set_server_cores(cluster, cores[:1])
        with run_competitors(options.competitors, cores[0]):
            start_cpu_s = read_worker_cpu_s(cluster)
            time.sleep(OVERLOAD_S)
            core_share = (read_worker_cpu_s(cluster) - start_cpu_s) / OVERLOAD_S
        set_server_cores(cluster, cores)
    print_timeline(output_directory / "records")
    print(f"the workers used {core_share:.0%} of the core")


if __name__ == "__main__":
    main()
