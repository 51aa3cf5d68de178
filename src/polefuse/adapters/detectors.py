"""Detector zones, and the calls that results place on them."""

from pathlib import Path
from typing import Annotated, Final, Literal

import shapely
from msgspec import Meta
from shapely import affinity

from polefuse.config.files import decode_toml, read_file
from polefuse.config.site import Host, Id, Port, Record
from polefuse.results.schema import DetectedObject, Result

DetectorKind = Literal["vehicle", "pedestrian"]
# The actuation bits of each detector group. Bit 0 of group g is detector 8g - 7.
GroupBits = dict[tuple[DetectorKind, int], int]

_DETECTORS_PER_GROUP: Final = 8
# Results cover this range, so a zone outside it would never place a call.
_MAX_RANGE_M: Final = 40.0


class Zone(Record, frozen=True):
    """An area, in metres east and north of the intersection's centre, that calls a detector."""

    kind: DetectorKind
    detector: Annotated[int, Meta(ge=1, le=255)]
    polygon_m: Annotated[list[tuple[float, float]], Meta(min_length=3, max_length=100)]

    def __post_init__(self) -> None:
        if not all(x_m**2 + y_m**2 <= _MAX_RANGE_M**2 for x_m, y_m in self.polygon_m):
            raise ValueError(f"polygon_m must lie within {_MAX_RANGE_M:g} m of the centre")
        if not shapely.Polygon(self.polygon_m).is_valid:
            raise ValueError("polygon_m intersects itself or has no area")


class ControllerSettings(Record, frozen=True):
    """The contents of a controller file."""

    intersection: Id
    host: Host
    # With a longer one, a request could exceed the size that every SNMPv1 agent accepts.
    community: Annotated[str, Meta(pattern=r"^[ -~]{1,64}\Z")]
    zones: Annotated[list[Zone], Meta(min_length=1, max_length=1000)]
    port: Port = 161
    min_score: Annotated[float, Meta(ge=0, le=1)] = 0.3
    fail_safe_s: Annotated[float, Meta(ge=0.5, le=10)] = 1.0


def load_controller_settings(path: Path) -> ControllerSettings:
    """Read and validate a controller file."""
    return read_file(path, lambda text: decode_toml(text, ControllerSettings))


def _build_footprint(item: DetectedObject) -> shapely.Polygon:
    half_length_m, half_width_m = item.length_m / 2, item.width_m / 2
    box = shapely.box(
        item.x_m - half_length_m,
        item.y_m - half_width_m,
        item.x_m + half_length_m,
        item.y_m + half_width_m,
    )
    return affinity.rotate(box, item.heading_rad, use_radians=True)


class DetectorBank:
    """Calls the detectors whose zones are occupied, or all of them without a recent result."""

    def __init__(self, settings: ControllerSettings) -> None:
        self._settings = settings
        self._zone_index = shapely.STRtree(
            [shapely.Polygon(zone.polygon_m) for zone in settings.zones]
        )
        self._occupied_zones: set[int] = set()
        self._valid_until_s = -float("inf")

    def add_result(self, result: Result, unix_s: float, monotonic_s: float) -> None:
        """Update the occupancy, which is valid until fail_safe_s after result's capture."""
        if result.status != "result":
            return
        age_s = max(unix_s - result.capture_time_ms / 1000, 0)
        self._valid_until_s = monotonic_s + self._settings.fail_safe_s - age_s
        self._occupied_zones = {
            index
            for item in result.objects
            if item.score >= self._settings.min_score
            for index in self._zone_index.query(_build_footprint(item), "intersects").tolist()
            if (self._settings.zones[index].kind == "pedestrian")
            == (item.class_name == "pedestrian")
        }

    def is_stale(self, monotonic_s: float) -> bool:
        return monotonic_s >= self._valid_until_s

    def compute_group_bits(self, monotonic_s: float) -> GroupBits:
        """Return the bits of every group that has a configured detector."""
        bits: GroupBits = {}
        for index, zone in enumerate(self._settings.zones):
            group_index, bit = divmod(zone.detector - 1, _DETECTORS_PER_GROUP)
            is_called = self.is_stale(monotonic_s) or index in self._occupied_zones
            key = zone.kind, group_index + 1
            bits[key] = bits.get(key, 0) | is_called << bit
        return bits
