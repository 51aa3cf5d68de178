import numpy as np
import pytest

from polefuse.codec.dequantizer import build_dequantizer, decode_components
from polefuse.codec.quantizer import (
    MAX_COMPONENT_BITS,
    pack_codes,
    quantize_components,
)
from polefuse.training.quantizer_fit import (
    allocate_bits,
    build_prefix_code,
    build_quantizer,
    design_compander_edges,
    design_lloyd_edges,
    fit_component,
)

SAMPLES = np.random.default_rng(0).standard_normal(200_000)
WEIGHTS = np.ones(len(SAMPLES))


def test_lloyd_edges_reach_the_lloyd_max_distortion_of_a_gaussian():
    quantizer = fit_component(design_lloyd_edges(SAMPLES, WEIGHTS), SAMPLES, WEIGHTS)
    np.testing.assert_allclose(quantizer.distortions[:4], [1, 0.3634, 0.1175, 0.0345], rtol=0.025)


def test_compander_edges_are_within_1_db_of_the_high_resolution_optimum():
    quantizer = fit_component(design_compander_edges(SAMPLES, WEIGHTS, (-8, 8)), SAMPLES, WEIGHTS)
    assert quantizer.distortions[8] < 1.26 * 3**0.5 * np.pi / 2 * 4.0**-8


def test_allocation_matches_reverse_water_filling():
    variances = np.array([256, 16, 1, 1e-4])
    distortions = variances[:, None] * 4.0 ** -np.arange(MAX_COMPONENT_BITS + 1)
    assert allocate_bits(distortions, [4, 12]).tolist() == [[0] * 4, [3, 1, 0, 0], [6, 4, 2, 0]]


def test_every_bit_string_starts_with_exactly_one_mode_code():
    codes, lengths = build_prefix_code(np.array([8.0, 4, 2, 1, 1, 0]))
    assert lengths[0] <= 2
    strings = np.arange(1 << lengths.max())[:, None]
    assert ((strings % (1 << lengths) == codes).sum(axis=1) == 1).all()


@pytest.mark.parametrize("rates", [(2, 3, 5), (5,), (2, 9)])
def test_packed_codes_have_the_reported_error_variance(rates):
    scales = np.array([[1.0, 30, 900], [50, 1, 1], [1, 1, 1]])
    unit_edges = design_compander_edges(SAMPLES, WEIGHTS, (-8, 8))
    fitted_modes = [
        [fit_component(scale * unit_edges, scale * SAMPLES, WEIGHTS) for scale in row]
        for row in scales
    ]
    quantizer = build_quantizer(fitted_modes, np.ones(3), rates)
    random, count = np.random.default_rng(1), 20_000
    modes, rate_indices = random.integers(3, size=count), random.integers(len(rates), size=count)
    components = (random.standard_normal((count, 3)) * scales[modes]).astype(np.float32)
    sizes = quantizer.rates[rate_indices]
    payload, offsets = np.full(sizes.sum(), 255, np.uint8), sizes.cumsum() - sizes
    codes = quantize_components(quantizer, modes, components)
    pack_codes(quantizer, modes, rate_indices, codes, payload, offsets)

    dequantizer = build_dequantizer(quantizer)
    decoded_modes, values, variances = decode_components(
        dequantizer, rate_indices, payload, offsets
    )
    np.testing.assert_array_equal(decoded_modes, modes)
    assert np.mean((values - components) ** 2 / variances) == pytest.approx(1, abs=0.05)
