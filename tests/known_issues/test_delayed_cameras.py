"""Two cameras of one pole whose delays differ."""

from tests.support.known_issues import mark_known_issue
from tests.support.pole.sensor_pairs import (
    count_errors_of_adjacent_pedestrians,
)
from tests.support.pole.sensors import assert_correct


@mark_known_issue("neighbours that different cameras of a pole see are taken for one object")
def test_adjacent_pedestrians_of_two_uncalibrated_cameras_are_both_listed():
    assert_correct(count_errors_of_adjacent_pedestrians(0.2, 0.07))
