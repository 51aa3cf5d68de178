"""Compares the servers' CPU time per result with that of earlier revisions, with TLS.

python -m benchmarks.server_cpu BASELINE... [--repeats N] [--set KEY=VALUE]...

A baseline is a Git revision, or a directory that contains the polefuse package. Successive runs
differ by up to 30% on a shared host, so each round plays all versions at the same time, on the
same cores. Allow two cores for each. The exit status is 1 if the working tree takes over 5% more
than the first baseline in the median round, and 3 if a run fails. All versions share one stream
per sector and replica, unless --set subscribers.connections=per_intersection is given.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.loopback_tls import build_environment
from polefuse.constants import FRAMES_PER_SECOND

REPOSITORY = Path(__file__).parents[1]
PYTHON_VARIABLE = "BENCHMARK_PYTHON"
MAX_RATIO = 1.05  # half of the regression that it must show
# The sample starts this long after the last cluster serves, and the first ends this much later.
SETTLING_S, MARGIN_S = 4, 4
# Older revisions have another default for the streams.
SETTINGS = (
    "site.intersections=100",
    "cluster.workers_per_node=1",
    "subscribers.connections=per_sector",
)


def locate_source(baseline: str, directory: Path) -> Path:
    if Path(baseline, "polefuse").is_dir():
        return Path(baseline).absolute()
    command = ["git", "archive", baseline, "src"]
    archive = subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory / "src"


def start_run(environment: dict, settings: list[str], *options: object) -> subprocess.Popen:
    python = environment.get(PYTHON_VARIABLE, sys.executable)
    command = [python, "-m", "polefuse", "run", "bolinas", *map(str, options)]
    command += [f"--set={setting}" for setting in settings]
    output = subprocess.DEVNULL
    return subprocess.Popen(command, env=environment, stdout=output, stderr=output)


def read_cpu_s(cluster: dict) -> float:
    """Return the CPU time so far of all processes of the cluster's nodes."""
    group_ids, total_s = {node["pid"] for node in cluster["nodes"]}, 0.0
    for process_id in psutil.pids():
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
            if os.getpgid(process_id) in group_ids:
                total_s += sum(psutil.Process(process_id).cpu_times()[:2])
    return total_s


def measure_round(environments: list[dict], settings: list[str], sample_s: float) -> list[dict]:
    """Return the report of each version, with cpu_ms for the interval that they have in common."""
    with contextlib.ExitStack() as stack:
        paths = [Path(stack.enter_context(tempfile.TemporaryDirectory())) for _ in environments]
        runs = []
        for environment, path in zip(environments, paths, strict=True):
            runs.append(stack.enter_context(start_run(environment, settings, "--output", path)))
            stack.callback(runs[-1].terminate)
        while not all((path / "cluster.json").exists() for path in paths):
            if any(run.poll() is not None for run in runs):
                sys.exit(3)
            time.sleep(0.1)
        clusters = [json.loads((path / "cluster.json").read_text()) for path in paths]
        time.sleep(SETTLING_S)
        start_s, start_cpu_s = time.monotonic(), list(map(read_cpu_s, clusters))
        time.sleep(sample_s)
        end_s, end_cpu_s = time.monotonic(), list(map(read_cpu_s, clusters))
        if not all(0 < start < end for start, end in zip(start_cpu_s, end_cpu_s, strict=True)):
            sys.exit(3)  # a run has ended too early
        reports = []
        for run, path, start, end in zip(runs, paths, start_cpu_s, end_cpu_s, strict=True):
            status, report = run.wait(), json.loads((path / "report.json").read_text())
            result_count = (end_s - start_s) * FRAMES_PER_SECOND * report["intersection_count"]
            reports.append(
                report | {"cpu_ms": 1000 * (end - start) / result_count, "status": status}
            )
        return reports


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baselines", nargs="+", metavar="BASELINE")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sample-s", type=float, default=15)
    parser.add_argument("--set", action="append", default=[], dest="settings")
    parser.add_argument("--python", default=sys.executable, help="for the working tree")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        names, environments = [*options.baselines, str(REPOSITORY / "src")], []
        has_batched = True
        for name in names:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            source = locate_source(name, directory)
            has_batched &= (source / "polefuse/simulation/batched").is_dir()
            environments.append(build_environment(directory, source))
        environments[-1][PYTHON_VARIABLE] = options.python
        duration_s = SETTLING_S + options.sample_s + MARGIN_S
        settings = [*SETTINGS, *["generator=batched"] * has_batched, *options.settings]
        # This compiles the kernels, which would delay the start of one version.
        compilation = ["--clock=virtual", "--set=site.intersections=1", "--set=duration_s=0.1"]
        for environment in environments:
            with tempfile.TemporaryDirectory() as output:
                start_run(
                    environment,
                    settings[len(SETTINGS) :][:has_batched],
                    *compilation,
                    "--output",
                    output,
                ).wait()
        settings.append(f"duration_s={duration_s}")
        rounds = [
            measure_round(environments, settings, options.sample_s) for _ in range(options.repeats)
        ]
    print(
        "| Version | ms per result | Ratio to the first | Latency p50, max | Late | Exit status |"
    )
    print("|---|---|---|---|---|---|")
    for index, name in enumerate([*options.baselines, "working tree"]):
        reports = [item[index] for item in rounds]
        ratios = [item[index]["cpu_ms"] / item[0]["cpu_ms"] for item in rounds]
        columns = (
            [f"{report['cpu_ms']:.3f}" for report in reports],
            [f"{ratio:.3f}" for ratio in ratios],
            ["{p50:.0f} and {max:.0f}".format(**report["latency_ms"]) for report in reports],
            [str(report["deadline_miss_count"]) for report in reports],
            [str(report["status"]) for report in reports],
        )
        print(f"| {name} | {' | '.join(map(', '.join, columns))} |")
    if any(report["status"] for item in rounds for report in item):
        return 3
    return int(statistics.median(ratios) > MAX_RATIO)


if __name__ == "__main__":
    sys.exit(main())
