"""Ranks near misses by their severity, and intersections by their near misses."""

import functools
import itertools
import tempfile
import threading
from collections.abc import Collection, Iterator, Sequence
from datetime import tzinfo
from enum import StrEnum
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from polefuse.archive.catalog import Catalog, find_intersection_indices
from polefuse.archive.csv_text import format_text, join_lines
from polefuse.archive.layout import (
    CONFLICT_MEASURES,
    DAY_FRAMES,
    OBSERVED_COUNT_COLUMNS,
    QUARTER_FRAMES,
    SCHEMAS,
    Unit,
)
from polefuse.archive.periods import convert_frame
from polefuse.archive.shared_conflicts import RowCounts, find_repeated_rows, omit_rows
from polefuse.archive.store import MissingColumnError
from polefuse.archive.units import get_array, mark_observed_rows, sum_episodes
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.parallel import count_cores
from polefuse.results.tables import HazardKind

CONFLICT_COLUMNS: Final = (
    *("intersection", "time", "frame", "kind", "a_class", "b_class", *CONFLICT_MEASURES[:4], "url"),
    *("intersection_name", *CONFLICT_MEASURES[4:], "a_id", "b_id"),
)
RANKING_COLUMNS: Final = (
    "intersection",
    "conflicts",
    "expected_conflicts",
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
    """The counts and the rate are None if nothing was found and nothing observed.

    expected_count sums the probabilities of all episodes, and conflicts_per_hour is the rate of
    those in the observed frames.
    """

    intersection: int
    conflict_count: int | None
    expected_count: float | None
    observed_hours: float
    conflicts_per_hour: float | None
    max_severity: float | None
    observed_share: float


def _is_inside(unit: Unit, query: ConflictQuery) -> bool:
    return unit.first_frame in query.period and unit.stop_frame <= query.period.stop


def _read_conflicts(
    catalog: Catalog,
    query: ConflictQuery,
    table_name: str,
    ids: list[int],
    units: list[Unit],
    repeated: RowCounts,
) -> Any:
    """Return the conflicts or the episodes that query selects in units, without repeated."""
    is_inside = all(_is_inside(unit, query) for unit in units)
    columns = SCHEMAS[table_name].names
    table = catalog.read_units(
        table_name, units, columns, [name for name in _TEXT_COLUMNS if name in columns]
    )
    if repeated:
        table = omit_rows(table, table_name, repeated)
    is_kept = find_intersection_indices(table, ids) >= 0
    is_kept &= get_array(table, "severity") >= np.float32(query.min_severity)
    if not is_inside:
        frames = get_array(table, "frame")
        is_kept &= (frames >= query.period.start) & (frames < query.period.stop)
    if query.kinds:
        is_kept &= np.asarray(pc.is_in(table["kind"], pa.array(list(query.kinds))), np.bool_)
    return table if is_kept.all() else table.filter(is_kept)


def _iterate_totals(
    catalog: Catalog,
    query: ConflictQuery,
    ids: list[int],
    units: list[Unit],
    coverage: Any,
    columns: Sequence[str],
) -> Iterator[Any]:
    """Yield columns of the episode_totals of units, of other kinds and intersections too."""
    repeated = find_repeated_rows(catalog, "episodes", ids, units)
    repeated_days = {frame - frame % DAY_FRAMES for _, frame, *_ in repeated}
    days = [
        unit
        for unit in units
        if unit.frame_count == DAY_FRAMES
        and _is_inside(unit, query)
        and not query.min_severity
        and unit.first_frame not in repeated_days
    ]
    others = sorted(set(units).difference(days))
    for day in days:
        try:
            yield catalog.read_unit("episode_totals", day, columns)
        except MissingColumnError:  # No archiver has upgraded it yet.
            others.append(day)
    episodes = _read_conflicts(catalog, query, "episodes", ids, others, repeated)
    starts, stops = (get_array(coverage, name) for name in ("start_time", "stop_time"))
    is_needed = np.zeros(len(coverage), np.bool_)
    for first_frame in {unit.get_parent(DAY_FRAMES).first_frame for unit in others}:
        is_needed |= (starts < first_frame + DAY_FRAMES) & (stops > first_frame)
    yield sum_episodes(episodes.unify_dictionaries(), coverage.filter(is_needed)).select(columns)


def _rank_shard(
    catalog: Catalog, query: ConflictQuery, ids: list[int], units: list[Unit]
) -> list[IntersectionRank]:
    names = [name for name in SCHEMAS["coverage"].names if name != "state"]
    coverage = catalog.read_units("coverage", units, names)
    # A conflict with a pedestrian needs both kinds of road user to be observed.
    has_pedestrians = not query.kinds or "pedestrian" in query.kinds
    columns = ["intersection", "conflict_count", "expected_count", "max_severity"]
    columns += [OBSERVED_COUNT_COLUMNS[has_pedestrians], *["kind"] * bool(query.kinds)]
    totals = pa.concat_tables(_iterate_totals(catalog, query, ids, units, coverage, columns))
    if query.kinds:
        totals = totals.filter(pc.field("kind").isin(list(query.kinds)))
    # The other intersections go to the last element.
    rows, sums = find_intersection_indices(totals, ids), np.zeros((4, len(ids) + 1))
    np.add.at(sums[0], rows, get_array(totals, "conflict_count"))
    np.add.at(sums[1], rows, get_array(totals, "expected_count"))
    np.maximum.at(sums[2], rows, get_array(totals, "max_severity"))
    np.add.at(sums[3], rows, get_array(totals, OBSERVED_COUNT_COLUMNS[has_pedestrians]))
    counts, expected_counts, severities, observed_counts = sums[:, :-1].round(2)
    starts, stops = (
        get_array(coverage, name).clip(query.period.start, query.period.stop)
        for name in ("start_time", "stop_time")
    )
    lengths = (stops - starts) * mark_observed_rows(coverage)[has_pedestrians]
    frame_counts = np.zeros(len(ids) + 1, np.int64)
    np.add.at(frame_counts, find_intersection_indices(coverage, ids), lengths)
    return [
        IntersectionRank(
            key,
            count if count or frame_count else None,
            expected if count or frame_count else None,
            frame_count / _HOUR_FRAMES,
            observed * _HOUR_FRAMES / frame_count if frame_count else None,
            severity if count else None,
            frame_count / len(query.period),
        )
        for key, count, expected, observed, severity, frame_count in zip(
            ids,
            counts.astype(np.int64).tolist(),
            expected_counts.tolist(),
            observed_counts.tolist(),
            severities.tolist(),
            frame_counts[:-1].tolist(),
            strict=True,
        )
    ]


def rank_intersections(
    catalog: Catalog, query: ConflictQuery, key: RankingKey
) -> list[IntersectionRank]:
    """Return the intersections, worst first. Those that were never observed come last."""

    def get_sort_key(item: IntersectionRank) -> list[float]:
        rate = item.conflicts_per_hour
        if item.expected_count is not None:  # The rate of the whole period is at least this.
            rate = max(rate or 0, item.expected_count * _HOUR_FRAMES / len(query.period))
        values = [-1 if value is None else value for value in (rate, item.max_severity)]
        return values if key is RankingKey.RATE else values[::-1]

    shards = catalog.map_shards(
        functools.partial(_rank_shard, catalog, query), query.intersections, query.period
    )
    return sorted((item for items in shards for item in items), key=get_sort_key, reverse=True)[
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
    """Reads the conflicts of shards, but with a limit not those that cannot be within it."""

    def __init__(self, catalog: Catalog, query: ConflictQuery) -> None:
        self._catalog, self._query, self._lock = catalog, query, threading.Lock()
        self._severities = np.zeros(0, np.float32)  # the highest so far, up to the limit

    def read_shard(self, ids: list[int], units: list[Unit]) -> Any:
        query = self._query
        # Most files have none of the worst, and one column shows that.
        if len(self._severities) == query.limit:
            query = query._replace(min_severity=float(self._severities.min()))
            units = [unit for unit in units if self._has_candidate(unit, query.min_severity)]
        repeated = find_repeated_rows(self._catalog, "conflicts", ids, units)
        table = _read_conflicts(self._catalog, query, "conflicts", ids, units, repeated)
        if query.limit is None:
            return table
        severities = get_array(table, "severity")
        with self._lock:
            self._severities = np.sort(np.append(self._severities, severities))[-query.limit :]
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


def _convert_to_stream(tables: Iterator[Any]) -> tuple[Any, list[Exception]]:
    """Return an Arrow stream of tables, and a list for the exception that ends it, if any."""
    errors = list[Exception]()
    types = dict.fromkeys(_TEXT_COLUMNS, pa.dictionary(pa.int32(), pa.string()))
    schema = pa.schema(
        item.with_type(types.get(item.name, item.type)) for item in SCHEMAS["conflicts"]
    )

    def iterate_batches() -> Iterator[Any]:
        try:
            for table in tables:
                yield from table.to_batches()
        except Exception as error:  # DuckDB would keep only its text.
            errors.append(error)

    return pa.RecordBatchReader.from_batches(schema, iterate_batches()), errors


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
    read_shard = _WorstConflictReader(catalog, query).read_shard
    batches, errors = _convert_to_stream(
        catalog.map_shards(read_shard, query.intersections, query.period)
    )
    # DuckDB spills a sort that exceeds its memory to the directory.
    with (
        tempfile.TemporaryDirectory() as directory,
        duckdb.connect(
            config={
                "temp_directory": directory,
                "memory_limit": _MEMORY_LIMIT,
                "threads": count_cores(),
                "autoinstall_known_extensions": False,
                # The stream's size is unknown, so the optimizer would hash it for the joins.
                "disabled_optimizers": "join_order,build_side_probe_side",
            }
        ) as database,
    ):
        database.register("sites", pa.table(sites))
        database.register("offsets", _tabulate_offsets(query))
        database.register("conflicts", batches)
        lines = database.sql(
            f"SELECT concat_ws(',', {line}) || chr(10) FROM conflicts "
            f"JOIN sites USING (intersection) JOIN offsets ON quarter = frame // {QUARTER_FRAMES} "
            f"ORDER BY severity DESC, frame, intersection, a_id, b_id LIMIT {query.limit or 'ALL'}"
        )
        reader: Any = lines.to_arrow_reader(_BATCH_ROW_COUNT)
        first_batches = list(itertools.islice(reader, 1))  # The sort has then read all input.
        if errors:
            raise errors[0]
        yield ",".join(CONFLICT_COLUMNS).encode() + b"\n"
        for batch in itertools.chain(first_batches, reader):
            yield join_lines(batch[0])
