"""The delay and packet loss between a scenario's nodes."""

import math
from collections.abc import Mapping
from random import Random
from typing import Final, NamedTuple

from polefuse.constants import MILLISECOND_NS
from polefuse.server.transport.channel import Burst
from polefuse.simulation.faults import PARTS_PER_MILLION, NodeFaults
from polefuse.simulation.scenario import DegradeLinks, Scenario

_TCP_SEGMENT_BYTES: Final = 1448
_TCP_MIN_TIMEOUT_NS: Final = 200 * MILLISECOND_NS
_TCP_MAX_TRANSMISSION_COUNT: Final = 5


class LinkState(NamedTuple):
    """What is added to the network's own behaviour, in one direction."""

    delay_ns: int
    loss: float

    def drop_packets(self, random: Random, burst: Burst) -> bytes:
        """Return the packets of burst that are not lost."""
        packets, size = burst
        if not self.loss:
            return packets
        starts = [at for at in range(0, len(packets), size) if random.random() >= self.loss]
        return b"".join([packets[start : start + size] for start in starts])

    def draw_recovery_ns(self, random: Random, byte_count: int, round_trip_ns: int) -> int | None:
        """Return the time that TCP needs to repair a write, or None if the sender gives up."""
        recovery_ns = 0
        for start in range(0, byte_count if self.loss else 0, _TCP_SEGMENT_BYTES):
            loss_count = 0
            while random.random() < self.loss:
                if (loss_count := loss_count + 1) == _TCP_MAX_TRANSMISSION_COUNT:
                    return None
            # A later segment reveals a loss within a round trip. Otherwise the timeout does.
            timeout_count = max(loss_count - (start + _TCP_SEGMENT_BYTES < byte_count), 0)
            timeouts_ns = (2**timeout_count - 1) * _TCP_MIN_TIMEOUT_NS
            recovery_ns = max(recovery_ns, loss_count * round_trip_ns + timeouts_ns)
        return recovery_ns


def list_link_events(scenario: Scenario) -> list[DegradeLinks]:
    """Return the events that change some link."""
    return [event for event in scenario.events if isinstance(event, DegradeLinks)]


def compute_link_state(
    scenario: Scenario,
    source: int,
    destination: int,
    offset_ns: int,
    faults: Mapping[int, NodeFaults],
) -> LinkState:
    """Return the state of a link offset_ns after the start of warm-up, given each node's faults."""
    cluster, ends = scenario.cluster, (faults[source], faults[destination])
    delay_ms = cluster.get_round_trip_ms(*map(cluster.get_zone, (source, destination))) / 2
    pass_probability = math.prod(1 - end.link_loss_ppm / PARTS_PER_MILLION for end in ends)
    for event in scenario.events:
        if isinstance(event, DegradeLinks) and event.node is None and event.is_active(offset_ns):
            delay_ms += event.delay_ms
            pass_probability *= 1 - event.loss
    delay_ns = round(delay_ms * MILLISECOND_NS) + faults[source].link_delay_ns
    return LinkState(delay_ns, 1 - pass_probability)
