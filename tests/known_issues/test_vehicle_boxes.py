"""What the corrections of vehicle boxes do not cover."""

import pytest

from tests.support.fusion.detection_sweep import measure_bus_size
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a token with an ordinary length and no width states the typical width")
def test_ordinary_length_without_a_width_does_not_dilute_an_unusual_width():
    assert measure_bus_size({"width_m": 4}, {"length_m": 12})[1] == pytest.approx(4, rel=0.15)
