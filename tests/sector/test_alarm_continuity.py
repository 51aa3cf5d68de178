"""An alarm continues when its sector gains or loses another intersection."""

import math

import pytest

from polefuse.constants import SECOND_NS
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.support.sector_cluster import START_NS


@pytest.mark.parametrize("is_added", [False, True])
def test_alarm_continues_across_a_change_of_intersections(is_added):
    start_s = math.inf

    def list_cars(time_s):
        if time_s < start_s:
            return []
        return [RoadUser("car", 10 * (time_s - start_s) - 33, 10), RoadUser("car", 4.5 + 1.6j)]

    cluster = DetectorCluster([[Detector(list_cars, noise_m=0.05)]], spare_count=int(is_added))
    first, *others = cluster.all_intersections
    cluster.change_sector(intersections=(*others, first) if is_added else (first,))
    start_s = (cluster.settings.layout.get_capture_ns(cluster.frame) - START_NS) / SECOND_NS
    outcomes = cluster.run_frames(36)
    index = [len(item.intersection_ids) for item in outcomes].index(3 if is_added else 1)
    assert all(item.hazards.is_alarm.any() for item in outcomes[index - 2 : index + 4])
