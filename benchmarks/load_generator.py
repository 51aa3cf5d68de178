"""Compares the load generators: their own CPU time, and the work that they give the servers.

python -m benchmarks.load_generator [SCENARIO] [--set KEY=VALUE]... [--repeats N]

Each round plays the generators at the same time, with TLS, since successive runs differ by up to
30% on a shared host. Each cell lists the rounds' values, per sector and frame.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pyarrow.parquet as pq

from benchmarks.loopback_tls import build_environment
from polefuse.constants import FRAMES_PER_SECOND

COMPONENTS = ("world", "poles", "radio", "subscribers", "recorder")
# cluster.json appears this long before the first recorded frame.
REMAINING_WARM_UP_S = 1
# The worlds are ahead of the run, and exit up to this long before its end.
WORLD_LEAD_S = 3


def sum_cpu_seconds(launcher: psutil.Process, children: list[psutil.Process]) -> Counter:
    totals = Counter(launcher=sum(launcher.cpu_times()[:2]))
    for process in children:
        totals[process.name().partition("-")[0]] += sum(process.cpu_times()[:2])
    return totals


def measure_cores(launcher: psutil.Popen, directory: Path) -> dict[str, float]:
    """Return each component's mean use of cores during the recorded frames."""
    while not (directory / "cluster.json").exists():
        if launcher.poll() is not None:
            sys.exit(launcher.returncode)
        time.sleep(0.05)
    duration_s = json.loads((directory / "resolved-scenario.json").read_text())["duration_s"]
    children = [child for child in launcher.children() if child.name().startswith(COMPONENTS)]
    time.sleep(REMAINING_WARM_UP_S)
    start, interval_s = sum_cpu_seconds(launcher, children), duration_s - WORLD_LEAD_S
    time.sleep(interval_s)
    cpu_s = sum_cpu_seconds(launcher, children) - start
    cores = {name: cpu_s[name] / interval_s for name in (*COMPONENTS, "launcher")}
    return cores | {"generator": sum(cores.values())}


def measure_run(arguments: list[str]) -> dict[str, float]:
    """Play one run, and return its figures by label."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [sys.executable, "-m", "polefuse", "run", "--output", name, *arguments]
        with psutil.Popen(
            command,
            env=build_environment(directory),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ) as launcher:
            cores = measure_cores(launcher, directory)
        report = json.loads((directory / "report.json").read_text())
        sector_count = len(json.loads((directory / "cluster.json").read_text())["sectors"])
        frames = pq.read_table(directory / "records/sector_frames")["frame"].to_numpy()
        is_recorded = [("frame", ">=", frames.min()), ("frame", "<=", frames.max())]
        uplink_count, downlink_count = (
            len(pq.read_table(directory / "records" / table, columns=[], filters=is_recorded))
            for table in ("uploads", "downlink")
        )
    totals = {
        "Server CPU, ms": report["server_cpu_ms_per_result"] * report["expected_count"],
        "Uplink bytes": report["uplink_bytes"]["sent"],
        "Uplink packets": uplink_count,
        "Downlink bytes": report["downlink_bytes"],
        "Downlink packets": downlink_count,
    }
    to_frame_ms = 1000 / FRAMES_PER_SECOND / sector_count
    return {
        **{f"CPU of {name}, ms": count * to_frame_ms for name, count in cores.items()},
        **{label: total / len(frames) for label, total in totals.items()},
        "Accuracy of the run": report["accuracy"],
        "Median latency, ms": report["latency_ms"]["p50"],
        "Lag at p99, ms": max(lag["p99"] for lag in report["generator_lag_ms"].values()),
        "Exit status": launcher.returncode,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--generators", nargs="+", default=["full", "batched"])
    options, arguments = parser.parse_known_args()
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in options.generators}
    for _ in range(options.repeats):
        with ThreadPoolExecutor(len(runs)) as executor:
            commands = ([*arguments, f"--set=generator={name}"] for name in runs)
            for results, run in zip(
                runs.values(), executor.map(measure_run, commands), strict=True
            ):
                results.append(run)
    print(f"| | {' | '.join(runs)} | Ratio of the means |\n|{'---|' * (len(runs) + 2)}")
    for label in results[0]:
        columns = [[run[label] for run in results] for results in runs.values()]
        cells = [
            ", ".join(f"{value:.5g}" if value > 999 else f"{value:.3g}" for value in item)
            for item in columns
        ]
        first, last = statistics.mean(columns[0]), statistics.mean(columns[-1])
        print(f"| {label} | {' | '.join(cells)} | {f'{last / first:.3f}' if first else ''} |")


if __name__ == "__main__":
    main()
