"""Capture times, and the pipeline on a real RTSP server."""

import contextlib
import itertools
import logging
import shutil
import socket
import subprocess
import threading
import time

import av
import numpy as np
import pytest

from polefuse.camera.commissioning import take_snapshots
from polefuse.camera.pipeline import CameraPipeline
from polefuse.camera.settings import load_camera_file
from polefuse.camera.stream import CaptureClock, follow_camera, read_images
from polefuse.codec.bundle import load_bundle
from polefuse.errors import InputError
from polefuse.pole import DetectionEncoder, EncodedFrame, NoView
from tests.support.camera import (
    build_settings,
    draw_scene,
    open_video_output,
    write_camera_file,
    write_video,
)
from tests.support.commands import wait_until
from tests.support.process_cluster import find_free_port

UNIX_S, PASSWORD, PERSON_M = 1_800_000_000, "hunter2", 18 + 3j
needs_server = pytest.mark.skipif(not shutil.which("mediamtx"), reason="mediamtx is not installed")


@pytest.mark.parametrize(
    ("clock_error_s", "has_camera_time"), [(0, True), (0.3, False), (-3600, False), (None, False)]
)
def test_capture_time_ignores_jitter_and_a_wrong_camera_clock(clock_error_s, has_camera_time):
    clock = CaptureClock(latency_s=0.1)
    if clock_error_s is not None:
        clock.sender_offset_s = UNIX_S + clock_error_s
    for index, backlog_s in enumerate([0, 0.03, 0, 0.9, 0.8, 0.7]):
        arrival_s = index + 0.15 + backlog_s
        expected_s = UNIX_S + index + (0 if has_camera_time else 0.05)
        actual = clock.convert_time(index, 500 + arrival_s, UNIX_S + arrival_s)
        assert actual == (pytest.approx(expected_s, abs=0.002, rel=0), has_camera_time)


@pytest.mark.parametrize("wall_error_s", [0.27, -0.2, 3600])
@pytest.mark.parametrize("shares_error", [False, True])
def test_capture_time_is_on_the_poles_clock_whichever_the_camera_has(wall_error_s, shares_error):
    clock = CaptureClock(latency_s=0.1)
    clock.sender_offset_s = UNIX_S + shares_error * wall_error_s
    actual = clock.convert_time(0, 500, UNIX_S + wall_error_s + 0.06, wall_error_s)
    assert actual == (pytest.approx(UNIX_S + wall_error_s, abs=0.002, rel=0), True)


def test_refused_login_is_repeated_too_rarely_for_a_lockout(monkeypatch):
    times_s = [0.0]

    class VirtualEvent:
        def is_set(self):
            return times_s[-1] > 7200

        def wait(self, timeout_s):
            times_s.append(times_s[-1] + timeout_s)

    def refuse_login(*_, **__):
        raise av.HTTPUnauthorizedError(401, "401 Unauthorized")

    monkeypatch.setattr(av, "open", refuse_login)
    follow_camera(build_settings(), lambda _: None, VirtualEvent())
    assert times_s[1] <= 10 and min(np.subtract(times_s[4:], times_s[:-4])) > 1800


def test_video_file_that_repeats_is_not_frozen(tmp_path, caplog):
    caplog.set_level(logging.INFO)
    write_video(tmp_path / "video.mp4", [draw_scene(index, PERSON_M) for index in range(4)])
    path = write_camera_file(tmp_path, "video.mp4")
    path.write_text(path.read_text() + "freeze_timeout_s = 1\n")
    list(take_snapshots(path))
    pipeline = CameraPipeline(path, DetectionEncoder(load_bundle("detections"), 0))
    with pipeline.run_threads(threading.Event()):
        wait_until(lambda: caplog.text.count("it has ended") >= 4, 60)
    assert "camera north: working" in caplog.text and "is frozen" not in caplog.text


def test_pipeline_is_blind_soon_after_an_encoded_picture_freezes(tmp_path, caplog):
    live = [draw_scene(index, 15 + 0.15j * index) for index in range(17)]
    write_video(tmp_path / "video.mp4", live + 40 * live[-1:])  # shorter than freeze_timeout_s
    path = write_camera_file(tmp_path, "video.mp4")
    list(take_snapshots(path))
    pipeline = CameraPipeline(path, DetectionEncoder(load_bundle("detections"), 0))
    with pipeline.run_threads(threading.Event()):
        wait_until(lambda: "blind, because its image is frozen" in caplog.text, 60)


