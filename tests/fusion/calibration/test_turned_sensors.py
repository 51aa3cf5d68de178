"""One sensor of a pole turns or is late, while the other keeps the pole verified."""

import pytest

from tests.support.fusion.proposals import assert_no_faults, watch_site
from tests.support.fusion.turned_sensors import CAMERA_AND_RADAR, HALVES, GhostSite, TwoSensorSite


@pytest.mark.parametrize(
    ("names", "turn_deg", "pole_count"), [(HALVES, 8, 4), (CAMERA_AND_RADAR, 25, 2)]
)
def test_pole_with_a_turned_sensor_is_excluded_until_its_repair(names, turn_deg, pole_count):
    site = TwoSensorSite(2, names, pole_count)
    assert_no_faults(site, 25)
    site.turns_deg[names[0]] = turn_deg
    site.run_until(site.convert_time(45))
    del site.replicas[site.owner_node]
    site.run_frames(10)
    for health in watch_site(site, 75):
        assert health.weights.tolist() == [0] + [1] * (pole_count - 1)
    assert site.get_status().list_pole_faults()["inconsistent"]
    counts = site.count_errors(90)
    assert counts["false"] + counts["missed"] < 0.005 * counts["road_user"]
    site.turns_deg.clear()
    site.run_until(site.convert_time(135))
    assert_no_faults(site, 140)


@pytest.mark.parametrize("seed", [1, 2])
def test_pole_with_a_slow_turned_camera_beside_a_fast_radar_stays_excluded(seed):
    site = TwoSensorSite(seed, CAMERA_AND_RADAR, 3, rates_hz=(2,), radar_rate_factor=5)
    assert_no_faults(site, 25)
    site.turns_deg["camera"] = 15
    site.run_until(site.convert_time(50))
    for health in watch_site(site, 75):
        assert health.weights.tolist() == [0, 1, 1]


def test_sensor_that_turns_too_little_to_split_moving_vehicles_is_found():
    site = TwoSensorSite(6, HALVES, 3)
    site.run_until(site.convert_time(25))
    site.turns_deg["left"] = 4
    site.run_until(site.convert_time(70))
    counts = site.count_errors(90)
    assert counts["false"] + counts["missed"] < 0.005 * counts["road_user"]
    assert site.get_fusion().pole_health.weights.tolist() == [0, 1, 1]


@pytest.mark.parametrize(("seed", "names"), [(102, HALVES), (111, CAMERA_AND_RADAR)])
def test_pole_with_a_late_sensor_is_excluded(seed, names):
    site = TwoSensorSite(seed, names, 2)
    site.run_until(site.convert_time(25))
    site.lags_s[names[0]] = 0.6
    site.run_until(site.convert_time(70))
    counts = site.count_errors(90)
    assert counts["false"] + counts["missed"] < 0.005 * counts["road_user"]
    assert site.get_fusion().pole_health.weights.tolist() == [0, 1]


@pytest.mark.parametrize(
    ("seed", "names", "kind", "share"),
    [(2, ("camera",), "trailer", 0.15), (3, CAMERA_AND_RADAR, "echo", 0.3)],
)
def test_pole_with_second_objects_for_a_minority_of_vehicles_stays_fused(seed, names, kind, share):
    site = GhostSite(seed, names, 2, kind, share)
    for health in watch_site(site, 100):
        assert health.weights.all(), f"at {site.get_time_s(site.frame):.1f} s"
