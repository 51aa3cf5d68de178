"""The tables of an archive and the paths of their files. docs/studies/archive.md describes them.

A unit is one shard's minute, quarter hour or UTC day. Its coverage file is written last, and marks
it as complete.
"""

import re
from datetime import UTC, datetime
from typing import Final, NamedTuple

import msgspec
import pyarrow as pa

from polefuse.archive.store import DamagedFileError, MissingFileError, Store
from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.errors import InputError

FORMAT_VERSION: Final = 4
# Format 3 lacks hidden_ground.
# A day that was merged in format 2 lacks OBSERVED_COUNT_COLUMNS.
# Format 1 is like 2, or else has "sector" in its paths, and lacks episodes, legs and headings.
_READABLE_VERSIONS: Final = (1, 2, 3, FORMAT_VERSION)
MANIFEST_PATH: Final = "archive.json"
SUPERSEDED_DIRECTORY: Final = "superseded"
FRAME_MS: Final = FRAME_PERIOD_NS // MILLISECOND_NS
MINUTE_FRAMES: Final = 60 * FRAMES_PER_SECOND
QUARTER_FRAMES: Final = 15 * MINUTE_FRAMES
DAY_FRAMES: Final = 24 * 60 * MINUTE_FRAMES
CROSSWALK_MOVEMENT: Final = "crosswalk"
MOVEMENT_NAMES: Final = ("left", "through", "right", "u_turn", CROSSWALK_MOVEMENT)
COUNT_KEYS: Final = ("leg", "movement", "class")

_TIME: Final = pa.timestamp("ms", "UTC")
_KEYS: Final = dict.fromkeys(COUNT_KEYS, pa.string())
_COUNTS: Final = {"bin_start": _TIME, "intersection": pa.int32(), **_KEYS, "volume": pa.int32()}
CONFLICT_MEASURES: Final = (
    "min_time_to_collision_s",
    "post_encroachment_time_s",
    "max_speed_m_s",
    "severity",
    "relative_speed_m_s",
    "delta_v_m_s",
    "x_m",
    "y_m",
)
TRACK_MEASURES: Final = (
    "score_permille",
    "x_cm",
    "y_cm",
    "vx_cm_s",
    "vy_cm_s",
    "heading_centirad",
    "length_dm",
    "width_dm",
)
# The parts of expected_count in the frames that observe vehicles, and in those that observe all.
OBSERVED_COUNT_COLUMNS: Final = ("vehicles_observed_count", "all_observed_count")
_COLUMN_TYPES: Final = {
    "tracks": {"intersection": pa.int32(), "id": pa.int64(), "frame": pa.int64()}
    | {"class": pa.dictionary(pa.int32(), pa.string())}
    | dict.fromkeys(TRACK_MEASURES, pa.int32()),
    "passages": {"time": _TIME, "intersection": pa.int32(), **_KEYS, "id": pa.int64()}
    | dict.fromkeys(("entry_heading_deg", "exit_heading_deg"), pa.int32()),
    "legs": dict.fromkeys(("intersection", "bearing_deg"), pa.int32())
    | dict.fromkeys(("entry_weight", "exit_weight"), pa.int64()),
    "counts": _COUNTS,
    "totals": _COUNTS,
    "conflicts": {"intersection": pa.int32(), "time": _TIME, "frame": pa.int64()}
    | dict.fromkeys(("kind", "a_class", "b_class"), pa.string())
    | dict.fromkeys(CONFLICT_MEASURES, pa.float32())
    | {"a_id": pa.int64(), "b_id": pa.int64()},
    "episodes": {"intersection": pa.int32(), "frame": pa.int64(), "kind": pa.string()}
    | {"severity": pa.float32(), "probability": pa.float32(), "is_conflict": pa.bool_()},
    "episode_totals": {"intersection": pa.int32(), "kind": pa.string()}
    | {"conflict_count": pa.int32(), "expected_count": pa.float64(), "max_severity": pa.float32()}
    | dict.fromkeys(OBSERVED_COUNT_COLUMNS, pa.float64()),
    "coverage": {"intersection": pa.int32(), "start_time": _TIME, "stop_time": _TIME}
    | {"state": pa.string(), "observes_vehicles": pa.bool_(), "observes_pedestrians": pa.bool_()},
    "intersections": {"intersection": pa.int32(), "revision": pa.int64(), "name": pa.string()}
    | {"latitude": pa.float64(), "longitude": pa.float64(), "dashboard_url": pa.string()},
    "hidden_ground": {"intersection": pa.int32(), "frame": pa.int64()}
    | {"latitude": pa.float64(), "longitude": pa.float64()}
    | {"cells": pa.binary(), "unseen_cells": pa.binary()},
}
_NULLABLE_COLUMNS: Final = ("post_encroachment_time_s", "entry_heading_deg", "exit_heading_deg")
SCHEMAS: Final = {
    table: pa.schema(
        pa.field(name, item, nullable=name in _NULLABLE_COLUMNS) for name, item in types.items()
    )
    for table, types in _COLUMN_TYPES.items()
}
# In the order of writing.
UNIT_TABLES: Final = {
    MINUTE_FRAMES: ("passages", "conflicts", "episodes", "coverage"),
    QUARTER_FRAMES: ("passages", "legs", "counts", "conflicts", "episodes", "coverage"),
    DAY_FRAMES: ("counts", "totals", "conflicts", "episodes", "episode_totals", "coverage"),
}


