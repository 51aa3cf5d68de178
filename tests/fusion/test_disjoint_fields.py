"""Road users near the border between the declared fields of two poles."""

import functools
import math

import pytest

from tests.support.fusion.disjoint_fields import BorderCluster
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.support.sector_cluster import Cluster


@pytest.mark.parametrize("class_name", ["pedestrian", "cyclist"])
def test_neighbours_in_the_disjoint_fields_of_two_poles_are_both_listed(class_name):
    users = [RoadUser(class_name, complex(x_m, 10)) for x_m in (-0.65, 0.65)]
    assert BorderCluster(lambda _: users).list_object_counts() == {2}


@pytest.mark.parametrize("amplitude_m", [0, 3])
def test_pedestrian_on_or_across_the_border_is_listed_once(amplitude_m):
    def list_users(time_s):
        return [RoadUser("pedestrian", complex(amplitude_m * math.sin(time_s / 2.5), 10))]

    assert BorderCluster(list_users, error_m=0.3).list_object_counts() == {1}


def test_pedestrian_outside_both_fields_is_listed_once():
    def create_detector(error_m):
        users = [RoadUser("pedestrian", complex(error_m, 10))]
        return Detector(lambda _: users, field_of_view_m=(-45 - 45j, 45 - 45j, 45, -45))

    cluster = DetectorCluster([[create_detector(0.65)], [create_detector(-0.65)]])
    cluster.read_outcome = functools.partial(Cluster.read_outcome, cluster)
    assert {int((item.objects.scores >= 0.5).sum()) for item in cluster.run_frames(100)} == {1}
