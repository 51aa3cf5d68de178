"""Plays a list of machine faults on three nodes in network namespaces. Needs root.

The exit status is that of `polefuse simulate load`, or 1 if a node exited by itself.
"""

import argparse
import csv
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple

import psutil

from audit.local_run import POLEFUSE, write_traces
from audit.namespace_network import NamespaceNetwork, get_address
from polefuse.config.site import DEFAULT_PORT
from polefuse.config.site_directory import write_site_directory
from polefuse.constants import REPLICA_COUNT, SECOND_NS
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.real.cluster_directory import ClusterDirectory
from polefuse.simulation.real.local_cluster import LocalCluster
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.real.watchdog import Watchdog
from polefuse.simulation.scenario import WARM_UP_NS, Scenario
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.simulated_site import build_simulated_site

NODES = range(REPLICA_COUNT)
LOAD_HOST = REPLICA_COUNT
# A node's traces end with its process, so they are fetched this long before these faults.
TRACE_LEAD_S = 3
STOPPING_KINDS = ("power_loss", "empty_disk", "restart")
STOP_TIMEOUT_S = 30
# A later start could overlap the recovery from the previous fault.
MAX_FAULT_LAG_S = 1


class Fault(NamedTuple):
    """One row of a fault list: see the docstring of audit."""

    at_s: float
    duration_s: float
    node: int
    kind: str
    value: str


def load_faults(path: Path) -> list[Fault]:
    _, *rows = csv.reader(path.read_text().splitlines())
    return [
        Fault(float(at_s), float(duration_s), int(node), kind, value)
        for at_s, duration_s, node, kind, value in rows
    ]


def list_partition_matches(node: int, value: str) -> list[str]:
    """Return the nftables expressions for the packets that a partition of node loses."""
    inbound, outbound = f"ip daddr {get_address(node)}", f"ip saddr {get_address(node)}"
    load = get_address(LOAD_HOST)
    return {
        "all": [inbound, outbound],
        "inbound": [inbound],
        "outbound": [outbound],
        "peers": [f"{inbound} ip saddr != {load}", f"{outbound} ip daddr != {load}"],
    }[value]


class NamespaceCluster(LocalCluster):
    """Writes the site of scenario, and runs each node on its own host and its node_cores."""

    def __init__(
        self,
        scenario: Scenario,
        directory: ClusterDirectory,
        watchdog: Watchdog,
        network: NamespaceNetwork,
        node_cores: list[list[int]],
    ) -> None:
        addresses = [(get_address(node), DEFAULT_PORT) for node in NODES]
        site = build_simulated_site(scenario, addresses).complete
        api = NodeApi(write_site_directory(directory.site_path, site))
        super().__init__(scenario, site, directory, api, watchdog)
        self._has_node_faults = True
        self._network, self._node_cores = network, node_cores

    def check_nodes(self) -> None:
        """Exit with status 1 if a node has exited by itself."""
        if failures := self.collect_exited_nodes():
            raise SystemExit("\n".join(failures))

    def play_fault(self, fault: Fault) -> None:
        """Apply fault now, and return when it has ended."""
        _, duration_s, node, kind, value = fault
        network = self._network
        match kind:
            case "power_loss" | "empty_disk":
                self.set_faults(node, NodeFaults(is_paused=True))
                network.remove_host(node)
                self.set_faults(node, NodeFaults(is_killed=True))
                self.alter_disk(node, "empty" if kind == "empty_disk" else "power_loss", 0)
                time.sleep(duration_s)
                network.add_host(node)
            case "restart":
                self._processes[node].send_signal(signal.SIGTERM)
                self._processes[node].wait(STOP_TIMEOUT_S)
                self.set_faults(node, NodeFaults(is_killed=True))
            case "partition":
                network.drop_packets(list_partition_matches(node, value), duration_s)
            case "flapping_partition":
                matches = list_partition_matches(node, value)
                for current_matches in (matches, [], matches):
                    network.drop_packets(current_matches, duration_s / 3)
            case "packet_loss":
                sample = f"numgen random mod 10000 < {round(100 * float(value))}"
                network.drop_packets([f"ip saddr {get_address(node)} {sample}"], duration_s)
            case "delay":
                network.delay_packets(node, float(value) / 1000, duration_s)
            case "pause" | "full_disk":
                faults = NodeFaults(is_paused=kind == "pause", is_disk_full=kind == "full_disk")
                self.set_faults(node, faults)
                time.sleep(duration_s)
            case "slow_disk":  # The sectors share the operations equally.
                delay_ns = round(len(self._site.sectors) * SECOND_NS / float(value))
                self.set_faults(node, NodeFaults(disk_delay_ns=delay_ns))
                time.sleep(duration_s)
            case "cpu_contention":
                self._run_busy_loops(self._node_cores[node], int(value), duration_s)
            case _:
                raise ValueError(f"unknown fault kind {kind!r}")
        self.set_faults(node, NodeFaults())

    def _run_busy_loops(self, cores: list[int], loop_count: int, duration_s: float) -> None:
        with ExitStack() as stack:
            for index in range(loop_count):
                process = subprocess.Popen(["sh", "-c", "while :; do :; done"], process_group=0)
                self._watchdog.register_group(process.pid)
                stack.callback(self._kill_process, process)
                os.sched_setaffinity(process.pid, [cores[index % len(cores)]])
            time.sleep(duration_s)

    def _start_node(self, node: int) -> None:
        own_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self._node_cores[node])
        try:
            with self._network.enter_host(node):
                super()._start_node(node)
        finally:
            os.sched_setaffinity(0, own_cores)


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(unix_time_s - time.time(), 0))


