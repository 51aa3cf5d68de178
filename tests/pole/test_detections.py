import dataclasses
import io
import json
import subprocess
import time
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.special import expit

from polefuse.codec.bundle import load_bundle
from polefuse.config.pole_file import PoleFile, format_pole_file
from polefuse.constants import PEDESTRIAN, TRUCK
from polefuse.errors import InputError
from polefuse.pole import DetectionEncoder, NoView
from polefuse.pole.detection_lines import MAX_LINE_BYTES, split_lines
from polefuse.training.quality import transcode_tokens
from polefuse.wire.view_code import ViewState
from tests.support.commands import COMMAND
from tests.support.pole.runner import KEY, POLE, MockReplica

BUNDLE = load_bundle("detections")
PERSON = {"x_m": 108.03, "y_m": -8.71, "score": np.float32(0.9), "class": "Pedestrian"}
VEHICLE = {"x_m": -5, "y_m": 12, "score": 0.8, "class": "truck", "heading_rad": 2.0}
VEHICLE |= {"radial_speed_m_s": -7, "length_m": 16, "width_m": 2.5}


def encode_line(detections, **fields):
    return json.dumps({"detections": detections} | fields).encode()


@pytest.mark.parametrize(("rate", "tolerance"), [(BUNDLE.rates[-1], 0.01), (8, 0.2)])
def test_detections_are_decoded_with_exactly_their_fields(rate, tolerance):
    encoder = DetectionEncoder(BUNDLE, 0)
    encoder.submit_image([PERSON, PERSON | {"x_m": 7e5}, PERSON | {"score": 0.01}], 1000)
    encoder.submit_image([VEHICLE], 3000, "Radar north")
    views = encoder.encode_frame(0)
    summary = {
        key: (np.count_nonzero(view.salience), view.capture_ns) for key, view in views.items()
    }
    assert summary == {"camera": (1, 1000), "radar north": (1, 3000)}
    tokens = np.array([view.tokens[0] for view in views.values()])
    decoded = transcode_tokens(BUNDLE.tables, tokens, rate)
    np.testing.assert_allclose(decoded.position_xy_m, [[108.03, -8.71], [-5, 12]], atol=tolerance)
    assert decoded.modalities.tolist() == [[True, False, False], [False, True, False]]
    assert decoded.class_log_likelihood.argmax(axis=1).tolist() == [PEDESTRIAN, TRUCK]
    probabilities = expit(decoded.objectness_log_ratio + BUNDLE.object_log_odds)
    np.testing.assert_allclose(probabilities, [0.9, 0.8], atol=tolerance / 4)
    values = np.column_stack([decoded.heading_rad, decoded.radial_speed_m_s, decoded.size_m])
    np.testing.assert_allclose(values[1], [2, -7, 16, 2.5], rtol=tolerance / 2)
    for name in "heading_variance_rad2", "radial_speed_variance_m2_s2", "size_variance_m2":
        absent, present = getattr(decoded, name)
        assert np.isinf(absent).all() and np.isfinite(present).all()


def test_empty_road_missing_image_and_blindness_differ():
    encoder = DetectionEncoder(BUNDLE, 0)
    assert encoder.encode_frame(0) is NoView.BLIND
    encoder.read_lines([b'{"time_s": 1.5, "detections": []}\n', b"\n", b"starting\n"])
    view = encoder.encode_frame(1)
    assert not view.salience.any() and view.capture_ns == 1_500_000_000
    assert encoder.encode_frame(2) is NoView.NO_NEW_IMAGE
    encoder.read_lines([b'{"detections": null}'])
    assert encoder.encode_frame(3) is NoView.BLIND


@pytest.mark.parametrize(
    "fields", [{}, {"latency_s": 0.1}, {"image_index": 1}, {"time_s": 1, "latency_s": 0.1}]
)
def test_line_without_one_image_time_is_refused_with_the_keys_that_it_needs(fields, caplog):
    encoder = DetectionEncoder(BUNDLE, 0)
    encoder.read_lines([encode_line([], **fields)] * 2)
    assert encoder.encode_frame(0) is NoView.BLIND
    assert "time_s" in caplog.text and "latency_s" in caplog.text


def test_image_without_a_capture_time_is_refused():
    with pytest.raises(InputError, match="capture_ns is None"):
        DetectionEncoder(BUNDLE, 0).submit_image([], None)


def test_declared_latency_dates_the_image_before_its_arrival():
    encoder, start_ns = DetectionEncoder(BUNDLE, 0), time.time_ns()
    encoder.read_lines([encode_line([], latency_s=0.25, image_index=7)])
    assert start_ns <= encoder.encode_frame(0).capture_ns + 250_000_000 <= time.time_ns()


@pytest.mark.parametrize("has_time", [False, True])
def test_detector_that_hangs_on_an_empty_list_gives_no_new_image(has_time):
    encoder, is_new = DetectionEncoder(BUNDLE, 0), []
    for frame, image_index in enumerate([7, 8, 8, 8, 0]):
        fields = {"time_s": frame / 10} if has_time else {"latency_s": 0.1}
        encoder.read_lines([encode_line([], image_index=image_index, **fields)])
        is_new.append(encoder.encode_frame(frame) is not NoView.NO_NEW_IMAGE)
    assert is_new == [True, True, False, False, True]


