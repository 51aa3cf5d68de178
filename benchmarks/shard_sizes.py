"""Compares shard sizes on three nodes of one core each, with TLS: see journal/shards.md.

python -m benchmarks.shard_sizes INTERSECTIONS none|kill|slow [--sizes N...] [--set KEY=VALUE]...

The sizes play `field` at the same time, each on an equal part of the cores; allow eight for each.
`kill` ends a primary at 8 s for 8 s. `slow` takes 60% of one node's CPU time from 8 s on.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import psutil
import pyarrow.parquet as pq

from benchmarks.loopback_tls import build_environment
from benchmarks.server_cpu import read_cpu_s
from polefuse.constants import FRAMES_PER_SECOND

DURATION_S, FAULT_TIME_S = 28, 8
KILL_EVENT = f'{{kind="kill_node",at_s={FAULT_TIME_S + 0.037},duration_s=8,node="primary:1"}}'
SAMPLE_START_S, SAMPLE_END_S = 10, 26  # from the first result


def pin_nodes(cluster, cores):
    group_ids = [node["pid"] for node in cluster["nodes"]]
    for process in psutil.process_iter():
        with contextlib.suppress(OSError, ValueError, psutil.Error):
            core = cores[group_ids.index(os.getpgid(process.pid))]
            for thread in process.threads():
                os.sched_setaffinity(thread.id, {core})


def steal_cpu_time(group_id, duration_s):
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        for signal_number, max_slice_s in ((signal.SIGSTOP, 0.048), (signal.SIGCONT, 0.032)):
            os.killpg(group_id, signal_number)
            time.sleep(random.uniform(0, max_slice_s))


def follow_run(process, cluster_path, cores, fault):
    """Pin the nodes and apply `slow`. Return the cores that they used, unless there is a fault."""
    start_s, samples = None, []
    while process.poll() is None:
        if cluster_path.exists():
            cluster, start_s = json.loads(cluster_path.read_text()), start_s or time.monotonic()
            pin_nodes(cluster, cores)
            elapsed_s = time.monotonic() - start_s
            if fault == "slow" and elapsed_s > FAULT_TIME_S + 1:
                steal_cpu_time(cluster["nodes"][0]["pid"], DURATION_S - FAULT_TIME_S - 2)
                fault = "ended"
            if fault == "none" and SAMPLE_START_S < elapsed_s < SAMPLE_END_S:
                samples.append((time.monotonic(), read_cpu_s(cluster)))
        time.sleep(0.25)
    if len(samples) < 2:
        return float("nan")
    return (samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0])


def measure_size(options, size, cores):
    """Return the table row of one run."""
    os.sched_setaffinity(0, cores[3:])
    settings = [f"duration_s={DURATION_S}", f"site.intersections={options.intersection_count}"]
    settings += ["cluster.workers_per_node=1", f"cluster.sectors_per_shard={size}"]
    settings += ["generator=batched", *[f"events=[{KILL_EVENT}]"] * (options.fault == "kill")]
    with tempfile.TemporaryDirectory() as name:
        output = Path(name, "run")
        command = [sys.executable, "-m", "polefuse", "run", options.scenario, f"--output={output}"]
        command += [f"--set={setting}" for setting in (*settings, *options.settings)]
        environment, quiet = build_environment(Path(name)), subprocess.DEVNULL
        process = subprocess.Popen(command, env=environment, stdout=quiet, stderr=quiet)
        core_count = follow_run(process, output / "cluster.json", cores[:3], options.fault)
        if not (output / "report.json").exists():
            return f"| {size} | no report | | | | | {process.returncode} |"
        report, keys = json.loads((output / "report.json").read_text()), ["intersection", "frame"]
        filters = [("abstain_reason", "=", "overload")]
        abstains = pq.read_table(output / "records/deliveries", columns=keys, filters=filters)
    cells = (
        size,
        f"{1000 * core_count / (FRAMES_PER_SECOND * options.intersection_count):.3f}",
        "{p50:.0f}, {p99:.0f}, {max:.0f}".format(**report["latency_ms"]),
        report["deadline_miss_count"],
        len(abstains.group_by(keys).aggregate([])),
        f"{report['accuracy']:.1f}",
        process.returncode,
    )
    return f"| {' | '.join(map(str, cells))} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("intersection_count", type=int)
    parser.add_argument("fault", choices=["none", "kill", "slow"])
    parser.add_argument("--sizes", type=int, nargs="+", default=[1, 2, 3, 4])
    parser.add_argument("--scenario", default="field")
    parser.add_argument("--set", action="append", default=[], dest="settings")
    options = parser.parse_args()
    cores, count = sorted(os.sched_getaffinity(0)), len(options.sizes)
    parts = [cores[len(cores) * i // count : len(cores) * (i + 1) // count] for i in range(count)]
    print("| Size | ms per result | Latency p50, p99, max | Late | Shed | Accuracy | Exit status |")
    print("|---|---|---|---|---|---|---|")
    with ProcessPoolExecutor(count) as executor:
        for row in executor.map(partial(measure_size, options), options.sizes, parts):
            print(row)


if __name__ == "__main__":
    main()
