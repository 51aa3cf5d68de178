import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.special import expit, softmax

from polefuse.codec.bundle import SHIPPED_NAMES, load_bundle
from polefuse.codec.decoding import decode_measurements, read_measurements
from polefuse.codec.dequantizer import build_dequantizer, decode_components
from polefuse.codec.encoding import encode_tokens
from polefuse.codec.readout import SPEED_SCORE, convert_float16_bits
from polefuse.constants import CAMERA, MICROPHONE, RADAR
from polefuse.errors import InputError
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.labelled_tokens import label_frame
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.trajectories import TRAJECTORY_COLUMNS
from polefuse.training.quality import measure_rate_quality, transcode_tokens
from tests.support.codec.recorded_tokens import get_used_tokens, record_both_worlds, record_tokens


@pytest.fixture(scope="module", params=SHIPPED_NAMES)
def bundle(request):
    return load_bundle(request.param)


def assert_valid_measurements(measurements):
    for name, values in measurements._asdict().items():
        is_variance = "variance" in name and name != "quantization_variances"
        assert (~np.isnan(values) if is_variance else np.isfinite(values)).all(), name
    xx, xy, yy = measurements.position_covariance_m2.astype(np.float64).T
    assert (xx > 0).all() and (xx * yy > xy * xy).all()
    assert (measurements.size_m > 0).all() and (measurements.size_variance_m2 > 0).all()
    assert (measurements.heading_variance_rad2 > 0).all()
    assert (measurements.radial_speed_variance_m2_s2 > 0).all()


def test_float16_conversion_is_exact_for_every_finite_value():
    bits = np.arange(65536, dtype=np.uint16).reshape(256, 256)
    expected = bits.view(np.float16)
    converted = convert_float16_bits(bits, np.arange(256))
    assert np.isfinite(converted).all()
    assert (converted == expected)[np.isfinite(expected)].all()


def test_each_quantized_rate_is_a_prefix_of_the_next(bundle):
    tokens = get_used_tokens(500)
    codes = [
        encode_tokens(bundle, tokens, [rate] * 500).reshape(500, rate) for rate in bundle.rates
    ]
    for code in codes[:-2]:
        np.testing.assert_array_equal(code, codes[-2][:, : code.shape[1]])
    assert codes[-1].tobytes() == tokens.astype("<f2").tobytes()


def test_float16_rate_equals_the_head_on_unquantized_tokens(bundle):
    tokens = get_used_tokens(500)
    decoded = transcode_tokens(bundle.tables, tokens, bundle.rates[-1])
    np.testing.assert_equal(decoded, read_measurements(bundle, tokens))


def test_a_token_decodes_identically_in_any_batch(bundle):
    random, tokens = np.random.default_rng(1), get_used_tokens(300)
    rates = random.choice(bundle.rates, len(tokens))
    payload, offsets = encode_tokens(bundle, tokens, rates), rates.cumsum() - rates
    order = random.permutation(len(tokens))
    shuffled = decode_measurements(bundle, payload, offsets[order], rates[order])
    for index, row in enumerate(order):
        code = encode_tokens(bundle, tokens[row : row + 1], [rates[row]])
        single = decode_measurements(bundle, code, [0], [rates[row]])
        np.testing.assert_equal(
            [column[index] for column in shuffled], [column[0] for column in single]
        )


def test_empty_batch_round_trips(bundle):
    payload = encode_tokens(bundle, get_used_tokens(0), [])
    assert decode_measurements(bundle, payload, [], []).position_xy_m.shape == (0, 2)


def test_random_bytes_decode_to_valid_measurements(bundle):
    random = np.random.default_rng(2)
    rates = random.choice(bundle.rates, 30_000)
    payload = random.integers(256, size=rates.sum(), dtype=np.uint8)
    assert_valid_measurements(decode_measurements(bundle, payload, rates.cumsum() - rates, rates))


@settings(derandomize=True, deadline=None, max_examples=100)
@given(data=st.data(), content=st.binary(max_size=300), offset=st.integers(-2, 300))
def test_decoder_rejects_exactly_the_tokens_outside_the_payload(bundle, data, content, offset):
    rate = data.draw(st.sampled_from(bundle.rates.tolist()))
    arguments = bundle, np.frombuffer(content, np.uint8), [offset], [rate]
    if 0 <= offset <= len(content) - rate:
        assert_valid_measurements(decode_measurements(*arguments))
    else:
        with pytest.raises(ValueError, match="bounds of payload"):
            decode_measurements(*arguments)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 65504])
