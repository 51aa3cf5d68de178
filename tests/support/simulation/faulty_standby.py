"""Scenarios in which the standby of a distant group is faulty."""

from random import Random

from polefuse.constants import SECOND_NS
from polefuse.simulation.links import compute_link_state
from polefuse.simulation.scenario import WARM_UP_NS

FAULT_DURATION_S = 2.2


def draw_fault_time_s(seed):
    return 6 + Random(seed).random() / 10


def build_document(seed, round_trips_ms, spike_fraction=0, routing="pair", events=()):
    """The budget binds, so frames close as late as their plans allow."""
    return {
        "seed": seed,
        "duration_s": 9,
        "site": {"intersections": 4, "budget_mbit_s": 0.05},
        "traffic": {"mean_objects": 8},
        "radio": {"spike_fraction": spike_fraction},
        "cluster": {"zones": 3, "zone_round_trip_ms": round_trips_ms, "routing": routing},
        "events": list(events),
    }


def cut_links(monkeypatch, seed, links):
    """Drop the packets of links, which are pairs of source and destination, during the fault."""

    def compute_cut_link_state(scenario, source, destination, offset_ns, faults):
        state = compute_link_state(scenario, source, destination, offset_ns, faults)
        elapsed_s = (offset_ns - WARM_UP_NS) / SECOND_NS - draw_fault_time_s(seed)
        is_cut = (source, destination) in links and 0 <= elapsed_s < FAULT_DURATION_S
        return state._replace(loss=1.0) if is_cut else state

    monkeypatch.setattr(
        "polefuse.simulation.virtual.peer_network.compute_link_state", compute_cut_link_state
    )


def build_small_budget_document(seed, **radio):
    """Frames close about 50 ms after their capture, which is half of the link's time."""
    return {
        "seed": seed,
        "duration_s": 8,
        "site": {"intersections": 25, "budget_mbit_s": 0.25},
        "radio": radio,
        "cluster": {"workers_per_node": 1, "zones": 3, "zone_round_trip_ms": 60},
    }


def build_later_pause(seed):
    """Return the event that pauses node 0 between 0.3 and 1 s after the start of cut_links."""
    at_s = draw_fault_time_s(seed) + 0.3 + 0.7 * Random(-seed).random()
    return {"kind": "pause_node", "node": 0, "duration_s": 1.2, "at_s": at_s}
