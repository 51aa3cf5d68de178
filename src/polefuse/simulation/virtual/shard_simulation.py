"""One shard's replicas, with their disks, network and faults, in virtual time."""

from collections import defaultdict
from random import Random

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import Effects, Permit
from polefuse.sector.settings import SectorSettings, build_sector_settings
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.memory_disk import DiskSnapshot
from polefuse.simulation.scenario import DiskState
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.disk import InterruptibleDisk
from polefuse.simulation.virtual.migration import SectorMigration
from polefuse.simulation.virtual.peer_network import PeerNetwork
from polefuse.simulation.virtual.replica_process import Datagrams, OutputHandler, ReplicaProcess
from polefuse.simulation.virtual.subscribers import OutcomeCache

# The nodes start this long before the poles.
_FOUNDING_NS = 2 * SECOND_NS
_HISTORY_ID = 1


class ShardSimulation:
    """Implements FaultTarget for the shard of context.

    Attributes:
        processes: The running replicas by node ID.
        output_handlers: One for each radio sector. Each gets all that the replicas send.
    """

    def __init__(self, context: SectorContext) -> None:
        self._context = context
        self.processes: dict[int, ReplicaProcess] = {}
        self.output_handlers: list[OutputHandler] = []
        self.outcome_cache = OutcomeCache()
        self.scheduler = scheduler = Scheduler(context.power_on_ns - _FOUNDING_NS)
        self._random = Random(f"nodes {context.scenario.seed} {context.sector.id}")
        self.migration = SectorMigration(context, scheduler, self.processes, self.apply_site)
        self._faults: dict[int, NodeFaults] = defaultdict(NodeFaults)
        self._disks: dict[int, InterruptibleDisk] = defaultdict(InterruptibleDisk)
        self._snapshots: dict[tuple[int, int], DiskSnapshot] = {}
        self._network = PeerNetwork(context, scheduler, self._random, self.processes, self._faults)
        self._has_decision = False

    def get_faults(self, node: int) -> NodeFaults:
        return self._faults[node]

    def rank_replicas(self, sector: int = 0) -> list[int]:
        members = self.migration.list_members()
        for node in members:
            process = self.processes.get(node)
            owner = process.replica.owner_node if process else None
            if owner is not None and not self._faults[node].is_isolated:
                return sorted(members, key=owner.__ne__)
        return sorted(members, key=lambda node: node not in self.processes)

    def set_faults(self, node: int, faults: NodeFaults) -> None:
        self._faults[node] = faults
        self._disks[node].is_full = faults.is_disk_full
        if node in self.processes:
            self.processes[node].set_faults(faults)
            if faults.is_killed:
                del self.processes[node]
        elif node in self.migration.list_hosts() and not faults.is_killed:
            self._start_replica(node)

    def snapshot_disks(self, event_index: int) -> None:
        for node, disk in self._disks.items():
            self._snapshots[event_index, node] = disk.take_snapshot()

    def alter_disk(self, node: int, state: DiskState, event_index: int) -> None:
        disk = self._disks[node]
        if state == "power_loss":
            disk.lose_power(self._random)
        elif state == "corrupted":
            for name in disk.list_files(""):
                disk.corrupt_byte(self._random, name)
        elif state in ("stale", "empty"):
            disk.restore_snapshot(self._snapshots.get((event_index, node), {}))

    def apply_site(self) -> None:
        """Start, stop and reconfigure replicas according to migration.site."""
        hosts = self.migration.list_hosts()
        for node in self.processes.keys() - hosts:
            self.processes.pop(node).set_faults(NodeFaults(is_killed=True))
        for node in hosts:
            if process := self.processes.get(node):
                process.set_target(self._build_settings())
            elif not self._faults[node].is_killed:
                self._start_replica(node)

    def _build_settings(self) -> SectorSettings:
        return build_sector_settings(self.migration.site, self.migration.site.sectors[0])

    def _start_replica(self, node: int) -> None:
        self.processes[node] = ReplicaProcess(
            node,
            self._context,
            self._build_settings(),
            self.scheduler,
            self._disks[node],
            self._faults[node],
            self._random,
            self._send_output,
        )
        if not self._has_decision:  # As `polefuse site bootstrap` does.
            process = self.processes[node]
            process.submit_input(process.replica.apply_permit, Permit(_HISTORY_ID))

    def _send_output(self, source: ReplicaProcess, effects: Effects, datagrams: Datagrams) -> None:
        self._has_decision |= bool(effects.decisions)
        self._network.send_messages(source, effects.messages)
        for handle_output in self.output_handlers:
            handle_output(source, effects, datagrams)
