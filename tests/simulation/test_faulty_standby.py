"""A standby's Prepare must not make a distant owner late, if that standby then cannot vote."""

import pytest

from tests.support.simulation.faulty_standby import (
    FAULT_DURATION_S,
    build_document,
    build_later_pause,
    cut_links,
    draw_fault_time_s,
)
from tests.support.simulation.virtual_run import compute_report

STANDBY_FAULTS = {
    "stalled disk": {"kind": "stall_disk", "delay_ms": 3000},
    "no inbound messages": {"kind": "partition_node", "from": "peers", "one_way": "inbound"},
    "pause": {"kind": "pause_node"},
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
    cut_links(monkeypatch, seed, links)
    report = compute_report(build_document(seed, round_trips_ms, spike_fraction))
    assert (report.violations, report.deadline_miss_count) == ([], 0)


@pytest.mark.parametrize("seed", [6121, 6128])
def test_one_way_cut_among_distant_members_makes_nothing_late(monkeypatch, seed):
    cut_links(monkeypatch, seed, [(0, 1)])
    assert compute_report(build_document(seed, 60)).deadline_miss_count == 0


@pytest.mark.parametrize("seed", [6121, 6122])
def test_owner_that_loses_its_standby_and_then_fails_makes_nothing_late(monkeypatch, seed):
    cut_links(monkeypatch, seed, [(0, 1)])
    report = compute_report(build_document(seed, 30, events=[build_later_pause(seed)]))
    assert (report.violations, report.deadline_miss_count) == ([], 0)
