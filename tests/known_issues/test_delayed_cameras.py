"""Two cameras of one pole whose delays differ."""

from tests.support.known_issues import mark_known_issue
from tests.support.pole.sensor_pairs import (
    count_errors_of_two_cameras,
)
from tests.support.pole.sensors import assert_correct


@mark_known_issue("fusion has one track for all cameras of a pole")
def test_second_camera_that_lags_by_300_ms_causes_no_error():
    assert_correct(count_errors_of_two_cameras(10, 0.3, 1.6, prompt_rate_hz=2))
