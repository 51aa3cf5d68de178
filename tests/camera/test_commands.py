"""The camera file, `polefuse camera`, and `polefuse pole --camera`."""

import re
import subprocess
import sys
import threading
import time
from fractions import Fraction

import av
import cv2
import numpy as np
import pytest

from polefuse.camera.commissioning import compute_max_cycle_s, take_snapshots
from polefuse.camera.detector import Detector
from polefuse.camera.pipeline import CameraPipeline
from polefuse.camera.settings import PolePose, load_camera_file
from polefuse.codec.bundle import load_bundle
from polefuse.config.geography import LocalProjection
from polefuse.config.pole_file import PoleFile, format_pole_file
from polefuse.errors import InputError
from polefuse.pole import DetectionEncoder, EncodedFrame
from polefuse.pole.encoder import ServiceState
from polefuse.wire.field_of_view import parse_fragment
from polefuse.wire.view_code import ViewState
from tests.support.camera import (
    POINTS_M,
    draw_background,
    draw_scene,
    open_video_output,
    write_camera_file,
    write_video,
)
from tests.support.commands import wait_until
from tests.support.pole.runner import KEY, POLE, MockReplica, get_view_code

POLE_TABLE = "[pole]\nlatitude = 38.0\nlongitude = -122.0\nheading = 90\n"


@pytest.fixture
def camera_path(tmp_path):
    write_video(tmp_path / "north.mp4", (draw_scene(index, 18 + 3j) for index in range(30)))
    return write_camera_file(tmp_path, "north.mp4")


def run_command(*arguments):
    command = [sys.executable, "-m", "polefuse", *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_snapshot_and_calibration_show_the_errors_and_the_person(camera_path):
    failure = run_command("camera", "calibrate", camera_path)
    assert failure.returncode == 2 and "polefuse camera snapshot" in failure.stderr
    assert run_command("camera", "snapshot", camera_path).returncode == 0
    assert "data:image/png;base64,iVBOR" in camera_path.with_name("north.html").read_text()
    output = run_command("camera", "calibrate", camera_path).stdout
    assert float(re.search(r"north: error (\S+) m", output)[1]) < 0.1 and "7.0 m high" in output
    position_m = complex(*map(float, re.search(r"person at \((\S+), (\S+)\)", output).groups()))
    assert abs(position_m - (18 + 3j)) < 0.4
    assert cv2.imread(str(camera_path.with_name("north.grid.png"))).shape == (360, 640, 3)


def test_snapshot_of_a_camera_with_points_is_not_replaced(camera_path):
    list(take_snapshots(camera_path))
    original = camera_path.with_name("north.png").read_bytes()
    write_video(camera_path.with_name("north.mp4"), [draw_scene(0, 25)])
    list(take_snapshots(camera_path))
    assert camera_path.with_name("north.png").read_bytes() == original
    list(take_snapshots(write_camera_file(camera_path.parent, "north.mp4", has_points=False)))
    assert camera_path.with_name("north.png").read_bytes() != original


@pytest.mark.parametrize(("coded_width", "rotation_deg"), [(440, 0), (640, 90), (640, 180)])
def test_snapshot_is_upright_and_has_square_pixels(tmp_path, coded_width, rotation_deg):
    expected = draw_background()
    coded = np.rot90(cv2.resize(expected, (coded_width, 360)), -rotation_deg // 90).copy()
    container, stream = open_video_output(tmp_path / "north.mp4")
    stream.codec_context.height, stream.codec_context.width = coded.shape[:2]
    stream.codec_context.sample_aspect_ratio = Fraction(640, coded_width)
    stream.set_display_rotation(rotation_deg)
    with container:
        container.mux(stream.encode(av.VideoFrame.from_ndarray(coded)) + stream.encode())
    list(take_snapshots(write_camera_file(tmp_path, "north.mp4")))
    snapshot = cv2.imread(str(tmp_path / "north.png"))
    assert snapshot.shape == expected.shape and cv2.absdiff(snapshot, expected).mean() < 5


@pytest.mark.parametrize(
    ("durations_s", "is_accepted"),
    [([0.25], True), ([0.31], False), (4 * [0.08], True), (4 * [0.12], False)],
)
def test_detector_must_finish_while_its_image_can_be_sent(durations_s, is_accepted):
    assert (sum(durations_s) <= compute_max_cycle_s(durations_s, latency_s=0.1)) == is_accepted


@pytest.mark.parametrize(
    ("is_geographic", "heading_deg", "expected_heading_deg"),
    [(True, 103, 103), (True, 91, 90), (False, 103, 90)],
)
def test_geographic_points_follow_a_new_survey(
    camera_path, is_geographic, heading_deg, expected_heading_deg
):
    text, unproject = camera_path.read_text(), LocalProjection(38, -122).unproject_position
    for point_m in POINTS_M * is_geographic:
        degrees = "latitude = {}, longitude = {}".format(*unproject(*point_m))
        text = text.replace(f"position_m = {list(point_m)}", degrees)
    camera_path.write_text(POLE_TABLE + text)
    list(take_snapshots(camera_path))
    encoder, views = DetectionEncoder(load_bundle("detections"), 0), []
    encoder.set_service_state(ServiceState(pose=(38.0, -122.0, heading_deg)))

    def has_view():
        views.append(encoder.encode_frame(0)["north"])
        return isinstance(views[-1], EncodedFrame)

    with CameraPipeline(camera_path, encoder).run_threads(threading.Event()):
        wait_until(has_view, 60)
    expected_m = PolePose(38, -122, expected_heading_deg).localize_position(*unproject(18, 3))
    assert views[-1].location_xy_m[0] == pytest.approx(expected_m, abs=0.25)


def test_latitude_and_longitude_become_pole_local(camera_path):
    point = "points = [{ pixel = [1, 1], latitude = 38.0001, longitude = -121.9998 }, "
    camera_path.write_text(POLE_TABLE + camera_path.read_text().replace("points = [", point))
    position_m = load_camera_file(camera_path).cameras[0].points[0].position_m
    assert position_m == pytest.approx((17.57, 11.10), abs=0.02)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("north.mp4", "rtsp:/viewer:hunter2@camera", "neither an rtsp"),
        ("position_m = [12, -4]", "latitude = 38, longitude = -122", r"\[pole\]"),
        ("position_m = [12, -4]", "latitude = 38", "either position_m"),
        ("[12, -4]", "[1200, -4]", "point 1 of camera 'north' is 1200 m"),
        ("[12, -4]", "[nan, -4]", "position_m"),
        ("thread_count = 1", 'classes = { 0 = "lorry" }', "lorry"),
        ("points =", "lens = { distortion = [-0.2] }\npoints =", "focal_length_px"),
        ("points =", "pionts =", "pionts"),
        ("[[cameras]]", '[[cameras]]\nname = "north"\nsource = "x"\n[[cameras]]', "same name"),
    ],
)
def test_invalid_camera_file_is_refused(camera_path, old, new, message):
    camera_path.write_text(camera_path.read_text().replace(old, new))
    with pytest.raises(InputError, match=message) as caught:
        load_camera_file(camera_path)
    assert "hunter2" not in str(caught.value)


