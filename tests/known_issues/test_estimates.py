"""Errors that no field of a result states, and that no bound shows to be forced."""

from tests.support.fusion.calibration import estimate_visibilities
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a bearing in which no object has appeared keeps its prior of 0.5")
def test_every_bearing_behind_a_camera_is_estimated_as_invisible():
    visibilities, angles_deg = estimate_visibilities()
    assert visibilities[angles_deg > 70].max() < 0.2
