"""Archives one shard, a minute at a time.

The files of a minute are a function of the saved frames around it, the earlier files and the
map, and a write only adds frames. So any process can repeat any minute, and needs no other state.
"""

import contextlib
import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any, Final

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from polefuse.archive.compaction import compact_shard, upgrade_day
from polefuse.archive.doubtful_rows import exclude_doubtful_rows
from polefuse.archive.earlier_tracks import iterate_extended_trajectories
from polefuse.archive.hidden_ground import update_hidden_ground
from polefuse.archive.holes import HoleFinder, list_unit_holes
from polefuse.archive.layout import (
    DAY_FRAMES,
    MANIFEST_PATH,
    MINUTE_FRAMES,
    QUARTER_FRAMES,
    SCHEMAS,
    Unit,
    get_intersections_path,
    get_map_path,
    list_dates,
    list_minutes,
    list_quarters,
    read_described_ids,
)
from polefuse.archive.leg_history import LegHistory, add_passages, read_leg_history
from polefuse.archive.retention import delete_old_tracks
from polefuse.archive.shard_maps import build_shard_maps
from polefuse.archive.store import DamagedFileError, MissingFileError, Store, StoreError
from polefuse.archive.tables import (
    build_conflict_tables,
    build_coverage_table,
    build_passage_table,
    build_track_table,
)
from polefuse.archive.units import is_whole, mark_frames, read_coverage, write_rows, write_unit
from polefuse.client.connection import HistoryGap
from polefuse.client.history import HistoryEvent
from polefuse.config.topology import Centre, SectorTopology, Topology
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.results.batches import decode_batch
from polefuse.results.row_types import ROW_DTYPES, OutcomeRows
from polefuse.results.rows import encode_rows
from polefuse.studies.crossing_areas import HiddenGround
from polefuse.studies.movements import Maps, list_truncated_intersections
from polefuse.studies.tracks import build_tracks
from polefuse.studies.trajectories import build_trajectories

# A minute is analysed with these frames before and after it.
LOOKBACK_FRAMES: Final = 30 * FRAMES_PER_SECOND
LOOKAHEAD_FRAMES: Final = 10 * FRAMES_PER_SECOND
ALL_FRAMES: Final = range(2**62)
DEFAULT_TRACK_RETENTION_DAYS: Final = 30.0
_DESCRIBED_DAY_COUNT: Final = 32  # in each call of describe_archived_intersections