class ForeignArchiveError(InputError):
    """An archive belongs to another site, or has another format."""


class Manifest(msgspec.Struct, frozen=True):
    """site_first_frame identifies the site, since its name can change."""

    format_version: int
    site_name: str = ""
    site_first_frame: int = 0


def _get_time(frame: int) -> datetime:
    return datetime.fromtimestamp(frame // FRAMES_PER_SECOND, UTC)


def format_date(frame: int) -> str:
    """Return the partition of the UTC day of frame."""
    return f"date={_get_time(frame).date()}"


class Unit(NamedTuple):
    """frame_count is a key of UNIT_TABLES, and divides first_frame."""

    first_frame: int
    frame_count: int
    shard: int

    @property
    def stop_frame(self) -> int:
        return self.first_frame + self.frame_count

    def get_parent(self, frame_count: int) -> "Unit":
        """Return the unit of frame_count frames in which this one starts."""
        return Unit(self.first_frame - self.first_frame % frame_count, frame_count, self.shard)

    def get_path(self, table: str) -> str:
        date = format_date(self.first_frame)
        if self.frame_count == DAY_FRAMES:
            return f"days/{table}/{date}/shard-{self.shard}.parquet"
        time = _get_time(self.first_frame)
        if self.frame_count == MINUTE_FRAMES and table != "tracks":
            return f"minutes/{table}/shard={self.shard}/{time:%Y%m%dT%H%M}.parquet"
        return f"{table}/{date}/shard={self.shard}/{time:%H%M}.parquet"


def _list_matches(store: Store, directory: str, pattern: str) -> list[str]:
    """Return the first group of each name in directory that matches pattern."""
    matches = map(re.compile(pattern).fullmatch, store.list_names(directory))
    return [match[1] for match in matches if match]


def _parse_time(text: str) -> int:
    return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()) * FRAMES_PER_SECOND


def list_dates(store: Store, table: str = "coverage") -> list[int]:
    """Return the first frame of each day for which table has a partition."""
    return list(map(_parse_time, _list_matches(store, table, r"date=(\d{4}-\d\d-\d\d)")))


def list_minutes(store: Store, shard: int, table: str = "coverage") -> list[Unit]:
    names = _list_matches(store, f"minutes/{table}/shard={shard}", r"(\d{8}T\d{4})\.parquet")
    return [Unit(_parse_time(name), MINUTE_FRAMES, shard) for name in names]


def list_quarters(store: Store, day: Unit) -> list[Unit]:
    directory = f"coverage/{format_date(day.first_frame)}/shard={day.shard}"
    minutes = (
        60 * int(name[:2]) + int(name[2:])
        for name in _list_matches(store, directory, r"(\d{4})\.parquet")
    )
    return [
        Unit(day.first_frame + item * MINUTE_FRAMES, QUARTER_FRAMES, day.shard) for item in minutes
    ]


