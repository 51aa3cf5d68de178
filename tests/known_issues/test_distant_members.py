"""Faults after which the round trips between zones leave too little time, in virtual time."""

from tests.support.known_issues import mark_known_issue
from tests.support.sector.worker_move import list_late_frames
from tests.support.simulation.faulty_standby import (
    build_document,
    build_later_pause,
    build_small_budget_document,
    cut_links,
)
from tests.support.simulation.virtual_run import compute_report


@mark_known_issue("the two ends of the link compete for frames", is_deterministic=False)
def test_cut_link_among_three_distant_members_makes_nothing_late(monkeypatch):
    for seed in (8001, 8012):
        cut_links(monkeypatch, seed, [(0, 1), (1, 0)])
        assert compute_report(build_document(seed, 60)).deadline_miss_count == 0


@mark_known_issue("the last member's takeover needs five one-way trips", is_deterministic=False)
def test_owner_that_fails_behind_a_cut_link_among_three_distant_members_is_on_time(monkeypatch):
    cut_links(monkeypatch, 7007, [(0, 1)])
    document = build_document(7007, 60, events=[build_later_pause(7007)])
    assert compute_report(document).deadline_miss_count == 0


@mark_known_issue("the new worker votes only once it has connected to a peer and heard from it")
def test_node_fault_during_a_slow_worker_move_makes_nothing_late():
    # Five round trips of 60 ms, for the connection and the first heartbeats.
    assert list_late_frames(0, failed_node=1, failure_delay_ms=0, move_duration_ms=300) == []


@mark_known_issue("the link delivers a quarter of the budget before a frame must close")
def test_saturated_link_among_distant_members_causes_few_abstains():
    report = compute_report(build_small_budget_document(1))
    assert sum(report.abstain_counts.values()) < 0.02 * report.expected_count
