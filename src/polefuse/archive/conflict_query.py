"""Ranks near misses by their severity, and intersections by their near misses."""

import functools
import tempfile
import threading
from collections.abc import Collection, Iterator, Sequence
from datetime import tzinfo
from enum import StrEnum
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from polefuse.archive.catalog import Catalog, count_cores, find_intersection_indices, get_array
from polefuse.archive.csv_text import format_text, join_lines
from polefuse.archive.layout import CONFLICT_MEASURES, QUARTER_FRAMES, SCHEMAS, Unit
from polefuse.archive.periods import convert_frame
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.results.tables import HazardKind

CONFLICT_COLUMNS: Final = (
    *("intersection", "time", "frame", "kind", "a_class", "b_class", *CONFLICT_MEASURES[:4], "url"),
    *("intersection_name", *CONFLICT_MEASURES[4:], "a_id", "b_id"),
)
RANKING_COLUMNS: Final = (
    "intersection",
    "conflicts",
    "observed_hours",
    "conflicts_per_hour",
    "max_severity",
    "observed_share",
    "intersection_name",
)
KIND_NAMES: Final = tuple(kind.name.lower() for kind in HazardKind)
_TEXT_COLUMNS: Final = ("kind", "a_class", "b_class")
_HOUR_FRAMES: Final = 3600 * FRAMES_PER_SECOND
_BATCH_ROW_COUNT: Final = 100_000
_MEMORY_LIMIT: Final = "1GB"


class RankingKey(StrEnum):
    RATE = "rate"
    SEVERITY = "severity"


class ConflictQuery(NamedTuple):
    """An empty kinds selects all. limit is the most rows to return."""

    intersections: Sequence[int]
    period: range
    zone: tzinfo
    kinds: Collection[str] = ()
    min_severity: float = 0.0
    limit: int | None = None


class IntersectionRank(NamedTuple):
    """The count and the rate are None if nothing was found and nothing observed."""

    intersection: int
    conflict_count: int | None
    observed_hours: float
    conflicts_per_hour: float | None
    max_severity: float | None
    observed_share: float


def _read_conflicts(
    catalog: Catalog,
    query: ConflictQuery,
    columns: Sequence[str],
    ids: list[int],
    units: list[Unit],
) -> Any:
    """Return at least columns of the conflicts that query selects in units."""
    is_inside = all(
        unit.first_frame in query.period and unit.stop_frame <= query.period.stop for unit in units
    )
    filtered = ["intersection", "severity"]
    filtered += ["frame"] * (not is_inside) + ["kind"] * bool(query.kinds)
    columns = list(dict.fromkeys([*columns, *filtered]))
    table = catalog.read_units(
        "conflicts", units, columns, [name for name in _TEXT_COLUMNS if name in columns]
    )
    is_kept = find_intersection_indices(table, ids) >= 0
    is_kept &= get_array(table, "severity") >= np.float32(query.min_severity)
    if not is_inside:
        frames = get_array(table, "frame")
        is_kept &= (frames >= query.period.start) & (frames < query.period.stop)
    if query.kinds:
        is_kept &= np.asarray(pc.is_in(table["kind"], pa.array(list(query.kinds))), np.bool_)
    return table if is_kept.all() else table.filter(is_kept)


def _rank_sector(
    catalog: Catalog, query: ConflictQuery, ids: list[int], units: list[Unit]
) -> list[IntersectionRank]:
    table = _read_conflicts(catalog, query, (), ids, units)
    rows, severities = find_intersection_indices(table, ids), np.zeros(len(ids), np.float32)
    np.maximum.at(severities, rows, get_array(table, "severity"))
    frame_counts = catalog.count_observed_frames(
        ids, units, np.array([query.period.start, query.period.stop])
    )
    # A conflict with a pedestrian needs both kinds of road user to be observed.
    frame_counts = frame_counts.min(1) if set(query.kinds) == {"pedestrian"} else frame_counts[:, 0]
    return [
        IntersectionRank(
            key,
            count if count or frame_count else None,
            frame_count / _HOUR_FRAMES,
            count * _HOUR_FRAMES / frame_count if frame_count else None,
            round(severity, 2) if count else None,
            frame_count / len(query.period),
        )
        for key, count, severity, frame_count in zip(
            ids,
            np.bincount(rows, minlength=len(ids)).tolist(),
            severities.tolist(),
            frame_counts[:, 0].tolist(),
            strict=True,
        )
    ]


def rank_intersections(
    catalog: Catalog, query: ConflictQuery, key: RankingKey
) -> list[IntersectionRank]:
    """Return the intersections, worst first. Those that were never observed come last."""

    def get_sort_key(item: IntersectionRank) -> list[float]:
        values = [
            -1 if value is None else value for value in (item.conflicts_per_hour, item.max_severity)
        ]
        return values if key is RankingKey.RATE else values[::-1]

    sectors = catalog.map_sectors(
        functools.partial(_rank_sector, catalog, query), query.intersections, query.period
    )
    return sorted((item for items in sectors for item in items), key=get_sort_key, reverse=True)[
        : query.limit
    ]