def compile_archive_kernels() -> None:
    """Compile the kernels of write_minute, or load them from the cache."""
    no_rows = (np.zeros(0, dtype) for dtype in ROW_DTYPES)
    rows = OutcomeRows("", 0, *no_rows)._replace(results=np.zeros(1, ROW_DTYPES[0]))
    batch = decode_batch([(0, encode_rows(rows))], has_tokens=False)
    tracks = build_tracks(batch)
    build_track_table(tracks, range(0))
    build_coverage_table(batch, [], [], {}, {}, HiddenGround({}, {}), range(0))
    list_truncated_intersections(trajectories := build_trajectories(tracks), {}, range(0), 0)
    build_passage_table([(trajectories, tracks.intersections)], {}, {}, range(0))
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
        invalid_map_count: The intersections whose part of map_content is invalid.
        has_new_hole: Whether a minute was written whose predecessor has disappeared.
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
        self.invalid_map_count, self.has_new_hole = 0, False
        self.store, self._hole_finder = store, HoleFinder(store, shard.id)
        self._undescribed_dates: list[int] | None = None
        self._intersections_path, self._saved_map_content = "", b""
        self._written_stop = 0  # of the last unit that this object has written or skipped
        self._retention_frames = round(track_retention_days * DAY_FRAMES)
        self._intersection_rows: list[tuple[Any, ...]] | None = None
        self._maps: Maps = {}
        self._earlier_centres: dict[int, Centre] = {}  # those of _maps that shard no longer has
        self._leg_histories: dict[
            int, LegHistory
        ] = {}  # at most one, by the frame at which it ends
        # What has been read of the frames before _read_stop.
        self._outcomes, self._gaps = list[tuple[int, bytes]](), list[HistoryGap]()
        self._read_stop = 0

    @property
    def is_finished(self) -> bool:
        return self.next_frame >= self.period.stop

    def _require_manifest(self) -> None:
        if not self.store.has_file(MANIFEST_PATH):
            raise StoreError(f"{self.store.describe_path(MANIFEST_PATH)} has disappeared")

    def read_map(self) -> bytes:
        """Return the last map_content that any process has used, or nothing."""
        with contextlib.suppress(MissingFileError):
            return self.store.read_bytes(get_map_path(self.shard.id))
        return b""

    def update_shard(self, shard: SectorTopology, revision: int, map_content: bytes) -> None:
        """Record the intersections' names and positions, and use the map, if any, from now on."""
        if map_content != self.map_content or shard.intersections != self.shard.intersections:
            self._maps, self.invalid_map_count = build_shard_maps(shard, map_content)
            self._earlier_centres = {}
        self.shard, self.map_content, url = shard, map_content, shard.replicas[0].url
        rows: list[tuple[Any, ...]] = [
            (item.id, item.name, item.latitude, item.longitude, url) for item in shard.intersections
        ]
        self._require_manifest()
        if rows != self._intersection_rows or not self.store.has_file(self._intersections_path):
            self._intersections_path = get_intersections_path(shard.id, revision)
            self._write_intersections(self._intersections_path, revision, rows)
            self._intersection_rows, self._saved_map_content = rows, b""
        if map_content and map_content != self._saved_map_content:
            self.store.update_file(get_map_path(shard.id), map_content)
            self._saved_map_content = map_content

    def _get_current_centres(self) -> dict[int, Centre]:
        return {item.id: Centre(item.latitude, item.longitude) for item in self.shard.intersections}

    def set_centres(self, centres: Mapping[int, Centre]) -> None:
        """Project the maps around centres, to which the results of the next minute refer."""
        current = self._get_current_centres()
        earlier = {key: item for key, item in centres.items() if item != current.get(key, item)}
        if earlier != self._earlier_centres:
            self._maps = build_shard_maps(self.shard, self.map_content, earlier)[0]
            self._earlier_centres = earlier

    def _write_intersections(self, path: str, revision: int, rows: list[tuple[Any, ...]]) -> None:
        records = [(key, revision, *others) for key, *others in rows]
        structs = pa.array(records, pa.struct(SCHEMAS["intersections"]))
        self.store.create_table(path, pa.Table.from_struct_array(structs))

    def _describe_intersections(self, coverage: Any, described_ids: set[int]) -> None:
        """Give a name to each intersection of coverage that is not in described_ids, and add it."""
        for key in set(coverage["intersection"].unique().to_pylist()) - described_ids:
            row = key, f"Intersection {key}", math.nan, math.nan, self.shard.replicas[0].url
            self._write_intersections(get_intersections_path(self.shard.id, 0, key), 0, [row])
            described_ids.add(key)

    def describe_archived_intersections(self) -> None:
        """Name those whose file is missing, and upgrade days. Each call checks some more days."""
        store, shard, units = self.store, self.shard.id, list[Unit]()
        if (dates := self._undescribed_dates) is None:
            dates, units = list_dates(store), list_minutes(store, shard)
        for day in (Unit(item, DAY_FRAMES, shard) for item in dates[-_DESCRIBED_DAY_COUNT:]):
            units += (
                [day] if store.has_file(day.get_path("coverage")) else list_quarters(store, day)
            )
        with contextlib.suppress(DamagedFileError):  # A query names the damaged file.
            described_ids = read_described_ids(store, shard) if units else set()
            for unit in units:
                if (coverage := read_coverage(store, unit)) is not None:
                    self._describe_intersections(coverage, described_ids)
        for day in (unit for unit in units if unit.frame_count == DAY_FRAMES):
            upgrade_day(store, day)
        self._undescribed_dates = dates[:-_DESCRIBED_DAY_COUNT]

    def free_old_tracks(self) -> bool:
        """Delete the tracks that have expired, and write nothing. Return whether a unit exists."""
        if unit := _find_last_unit(self.store, self.shard.id):
            delete_old_tracks(self.store, self.shard.id, unit.stop_frame, self._retention_frames)
        return unit is not None

    def resume_archive(self, first_frame: int, site_frame: int | None = None) -> None:
        """Continue after the shard's last unit or, without one, with the minute of first_frame.

        A unit that ends after site_frame, the site's current one, is entered again at its start.
        """
        if unit := _find_last_unit(self.store, self.shard.id):
            is_ahead = site_frame is not None and unit.stop_frame > site_frame
            first_frame = unit.first_frame if is_ahead else unit.stop_frame
            self.compact_units(first_frame)
        first_frame = max(first_frame, self.period.start)
        self.seek_minute(first_frame - first_frame % MINUTE_FRAMES)

    def seek_minute(self, first_frame: int) -> range:
        """Make the minute from first_frame the next one. Return the frames that it lacks."""
        if first_frame != self.next_frame:
            self._outcomes, self._gaps, self._read_stop = [], [], 0
            self._leg_histories, self.next_frame = {}, first_frame
        stop_frame = min(first_frame + MINUTE_FRAMES + LOOKAHEAD_FRAMES, self.period.stop)
        return range(max(self._read_stop, first_frame - LOOKBACK_FRAMES), stop_frame)

    def skip_minute(self) -> None:
        self.seek_minute(self.next_frame + MINUTE_FRAMES)

    def list_holes(self, frames: range) -> list[range]:
        """Return the parts of frames of which the archive has no outcomes, in order."""
        if self.has_new_hole:  # These may be other files than before.
            self._hole_finder = HoleFinder(self.store, self.shard.id)
        return self._hole_finder.list_holes(frames) if frames else []

    def _find_archived_stop(self) -> int:
        """Return the end of what another process has archived from next_frame on."""
        minute = Unit(self.next_frame, MINUTE_FRAMES, self.shard.id)
        if is_whole(self.store, minute):
            return minute.stop_frame
        quarter = minute.get_parent(QUARTER_FRAMES)
        holes = (
            item for item in list_unit_holes(self.store, quarter) if item.stop > self.next_frame
        )
        frame = next((item.start for item in holes), quarter.stop_frame)
        return frame - frame % MINUTE_FRAMES

    def get_missing_frames(self) -> range:
        """Skip what another process has archived. Return the frames that the next minute lacks."""
        self._require_manifest()
        while not self.is_finished and (frame := self._find_archived_stop()) > self.next_frame:
            self._advance_to(frame)
        return self.seek_minute(self.next_frame)

    def list_margin_minutes(self, hole: range, filled_minutes: Collection[int]) -> list[int]:
        """Return the minutes beside hole whose analysis reads frames of filled_minutes in it."""
        edges = (hole.start, hole.start - LOOKAHEAD_FRAMES), (hole[-1], hole[-1] + LOOKBACK_FRAMES)
        pairs = ([frame - frame % MINUTE_FRAMES for frame in pair] for pair in edges)
        return [outer for inner, outer in pairs if inner in filled_minutes and outer != inner]

    def _has_lost_frames(self, gaps: Sequence[HistoryGap], frames: range) -> bool:
        """Return whether the archive has outcomes of frames that lie in gaps."""
        parts = (
            range(max(gap.first_frame, frames.start), min(gap.stop_frame, frames.stop))
            for gap in gaps
        )
        finder = HoleFinder(self.store, self.shard.id)
        return any(finder.list_holes(part) != [part] for part in parts if part)

    def write_minute(
        self, missing_frames: range, events: Sequence[HistoryEvent], is_revision: bool = False
    ) -> None:
        """Archive the next minute, or a quarter hour of a gap. events cover missing_frames.

        With is_revision, replace the minute's rows unless its earlier analysis had more frames.
        """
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
        intersections = [item.id for item in self.shard.intersections]
        if (history := self._leg_histories.get(unit.first_frame)) is None:
            history = read_leg_history(self.store, unit)
        centres = self._get_current_centres() | self._earlier_centres
        hidden = update_hidden_ground(self.store, unit, batch, centres)
        coverage = build_coverage_table(
            batch, gaps, intersections, self._maps, history, hidden, frames
        )
        if unit != quarter:
            self._write_tracks(unit, build_track_table(tracks, frames), coverage)
        trajectories, window = build_trajectories(tracks), range(first_frame, missing_frames.stop)
        parts = iterate_extended_trajectories(
            self.store, unit, tracks, trajectories, self._maps, window
        )
        del tracks
        tables = {
            "passages": build_passage_table(parts, self._maps, history, frames),
            **build_conflict_tables(batch, trajectories, self._maps, frames),
            "coverage": coverage,
        }
        tables = exclude_doubtful_rows(tables, batch)
        self._describe_intersections(coverage, set(intersections))
        # The minutes of a complete quarter hour may be deleted at any time.
        is_merged = read_coverage(self.store, quarter) is not None
        is_revision = is_revision and not self._has_lost_frames(gaps, window)
        write_unit(self.store, quarter if is_merged else unit, tables, is_revision=is_revision)
        if unit.first_frame == self._written_stop:
            previous = Unit(unit.first_frame - MINUTE_FRAMES, MINUTE_FRAMES, unit.shard)
            paths = (
                item.get_path("coverage")
                for item in (previous, previous.get_parent(QUARTER_FRAMES))
            )
            self.has_new_hole |= not any(map(self.store.has_file, paths))
        for gap in gaps:
            overlap = range(max(gap.first_frame, frames.start), min(gap.stop_frame, frames.stop))
            self.gap_frame_counts[gap.reason] += len(overlap)
        if unit.stop_frame % QUARTER_FRAMES:  # The next quarter hour starts with decayed weights.
            self._leg_histories = {unit.stop_frame: add_passages(history, tables["passages"])}
        self._outcomes = [item for item in outcomes if item[0] >= unit.stop_frame - LOOKBACK_FRAMES]
        self._gaps = [gap for gap in gaps if gap.stop_frame > unit.stop_frame]
        self._read_stop = max([missing_frames.stop, *(gap.stop_frame for gap in gaps)])
        self._advance_to(unit.stop_frame)

    def _write_tracks(self, unit: Unit, table: Any, coverage: Any) -> None:
        if len(table):
            write_rows(self.store, unit, "tracks", table, mark_frames(coverage, unit)[0], coverage)

    def _advance_to(self, frame: int) -> None:
        quarter = Unit(frame, 1, self.shard.id).get_parent(QUARTER_FRAMES)
        if frame >= self.period.stop:
            self.compact_units(frame + -frame % QUARTER_FRAMES)
        elif frame == quarter.first_frame or self.store.has_file(quarter.get_path("coverage")):
            self.compact_units(frame)  # Queries ignore the minutes of a complete quarter hour.
        self.next_frame = self._written_stop = frame

    def compact_units(self, stop_frame: int, first_frame: int | None = None) -> None:
        """Delete old tracks, and merge units. The parameters are those of compact_shard."""
        delete_old_tracks(self.store, self.shard.id, stop_frame, self._retention_frames)
        self.failed_compaction_count = compact_shard(
            self.store, self.shard.id, stop_frame, first_frame
        )
