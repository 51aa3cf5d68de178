"""Two cameras of one pole whose delays differ by 300 ms."""

import pytest

from tests.known_issues.marks import mark_known_issue
from tests.pole.test_sensor_pairs import count_errors_of_two_cameras
from tests.pole.test_sensors import assert_correct


@mark_known_issue("fusion has one track for all cameras of a pole")
@pytest.mark.parametrize(("rate_hz", "prompt_rate_hz"), [(7, 10), (10, 2)])
def test_second_camera_that_lags_by_300_ms_causes_no_error(rate_hz, prompt_rate_hz):
    assert_correct(count_errors_of_two_cameras(rate_hz, 0.3, 1.6, prompt_rate_hz))
