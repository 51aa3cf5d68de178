"""An encoder for detectors that report lists of objects instead of feature tokens."""

import contextlib
import json
import logging
import math
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated, Any, Final, NamedTuple

import msgspec
import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.detection_tokens import (
    DETECTION_DTYPE,
    DETECTION_TOKEN_WIDTH,
    OPTIONAL_FIELD_LIMITS,
    Detections,
    build_detection_tokens,
)
from polefuse.codec.sensor_calibration import (
    SensorSettings,
    calibrate_detections,
    read_sensor_settings,
    select_detections,
)
from polefuse.constants import BUS, CLASS_NAMES, SECOND_NS, TOKENS_PER_POLE
from polefuse.errors import InputError
from polefuse.pole.encoder import (
    DEFAULT_SENSOR,
    MAX_SENSORS_PER_POLE,
    EncodedFrame,
    EncoderOutput,
    NoView,
    SensorOutput,
)
from polefuse.wire.long_range import MAX_LONG_RANGE_M

_LOG_INTERVAL_S: Final = 10.0
_LOG_RECORD_KEYS: Final = {"level", "levelname", "severity", "message", "msg"}
_POSITION_KEYS: Final = {"x_m", "y_m", "x", "y"}
_LABEL_KEYS: Final = {"score", "class"}
_DETECTION_KEYS: Final = _POSITION_KEYS | _LABEL_KEYS
_OBJECT_LIST_KEYS: Final = {"detections", "objects"}
_INVALID_SENSOR_FRAMES: Final = 10
_MIN_BODY_RADII_M: Final = (0.8, 0.2)  # of a motor vehicle, and of any other road user

logger = logging.getLogger(__name__)


class SensorImage(NamedTuple):
    """What one sensor detected at one time."""

    sensor: str
    capture_ns: int
    detections: Detections


class _Detection(msgspec.Struct, forbid_unknown_fields=True):
    x_m: float
    y_m: float
    score: Annotated[float, msgspec.Meta(ge=0, le=1)]
    class_name: str = msgspec.field(name="class")
    heading_rad: float | None = None
    radial_speed_m_s: float | None = None
    length_m: float | None = None
    width_m: float | None = None


class _Line(msgspec.Struct, forbid_unknown_fields=True):
    detections: list[dict[str, Any]] | None  # None: the sensor cannot see
    time_s: Annotated[float, msgspec.Meta(ge=0, le=1e10)] | None = None
    sensor: str = DEFAULT_SENSOR


def _convert_detections(items: Sequence[Mapping[str, Any]]) -> Detections:
    try:
        parsed = msgspec.convert(msgspec.to_builtins(items, enc_hook=float), list[_Detection])
    except (msgspec.ValidationError, TypeError, ValueError) as error:
        raise InputError(f"detections: {error}") from None
    detections: Detections = np.zeros(len(parsed), DETECTION_DTYPE)
    for detection, item in zip(detections, parsed, strict=True):
        if (class_name := item.class_name.lower()) not in CLASS_NAMES:
            raise InputError(f"class is {class_name!r:.60}, expected {', '.join(CLASS_NAMES)}")
        if not math.isfinite(item.x_m + item.y_m):
            raise InputError(f"x_m and y_m are {item.x_m} and {item.y_m}, expected finite numbers")
        detection["position_m"], detection["score"] = complex(item.x_m, item.y_m), item.score
        detection["class_index"] = CLASS_NAMES.index(class_name)
        for name, (lower, upper) in OPTIONAL_FIELD_LIMITS.items():
            value = getattr(item, name)
            detection[name] = math.nan if value is None else value
            if detection[name] < lower or detection[name] > upper:
                raise InputError(f"{name} is {value:g}, expected {lower:.4g} to {upper:.4g}")
    return detections


def calibrate_image(settings: SensorSettings, pole: int, image: SensorImage) -> SensorImage:
    """Return the calibrated detections of image that are within range, with their true time."""
    calibration = settings.get_calibration(pole, image.sensor)
    is_near = np.abs(image.detections["position_m"]) <= MAX_LONG_RANGE_M
    detections = image.detections[is_near & (not calibration.is_excluded)]
    capture_ns = image.capture_ns - round(max(calibration.latency_s, 0) * SECOND_NS)
    return SensorImage(image.sensor, capture_ns, calibrate_detections(calibration, detections))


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
        is_truncated,
    )
    positions_m = detections["position_m"]
    view.tokens[: len(detections)] = build_detection_tokens(detections, object_log_odds)
    view.salience[: len(detections)] = 0.5 + 0.5 * np.tanh(detections["log_odds"] / 2)
    view.location_xy_m[: len(detections)] = np.column_stack([positions_m.real, positions_m.imag])
    return view


def _normalize_name(sensor: str) -> str:
    return sensor.strip().lower() or DEFAULT_SENSOR


def _has_objects(value: object) -> bool:
    """Return whether a JSON value holds a detection or a list of records, at any depth."""
    if isinstance(value, dict):
        return bool(value.keys() & _DETECTION_KEYS) or any(map(_has_objects, value.values()))
    return isinstance(value, list) and all(isinstance(item, dict | list) for item in value)