def iterate_ranking_csv(catalog: Catalog, query: ConflictQuery, key: RankingKey) -> Iterator[bytes]:
    """Yield the lines of a CSV file with RANKING_COLUMNS."""
    ranks = rank_intersections(catalog, query, key)
    yield ",".join(RANKING_COLUMNS).encode() + b"\n"
    for item in ranks:
        fields = ["" if value is None else str(round(value, 4)) for value in item]
        fields.append(format_text(catalog.intersections[item.intersection].name))
        yield ",".join(fields).encode() + b"\n"


class _WorstConflictReader:
    """Reads the conflicts of sectors, but with a limit not those that cannot be within it."""

    def __init__(self, catalog: Catalog, query: ConflictQuery) -> None:
        self._catalog, self._query, self._lock = catalog, query, threading.Lock()
        self._severities = np.zeros(0, np.float32)  # the highest so far, up to the limit

    def read_sector(self, ids: list[int], units: list[Unit]) -> Any:
        query, names = self._query, SCHEMAS["conflicts"].names
        if query.limit is None:
            return _read_conflicts(self._catalog, query, names, ids, units)
        # Most files have none of the worst, and one column shows that.
        if len(self._severities) == query.limit:
            query = query._replace(min_severity=float(self._severities.min()))
            units = [unit for unit in units if self._has_candidate(unit, query.min_severity)]
        table = _read_conflicts(self._catalog, query, names, ids, units)
        severities = get_array(table, "severity")
        with self._lock:
            self._severities = np.sort(np.append(self._severities, severities))[
                -(query.limit or 0) :
            ]
            return table.filter(severities >= self._severities[0]) if len(table) else table

    def _has_candidate(self, unit: Unit, min_severity: float) -> bool:
        table = self._catalog.store.read_table(unit.get_path("conflicts"), ["severity"])
        return bool((get_array(table, "severity") >= min_severity).any())


def _tabulate_offsets(query: ConflictQuery) -> Any:
    """Return the UTC offset of each quarter hour of the period."""
    quarters = range(query.period.start // QUARTER_FRAMES, query.period.stop // QUARTER_FRAMES + 1)
    times = [convert_frame(quarter * QUARTER_FRAMES, query.zone) for quarter in quarters]
    offsets = [time.utcoffset() for time in times]
    return pa.table(
        {
            "quarter": np.array(quarters),
            "shift": pa.array(offsets),
            "suffix": [time.isoformat()[-6:] for time in times],
        }
    )


def iterate_conflict_csv(catalog: Catalog, query: ConflictQuery) -> Iterator[Any]:
    """Yield the parts of a CSV file with CONFLICT_COLUMNS, worst first, as bytes-like objects."""
    import duckdb  # Only this function needs it, and it takes 0.1 s to load.

    items = [catalog.intersections[key] for key in query.intersections]
    sites = {
        "intersection": [item.id for item in items],
        "link": [f"{item.dashboard_url}/#intersection={item.id}&frame=" for item in items],
        "intersection_name": [format_text(item.name) for item in items],
    }
    expressions = {
        "time": "strftime(epoch_ms(epoch_ms(time)) + shift, '%Y-%m-%dT%H:%M:%S.%g') || suffix",
        "url": "link || frame",
        **{name: f"coalesce({name}::DECIMAL(9, 2)::VARCHAR, '')" for name in CONFLICT_MEASURES},
    }
    line = ", ".join(expressions.get(name, name) for name in CONFLICT_COLUMNS)
    read_sector = _WorstConflictReader(catalog, query).read_sector
    # DuckDB spills a sort that exceeds its memory to the directory.
    with (
        tempfile.TemporaryDirectory() as directory,
        duckdb.connect(
            config={
                "temp_directory": directory,
                "memory_limit": _MEMORY_LIMIT,
                "threads": count_cores(),
                "autoinstall_known_extensions": False,
            }
        ) as database,
    ):
        database.register("sites", pa.table(sites))
        database.register("offsets", _tabulate_offsets(query))
        database.from_arrow(SCHEMAS["conflicts"].empty_table()).create("conflicts")
        for table in catalog.map_sectors(read_sector, query.intersections, query.period):
            if len(table):
                database.from_arrow(table).insert_into("conflicts")
        lines = database.sql(
            f"SELECT concat_ws(',', {line}) || chr(10) FROM conflicts "
            f"JOIN sites USING (intersection) JOIN offsets ON quarter = frame // {QUARTER_FRAMES} "
            f"ORDER BY severity DESC, frame, intersection, a_id, b_id LIMIT {query.limit or 'ALL'}"
        )
        reader: Any = lines.to_arrow_reader(_BATCH_ROW_COUNT)
        yield ",".join(CONFLICT_COLUMNS).encode() + b"\n"
        for batch in reader:
            yield join_lines(batch[0])
