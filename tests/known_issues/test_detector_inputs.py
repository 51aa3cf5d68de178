"""Lists of detections that resemble those of another scene."""

import pytest

from polefuse.adapters.detectors import ControllerSettings, DetectorBank
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.pole.coverage import (
    CARS,
    EAST_LANE,
    WEST_LANE,
    ZONES,
    list_eastern_cars,
    list_unobserved_zones,
    run_results,
)
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, list_nothing
from tests.support.pole.speedless_radars import list_buses, list_cars, list_near_classes
from tests.support.sector_cluster import START_NS


def has_call(results):
    bank = DetectorBank(ControllerSettings(0, "controller", "private", ZONES))
    for result in results:
        bank.add_result(result, time_s := result.capture_time_ms / 1000, time_s)
        if any(bank.get_occupied_bits().values()):
            return True
    return False


@mark_known_issue("an undeclared sensor's witness bits last until its agent restarts")
def test_ground_that_a_running_detector_masks_becomes_unobserved():
    cluster = DetectorCluster([[Detector(CARS)], *3 * [[Detector(list_nothing)]]])
    zones = list_unobserved_zones(run_results(cluster, 60)[-1])
    check_precondition(not {WEST_LANE, EAST_LANE} & set(zones), "both lanes are observed")
    cluster.detectors[0] = [Detector(list_eastern_cars)]
    assert WEST_LANE in list_unobserved_zones(run_results(cluster, 300)[-1])


@mark_known_issue("a token without a radial speed counts as a camera's")
def test_radar_without_speeds_on_another_pole_leaves_a_bus_its_class():
    sensors = [[Detector(list_buses, score=0.7)], [Detector(list_cars, "radar", score=0.95)]]
    assert list_near_classes(sensors) == {("bus", None)}


@mark_known_issue("the bus has left the position in the camera's last image")
def test_radar_without_speeds_beside_a_slow_camera_leaves_a_bus_its_class():
    sensors = [Detector(list_buses, rate_hz=2, score=0.7), Detector(list_cars, "radar", score=0.95)]
    assert list_near_classes([sensors]) == {("bus", None)}


@mark_known_issue("a road user who waits there has the same detections")
@pytest.mark.parametrize(("name", "score"), [("car", 0.6), ("bicycle", 0.9)])
def test_fixed_detection_places_no_constant_call(name, score):
    detector = Detector(lambda _: [RoadUser(name, -20 - 2j)], score=score)
    assert not has_call(run_results(DetectorCluster([[detector]]), 400)[-10:])


@mark_known_issue("a vehicle that another one hides has the same detections")
def test_track_that_coasts_into_a_zone_places_no_call():
    """The car is last detected 2 m before the zone, and does not reach it."""
    cluster = DetectorCluster([[Detector(list_nothing)]])
    start_s = (cluster.now_ns - START_NS) / 1e9

    def list_car(time_s):
        x_m = -60 + 13 * (time_s - start_s)
        return [RoadUser("car", x_m - 2j, 13 + 0j)] * (x_m < -34.5)

    cluster.detectors[0] = [Detector(list_car)]
    assert not has_call(run_results(cluster, 50))
