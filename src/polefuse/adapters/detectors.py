"""Detector zones, and the calls that results place on them."""

import cmath
import math
from collections.abc import Container, Iterable, Sequence
from pathlib import Path
from typing import Annotated, Final, Literal

import numpy as np
import shapely
from msgspec import Meta

from polefuse.adapters.ambiguity import list_possible_classes, select_objects
from polefuse.adapters.site_clock import compute_age_s
from polefuse.config.files import decode_toml, read_file
from polefuse.config.site import Host, Id, Port, Record
from polefuse.errors import InputError
from polefuse.results.coverage import Rectangle
from polefuse.results.schema import DetectedObject, Result, UnobservedArea

DetectorKind = Literal["vehicle", "pedestrian"]
# The actuation bits of each detector group. Bit 0 of group g is detector 8g - 7.
GroupBits = dict[tuple[DetectorKind, int], int]

_DETECTORS_PER_GROUP: Final = 8
# Results cover this range, so a zone outside it would never place a call.
_MAX_RANGE_M: Final = 40.0
# A zone with more than this share in a provisional area has had no traffic of its own.
_MIN_PROVISIONAL_SHARE: Final = 0.5
_CORNERS: Final = np.array([1 + 1j, -1 + 1j, -1 - 1j, 1 - 1j]) / 2  # in lengths and widths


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
    no_activity_s: Annotated[float, Meta(ge=0, le=86_400)] = 300.0

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def keys(self) -> list[tuple[int, str, str]]:
        """The intersection and the address, with each detector group, which no other file has."""
        groups = sorted(_compute_group_bits(self.zones, ()))
        return [(self.intersection, self.address, f"{kind}-{group}") for kind, group in groups]


def load_controller_settings(path: Path) -> ControllerSettings:
    """Read and validate a controller file."""
    return read_file(path, lambda text: decode_toml(text, ControllerSettings))


def load_controllers(paths: Iterable[Path]) -> list[ControllerSettings]:
    """Read the controller files at paths. A directory stands for its *.toml files."""
    controllers = []
    paths_by_group: dict[tuple[str, str, int], Path] = {}
    for given_path in paths:
        for path in sorted(given_path.glob("*.toml")) or [given_path]:
            controllers.append(settings := load_controller_settings(path))
            for kind, group in _compute_group_bits(settings.zones, ()):
                if other_path := paths_by_group.get((settings.address, kind, group)):
                    raise InputError(
                        f"{other_path} and {path} both write {kind} detector group {group} of "
                        f"{settings.address}"
                    )
                paths_by_group[settings.address, kind, group] = path
    return controllers


def _compute_group_bits(zones: Sequence[Zone], called_indices: Container[int]) -> GroupBits:
    bits: GroupBits = {}
    for index, zone in enumerate(zones):
        group_index, bit = divmod(zone.detector - 1, _DETECTORS_PER_GROUP)
        key = zone.kind, group_index + 1
        bits[key] = bits.get(key, 0) | (index in called_indices) << bit
    return bits


class _ZoneShape:
    def __init__(self, zone: Zone) -> None:
        self._polygon = shapely.Polygon(zone.polygon_m)
        self._bounds_m = self._polygon.bounds
        shapely.prepare(self._polygon)

    def compute_covered_share(self, rectangles: Iterable[Rectangle]) -> float:
        """Return the share of the zone's area in rectangles, which do not overlap."""
        west_m, south_m, east_m, north_m = self._bounds_m
        area_m2 = sum(
            shapely.clip_by_rect(self._polygon, west, south, east, north).area
            for west, south, east, north in rectangles
            if west < east_m and east > west_m and south < north_m and north > south_m
        )
        return float(area_m2 / self._polygon.area)

    def is_occupied(self, objects: Iterable[DetectedObject]) -> bool:
        """Return whether a footprint overlaps the zone. Cheap tests come first."""
        west_m, south_m, east_m, north_m = self._bounds_m
        candidates = []
        for item in objects:
            axis = cmath.rect(1, item.heading_rad)
            reach_x_m = (item.length_m * abs(axis.real) + item.width_m * abs(axis.imag)) / 2
            reach_y_m = (item.length_m * abs(axis.imag) + item.width_m * abs(axis.real)) / 2
            if (
                west_m - reach_x_m <= item.x_m <= east_m + reach_x_m
                and south_m - reach_y_m <= item.y_m <= north_m + reach_y_m
            ):
                if shapely.intersects_xy(self._polygon, item.x_m, item.y_m):
                    return True
                candidates.append((item, axis))
        return any(self._polygon.intersects(_build_footprint(*entry)) for entry in candidates)


