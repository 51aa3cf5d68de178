"""Finds the files that hold a period of an archive, each frame in exactly one unit."""

import functools
import itertools
import re
import sys
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import tzinfo
from typing import Any, Final, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polefuse.archive.duplicates import read_without_duplicates
from polefuse.archive.layout import (
    DAY_FRAMES,
    QUARTER_FRAMES,
    Unit,
    list_dates,
    list_days,
    list_intersection_files,
    list_minutes,
    list_quarters,
    list_shards,
    read_described_ids,
    read_manifest,
)
from polefuse.archive.periods import convert_frame
from polefuse.archive.store import MissingFileError, Store
from polefuse.archive.units import (
    INTERSECTION_STRIDE,
    build_schema,
    clip_coverage,
    get_array,
    read_unit_table,
)
from polefuse.errors import InputError
from polefuse.parallel import count_cores

Item = TypeVar("Item")
Value = TypeVar("Value")

_ALL_FRAMES: Final = range(2**62)
_ATTEMPT_COUNT: Final = 3
_MAX_PERIOD_DAYS: Final = 3660


class ArchivedIntersection(NamedTuple):
    """The newest description of an intersection, which may since have been removed."""

    id: int
    shards: tuple[int, ...]  # earliest first; several only after a restore
    name: str
    latitude: float
    longitude: float
    dashboard_url: str


def map_in_threads(function: Callable[[Item], Value], items: Iterable[Item]) -> Iterator[Value]:
    """Like map on all cores. Unlike Executor.map, it does not run far ahead of its consumer."""
    thread_count, futures = count_cores(), deque[Future[Value]]()
    with ThreadPoolExecutor(thread_count) as threads:
        for item in items:
            futures.append(threads.submit(function, item))
            if len(futures) > thread_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


def find_intersection_indices(table: Any, ids: Sequence[int]) -> NDArray[np.int32]:
    """Return the index in ids of each row's intersection, or -1."""
    indices = pc.index_in(table["intersection"], pa.array(ids, pa.int32()))
    return np.asarray(indices.fill_null(-1), np.int32)


