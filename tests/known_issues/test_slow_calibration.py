"""Pole faults that are found late or never."""

from benchmarks.pole_calibration import record_health
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.proposals import check_reconciliation
from tests.support.fusion.shared_road_users import create_occluded_site, generate_street
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a step in latency is reported only if another pole is punctual")
def test_latency_that_starts_on_all_poles_at_once_is_reported():
    event = {"kind": "degrade_poles", "mode": "stale", "delay_ms": 500, "fraction": 1, "at_s": 4}
    settings = {"seed": 21, "duration_s": 15, "site": {"intersections": 4}, "events": [event]}
    assert record_health(parse_scenario(settings))[-1].is_stale.any()


@mark_known_issue("the poles share too few vehicles in 90 s")
def test_survey_error_across_the_lanes_of_an_occluded_street_is_always_reconciled():
    for seed in range(10, 14):
        site = create_occluded_site(seed, generate_street(seed, 8, 1e-3))
        site.move_pole(1, 3j, 0)
        check_reconciliation(site, 1, 90)