def publish_scene(port, stop_event, sent_levels):
    """If sent_levels is a list, append to it the grey level in each image's corner."""
    container, stream = open_video_output(
        f"rtsp://127.0.0.1:{port}/north", format="rtsp", options={"rtsp_transport": "tcp"}
    )
    images, start_s = [draw_scene(index, PERSON_M) for index in range(7)], time.monotonic()
    with container:
        for index in itertools.count():
            if stop_event.wait(max(start_s + index / 10 - time.monotonic(), 0)):
                return
            if sent_levels is not None:
                sent_levels.append(20.0 + index % 7 * 35)
                images[index % 7][:32, :32] = sent_levels[-1]
            container.mux(stream.encode(av.VideoFrame.from_ndarray(images[index % 7])))


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_camera(directory, port, settings="", sent_levels=None):
    """Run MediaMTX with one stream, which readers need PASSWORD for."""
    (directory / "mediamtx.yml").write_text(
        f"rtspAddress: 127.0.0.1:{port}\nrtspTransports: [tcp]\n{settings}"
        "rtmp: false\nhls: false\nwebrtc: false\nsrt: false\npaths: {north: {}}\n"
        "authInternalUsers:\n- {user: any, permissions: [{action: publish}]}\n"
        f"- {{user: viewer, pass: {PASSWORD}, permissions: [{{action: read}}]}}\n"
    )
    stop_event = threading.Event()
    publisher = threading.Thread(target=publish_scene, args=(port, stop_event, sent_levels))
    with (directory / "log").open("w") as log:
        server = subprocess.Popen(["mediamtx"], cwd=directory, stdout=log)
    try:
        wait_until(lambda: is_listening(port), 30)
        publisher.start()
        wait_until(lambda: "is publishing" in (directory / "log").read_text(), 30)
        yield
    finally:
        stop_event.set()
        if publisher.ident:
            publisher.join()
        server.kill()
        server.wait()


@needs_server
def test_pipeline_is_blind_while_the_server_is_down_and_then_reconnects(tmp_path, caplog):
    caplog.set_level(logging.INFO)
    port, encoder = find_free_port(), DetectionEncoder(load_bundle("detections"), 0)
    path = write_camera_file(tmp_path, f"rtsp://viewer:{PASSWORD}@127.0.0.1:{port}/north")

    def sees_person():
        view = encoder.encode_frame(0)["north"]
        return (
            isinstance(view, EncodedFrame)
            and abs(complex(*view.location_xy_m[0]) - PERSON_M) < 0.5
            and -0.05 < time.time() - view.capture_ns / 1e9 < 0.6
        )

    with contextlib.ExitStack() as stack:
        with run_camera(tmp_path, port):
            list(take_snapshots(path))
            stack.enter_context(CameraPipeline(path, encoder).run_threads(threading.Event()))
            wait_until(sees_person, 60)
        wait_until(lambda: "Connection refused" in caplog.text, 60)
        assert encoder.encode_frame(0) == {"north": NoView.BLIND}
        with run_camera(tmp_path, port):
            wait_until(sees_person, 60)
    assert "camera north: working" in caplog.text and PASSWORD not in caplog.text


@needs_server
def test_stream_has_the_senders_time_and_a_wrong_password_is_explained(tmp_path):
    port = find_free_port()
    source = f"rtsp://viewer:{PASSWORD}@127.0.0.1:{port}/north"
    with run_camera(tmp_path, port):
        (camera,) = load_camera_file(write_camera_file(tmp_path, source)).cameras
        with contextlib.closing(read_images(camera)) as images:
            assert any(image.has_camera_time for image in itertools.islice(images, 300))
        with pytest.raises(InputError, match="401") as caught:
            list(take_snapshots(write_camera_file(tmp_path, source.replace("@", "x@"))))
    assert PASSWORD not in str(caught.value)


@needs_server
def test_camera_with_its_own_certificate_needs_only_ca_file(tmp_path):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=camera -keyout server.key -out"
    command += " server.crt -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    port = find_free_port()
    tls_port = next(item for item in iter(find_free_port, None) if item != port)
    path = write_camera_file(tmp_path, f"rtsps://viewer:{PASSWORD}@127.0.0.1:{tls_port}/north")
    settings = f"rtspEncryption: optional\nrtspsAddress: 127.0.0.1:{tls_port}\n"
    with run_camera(tmp_path, port, settings):
        with pytest.raises(InputError, match="certificate"):
            list(take_snapshots(path))
        path.write_text(path.read_text() + 'ca_file = "server.crt"\n')
        list(take_snapshots(path))
    assert (tmp_path / "north.png").exists()


@needs_server
def test_image_is_read_before_the_next_one_is_sent(tmp_path):
    port, sent_levels = find_free_port(), []
    (camera,) = load_camera_file(
        write_camera_file(tmp_path, f"rtsp://viewer:{PASSWORD}@127.0.0.1:{port}/north")
    ).cameras
    images = read_images(camera)
    with run_camera(tmp_path, port, sent_levels=sent_levels), contextlib.closing(images):
        assert any(
            abs(image.frame.to_ndarray(format="rgb24")[0, 0, 0] - sent_levels[-1]) < 12
            for image in itertools.islice(images, 300)
        )
