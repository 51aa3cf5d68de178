"""One intersection's map in the coordinates of its results: metres east and north of its centre."""

import cmath
import dataclasses
import functools
import itertools
import math
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
import shapely
from numpy.typing import ArrayLike, NDArray

from polefuse.config.geography import LocalProjection
from polefuse.errors import InputError
from polefuse.maps.documents import Feature, Geometry
from polefuse.maps.properties import (
    CHOICES,
    LIST_KEYS,
    PROPERTY_TYPES,
    ApproachProperties,
    DetectorKind,
    DetectorProperties,
    LaneProperties,
    Movement,
    Properties,
)
from polefuse.maps.published_area import describe_unpublished_part

# No result reaches further, whatever its range.
MAX_DISTANCE_M: Final = 250.0
_MAX_STOP_LINE_GAP_M: Final = 5.0
# The angle between a stop line's normal and the direction from its approach's centroid.
_MAX_STOP_LINE_SKEW_RAD: Final = math.radians(75)
_MIN_STOP_LINE_LENGTH_M: Final = 1.0
_SIDE_NAMES: Final = ("east", "north", "west", "south")
_DETECTOR_KINDS: Final[dict[str, DetectorKind]] = {
    "detector": "vehicle",
    "pedestrian_detector": "pedestrian",
}


class FeatureError(InputError):
    """The feature with index is invalid."""

    def __init__(self, index: int, message: str) -> None:
        super().__init__(message)
        self.index = index


@dataclass(frozen=True, slots=True, eq=False)
class Lane:
    name: str
    polygon: shapely.Geometry
    movements: tuple[Movement, ...]
    phase: int | None
    permissive_phase: int | None


@dataclass(frozen=True, eq=False)
class Approach:
    """The inbound lanes of one leg. heading_rad is the direction of travel at its end."""

    name: str
    polygon: shapely.Geometry
    heading_rad: float
    stop_line: shapely.LineString | None
    phase: int | None
    priority_strategy: int | None
    lanes: tuple[Lane, ...] = ()

    @functools.cached_property
    def _segments_m(self) -> list[tuple[complex, complex]]:
        """The start of each segment of the stop line, and the offset to its end."""
        points_m = [complex(*point) for point in shapely.get_coordinates(self.stop_line).tolist()]
        return [(start, end - start) for start, end in itertools.pairwise(points_m) if start != end]

    @functools.cached_property
    def _bounds_m(self) -> tuple[float, float, float, float]:
        return self.polygon.bounds  # type: ignore[no-any-return]

    def contains_point(self, x_m: float, y_m: float, margin_m: float = 0.0) -> bool:
        """Return whether a point is within margin_m of polygon. Shapely gets only a near one."""
        west_m, south_m, east_m, north_m = self._bounds_m
        if max(west_m - x_m, x_m - east_m, south_m - y_m, y_m - north_m) > margin_m:
            return False
        return bool(
            shapely.intersects_xy(self.polygon, x_m, y_m)
            or (margin_m and shapely.dwithin(self.polygon, shapely.Point(x_m, y_m), margin_m))
        )

    def measure_distance_m(self, x_m: float, y_m: float) -> float:
        """Return the distance of a point before the stop line, which is negative beyond it."""
        # For one point, a call of Shapely takes ten times as long.
        point_m, offset_m = complex(x_m, y_m), complex(math.inf)
        for start_m, span_m in self._segments_m:
            share = min(max(((point_m - start_m) / span_m).real, 0), 1)
            offset_m = min(offset_m, start_m + share * span_m - point_m, key=abs)
        return math.copysign(abs(offset_m), (offset_m / cmath.rect(1, self.heading_rad)).real)


@dataclass(frozen=True, slots=True, eq=False)
class Crosswalk:
    name: str
    polygon: shapely.Geometry
    phase: int | None


@dataclass(frozen=True, slots=True, eq=False)
class DetectorZone:
    """An area that calls a detector. phase is its own, or else that of its lane or approach."""

    kind: DetectorKind
    polygon: shapely.Geometry
    properties: DetectorProperties
    approach: Approach | None = None
    phase: int | None = None


