"""Measures the CPU time of the load generator's processes during a real run.

python -m benchmarks.load_generator [SCENARIO] [--set KEY=VALUE]...
"""

import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

COMPONENTS = ("world", "poles", "radio", "subscribers", "recorder")
# cluster.json appears this long before the first recorded frame.
REMAINING_WARM_UP_S = 1


def sum_cpu_seconds(processes: list[psutil.Process]) -> Counter:
    totals: Counter = Counter()
    for process in processes:
        totals[process.name().partition("-")[0]] += sum(process.cpu_times()[:2])
    return totals


def measure_cores(launcher: psutil.Popen, directory: Path) -> dict[str, float]:
    """Return each component's mean use of cores per sector during the recorded frames."""
    while not (directory / "cluster.json").exists():
        if launcher.poll() is not None:
            sys.exit(launcher.returncode)
        time.sleep(0.05)
    sector_count = len(json.loads((directory / "cluster.json").read_text())["sectors"])
    duration_s = json.loads((directory / "resolved-scenario.json").read_text())["duration_s"]
    processes = [child for child in launcher.children() if child.name().startswith(COMPONENTS)]
    time.sleep(REMAINING_WARM_UP_S)
    # The world is ahead of the run, and exits up to 2 s before its end.
    interval_s = duration_s - 3
    start = sum_cpu_seconds(processes)
    time.sleep(interval_s)
    cpu_s = sum_cpu_seconds(processes) - start
    return {name: cpu_s[name] / interval_s / sector_count for name in COMPONENTS}


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "polefuse", "run", "--output", directory, *sys.argv[1:]]
        with psutil.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            cores = measure_cores(launcher, Path(directory))
        report = json.loads(Path(directory, "report.json").read_text())
    print("| Process | Cores per sector | Lag p99, max |\n|---|---|---|")
    for name, core_count in (cores | {"total": sum(cores.values())}).items():
        lag = report["generator_lag_ms"].get(name)
        lag_text = f"{lag['p99']:g}, {lag['max']:g} ms" if lag else ""
        print(f"| {name} | {core_count:.3f} | {lag_text} |")
    print(f"Deadline misses: {report['deadline_miss_count']}; latency: {report['latency_ms']}")
    print(f"Server CPU per result: {report['server_cpu_ms_per_result']:.3f} ms")


if __name__ == "__main__":
    main()