@pytest.mark.parametrize(
    "change", [{"x_m": np.nan}, {"score": 87}, {"class": 3}, {"heading_rad": 270}, {"z": 1}]
)
def test_invalid_detection_is_named_and_makes_the_sensor_blind(change):
    encoder = DetectionEncoder(BUNDLE, 0)
    encoder.submit_image([PERSON], 0)
    encoder.encode_frame(0)
    with pytest.raises(InputError, match=next(iter(change))):
        encoder.submit_image([PERSON | change], 0)
    assert encoder.encode_frame(1) is NoView.BLIND


def test_invalid_line_has_no_effect_and_a_sensor_with_only_such_lines_is_blind_meanwhile():
    encoder, invalid_line = DetectionEncoder(BUNDLE, 0), b'{"sensor": "radar", "detections": [{}]}'
    encoder.submit_image([PERSON], 0)
    encoder.encode_frame(0)
    encoder.read_lines([b'{"detections": [{}]}', invalid_line])
    assert encoder.encode_frame(1) is NoView.NO_NEW_IMAGE
    encoder.read_lines([invalid_line])
    outputs = [encoder.encode_frame(frame) for frame in range(2, 14)]
    assert [output["radar"] for output in outputs[:11]] == [NoView.BLIND] * 10 + [NoView.UNUSED]
    assert outputs[11] is NoView.NO_NEW_IMAGE


def test_excluded_sensor_is_no_evidence_of_an_empty_road():
    parameters = {"calibrations": [{"pole": 0, "sensor": "radar", "is_excluded": True}]}
    encoder = DetectionEncoder(dataclasses.replace(BUNDLE, sensor_parameters=parameters), 0)
    encoder.submit_image([VEHICLE], 0, "radar")
    assert encoder.encode_frame(0) == {"radar": NoView.BLIND}


def test_sensor_of_a_fitted_bundle_is_blind_until_its_first_image():
    parameters = {"calibrations": [{"pole": 0, "sensor": "north"}, {"pole": 1, "sensor": "east"}]}
    encoder = DetectionEncoder(dataclasses.replace(BUNDLE, sensor_parameters=parameters), 0)
    assert encoder.encode_frame(0) == {"north": NoView.BLIND}
    encoder.set_bundle(BUNDLE)
    assert encoder.encode_frame(1) == {"north": NoView.UNUSED}


@pytest.mark.parametrize(("score", "expected"), [(0.8, True), (0.3, False)])
def test_view_is_truncated_if_likely_objects_get_no_token(score, expected):
    encoder = DetectionEncoder(BUNDLE, 0)
    encoder.submit_image([PERSON | {"score": score}] + [PERSON] * 64, 0)
    view = encoder.encode_frame(0)
    assert view.is_truncated == expected and view.salience.min() > 0.85


@settings(derandomize=True, deadline=None, max_examples=100)
@given(
    name=st.sampled_from(list(VEHICLE)), value=st.none() | st.floats() | st.integers() | st.text()
)
def test_any_line_gives_a_finite_view_or_none(name, value):
    encoder = DetectionEncoder(BUNDLE, 0)
    encoder.read_lines([encode_line([VEHICLE | {name: value}], time_s=1)])
    view = encoder.encode_frame(0)
    assert view is NoView.BLIND or np.isfinite(view.tokens).all()


@pytest.mark.parametrize("is_terminated", [True, False], ids=["sigterm", "end_of_input"])
def test_pole_command_uploads_the_detections_on_its_standard_input(tmp_path, is_terminated):
    replica, path = MockReplica(0), tmp_path / "pole.toml"
    pole_file = PoleFile(
        pole=POLE,
        name="north",
        sector=0,
        phase_ms=0,
        bundle="detections",
        key_hex=KEY.secret.hex(),
        replicas=(replica.address,),
        hello_period=5,
    )
    path.write_text(format_pole_file(pole_file))
    command = [*COMMAND, "pole", path, "--detections"]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with replica.socket, subprocess.Popen(command, text=True, **pipes) as process:
        try:
            for index in range(100):
                line = encode_line([VEHICLE | {"x_m": index / 10}], latency_s=0, image_index=index)
                print(line.decode(), file=process.stdin, flush=True)
                if (code := replica.receive_view_code("detections", 8)) < ViewState.NO_NEW_IMAGE:
                    break
        finally:
            process.terminate() if is_terminated else process.stdin.close()
        assert code < ViewState.NO_NEW_IMAGE and process.wait(60) == (0 if is_terminated else 1)
        assert ("output on standard input has ended" in process.stderr.read()) != is_terminated


def test_long_list_is_truncated_with_little_memory():
    encoder, random = DetectionEncoder(BUNDLE, 0), np.random.default_rng(0)
    boxes = [
        {"x_m": x_m, "y_m": y_m, "score": 0.55, "class": name}
        for name in ("car", "person", "bicycle")
        for x_m, y_m in random.uniform(0, 50, (1500, 2)).tolist()
    ]
    tracemalloc.start()
    encoder.read_lines([encode_line([*boxes, VEHICLE], time_s=1)])
    view, peak_bytes = encoder.encode_frame(0), tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert view.is_truncated and view.location_xy_m[0].tolist() == [-5, 12]
    assert peak_bytes < 30e6


def test_line_beyond_the_limit_is_skipped_without_being_held(caplog):
    encoder = DetectionEncoder(BUNDLE, 0)
    text = encode_line(30_000 * [VEHICLE], time_s=1) + b"\n" + encode_line([], time_s=2)
    lines = list(split_lines(io.BytesIO(text)))
    assert [len(line) <= MAX_LINE_BYTES + 1 for line in lines] == [True, True]
    encoder.read_lines(lines)
    assert "longer than" in caplog.text and encoder.encode_frame(0).capture_ns == 2e9
