"""Takes the snapshots in which control points are picked, and shows each calibration."""

import base64
import importlib.resources
import math
import statistics
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Final

import cv2
import numpy as np

from polefuse.camera.detector import Detector, Image
from polefuse.camera.geometry import CameraModel, Floats, add_height
from polefuse.camera.pipeline import CalibratedCamera, get_snapshot_path, load_snapshot
from polefuse.camera.settings import MAX_RANGE_M, CameraSettings, load_camera_file
from polefuse.camera.stream import StreamError, read_images
from polefuse.config.files import replace_file
from polefuse.constants import FRAME_PERIOD_S, SECOND_NS
from polefuse.errors import InputError
from polefuse.wire.field_of_view import Polygon
from polefuse.wire.view_code import MAX_EVIDENCE_AGE_NS, MAX_VIEW_AGE_NS

_TIMED_RUN_COUNT: Final = 3
_DURATION_RESERVE: Final = 1.1  # for decoding, the image checks and the agent
_GRID_SPACING_M: Final = 5
_SAMPLES_PER_LINE: Final = 2000
_WHITE, _YELLOW, _CYAN = (255, 255, 255), (255, 220, 0), (0, 220, 255)
_GREEN, _RED = (0, 255, 0), (255, 0, 0)


def _encode_png(image: Image) -> bytes:
    return cv2.imencode(".png", cv2.cvtColor(image, cv2.COLOR_RGB2BGR))[1].tobytes()


def _write_file(path: Path, content: str | bytes) -> None:
    try:
        replace_file(path, content)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def _capture_image(camera: CameraSettings) -> Image:
    try:
        return np.asarray(next(read_images(camera)).frame.to_ndarray(format="rgb24"), np.uint8)
    except StreamError as error:
        raise InputError(f"camera {camera.name!r}: cannot read its source: {error}") from None


def take_snapshots(path: Path) -> Iterator[str]:
    """Write each camera's snapshot and a page for picking points in it. Yield lines for the user.

    The snapshot of a camera that has points is kept, since it shows whether they are still valid.
    """
    template = importlib.resources.files(__package__).joinpath("pick_points.html").read_text()
    for camera in load_camera_file(path).cameras:
        snapshot_path = get_snapshot_path(path, camera)
        if camera.points and snapshot_path.exists():
            yield f"{camera.name}: kept {snapshot_path}; delete it and the points to start again"
        else:
            _write_file(snapshot_path, _encode_png(_capture_image(camera)))
            yield f"{camera.name}: wrote {snapshot_path}"
        encoded = base64.b64encode(_encode_png(load_snapshot(path, camera))).decode()
        _write_file(page_path := snapshot_path.with_suffix(".html"), template.replace("%", encoded))
        yield f"{camera.name}: open {page_path} in a browser to pick points"


def _draw_line(
    image: Image, model: CameraModel, ends_m: Floats, colour: tuple[int, ...], width_px: int
) -> None:
    """Draw the line on the ground between ends_m [2, 2], which the lens may bend."""
    pixels = model.project_points(add_height(np.linspace(ends_m[0], ends_m[1], _SAMPLES_PER_LINE)))
    segments = np.stack([pixels[:-1], pixels[1:]], axis=1)
    segments = segments[(np.abs(segments) < 2 * max(model.size_px)).all(axis=(1, 2))]
    cv2.polylines(image, list(np.round(segments).astype(np.int32)), False, colour, width_px)


def _draw_marker(image: Image, pixel: Floats, text: str, colour: tuple[int, ...]) -> None:
    u, v = np.round(pixel).astype(int).tolist()
    scale = max(image.shape[1] / 1600, 0.45)
    cv2.drawMarker(image, (u, v), colour, cv2.MARKER_CROSS, round(24 * scale), 2)
    cv2.putText(image, text, (u + 6, v - 6), cv2.FONT_HERSHEY_SIMPLEX, scale, colour, 2)


