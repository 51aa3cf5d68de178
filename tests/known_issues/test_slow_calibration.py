"""Pole faults that are found late or never."""

from benchmarks.pole_calibration import record_health
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.delayed_views import create_pedestrians, fuse_views
from tests.support.fusion.invented_corrections import BlindRadarSite, TwoLaneSite
from tests.support.fusion.parallel_streets import LATE_STARTS_S, create_parallel_site
from tests.support.fusion.proposals import check_reconciliation, find_faulty_poles
from tests.support.fusion.scenes import Scene
from tests.support.fusion.shared_road_users import create_occluded_site, generate_street
from tests.support.known_issues import mark_known_issue


@mark_known_issue("300 ms moves such a pedestrian by 0.2 m, which is less than the sensors' noise")
def test_latency_is_found_from_pedestrians_alone_within_30_s():
    scene = Scene([])
    for step in range(1, 301):
        fuse_views(scene, [create_pedestrians(step, item, 0.7) for item in (0, 0.3, 0, 0)])
    assert find_faulty_poles(scene.fusion.pole_health)[1]


@mark_known_issue("the proposal can take 17 s of shared vehicles")
def test_late_pole_beside_a_parallel_street_is_found_within_13_s():
    for seed in range(3):
        site = create_parallel_site(seed, lag_s=0.3, starts_s=LATE_STARTS_S)
        site.run_until(site.convert_time(LATE_STARTS_S[2] + 13))
        assert site.get_fusion().pole_health.is_stale[2], f"seed {seed}"


@mark_known_issue("a step in latency is reported only if another pole is punctual")
def test_latency_that_starts_on_all_poles_at_once_is_reported():
    event = {"kind": "degrade_poles", "mode": "stale", "delay_ms": 500, "fraction": 1, "at_s": 4}
    settings = {"seed": 21, "duration_s": 15, "site": {"intersections": 4}, "events": [event]}
    assert record_health(parse_scenario(settings))[-1].is_stale.any()


@mark_known_issue("the queues of adjacent lanes leave a signal as alike as one lane does")
def test_survey_that_is_one_lane_off_on_a_queued_street_is_always_reconciled():
    for seed in range(4):
        for site_class in (TwoLaneSite, BlindRadarSite):
            check_reconciliation(site_class(seed, 3j), 1, 85)


@mark_known_issue("the poles share too few vehicles in 90 s")
def test_survey_error_across_the_lanes_of_an_occluded_street_is_always_reconciled():
    for seed in range(10, 14):
        site = create_occluded_site(seed, generate_street(seed, 8, 1e-3))
        site.move_pole(1, 3j, 0)
        check_reconciliation(site, 1, 90)
