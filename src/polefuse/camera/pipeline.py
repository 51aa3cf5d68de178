"""Feeds a DetectionEncoder from a pole's cameras."""

import contextlib
import functools
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final

import av
import cv2
import numpy as np
from av.video.reformatter import VideoReformatter

from polefuse.camera.calibration import calibrate_camera
from polefuse.camera.detector import Boxes, Detector, Image
from polefuse.camera.field_of_view import GroundProjection, draw_region, find_inner_pixels
from polefuse.camera.footprints import estimate_footprints
from polefuse.camera.freeze_detection import FreezeDetector
from polefuse.camera.geometry import Floats, add_height
from polefuse.camera.image_checks import DARK_FAULT, FROZEN_FAULT, ImageMonitor
from polefuse.camera.occupants import OccupantTracker, find_occupants
from polefuse.camera.settings import CameraSettings, PolePose, load_camera_file, localize_points
from polefuse.camera.stream import StreamError, VideoImage, follow_camera
from polefuse.camera.visibility import VisibilityMonitor
from polefuse.constants import FRAME_PERIOD_S, SECOND_NS
from polefuse.errors import InputError
from polefuse.pole.detections import DetectionEncoder
from polefuse.wire.field_of_view import FieldOfView

_MAX_ASPECT_ERROR: Final = 0.01
_LIKELY_SCORE: Final = 0.5
# A stream of 10 Hz with jitter loses no image, and a faster one costs little more.
_MIN_IMAGE_INTERVAL_S: Final = 0.8 * FRAME_PERIOD_S
_WAIT_TIMEOUT_S: Final = 0.2
# The site's pose replaces [pole] if it moves a geographic point by more. A smaller difference is
# taken for a correction that the site has adopted for this camera's points, and so must stay.
_MAX_POSE_DIFFERENCE_M: Final = 1.0

logger = logging.getLogger(__name__)


def get_snapshot_path(path: Path, camera: CameraSettings) -> Path:
    """Return where the snapshot of camera is kept, beside the camera file at path."""
    return path.parent / f"{camera.name}.png"


def load_snapshot(path: Path, camera: CameraSettings) -> Image:
    """Return the snapshot of camera, which is in the camera file at path."""
    snapshot_path = get_snapshot_path(path, camera)
    if not snapshot_path.is_file():
        raise InputError(f"{snapshot_path} is missing; run `polefuse camera snapshot {path}`")
    if (image := cv2.imread(str(snapshot_path), cv2.IMREAD_COLOR_RGB)) is None:
        raise InputError(f"{snapshot_path} is not a readable image")
    return np.asarray(image, np.uint8)


