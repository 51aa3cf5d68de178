"""Keeps one shard's part of an archive current and without holes, independently of the others."""

import time
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, Final, Protocol, TypeVar

from polefuse.archive.layout import FRAME_MS, MINUTE_FRAMES, require_site
from polefuse.archive.retention import is_unit_after, list_units_after, supersede_units
from polefuse.archive.retries import SITE_ERRORS, Retrier
from polefuse.archive.shard_reader import ShardReader, SiteView
from polefuse.archive.store import StoreError
from polefuse.archive.writer import ShardWriter
from polefuse.client.connection import Connection, HistoryGap, RequestError
from polefuse.client.maps import fetch_site_map
from polefuse.constants import FRAME_PERIOD_S
from polefuse.logs import log_error, log_info, log_warning

Value = TypeVar("Value")

_HOLE_SEARCH_INTERVAL_S, _HOLE_RETRY_INTERVAL_S = 300.0, 50.0
# A working shard whose map is neither served nor in the archive is archived without it after this.
_MAP_TIMEOUT_S: Final = 30.0


class ThreadCaller(Protocol):
    def __call__(self, function: Callable[..., Value], /, *arguments: Any) -> Awaitable[Value]: ...


class ShardFollower:
    """Drives writer, whose methods it runs with call_in_thread."""

    def __init__(
        self,
        connection: Connection,
        site: SiteView,
        writer: ShardWriter,
        retrier: Retrier,
        call_in_thread: ThreadCaller,
    ) -> None:
        self.writer, self._connection, self._site = writer, connection, site
        self._retrier, self._call_in_thread = retrier, call_in_thread
        self._reader = ShardReader(connection, site, writer.shard)
        self._start_s = self._hole_search_s = time.monotonic()
        self._map_failure_s: float | None = None
        self._live_frame = 0  # where writer continues after the holes; 0 until it has resumed
        self._pending_minutes: set[int] = set()  # those before _live_frame that the site still has
        self._is_forgotten = False  # The shard has no intersections, and the nodes do not know it.

    @property
    def unusable_map_count(self) -> int:
        """The intersections that are archived without their map, if they have one."""
        if self._map_failure_s is not None and self._live_frame:
            return len(self.writer.shard.intersections)
        return self.writer.invalid_map_count

    def compute_lag_s(self) -> float:
        """Return the distance from the site's time to the oldest frame that is still to archive."""
        uptime_s, time_s = time.monotonic() - self._start_s, self._reader.estimate_time_s()
        if self._is_forgotten:
            return 0.0
        if not self._live_frame:
            return uptime_s
        oldest_s = min([self._live_frame, *self._pending_minutes]) * FRAME_PERIOD_S
        return abs((time.time() if time_s is None else time_s) - oldest_s)

    async def _fetch_map(self, is_live: bool) -> bytes:
        """Return the served map, or else the last known one, or else none after _MAP_TIMEOUT_S."""
        try:
            content = await fetch_site_map(self._connection, self._reader.shard)
        except SITE_ERRORS as error:
            content = self.writer.map_content or await self._call_in_thread(self.writer.read_map)
            if not content:
                if not is_live or self._map_failure_s is None:
                    self._map_failure_s = time.monotonic() if is_live else None
                    raise
                if time.monotonic() < self._map_failure_s + _MAP_TIMEOUT_S:
                    raise
                log_error("map_unavailable", shard=self.writer.shard.id, cause=str(error))
                return b""
        self._map_failure_s = None
        return content

    async def _refresh_shard(self) -> int | None:
        """Give writer the current topology and map. Return the shard's current frame, if known."""
        revision = self._site.topology.revision  # It may change during the requests.
        site_frame = await self._reader.refresh_shard()
        content = await self._fetch_map(site_frame is not None)
        await self._call_in_thread(self.writer.update_shard, self._reader.shard, revision, content)
        return site_frame

    async def _supersede_future_units(self, site_frame: int) -> None:
        """Take out what the site has served with clocks ahead, and has abandoned in a restore."""
        store, shard = self.writer.store, self.writer.shard.id
        units = await self._call_in_thread(list_units_after, store, shard, site_frame)
        # Only a time from after the listing proves that no other archiver has just written a unit.
        if not units or (frame := await self._reader.refresh_shard()) is None:
            return
        units = await self._call_in_thread(
            lambda: [unit for unit in units if is_unit_after(store, unit, frame)]
        )
        # If this host's clock has passed them all, the site's may be behind. That moves nothing.
        wall_frame = int(time.time() / FRAME_PERIOD_S)
        is_ahead = await self._call_in_thread(
            lambda: any(is_unit_after(store, unit, wall_frame) for unit in units[-1:])
        )
        if is_ahead:
            start_ms, stop_ms = units[0].first_frame * FRAME_MS, units[-1].stop_frame * FRAME_MS
            log_warning("archive_ahead_of_site", shard=shard, start_ms=start_ms, stop_ms=stop_ms)
            await self._call_in_thread(supersede_units, store, units, frame)
        elif units:
            log_warning("site_behind_archive", shard=shard, site_ms=frame * FRAME_MS)

    async def _resume_shard(self) -> None:
        writer = self.writer
        # A full store must free its old tracks before it can take anything new.
        has_units = await self._call_in_thread(writer.free_old_tracks)
        if (site_frame := await self._refresh_shard()) is not None:
            await self._supersede_future_units(site_frame)
        # The first frame of a new archive is the oldest that the site still has.
        first_frame = site_frame or self._site.topology.first_frame
        if not has_units:
            first_frame = await self._reader.find_oldest_frame()
        await self._call_in_thread(writer.resume_archive, first_frame, site_frame)
        self._live_frame, self._hole_search_s = writer.next_frame, time.monotonic()
        log_info("shard_resumed", shard=writer.shard.id, frame=writer.next_frame)

    async def _archive_minute(self, frames: range, is_revision: bool = False) -> None:
        """Read frames, and archive the next minute. If its analysis fails, leave it pending."""
        writer, period, minute = self.writer, self.writer.period, self.writer.next_frame
        events = await self._reader.read_frames(frames, lambda: writer.period != period)
        if events is None:
            return
        centres = await self._reader.fetch_centres(minute + MINUTE_FRAMES // 2)
        try:
            await self._call_in_thread(writer.set_centres, centres)
            await self._call_in_thread(writer.write_minute, frames, events, is_revision)
        except StoreError:
            raise
        except Exception as error:
            self._retrier.record_error(writer.shard.id, error)
            self._pending_minutes.add(minute)
            log_error("minute_skipped", shard=writer.shard.id, start_ms=minute * FRAME_MS)
            writer.skip_minute()
            return
        self._pending_minutes.discard(minute)
        for gap in events:
            if isinstance(gap, HistoryGap) and gap.reason != "before_start":
                log_warning(
                    "gap_recorded",
                    shard=writer.shard.id,
                    reason=gap.reason,
                    start_ms=gap.first_frame * FRAME_MS,
                    stop_ms=gap.stop_frame * FRAME_MS,
                )

    async def _fill_holes(self) -> None:
        """Archive what the site serves of the frames that are missing, or are recorded as gaps."""
        writer, shard = self.writer, self.writer.shard.id
        await self._call_in_thread(require_site, writer.store, self._site.topology.first_frame)
        first_frame = max(await self._reader.find_oldest_frame(), writer.period.start)
        holes = await self._call_in_thread(writer.list_holes, range(first_frame, self._live_frame))
        minutes, margins = set[int](), set[int]()
        for hole in holes:
            try:
                minutes.update(served_minutes := await self._reader.list_served_minutes(hole))
                margins.update(writer.list_margin_minutes(hole, served_minutes))
            except SITE_ERRORS as error:
                self._retrier.record_error(shard, error)
                minutes.add(hole.start - hole.start % MINUTE_FRAMES)
        self._pending_minutes = minutes
        # A road user at a hole's edge was counted from a cut track. Only the hole survives a kill
        # as a record of that, so it is filled last.
        served = range(first_frame - first_frame % MINUTE_FRAMES, self._live_frame)
        margins = {item for item in margins - minutes if item in served}
        try:
            for minute in [*sorted(margins), *sorted(minutes)]:
                log_info("filling_hole", shard=shard, start_ms=minute * FRAME_MS)
                try:
                    await self._archive_minute(writer.seek_minute(minute), minute in margins)
                except SITE_ERRORS as error:
                    self._retrier.record_error(shard, error)
                    await self._reader.refresh_shard()
                except StoreError as error:  # The newer minutes may still be writable.
                    self._retrier.record_error(shard, error)
        finally:
            writer.seek_minute(self._live_frame)
        await self._call_in_thread(writer.compact_units, self._live_frame, first_frame)

    async def _archive_next_minute(self) -> None:
        writer, site_frame = self.writer, await self._refresh_shard()
        if site_frame is not None and self._live_frame > max(site_frame, writer.period.start):
            await self._resume_shard()
        if writer.has_new_hole or time.monotonic() >= self._hole_search_s:
            try:
                await self._fill_holes()
            except SITE_ERRORS as error:  # The newer frames may still be served.
                self._retrier.record_error(writer.shard.id, error)
            else:
                self._hole_search_s = time.monotonic() + (
                    _HOLE_RETRY_INTERVAL_S if self._pending_minutes else _HOLE_SEARCH_INTERVAL_S
                )
                writer.has_new_hole = False
        await self._call_in_thread(writer.describe_archived_intersections)
        frames = await self._call_in_thread(writer.get_missing_frames)
        self._live_frame = writer.next_frame
        if not writer.is_finished:
            await self._archive_minute(frames)
        self._live_frame = writer.next_frame

    async def _run_step(self) -> None:
        try:
            await (self._archive_next_minute() if self._live_frame else self._resume_shard())
        except RequestError as error:
            is_unknown = error.http_status == HTTPStatus.NOT_FOUND
            self._is_forgotten = is_unknown and not self._reader.shard.intersections
            raise
        self._is_forgotten = False

    async def follow_shard(self) -> None:
        """Return at the end of writer's period. Raise only for a refused token or archive."""
        while not (self._live_frame and self.writer.is_finished):
            await self._retrier.retry_action(self.writer.shard.id, self._run_step)
