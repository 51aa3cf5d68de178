"""An encoder for detectors that report lists of objects instead of feature tokens."""

import contextlib
import json
import logging
import math
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.detection_tokens import (
    DETECTION_TOKEN_WIDTH,
    Detections,
    build_detection_tokens,
    compute_default_variances,
)
from polefuse.codec.head import MAX_LOG_NOISE_FACTOR
from polefuse.codec.sensor_calibration import (
    SensorSettings,
    calibrate_detections,
    read_sensor_settings,
    select_detections,
)
from polefuse.constants import BUS, SECOND_NS, TOKENS_PER_POLE
from polefuse.errors import InputError
from polefuse.pole.declaration import convert_field_of_view
from polefuse.pole.detection_lines import MAX_LINE_BYTES, Line, convert_boxes, resembles_image
from polefuse.pole.encoder import (
    DEFAULT_SENSOR,
    MAX_SENSORS_PER_POLE,
    EncodedFrame,
    EncoderOutput,
    NoView,
    SensorOutput,
    ServiceState,
)
from polefuse.pole.labels import (
    UNKNOWN_LABEL_WARNING,
    Role,
    get_label,
    select_road_users,
)
from polefuse.pole.person_history import PersonHistory
from polefuse.pole.radar_labels import RadarLabels
from polefuse.wire.field_of_view import FieldOfView
from polefuse.wire.long_range import MAX_LONG_RANGE_M

_LOG_INTERVAL_S: Final = 10.0
_INVALID_SENSOR_FRAMES: Final = 10
_MIN_BODY_RADII_M: Final = (0.8, 0.2)  # of a motor vehicle, and of any other road user

logger = logging.getLogger(__name__)


class SensorImage(NamedTuple):
    """What one sensor detected at one time."""

    sensor: str
    capture_ns: int
    detections: Detections
    has_unknown_label: bool = False  # or else too many boxes; either may hide a road user


def calibrate_image(settings: SensorSettings, pole: int, image: SensorImage) -> SensorImage:
    """Return the calibrated detections of image that are within range, with their true time."""
    calibration = settings.get_calibration(pole, image.sensor)
    is_near = np.abs(image.detections["position_m"]) <= MAX_LONG_RANGE_M
    detections = image.detections[is_near & (not calibration.is_excluded)]
    capture_ns = image.capture_ns - round(max(calibration.latency_s, 0) * SECOND_NS)
    calibrated = calibrate_detections(calibration, detections)
    # A detector may know that a position is worse than usual, as when the image's border cuts it.
    limits_m2 = math.exp(MAX_LOG_NOISE_FACTOR) * compute_default_variances(calibrated["position_m"])
    stated_m2 = np.minimum(detections["variances_m2"], limits_m2)
    calibrated["variances_m2"] = np.maximum(calibrated["variances_m2"], stated_m2)
    return image._replace(capture_ns=capture_ns, detections=calibrated)


def encode_images(
    settings: SensorSettings, object_log_odds: float, images: Sequence[SensorImage]
) -> dict[str, SensorOutput]:
    """Return, by sensor, the likeliest detections of the calibrated images of one pole."""
    return {image.sensor: _encode_image(settings, object_log_odds, image) for image in images}


def _remove_second_boxes(detections: Detections) -> Detections:
    """Return detections without the doubtful ones whose body overlaps that of a likely one.

    Fusion takes two tokens of one image for two objects, and would share the votes between them.
    """
    is_likely, positions_m = detections["log_odds"] >= 0, detections["position_m"]
    radii_m = np.where(detections["class_index"] <= BUS, *_MIN_BODY_RADII_M)
    distances_m = np.abs(positions_m[:, None] - positions_m[is_likely])
    has_overlap = (distances_m < radii_m[:, None] + radii_m[is_likely]).any(axis=1)
    return np.asarray(detections[is_likely | ~has_overlap])


def _encode_image(
    settings: SensorSettings, object_log_odds: float, image: SensorImage
) -> EncodedFrame:
    detections = _remove_second_boxes(select_detections(settings, image.detections))
    is_truncated = bool((detections["log_odds"][TOKENS_PER_POLE:] >= 0).any())
    detections = detections[:TOKENS_PER_POLE]
    view = EncodedFrame(
        np.zeros((TOKENS_PER_POLE, DETECTION_TOKEN_WIDTH), np.float16),
        np.zeros(TOKENS_PER_POLE, np.float32),
        np.zeros((TOKENS_PER_POLE, 2), np.float32),
        image.capture_ns,
        is_truncated or image.has_unknown_label,
    )
    positions_m = detections["position_m"]
    view.tokens[: len(detections)] = build_detection_tokens(detections, object_log_odds)
    view.salience[: len(detections)] = 0.5 + 0.5 * np.tanh(detections["log_odds"] / 2)
    view.location_xy_m[: len(detections)] = np.column_stack([positions_m.real, positions_m.imag])
    return view


