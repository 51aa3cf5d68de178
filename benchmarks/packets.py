"""Counts one sector's packets and bytes per frame by kind, in virtual time.

The primary is healthy, then dead, then returning. A message between replicas counts as the TCP
segments that it fills at an MTU of 1,500, without acknowledgements. Subscribers are not counted.
"""

import argparse
import contextlib
import math
from collections import Counter
from unittest import mock

from polefuse.constants import FRAMES_PER_SECOND, IP_UDP_HEADER_BYTES
from polefuse.evaluation.records import RecordBuffer
from polefuse.planner.modes import PlanMode
from polefuse.replication.messages import decode_message
from polefuse.sector import proposer
from polefuse.sector.coverage.handover import MAP_PREFIX
from polefuse.sector.datagram_batch import iterate_entries
from polefuse.sector.pole_calibration import SNAPSHOT_PREFIX
from polefuse.sector.replica import _RELAY_PREFIX, SectorReplica
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.wire.downlink import GRANT_TYPE
from polefuse.wire.hello import parse_hello

SEGMENT_BYTES = 1448
TLS_AND_FRAMING_BYTES = 30
# Whether the primary is dead, the seconds before counting starts, and the seconds counted.
PHASES = {"healthy": (False, 0, 5), "dead": (True, 2, 5), "returning": (False, 0, 2)}


@contextlib.contextmanager
def count_traffic():
    """Yield the packets and the bytes of all replicas, by kind."""
    packet_counts, byte_counts = Counter(), Counter()
    receive_message = SectorReplica.receive_message
    receive_datagrams, take_datagrams = (
        SectorReplica.receive_datagrams,
        SectorReplica.take_datagrams,
    )

    def count_datagram(kind, datagram):
        packet_counts[kind] += 1
        byte_counts[kind] += len(datagram) + IP_UDP_HEADER_BYTES

    def count_message(replica, now, node, payload):
        is_relay = payload.startswith(_RELAY_PREFIX)
        kind = "peer " + ("relay" if is_relay else type(decode_message(payload)).__name__)
        if payload.startswith((MAP_PREFIX, SNAPSHOT_PREFIX)):
            kind = "peer snapshot"
        packet_counts[kind] += math.ceil((len(payload) + TLS_AND_FRAMING_BYTES) / SEGMENT_BYTES)
        byte_counts[kind] += len(payload)
        receive_message(replica, now, node, payload)

    def count_uplink(replica, datagrams):
        for datagram, _, _ in iterate_entries(datagrams):
            count_datagram("hello" if parse_hello(datagram) else "upload", datagram)
        receive_datagrams(replica, datagrams)

    def count_downlink(replica):
        datagrams = take_datagrams(replica)
        for datagram, _, _ in iterate_entries(datagrams):
            count_datagram("grant" if datagram[0] == GRANT_TYPE else "hello reply", datagram)
        return datagrams

    with mock.patch.multiple(
        SectorReplica,
        receive_message=count_message,
        receive_datagrams=count_uplink,
        take_datagrams=count_downlink,
    ):
        yield packet_counts, byte_counts


def print_phases(scenario):
    bundle = prepare_scenario(scenario, ProgressDisplay(is_quiet=True))
    context = build_virtual_contexts(scenario, bundle)[0]
    simulation = SectorSimulation(context, SectorWorld(scenario, 0), RecordBuffer())
    frame = context.recorded_frames[0]
    simulation.run_until(context.layout.get_capture_ns(frame))
    primary = simulation.rank_replicas()[0]
    for name, (is_killed, delay_s, duration_s) in PHASES.items():
        simulation.set_faults(primary, NodeFaults(is_killed=is_killed))
        frame += delay_s * FRAMES_PER_SECOND
        simulation.run_until(context.layout.get_capture_ns(frame))
        frame += (frame_count := duration_s * FRAMES_PER_SECOND)
        with count_traffic() as (packet_counts, byte_counts):
            simulation.run_until(context.layout.get_capture_ns(frame))
        print(f"{name:22}{'packets':>8}{'kB':>8}")
        for kind, count in sorted(packet_counts.items()):
            print(
                f"  {kind:20}{count / frame_count:8.1f}{byte_counts[kind] / frame_count / 1e3:8.1f}"
            )
        peer_count = sum(count for kind, count in packet_counts.items() if kind.startswith("peer"))
        total = (packet_counts.total() + peer_count) / frame_count
        print(f"  {'sent or received':20}{total:8.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--mode", choices=[mode.name.lower() for mode in PlanMode], default="normal"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    with mock.patch.object(proposer, "choose_plan_mode", lambda *_: PlanMode[options.mode.upper()]):
        print_phases(load_scenario(None, ["site.intersections=25", "duration_s=15", *options.set]))


if __name__ == "__main__":
    main()