def _has_labelled_position(value: object) -> bool:
    """Return whether a JSON value holds a record with a position and a score or class."""
    if not isinstance(value, dict):
        return isinstance(value, list) and any(map(_has_labelled_position, value))
    is_detection = value.keys() & _POSITION_KEYS and value.keys() & _LABEL_KEYS
    return bool(is_detection) or any(map(_has_labelled_position, value.values()))


def _is_count(value: object) -> bool:
    """Return whether a JSON value is a number, or a map of numbers that is no detection."""
    if isinstance(value, dict) and value and not _has_objects(value):
        return all(isinstance(item, int | float) for item in value.values())
    return isinstance(value, int | float)


def _has_object_list(fields: Mapping[str, Any], keys: Iterable[str]) -> bool:
    """Return whether fields has one of keys, with a value other than a count or a map of counts."""
    return any(not _is_count(fields[key]) for key in keys if key in fields)


def _is_image(fields: Mapping[str, Any]) -> bool:
    """Return whether an invalid line is meant as an image, unlike a log record naming a sensor."""
    if fields.keys() & _LOG_RECORD_KEYS:
        return isinstance(fields.get("detections"), list)
    if _has_object_list(fields, ["detections"]):
        return True
    if not fields.keys() & {"sensor", "detections"}:
        return False
    if "time_s" in fields:
        # A null stands for the object list only under such a key, or as the only other field.
        keys = fields.keys() - {"sensor", "time_s"}
        list_keys = keys if len(keys) == 1 else keys & _OBJECT_LIST_KEYS
        return any(fields[key] is None for key in list_keys) or _has_objects(fields)
    return _has_labelled_position(fields) or any(
        _has_object_list(value, _OBJECT_LIST_KEYS)
        if isinstance(value, dict)
        else _has_objects(value)
        for value in fields.values()
    )


class DetectionEncoder:
    """An Encoder for the images that other threads submit. pole is the pole's ID in the site."""

    def __init__(self, bundle: ModelBundle, pole: int) -> None:
        self._pole, self._lock = pole, threading.Lock()
        self._inputs: dict[str, SensorImage | NoView] = {}  # of every sensor so far
        # Whether it has had several invalid images, and for how many more frames they count.
        self._invalid_sensors: dict[str, tuple[bool, int]] = {}
        self._stamping_sensors: set[str] = set()  # their lines have stated a time
        self._fitted_sensors: dict[str, NoView] = {}  # their output before their first image
        self.set_bundle(bundle)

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
        capture_ns: int | None = None,
        sensor: str = DEFAULT_SENSOR,
    ) -> None:
        """Replace the newest image of sensor. None, or an InputError, means that it cannot see.

        A detection's keys are the columns of a recording. capture_ns defaults to time.time_ns().
        """
        try:
            self._store_image(detections, capture_ns, sensor)
        except InputError:
            self._store_image(None, None, sensor)
            raise

    def read_lines(self, lines: Iterable[bytes]) -> None:
        """Submit one image per line of JSON. An invalid line is logged and skipped."""
        next_log_s = -math.inf
        for number, text in enumerate(lines, start=1):
            try:
                if text.strip():
                    line = self._decode_line(text)
                    capture_ns = None if line.time_s is None else round(line.time_s * SECOND_NS)
                    self._store_image(line.detections, capture_ns, line.sensor, is_line=True)
            except (InputError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                if time.monotonic() >= next_log_s:
                    next_log_s = time.monotonic() + _LOG_INTERVAL_S
                    logger.warning("line %d of the detections is skipped: %s", number, error)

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
                outputs[sensor] = view._replace(is_clock_unknown=sensor in self._stamping_sensors)
        if outputs.keys() <= {DEFAULT_SENSOR}:
            return outputs.get(DEFAULT_SENSOR, NoView.BLIND)
        return outputs

    def _decode_line(self, text: bytes) -> _Line:
        """Decode text. An invalid line counts as an image of its sensor, if it identifies one."""
        try:
            return msgspec.json.decode(text, type=_Line)
        except msgspec.DecodeError:
            with contextlib.suppress(ValueError):
                fields = json.loads(text)
                if isinstance(fields, dict) and _is_image(fields):
                    self._record_invalid_image(_normalize_name(str(fields.get("sensor") or "")))
            raise

    def _store_image(
        self,
        detections: Sequence[Mapping[str, Any]] | None,
        capture_ns: int | None,
        sensor: str,
        is_line: bool = False,
    ) -> None:
        """An invalid image raises InputError, and leaves the previous one valid."""
        sensor = _normalize_name(sensor)
        item: SensorImage | NoView = NoView.BLIND
        if detections is not None:
            try:
                converted = _convert_detections(detections)
            except InputError:
                self._record_invalid_image(sensor)
                raise
            item = SensorImage(
                sensor, time.time_ns() if capture_ns is None else capture_ns, converted
            )
        with self._lock:
            # One name beyond the limit makes the agent report it.
            if sensor in self._inputs or len(self._inputs) <= MAX_SENSORS_PER_POLE:
                self._inputs[sensor] = item
                if is_line and capture_ns is not None:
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
