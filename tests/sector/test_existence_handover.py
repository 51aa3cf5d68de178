"""A new owner judges weak detections as its predecessor did."""

import dataclasses

import numpy as np
import pytest

from polefuse.constants import CAR
from polefuse.fusion.sector_fusion import SectorFusion
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.sector.weak_sources import SOURCE_M, WeakSourceSite


@pytest.mark.parametrize("seed", range(3))
def test_rarely_detected_pedestrian_stays_published_after_a_failover(seed):
    site = WeakSourceSite(seed, 22, "pedestrian", 0.6, probability=0.35)
    site.fail_over(42)
    assert site.list_publications(150).mean() >= 0.98


@pytest.mark.parametrize("seed", range(3))
def test_weak_false_detection_stays_unpublished_after_a_failover(seed):
    site = WeakSourceSite(seed, 22, "pedestrian", 0.45, probability=0.7)
    site.fail_over(35)
    assert not site.list_publications(150).any()


@pytest.mark.parametrize("seed", range(3))
def test_standing_car_with_one_low_score_is_published_soon_and_its_collision_has_an_alarm(seed):
    striking = RoadUser(CAR, 1, 680, create_path(SOURCE_M - 44.5, 10))  # contact at 38 s
    site = WeakSourceSite(seed, 35, "car", 0.6, users=[striking])
    site.fail_over(34)
    site.run_until(site.convert_time(36))
    assert site.list_publications(10).all()
    assert any(item.hazards.is_alarm.any() for item in site.run_frames(5))


def test_new_survey_keeps_the_scores_of_a_sensor_but_not_its_visibility():
    site = WeakSourceSite(0, 0, "pedestrian", 0.6)
    site.run_frames(100)
    owner, pole_xy_m = site.get_fusion(), site.layout.pole_xy_m + np.array([[1], [0], [0]])
    successor = SectorFusion(dataclasses.replace(site.layout, pole_xy_m=pole_xy_m), site.bundle)
    successor.restore_snapshot(owner.pack_snapshot())
    expected, actual = owner.existence.sensors, successor.existence.sensors
    assert actual["real_moments"].tolist() == expected["real_moments"].tolist()
    assert expected["cell_counts"][0].any() and not actual["cell_counts"][0].any()
    assert actual["cell_counts"][2] == pytest.approx(expected["cell_counts"][2], abs=0.07)