def test_slow_detector_skips_images_instead_of_queueing_them(camera_path, monkeypatch):
    list(take_snapshots(camera_path))
    detect_boxes, encoder = Detector.detect_boxes, DetectionEncoder(load_bundle("detections"), 0)
    monkeypatch.setattr(Detector, "detect_boxes", lambda *a: time.sleep(0.5) or detect_boxes(*a))
    times_s = []

    def has_four_images():
        if isinstance(view := encoder.encode_frame(0)["north"], EncodedFrame):
            assert view.field_of_view_m.pedestrians
            times_s.append(view.capture_ns / 1e9)
        return len(times_s) == 4

    with CameraPipeline(camera_path, encoder).run_threads(threading.Event()):
        wait_until(has_four_images, 60)
    assert times_s[-1] - times_s[0] > 1


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_failed_detector_thread_stops_the_agent(camera_path, monkeypatch):
    list(take_snapshots(camera_path))
    encoder, stop_event = DetectionEncoder(load_bundle("detections"), 0), threading.Event()
    pipeline = CameraPipeline(camera_path, encoder)
    monkeypatch.setattr(Detector, "detect_boxes", None)
    with pipeline.run_threads(stop_event):
        assert stop_event.wait(60)


def test_agent_uploads_the_cameras_images_and_declares_its_field(camera_path):
    list(take_snapshots(camera_path))
    replica, pole_path = MockReplica(0), camera_path.with_name("pole.toml")
    pole_file = PoleFile(POLE, "pole", 0, 0, 5, "detections", KEY.secret.hex(), (replica.address,))
    pole_path.write_text(format_pole_file(pole_file))
    command = [sys.executable, "-m", "polefuse", "pole", pole_path, "--camera", camera_path]
    has_image = has_fragment = False
    with replica.socket, subprocess.Popen(command) as process:
        try:
            while not (has_image and has_fragment):
                if parse_fragment(datagram := replica.receive_upload("detections", 8)):
                    has_fragment = True
                else:
                    has_image |= get_view_code(datagram) < ViewState.PARTLY_BLIND
        finally:
            process.terminate()
    assert process.returncode == 0
