"""What the corrections of vehicle boxes do not cover."""

import pytest

from polefuse.constants import CAR
from polefuse.fusion.vehicle_boxes.reference_points import NEAR_EDGE
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import measure_bus_size
from tests.support.fusion.near_sides import create_near_side_site
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("a new owner learns the reported point again, which takes a moving car")
def test_waiting_car_of_near_side_cameras_is_listed_once_after_a_failover():
    paths_m = create_path(-40 - 2j, 10)[:200], create_path(2 + 3j, 0)
    site = create_near_side_site(Case(), NEAR_EDGE, [RoadUser(CAR, 1, 0, item) for item in paths_m])
    count = (site.run_frames(130)[-1].objects.scores >= 0.5).sum()
    check_precondition(count == 1, "the car is listed once before the failover")
    del site.replicas[site.owner_node]
    assert max((item.objects.scores >= 0.5).sum() for item in site.run_frames(50)) == 1


@mark_known_issue("a token with an ordinary length and no width states the typical width")
def test_ordinary_length_without_a_width_does_not_dilute_an_unusual_width():
    assert measure_bus_size({"width_m": 4}, {"length_m": 12})[1] == pytest.approx(4, rel=0.15)
