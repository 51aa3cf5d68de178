"""A small sample of benchmarks/sensor_layouts, without faults."""

import pytest

from benchmarks.sensor_layouts.layouts import draw_layout
from benchmarks.sensor_layouts.scoring import score_layout


@pytest.mark.parametrize("seed", [4, 27, 49, 55])
def test_layout_has_few_absent_and_false_road_users_and_little_unobserved_road(seed):
    counts = score_layout(draw_layout(seed, duration_s=60))
    assert counts["confident"] > 1000
    assert counts["confident_absent"] <= 0.05 * counts["confident"]
    assert counts["false"] <= 0.015 * counts["visible"]
    assert counts["covered_unobserved"] <= 0.3 * counts["covered"]