class CalibratedCamera:
    """Converts one camera's images to pole-local detections."""

    def __init__(self, settings: CameraSettings, snapshot: Image, detector: Detector) -> None:
        size_px = snapshot.shape[1], snapshot.shape[0]
        self.settings, self._snapshot, self._detector = settings, snapshot, detector
        self.input_size_px = detector.get_image_size_px(size_px)
        self._input_scale = math.sqrt(math.prod(self.input_size_px) / math.prod(size_px))
        self._region = draw_region(size_px, settings.region_px)
        self._pose: PolePose | None = None  # the site's
        self._pose_fault: str | None = None
        self._snapshot_edges = self._detect_snapshot_edges()
        self._fit_model(settings)
        self.monitor = ImageMonitor(snapshot, self._model, settings.freeze_timeout_s)
        self._freeze_detector = FreezeDetector(settings.still_timeout_s)
        self._occupants = OccupantTracker()
        # Each keeps the tables of one conversion. Resizing is cheaper before that to RGB.
        self._resizer, self._converter = VideoReformatter(), VideoReformatter()
        self.locate_boxes(Boxes(np.array([[0.4, 0.8, 0.6, 0.9]]), np.ones(1), ["car"]))  # compiles

    @property
    def field_of_view_m(self) -> FieldOfView:
        """The ground that the snapshot, and then the recent images, show."""
        return self._visibility.field_of_view_m

    def apply_pose(self, pose: PolePose) -> None:
        """Give the following detections relative to pose, by which the nodes will place them."""
        if pose == self._pose:
            return
        self._pose, self._pose_fault = pose, None
        try:
            settings = localize_points(self.settings, pose)
            points = settings.points, self.settings.points
            new_m, old_m = np.array([[item.position_m for item in items] for items in points])
            if (shift_m := np.hypot(*(new_m - old_m).T).max()) <= _MAX_POSE_DIFFERENCE_M:
                settings = self.settings
            else:
                message = "camera %s: using the site's %s, which is %.1f m off [pole] at a point"
                logger.warning(message, settings.name, pose, shift_m)
            if settings != self._fitted_settings:
                self._fit_model(settings)
        except (InputError, ValueError) as error:
            self._pose_fault = f"its points do not fit the site's pose of the pole: {error}"

    def _detect_snapshot_edges(self) -> Floats:
        resized = cv2.resize(self._snapshot, self.input_size_px, interpolation=cv2.INTER_AREA)
        try:
            boxes = self._detector.detect_boxes(np.asarray(resized, np.uint8))
        except FloatingPointError:  # process_frame reports that as a fault.
            return np.zeros((0, 4))
        return boxes.edges[boxes.scores >= _LIKELY_SCORE]

    def _fit_model(self, settings: CameraSettings) -> None:
        height, width = self._region.shape
        self.calibration = calibrate_camera(settings, (width, height))
        self._fitted_settings, self._model = settings, self.calibration.model
        class_indices = self._detector.class_indices
        ground = GroundProjection(self._model, self._region, self._input_scale, class_indices)
        self._visibility = VisibilityMonitor(self._snapshot, self._snapshot_edges, ground)
        if not any(ground.compute_field_of_view()):
            raise InputError(
                f"camera {settings.name!r}: it can find neither cars nor pedestrians anywhere; "
                "check region_px, detector.classes and detector.input_size_px"
            )

    def mark_freeze(self, item: VideoImage | StreamError) -> VideoImage | StreamError:
        """Return item with is_frozen. The decoding thread must pass every item."""
        if isinstance(item, StreamError):
            if not self.settings.is_stream:  # A video file repeats its images.
                self._freeze_detector = FreezeDetector(self.settings.still_timeout_s)
            return item
        time_s = item.capture_s - time.time() + time.monotonic()
        return item._replace(is_frozen=self._freeze_detector.detect_freeze(item.frame, time_s))

    def process_frame(self, frame: av.VideoFrame, time_s: float) -> list[dict[str, Any]] | str:
        """Return the detections in frame, or why it cannot be used. time_s is monotonic."""
        if self._pose_fault:
            return self._pose_fault
        width, height = self._model.size_px
        if abs(frame.width * height / (frame.height * width) - 1) > _MAX_ASPECT_ERROR:
            return f"its images are {frame.width}x{frame.height}, its snapshot {width}x{height}"
        resized = self._resizer.reformat(frame, *self.input_size_px, threads=1)
        converted = self._converter.reformat(resized, format="rgb24", threads=1)
        image = np.asarray(converted.to_ndarray(), np.uint8)
        if fault := self.monitor.find_fault(image, time_s):
            return fault
        try:
            boxes = self._detector.detect_boxes(image)
        except FloatingPointError as error:
            return str(error)
        edges = boxes.edges[boxes.scores >= _LIKELY_SCORE]
        if not self._visibility.add_image(image, edges, time_s):
            return DARK_FAULT
        return self.locate_boxes(boxes, time_s)

    def locate_boxes(self, boxes: Boxes, time_s: float = 0.0) -> list[dict[str, Any]]:
        """Return the detections of the boxes that stand on the ground within the region."""
        model, boxes_px = self._model, boxes.edges * (self._model.size_px * 2)
        centres_m, sigmas_m = estimate_footprints(model, boxes_px, boxes.names, self._input_scale)
        # A footprint beyond the image's border belongs to the region's nearest pixel.
        pixels = model.project_points(add_height(centres_m)).clip(0, np.subtract(model.size_px, 1))
        is_occupant = find_occupants(model, boxes, centres_m, self._occupants, time_s)
        return [
            {
                "x_m": centres_m[index, 0],
                "y_m": centres_m[index, 1],
                "radial_sigma_m": sigmas_m[index, 0],
                "tangential_sigma_m": sigmas_m[index, 1],
                "score": boxes.scores[index],
                "class": boxes.names[index],
            }
            for index in np.flatnonzero(find_inner_pixels(self._region, pixels) & ~is_occupant)
        ]