def list_days(store: Store, first_frame: int) -> list[Unit]:
    """Return the unit of each shard whose day from first_frame is complete."""
    names = _list_matches(
        store, f"days/coverage/{format_date(first_frame)}", r"shard-(\d+)\.parquet"
    )
    return [Unit(first_frame, DAY_FRAMES, int(name)) for name in names]


def list_shards(store: Store) -> set[int]:
    """Return the shards that have minutes, or quarter hours on the first or the last day."""
    dates = list_dates(store)
    directories = [
        "minutes/coverage",
        *(f"coverage/{format_date(item)}" for item in dates[:1] + dates[-1:]),
    ]
    return {
        int(name) for item in directories for name in _list_matches(store, item, r"shard=(\d+)")
    }


def get_intersections_path(shard: int, revision: int, intersection: int | None = None) -> str:
    """Revision 0 has a file for each intersection that was removed before it could be described."""
    suffix = "" if intersection is None else f"-intersection-{intersection}"
    return f"intersections/shard-{shard}-revision-{revision}{suffix}.parquet"


def get_map_path(shard: int) -> str:
    """The file has the map with which the shard was last archived."""
    return f"maps/{shard}.geojson"


def get_hidden_ground_path(shard: int) -> str:
    return f"hidden_ground/shard-{shard}.parquet"


def list_intersection_files(store: Store) -> list[tuple[int, str]]:
    """Return the shard and the path of each file of intersections, oldest revision first."""
    pattern = re.compile(r"shard-(\d+)-revision-(\d+)(?:-intersection-\d+)?\.parquet")
    matches = filter(None, map(pattern.fullmatch, store.list_names("intersections")))
    return [
        (int(item[1]), f"intersections/{item[0]}")
        for item in sorted(matches, key=lambda item: int(item[2]))
    ]


def read_described_ids(store: Store, shard: int) -> set[int]:
    """Return the IDs in the files of intersections of shard."""
    paths = (path for key, path in list_intersection_files(store) if key == shard)
    tables = (store.read_table(path, ["intersection"]) for path in paths)
    return {key for table in tables for key in table["intersection"].to_pylist()}


def read_manifest(store: Store) -> Manifest:
    """Return the manifest. Raise InputError unless this version can use the archive."""
    try:
        manifest = msgspec.json.decode(store.read_bytes(MANIFEST_PATH), type=Manifest)
    except MissingFileError:
        raise InputError(f"{store.location} is not an archive: it has no {MANIFEST_PATH}") from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise DamagedFileError(
            f"{store.describe_path(MANIFEST_PATH)} is damaged: {error}"
        ) from None
    if manifest.format_version not in _READABLE_VERSIONS:
        raise ForeignArchiveError(
            f"{store.location} has archive format {manifest.format_version}, but this version of "
            f"polefuse uses format {FORMAT_VERSION}"
        )
    if manifest.format_version == 1:
        first_dates = (f"coverage/{format_date(item)}" for item in list_dates(store)[:1])
        store.has_sector_paths = any(
            name.startswith("sector")
            for directory in ("intersections", "minutes/coverage", *first_dates)
            for name in store.list_stored_names(directory)
        )
    return manifest


def require_site(store: Store, site_first_frame: int) -> None:
    """Raise InputError unless store is the archive of the site with site_first_frame."""
    if (manifest := read_manifest(store)).site_first_frame != site_first_frame:
        raise ForeignArchiveError(
            f"{store.location} is the archive of another site, {manifest.site_name!r}, which was "
            f"created at {_get_time(manifest.site_first_frame).isoformat()}"
        )


def create_archive(store: Store, site_name: str, site_first_frame: int) -> None:
    """Make store the archive of this site. Raise InputError if it is that of another."""
    content = msgspec.json.encode(Manifest(FORMAT_VERSION, site_name, site_first_frame)) + b"\n"
    store.update_file(MANIFEST_PATH, content, lambda previous: previous or content)
    require_site(store, site_first_frame)
    store.delete_staged_files()
