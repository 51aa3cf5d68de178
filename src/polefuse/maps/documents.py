"""The stored form of a map: one immutable file per sector, named by the hash of its content.

The site lists only the hashes. This module needs no geometry library, so that nodes can use it.
"""

import contextlib
import hashlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Final, Literal

import msgspec

from polefuse.config.files import replace_file
from polefuse.durability import create_directory

FORMAT_VERSION: Final = 1
VERSION_KEY: Final = "polefuse_map_version"
MAX_INTERSECTION_BYTES: Final = 512 << 10
COLLECTION_PREFIX: Final = (
    f'{{"type":"FeatureCollection","{VERSION_KEY}":{FORMAT_VERSION},"features":[\n'.encode()
)
COLLECTION_SUFFIX: Final = b"\n]}\n"
FEATURE_SEPARATOR: Final = b",\n"


class Geometry(msgspec.Struct, frozen=True, gc=False):
    """A GeoJSON geometry, in WGS 84 degrees with the longitude first."""

    type: str
    coordinates: Any = None


class Feature(msgspec.Struct, frozen=True, gc=False, tag="Feature"):
    """A validated GeoJSON feature. Its property intersection is an ID."""

    properties: dict[str, Any]
    geometry: Geometry


class MapContext(msgspec.Struct, frozen=True):
    """What a client needs besides the features to use or to replace an intersection's map."""

    intersection: int
    name: str
    latitude: float
    longitude: float
    range_m: float
    site_revision: int
    tag: str  # of the features; the value for If-Match


class IntersectionDocument(msgspec.Struct, frozen=True, tag="FeatureCollection"):
    """One intersection's map as a GeoJSON feature collection."""

    version: Literal[1] = msgspec.field(name=VERSION_KEY)
    polefuse: MapContext
    features: list[Feature]


class SectorMap(msgspec.Struct, frozen=True):
    """The content of a stored file."""

    format_version: Literal[1]
    intersections: dict[int, msgspec.Raw]  # by ID, a JSON array of Feature


def compute_map_hash(content: bytes) -> str:
    """Return the name of a sector's map, or the tag of an intersection's encoded features."""
    return hashlib.sha256(content).hexdigest()[:32]


def encode_features(features: Iterable[Feature]) -> bytes:
    """Return features as a JSON array with one feature on each line."""
    return b"[" + FEATURE_SEPARATOR.join(map(msgspec.json.encode, features)) + b"]"


NO_FEATURES: Final = encode_features([])


def encode_sector_map(arrays: Mapping[int, bytes]) -> bytes:
    """Return the file for arrays, which holds results of encode_features by intersection ID."""
    intersections = {key: msgspec.Raw(arrays[key]) for key in sorted(arrays)}
    return msgspec.json.encode(SectorMap(FORMAT_VERSION, intersections))


def decode_sector_map(content: bytes) -> dict[int, bytes]:
    """Invert encode_sector_map. Raise msgspec.DecodeError if content is not such a file."""
    arrays = msgspec.json.decode(content, type=SectorMap).intersections
    return {key: bytes(array) for key, array in arrays.items()}


def get_map_path(directory: Path, map_hash: str) -> Path:
    """Return the file of a sector's map in a site directory or a data directory."""
    return directory / "maps" / f"{map_hash}.json"


def read_sector_map(directory: Path, map_hash: str) -> bytes | None:
    """Return the content with map_hash if directory holds it intact."""
    with contextlib.suppress(OSError):
        if compute_map_hash(content := get_map_path(directory, map_hash).read_bytes()) == map_hash:
            return content
    return None


def save_sector_map(directory: Path, content: bytes) -> None:
    """Write content durably, unless directory already holds it intact."""
    if read_sector_map(directory, map_hash := compute_map_hash(content)) is None:
        create_directory((path := get_map_path(directory, map_hash)).parent)
        replace_file(path, content)
