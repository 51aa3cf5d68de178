"""What a doubt changes: no alarm between misplaced objects, and no view that counts as observed."""

import pytest

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import (
    find_faulty_poles,
    measure_applied_disagreement,
    measure_displacements,
)
from tests.support.fusion.shared_road_users import StreetSite, generate_street
from tests.support.pole.detectors import Detector, DetectorCluster, build_cars


@pytest.mark.parametrize("seed", range(3))
def test_doubtful_poles_raise_no_alarm_between_opposite_lanes(seed):
    site = DetectionSite(Case(seed, duration_s=60, pole_count=2))
    site.sensors[1] = site.sensors[1]._replace(position_m=site.sensors[1].position_m - 2.6 + 3j)
    site.run_until(site.convert_time(15))
    assert site.get_fusion().pole_health.is_doubtful.all()
    assert not site.count_errors(60)["alarm"]


@pytest.mark.parametrize("pole_count", [2, 4])
def test_pole_whose_detector_only_reports_empty_lists_is_named(pole_count):
    list_cars, is_broken = build_cars(), False
    scenes = [
        lambda time_s: [] if is_broken else list_cars(time_s),
        *[list_cars] * (pole_count - 1),
    ]
    cluster = DetectorCluster([[Detector(scene)] for scene in scenes])
    assert not cluster.run_frames(100)[-1].is_incomplete[0]
    is_broken = True
    assert cluster.run_frames(300)[-1].is_incomplete[0]
    health = cluster.replicas[cluster.owner_node]._proposer.pipeline.fusion.pole_health
    assert find_faulty_poles(health).nonzero()[0].tolist() == [0]


@pytest.mark.parametrize("seed", range(2))
def test_doubtful_poles_that_corrections_can_span_meet_within_a_metre(seed):
    site = StreetSite(seed, generate_street(seed, 15, 3), lambda *_: True, (2, 2))
    site.move_pole(1, 2.7j, 0)
    site.run_until(site.convert_time(25))
    assert site.get_fusion().pole_health.is_doubtful.all()
    assert measure_applied_disagreement(site, 1) < 1
    assert measure_displacements(site.get_fusion(), site.layout).max() < 1
