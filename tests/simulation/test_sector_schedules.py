"""Seeded faults and site changes on whole sector replicas with their poles."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.sector.budgets import RadioBudget
from polefuse.sector.settings import SectorSettings
from polefuse.simulation.recording import expectations
from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.sectors import Severity, find_violations, generate_scenario
from polefuse.simulation.virtual.replica_process import ReplicaProcess
from polefuse.storage import executor as storage
from tests.support.replication.planted_faults import disable_witnesses


def is_violated(promise, severity, **event_keys):
    """Return whether a scenario of that severity with such an event breaks promise."""
    return any(
        promise in find_violations(document, severity)
        for document, drawn_severity in map(generate_scenario, range(120))
        if drawn_severity is severity
        and any(event.items() >= event_keys.items() for event in document["events"])
    )


@pytest.mark.parametrize("seed", range(9))
def test_random_scenario_keeps_the_promises(seed):
    assert check_seed(seed, ScheduleKind.SECTOR)[0] == {}


def test_ignored_budget_change_is_found(monkeypatch):
    monkeypatch.setattr(ReplicaProcess, "set_target", lambda *_: None)
    assert is_violated("P4", Severity.ANY_NODES, kind="set_budget", budget_mbit_s=0.03)


def test_grants_beyond_the_budget_are_found(monkeypatch):
    monkeypatch.setattr(RadioBudget, "compute_available_bytes", lambda *_: 10**6)
    assert is_violated("P4", Severity.ANY_NODES, kind="set_budget", budget_mbit_s=0.03)


def test_unserved_new_intersection_is_found(monkeypatch):
    monkeypatch.setattr(ReplicaProcess, "set_target", lambda *_: None)
    assert is_violated("P1", Severity.ONE_NODE, kind="add_intersections")


def test_refill_from_unrecognized_copies_is_found(monkeypatch):
    monkeypatch.setattr(storage, "detect_copy", lambda *_: False)
    disable_witnesses(monkeypatch)
    assert is_violated("P3", Severity.ACCIDENT, disk="stale")


def test_hellos_of_poles_added_while_a_member_is_down_fit_the_budget(monkeypatch):
    document = {
        "duration_s": 8,
        "site": {"intersections": 2, "budget_mbit_s": 0.03},
        "events": [
            {"kind": "kill_node", "node": "standby:0", "at_s": 0.1},
            {"kind": "add_intersections", "count": 1, "at_s": 1},
        ],
    }
    assert find_violations(document, Severity.ANY_NODES) == {}
    # Behind a stalled move, the added poles run without their epoch.
    document["cluster"] = {"nodes": 4}
    document["events"] = [
        {"kind": "kill_node", "node": 1, "at_s": 0.1},
        {"kind": "replace_node", "node": 2, "by": 3, "at_s": 0.2},
        document["events"][-1],
    ]
    assert "P4" not in find_violations(document, Severity.ANY_NODES)
    monkeypatch.setattr(SectorSettings, "limit_budget", lambda self, _: self)
    assert "P4" in find_violations(document, Severity.ANY_NODES)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(60000990, id="a standby is killed before its seal"),
        pytest.param(60002226, id="the primary pauses before it proposes the epoch"),
    ],
)
def test_added_intersection_is_due_although_a_member_fails(seed, monkeypatch):
    document, severity = generate_scenario(seed)
    assert find_violations(document, severity) == {}
    monkeypatch.setattr(ReplicaProcess, "set_target", lambda *_: None)
    assert "P1" in find_violations(document, severity)


@pytest.mark.parametrize(
    ("fault", "expected_frame"),
    [
        ({"kind": "kill_node", "at_s": 1.5, "duration_s": 1}, 18000000090),
        ({"kind": "kill_node", "at_s": 2.5}, 18000000090),
        ({"kind": "stall_disk", "at_s": 0.5, "delay_ms": 60}, 18000000090),
    ],
)
def test_no_single_fault_postpones_an_added_intersection(fault, expected_frame, monkeypatch):
    monkeypatch.setattr(ReplicaProcess, "set_target", lambda *_: None)
    events = [{"kind": "add_intersections", "count": 1, "at_s": 1}, fault]
    document = {"duration_s": 8, "site": {"intersections": 2}, "events": events}
    assert find_violations(document, Severity.ONE_NODE)["P1"].endswith(f"frame {expected_frame}")


def test_accident_of_clocks_excuses_no_missing_outcome(monkeypatch):
    step = {"kind": "skew_clock", "offset_ms": 3.6e6, "at_s": 0.5, "duration_s": 0.3}
    events = [{"kind": "add_intersections", "count": 1, "at_s": 1}]
    events += [step | {"node": node} for node in range(3)]
    document = {"duration_s": 8, "site": {"intersections": 2}, "events": events}
    assert find_violations(document, Severity.ACCIDENT) == {}
    monkeypatch.setattr(ReplicaProcess, "set_target", lambda *_: None)
    assert "P1" in find_violations(document, Severity.ACCIDENT)


@pytest.mark.parametrize("round_trips_ms", [0, [10, 30, 60], [60, 30, 10]])
@pytest.mark.parametrize(("returned_node", "paused_node"), [(2, 0), (1, 0), (0, 1)])
@pytest.mark.parametrize("interval_s", [1, 5])
def test_fault_soon_after_the_return_of_another_node_makes_nothing_late(
    interval_s, returned_node, paused_node, round_trips_ms, monkeypatch
):
    # The two faults then share no frame, so every late outcome violates P1.
    monkeypatch.setattr(expectations, "_NODE_RECOVERY_NS", SECOND_NS // 2)
    document = {
        "duration_s": 5 + interval_s,
        "site": {"intersections": 2},
        "cluster": {"zones": 3, "zone_round_trip_ms": round_trips_ms, "workers_per_node": 1},
        "model": {"bundle": "dense"},
        "events": [
            {"kind": "kill_node", "node": returned_node, "at_s": 1, "duration_s": 2},
            {"kind": "pause_node", "node": paused_node, "at_s": 3 + interval_s, "duration_s": 1},
        ],
    }
    assert find_violations(document, Severity.ONE_NODE) == {}
