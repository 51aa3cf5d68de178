"""The camera file: a detector, and each camera's stream and control points."""

import cmath
import math
from pathlib import Path
from typing import Annotated, Final, Literal

from msgspec import Meta
from msgspec.structs import replace

from polefuse.config.files import decode_toml, read_file
from polefuse.config.geography import LocalProjection
from polefuse.config.site import Record
from polefuse.pole.encoder import MAX_SENSORS_PER_POLE
from polefuse.pole.labels import Role, get_label

MAX_RANGE_M: Final = 200.0
_STREAM_PREFIXES: Final = ("rtsp://", "rtsps://")

_Number = Annotated[float, Meta(ge=-1e6, le=1e6)]
_Pair = tuple[_Number, _Number]
_Latitude = Annotated[float, Meta(ge=-85, le=85)]
_Longitude = Annotated[float, Meta(ge=-180, le=180)]
_Side = Annotated[int, Meta(ge=32, le=4096)]


class PolePose(Record, frozen=True):
    """The pole's row of the site's pole list."""

    latitude: _Latitude
    longitude: _Longitude
    heading: Annotated[float, Meta(ge=-360, le=360)]  # degrees clockwise from true north

    def localize_position(self, latitude: float, longitude: float) -> tuple[float, float]:
        """Return metres along the pole's heading, and to its left."""
        projection = LocalProjection(self.latitude, self.longitude)
        position_m = complex(*projection.project_position(latitude, longitude))
        position_m *= cmath.rect(1, math.radians(self.heading - 90))
        return position_m.real, position_m.imag


class ControlPoint(Record, frozen=True):
    """A point on the ground, and its pixel in the snapshot."""

    pixel: _Pair
    position_m: _Pair | None = None  # pole-local
    latitude: _Latitude | None = None
    longitude: _Longitude | None = None

    def __post_init__(self) -> None:
        degree_count = (self.latitude is not None) + (self.longitude is not None)
        if degree_count != (2 if self.position_m is None else 0):
            raise ValueError("expected either position_m, or latitude and longitude")


class _LocalizedPoint(ControlPoint, frozen=True):
    """It keeps any latitude and longitude beside the position_m that follows from them."""

    def __post_init__(self) -> None:
        pass


class Lens(Record, frozen=True):
    """What is known of a lens, in the pixels of the snapshot."""

    horizontal_field_deg: Annotated[float, Meta(ge=2, le=150)] | None = None
    focal_length_px: Annotated[float, Meta(ge=10, le=1e5)] | None = None
    principal_point_px: _Pair | None = None
    distortion: Annotated[tuple[_Number, ...], Meta(max_length=5)] = ()  # k1, k2, p1, p2, k3

    def __post_init__(self) -> None:
        if self.focal_length_px and self.horizontal_field_deg:
            raise ValueError("expected either focal_length_px or horizontal_field_deg, got both")
        if self.distortion and not self.focal_length_px:
            raise ValueError("distortion needs the focal_length_px that it was measured with")


class CameraSettings(Record, frozen=True):
    """One camera. Its source may hold a password, so no message repeats it."""

    name: Annotated[str, Meta(pattern=r"^[a-z0-9_-]{1,32}\Z")]
    source: Annotated[str, Meta(min_length=1)]
    points: Annotated[tuple[ControlPoint, ...], Meta(max_length=100)] = ()
    lens: Lens = Lens()
    region_px: Annotated[tuple[_Pair, ...], Meta(min_length=3, max_length=100)] = ()
    ca_file: str | None = None  # for rtsps; None: the system's authorities
    latency_s: Annotated[float, Meta(ge=0, le=0.5)] = 0.1
    freeze_timeout_s: Annotated[float, Meta(ge=0.5, le=60)] = 5.0
    # With inf, an empty street stays observed and places no calls, but a picture that freezes on it
    # under a clock or at a constant bit rate is never found. See journal/frozen-pictures.md.
    still_timeout_s: Annotated[float, Meta(ge=6)] = 9.0

    @property
    def is_stream(self) -> bool:
        return self.source.startswith(_STREAM_PREFIXES)

    @property
    def uses_tls(self) -> bool:
        return self.source.startswith("rtsps://")


class DetectorSettings(Record, frozen=True):
    """An ONNX model, and how to read its outputs."""

    model: str
    format: Literal["detr", "rt-detr", "yolo"]
    input_size_px: tuple[_Side, _Side] | None = None  # width and height
    classes: dict[str, str] | None = None  # by output index; None: those of COCO
    min_score: Annotated[float, Meta(gt=0, lt=1)] = 0.3
    thread_count: Annotated[int, Meta(ge=1, le=256)] | None = None

    def __post_init__(self) -> None:
        for index, name in (self.classes or {}).items():
            if not index.isdecimal() or get_label(name).role is Role.UNKNOWN:
                raise ValueError(
                    f"classes has {index} = {name!r}, expected an index and a class such as 'car'"
                )


class CameraFile(Record, frozen=True):
    """The contents of a camera file."""

    cameras: Annotated[
        tuple[CameraSettings, ...], Meta(min_length=1, max_length=MAX_SENSORS_PER_POLE)
    ]
    detector: DetectorSettings
    pole: PolePose | None = None

    def __post_init__(self) -> None:
        if len({camera.name for camera in self.cameras}) < len(self.cameras):
            raise ValueError("two cameras have the same name")


def _resolve_point(point: ControlPoint, pole: PolePose | None, label: str) -> ControlPoint:
    position_m = point.position_m
    if pole and point.latitude is not None and point.longitude is not None:
        position_m = pole.localize_position(point.latitude, point.longitude)
    if position_m is None:
        raise ValueError(f"{label} has latitude and longitude, which need the table [pole]")
    if (range_m := math.hypot(*position_m)) > MAX_RANGE_M:
        raise ValueError(
            f"{label} is {range_m:.0f} m from the pole, above the limit of {MAX_RANGE_M:.0f} m"
        )
    return _LocalizedPoint(point.pixel, position_m, point.latitude, point.longitude)


def _resolve_camera(
    camera: CameraSettings, pole: PolePose | None, directory: Path
) -> CameraSettings:
    label = f"camera {camera.name!r}"
    if not camera.is_stream:
        if not (directory / camera.source).is_file():
            raise ValueError(f"source of {label} is neither an rtsp:// address nor a file")
        camera = replace(camera, source=str(directory / camera.source))
    if camera.ca_file is not None:
        if not (directory / camera.ca_file).is_file():
            raise ValueError(f"ca_file of {label} is not a file: {directory / camera.ca_file}")
        camera = replace(camera, ca_file=str(directory / camera.ca_file))
    return localize_points(camera, pole)


def localize_points(camera: CameraSettings, pole: PolePose | None) -> CameraSettings:
    """Return camera with the position_m that its geographic points have at the pose pole."""
    label = f"camera {camera.name!r}"
    points = (
        _resolve_point(point, pole, f"point {number} of {label}")
        for number, point in enumerate(camera.points, 1)
    )
    return replace(camera, points=tuple(points))


def load_camera_file(path: Path) -> CameraFile:
    """Read the camera file at path. The result has absolute paths, and pole-local points."""
    directory = path.absolute().parent

    def parse_text(text: str) -> CameraFile:
        file = decode_toml(text, CameraFile)
        cameras = tuple(_resolve_camera(item, file.pole, directory) for item in file.cameras)
        detector = replace(file.detector, model=str(directory / file.detector.model))
        return replace(file, cameras=cameras, detector=detector)

    return read_file(path, parse_text)
