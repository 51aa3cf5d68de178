"""One radio sector's poles, radio and subscribers, connected to its shard in virtual time."""

from collections.abc import Callable

from polefuse.constants import SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.pole.encoder import EncoderOutput
from polefuse.replication.interface import Decision, Effects, ReadAnswer
from polefuse.simulation.pole_fleet import PoleFleet
from polefuse.simulation.radio.datagrams import LOST_NS, Datagram, pack_datagrams
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.recording.datagrams import DatagramRecorder
from polefuse.simulation.recording.expectations import advance_recorded_world, record_expectations
from polefuse.simulation.replay.world import World
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.peer_network import MAX_ONE_WAY_NS
from polefuse.simulation.virtual.replica_process import Datagrams, ReplicaProcess
from polefuse.simulation.virtual.shard_simulation import ShardSimulation
from polefuse.simulation.virtual.subscribers import VirtualSubscribers

_RECORD_INTERVAL_NS = SECOND_NS


class SectorSimulation:
    """The first radio sector of a shard creates its ShardSimulation, and the others are given it.

    report_decision, if set, gets each copy of a decision when a subscriber would.
    """

    def __init__(
        self,
        context: SectorContext,
        world: World,
        records: RecordBuffer,
        shard: ShardSimulation | None = None,
    ) -> None:
        self.context = context
        self.records = records
        self.report_decision: Callable[[Decision], None] | None = None
        self.shard = shard or ShardSimulation(context)
        self.scheduler = scheduler = self.shard.scheduler
        self.processes = self.shard.processes
        self._radio = SectorRadio(context.scenario, context.layout, context.start_ns)
        self._downlink_log: list[Datagram] = []
        self._uplink_log: list[Datagram] = []
        self._datagram_recorder = DatagramRecorder(context, records)
        self._subscribers = VirtualSubscribers(
            context, scheduler, records, self.processes, self.shard.outcome_cache
        )
        self._world, self._pole_count = world, context.layout.pole_count
        self._fleet = PoleFleet(context, scheduler, self._read_views, self._send_uplink)
        self._record_datagrams()
        self.shard.output_handlers.append(self._send_output)
        if shard is None:
            self.shard.apply_site()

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
        if self.shard.get_faults(node).drops_from_poles:
            delivered_ns = None
        self._uplink_log.append((row, node, now_ns, delivered_ns or LOST_NS, payload))
        if delivered_ns and (process := self.processes.get(node)):
            shard_row = self.context.first_pole_row + row
            self.scheduler.call_at(delivered_ns, process.receive_datagram, payload, shard_row)

    def _send_output(self, source: ReplicaProcess, effects: Effects, datagrams: Datagrams) -> None:
        now_ns, call_at = self.scheduler.now_ns, self.scheduler.call_at
        for payload, shard_row in datagrams:
            if not 0 <= (row := shard_row - self.context.first_pole_row) < self._pole_count:
                continue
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
