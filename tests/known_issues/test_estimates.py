"""Errors that no field of a result states, and that no bound shows to be forced."""

import pytest

from polefuse.codec.bundle import load_bundle
from polefuse.training.quality import measure_rate_quality
from tests.support.codec.recorded_tokens import record_both_worlds
from tests.support.fusion.calibration import estimate_visibilities
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the speed variance of 64-byte tokens is a fifth too small")
def test_decoded_variances_of_dense_are_within_15_percent_at_every_rate():
    bundle = load_bundle("dense")
    qualities = measure_rate_quality(bundle.tables, bundle.object_log_odds, record_both_worlds())
    for quality, variance in zip(qualities, bundle.rate_noise.position_variance_m2, strict=True):
        assert quality.heading_variance_ratio == pytest.approx(1, abs=0.15)
        assert quality.speed_variance_ratio == pytest.approx(1, abs=0.15)
        assert quality.added_position_error_m == pytest.approx(variance**0.5, rel=0.15)


@mark_known_issue("a bearing in which no object has appeared keeps its prior of 0.5")
def test_every_bearing_behind_a_camera_is_estimated_as_invisible():
    visibilities, angles_deg = estimate_visibilities()
    assert visibilities[angles_deg > 70].max() < 0.2
