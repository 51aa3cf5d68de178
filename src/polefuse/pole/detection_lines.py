"""Validates what a detector reports. docs/connect/detectors.md describes the format."""

import math
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Annotated, Any, BinaryIO, Final

import msgspec
import numpy as np

from polefuse.codec.detection_tokens import DETECTION_DTYPE, OPTIONAL_FIELD_LIMITS, Detections
from polefuse.constants import SECOND_NS
from polefuse.errors import InputError
from polefuse.pole.encoder import DEFAULT_SENSOR

MAX_LINE_BYTES: Final = 1 << 20  # about 10,000 boxes

_LOG_RECORD_KEYS: Final = {"level", "levelname", "severity", "message", "msg"}
_POSITION_KEYS: Final = {"x_m", "y_m", "x", "y"}
_LABEL_KEYS: Final = {"score", "class"}
_DETECTION_KEYS: Final = _POSITION_KEYS | _LABEL_KEYS
_OBJECT_LIST_KEYS: Final = {"detections", "objects"}
_TOTAL_KEYS: Final = {"count", "total"}

_Sigma = Annotated[float, msgspec.Meta(ge=0, le=100)]


class _Box(msgspec.Struct, forbid_unknown_fields=True):
    x_m: float
    y_m: float
    score: Annotated[float, msgspec.Meta(ge=0, le=1)]
    class_name: str = msgspec.field(name="class")
    heading_rad: float | None = None
    radial_speed_m_s: float | None = None
    length_m: float | None = None
    width_m: float | None = None
    radial_sigma_m: _Sigma | None = None
    tangential_sigma_m: _Sigma | None = None


class Line(msgspec.Struct, forbid_unknown_fields=True):
    """One image of one sensor."""

    detections: list[dict[str, Any]] | None  # None: the sensor cannot see
    time_s: Annotated[float, msgspec.Meta(ge=0, le=1e10)] | None = None
    latency_s: Annotated[float, msgspec.Meta(ge=0, le=10)] | None = None
    image_index: int | None = None  # changes with each image
    sensor: str = DEFAULT_SENSOR
    field_of_view_m: list[Any] | dict[str, Any] | None = None  # None: as before

    def __post_init__(self) -> None:
        if self.time_s is not None and self.latency_s is not None:
            raise ValueError("expected either time_s or latency_s, got both")
        # Without a time or a counter, a hung detector's empty lists would be an empty road.
        is_timed = self.time_s is not None or None not in (self.latency_s, self.image_index)
        if self.detections is not None and not is_timed:
            raise ValueError(
                "expected time_s, the Unix time of the image's capture; or else both latency_s, "
                "the time since its capture, and image_index, the camera's image counter"
            )

    def compute_capture_ns(self) -> int:
        """Return the Unix time of the image, for a line that has just arrived."""
        if self.time_s is not None:
            return round(self.time_s * SECOND_NS)
        return time.time_ns() - round((self.latency_s or 0) * SECOND_NS)


def split_lines(file: BinaryIO) -> Iterator[bytes]:
    """Yield the lines of file. Of one above MAX_LINE_BYTES, yield only enough to show that."""
    is_continued = False
    while text := file.readline(MAX_LINE_BYTES + 1):
        if not is_continued:
            yield text
        is_continued = not text.endswith(b"\n")


def convert_boxes(items: Sequence[Mapping[str, Any]]) -> tuple[Detections, list[str]]:
    """Return the boxes of one image, without class_index, and their class names."""
    try:
        parsed = msgspec.convert(msgspec.to_builtins(items, enc_hook=float), list[_Box])
    except (msgspec.ValidationError, TypeError, ValueError) as error:
        raise InputError(f"detections: {error}") from None
    boxes: Detections = np.zeros(len(parsed), DETECTION_DTYPE)
    boxes["position_m"] = [complex(item.x_m, item.y_m) for item in parsed]
    boxes["score"] = [item.score for item in parsed]
    sigmas_m = [(item.radial_sigma_m or 0, item.tangential_sigma_m or 0) for item in parsed]
    boxes["variances_m2"] = np.reshape(sigmas_m, (-1, 2)) ** 2
    for item in parsed:
        if not math.isfinite(item.x_m + item.y_m):
            raise InputError(f"x_m and y_m are {item.x_m} and {item.y_m}, expected finite numbers")
    for name, (lower, upper) in OPTIONAL_FIELD_LIMITS.items():
        values = [math.nan if (value := getattr(item, name)) is None else value for item in parsed]
        for value in values:
            if value < lower or value > upper:
                raise InputError(f"{name} is {value:g}, expected {lower:.4g} to {upper:.4g}")
        boxes[name] = values
    return boxes, [item.class_name for item in parsed]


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
    """Return whether a JSON value is a number, or a map of statistics that holds no detection.

    Nested maps without a total must hold integers, unlike the measurements in a map by track ID.
    """
    if not (isinstance(value, dict) and value) or _has_objects(value):
        return isinstance(value, int | float)
    return bool(value.keys() & _TOTAL_KEYS) or all(
        all(not isinstance(leaf, float | list | str) for leaf in item.values()) and _is_count(item)
        if isinstance(item, dict)
        else item is None or _is_count(item)
        for item in value.values()
    )


def _has_object_list(fields: Mapping[str, Any], keys: Iterable[str]) -> bool:
    """Return whether fields has one of keys, with a value other than a count or a map of counts."""
    return any(not _is_count(fields[key]) for key in keys if key in fields)


def resembles_image(fields: Mapping[str, Any]) -> bool:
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