def test_extreme_token_values_decode_to_valid_measurements(bundle, value):
    tokens = get_used_tokens(128).copy()
    tokens[np.arange(128), np.arange(128)] = value
    for rate in bundle.rates:
        assert_valid_measurements(transcode_tokens(bundle.tables, tokens, rate))


def test_invalid_arguments_are_rejected(bundle):
    tokens = get_used_tokens(2)
    with pytest.raises(ValueError, match="not a rate of the bundle"):
        encode_tokens(bundle, tokens, [7, 7])
    with pytest.raises(ValueError, match="one entry per token"):
        encode_tokens(bundle, tokens, bundle.rates[:1])
    with pytest.raises(InputError, match="token_width 128"):
        encode_tokens(bundle, tokens[:, :96], bundle.rates[:2])


def test_variances_are_calibrated_at_every_rate(bundle):
    qualities = measure_rate_quality(bundle.tables, bundle.object_log_odds, record_both_worlds())
    for quality, variance in zip(qualities, bundle.rate_noise.position_variance_m2, strict=True):
        assert quality.position_variance_ratio == pytest.approx(1, abs=0.12)
        # With few bits, the error depends on where the lanes lie within the cells.
        tolerance = {2: 0.5, 3: 0.2}.get(quality.rate, 0.15)
        assert quality.heading_variance_ratio == pytest.approx(1, abs=tolerance)
        assert quality.speed_variance_ratio == pytest.approx(1, abs=0.15)
        assert quality.added_position_error_m == pytest.approx(variance**0.5, rel=0.2, abs=0.01)
        assert quality.added_position_error_m <= 1.15 * variance**0.5 + 1e-4
        assert quality.modality_error_fraction < 0.001
        assert quality.accepted_unused_fraction < 0.005
    assert qualities[-2].added_position_error_m < 0.05


def test_sizes_are_measured_by_only_the_tokens_that_carry_them(bundle):
    labels = record_both_worlds()
    labels = labels.select_rows(labels.is_object == 1)
    decoded = transcode_tokens(bundle.tables, labels.tokens, bundle.rates[-2])
    has_size = np.isfinite(labels.size_m)
    assert np.isinf(decoded.size_variance_m2[~has_size]).all()
    assert np.isfinite(decoded.size_variance_m2[has_size]).mean() > 0.99
    ratios = ((decoded.size_m - labels.size_m) ** 2 / decoded.size_variance_m2)[has_size]
    assert ratios.mean() == pytest.approx(1, abs=0.15)


def test_unusually_long_truck_keeps_its_length(bundle, tmp_path):
    path, header = tmp_path / "tracks.csv", ",".join(TRAJECTORY_COLUMNS)
    path.write_text(f"{header}\n0,0,1,truck,-25,2,0,21,2.55\n20,0,1,truck,25,2,0,21,2.55\n")
    tables = {"site": {"intersections": 1}, "traffic": {"trajectories": str(path)}}
    world, ratios = SectorWorld(parse_scenario(tables | {"sensors": {"profile": "field"}}), 0), []
    for _ in range(200):
        frame = world.advance_frame()
        is_truck = label_frame(frame).size_m[:, 0] == 21
        tokens = frame.tokens.reshape(len(is_truck), -1)[is_truck]
        measured = frame.sensors.candidates[frame.sensors.candidate_indices.ravel()[is_truck]]
        decoded = transcode_tokens(bundle.tables, tokens, bundle.rates[-2])
        ratios.extend(decoded.size_m[:, 0] / measured["length_m"])
    assert np.median(ratios) == pytest.approx(1, abs=0.05)


def test_a_code_without_size_bits_measures_no_size():
    decoded = transcode_tokens(load_bundle("compact").tables, record_both_worlds().tokens, 2)
    assert np.isinf(decoded.size_variance_m2).all()


