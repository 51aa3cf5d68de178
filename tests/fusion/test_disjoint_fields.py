"""Road users near the border between the declared fields of two poles."""

import math

import pytest

from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.support.sector_cluster import Cluster


class BorderCluster(DetectorCluster):
    """One pole sees x_m >= 0, and another x_m <= 0. Each displaces its objects by error_m."""

    read_outcome = Cluster.read_outcome

    def __init__(self, scene, error_m=0.0):
        def create_detector(sign):
            def list_users(time_s):
                return [
                    user._replace(position_m=user.position_m + sign * error_m)
                    for user in scene(time_s)
                    if sign * user.position_m.real >= 0
                ]

            corners_m = (-45j, sign * 45 - 45j, sign * 45 + 45j, 45j)
            return Detector(list_users, field_of_view_m=corners_m)

        super().__init__([[create_detector(1)], [create_detector(-1)]])

    def list_object_counts(self):
        return {int((item.objects.scores >= 0.5).sum()) for item in self.run_frames(100)}


@pytest.mark.parametrize("class_name", ["pedestrian", "cyclist"])
def test_neighbours_in_the_disjoint_fields_of_two_poles_are_both_listed(class_name):
    users = [RoadUser(class_name, complex(x_m, 10)) for x_m in (-0.65, 0.65)]
    assert BorderCluster(lambda _: users).list_object_counts() == {2}


@pytest.mark.parametrize("amplitude_m", [0, 3])
def test_pedestrian_on_or_across_the_border_is_listed_once(amplitude_m):
    def list_users(time_s):
        return [RoadUser("pedestrian", complex(amplitude_m * math.sin(time_s / 2.5), 10))]

    assert BorderCluster(list_users, error_m=0.3).list_object_counts() == {1}
