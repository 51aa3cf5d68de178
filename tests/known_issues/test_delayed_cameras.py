"""Two cameras of one pole whose delays differ."""

import pytest

from tests.support.known_issues import mark_known_issue
from tests.support.pole.sensor_pairs import (
    count_errors_of_adjacent_pedestrians,
    count_errors_of_central_cars,
    count_errors_of_two_cameras,
)
from tests.support.pole.sensors import assert_correct


@mark_known_issue("fusion has one track for all cameras of a pole")
@pytest.mark.parametrize(("rate_hz", "prompt_rate_hz"), [(7, 10), (10, 2)])
def test_second_camera_that_lags_by_300_ms_causes_no_error(rate_hz, prompt_rate_hz):
    assert_correct(count_errors_of_two_cameras(rate_hz, 0.3, 1.6, prompt_rate_hz))


@mark_known_issue("neighbours that different cameras of a pole see are taken for one object")
@pytest.mark.parametrize("arrival_s", [0.07, 0.17], ids=["same_frame", "alternate_frames"])
def test_adjacent_pedestrians_of_two_cameras_are_both_listed(arrival_s):
    assert_correct(count_errors_of_adjacent_pedestrians(0.2, arrival_s))


@mark_known_issue("accelerating cars that a slow, delayed camera saw first are misplaced")
def test_cars_that_enter_the_field_of_a_prompt_camera_are_listed():
    counts = count_errors_of_central_cars(2, 0.3)
    assert counts["missed"] <= 0.01 * counts["road_users"], counts
