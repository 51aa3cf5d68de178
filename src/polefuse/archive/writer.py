"""Archives one shard, a minute at a time.

The files of a minute are a function of the saved frames around it and of the earlier files, and
existing files are kept. So any process can repeat any minute, and the only state is the archive.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Any, Final

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from polefuse.archive.compaction import (
    compact_shard,
    delete_old_tracks,
    is_complete,
    write_quarter,
    write_unit,
)
from polefuse.archive.layout import (
    DAY_FRAMES,
    MANIFEST_PATH,
    MINUTE_FRAMES,
    QUARTER_FRAMES,
    SCHEMAS,
    Unit,
    get_intersections_path,
    list_dates,
    list_minutes,
    list_quarters,
)
from polefuse.archive.leg_history import LegHistory, add_passages, read_leg_history
from polefuse.archive.store import Store, StoreError
from polefuse.archive.tables import (
    TRACK_FILE_OPTIONS,
    build_conflict_tables,
    build_coverage_table,
    build_passage_table,
    build_track_table,
)
from polefuse.client.connection import HistoryGap
from polefuse.client.history import HistoryEvent
from polefuse.config.topology import SectorTopology, Topology
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.maps.geojson import parse_site_map
from polefuse.maps.geometry import build_intersection_map
from polefuse.results.batches import decode_batch
from polefuse.results.row_types import ROW_DTYPES, OutcomeRows
from polefuse.results.rows import encode_rows
from polefuse.studies.movements import Maps
from polefuse.studies.tracks import build_tracks
from polefuse.studies.trajectories import build_trajectories

# A minute is analysed with these frames before and after it.
LOOKBACK_FRAMES: Final = 30 * FRAMES_PER_SECOND
LOOKAHEAD_FRAMES: Final = 10 * FRAMES_PER_SECOND
ALL_FRAMES: Final = range(2**62)
DEFAULT_TRACK_RETENTION_DAYS: Final = 30.0


def compile_archive_kernels() -> None:
    """Compile the kernels of write_minute, or load them from the cache."""
    no_rows = (np.zeros(0, dtype) for dtype in ROW_DTYPES)
    rows = OutcomeRows("", 0, *no_rows)._replace(results=np.zeros(1, ROW_DTYPES[0]))
    batch = decode_batch([(0, encode_rows(rows))], has_tokens=False)
    tracks = build_tracks(batch)
    build_track_table(tracks, range(0))
    build_coverage_table(batch, [], [], range(0))
    build_passage_table(trajectories := build_trajectories(tracks), {}, {}, range(0))
    build_conflict_tables(batch, trajectories, {}, range(0))


def merge_sectors(topology: Topology) -> dict[int, SectorTopology]:
    """Return the first sector of each shard with the intersections of all, by ID."""
    shards: dict[int, SectorTopology] = {}
    for sector in topology.sectors:
        if (first := shards.setdefault(sector.shard_id, sector)) is not sector:
            intersections = first.intersections + sector.intersections
            shards[first.id] = replace(first, intersections=intersections)
    return shards


def _find_last_unit(store: Store, shard: int) -> Unit | None:
    units = list_minutes(store, shard)[-1:]
    for first_frame in reversed(list_dates(store)):
        if quarters := list_quarters(store, Unit(first_frame, DAY_FRAMES, shard)):
            return max([*units, quarters[-1]])
        if units and first_frame < units[0].first_frame:
            break
    return max(units, default=None)


class ShardWriter:
    """Call resume_archive, and then write_minute with each result of get_missing_frames.

    A failed call can be repeated. period is for a simulated site, whose history ends with it.

    Attributes:
        next_frame: The first frame that is not archived. It starts a minute.
        gap_frame_counts: The frames that this object has recorded as gaps, by reason.
        failed_compaction_count: The units that a damaged file kept from being merged last time.
        map_content: The GeoJSON from the last update_shard.
    """

    def __init__(
        self,
        store: Store,
        shard: SectorTopology,
        track_retention_days: float = DEFAULT_TRACK_RETENTION_DAYS,
        period: range = ALL_FRAMES,
    ) -> None:
        self.shard, self.period, self.next_frame = shard, period, 0
        self.gap_frame_counts = Counter[str]()
        self.failed_compaction_count, self.map_content = 0, b""
        self._store = store
        self._retention_frames = round(track_retention_days * DAY_FRAMES)
        self._intersection_rows: list[tuple[Any, ...]] | None = None
        self._maps: Maps = {}
        self._leg_histories: dict[
            int, LegHistory
        ] = {}  # at most one, by the frame at which it ends
        # What has been read of the frames before _read_stop.
        self._outcomes, self._gaps = list[tuple[int, bytes]](), list[HistoryGap]()
        self._read_stop = 0

    @property
    def is_finished(self) -> bool:
        return self.next_frame >= self.period.stop

    def update_shard(self, shard: SectorTopology, revision: int, map_content: bytes) -> None:
        """Record the intersections' names and positions, and use the map, if any, from now on."""
        if map_content != self.map_content or shard.intersections != self.shard.intersections:
            features = parse_site_map(map_content) if map_content else {}
            self._maps = {
                item.id: build_intersection_map(features[item.id], item.latitude, item.longitude)
                for item in shard.intersections
                if item.id in features
            }
        self.shard, self.map_content, url = shard, map_content, shard.replicas[0].url
        rows: list[tuple[Any, ...]] = [
            (item.id, item.name, item.latitude, item.longitude, url) for item in shard.intersections
        ]
        if rows != self._intersection_rows:
            self._write_intersections(get_intersections_path(shard.id, revision), revision, rows)
            self._intersection_rows = rows

    def _write_intersections(self, path: str, revision: int, rows: list[tuple[Any, ...]]) -> None:
        records = [(key, revision, *others) for key, *others in rows]
        structs = pa.array(records, pa.struct(SCHEMAS["intersections"]))
        self._store.create_table(path, pa.Table.from_struct_array(structs))

    def _describe_removed_intersections(self, coverage: Any) -> None:
        """Give a name to each intersection of coverage that the site no longer lists."""
        listed_ids = (item.id for item in self.shard.intersections)
        for key in set(coverage["intersection"].to_pylist()).difference(listed_ids):
            row = key, f"Intersection {key}", math.nan, math.nan, self.shard.replicas[0].url
            self._write_intersections(get_intersections_path(self.shard.id, 0, key), 0, [row])

    def resume_archive(self, first_frame: int) -> None:
        """Continue after the shard's last unit or, without one, with the minute of first_frame."""
        if unit := _find_last_unit(self._store, self.shard.id):
            first_frame = unit.stop_frame
            self._compact_units(first_frame)
        first_frame = max(first_frame, self.period.start)
        self.next_frame = first_frame - first_frame % MINUTE_FRAMES

    def get_missing_frames(self) -> range:
        """Skip what another process has archived. Return the frames that the next minute lacks."""
        if not self._store.has_file(MANIFEST_PATH):
            raise StoreError(f"{self._store.describe_path(MANIFEST_PATH)} has disappeared")
        while not self.is_finished:
            minute = Unit(self.next_frame, MINUTE_FRAMES, self.shard.id)
            units = minute, minute.get_parent(QUARTER_FRAMES)
            if not (unit := next((item for item in units if is_complete(self._store, item)), None)):
                break
            self._advance_to(unit.stop_frame)
        stop_frame = min(self.next_frame + MINUTE_FRAMES + LOOKAHEAD_FRAMES, self.period.stop)
        return range(max(self._read_stop, self.next_frame - LOOKBACK_FRAMES), stop_frame)

    def write_minute(self, missing_frames: range, events: Sequence[HistoryEvent]) -> None:
        """Archive the next minute, or a quarter hour of a gap. events cover missing_frames."""
        first_frame = self.next_frame - LOOKBACK_FRAMES
        outcomes = [item for item in self._outcomes if item[0] >= first_frame]
        outcomes += (event for event in events if not isinstance(event, HistoryGap))
        gaps = [event for event in [*self._gaps, *events] if isinstance(event, HistoryGap)]
        try:
            batch = decode_batch(outcomes, has_tokens=False)
        except ValueError as error:
            raise InputError(f"shard {self.shard.id}: {error}; are its nodes newer?") from None
        unit = Unit(self.next_frame, MINUTE_FRAMES, self.shard.id)
        quarter = unit.get_parent(QUARTER_FRAMES)
        if quarter.first_frame == unit.first_frame and any(
            gap.first_frame <= quarter.first_frame and gap.stop_frame >= quarter.stop_frame
            for gap in gaps
        ):
            unit = quarter
        frames = range(
            max(unit.first_frame, self.period.start), min(unit.stop_frame, self.period.stop)
        )
        # Each form of the objects takes about 1 MB per intersection, so only two exist at a time.
        tracks, batch = build_tracks(batch), batch._replace(objects=batch.objects[:0].copy())
        if unit != quarter:
            self._write_tracks(unit, build_track_table(tracks, frames))
        trajectories = build_trajectories(tracks)
        del tracks
        intersections = [item.id for item in self.shard.intersections]
        if (history := self._leg_histories.get(unit.first_frame)) is None:
            history = read_leg_history(self._store, unit)
        tables = {
            "passages": build_passage_table(trajectories, self._maps, history, frames),
            **build_conflict_tables(batch, trajectories, self._maps, frames),
            "coverage": build_coverage_table(batch, gaps, intersections, frames),
        }
        self._describe_removed_intersections(tables["coverage"])
        if unit == quarter:
            write_quarter(self._store, unit, tables)
        else:
            write_unit(self._store, unit, tables)
        for gap in gaps:
            overlap = range(max(gap.first_frame, frames.start), min(gap.stop_frame, frames.stop))
            self.gap_frame_counts[gap.reason] += len(overlap)
        if unit.stop_frame % QUARTER_FRAMES:  # The next quarter hour starts with decayed weights.
            self._leg_histories = {unit.stop_frame: add_passages(history, tables["passages"])}
        self._outcomes = [item for item in outcomes if item[0] >= unit.stop_frame - LOOKBACK_FRAMES]
        self._gaps = [gap for gap in gaps if gap.stop_frame > unit.stop_frame]
        self._read_stop = max([missing_frames.stop, *(gap.stop_frame for gap in gaps)])
        self._advance_to(unit.stop_frame)

    def _write_tracks(self, unit: Unit, table: Any) -> None:
        if len(table):
            self._store.create_table(unit.get_path("tracks"), table, **TRACK_FILE_OPTIONS)

    def _advance_to(self, frame: int) -> None:
        if frame >= self.period.stop:
            self._compact_units(frame + -frame % QUARTER_FRAMES)
        elif frame % QUARTER_FRAMES == 0:
            self._compact_units(frame)
        self.next_frame = frame

    def _compact_units(self, stop_frame: int) -> None:
        # A full store must free its old tracks before it can take anything new.
        delete_old_tracks(self._store, self.shard.id, stop_frame - self._retention_frames)
        self.failed_compaction_count = compact_shard(self._store, self.shard.id, stop_frame)