class Catalog:
    """An archive as of the time of construction, or later. intersections is by ID."""

    def __init__(self, store: Store) -> None:
        self.store, self.manifest = store, read_manifest(store)
        self.intersections: dict[int, ArchivedIntersection] = {}
        names = ["intersection", *ArchivedIntersection._fields[2:]]
        shards, files = list_shards(store), list_intersection_files(store)
        if missing_shards := shards.difference(shard for shard, _ in files):
            path = store.describe_path(f"intersections/shard-{min(missing_shards)}-*")
            raise MissingFileError(f"{path} is missing; restart the archiver to write it again")
        for shard, path in files:
            table = store.read_table(path, names)
            for key, *values in zip(*table.to_pydict().values(), strict=True):
                earlier = self.intersections[key].shards if key in self.intersections else ()
                shard_ids = earlier if shard in earlier else (*earlier, shard)
                self.intersections[key] = ArchivedIntersection(key, shard_ids, *values)
        # By a shard and an earlier one, the intersections that both have had.
        self._moved_ids = defaultdict[int, dict[int, list[int]]](lambda: defaultdict(list))
        for item in self.intersections.values():
            for earlier_shard, shard in itertools.combinations(item.shards, 2):
                self._moved_ids[shard][earlier_shard].append(item.id)
        self._get_day_shards = functools.cache(self._list_day_shards)
        self._get_dates = functools.cache(lambda: list_dates(store))

    @functools.cached_property
    def centres(self) -> tuple[NDArray[np.int64], NDArray[np.float64], NDArray[np.float64]]:
        """The IDs, latitudes and longitudes of the intersections, from south to north."""
        rows = [(item.id, item.latitude, item.longitude) for item in self.intersections.values()]
        columns = np.array(rows).reshape(-1, 3).T
        ids, latitudes, longitudes = columns[:, columns[1].argsort()].copy()
        return ids.astype(np.int64), latitudes, longitudes

    def _list_day_shards(self, first_frame: int) -> set[int]:
        return {unit.shard for unit in list_days(self.store, first_frame)}

    def select_intersections(self, names_or_ids: Sequence[str]) -> list[int]:
        """Return the sorted IDs of names_or_ids, or all IDs if it is empty."""
        ids = set()
        for text in names_or_ids:
            matches = {item.id for item in self.intersections.values() if item.name == text}
            if number := re.fullmatch(r"(?:id:)?([0-9]{1,18})", text):
                matches |= {int(number[1])} & self.intersections.keys()
            if not matches:
                raise InputError(f"{self.store.location} has no intersection {text!r:.80}")
            if len(matches) > 1:
                choices = " or ".join(f"id:{key}" for key in sorted(matches))
                raise InputError(f"intersection {text!r} is ambiguous; give {choices}")
            ids |= matches
        return sorted(ids or self.intersections)

    def list_units(self, shard: int, period: range) -> list[Unit]:
        """Return the longest complete units that overlap period, in order."""
        # Minutes are listed first, because each is deleted after its quarter hour has appeared.
        minutes, units = list_minutes(self.store, shard), set[Unit]()
        minute_dates = (unit.get_parent(DAY_FRAMES).first_frame for unit in minutes)
        for first_frame in {*self._get_dates(), *minute_dates}:
            day = Unit(first_frame, DAY_FRAMES, shard)
            if day.stop_frame > period.start and first_frame < period.stop:
                is_merged = shard in self._get_day_shards(first_frame)
                units.update([day] if is_merged else list_quarters(self.store, day))
        parents = (QUARTER_FRAMES, DAY_FRAMES)
        minutes = [unit for unit in minutes if units.isdisjoint(map(unit.get_parent, parents))]
        return sorted(
            unit
            for unit in [*units, *minutes]
            if unit.stop_frame > period.start and unit.first_frame < period.stop
        )

    def read_units(
        self, name: str, units: Iterable[Unit], columns: Sequence[str], encoded: Sequence[str] = ()
    ) -> Any:
        """Return columns of table name in units. Those in encoded are dictionary arrays."""
        units = list(units)
        tables = [self.read_unit(name, unit, columns, encoded) for unit in units]
        table = pa.concat_tables(tables or [build_schema(name, columns, encoded).empty_table()])
        if units and name in ("coverage", "conflicts") and "intersection" in columns:
            self._require_descriptions(units[0].shard, table)
        return table

    def read_unit(
        self, name: str, unit: Unit, columns: Sequence[str], encoded: Sequence[str] = ()
    ) -> Any:
        """Return columns of table name in unit, without the frames that an earlier shard has."""
        frames = range(unit.first_frame, unit.stop_frame)
        parts = [
            clip_coverage(read_unit_table(self.store, item, "coverage"), frames).filter(
                pc.field("intersection").isin(ids) & (pc.field("state") == "result")
            )
            for shard, ids in self._moved_ids.get(unit.shard, {}).items()
            for item in self.list_units(shard, frames)
        ]
        if any(map(len, parts)):
            duplicates = pa.concat_tables(parts)
            return read_without_duplicates(self.store, unit, name, columns, encoded, duplicates)
        return read_unit_table(self.store, unit, name, columns, encoded)

    def _require_descriptions(self, shard: int, table: Any) -> None:
        """Raise MissingFileError if a query would omit an intersection of table unnoticed."""
        ids = set(pc.unique(table["intersection"]).to_pylist()) - self.intersections.keys()
        # An intersection may have been added since the construction.
        if ids and (ids := ids - read_described_ids(self.store, shard)):
            path = self.store.describe_path(f"intersections/shard-{shard}-*")
            raise MissingFileError(
                f"the file of {path} that describes intersection {min(ids)} is missing; "
                "restore it, or restart the archiver to describe it by its ID"
            )

    def _map_shard(
        self, function: Callable[[list[int], list[Unit]], Value], ids: list[int], period: range
    ) -> Value:
        shards = self.intersections[ids[0]].shards
        for attempt in itertools.count(1):
            try:
                units = (unit for shard in shards for unit in self.list_units(shard, period))
                return function(ids, sorted(units))
            except MissingFileError:  # An archiver may have merged the minutes meanwhile.
                if attempt == _ATTEMPT_COUNT:
                    raise
                self._get_dates.cache_clear()
        raise AssertionError

    def map_shards(
        self,
        function: Callable[[list[int], list[Unit]], Value],
        intersections: Collection[int],
        period: range,
        max_group_size: int = sys.maxsize,
    ) -> Iterator[Value]:
        """Yield function(sorted IDs, units) for groups with equal shards, using all cores."""
        groups = defaultdict(list)
        for key in sorted(intersections):
            groups[self.intersections[key].shards].append(key)
        parts = (
            ids[start : start + max_group_size]
            for ids in groups.values()
            for start in range(0, len(ids), max_group_size)
        )
        return map_in_threads(lambda ids: self._map_shard(function, ids, period), parts)

    def find_extent(self, intersections: Collection[int]) -> range:
        """Return the period from the first archived frame of intersections to the last."""

        def find_edges(_: list[int], units: list[Unit]) -> list[int]:
            ends = [*units[:2], max(units, key=lambda unit: unit.stop_frame)] if units else []
            table = self.read_units("coverage", ends, ["start_time", "stop_time"])
            if not len(table):
                return [units[0].first_frame, units[-1].stop_frame] if units else []
            return [get_array(table, "start_time").min(), get_array(table, "stop_time").max()]

        edges = [
            int(frame)
            for item in self.map_shards(find_edges, intersections, _ALL_FRAMES)
            for frame in item
        ]
        if not edges:
            raise InputError(
                f"{self.store.location} has no frames yet; a minute is added 10 s after its end"
            )
        return range(min(edges), max(edges))

    def resolve_period(
        self,
        intersections: Collection[int],
        first_frame: int | None,
        stop_frame: int | None,
        zone: tzinfo,
    ) -> range:
        """Return the period between the frames, which default to the archive's.

        Raise InputError if it is empty, or if the archive has nothing of it.
        """

        def describe_period(period: range) -> str:
            times = (
                convert_frame(frame, zone).isoformat(timespec="seconds")
                for frame in (period.start, period.stop)
            )
            return " to ".join(times)

        if first_frame is None or stop_frame is None:
            extent = self.find_extent(intersections)
            period = range(
                extent.start if first_frame is None else first_frame,
                extent.stop if stop_frame is None else stop_frame,
            )
            is_archived = period.start < extent.stop and period.stop > extent.start
        elif period := range(first_frame, stop_frame):
            shards = {shard for key in intersections for shard in self.intersections[key].shards}
            units = (self.list_units(shard, period) for shard in shards)
            is_archived = any(self._has_frames(items, period) for items in units)
        else:
            raise InputError(
                f"the period from {describe_period(period)} does not end after its start"
            )
        if not is_archived:
            extent = self.find_extent(intersections)
            raise InputError(
                f"{self.store.location} lacks that period; it covers {describe_period(extent)}"
            )
        if len(period) > _MAX_PERIOD_DAYS * DAY_FRAMES:
            raise InputError(
                f"the period from {describe_period(period)} is longer than {_MAX_PERIOD_DAYS} days"
            )
        return period

    def _has_frames(self, units: list[Unit], period: range) -> bool:
        if len(units) > 2:
            return True
        try:
            table = self.read_units("coverage", units, ["start_time", "stop_time"])
        except MissingFileError:  # The query itself lists the units again.
            return True
        return bool(
            (
                (get_array(table, "start_time") < period.stop)
                & (get_array(table, "stop_time") > period.start)
            ).any()
        )

    def count_observed_frames(
        self, ids: Sequence[int], units: Sequence[Unit], edges: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Return the frames between edges in which road users were observed.

        The axes are the intersection, vehicles or pedestrians, and the bin.
        """
        flag_names = ["observes_vehicles", "observes_pedestrians"]
        table = self.read_units(
            "coverage", units, ["intersection", "start_time", "stop_time", *flag_names]
        )
        if len({unit.shard for unit in units}) > 1:  # One's gaps overlap the other's results.
            table = table.filter(pc.or_(*(table[name] for name in flag_names)))
        # The intersections follow each other on one axis, which starts with an empty period.
        indices = find_intersection_indices(table, ids).astype(np.int64)
        starts, stops = (get_array(table, name) for name in ("start_time", "stop_time"))
        keys = indices * INTERSECTION_STRIDE + starts
        order = np.argsort(keys, kind="stable")
        keys = np.append(-INTERSECTION_STRIDE, keys[order])
        edge_keys = np.arange(len(ids))[:, None] * INTERSECTION_STRIDE + edges
        rows = np.searchsorted(keys, edge_keys, "right") - 1
        counts = []
        for name in flag_names:
            lengths = np.append(0, ((stops - starts) * get_array(table, name))[order])
            excesses = np.maximum(keys[rows] + lengths[rows] - edge_keys, 0)
            counts.append(np.diff(np.cumsum(lengths)[rows] - excesses))
        return np.stack(counts, axis=1)
