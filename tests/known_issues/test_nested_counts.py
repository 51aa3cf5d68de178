"""Statistics of a healthy detector whose counts are not a flat map of numbers."""

import pytest

from polefuse.pole.encoder import NoView
from tests.support.known_issues import mark_known_issue
from tests.support.pole.sensor_pairs import encode_beside_radar


@mark_known_issue("_is_count accepts only a number or a flat map of numbers")
@pytest.mark.parametrize(
    "line",
    [
        {"sensor": "imx490", "fps": 10, "detections": {"total": 1, "by_class": {"car": 1}}},
        {"sensor": "imx490", "statistics": {"objects": {"count": 0, "mean_score": None}}},
    ],
)
def test_nested_counts_add_no_sensor(line):
    assert encode_beside_radar(line).get("imx490") is not NoView.BLIND
