"""Reading GeoJSON (RFC 7946) as editors save it."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Annotated, Any, Final, Literal, NamedTuple

import msgspec
from msgspec import Meta

from polefuse.config.site import DEFAULT_RANGE_M, Intersection
from polefuse.errors import InputError
from polefuse.maps.base_tags import BASE_KEY
from polefuse.maps.documents import (
    FORMAT_VERSION,
    MAX_INTERSECTION_BYTES,
    VERSION_KEY,
    Feature,
    Geometry,
    encode_features,
)
from polefuse.maps.geometry import FeatureError, build_intersection_map, decode_properties
from polefuse.maps.properties import LIST_KEYS, PROPERTY_TYPES
from polefuse.parallel import map_in_processes

MAX_FEATURE_COUNT: Final = 500  # per intersection
_MAX_POINT_COUNT: Final = 1000  # per line or ring
# Python's recursion limit is no substitute, since readers of the stored file have deeper stacks.
_MAX_PROPERTY_DEPTH: Final = 32
_CHUNK_INTERSECTION_COUNT: Final = 50  # A typical intersection takes 7 ms to validate.
_DEGREE_DECIMALS: Final = 8  # about 1 mm
_WGS_84_PATTERN: Final = re.compile(r"CRS84|EPSG[:/]([\d.]*[:/])?(4326|4979)\b")
# geojson.io adds its styles, and QGIS its row numbers.
_EDITOR_KEY_PATTERN: Final = re.compile(r"(stroke|fill|marker)(-.*)?|f?id|layer|path")
_USED_KEYS: Final = {
    kind: {"kind", "intersection", *item.__struct_fields__} for kind, item in PROPERTY_TYPES.items()
}
_KNOWN_KEYS: Final = {BASE_KEY}.union(*_USED_KEYS.values())

_Position = Annotated[list[float], Meta(min_length=2, max_length=4)]
_Line = Annotated[list[_Position], Meta(min_length=2, max_length=_MAX_POINT_COUNT)]
_Ring = Annotated[list[_Position], Meta(min_length=3, max_length=_MAX_POINT_COUNT)]
_Polygon = Annotated[list[_Ring], Meta(min_length=1)]
_COORDINATE_TYPES: Final[dict[str, Any]] = {
    "LineString": _Line,
    "MultiLineString": Annotated[list[_Line], Meta(min_length=1, max_length=1)],
    "Polygon": _Polygon,
    "MultiPolygon": Annotated[list[_Polygon], Meta(min_length=1)],
}


class _InputFeature(msgspec.Struct, gc=False):
    properties: dict[str, Any] | None = None
    geometry: Geometry | None = None

    def __post_init__(self) -> None:
        """Match keys in any case, as a GIS matches the names of its columns."""
        properties = self.properties or {}
        for key in list(properties):
            if key.lower() in _KNOWN_KEYS and key.lower() not in properties:
                properties[key.lower()] = properties.pop(key)


class _InputFile(msgspec.Struct):
    type: Literal["FeatureCollection", "Feature"]
    features: list[msgspec.Raw] | None = None
    version: int = msgspec.field(name=VERSION_KEY, default=FORMAT_VERSION)
    crs: Any = None


class _StoredFile(msgspec.Struct):
    features: list[Feature]
    version: Literal[1] = msgspec.field(name=VERSION_KEY)


class _Entry(NamedTuple):
    source: str
    number: int  # in its source, from 1
    content: bytes


class MapChange(NamedTuple):
    """The encoded features by intersection ID, and the count of each property without a meaning."""

    arrays: dict[int, bytes]
    unused_keys: Counter[str]


def parse_site_map(content: bytes) -> dict[int, list[Feature]]:
    """Return the features of a map that a node has served, by intersection ID."""
    features = defaultdict[int, list[Feature]](list)
    for feature in msgspec.json.decode(content, type=_StoredFile).features:
        features[feature.properties["intersection"]].append(feature)
    return dict(features)


def _normalize_name(name: str) -> str:
    return unicodedata.normalize("NFC", name.strip())


def _split_features(text: str) -> list[msgspec.Raw]:
    if not text.strip():
        raise InputError("it is empty; expected a GeoJSON FeatureCollection")
    try:
        document = msgspec.json.decode(text, type=_InputFile)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"expected a GeoJSON FeatureCollection: {error}") from None
    if document.version != FORMAT_VERSION:
        raise InputError(
            f"{VERSION_KEY} = {document.version}, but this release reads only {FORMAT_VERSION}"
        )
    if document.crs and not _WGS_84_PATTERN.search(str(document.crs)):
        raise InputError(
            f"crs = {msgspec.json.encode(document.crs).decode():.120} is not WGS 84; export the "
            "layer with the CRS EPSG:4326"
        )
    if document.type == "Feature":
        return [msgspec.Raw(text)]
    if document.features is None:
        raise InputError("the FeatureCollection has no member features")
    return document.features


def _round_coordinates(values: list[Any]) -> list[Any]:
    if isinstance(values[0], list):
        return list(map(_round_coordinates, values))
    longitude, latitude, *_ = values
    if abs(longitude) > 180 or abs(latitude) > 90:
        raise InputError(
            f"[{longitude:g}, {latitude:g}] is not a longitude and a latitude, in that order and "
            "in WGS 84 degrees (EPSG:4326)"
        )
    return [round(longitude, _DEGREE_DECIMALS), round(latitude, _DEGREE_DECIMALS)]


def _normalize_geometry(geometry: Geometry | None, kind: str) -> Geometry:
    expected = "LineString" if kind == "stop_line" else "Polygon"
    if geometry is None or geometry.type.removeprefix("Multi") != expected:
        actual = f"{geometry.type:.40}" if geometry else "none"
        raise InputError(f"its geometry must be a {expected}, but is {actual}")
    try:
        coordinates = msgspec.convert(geometry.coordinates, _COORDINATE_TYPES[geometry.type])
    except msgspec.ValidationError as error:
        raise InputError(f"the coordinates of its {geometry.type}: {error}") from None
    coordinates = _round_coordinates(coordinates)
    parts = [coordinates] if geometry.type == expected else coordinates
    for ring in (ring for part in parts for ring in part if expected == "Polygon"):
        ring += [ring[0]] * (ring[0] != ring[-1])
    return Geometry(expected, parts[0]) if len(parts) == 1 else Geometry(geometry.type, parts)


def _validate_depth(key: str, value: Any) -> None:
    values = [value]
    for _ in range(_MAX_PROPERTY_DEPTH):
        containers = (item for item in values if isinstance(item, list | dict))
        values = [x for item in containers for x in (item.values() if type(item) is dict else item)]
        if not values:
            return
    raise InputError(f"property {key!r:.60} must have fewer than {_MAX_PROPERTY_DEPTH} levels")


def _normalize_properties(properties: dict[str, Any]) -> dict[str, Any]:
    """Return properties without empty cells, and with the types that the manual gives."""
    properties = {key: value for key, value in properties.items() if value not in (None, "", [])}
    properties.pop(BASE_KEY, None)
    for key, value in properties.items():
        _validate_depth(key, value)
    kind = properties["kind"] = str(properties.get("kind", "")).strip().lower()
    if kind not in PROPERTY_TYPES:
        raise InputError(
            f"{f'kind = {kind!r:.60} is unknown' if kind else 'it has no property kind'}; expected "
            f"one of {', '.join(PROPERTY_TYPES)}"
        )
    if isinstance(properties.get("name"), int | float):
        properties["name"] = str(properties["name"])
    decoded = decode_properties(properties)
    for key in properties.keys() & decoded.__struct_fields__:
        value = getattr(decoded, key)
        properties[key] = ",".join(value) if key in LIST_KEYS else value
    return properties


def _describe_entry(entry: _Entry) -> str:
    try:
        properties = msgspec.json.decode(entry.content, type=_InputFeature).properties or {}
    except (msgspec.DecodeError, RecursionError):
        properties = {}
    keys = ("kind", "name", "detector", "intersection")
    details = ", ".join(f"{key} {properties[key]!r:.60}" for key in keys if properties.get(key))
    return f"{entry.source}: feature {entry.number}" + (f" ({details})" if details else "")


def _validate_features(
    centre: Intersection, range_m: float, entries: list[_Entry]
) -> list[Feature]:
    features: list[Feature] = []
    try:
        for entry in entries:
            feature = msgspec.json.decode(entry.content, type=_InputFeature)
            properties = _normalize_properties(feature.properties or {})
            properties["intersection"] = centre.id
            geometry = _normalize_geometry(feature.geometry, properties["kind"])
            features.append(Feature(properties, geometry))
        build_intersection_map(features, centre.latitude, centre.longitude, range_m)
    except InputError as error:
        index = error.index if isinstance(error, FeatureError) else len(features)
        raise InputError(f"{_describe_entry(entries[index])}: {error}") from None
    return features


def _encode_intersection(arguments: tuple[Intersection, float, list[_Entry]]) -> MapChange:
    """arguments are those of _validate_features."""
    key, features = arguments[0].id, _validate_features(*arguments)
    if len(array := encode_features(features)) > MAX_INTERSECTION_BYTES:
        raise InputError(
            f"the features of intersection {key} take {len(array)} bytes; "
            f"the limit is {MAX_INTERSECTION_BYTES}"
        )
    unused_keys = Counter(
        f"{name} of {properties['kind']}"
        for properties in (feature.properties for feature in features)
        for name in properties.keys() - _USED_KEYS[properties["kind"]]
        if not _EDITOR_KEY_PATTERN.fullmatch(name)
    )
    return MapChange({key: array}, unused_keys)


class MapReader:
    """Validates GeoJSON texts against intersections.

    With only_intersection, every feature belongs to that one, and need not name it.

    Attributes:
        base_values: By intersection ID, the values of BASE_KEY in its features.
    """

    def __init__(
        self,
        intersections: Iterable[Intersection],
        only_intersection: Intersection | None = None,
        site_range_m: float | None = None,
    ) -> None:
        self._intersections = {item.id: item for item in intersections}
        self._namesakes = defaultdict[str, list[Intersection]](list)
        for item in self._intersections.values():
            for key in {_normalize_name(item.name), str(item.id), f"id:{item.id}"}:
                self._namesakes[key].append(item)
        self._only_intersection = only_intersection
        self._range_m = site_range_m or DEFAULT_RANGE_M
        self.base_values = defaultdict[int, set[str]](set)
        self._entries = defaultdict[int, list[_Entry]](list)
        if only_intersection:
            self._entries[only_intersection.id] = []

    def add_text(self, source: str, text: str) -> None:
        """Assign the features of text to their intersections. Errors name source."""
        try:
            contents = _split_features(text)
        except InputError as error:
            raise InputError(f"{source}: {error}") from None
        for number, content in enumerate(contents, 1):
            entry = _Entry(source, number, bytes(content))
            try:
                feature = msgspec.json.decode(content, type=_InputFeature)
                intersection = self._find_intersection(feature.properties or {})
                if len(entries := self._entries[intersection.id]) == MAX_FEATURE_COUNT:
                    raise InputError(f"an intersection has at most {MAX_FEATURE_COUNT} features")
            except (InputError, msgspec.DecodeError, RecursionError) as error:
                raise InputError(f"{_describe_entry(entry)}: {error}") from None
            entries.append(entry)
            if isinstance(base := (feature.properties or {}).get(BASE_KEY), str):
                self.base_values[intersection.id].add(base)

    def build_change(self) -> MapChange:
        """Return all features. Raise InputError with the first invalid one and the cause."""
        change = MapChange({}, Counter())
        centres = (self._intersections[key] for key in self._entries)
        items = [(item, item.range_m or self._range_m, self._entries[item.id]) for item in centres]
        for part in map_in_processes(_encode_intersection, items, _CHUNK_INTERSECTION_COUNT):
            change.arrays.update(part.arrays)
            change.unused_keys.update(part.unused_keys)
        return change

    def _find_intersection(self, properties: dict[str, Any]) -> Intersection:
        value, only = properties.get("intersection"), self._only_intersection
        if value in (None, ""):
            if only is None:
                raise InputError("it has no property intersection; add one, or use --intersection")
            return only
        is_number = type(value) in (int, float) and value == int(value)
        key = f"id:{int(value)}" if is_number else _normalize_name(str(value))
        if not (namesakes := self._namesakes.get(key)):
            raise InputError(f"unknown intersection {value!r:.60}")
        intersection = namesakes[0]
        if len(namesakes) > 1:
            raise InputError(
                f"{key!r:.60} matches {len(namesakes)} intersections; give an ID from the site "
                f"file, such as id:{intersection.id}"
            )
        if only and intersection.id != only.id:
            raise InputError(f"it belongs to intersection {intersection.id}, not to {only.id}")
        return intersection
