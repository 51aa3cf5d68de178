"""Pole faults that are found late or never. Until then, no result names the pole."""

from benchmarks.pole_calibration import record_health
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.calibration import SETTINGS
from tests.support.fusion.delayed_views import create_pedestrians, fuse_views
from tests.support.fusion.occluded_poles import build_visibility
from tests.support.fusion.proposals import check_reconciliation, find_faulty_poles
from tests.support.fusion.scenes import Scene
from tests.support.fusion.shared_road_users import StreetSite, create_occluded_site, generate_street
from tests.support.known_issues import mark_known_issue

pytestmark = mark_known_issue("a proposal needs more road users than a correction did")


def find_reported_poles(settings, event, time_s):
    """Return by pole whether it is reported at time_s, and whether event affects it."""
    events = [{"kind": "degrade_poles"} | event]
    scenario = parse_scenario(settings | {"duration_s": time_s + 1, "events": events})
    health = record_health(scenario)[WARM_UP_FRAMES + 10 * time_s]
    return find_faulty_poles(health), select_poles(scenario, scenario.events[0])


def test_heading_error_of_all_poles_is_found_within_5_s_at_a_small_budget():
    site = {"intersections": 16, "budget_mbit_s": 0.16}
    settings = SETTINGS | {"site": site, "sensors": {"profile": "field"}}
    event = {"mode": "misaligned", "fraction": 1, "at_s": 0}
    assert find_reported_poles(settings, event, 5)[0].mean() > 0.9


def test_poles_that_are_late_together_are_reported_within_5_s():
    settings = {"seed": 21, "site": {"intersections": 4}}
    for delay_ms in (300, 600, 1500):
        event = {"mode": "stale", "delay_ms": delay_ms, "fraction": 0.5, "at_s": 0}
        is_reported, is_late = find_reported_poles(settings, event, 5)
        assert is_reported[is_late].all(), f"delay_ms {delay_ms}"


def test_wrong_survey_of_one_of_four_occluded_poles_is_found_within_45_s():
    users = generate_street(12, 8, 1e-3)
    site = StreetSite(12, users, build_visibility(12, len(users), 0.5), (0,) * 4)
    site.move_pole(2, 4j, 0)
    check_reconciliation(site, 2, 45)


def test_latency_is_found_from_pedestrians_alone_within_30_s():
    scene = Scene([])
    for step in range(1, 301):
        fuse_views(scene, [create_pedestrians(step, item, 0.7) for item in (0, 0.3, 0, 0)])
    assert find_faulty_poles(scene.fusion.pole_health)[1]


def test_occluded_street_with_a_survey_error_across_the_lanes_is_reconciled():
    site = create_occluded_site(4, generate_street(4, 8, 1e-3))
    site.move_pole(1, 3j, 0)
    check_reconciliation(site, 1, 90)


def test_moved_poles_are_reported_within_a_second_at_a_small_budget():
    site = {"intersections": 9, "budget_mbit_s": 0.09}
    settings = SETTINGS | {"site": site, "sensors": {"profile": "field"}}
    for angle_deg, offset_m in ((0, 3), (5, 3), (15, 0)):
        event = {"mode": "misaligned", "at_s": 2, "angle_deg": angle_deg, "offset_m": offset_m}
        is_reported, is_moved = find_reported_poles(settings, event, 3)
        assert is_reported[is_moved].mean() > 0.75, event
