"""The process that runs the poles and the radios of several sectors."""

import time
from collections.abc import Mapping, Sequence

from polefuse.constants import SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.batched.fleet import BatchedFleet
from polefuse.simulation.batched.shared_world import TrackedViewRing
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.pole_link import BATCHES_PER_DELAY, compute_batch_interval_ns
from polefuse.simulation.real.radio_relay import DELIVERY_INTERVAL_NS, RadioRelay
from polefuse.simulation.real.recorder import RecorderQueue
from polefuse.simulation.recording.lag import LagRecorder
from polefuse.simulation.sector_context import SectorContext


class _SectorHost:
    """Advances the poles in steps of the radio's least delay, one step ahead of the clock.

    Whatever reaches a pole during a step has by then left its node. Whatever the pole sends is
    due at a node one further delay later, which leaves that much time to compute it.
    """

    def __init__(
        self,
        context: SectorContext,
        ring: TrackedViewRing,
        relay: RadioRelay,
        records: RecordBuffer,
    ) -> None:
        self._context, self._relay, self._loop = context, relay, relay.loop
        self._fleet = BatchedFleet(context, context.read_time_ns(), ring.read_views)
        self._step_ns = BATCHES_PER_DELAY * compute_batch_interval_ns(context.scenario)
        self._routed_nodes = {node.id for node in context.site.nodes}
        self._pole_lag = LagRecorder(context, records, "poles")
        self._radio_lag = LagRecorder(context, records, "radio")
        self._pole_time_ns = context.read_time_ns()  # to which the poles have advanced
        self._schedule_step()

    def run_due_work(self) -> int:
        """Return the time until more is due, in nanoseconds."""
        if (wait_ns := self._loop.get_next_time_ns() - self._context.read_time_ns()) > 0:
            return wait_ns
        lag_ns = self._loop.run_due_callbacks()
        self._radio_lag.record_lag(self._loop.now_ns, lag_ns)
        return self._loop.get_next_time_ns() - self._loop.now_ns

    def finish_records(self) -> None:
        self._relay.finish_log()
        self._pole_lag.flush()
        self._radio_lag.flush()

    def record_pole_lag(self) -> None:
        now_ns = self._context.read_time_ns()
        self._pole_lag.record_lag(now_ns, now_ns - self._pole_time_ns)

    def _schedule_step(self) -> None:
        layout, start_ns = self._context.layout, self._pole_time_ns
        capture_ns = layout.get_capture_ns(layout.get_frame(start_ns - 1) + 1)
        end_ns = min(start_ns + self._step_ns, capture_ns + 1)
        self._loop.call_at(end_ns - self._step_ns, self._run_step, end_ns)

    def _run_step(self, end_ns: int) -> None:
        if downlink := self._relay.receive_downlink():
            self._fleet.receive_datagrams(downlink)
        if uplink := self._fleet.take_datagrams(end_ns):
            for node in set(uplink.table["node"].tolist()) - self._routed_nodes:
                self._add_route(node)
            self._relay.send_uplink(uplink)
        self.record_pole_lag()
        self._pole_time_ns = end_ns
        if end_ns < self._context.end_ns:  # The world has no later frames.
            self._schedule_step()

    def _add_route(self, node: int) -> None:
        for row in range(self._context.layout.pole_count):
            if replica := self._fleet.find_replica(row, node):
                self._relay.add_node(node, replica.host, replica.port)
                self._routed_nodes.add(node)
                return


def run_batched_poles(
    contexts: Sequence[SectorContext],
    rings: Mapping[int, TrackedViewRing],
    fault_board: FaultBoard,
    queue: RecorderQueue,
    records: Mapping[int, RecordBuffer],
) -> None:
    """Run the sectors of contexts until the run ends. rings and records are by sector."""
    hosts = [
        _SectorHost(
            context,
            rings[context.sector.id],
            RadioRelay(context, fault_board, queue),
            records[context.sector.id],
        )
        for context in contexts
    ]
    while (remaining_ns := contexts[0].end_ns - contexts[0].read_time_ns()) > 0:
        start_ns = time.monotonic_ns()
        wait_ns = max(min([host.run_due_work() for host in hosts]), DELIVERY_INTERVAL_NS)
        wait_ns = min(wait_ns, remaining_ns)  # After the last step, no timer may be due for 1 s.
        time.sleep(max(start_ns + wait_ns - time.monotonic_ns(), 0) / SECOND_NS)
    # The run may have ended during a stall of this process. Writing the records afterwards is none.
    for host in hosts:
        host.record_pole_lag()
    for host in hosts:
        host.finish_records()