def _build_footprint(item: DetectedObject, axis: complex) -> shapely.Polygon:
    offsets = item.length_m * _CORNERS.real + 1j * item.width_m * _CORNERS.imag
    corners = complex(item.x_m, item.y_m) + offsets * axis
    return shapely.polygons(corners.view(np.float64).reshape(-1, 2))


def _group_by_kind(objects: Iterable[DetectedObject]) -> dict[DetectorKind, list[DetectedObject]]:
    groups: dict[DetectorKind, list[DetectedObject]] = {"vehicle": [], "pedestrian": []}
    for item in objects:
        for class_name in list_possible_classes(item):
            groups["pedestrian" if class_name == "pedestrian" else "vehicle"].append(item)
    return groups


class DetectorBank:
    """Calls the detectors whose zones are occupied, or which no recent result has observed."""

    def __init__(self, settings: ControllerSettings) -> None:
        self._settings = settings
        self._shapes = list(map(_ZoneShape, settings.zones))
        self._occupied: set[int] = set()  # zone indices
        self._bits = _compute_group_bits(settings.zones, ())
        # When the detectors in a group's mask began to call, until a write has carried that.
        self._held_calls: dict[tuple[tuple[DetectorKind, int], int], float] = {}
        self._valid_until_s = [-math.inf] * len(settings.zones)
        self._area = UnobservedArea([], [])
        self._unobserved: set[int] = set()  # the zones that _area hides
        # By zone: when the results began to show that no sensor is known to face it.
        self._unverified_since_s: dict[int, float] = {}

    def add_result(self, result: Result, unix_s: float, monotonic_s: float) -> None:
        """Update the occupancy, which is valid until fail_safe_s after result's capture.

        A result cannot show that a zone in its unobserved area is empty, so it does not end that
        zone's call, or extend its time.
        """
        if result.status != "result":
            return
        zones, unobserved = self._settings.zones, self._find_unobserved_zones(result, monotonic_s)
        valid_until_s = monotonic_s + self._settings.fail_safe_s - compute_age_s(result, unix_s)
        groups = _group_by_kind(select_objects(result, self._settings.min_score))
        self._occupied &= unobserved
        for index, shape in enumerate(self._shapes):
            if index not in unobserved:
                self._valid_until_s[index] = valid_until_s
            if shape.is_occupied(groups[zones[index].kind]):
                self._occupied.add(index)
        bits = _compute_group_bits(zones, self._occupied)
        for key, previous in self._bits.items():
            if mask := bits[key] & ~previous:
                self._held_calls[key, mask] = monotonic_s
        self._bits = bits

    def release_calls(self, monotonic_s: float) -> None:
        """Stop holding the calls that began until monotonic_s."""
        self._held_calls = {
            call: start_s for call, start_s in self._held_calls.items() if start_s > monotonic_s
        }

    def get_held_bits(self, monotonic_s: float) -> GroupBits:
        """Return get_group_bits with the calls that have not been released, even if they ended."""
        bits = dict(self.get_group_bits(monotonic_s))
        for key, mask in self._held_calls:
            bits[key] |= mask
        return bits

    def list_fail_safe_zones(self, monotonic_s: float) -> list[int]:
        """Return the indices of the zones that call because no recent result has observed them."""
        return [index for index, end_s in enumerate(self._valid_until_s) if monotonic_s >= end_s]

    def get_group_bits(self, monotonic_s: float) -> GroupBits:
        """Return the bits of every group that has a configured detector."""
        if monotonic_s < min(self._valid_until_s):
            return self._bits
        called = self._occupied.union(self.list_fail_safe_zones(monotonic_s))
        return _compute_group_bits(self._settings.zones, called)

    def _find_unobserved_zones(self, result: Result, monotonic_s: float) -> set[int]:
        """A provisional area may only lack traffic, so it counts after no_activity_s."""
        area, since_s = result.get_unobserved_area(), self._unverified_since_s
        if area != self._area:
            rectangles = {"vehicle": area.vehicles, "pedestrian": area.pedestrians}
            min_share = _MIN_PROVISIONAL_SHARE * area.is_provisional
            self._area, self._unobserved = area, set()
            for index, zone in enumerate(self._settings.zones):
                if self._shapes[index].compute_covered_share(rectangles[zone.kind]) <= min_share:
                    since_s.pop(index, None)
                    continue
                self._unobserved.add(index)
                if area.is_provisional:
                    since_s.setdefault(index, monotonic_s)
                elif not result.is_incomplete:
                    since_s[index] = -math.inf  # It still holds while a pole declares anew.
        if not area.is_provisional:
            return self._unobserved
        latest_s = monotonic_s - self._settings.no_activity_s
        return {index for index in self._unobserved if since_s[index] <= latest_s}
