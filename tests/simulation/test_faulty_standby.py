"""A standby's Prepare must not make a distant owner late, if that standby then cannot vote."""

from random import Random

import pytest

from polefuse.constants import SECOND_NS
from polefuse.simulation.links import compute_link_state
from polefuse.simulation.scenario import WARM_UP_NS
from tests.support.simulation.virtual_run import compute_report

FAULT_DURATION_S = 2.2
STANDBY_FAULTS = {
    "stalled disk": {"kind": "stall_disk", "delay_ms": 3000},
    "no inbound messages": {"kind": "partition_node", "from": "peers", "one_way": "inbound"},
    "pause": {"kind": "pause_node"},
}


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


@pytest.mark.parametrize("routing", ["pair", "spread"])
@pytest.mark.parametrize("fault", STANDBY_FAULTS)
def test_faulty_standby_beside_a_distant_receiver_makes_nothing_late(fault, routing):
    timing = {"node": 1, "at_s": draw_fault_time_s(579), "duration_s": FAULT_DURATION_S}
    events = [STANDBY_FAULTS[fault] | timing]
    report = compute_report(build_document(579, [10, 40, 40], routing=routing, events=events))
    assert (report.violations, report.deadline_miss_count) == ([], 0)


def test_standby_with_a_stalled_disk_does_not_preempt_an_owner_with_late_relays():
    stall = STANDBY_FAULTS["stalled disk"] | {"node": 1, "at_s": 6, "duration_s": FAULT_DURATION_S}
    # The relays of the third receiver then take longer than the measured round trip implies.
    delay = {"kind": "degrade_links", "node": 2, "delay_ms": 14, "at_s": 6.5, "duration_s": 1}
    document = build_document(1, [10, 40, 40], routing="spread", events=[stall, delay])
    assert compute_report(document).deadline_miss_count == 0


@pytest.mark.parametrize(
    ("seed", "round_trips_ms", "spike_fraction", "links"),
    [
        (137, [10, 60, 60], 0, [(0, 1), (1, 0)]),
        (613, [10, 40, 40], 0, [(0, 1), (1, 0)]),
        (1107, 60, 0.25, [(0, 1), (1, 0)]),
        (647, [10, 40, 40], 0, [(0, 1)]),
        (1174, 60, 0.25, [(1, 0)]),
    ],
)
def test_cut_link_between_owner_and_standby_makes_nothing_late(
    monkeypatch, seed, round_trips_ms, spike_fraction, links
):
    def compute_cut_link_state(scenario, source, destination, offset_ns, faults):
        state = compute_link_state(scenario, source, destination, offset_ns, faults)
        elapsed_s = (offset_ns - WARM_UP_NS) / SECOND_NS - draw_fault_time_s(seed)
        is_cut = (source, destination) in links and 0 <= elapsed_s < FAULT_DURATION_S
        return state._replace(loss=1.0) if is_cut else state

    monkeypatch.setattr(
        "polefuse.simulation.virtual.peer_network.compute_link_state", compute_cut_link_state
    )
    report = compute_report(build_document(seed, round_trips_ms, spike_fraction))
    assert (report.violations, report.deadline_miss_count) == ([], 0)
