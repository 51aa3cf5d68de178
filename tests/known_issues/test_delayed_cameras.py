"""Neighbours that no one camera sees both of."""

from tests.support.fusion.disjoint_fields import BorderCluster
from tests.support.known_issues import mark_known_issue
from tests.support.pole.detectors import RoadUser
from tests.support.pole.sensor_pairs import (
    count_errors_of_adjacent_pedestrians,
)
from tests.support.pole.sensors import assert_correct


@mark_known_issue("neighbours that different cameras of a pole see are taken for one object")
def test_adjacent_pedestrians_of_two_uncalibrated_cameras_are_both_listed():
    assert_correct(count_errors_of_adjacent_pedestrians(0.2, 0.07))


@mark_known_issue("two sensors can place one pedestrian that far apart")
def test_adjacent_pedestrians_of_two_poles_are_both_listed():
    users = [RoadUser("pedestrian", complex(x_m, 10)) for x_m in (-0.35, 0.35)]
    assert BorderCluster(lambda _: users).list_object_counts() == {2}