def _normalize_name(sensor: str) -> str:
    return sensor.strip().lower() or DEFAULT_SENSOR


class DetectionEncoder:
    """An Encoder for the images that other threads submit. pole is the pole's ID in the site."""

    def __init__(self, bundle: ModelBundle, pole: int) -> None:
        self._pole, self._lock = pole, threading.Lock()
        self._inputs: dict[str, SensorImage | NoView] = {}  # of every sensor so far
        # Whether it has had several invalid images, and for how many more frames they count.
        self._invalid_sensors: dict[str, tuple[bool, int]] = {}
        self._stamping_sensors: set[str] = set()  # their lines have stated a time
        self._image_indices: dict[str, int | None] = {}  # of each sensor's newest image
        self._fields_m: dict[str, FieldOfView] = {}  # by sensor
        self._histories: dict[str, PersonHistory] = {}  # by sensor
        self._radar_labels = RadarLabels()
        self._log_times_s: dict[str, float] = {}  # by message format
        self._fitted_sensors: dict[str, NoView] = {}  # their output before their first image
        self.service_state = ServiceState()
        self.set_bundle(bundle)

    def set_service_state(self, state: ServiceState) -> None:
        """Keep state for the threads that submit images."""
        self.service_state = state

    def set_bundle(self, bundle: ModelBundle) -> None:
        """Use the calibration of bundle for the following frames."""
        self._settings, self._object_log_odds = read_sensor_settings(bundle), bundle.object_log_odds
        self._fitted_sensors = dict.fromkeys(self._fitted_sensors, NoView.UNUSED) | {
            item.sensor: NoView.BLIND
            for item in self._settings.calibrations
            if item.pole == self._pole
        }

    def submit_image(
        self,
        detections: Sequence[Mapping[str, Any]] | None,
        capture_ns: int,
        sensor: str = DEFAULT_SENSOR,
    ) -> None:
        """Replace the newest image of sensor. None, or an InputError, means that it cannot see.

        A detection's keys are the columns of a recording. capture_ns is the Unix time at which the
        sensor took the image, on the clock of time.time_ns().
        """
        try:
            self._store_image(detections, capture_ns, sensor)
        except InputError:
            self._store_image(None, capture_ns, sensor)
            raise

    def set_field_of_view(self, field_of_view_m: object, sensor: str = DEFAULT_SENSOR) -> None:
        """Declare where sensor detects road users, from its next image on.

        field_of_view_m is a pole-local polygon, or maps `vehicles` and `pedestrians` to one each.
        """
        field_m, sensor = convert_field_of_view(field_of_view_m), _normalize_name(sensor)
        if sensor in self._fields_m or len(self._fields_m) <= MAX_SENSORS_PER_POLE:
            self._fields_m[sensor] = field_m

    def read_lines(self, lines: Iterable[bytes]) -> None:
        """Submit one image per line of JSON. An invalid line is logged and skipped."""
        for number, text in enumerate(lines, start=1):
            try:
                if len(text) > MAX_LINE_BYTES:
                    raise InputError(f"it is longer than {MAX_LINE_BYTES} bytes")
                if text.strip():
                    self._store_line(self._decode_line(text))
            except (InputError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                self._log_warning("line %d of the detections is skipped: %s", number, error)

    def encode_frame(self, frame: int) -> EncoderOutput:
        """Return, by sensor, the newest image that was submitted since the previous call.

        If DEFAULT_SENSOR is the only one, return its output alone.
        """
        with self._lock:
            inputs = self._age_invalid_sensors() | self._fitted_sensors | self._inputs
            for sensor, item in inputs.items():
                if isinstance(item, SensorImage):
                    self._inputs[sensor] = NoView.NO_NEW_IMAGE
        settings = self._settings
        outputs: dict[str, SensorOutput] = {}
        for sensor, item in inputs.items():
            if settings.get_calibration(self._pole, sensor).is_excluded:
                outputs[sensor] = NoView.BLIND  # no other sensor is known to cover its field
            elif isinstance(item, NoView):
                outputs[sensor] = item
            else:
                image = calibrate_image(settings, self._pole, item)
                view = _encode_image(settings, self._object_log_odds, image)
                outputs[sensor] = view._replace(
                    is_clock_unknown=sensor in self._stamping_sensors,
                    field_of_view_m=self._fields_m.get(sensor),
                )
        if outputs.keys() <= {DEFAULT_SENSOR}:
            return outputs.get(DEFAULT_SENSOR, NoView.BLIND)
        return outputs

    def _decode_line(self, text: bytes) -> Line:
        """Decode text. An invalid line counts as an image of its sensor, if it identifies one."""
        try:
            return msgspec.json.decode(text, type=Line)
        except msgspec.DecodeError:
            with contextlib.suppress(ValueError):
                fields = json.loads(text)
                if isinstance(fields, dict) and resembles_image(fields):
                    self._record_invalid_image(_normalize_name(str(fields.get("sensor") or "")))
            raise

    def _log_warning(self, message: str, *arguments: object) -> None:
        if time.monotonic() >= self._log_times_s.get(message, -math.inf):
            self._log_times_s[message] = time.monotonic() + _LOG_INTERVAL_S
            logger.warning(message, *arguments)

    def _store_line(self, line: Line) -> None:
        sensor = _normalize_name(line.sensor)
        if line.field_of_view_m is not None:
            try:
                self.set_field_of_view(line.field_of_view_m, sensor)
            except InputError:
                self._record_invalid_image(sensor)
                raise
        index = None if line.detections is None else line.image_index
        if index is None or index != self._image_indices.get(sensor):
            is_stamped = line.time_s is not None
            self._store_image(line.detections, line.compute_capture_ns(), sensor, is_stamped)
            if sensor in self._inputs:
                self._image_indices[sensor] = index

    def _build_image(
        self, detections: Sequence[Mapping[str, Any]], capture_ns: int, sensor: str
    ) -> SensorImage:
        if capture_ns is None:
            raise InputError("capture_ns is None, expected the Unix time of the image's capture")
        boxes, names = convert_boxes(detections)
        labels = list(map(get_label, names))
        for name, label in zip(names, labels, strict=True):
            if label.role is Role.UNKNOWN:
                self._log_warning(UNKNOWN_LABEL_WARNING, f"sensor {sensor!r:.60}", name)
        history = self._histories.get(sensor) or PersonHistory()
        users = select_road_users(boxes, labels, capture_ns, history)
        if sensor in self._inputs:  # which limits the number of sensors
            self._histories[sensor] = history
            self._radar_labels.add_image(sensor, capture_ns, users[0])
        return SensorImage(sensor, capture_ns, *users)

    def _store_image(
        self,
        detections: Sequence[Mapping[str, Any]] | None,
        capture_ns: int,
        sensor: str,
        is_stamped: bool = False,
    ) -> None:
        """An invalid image raises InputError, and leaves the previous one valid.

        is_stamped says that capture_ns may come from the sensor's own clock.
        """
        sensor = _normalize_name(sensor)
        item: SensorImage | NoView = NoView.BLIND
        if detections is not None:
            try:
                item = self._build_image(detections, capture_ns, sensor)
            except InputError:
                self._record_invalid_image(sensor)
                raise
        with self._lock:
            # One name beyond the limit makes the agent report it.
            if sensor in self._inputs or len(self._inputs) <= MAX_SENSORS_PER_POLE:
                self._inputs[sensor] = item
                if is_stamped:
                    self._stamping_sensors.add(sensor)

    def _record_invalid_image(self, sensor: str) -> None:
        with self._lock:
            invalid = self._invalid_sensors
            if sensor in invalid or len(invalid) + len(self._inputs) < MAX_SENSORS_PER_POLE:
                invalid[sensor] = sensor in invalid, _INVALID_SENSOR_FRAMES

    def _age_invalid_sensors(self) -> dict[str, NoView]:
        """Return the outputs of sensors without a valid image: blind while invalid ones recur."""
        outputs = {}
        for sensor, (is_recurring, frame_count) in list(self._invalid_sensors.items()):
            if is_recurring:
                outputs[sensor] = NoView.BLIND if frame_count else NoView.UNUSED
            self._invalid_sensors[sensor] = is_recurring, frame_count - 1
            if not frame_count:
                del self._invalid_sensors[sensor]
        return outputs
