"""The delay and packet loss between a scenario's nodes."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from polefuse.constants import MILLISECOND_NS
from polefuse.simulation.faults import PARTS_PER_MILLION, NodeFaults
from polefuse.simulation.scenario import DegradeLinks, Scenario


class LinkState(NamedTuple):
    """What is added to the network's own behaviour, in one direction."""

    delay_ns: int
    loss: float


def compute_link_state(
    scenario: Scenario,
    source: int,
    destination: int,
    offset_ns: int,
    faults: Mapping[int, NodeFaults],
) -> LinkState:
    """Return the state of a link offset_ns after the start of warm-up, given each node's faults."""
    cluster, ends = scenario.cluster, (faults[source], faults[destination])
    is_between_zones = cluster.get_zone(source) != cluster.get_zone(destination)
    delay_ms = is_between_zones * cluster.zone_round_trip_ms / 2
    pass_probability = math.prod(1 - end.link_loss_ppm / PARTS_PER_MILLION for end in ends)
    for event in scenario.events:
        if isinstance(event, DegradeLinks) and event.node is None and event.is_active(offset_ns):
            delay_ms += event.delay_ms
            pass_probability *= 1 - event.loss
    delay_ns = round(delay_ms * MILLISECOND_NS) + faults[source].link_delay_ns
    return LinkState(delay_ns, 1 - pass_probability)