def play_faults(options: argparse.Namespace, node_cores: list[list[int]]) -> int:
    """Run the nodes, the load and the faults that end within the scenario; return the status."""
    scenario = load_scenario(options.scenario, options.set)
    faults = load_faults(options.faults)
    directory = ClusterDirectory(options.output.absolute())
    directory.path.mkdir(parents=True)
    network = NamespaceNetwork()
    for host in (*NODES, LOAD_HOST):
        network.add_host(host)
    with ExitStack() as stack:
        stack.enter_context(network.enter_host(LOAD_HOST))
        watchdog = stack.enter_context(closing(Watchdog()))
        cluster = NamespaceCluster(scenario, directory, watchdog, network, node_cores)
        stack.callback(cluster.close)
        cluster.start_nodes()
        cluster.bootstrap_site()
        start_s = int(time.time()) + options.start_delay_s
        command = [*POLEFUSE, "simulate", "load", options.scenario, f"--start-time={start_s}"]
        command += [f"--site={directory.site_path}", f"--output={directory.path / 'load'}"]
        command += [f"--set={override}" for override in options.set]
        load = stack.enter_context(subprocess.Popen(command, process_group=0))
        watchdog.register_group(load.pid)
        stack.callback(watchdog.unregister_group, load.pid)
        stack.callback(load.terminate)
        origin_s = start_s + WARM_UP_NS // SECOND_NS
        print(f"at_s counts from Unix time {origin_s}", flush=True)
        stops_s = [fault.at_s for fault in faults if fault.kind in STOPPING_KINDS]
        for at_s in {
            min(stop_s, scenario.duration_s) for stop_s in (*stops_s, scenario.duration_s)
        }:
            paths = directory.site_path, directory.path / f"traces-{at_s:03.0f}.jsonl"
            delay_s = origin_s + at_s - TRACE_LEAD_S - time.time()
            timer = threading.Timer(delay_s, write_traces, paths)
            timer.start()
            stack.callback(timer.cancel)
        for fault in faults:
            if fault.at_s + fault.duration_s > scenario.duration_s or load.poll() is not None:
                break
            sleep_until(origin_s + fault.at_s)
            cluster.check_nodes()
            if (lag_s := time.time() - origin_s - fault.at_s) > MAX_FAULT_LAG_S:
                raise SystemExit(f"the fault at {fault.at_s} s would start {lag_s:.1f} s late")
            usage = psutil.cpu_times_percent()
            print(
                f"{time.time() - origin_s:.3f} s: node {fault.node} {fault.kind} {fault.value}",
                f"(machine: {usage.idle:.0f}% idle, {usage.steal:.0f}% steal)",
                flush=True,
            )
            cluster.play_fault(fault)
        status = load.wait()
        cluster.check_nodes()
        return status


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m audit.machine_faults", description=__doc__)
    parser.add_argument("scenario", help="a file or a built-in name, without node faults")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    default_path = Path(__file__).with_name("machine-faults.csv")
    parser.add_argument("--faults", type=Path, default=default_path)
    parser.add_argument("--cores-per-node", type=int, default=2, help="0 shares all cores")
    parser.add_argument("--start-delay-s", type=int, default=30, help="for the load to start")
    options = parser.parse_args()
    cores, count = sorted(os.sched_getaffinity(0)), options.cores_per_node
    if not (load_cores := cores[len(NODES) * count :]):
        parser.error(f"--cores-per-node {count} leaves none of {len(cores)} cores for the load")
    os.sched_setaffinity(0, load_cores)
    node_cores = [cores[node * count : (node + 1) * count] or cores for node in NODES]
    return play_faults(options, node_cores)


if __name__ == "__main__":
    sys.exit(main())
