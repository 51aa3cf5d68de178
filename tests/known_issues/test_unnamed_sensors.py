"""Faulty sensors that keep their pole fused, and ghosts that exclude a correct one."""

from benchmarks.sensor_layouts.layouts import draw_layout
from benchmarks.sensor_layouts.scoring import score_layout
from tests.support.fusion.proposals import watch_site
from tests.support.fusion.turned_sensors import CAMERA_AND_RADAR, HALVES, GhostSite, TwoSensorSite
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the correction of the whole pole divides the error between its sensors")
def test_pole_with_one_sensor_slightly_turned_is_found():
    site = TwoSensorSite(1, HALVES, 3)
    site.run_until(site.convert_time(25))
    site.turns_deg["left"] = -5
    site.run_until(site.convert_time(70))
    counts = site.count_errors(90)
    assert counts["false"] < 0.01 * counts["road_user"]


@mark_known_issue("vehicles that never enter the radar's field count against its turn")
def test_pole_with_one_sensor_turned_in_a_narrow_field_is_found():
    counts = score_layout(draw_layout(7089)._replace(fault="turned", faulty_sensor=2))
    assert counts["false"] < 0.04 * counts["visible"]


@mark_known_issue("fusion joins the late copies of moving vehicles, so those cast no vote")
def test_pole_with_one_sensor_slow_and_late_is_found():
    site = TwoSensorSite(1, CAMERA_AND_RADAR, 3, rates_hz=(5,), radar_rate_factor=2)
    site.run_until(site.convert_time(25))
    site.lags_s["camera"] = 0.5
    site.run_until(site.convert_time(60))
    counts = site.count_errors(90)
    assert counts["false"] < 0.01 * counts["road_user"]


@mark_known_issue("a turn that is no knock needs a partner to be found")
def test_lone_pole_with_one_sensor_slightly_turned_is_flagged():
    for seed in (200, 201, 203):
        site = TwoSensorSite(seed, CAMERA_AND_RADAR, 1, noise_m=0.3)
        site.run_until(site.convert_time(40))
        site.turns_deg["camera"] = 5
        site.run_until(site.convert_time(80))
        assert site.get_fusion().pole_health.is_doubtful[0]


@mark_known_issue("no knock is found, and a fork in the road gives the same new paths")
def test_turned_half_of_a_lone_pole_is_flagged_or_corrected():
    site = TwoSensorSite(1, HALVES, 1)
    site.run_until(site.convert_time(25))
    site.turns_deg["left"] = 10
    site.run_until(site.convert_time(50))
    counts = site.count_errors(70)
    assert counts["flagged"] > 190 or counts["missed"] < 0.01 * counts["road_user"]


@mark_known_issue("a ghost at one angle from each vehicle is what a turned sensor reports")
def test_pole_with_ghosts_beside_most_vehicles_stays_fused():
    site = GhostSite(300, CAMERA_AND_RADAR, 2, "echo", 0.8)
    assert all(health.weights.all() for health in watch_site(site, 70))
