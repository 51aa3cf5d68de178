"""Confines all servers of a real run to one core for a while, and prints each second's outcomes.

python benchmarks/overload.py OUTPUT_DIRECTORY [--set KEY=VALUE]...
"""

import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from polefuse.constants import DEADLINE_NS, FRAMES_PER_SECOND

DURATION_S, OVERLOAD_START_S, OVERLOAD_S = 30, 5, 18


def set_server_cores(cluster, cores):
    groups = {node["pid"] for node in cluster["nodes"]}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(task.name)) in groups:
                os.sched_setaffinity(int(task.name), cores)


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
    output_directory, cores = Path(sys.argv[1]), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    command = [sys.executable, "-m", "polefuse", "run", "--output", output_directory]
    command += ["--set", "site.intersections=100", "--set", f"duration_s={DURATION_S}"]
    with subprocess.Popen([*command, *sys.argv[2:]]) as process:
        while not (output_directory / "cluster.json").exists():
            if process.poll() is not None:
                sys.exit(process.returncode)
            time.sleep(0.1)
        cluster = json.loads((output_directory / "cluster.json").read_text())
        time.sleep(OVERLOAD_START_S)
        set_server_cores(cluster, cores[:1])
        time.sleep(OVERLOAD_S)
        set_server_cores(cluster, cores)
    print_timeline(output_directory / "records")


if __name__ == "__main__":
    main()