def test_calibration_check_detects_omitted_quantization_noise():
    bundle = load_bundle("dense")
    bundle.tables.field_variances[:] = 0
    lowest, *_ = measure_rate_quality(bundle.tables, 0, record_tokens().select_rows(slice(6400)))
    assert lowest.position_variance_ratio > 2


@pytest.mark.parametrize("rate_index", [0, 1, -1])
def test_class_and_objectness_probabilities_are_calibrated(bundle, rate_index):
    labels = record_both_worlds()
    labels = labels.select_rows(labels.modalities[:, [CAMERA, RADAR]].any(axis=1))
    decoded = transcode_tokens(bundle.tables, labels.tokens, bundle.rates[rate_index])
    is_object = labels.is_object == 1
    classes = labels.class_index[is_object]
    logits = decoded.class_log_likelihood[is_object] + np.log(np.bincount(classes))
    for probabilities, outcomes in (
        (expit(decoded.objectness_log_ratio + bundle.object_log_odds), is_object),
        (softmax(logits, axis=1).max(axis=1), logits.argmax(axis=1) == classes),
    ):
        bin_errors = np.bincount((10 * probabilities).astype(int), probabilities - outcomes)
        assert np.abs(bin_errors).sum() / len(outcomes) < 0.04


def test_covariance_is_elongated_along_the_less_precise_axis(bundle):
    decoded = read_measurements(bundle, get_used_tokens(10_000))
    xx, xy, yy = np.nan_to_num(decoded.position_covariance_m2, posinf=1).T
    cosine, sine = np.cos(decoded.bearing_rad), np.sin(decoded.bearing_rad)
    radial_fraction = (xx * cosine**2 + 2 * xy * cosine * sine + yy * sine**2) / (xx + yy)
    is_distant = np.hypot(*decoded.position_xy_m.T) > 35
    assert radial_fraction[is_distant & ~decoded.modalities[:, RADAR]].min() > 0.75
    assert radial_fraction[is_distant & ~decoded.modalities[:, CAMERA]].max() < 0.25


def test_microphone_tokens_have_a_bearing_and_no_position(bundle):
    labels = record_both_worlds()
    labels = labels.select_rows(labels.modalities[:, MICROPHONE])
    decoded = transcode_tokens(bundle.tables, labels.tokens, bundle.rates[1])
    assert np.isinf(decoded.position_covariance_m2[:, 0]).all()
    errors = np.angle(np.exp(1j * (decoded.bearing_rad - labels.bearing_rad)))
    assert np.mean(errors**2 / decoded.bearing_variance_rad2) == pytest.approx(1, abs=0.15)


def test_speed_beyond_the_fitted_range_has_a_variance_that_covers_its_error():
    bundle, tokens = load_bundle("compact"), get_used_tokens(2000)
    tokens = tokens[read_measurements(bundle, tokens).modalities[:, RADAR]]
    direction = np.linalg.pinv(bundle.tables.head.readout.linear.weights)[:, SPEED_SCORE]
    increases = 30 - read_measurements(bundle, tokens).radial_speed_m_s
    tokens = (tokens + np.outer(increases, direction)).astype(np.float16)
    decoded = transcode_tokens(bundle.tables, tokens, 5)
    assert decoded.modalities[:, RADAR].all()
    assert ((decoded.radial_speed_m_s - 30) ** 2 < 4 * decoded.radial_speed_variance_m2_s2).all()


def test_dense_codes_reconstruct_all_values_with_6_db_per_bit():
    bundle, tokens = load_bundle("dense"), get_used_tokens(2000)
    quantizer, transform = bundle.tables.quantizer, bundle.tables.transform
    ratios_db = []
    for rate_index, rate in enumerate(quantizer.rates):
        payload, indices = encode_tokens(bundle, tokens, [rate] * 2000), np.full(2000, rate_index)
        dequantizer, offsets = build_dequantizer(quantizer), np.arange(2000) * rate
        _, components, _ = decode_components(dequantizer, indices, payload, offsets)
        errors = (components - transform.bias) @ transform.weights - tokens
        ratios_db.append(10 * np.log10(tokens.var(dtype=float) / np.mean(errors**2)))
    assert ratios_db[1] > 25  # 5 bits per value
    np.testing.assert_allclose(np.diff(ratios_db), 6.02, atol=0.2)
