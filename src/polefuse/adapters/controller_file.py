"""The file that assigns a signal controller to an intersection."""

import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Final, Literal

import shapely
from msgspec import Meta

from polefuse.config.files import decode_toml, read_file
from polefuse.config.site import DEFAULT_RANGE_M, Host, Id, Name, Port, Record
from polefuse.constants import CONFIDENT_OBJECT_SCORE
from polefuse.errors import InputError
from polefuse.maps.properties import DetectorKind

# A detector group. Bit 0 of group g is detector 8g - 7.
Group = tuple[DetectorKind, int]
# The intersection, the controller's address, and a part of it that only one file drives.
LeaseKey = tuple[int | str, str, str]
Score = Annotated[float, Meta(ge=0, le=1)]

_DETECTORS_PER_GROUP: Final = 8
_MAP_PART: Final = "map"


def locate_detector(kind: DetectorKind, detector: int) -> tuple[Group, int]:
    """Return the group of a detector, and the mask of its bit."""
    group_index, bit = divmod(detector - 1, _DETECTORS_PER_GROUP)
    return (kind, group_index + 1), 1 << bit


class Zone(Record, frozen=True):
    """An area, in metres east and north of the intersection's centre, that calls a detector."""

    kind: DetectorKind
    detector: Annotated[int, Meta(ge=1, le=255)]
    polygon_m: Annotated[list[tuple[float, float]], Meta(min_length=3, max_length=100)]

    def __post_init__(self) -> None:
        if not all(x_m**2 + y_m**2 <= DEFAULT_RANGE_M**2 for x_m, y_m in self.polygon_m):
            raise ValueError(
                f"polygon_m must lie within {DEFAULT_RANGE_M:g} m of the centre; draw more distant "
                "zones in the map"
            )
        if not shapely.Polygon(self.polygon_m).is_valid:
            raise ValueError("polygon_m intersects itself or has no area")


class PrioritySettings(Record, frozen=True):
    """Which buses request priority over NTCIP 1211, and as what."""

    version: Literal[1, 2] = 2
    class_type: Annotated[int, Meta(ge=1, le=10)] = 3
    class_level: Annotated[int, Meta(ge=1, le=10)] = 1
    min_score: Score = CONFIDENT_OBJECT_SCORE
    max_arrival_s: Annotated[float, Meta(gt=0, le=255)] = 30.0
    max_standing_s: Annotated[float, Meta(ge=0, le=600)] = 30.0
    min_lateness_s: Annotated[float, Meta(ge=-3600, le=3600)] = 60.0


class ControllerSettings(Record, frozen=True):
    """The contents of a controller file. Without zones, the map's detector zones apply."""

    intersection: Id | Name
    host: Host
    # With a longer one, a request could exceed the size that every SNMPv1 agent accepts.
    community: Annotated[str, Meta(pattern=r"^[ -~]{1,64}\Z")]
    zones: Annotated[list[Zone], Meta(min_length=1, max_length=1000)] | None = None
    port: Port = 161
    min_score: Score = 0.3
    fail_safe_s: Annotated[float, Meta(ge=0.5, le=10)] = 1.0
    # How long a zone of unknown coverage places no call. Above 0, it avoids constant calls on quiet
    # approaches after a restart of all nodes, but a blind zone starves its phase for that long. Set
    # it only if every zone is known to be in view. See journal/unobserved-area.md.
    no_activity_s: Annotated[float, Meta(ge=0, le=86_400)] = 0.0
    priority: PrioritySettings | None = None

    def __post_init__(self) -> None:
        if self.host.count(":") == 1:
            raise ValueError(
                f"host = {self.host!r} must not include the port, which has its own key"
            )

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def groups(self) -> list[Group]:
        """The detector groups of zones."""
        groups = (locate_detector(zone.kind, zone.detector)[0] for zone in self.zones or ())
        return list(dict.fromkeys(groups))

    @property
    def keys(self) -> list[LeaseKey]:
        parts = [f"{kind}-{group}" for kind, group in sorted(self.groups)] or [_MAP_PART]
        return [(self.intersection, self.address, part) for part in parts]


def load_controller_settings(path: Path) -> ControllerSettings:
    """Read and validate a controller file."""
    return read_file(path, lambda text: decode_toml(text, ControllerSettings))


def _describe_conflict(first: ControllerSettings, second: ControllerSettings) -> str:
    if not (first.zones and second.zones):
        return "may both write any detector group, since one has no zones,"
    for kind, group in filter(first.groups.__contains__, second.groups):
        return f"both write {kind} detector group {group}"
    return "both request the priority" if first.priority and second.priority else ""


def load_controllers(paths: Iterable[Path]) -> list[ControllerSettings]:
    """Read the controller files at paths. A directory stands for its visible *.toml files."""
    controllers = []
    files: dict[str, list[tuple[Path, ControllerSettings]]] = {}  # by address
    for given_path in paths:
        for path in sorted(given_path.glob("[!.]*.toml")) or [given_path]:
            controllers.append(settings := load_controller_settings(path))
            for other_path, other in files.setdefault(settings.address, []):
                if conflict := _describe_conflict(other, settings):
                    raise InputError(f"{other_path} and {path} {conflict} of {settings.address}")
            files[settings.address].append((path, settings))
    return controllers


def select_shard(
    controllers: Iterable[ControllerSettings], index: int, count: int
) -> list[ControllerSettings]:
    """Return part index of count, with all files of its intersections.

    A file keeps its part when others are added, so a primary and its standby may restart in turn.
    """
    return [
        item for item in controllers if zlib.crc32(str(item.intersection).encode()) % count == index
    ]
