"""One sector's poles, radio, replicas and subscribers, connected in virtual time."""

from collections import defaultdict
from collections.abc import Callable
from random import Random

from polefuse.constants import SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.pole.encoder import EncoderOutput
from polefuse.replication.interface import Decision, Effects, Permit, ReadAnswer
from polefuse.sector.settings import SectorSettings, build_sector_settings
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.memory_disk import DiskSnapshot
from polefuse.simulation.pole_fleet import PoleFleet
from polefuse.simulation.radio.datagrams import LOST_NS, Datagram, pack_datagrams
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.recording.datagrams import DatagramRecorder
from polefuse.simulation.recording.expectations import advance_recorded_world, record_expectations
from polefuse.simulation.replay.world import World
from polefuse.simulation.scenario import DiskState
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.disk import InterruptibleDisk
from polefuse.simulation.virtual.migration import SectorMigration
from polefuse.simulation.virtual.peer_network import MAX_ONE_WAY_NS, PeerNetwork
from polefuse.simulation.virtual.replica_process import Datagrams, ReplicaProcess
from polefuse.simulation.virtual.subscribers import VirtualSubscribers

# The nodes start this long before the poles.
_FOUNDING_NS = 2 * SECOND_NS
_RECORD_INTERVAL_NS = SECOND_NS
_HISTORY_ID = 1


class SectorSimulation:
    """Implements FaultTarget for one sector. processes holds the running replicas by node ID.

    report_decision, if set, gets each copy of a decision when a subscriber would.
    """

    def __init__(self, context: SectorContext, world: World, records: RecordBuffer) -> None:
        self.context = context
        self.records = records
        self.report_decision: Callable[[Decision], None] | None = None
        self.processes: dict[int, ReplicaProcess] = {}
        self.scheduler = scheduler = Scheduler(context.power_on_ns - _FOUNDING_NS)
        self._random = Random(f"nodes {context.scenario.seed} {context.sector.id}")
        self.migration = SectorMigration(context, scheduler, self.processes, self._apply_site)
        self._faults: dict[int, NodeFaults] = defaultdict(NodeFaults)
        self._disks: dict[int, InterruptibleDisk] = defaultdict(InterruptibleDisk)
        self._snapshots: dict[tuple[int, int], DiskSnapshot] = {}
        self._network = PeerNetwork(context, scheduler, self._random, self.processes, self._faults)
        self._radio = SectorRadio(context.scenario, context.layout, context.start_ns)
        self._downlink_log: list[Datagram] = []
        self._uplink_log: list[Datagram] = []
        self._datagram_recorder = DatagramRecorder(context, records)
        self._subscribers = VirtualSubscribers(context, scheduler, records, self.processes)
        self._world = world
        self._has_decision = False
        self._fleet = PoleFleet(context, scheduler, self._read_views, self._send_uplink)
        self._record_datagrams()
        self._apply_site()

    def run_until(self, end_ns: int) -> None:
        self.scheduler.run_until(end_ns)

    def finish_records(self, resolved_nodes: dict[int, int]) -> None:
        """Make the final reread and complete every table."""
        self._subscribers.reread_history()
        self._record_datagrams()
        record_expectations(self.records, self.context, resolved_nodes)

    def read_outcomes(self, frames: range) -> ReadAnswer | None:
        """Return a replica's answer for the first of frames, advancing the scheduler."""
        return self._subscribers.read_outcomes(frames)

    def rank_replicas(self) -> list[int]:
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

    def _apply_site(self) -> None:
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
            self.context,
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

    def _read_views(self) -> list[EncoderOutput]:
        return advance_recorded_world(self._world, self.context, self.records).list_views()

    def _record_datagrams(self) -> None:
        downlink, uplink = pack_datagrams(self._downlink_log), pack_datagrams(self._uplink_log)
        self._datagram_recorder.record_datagrams(downlink, uplink)
        self._downlink_log, self._uplink_log = [], []
        self.scheduler.call_at(self.scheduler.now_ns + _RECORD_INTERVAL_NS, self._record_datagrams)

    def _send_uplink(self, row: int, node: int, payload: bytes) -> None:
        now_ns = self.scheduler.now_ns
        delivered_ns = self._radio.send_uplink(now_ns, row, node, len(payload))
        if self._faults[node].drops_from_poles:
            delivered_ns = None
        self._uplink_log.append((row, node, now_ns, delivered_ns or LOST_NS, payload))
        if delivered_ns and (process := self.processes.get(node)):
            self.scheduler.call_at(delivered_ns, process.receive_datagram, payload, row)

    def _send_output(self, source: ReplicaProcess, effects: Effects, datagrams: Datagrams) -> None:
        now_ns, call_at = self.scheduler.now_ns, self.scheduler.call_at
        self._has_decision |= bool(effects.decisions)
        self._network.send_messages(source, effects.messages)
        for payload, row in datagrams:
            delivered_ns = self._radio.send_downlink(now_ns, row, source.node)
            if source.faults.drops_to_poles:
                delivered_ns = None
            self._downlink_log.append((row, source.node, now_ns, delivered_ns or LOST_NS, payload))
            if delivered_ns:
                call_at(delivered_ns, self._fleet.receive_datagram, row, payload)
        if not source.faults.drops_to_subscribers:
            for decision in effects.decisions:
                call_at(
                    now_ns + MAX_ONE_WAY_NS,
                    self._subscribers.receive_decision,
                    source.node,
                    decision,
                )
                if self.report_decision:
                    call_at(now_ns + MAX_ONE_WAY_NS, self.report_decision, decision)
            for answer in effects.read_answers:
                call_at(now_ns + MAX_ONE_WAY_NS, self._subscribers.receive_answer, answer)