class CameraPipeline:
    """A thread per camera decodes, and one more runs the detector on the newest images in turn."""

    def __init__(self, path: Path, encoder: DetectionEncoder) -> None:
        file = load_camera_file(path)
        snapshots = [load_snapshot(path, camera) for camera in file.cameras]
        detector = Detector(file.detector)
        self._cameras = [
            CalibratedCamera(camera, snapshot, detector)
            for camera, snapshot in zip(file.cameras, snapshots, strict=True)
        ]
        self._encoder, self._condition = encoder, threading.Condition()
        # At most one item per camera, in the order in which the cameras began to wait.
        self._pending: dict[CalibratedCamera, VideoImage | StreamError] = {}
        self._states: dict[CalibratedCamera, str] = {}  # as last logged
        self._fields_m: dict[CalibratedCamera, FieldOfView] = {}  # as last declared
        for camera in self._cameras:
            encoder.submit_image(None, 0, camera.settings.name)

    @contextlib.contextmanager
    def run_threads(self, stop_event: threading.Event) -> Iterator[None]:
        """Feed the encoder within the context. A thread that fails sets stop_event."""

        def run_task(task: Callable[[threading.Event], None]) -> None:
            try:
                task(stop_event)
            finally:
                stop_event.set()

        follow_source = functools.partial(follow_camera, get_wall_error_s=self._get_wall_error_s)
        tasks: list[Callable[[threading.Event], None]] = [self._run_detector]
        for camera in self._cameras:
            publish = functools.partial(self._replace_pending, camera)
            tasks.append(functools.partial(follow_source, camera.settings, publish))
        threads = [threading.Thread(target=run_task, args=[task], daemon=True) for task in tasks]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop_event.set()
            for thread in threads:  # native code that outlives the interpreter would abort it
                thread.join()

    def _get_wall_error_s(self) -> float:
        return self._encoder.service_state.wall_error_ns / SECOND_NS

    def _replace_pending(self, camera: CalibratedCamera, item: VideoImage | StreamError) -> None:
        item = camera.mark_freeze(item)
        with self._condition:
            self._pending[camera] = item
            self._condition.notify()

    def _run_detector(self, stop_event: threading.Event) -> None:
        due_times_s = dict.fromkeys(self._cameras, 0.0)
        while not stop_event.is_set():
            with self._condition:
                if not self._condition.wait_for(lambda: self._pending, _WAIT_TIMEOUT_S):
                    continue
                camera = next(iter(self._pending))
            stop_event.wait(max(due_times_s[camera] - time.monotonic(), 0))
            with self._condition:
                item = self._pending.pop(camera)
            due_times_s[camera] = time.monotonic() + _MIN_IMAGE_INTERVAL_S
            self._submit_item(camera, item)

    def _submit_item(self, camera: CalibratedCamera, item: VideoImage | StreamError) -> None:
        name = camera.settings.name
        if pose := self._encoder.service_state.pose:
            camera.apply_pose(PolePose(*pose))
        if isinstance(item, StreamError):
            if not camera.settings.is_stream:
                camera.monitor.forget_images()
            self._report_fault(camera, f"its source is lost: {item}")
        elif item.is_frozen:
            self._report_fault(camera, FROZEN_FAULT)
        elif isinstance(detections := camera.process_frame(item.frame, time.monotonic()), str):
            self._report_fault(camera, detections)
        else:
            self._declare_field(camera)
            self._encoder.submit_image(detections, round(item.capture_s * SECOND_NS), name)
            clock = "the camera's clock" if item.has_camera_time else "their arrival"
            self._log_state(camera, logging.INFO, f"working, with images timed by {clock}")

    def _declare_field(self, camera: CalibratedCamera) -> None:
        name, field_m = camera.settings.name, camera.field_of_view_m
        if field_m != self._fields_m.get(camera):
            self._fields_m[camera] = field_m
            self._encoder.set_field_of_view(field_m, name)
            areas_m2 = (cv2.contourArea(np.array(item or [(0, 0)], np.float32)) for item in field_m)
            message = "camera %s: sees vehicles on %.0f square metres, and pedestrians on %.0f"
            logger.info(message, name, *areas_m2)

    def _report_fault(self, camera: CalibratedCamera, fault: str) -> None:
        self._encoder.submit_image(None, 0, camera.settings.name)
        self._log_state(camera, logging.WARNING, f"blind, because {fault}")

    def _log_state(self, camera: CalibratedCamera, level: int, state: str) -> None:
        if self._states.get(camera) != state:
            self._states[camera] = state
            logger.log(level, "camera %s: %s", camera.settings.name, state)
