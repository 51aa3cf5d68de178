"""The node processes of a run on one machine."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import psutil

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.histories import bootstrap_site
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.node_api.status import NodeStatus
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.faults import NodeFaults, list_node_faults
from polefuse.simulation.links import compute_link_state, list_link_events
from polefuse.simulation.real.cluster_directory import ClusterDirectory
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.faulty_disk import (
    DirectorySnapshot,
    corrupt_files,
    drop_unsynced_bytes,
)
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.real.server_usage import UsageMeter
from polefuse.simulation.real.watchdog import Watchdog, signal_group
from polefuse.simulation.scenario import DiskState, KillNode, Scenario, SiteEvent
from polefuse.simulation.site_history import find_sector

# Each costs 200 MB. Further ones start during the run, and take seconds of CPU time from it.
_MAX_SPARE_PROCESSES = 8
_READY_TIMEOUT_S = 180
_READY_POLL_INTERVAL_S = 0.1
_GROUP_EXIT_TIMEOUT_S = 10
_GROUP_POLL_INTERVAL_S = 0.01

_Process = subprocess.Popen[bytes]


def _wait_for_group_exit(group_id: int) -> None:
    """Wait for the processes of a killed group, which can outlive its leader."""
    deadline_s = time.monotonic() + _GROUP_EXIT_TIMEOUT_S
    for process in psutil.process_iter():
        with contextlib.suppress(OSError, psutil.Error):
            while (
                os.getpgid(process.pid) == group_id
                and process.status() != psutil.STATUS_ZOMBIE
                and time.monotonic() < deadline_s
            ):
                time.sleep(_GROUP_POLL_INTERVAL_S)


class LocalCluster:
    """Starts each node as the leader of a process group, and implements FaultTarget.

    A node is `polefuse serve`, or faulty_node if the scenario has node or link faults.
    """

    def __init__(
        self,
        scenario: Scenario,
        site: Site,
        directory: ClusterDirectory,
        api: NodeApi,
        watchdog: Watchdog,
    ) -> None:
        directory.fault_board_path.parent.mkdir(parents=True, exist_ok=True)
        self.fault_board = FaultBoard(directory.fault_board_path)
        self.process_ids: dict[int, int] = {}  # by node: its latest process, even if it has ended
        self._site = site
        self._directory = directory
        self._api = api
        self._watchdog = watchdog
        self._random = Random(scenario.seed)
        self._scenario = scenario
        self._has_link_faults = bool(
            list_link_events(scenario) or scenario.cluster.zone_round_trip_ms
        )
        self._has_node_faults = bool(list_node_faults(scenario)) or self._has_link_faults
        self._is_changing = any(isinstance(event, SiteEvent) for event in scenario.events)
        self._pending_restart_count = sum(
            isinstance(event, KillNode) and event.duration_s is not None
            for event in scenario.events
        )
        self._processes: dict[int, _Process] = {}
        self._killed_processes: dict[int, _Process] = {}  # by node, until they are reaped
        self._spare_processes: list[_Process] = []
        self._snapshots: dict[tuple[int, int], DirectorySnapshot] = {}

    def update_links(self, offset_ns: int) -> None:
        """Publish the state of every link offset_ns after the start of warm-up."""
        faults = {node.id: self.fault_board.get_faults(node.id) for node in self._site.nodes}
        for source, destination in (
            itertools.permutations(faults, 2) if self._has_link_faults else ()
        ):
            link = compute_link_state(self._scenario, source, destination, offset_ns, faults)
            self.fault_board.set_link(source, destination, link)

    def start_nodes(self) -> None:
        self.update_links(-1)
        for node in self._site.nodes:
            self._start_node(node.id)
        self._start_spare_processes()

    def bootstrap_site(self) -> None:
        """Start the site's history once all nodes answer, and wait until all are ready."""
        self._wait_for_nodes(lambda _: True)
        try:
            bootstrap_site(SiteDirectory(self._directory.site_path), _READY_TIMEOUT_S)
        except ClusterError as error:
            raise InvalidRunError(str(error)) from None
        self._wait_for_nodes(lambda status: status.is_ready)

    def _wait_for_nodes(self, is_expected: Callable[[NodeStatus], bool]) -> None:
        deadline_s = time.monotonic() + _READY_TIMEOUT_S
        for node in self._site.nodes:
            while not (
                (status := self._api.fetch_status(node.get_api_url())) and is_expected(status)
            ):
                if failures := self.collect_exited_nodes():
                    raise InvalidRunError(failures[0])
                if time.monotonic() > deadline_s:
                    raise InvalidRunError(f"node {node.id} is not ready after {_READY_TIMEOUT_S} s")
                time.sleep(_READY_POLL_INTERVAL_S)

    def sample_usage(self, meter: UsageMeter) -> None:
        for node, process in self._processes.items():
            meter.sample_process_group(node, process.pid)

    def collect_exited_nodes(self) -> list[str]:
        """Reap the nodes that exited without a kill_node event, and describe each exit."""
        descriptions = []
        for node, process in list(self._processes.items()):
            if process.poll() is not None:
                self._kill_process(self._processes.pop(node))
                description = f"node {node} exited with status {process.returncode}"
                log_lines = self._directory.get_log_path(node).read_text().splitlines()
                causes = log_lines[-1:] if process.returncode > 0 else []
                descriptions.append(": ".join([description, *causes]))
        return descriptions

    def close(self) -> None:
        for process in [
            *self._processes.values(),
            *self._killed_processes.values(),
            *self._spare_processes,
        ]:
            self._kill_process(process)

    def rank_replicas(self, sector: int) -> list[int]:
        site = SiteDirectory(self._directory.site_path).load_site() if self._is_changing else None
        placed_sector = (site and find_sector(site, sector)) or self._site.get_sector(sector)
        nodes = [replica.node for replica in placed_sector.replicas]
        for node, url in zip(nodes, self._site.get_replica_urls(placed_sector), strict=True):
            if self.fault_board.get_faults(node).is_isolated:
                continue
            status = self._api.fetch_status(url)
            for item in status.sectors if status else ():
                if (
                    item.id == placed_sector.shard_id
                    and (owner := item.replication.owner_node) is not None
                ):
                    return sorted(nodes, key=owner.__ne__)
        return sorted(nodes, key=lambda node: node not in self._processes)

    def set_faults(self, node: int, faults: NodeFaults) -> None:
        previous_faults = self.fault_board.get_faults(node)
        self.fault_board.set_faults(node, faults)
        if faults.is_killed and node in self._processes:
            # Waiting for the exit would delay the kills that are due at the same time.
            self._killed_processes[node] = process = self._processes.pop(node)
            signal_group(process.pid, signal.SIGKILL)
        if previous_faults.is_killed and not faults.is_killed:
            self._reap_killed_node(node)
            self._start_node(node)
            self._pending_restart_count -= 1
            self._start_spare_processes()
        if node in self._processes and (faults.is_paused or previous_faults.is_paused):
            signal_number = signal.SIGSTOP if faults.is_paused else signal.SIGCONT
            signal_group(self._processes[node].pid, signal_number)

    def snapshot_disks(self, event_index: int) -> None:
        for node in self._site.nodes:
            self._snapshots[event_index, node.id] = DirectorySnapshot(
                self._directory.get_data_path(node.id),
                self._directory.get_snapshot_path(event_index, node.id),
            )

    def alter_disk(self, node: int, disk: DiskState, event_index: int) -> None:
        self._reap_killed_node(node)
        data_path = self._directory.get_data_path(node)
        if disk == "power_loss":
            drop_unsynced_bytes(data_path, self._random)
        elif disk == "corrupted":
            corrupt_files(data_path, self._random)
        elif disk == "stale":
            self._snapshots[event_index, node].restore_files()
        elif disk == "empty":
            shutil.rmtree(data_path, ignore_errors=True)

    def _reap_killed_node(self, node: int) -> None:
        if process := self._killed_processes.pop(node, None):
            self._kill_process(process)

    def _start_node(self, node: int) -> None:
        if self._has_node_faults:
            process = self._spare_processes.pop(0) if self._spare_processes else self._spawn_spare()
            assert process.stdin is not None
            with contextlib.suppress(BrokenPipeError):
                process.stdin.write(b"%d\n" % node)
        else:
            site_path, data_path = self._directory.site_path, self._directory.get_data_path(node)
            options = [f"--site={site_path}", f"--node={node}", f"--data={data_path}"]
            log_path = self._directory.get_log_path(node)
            process = self._spawn_module(["polefuse", "serve", *options], log_path)
        self._directory.get_log_path(node).touch()
        self._processes[node], self.process_ids[node] = process, process.pid

    def _start_spare_processes(self) -> None:
        while len(self._spare_processes) < min(self._pending_restart_count, _MAX_SPARE_PROCESSES):
            self._spare_processes.append(self._spawn_spare())

    def _spawn_spare(self) -> _Process:
        arguments = ["polefuse.simulation.real.faulty_node", str(self._directory.path)]
        return self._spawn_module(arguments, None)

    def _spawn_module(self, arguments: list[str], log_path: Path | None) -> _Process:
        with log_path.open("ab") if log_path else contextlib.nullcontext() as log:
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=log,
                bufsize=0,
                # Not a new session: Linux would give each session an equal share of the CPU.
                process_group=0,
            )
        self._watchdog.register_group(process.pid)
        return process

    def _kill_process(self, process: _Process) -> None:
        signal_group(process.pid, signal.SIGKILL)
        self._watchdog.unregister_group(process.pid)
        process.communicate()
        _wait_for_group_exit(process.pid)