def _find_polygon_indices(
    polygons: Sequence[shapely.Geometry], x_m: ArrayLike, y_m: ArrayLike
) -> NDArray[np.int64]:
    indices = np.full(np.shape(x_m), -1, np.int64)
    for index, polygon in reversed(list(enumerate(polygons))):
        indices[shapely.intersects_xy(polygon, x_m, y_m)] = index
    return indices


@dataclass(frozen=True, slots=True, eq=False)
class IntersectionMap:
    """The features of one intersection. The methods take arrays of positions."""

    approaches: tuple[Approach, ...] = ()
    crosswalks: tuple[Crosswalk, ...] = ()
    zones: tuple[DetectorZone, ...] = ()
    ignored_areas: tuple[shapely.Geometry, ...] = ()

    @property
    def phases(self) -> set[int]:
        """The phases that any feature names."""
        lanes = [lane for approach in self.approaches for lane in approach.lanes]
        phases = {lane.permissive_phase for lane in lanes}
        for features in (self.approaches, lanes, self.crosswalks, self.zones):
            phases.update(feature.phase for feature in features)
        return set(filter(None, phases))

    def find_approach_indices(self, x_m: ArrayLike, y_m: ArrayLike) -> NDArray[np.int64]:
        """Return the index of the first approach that holds each position, or -1."""
        return _find_polygon_indices([item.polygon for item in self.approaches], x_m, y_m)

    def find_crosswalk_indices(self, x_m: ArrayLike, y_m: ArrayLike) -> NDArray[np.int64]:
        """Return the index of the first crosswalk that holds each position, or -1."""
        return _find_polygon_indices([item.polygon for item in self.crosswalks], x_m, y_m)

    def is_ignored(self, x_m: ArrayLike, y_m: ArrayLike) -> NDArray[np.bool_]:
        """Return whether each position is in an ignored area."""
        return _find_polygon_indices(self.ignored_areas, x_m, y_m) >= 0


class _Shape(NamedTuple):
    feature_index: int
    kind: str
    properties: Any  # of PROPERTY_TYPES[kind]
    geometry: shapely.Geometry


def _split_choices(key: str, text: str) -> str | list[str]:
    return re.findall(r"[^\s,;]+", text.lower()) if key in LIST_KEYS else text.strip().lower()


def decode_properties(properties: dict[str, Any]) -> Properties:
    """Return those of properties that apply to their kind. Numbers may be text."""
    properties_type = PROPERTY_TYPES[properties["kind"]]
    values = {
        key: _split_choices(key, value) if key in CHOICES and type(value) is str else value
        for key, value in properties.items()
        if key in properties_type.__struct_fields__
    }
    try:
        return msgspec.convert(values, properties_type, strict=False)
    except msgspec.ValidationError as error:
        message, _, path = str(error).partition(" - at `$.")
        if key := re.match(r"\w*", path)[0]:  # type: ignore[index]
            if key in CHOICES:
                message = f"expected {', '.join(CHOICES[key])}"
            message = f"{key} = {properties[key]!r:.60}: {message}"
        raise InputError(message) from None


def _build_geometry(geometry: Geometry, projection: LocalProjection) -> shapely.Geometry:
    def project_positions(positions: list[list[float]]) -> NDArray[np.float64]:
        points_m = [projection.project_position(y, x) for x, y in positions]
        if (distance_m := max(math.hypot(*point) for point in points_m)) > MAX_DISTANCE_M:
            is_swapped = math.hypot(*projection.project_position(*positions[0])) < MAX_DISTANCE_M
            raise InputError(
                f"a point is {distance_m:.0f} m from the intersection's centre, above the limit of "
                f"{MAX_DISTANCE_M:g} m; "
                + ("the longitude must come first" if is_swapped else "check intersection")
            )
        return np.array(points_m)

    def build_polygon(rings: list[list[list[float]]]) -> shapely.Polygon:
        shell, *holes = (shapely.linearrings(project_positions(ring)) for ring in rings)
        return shapely.polygons(shell, holes or None)

    if geometry.type == "LineString":
        return shapely.linestrings(project_positions(geometry.coordinates))
    if geometry.type == "Polygon":
        polygon = build_polygon(geometry.coordinates)
    else:
        polygon = shapely.multipolygons(list(map(build_polygon, geometry.coordinates)))
    if not shapely.is_valid(polygon):
        reason = shapely.is_valid_reason(polygon).partition("[")[0].lower()
        raise InputError(f"the polygon crosses itself or has no area ({reason})")
    shapely.prepare(polygon)
    return polygon


