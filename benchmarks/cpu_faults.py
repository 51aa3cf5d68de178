"""Takes CPU time from real nodes that have one core each, and prints each second's outcomes.

    python -m benchmarks.cpu_faults OUTPUT_DIRECTORY [OPTION]... [--set KEY=VALUE]...

The nodes get the first three cores of the affinity mask, and the load generator the others. Times
count from the first recorded frame, as in a scenario's events. NODES is a string such as 012.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.overload import run_competitors, set_server_cores
from polefuse.constants import DEADLINE_NS, SECOND_NS
from polefuse.simulation.real.cluster_directory import ClusterDirectory

SETTINGS = "generator=batched", "cluster.workers_per_node=1", "duration_s=24"
CLUSTER_FILE_LEAD_S = 1  # cluster.json appears this long before the first recorded frame
MEAN_SLICE_PERIOD_S = 0.04


def read_nodes(output_directory):
    return json.loads((output_directory / "cluster.json").read_text())["nodes"]


def list_children(pid):
    """Unlike Process.children, this does not read every process of the machine."""
    text = Path(f"/proc/{pid}/task/{pid}/children").read_text()
    return [psutil.Process(int(item)) for item in text.split()]


def pin_nodes(launcher, directory, cores):
    """A node is a child of launcher whose standard error is that node's log."""
    log_paths = [directory.get_log_path(index) for index in range(3)]
    children = []
    with contextlib.suppress(OSError, psutil.Error):
        children = list_children(launcher.pid)
    for child in children:
        with contextlib.suppress(OSError, ValueError, psutil.Error):
            core = cores[log_paths.index(Path(f"/proc/{child.pid}/fd/2").readlink())]
            if child.cpu_affinity() != [core]:
                set_server_cores([{"pid": child.pid}], [core])


def read_cpu_s(node):
    with contextlib.suppress(OSError, psutil.Error):
        workers = list_children(node["pid"])
        return sum(sum(worker.cpu_times()[:2]) for worker in workers) or np.nan
    return np.nan


def steal_cpu_time(_node, core, duration_s, share):
    with run_competitors([share], core, period_s=0.004):
        time.sleep(duration_s)


def pause_node(node, _core, duration_s):
    os.killpg(node["pid"], signal.SIGSTOP)
    time.sleep(duration_s)
    os.killpg(node["pid"], signal.SIGCONT)


def pause_repeatedly(node, core, duration_s, share):
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        pause_node(node, core, random.uniform(0, 2 * share * MEAN_SLICE_PERIOD_S))
        time.sleep(random.uniform(0, 2 * (1 - share) * MEAN_SLICE_PERIOD_S))


FAULTS = {
    "steal": (steal_cpu_time, "NODES:AT_S:DURATION_S:SHARE of every 4 ms; needs root"),
    "stutter": (pause_repeatedly, "NODES:AT_S:DURATION_S:SHARE, in random pauses"),
    "pause": (pause_node, "NODES:AT_S:DURATION_S"),
}


def start_faults(options, cores, start_s):
    def inject_fault(function, index, *arguments):
        function(read_nodes(options.output_directory)[index], cores[index], *arguments)

    for name, (function, _) in FAULTS.items():
        for indices, *numbers in (text.split(":") for text in getattr(options, name)):
            at_s, *arguments = map(float, numbers)
            for index in map(int, indices):
                delay_s = start_s + at_s - time.time()
                threading.Timer(delay_s, inject_fault, (function, index, *arguments)).start()


def print_timeline(records_directory, cpu_samples):
    keys = ["intersection", "frame"]
    deliveries = pq.read_table(
        records_directory / "deliveries", columns=[*keys, "received_ns", "abstain_reason"]
    )
    first = deliveries.group_by(keys).aggregate([("received_ns", "min"), ("abstain_reason", "min")])
    table = pq.read_table(records_directory / "frames").join(first, keys)
    captures_ns = table["capture_ns"].to_numpy()
    seconds = (captures_ns - captures_ns.min()) // SECOND_NS
    latencies_ns = table["received_ns_min"].to_numpy() - captures_ns
    is_on_time = latencies_ns <= DEADLINE_NS
    is_result = table["abstain_reason_min"].is_null().to_numpy()
    is_overload = table["abstain_reason_min"].to_numpy() == "overload"
    masks = [is_on_time & mask for mask in (is_result, is_overload, ~(is_result | is_overload))]
    masks.append(~is_on_time)
    lags = pq.read_table(records_directory / "generator_lag")
    lag_seconds = (lags["frame"].to_numpy() - table["frame"].to_numpy().min()) // 10
    times_s, *cpu_s = np.array(cpu_samples).T
    print("second  results  overload  other  late  p50 ms  max ms  lag ms  share  CPU per node")
    for second in np.unique(seconds):
        rows = seconds == second
        counts = "".join(f"{mask[rows].sum():8}" for mask in masks)
        median_ms, max_ms = np.nanquantile(latencies_ns[rows], [0.5, 1]) / 1e6
        lag_ms = lags["lag_ns"].to_numpy()[lag_seconds == second].max(initial=0) / 1e6
        edges_s = captures_ns.min() / SECOND_NS + second + np.arange(2)
        usage = " ".join(f"{np.diff(np.interp(edges_s, times_s, item))[0]:4.2f}" for item in cpu_s)
        share = masks[0][rows].mean()
        print(f"{second:6}{counts}{median_ms:8.0f}{max_ms:8.0f}{lag_ms:8.0f}{share:7.2f}  {usage}")
    intersections = table["intersection"].to_numpy()
    shares = np.bincount(intersections, masks[0]) / np.bincount(intersections)
    print(" total" + "".join(f"{mask.sum():8}" for mask in masks))
    print(f"results per intersection: {shares.min():.0%} to {shares.max():.0%}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--python", default=sys.executable, help="of the version to measure")
    for name, (_, description) in FAULTS.items():
        parser.add_argument(f"--{name}", action="append", default=[], help=description)
    options, run_options = parser.parse_known_args()
    output_directory, cores = options.output_directory, sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[3:])
    command = [options.python, "-P", "-m", "polefuse", "run", "field", "--output", output_directory]
    command += [f"--set={setting}" for setting in SETTINGS]
    cpu_samples, directory = [], ClusterDirectory(output_directory.absolute())
    with psutil.Popen([*command, *run_options], stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            pin_nodes(process, directory, cores)
            if (output_directory / "cluster.json").exists():
                if not cpu_samples:
                    start_faults(options, cores, time.time() + CLUSTER_FILE_LEAD_S)
                cpu_samples.append([time.time(), *map(read_cpu_s, read_nodes(output_directory))])
            time.sleep(0.2 if cpu_samples else 0.05)
    print_timeline(output_directory / "records", cpu_samples)


if __name__ == "__main__":
    main()
