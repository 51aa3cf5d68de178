"""Loses a zone while another node's core is being stolen, and shows what that survivor spends.

    python -m benchmarks.slow_survivor [--stolen SHARE] [--period-ms MS] [--set KEY=VALUE]...

Three nodes with TLS get one core each, and the load generator gets the others. From STEAL_S, a
real-time process takes a share of node 1's core in random bursts, which needs root. Node 0 is
killed at LOSS_S. With --stages, the last table is the CPU time of both survivors after the loss.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.cpu_faults import (
    CLUSTER_FILE_LEAD_S,
    list_children,
    pin_nodes,
    print_timeline,
    read_cpu_s,
    read_nodes,
)
from benchmarks.loopback_tls import build_environment
from benchmarks.server_stages import STAGES, read_rates
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.simulation.real.cluster_directory import ClusterDirectory

STEAL_S, LOSS_S, SETTLING_S = 3, 8, 3
SLOW_NODE, HEALTHY_NODE = 1, 2
# Bursts and gaps are uniform from 0 to twice their mean. Linux throttles above 95% of a second.
COMPETITOR = """
import os, random, sys, time
core, share, period_s, parent = *map(float, sys.argv[1:]), os.getppid()
os.sched_setaffinity(0, [int(core)])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while os.getppid() == parent:
    end_s = time.monotonic() + random.uniform(0, 2 * share * period_s)
    while time.monotonic() < end_s:
        pass
    time.sleep(random.uniform(0, 2 * (1 - share) * period_s))
"""
TIMER_PROGRAM = """
import os, sys
if 'polefuse.simulation.real.faulty_node' in sys.orig_argv:
    from benchmarks.server_stages import install_timers
    os.register_at_fork(after_in_child=lambda: install_timers({directory!r}))
"""


def write_scenario(path, options):
    path.write_text(f"""
duration_s = {options.duration_s}
generator = "batched"
seed = {options.seed}
site.intersections = {options.intersections}
radio.loss = 0.15
subscribers.connections = "per_sector"
cluster = {{ workers_per_node = 1, zones = 3, zone_round_trip_ms = 10 }}
events = [{{ kind = "kill_zone", zone = 0, at_s = {LOSS_S} }}]
""")


def print_stages(directory, worker_pids, start_s, options):
    """worker_pids is by node."""
    columns = []
    for node in (SLOW_NODE, HEALTHY_NODE):
        (node_directory := directory / f"samples-{node}").mkdir()
        name = f"{worker_pids[node]}.jsonl"
        (directory / name).rename(node_directory / name)
        times_s = start_s + LOSS_S + SETTLING_S, start_s + options.duration_s
        rates = read_rates(node_directory, *times_s)
        result_rate = FRAMES_PER_SECOND * options.intersections
        columns.append({key: rates[key] / result_rate / 1e3 for key in rates if ":" not in key})
    print(f"{'µs per result':32}{'slow':>8}{'healthy':>8}")
    for stage in dict.fromkeys([*STAGES, *columns[1]]):
        print(f"{stage:32}" + "".join(f"{item.get(stage, 0):8.1f}" for item in columns))
    print(f"{'total':32}" + "".join(f"{sum(item.values()):8.1f}" for item in columns))


def observe_run(launcher, output_directory, cores, options):
    """Pin the nodes and steal. Return the first frame's time, CPU samples and the workers' IDs."""
    directory, cpu_samples = ClusterDirectory(output_directory), []
    while not (output_directory / "cluster.json").exists():
        if launcher.poll() is not None:
            sys.exit(f"polefuse run exited with {launcher.returncode}")
        pin_nodes(launcher, directory, cores)
        time.sleep(0.05)
    start_s, nodes = time.time() + CLUSTER_FILE_LEAD_S, read_nodes(output_directory)
    worker_pids = [
        max(list_children(node["pid"]), key=psutil.Process.num_threads).pid for node in nodes
    ]
    arguments = map(str, (cores[SLOW_NODE], options.stolen, options.period_ms / 1e3))
    competitor = None
    with contextlib.ExitStack() as stack:
        while time.time() < start_s + options.duration_s + 0.5:
            if competitor is None and time.time() >= start_s + STEAL_S:
                competitor = subprocess.Popen([sys.executable, "-Sc", COMPETITOR, *arguments])
                stack.callback(stack.enter_context(competitor).kill)
            cpu_samples.append([time.time(), *map(read_cpu_s, nodes)])
            time.sleep(0.2)
    return start_s, cpu_samples, worker_pids


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--intersections", type=int, default=200)
    parser.add_argument("--stolen", type=float, default=0.7, help="the share of the core")
    parser.add_argument("--period-ms", type=float, default=20, help="of a mean burst and gap")
    parser.add_argument("--duration-s", type=int, default=28)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--source", type=Path, help="a directory with another polefuse package")
    parser.add_argument("--stages", action="store_true", help="their timers add CPU time")
    options, run_options = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[3:])
    with tempfile.TemporaryDirectory() as name:
        directory, output_directory = Path(name), Path(name) / "run"
        write_scenario(scenario_path := directory / "scenario.toml", options)
        program = TIMER_PROGRAM.format(directory=name) * options.stages
        command = [sys.executable, "-P", "-m", "polefuse", "run", scenario_path]
        with psutil.Popen(
            [*command, "--output", output_directory, *run_options],
            env=build_environment(directory, options.source, program),
            stdout=subprocess.DEVNULL,
        ) as launcher:
            start_s, cpu_samples, pids = observe_run(launcher, output_directory, cores, options)
        print_timeline(output_directory / "records", cpu_samples)
        report = json.loads((output_directory / "report.json").read_text())
        print(f"accuracy {report['accuracy']:.1f}, exit status {launcher.returncode}")
        if options.stages:
            print_stages(directory, pids, start_s, options)


if __name__ == "__main__":
    main()
