"""Calibration while all cameras of an intersection fail."""

from tests.fusion.test_sensor_failures import check_knock_after_camera_failure
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a sensor failure ends the poles' earlier agreements", is_deterministic=False)
def test_pole_that_is_knocked_as_the_cameras_fail_is_corrected():
    check_knock_after_camera_failure(0)