def _get_centroid(geometry: shapely.Geometry) -> complex:
    return complex(*shapely.get_coordinates(shapely.centroid(geometry))[0])


def _find_container(geometry: shapely.Geometry, polygons: Sequence[shapely.Geometry]) -> int | None:
    """Return the index of the polygon that holds the largest part of geometry, from a quarter."""
    if not polygons:
        return None
    areas_m2 = shapely.area(shapely.intersection(polygons, geometry))
    return int(areas_m2.argmax()) if 4 * areas_m2.max() >= geometry.area else None


def _assign_stop_lines(approaches: list[_Shape], lines: Iterable[_Shape]) -> dict[int, _Shape]:
    """Return the stop lines by the index of their approach."""
    assigned: dict[int, _Shape] = {}
    for line in lines:
        middle = shapely.centroid(line.geometry)
        gaps_m = [shapely.distance(item.geometry, middle) for item in approaches]
        if min(gaps_m, default=math.inf) > _MAX_STOP_LINE_GAP_M:
            message = f"no approach is within {_MAX_STOP_LINE_GAP_M:g} m of its middle"
            raise FeatureError(line.feature_index, message)
        if assigned.setdefault(gaps_m.index(min(gaps_m)), line) is not line:
            message = "its approach already has a stop line; join both into one line"
            raise FeatureError(line.feature_index, message)
    return assigned


def _compute_heading_rad(polygon: shapely.Geometry, line: _Shape | None) -> float:
    if line is None:
        return cmath.phase(-_get_centroid(polygon))
    start, end = (complex(*point) for point in shapely.get_coordinates(line.geometry)[[0, -1]])
    if abs(end - start) < _MIN_STOP_LINE_LENGTH_M:
        message = f"its ends must be at least {_MIN_STOP_LINE_LENGTH_M:g} m apart"
        raise FeatureError(line.feature_index, message)
    travel = _get_centroid(line.geometry) - _get_centroid(polygon)
    normal = max(1j * (end - start), 1j * (start - end), key=lambda item: (travel / item).real)
    if abs(cmath.phase(travel / normal)) > _MAX_STOP_LINE_SKEW_RAD or (
        (-_get_centroid(polygon) / normal).real <= 0
    ):
        message = "it must cross its approach at the end that is nearer to the centre"
        raise FeatureError(line.feature_index, message)
    return cmath.phase(normal)


def name_side(direction_rad: float) -> str:
    """Return the nearest of the four compass directions."""
    return _SIDE_NAMES[round(direction_rad / (math.pi / 2)) % len(_SIDE_NAMES)]


def _assign_names(shapes: Sequence[_Shape], defaults: Sequence[str], is_saved: bool) -> list[str]:
    """Return unique names. Defaults depend on the centre, so those of a saved map can collide."""
    own_names, names = [shape.properties.name for shape in shapes], list[str]()
    for shape, own_name, default in zip(shapes, own_names, defaults, strict=True):
        name, numbers = own_name or default, itertools.count(2)
        while is_saved and not own_name and name in (*names, *own_names):
            name = f"{default} {next(numbers)}"
        if name in names:
            message = f"another {shape.kind} is also called {name!r}; give each its own name"
            raise FeatureError(shape.feature_index, message)
        names.append(name)
    return names


