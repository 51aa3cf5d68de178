"""How well a fixed variance can describe the error of the coarsest codes."""

import pytest

from polefuse.codec.bundle import load_bundle
from polefuse.training.quality import measure_rate_quality
from tests.support.codec.recorded_tokens import record_both_worlds, record_tokens

TOLERANCE = 0.15
COARSE_RATES = {"compact": (2, 3), "dense": (64,)}


def measure_worlds(bundle):
    worlds = record_tokens(), record_tokens(profile="field")
    return [measure_rate_quality(bundle.tables, bundle.object_log_odds, item) for item in worlds]


@pytest.mark.parametrize("name", COARSE_RATES)
def test_decoded_variances_fit_each_world_and_coarse_ones_are_at_most_a_quarter_too_small(name):
    for qualities in measure_worlds(load_bundle(name)):
        for quality in qualities:
            for ratio in quality.heading_variance_ratio, quality.speed_variance_ratio:
                assert ratio < 1.25
                assert quality.rate in COARSE_RATES[name] or abs(ratio - 1) < TOLERANCE


def test_no_variance_of_the_shortest_heading_code_fits_both_worlds():
    """Its error depends on where the lanes lie within its cells, which no token states."""
    ratios = [items[0].heading_variance_ratio for items in measure_worlds(load_bundle("compact"))]
    assert max(ratios) / min(ratios) > (1 + TOLERANCE) / (1 - TOLERANCE)


def test_decoded_variances_of_dense_are_within_15_percent_at_every_rate():
    bundle = load_bundle("dense")
    qualities = measure_rate_quality(bundle.tables, bundle.object_log_odds, record_both_worlds())
    for quality, variance in zip(qualities, bundle.rate_noise.position_variance_m2, strict=True):
        assert quality.heading_variance_ratio == pytest.approx(1, abs=0.15)
        assert quality.speed_variance_ratio == pytest.approx(1, abs=0.15)
        assert quality.added_position_error_m == pytest.approx(variance**0.5, rel=0.15)
