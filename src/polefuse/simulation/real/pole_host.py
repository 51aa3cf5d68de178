"""The process that runs one sector's pole agents, each with its own key."""

import msgspec

from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.pole_fleet import PoleFleet
from polefuse.simulation.real.event_loop import sleep_until_due
from polefuse.simulation.real.pole_link import (
    ADDRESS_ROW,
    PoleLink,
    TimedDatagram,
    compute_batch_interval_ns,
)
from polefuse.simulation.real.view_ring import ViewRing
from polefuse.simulation.recording.lag import LagRecorder
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.sector_context import SectorContext

# A reply reaches a node two radio delays after the node sent, so an idle host may sleep longer.
_MAX_IDLE_INTERVALS = 3


def run_pole_host(
    context: SectorContext, ring: ViewRing, link: PoleLink, records: RecordBuffer
) -> None:
    """Run the poles until the run ends.

    Real poles do not wait for each other, so each agent sees the scheduled time of its event. That
    time trails the wall clock, and the difference at captures and sends is recorded as lag.
    """
    scheduler = Scheduler(context.read_time_ns())
    uplink: list[TimedDatagram] = []
    initial_node_ids = {node.id for node in context.site.nodes}

    def send_uplink(row: int, node: int, payload: bytes) -> None:
        if node not in initial_node_ids and (replica := fleet.find_replica(row, node)):
            uplink.append((ADDRESS_ROW, node, scheduler.now_ns, msgspec.msgpack.encode(replica)))
        uplink.append((row, node, scheduler.now_ns, payload))

    def flush_uplink() -> None:
        if uplink:
            _, _, first_sent_ns, _ = uplink[0]
            link.send_datagrams(uplink)
            uplink.clear()
            now_ns = context.read_time_ns()
            lag.record_lag(now_ns, now_ns - first_sent_ns)

    fleet = PoleFleet(context, scheduler, ring.read_views, send_uplink)
    layout = context.layout
    lag = LagRecorder(context, records, "poles")
    interval_ns, end_ns = compute_batch_interval_ns(context.scenario), context.end_ns
    while scheduler.now_ns < end_ns:
        batch_end_ns = min(context.read_time_ns(), end_ns)
        for row, _, delivered_ns, payload in link.receive_datagrams():
            scheduler.call_at(delivered_ns, fleet.receive_datagram, row, payload)
        capture_ns = layout.get_capture_ns(layout.get_frame(scheduler.now_ns) + 1)
        # A batch with many views takes milliseconds, for which its oldest sends should not wait.
        scheduler.call_at((scheduler.now_ns + batch_end_ns) // 2, flush_uplink)
        scheduler.run_until(batch_end_ns)
        flush_uplink()
        now_ns = context.read_time_ns()
        lag.record_lag(now_ns, now_ns - capture_ns)
        if (min_sleep_ns := batch_end_ns + interval_ns - now_ns) > 0:
            sleep_until_due(scheduler, now_ns, min_sleep_ns, _MAX_IDLE_INTERVALS * interval_ns)
    lag.flush()