def _build_approaches(shapes: dict[str, list[_Shape]], is_saved: bool) -> tuple[Approach, ...]:
    for first, second in itertools.combinations(shapes["approach"], 2):
        if first.geometry.contains(shapely.centroid(second.geometry)):
            raise FeatureError(second.feature_index, "its middle lies in another approach")
    lines, approaches = _assign_stop_lines(shapes["approach"], shapes["stop_line"]), []
    for index, shape in enumerate(shapes["approach"]):
        properties: ApproachProperties = shape.properties
        if properties.priority_strategy and index not in lines:
            raise FeatureError(shape.feature_index, "priority_strategy needs a stop_line")
        heading_rad = _compute_heading_rad(shape.geometry, lines.get(index))
        approaches.append(
            Approach(
                name_side(heading_rad + math.pi),
                shape.geometry,
                heading_rad,
                lines[index].geometry if index in lines else None,
                properties.phase,
                properties.priority_strategy,
            )
        )
    names = _assign_names(shapes["approach"], [item.name for item in approaches], is_saved)
    pairs = zip(approaches, names, strict=True)
    approaches = [dataclasses.replace(item, name=name) for item, name in pairs]
    for shape in shapes["lane"]:
        container = _find_container(shape.geometry, [item.polygon for item in approaches])
        if container is None:
            raise FeatureError(shape.feature_index, "it must lie in an approach")
        approach = approaches[container]
        lane_properties: LaneProperties = shape.properties
        lane = Lane(
            lane_properties.name or str(len(approach.lanes) + 1),
            shape.geometry,
            lane_properties.movements,
            lane_properties.phase or approach.phase,
            lane_properties.permissive_phase,
        )
        if any(item.name == lane.name for item in approach.lanes):
            message = f"its approach already has a lane called {lane.name!r}"
            raise FeatureError(shape.feature_index, message)
        approaches[container] = dataclasses.replace(approach, lanes=(*approach.lanes, lane))
    return tuple(approaches)


def _build_crosswalks(shapes: Sequence[_Shape], is_saved: bool) -> tuple[Crosswalk, ...]:
    sides = [name_side(cmath.phase(_get_centroid(shape.geometry))) for shape in shapes]
    return tuple(
        Crosswalk(name, shape.geometry, shape.properties.phase)
        for shape, name in zip(shapes, _assign_names(shapes, sides, is_saved), strict=True)
    )


def describe_unpublished_zone(
    zone: DetectorZone, approaches: Sequence[Approach], range_m: float
) -> str:
    """Return why results with range_m would miss road users in zone, or an empty string."""
    classes = zone.properties.classes
    has_pedestrians = "pedestrian" in classes if classes else zone.kind == "pedestrian"
    polygons = [item.polygon for item in approaches]
    return describe_unpublished_part(zone.polygon, has_pedestrians, polygons, range_m)


def _build_zone(shape: _Shape, approaches: Sequence[Approach], range_m: float) -> DetectorZone:
    properties: DetectorProperties = shape.properties
    kind, approach, phase = _DETECTOR_KINDS[shape.kind], None, None
    index = _find_container(shape.geometry, [item.polygon for item in approaches])
    if index is not None and kind == "vehicle":
        approach = approaches[index]
        index = _find_container(shape.geometry, [item.polygon for item in approach.lanes])
        phase = approach.phase if index is None else approach.lanes[index].phase
    if properties.needs_stop_line and (approach is None or approach.stop_line is None):
        raise FeatureError(
            shape.feature_index,
            "min_arrival_s and max_arrival_s need a detector in an approach with a stop_line",
        )
    zone = DetectorZone(kind, shape.geometry, properties, approach, properties.phase or phase)
    if range_m < math.inf and (problem := describe_unpublished_zone(zone, approaches, range_m)):
        raise FeatureError(shape.feature_index, problem)
    return zone


def build_intersection_map(
    features: Sequence[Feature], latitude: float, longitude: float, range_m: float = math.inf
) -> IntersectionMap:
    """Return the map of the intersection with that centre, or raise FeatureError.

    With range_m, the map is checked as a new one: its default names must differ, and its detector
    zones must lie in the published area, or they would miss road users.
    """
    projection = LocalProjection(latitude, longitude)
    shapes: dict[str, list[_Shape]] = {kind: [] for kind in PROPERTY_TYPES}
    for index, feature in enumerate(features):
        try:
            properties = decode_properties(feature.properties)
            geometry = _build_geometry(feature.geometry, projection)
        except InputError as error:
            raise FeatureError(index, str(error)) from None
        kind = feature.properties["kind"]
        shapes[kind].append(_Shape(index, kind, properties, geometry))
    is_saved = range_m == math.inf
    approaches = _build_approaches(shapes, is_saved)
    crosswalks = _build_crosswalks(shapes["crosswalk"], is_saved)
    zones = (
        _build_zone(item, approaches, range_m) for key in _DETECTOR_KINDS for item in shapes[key]
    )
    ignored_areas = tuple(item.geometry for item in shapes["ignore"])
    return IntersectionMap(approaches, crosswalks, tuple(zones), ignored_areas)
