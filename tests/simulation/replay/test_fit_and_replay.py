import json
import math

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from polefuse.cli.main import build_application
from polefuse.codec.bundle import load_bundle
from polefuse.codec.sensor_calibration import read_sensor_settings
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.fusion.parameters import FilterParameters
from polefuse.fusion.vehicle_boxes.reference_points import NEAR_CORNER
from polefuse.pole import NoView
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.preparation import create_world, load_inputs
from polefuse.simulation.replay import site_fit
from polefuse.simulation.replay.files import load_recording
from polefuse.simulation.replay.samples import iterate_samples
from polefuse.simulation.replay.tuning import build_untuned_values
from polefuse.simulation.scenario import CutPoles
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.training.sensor_fit import fit_sensor
from polefuse.training.sensor_quality import check_poles, describe_misfit, measure_sensor_quality
from tests.support.commands import run_command
from tests.support.fusion.near_sides import find_near_side
from tests.support.simulation.recordings import (
    POLES,
    SENSORS,
    edit_rows,
    write_recording,
    write_rows,
)


def invoke_command(*arguments):
    application = build_application(arguments[0])
    result = CliRunner().invoke(application, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def build_scenario(directory, bundle="detections"):
    return parse_scenario(
        {"sensors": {"recording": str(directory)}, "model": {"bundle": str(bundle)}}
    )


def replay_recording(directory, bundle, clock="virtual"):
    output_directory = directory.with_name("run")
    overrides = f"--set=sensors.recording={directory}", f"--set=model.bundle={bundle}"
    process = run_command("run", "--clock", clock, "--output", output_directory, *overrides)
    assert process.returncode == 0, process.stdout + process.stderr
    return json.loads((output_directory / "report.json").read_text())


@pytest.fixture(scope="module")
def bundle_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fit")
    invoke_command(
        "fit", write_recording(directory / "recording"), "--output", directory / "bundle"
    )
    return directory / "bundle"


@pytest.fixture
def directory(tmp_path):
    return write_recording(tmp_path / "recording", duration_s=16, start_s=100)


def test_fit_recovers_each_sensor_and_beats_the_plain_tracker(bundle_directory, directory):
    settings = read_sensor_settings(load_bundle(bundle_directory))
    for sensor in SENSORS:
        calibration = settings.get_calibration(sensor.pole, sensor.name)
        assert calibration.latency_s == pytest.approx(sensor.latency_s, abs=0.025)
    field_deg = math.degrees(settings.get_calibration(10, "camera").field_width_rad)
    assert field_deg == pytest.approx(40, abs=2)

    report = replay_recording(directory, bundle_directory)
    scores = {name: item["mean_ap_at_half_metre"] for name, item in report["baselines"].items()}
    assert report["mean_ap_at_half_metre"] > 93 and report["mean_ap_at_one_metre"] > 97
    assert scores["plain_tracker"] < 80 < scores["best_single_pole"]
    assert scores["calibrated_plain_tracker"] > 90
    assert 0.9 <= report["tracks"]["ellipse_coverage"] <= 0.99

    edit_rows(directory / "poles.csv", lambda row: {"x_m": float(row["x_m"]) + 1})
    with pytest.raises(InputError, match=r"pole 3 .* was fitted for"):
        load_inputs(build_scenario(directory, bundle_directory))


def test_unsynchronized_clock_lengthens_the_ellipse(bundle_directory):
    values = load_bundle(bundle_directory).fusion_parameters["filter"]
    usual_s = FilterParameters().published_latency_sigma_s
    usual_s2 = values["published_covariance_scale"] * usual_s**2
    drift_s = math.sqrt(values["published_latency_sigma_s"] ** 2 - usual_s2)
    # One of the four sensors has a latency of -0.1 s.
    assert drift_s == pytest.approx(0.1 * math.sqrt(2 / 4), abs=0.02)


@pytest.mark.processes
@pytest.mark.realtime
def test_real_clock_replay_scores_like_the_virtual_one(tmp_path):
    directory = write_recording(tmp_path / "recording", duration_s=7)
    real, virtual = (
        replay_recording(directory, "detections", name) for name in ("real", "virtual")
    )
    assert real["baselines"] == virtual["baselines"]
    assert real["violations"] == []
    assert real["mean_ap"] == pytest.approx(virtual["mean_ap"], abs=1)


def test_replay_without_truth_delivers_results_and_no_score(directory):
    (directory / "truth.csv").unlink()
    report = replay_recording(directory, "detections")
    assert (report["accuracy"], report["baselines"], report["abstain_counts"]) == (None, {}, {})
    assert report["delivered_count"] == 131
    with pytest.raises(InputError, match=r"no truth\.csv"):
        invoke_command("fit", directory, "--output", directory / "bundle")


def test_replay_gives_each_image_once_and_never_before_its_time(directory):
    world, times_ns = create_world(build_scenario(directory), 0), []
    for step in range(30):
        if (views := world.advance_frame().views[0]) is not NoView.NO_NEW_IMAGE:
            [view] = views.values()
            assert 0 <= step * FRAME_PERIOD_NS - view.capture_ns < FRAME_PERIOD_NS
            times_ns.append(view.capture_ns)
    np.testing.assert_allclose(times_ns, np.arange(21) / 7 * 1e9, atol=1e6)


def test_events_select_among_the_poles_of_the_recording(directory):
    mask = select_poles(build_scenario(directory), CutPoles(fraction=0.67))
    assert mask.sum() == mask[list(POLES)].sum() == 2


def test_bundle_for_feature_tokens_is_refused(directory):
    with pytest.raises(InputError, match="reads feature tokens, not detections"):
        load_inputs(build_scenario(directory, "dense"))


def test_fit_that_is_worse_than_the_shipped_bundle_keeps_its_values(directory, monkeypatch):
    def fit_wrongly(default, _):
        """Return a range error of 1.2 m, and variances that cover it."""
        bias_weights = (1.2, *default.bias_weights[0][1:]), default.bias_weights[1]
        noise_weights = ((2.0, *default.noise_weights[0][1:]),) * 2
        return replace(default, bias_weights=bias_weights, noise_weights=noise_weights)

    monkeypatch.setattr(site_fit, "fit_sensor", fit_wrongly)
    monkeypatch.setattr(site_fit, "tune_fusion", lambda _: build_untuned_values(shipped))
    monkeypatch.setattr(site_fit, "tune_baselines", lambda _: {})
    shipped = load_bundle("detections")
    output = invoke_command("fit", directory, "--output", directory / "bundle")
    bundle = load_bundle(directory / "bundle")
    assert "did not beat the shipped values" in output
    assert bundle.fusion_parameters == shipped.fusion_parameters
    assert read_sensor_settings(bundle) == read_sensor_settings(shipped)


def test_camera_that_reports_the_near_corner_works_although_its_calibration_fails(tmp_path):
    """The calibration is fitted on one street, and the held-out cars use the other."""
    random, pole_m, detections, truth = np.random.default_rng(0), -11 - 11j, [], []
    for time_s in np.arange(200) / 5:
        axis = 1 if time_s < 30 else 1j
        centre_m = axis * complex(4 * (time_s % 5) + 5, -2)
        xy = find_near_side(NEAR_CORNER, pole_m, centre_m, axis, (4.5, 1.8)) - pole_m
        detections.append((time_s, 0, *random.normal([xy.real, xy.imag], 0.05), 0.9, "car"))
        truth.append((time_s, 0, int(time_s // 5), "car", centre_m.real, centre_m.imag))
    write_rows(
        tmp_path / "poles.csv", "pole intersection x_m y_m heading_rad", [(0, 0, -11, -11, 0)]
    )
    write_rows(tmp_path / "detections.csv", "time_s pole x_m y_m score class", detections)
    write_rows(tmp_path / "truth.csv", "time_s intersection id class x_m y_m", truth)
    recording, split_ns = load_recording(tmp_path), 300 * FRAME_PERIOD_NS
    [fitted] = iterate_samples(recording, range(split_ns))
    [(_, held_out)] = iterate_samples(recording, range(split_ns, 2 * split_ns))
    quality = measure_sensor_quality(fit_sensor(*fitted), held_out)
    assert describe_misfit(quality) and quality.on_body_fraction > 0.95
    check_poles({(0, "camera"): quality}, "held-out")


def move_pole_late(row):
    is_moved = row["pole"] == "3" and float(row["time_s"]) > 12
    return {"y_m": float(row["y_m"]) + 3} if is_moved else {}


@pytest.mark.parametrize(
    ("name", "change_row", "message"),
    [
        ("poles", lambda row: {"heading_rad": -2.3} if row["pole"] == "41" else {}, "pole 41 "),
        ("detections", lambda row: {"y_m": -float(row["y_m"])}, "disagrees with truth.csv"),
        ("detections", move_pole_late, "pole 3 .* in the held-out time"),
        ("detections", lambda row: {"x_m": 100 * float(row["x_m"])}, "in metres"),
        ("truth", lambda row: {} if float(row["time_s"]) < 5 else None, "at least 12 s"),
    ],
)
def test_bad_fit_is_refused_with_its_cause(directory, name, change_row, message):
    edit_rows(directory / f"{name}.csv", change_row)
    with pytest.raises(InputError, match=message):
        invoke_command("fit", directory, "--output", directory / "bundle")
    assert not list(directory.glob("bundle/*"))
