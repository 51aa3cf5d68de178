"""What fusion has learned about the detectors outlives its owner."""

import dataclasses

import msgspec
import numpy as np
import pytest

from polefuse.constants import CAR
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.fusion.vehicle_boxes.reference_points import CENTRE, NEAR_EDGE
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.near_sides import create_near_side_site
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.sector_cluster import list_fused_poles

NAN = b"\xff" * 4


def run_near_side_site():
    """Return a site at which one car has passed, and another waits."""
    paths_m = create_path(-40 - 2j, 10)[:200], create_path(2 + 3j, 0)
    site = create_near_side_site(Case(), NEAR_EDGE, [RoadUser(CAR, 1, 0, item) for item in paths_m])
    assert (site.run_frames(130)[-1].objects.scores >= 0.5).sum() == 1
    return site


@pytest.fixture(scope="module")
def site():
    return run_near_side_site()


def test_waiting_car_of_near_side_cameras_is_listed_once_after_a_failover():
    site = run_near_side_site()
    del site.replicas[site.owner_node]
    assert max((item.objects.scores >= 0.5).sum() for item in site.run_frames(50)) == 1


def test_new_survey_keeps_the_noise_but_not_the_reference_point(site):
    owner = site.get_fusion()
    layout = dataclasses.replace(site.settings.layout, pole_xy_m=site.layout.pole_xy_m + 1)
    successor = SectorFusion(layout, site.bundle)
    successor.restore_snapshot(owner.pack_snapshot())
    scatters_m = owner.measure_sensor_errors()[0]
    assert scatters_m.any()
    assert successor.measure_sensor_errors()[0].tolist() == scatters_m.tolist()
    assert owner.box_corrector.evidence["reference_point"].tolist() == [NEAR_EDGE]
    assert successor.box_corrector.evidence["reference_point"].tolist() == [CENTRE]


def test_malformed_snapshot_changes_nothing(site):
    snapshot = site.get_fusion().pack_snapshot()
    _, poles, intersections, sensors, histories = msgspec.msgpack.decode(snapshot)
    successor = SectorFusion(site.settings.layout, site.bundle)
    expected = successor.pack_snapshot()
    invalid_point = intersections[:8] + (99).to_bytes(8, "little") + intersections[16:]
    invalid_period = sensors[:16] + NAN + sensors[20:]
    for content in (
        snapshot[:-1],
        msgspec.msgpack.encode((poles, intersections)),
        msgspec.msgpack.encode((b"", poles[:-1], intersections[:-1], sensors[:-1], histories)),
        msgspec.msgpack.encode((b"", poles[:-4] + NAN, invalid_point, invalid_period, histories)),
    ):
        successor.restore_snapshot(content)
        assert successor.pack_snapshot() == expected


def test_late_takeover_costs_the_only_pole_of_a_sector_at_most_two_uploads():
    users = [RoadUser(CAR, 1, 0, list(np.linspace(-20, 20, 200) + 0j))]
    site = DetectionSite(Case(pole_count=1), [users])
    site.run_until(site.convert_time(3))
    del site.replicas[site.owner_node]
    assert sum(not list_fused_poles([outcome]) for outcome in site.run_frames(20)) <= 2
