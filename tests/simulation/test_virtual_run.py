"""The whole system in virtual time, on a site small enough for a test."""

import pyarrow.compute as pc
import pytest

from benchmarks.fault_cases import FaultCase, Schedule, list_cases
from benchmarks.fault_matrix import build_document, evaluate_case
from polefuse.simulation.virtual.disk import InterruptibleDisk
from tests.support.simulation.virtual_run import (
    ONE_INTERSECTION,
    compute_report,
    play_document,
    record_tables,
)

CASES = {case.name: case for case in list_cases(Schedule(instant_count=1, steady_s=0), 4)}


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_fault_free_run_delivers_accurate_results(bundle):
    # With fewer intersections, the class of a single bus decides a tenth of mean_ap.
    site = {"intersections": 12, "intersections_per_sector": 8}
    report = compute_report({"duration_s": 3, "site": site, "model": {"bundle": bundle}})
    assert report.violations == []
    assert report.delivered_count == report.expected_count == 360
    assert report.abstain_counts == {}
    assert report.mean_ap > 95


def test_records_do_not_depend_on_the_process_count(tmp_path):
    fault = {"kind": "kill_node", "node": "primary:1", "at_s": 0.5, "duration_s": 0.3}
    document = {
        "duration_s": 2,
        "site": {"intersections": 2, "intersections_per_sector": 1},
        "events": [fault | {"disk": "power_loss"}],
    }
    expected = record_tables(document, tmp_path / "serial")
    assert expected["objects"].num_rows > 0
    assert record_tables(document, tmp_path / "parallel", process_count=2) == expected


def test_ground_truth_does_not_depend_on_faults_budget_or_policy(tmp_path):
    changes = {
        "site": {"intersections": 1, "budget_mbit_s": 0.05},
        "planner": {"policy": "rotating"},
        "events": [{"kind": "kill_node", "at_s": 1}, {"kind": "cut_poles", "at_s": 1}],
    }
    expected = record_tables(ONE_INTERSECTION, tmp_path / "plain")
    changed = record_tables(ONE_INTERSECTION | changes, tmp_path / "changed")
    assert changed["truth_objects"] == expected["truth_objects"]
    assert pc.sum(changed["uploads"]["wire_bytes"]) != pc.sum(expected["uploads"]["wire_bytes"])


def test_killing_one_primary_removes_that_node_from_every_sector():
    document = {
        "duration_s": 1,
        "site": {"intersections": 3, "intersections_per_sector": 1},
        "events": [{"kind": "kill_node", "node": "primary:1"}],
    }
    with play_document(document) as run:
        primary = run.pool.map_sectors(lambda sector: sector.context.sector.replicas[0].node)[1]
        running_nodes = run.pool.map_sectors(lambda sector: set(sector.processes))
    assert running_nodes == [{0, 1, 2} - {primary}] * 3


def test_blind_intersection_abstains_on_time():
    report = compute_report(ONE_INTERSECTION | {"events": [{"kind": "cut_poles", "fraction": 1}]})
    assert report.violations == []
    assert report.abstain_counts["no_evidence"] >= 27


def test_lost_writes_are_reported(monkeypatch):
    monkeypatch.setattr(InterruptibleDisk, "append", lambda *_: None)
    monkeypatch.setattr(InterruptibleDisk, "sync", lambda *_: None)
    # The vote logs, which are overwritten in place, hold the results of the first seconds.
    events = [
        {"kind": "kill_node", "node": node, "at_s": 9, "duration_s": 0.1} for node in range(3)
    ]
    report = compute_report(ONE_INTERSECTION | {"duration_s": 16, "events": events})
    assert not report.promises["P3"]


def test_fault_matrix_rejects_an_outage_as_a_single_fault(tmp_path):
    events = [{"kind": "pause_node", "node": node, "at_s": 1, "duration_s": 1} for node in (0, 1)]
    case = FaultCase("planted", events, duration_s=3)
    with play_document(build_document(case, "compact", 5, 1, 1), tmp_path):
        misses, blank_frames = evaluate_case(case, tmp_path)["failures"]
    assert "deadline misses" in misses
    assert "blank frames" in blank_frames


@pytest.mark.parametrize(
    "name",
    [
        "single-kill",
        "single-restart-intact-50ms",
        "single-restart-power_loss-300ms",
        "single-restart-stale-300ms",
        "single-restart-empty-300ms",
        "single-restart-corrupted-300ms",
        "single-pause-1000ms",
        "single-partition-peers-one-way",
        "single-partition-poles",
        "single-stall-500ms",
        "single-full-disk",
        "single-clock+3000ms",
        "multiple-three-power-losses-one-stale",
        "client-reboot-poles",
        "client-slow-pole-clocks",
        "client-stall-subscribers",
        "site-replace-dead-node",
        "site-lower-budget",
        "site-add-intersections",
    ],
)
def test_fault_case_keeps_the_promises(name, tmp_path):
    document = build_document(CASES[name], "compact", 7, intersection_count=2, sector_size=2)
    with play_document(document, tmp_path):
        assert evaluate_case(CASES[name], tmp_path)["failures"] == []
