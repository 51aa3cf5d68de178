import numpy as np
import pytest
from typer.testing import CliRunner

from examples import own_encoder
from polefuse.cli.main import build_application
from polefuse.codec.bundle import load_bundle, write_parameters
from polefuse.constants import CAR, PEDESTRIAN
from polefuse.errors import InputError
from polefuse.training.fitting import fit_model
from polefuse.training.label_file import write_label_file
from polefuse.training.labels import UNLABELLED, concatenate_labelled_tokens
from polefuse.training.quality import measure_rate_quality, transcode_tokens
from tests.support.codec.recorded_tokens import record_tokens

FITTING_SEED = 1_000_100


def run_fit(*arguments):
    arguments = ["fit", *map(str, arguments)]
    result = CliRunner().invoke(build_application("fit"), arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def measure_quality(model, is_nonlinear=False):
    labels = record_tokens(is_nonlinear=is_nonlinear).select_rows(slice(None, None, 3))
    return measure_rate_quality(model.tables, model.object_log_odds, labels)


@pytest.mark.parametrize("objective", ["compact", "dense"])
def test_fitted_model_matches_the_shipped_bundle(objective):
    batches = [record_tokens(FITTING_SEED, False, 10, name) for name in ("standard", "field")]
    model = fit_model(
        concatenate_labelled_tokens(batches), objective, None if objective == "compact" else 0
    )
    assert not len(model.tables.head.readout.hidden.bias)
    expected_qualities = measure_quality(load_bundle(objective))
    for quality, expected in zip(measure_quality(model), expected_qualities, strict=True):
        assert quality.position_error_m < 1.05 * expected.position_error_m
        assert quality.class_log_loss == pytest.approx(expected.class_log_loss, rel=0.05)
        assert quality.position_variance_ratio == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize("objective", ["compact", "dense"])
def test_nonlinear_encoder_is_detected_and_decoded(objective):
    labels = record_tokens(FITTING_SEED, is_nonlinear=True, frame_stride=6)
    # Detection does not depend on the objective, so only one case spends time on it.
    model = fit_model(labels, objective, None if objective == "compact" else 64, 2000)
    quality = measure_quality(model, is_nonlinear=True)[-2]
    assert len(model.tables.head.readout.hidden.bias)
    assert (
        quality.position_error_m
        < 1.3 * measure_quality(load_bundle(objective))[-1].position_error_m
    )
    assert quality.position_variance_ratio == pytest.approx(1, abs=0.3)
    assert quality.modality_error_fraction < 0.005


def test_masked_labels_do_not_affect_the_model():
    labels = record_tokens(FITTING_SEED).select_rows(slice(20_000))
    positions = np.where((labels.is_object != 1)[:, None], np.float32(500), labels.position_xy_m)
    np.testing.assert_equal(
        fit_model(labels._replace(position_xy_m=positions), "compact", hidden_width=0).tables,
        fit_model(labels, "compact", hidden_width=0).tables,
    )


def test_fields_without_labels_have_infinite_variance():
    labels = record_tokens(FITTING_SEED)
    labels = labels._replace(
        heading_rad=labels.heading_rad * np.nan,
        is_object=np.full_like(labels.is_object, UNLABELLED),
    )
    decoded = transcode_tokens(fit_model(labels, "compact", 0).tables, labels.tokens, 4)
    assert np.isinf(decoded.heading_variance_rad2).all()
    assert np.isfinite(decoded.radial_speed_variance_m2_s2).any()
    np.testing.assert_allclose(decoded.objectness_log_ratio, 0, atol=0.01)


def test_unusable_labels_are_reported():
    labels = record_tokens(FITTING_SEED).select_rows(slice(20_000))
    for invalid_labels, message in (
        (labels.select_rows(slice(500)), "needs at least 1280"),
        (labels._replace(tokens=np.zeros_like(labels.tokens)), "identical"),
        (labels._replace(tokens=labels.tokens[::-1]), "same order"),
        (labels._replace(position_xy_m=labels.position_xy_m * 0), "x_m and y_m"),
        (labels._replace(position_xy_m=np.sin(1e3 * labels.position_xy_m)), "x_m and y_m"),
    ):
        with pytest.raises(InputError, match=message):
            fit_model(invalid_labels, "compact", hidden_width=0)


def test_fit_command_is_deterministic_and_preserves_existing_files(tmp_path):
    label_path, directory = tmp_path / "labels.parquet", tmp_path / "bundle"
    write_label_file(label_path, record_tokens(FITTING_SEED).select_rows(slice(20_000)))
    arguments = label_path, "--output", directory, "--hidden-width", 0
    output = run_fit(*arguments)
    assert load_bundle(directory).hash in output
    assert load_bundle(directory).fusion_parameters == load_bundle("compact").fusion_parameters
    with pytest.raises(InputError, match="--overwrite"):
        run_fit(*arguments)
    expected_tensors = (directory / "model.safetensors").read_bytes()
    write_parameters(directory, "planner", {"tuned": 1})
    run_fit(*arguments, "--overwrite")
    assert (directory / "model.safetensors").read_bytes() == expected_tensors
    assert load_bundle(directory).planner_parameters == {"tuned": 1}


@pytest.mark.parametrize("objective", ["compact", "dense"])
def test_example_encoder_is_decoded_by_its_fitted_bundle(tmp_path, objective):
    own_encoder.record_labels(tmp_path / "labels.parquet")
    run_fit(tmp_path / "labels.parquet", "--output", tmp_path / "bundle", "--objective", objective)
    bundle = load_bundle(tmp_path / "bundle")
    tokens = own_encoder.MyEncoder().encode_frame(60).tokens[:2]
    decoded = transcode_tokens(bundle.tables, tokens, bundle.rates[1])
    np.testing.assert_allclose(decoded.position_xy_m, [[12, 5], [4, 3]], atol=0.8)
    assert decoded.class_log_likelihood.argmax(axis=1).tolist() == [CAR, PEDESTRIAN]
    assert (decoded.objectness_log_ratio > 3).all()


@pytest.mark.parametrize("is_dropped", [True, False])
def test_labels_without_false_candidates_need_confirmation(tmp_path, is_dropped):
    labels = record_tokens(FITTING_SEED).select_rows(slice(20_000))
    if is_dropped:
        labels = labels.select_rows(labels.is_object == 1)
    else:
        labels = labels._replace(is_object=np.where(labels.is_object == 1, 1, UNLABELLED))
    write_label_file(tmp_path / "labels.parquet", labels)
    arguments = tmp_path / "labels.parquet", "--output", tmp_path / "bundle", "--hidden-width", 0
    with pytest.raises(InputError, match="0 false candidates"):
        run_fit(*arguments)
    assert not list(tmp_path.glob("bundle/*"))
    assert "Wrote" in run_fit(*arguments, "--no-false-candidates")


def test_overfitted_head_is_refused(tmp_path):
    labels = record_tokens(FITTING_SEED).select_rows(slice(9000))
    write_label_file(tmp_path / "labels.parquet", labels)
    arguments = tmp_path / "labels.parquet", "--output", tmp_path / "bundle"
    with pytest.raises(InputError, match=r"overfitted.*times the reported variance"):
        run_fit(*arguments, "--hidden-width", 1024, "--training-steps", 200)
    assert not list(tmp_path.glob("bundle/*"))