def _draw_overlay(
    image: Image, camera: CalibratedCamera, detections: list[dict[str, Any]]
) -> Image:
    model, grid = camera.calibration.model, image.copy()
    for offset_m in np.arange(-MAX_RANGE_M, MAX_RANGE_M, _GRID_SPACING_M):
        ends_m = np.array([[offset_m, -MAX_RANGE_M], [offset_m, MAX_RANGE_M]])
        _draw_line(grid, model, ends_m, _WHITE, 1)
        _draw_line(grid, model, ends_m[:, ::-1], _WHITE, 1)
    image = np.asarray(cv2.addWeighted(image, 0.5, grid, 0.5, 0), np.uint8)
    for polygon_m, colour in zip(camera.field_of_view_m, (_YELLOW, _CYAN), strict=True):
        for side_m in zip(polygon_m, polygon_m[1:] + polygon_m[:1], strict=True):
            _draw_line(image, model, np.array(side_m), colour, 2)
    for number, point in enumerate(camera.settings.points, 1):
        _draw_marker(image, np.array(point.pixel), str(number), _RED)
    for item in detections:
        (pixel,) = model.project_points(np.array([[item["x_m"], item["y_m"], 0]]))
        _draw_marker(image, pixel, f"{item['class']} {item['score']:.2f}", _GREEN)
    return image


def _describe_polygon(polygon_m: Polygon) -> str:
    return ", ".join(f"({x_m:g}, {y_m:g})" for x_m, y_m in polygon_m) or "nowhere"


def _describe_calibration(camera: CalibratedCamera) -> Iterator[str]:
    model, errors_m, errors_px = camera.calibration
    x_m, y_m, height_m = model.position_m
    field_deg = 2 * math.degrees(math.atan(model.size_px[0] / 2 / model.focal_length_px))
    yield f"{camera.settings.name}: error {np.sqrt(np.mean(errors_m**2)):.2f} m (root mean square)"
    for number, (error_m, error_px) in enumerate(zip(errors_m, errors_px, strict=True), 1):
        yield f"  point {number}: {error_m:.2f} m, {error_px:.1f} px"
    if len(errors_m) < 6:
        yield "  with fewer than six points, a wrong one can fit without an error"
    yield f"  the camera is at ({x_m:.1f}, {y_m:.1f}) from the pole, and {height_m:.1f} m high"
    yield f"  its horizontal field is {field_deg:.0f} degrees"
    for kind, polygon_m in camera.field_of_view_m._asdict().items():
        yield f"  it sees {kind} within {_describe_polygon(polygon_m)}"


def compute_max_cycle_s(durations_s: Sequence[float], latency_s: float) -> float:
    """Return the limit for the sum of durations_s, the detector's time for each camera."""
    # An image waits for the detector until the next one arrives, and then for the next frame.
    delay_s, cycle_s = latency_s + 2 * FRAME_PERIOD_S, sum(durations_s)
    # It must be sent while it is a view, and stay evidence until the next one has been sent.
    scale = min(
        (MAX_VIEW_AGE_NS / SECOND_NS - delay_s) / max(durations_s),
        (MAX_EVIDENCE_AGE_NS / SECOND_NS - delay_s) / (cycle_s + max(durations_s)),
    )
    # A detector that finishes within a frame makes no image wait that long.
    return max(scale * cycle_s / _DURATION_RESERVE, FRAME_PERIOD_S / 2)


def check_calibrations(path: Path) -> Iterator[str]:
    """Calibrate each camera, and draw the result over its snapshot. Yield lines for the user."""
    file = load_camera_file(path)
    detector, durations_s = Detector(file.detector), []
    for settings in file.cameras:
        snapshot = load_snapshot(path, settings)
        camera = CalibratedCamera(settings, snapshot, detector)
        yield from _describe_calibration(camera)
        image = cv2.resize(snapshot, camera.input_size_px, interpolation=cv2.INTER_AREA)
        run_times_s = []
        for _ in range(_TIMED_RUN_COUNT):
            start_s = time.monotonic()
            detections = camera.locate_boxes(detector.detect_boxes(np.asarray(image, np.uint8)))
            run_times_s.append(time.monotonic() - start_s)
        durations_s.append(statistics.median(run_times_s))
        detections = [item for item in detections if item["score"] >= 0.5]
        for item in detections:
            yield "  found {class} at ({x_m:.1f}, {y_m:.1f}), score {score:.2f}".format_map(item)
        overlay_path = path.parent / f"{settings.name}.grid.png"
        _write_file(overlay_path, _encode_png(_draw_overlay(snapshot, camera, detections)))
        yield f"  wrote {overlay_path}, with a grid of {_GRID_SPACING_M} m"
    cycle_s, latency_s = sum(durations_s), max(camera.latency_s for camera in file.cameras)
    limit_s = compute_max_cycle_s(durations_s, latency_s)
    yield f"the detector needs {1000 * cycle_s:.0f} ms for one image of every camera"
    if cycle_s > limit_s:
        raise InputError(
            f"the detector is too slow, expected at most {1000 * limit_s:.0f} ms; use more cores, "
            "a smaller model or a smaller detector.input_size_px"
        )
