"""Follows a site's history, and keeps its archive current through any failure."""

import asyncio
import functools
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from http import HTTPStatus
from typing import Any, Final, NamedTuple, TypeVar

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from polefuse.archive.layout import FRAME_MS, create_archive
from polefuse.archive.store import Store, StoreError
from polefuse.archive.writer import (
    ALL_FRAMES,
    DEFAULT_TRACK_RETENTION_DAYS,
    HistoryEvent,
    MapFeatures,
    SectorWriter,
    compile_archive_kernels,
)
from polefuse.client import Client, RequestError, ServiceUnavailableError
from polefuse.client.connection import HistoryGap
from polefuse.client.history import iterate_history
from polefuse.client.maps import fetch_site_map
from polefuse.config.topology import Topology
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_S, SECOND_NS
from polefuse.logs import log_error, log_info, log_warning
from polefuse.maps.geojson import parse_site_map
from polefuse.precompilation import CompilationJob, load_kernels

Value = TypeVar("Value")

_TOPOLOGY_INTERVAL_S, _MAP_INTERVAL_S = 20.0, 600.0
_MIN_RETRY_INTERVAL_S, _MAX_RETRY_INTERVAL_S = 0.25, 5.0
_POLL_INTERVAL_S: Final = 0.25
_COMPILATION_S: Final = 30
# This bounds the memory, as does the single thread: a sector's minute takes 8 MB as read, and
# 150 MB while it is analysed.
_MAX_READER_COUNT: Final = 2
_REFUSED_STATUSES: Final = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
_ERROR_CAUSES: Final = ("site", "store")


def _load_archive_kernels() -> None:
    """Compile in a child if the cache lacks them, since the compiler's memory is never freed."""
    job = CompilationJob(compile_archive_kernels, _COMPILATION_S)
    load_kernels(compile_archive_kernels, [job], lambda _: log_info("compiling_kernels"))


class Shard(NamedTuple):
    """The sectors whose ID is remainder modulo divisor."""

    remainder: int = 0
    divisor: int = 1


class SiteFollower(Collector):
    """Archives the sectors of shard. period is that of SectorWriter, and may be shortened."""

    def __init__(
        self,
        client: Client,
        store: Store,
        shard: Shard = Shard(),  # noqa: B008
        track_retention_days: float = DEFAULT_TRACK_RETENTION_DAYS,
        period: range = ALL_FRAMES,
    ) -> None:
        self._client, self._store, self._shard, self._period = client, store, shard, period
        self._track_retention_days = track_retention_days
        self._writers: dict[int, SectorWriter] = {}
        self._error_counts = Counter(dict.fromkeys(_ERROR_CAUSES, 0))
        self._failures: dict[int | None, str] = {}  # by sector, the cause that was logged last
        self._readers = asyncio.Semaphore(_MAX_READER_COUNT)
        self._threads = ThreadPoolExecutor(1)
        self._start_s = time.time()
        self._features: MapFeatures = {}
        self._map_key: tuple[int, float] | None = None

    def collect(self) -> Iterator[Metric]:
        lag = GaugeMetricFamily(
            "polefuse_archive_lag_seconds", "Age of the oldest frame that is not archived"
        )
        writers = list(self._writers.values())
        # Until the sectors are known, nothing has been archived since the start.
        starts_s = [item.next_frame * FRAME_PERIOD_S or self._start_s for item in writers]
        lag.add_metric([], time.time() - min(starts_s, default=self._start_s))
        gaps = CounterMetricFamily(
            "polefuse_archive_gap_frames",
            "Frames of a sector that were recorded as gaps",
            labels=["reason"],
        )
        for reason in ("expired", "lost"):
            gaps.add_metric([reason], sum(item.gap_frame_counts[reason] for item in writers))
        errors = CounterMetricFamily(
            "polefuse_archive_errors", "Failed attempts, which are repeated", labels=["cause"]
        )
        for cause in _ERROR_CAUSES:
            errors.add_metric([cause], self._error_counts[cause])
        damaged = GaugeMetricFamily(
            "polefuse_archive_damaged_units", "Periods that a damaged file keeps from being merged"
        )
        damaged.add_metric([], sum(item.failed_compaction_count for item in writers))
        yield from (lag, gaps, errors, damaged)

    def end_period(self, stop_frame: int) -> None:
        """Make follow_site return once the frames before stop_frame are archived."""
        self._period = range(self._period.start, min(stop_frame, self._period.stop))
        for writer in self._writers.values():
            writer.period = self._period

    async def follow_site(self) -> None:
        """Return at the end of the period. Raise InputError for a refused token or archive."""
        self._topology: Topology = await self._retry_action(None, self._client.get_topology)
        name, first_frame = self._topology.name, self._topology.first_frame
        await self._call_in_thread(create_archive, self._store, name, first_frame)
        log_info("archive_opened", location=self._store.location, site=name)
        await self._call_in_thread(_load_archive_kernels)
        await self._retry_action(None, self._update_site)
        tasks: set[asyncio.Task[None]] = set()
        try:
            while True:
                for sector in self._topology.sectors:
                    if (
                        sector.id % self._shard.divisor == self._shard.remainder
                        and sector.id not in self._writers
                    ):
                        writer = SectorWriter(
                            self._store, sector, self._track_retention_days, self._period
                        )
                        self._writers[sector.id] = writer
                        tasks.add(asyncio.create_task(self._follow_sector(writer)))
                if tasks:
                    done, tasks = await asyncio.wait(
                        tasks, timeout=_TOPOLOGY_INTERVAL_S, return_when=asyncio.FIRST_EXCEPTION
                    )
                    await asyncio.gather(*done)
                    if not tasks:
                        return
                else:
                    await asyncio.sleep(_TOPOLOGY_INTERVAL_S)
                await self._retry_action(None, self._update_site)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            self._threads.shutdown(wait=False, cancel_futures=True)

    async def _update_site(self) -> None:
        topology = await self._client.get_topology()
        if topology.first_frame != self._topology.first_frame:  # Another site has these addresses.
            await self._call_in_thread(
                create_archive, self._store, topology.name, topology.first_frame
            )
        # The node that serves the map may not have the revision yet, so it is fetched again later.
        map_key = topology.revision, time.monotonic() // _MAP_INTERVAL_S
        if map_key != self._map_key:
            content = await fetch_site_map(self._client.connection)
            self._features, self._map_key = (
                await self._call_in_thread(parse_site_map, content),
                map_key,
            )
        self._topology = topology

    async def _call_in_thread(self, function: Callable[..., Value], *arguments: Any) -> Value:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    async def _retry_action(
        self, sector: int | None, action: Callable[[], Awaitable[Value]]
    ) -> Value:
        interval_s = _MIN_RETRY_INTERVAL_S
        while True:
            try:
                value = await action()
            except (StoreError, RequestError, ServiceUnavailableError) as error:
                if isinstance(error, RequestError) and error.http_status in _REFUSED_STATUSES:
                    raise
                cause = "store" if isinstance(error, StoreError) else "site"
                self._error_counts[cause] += 1
                if self._failures.get(sector) != cause:
                    log = log_error if cause == "store" else log_warning
                    log(f"{cause}_unavailable", sector=sector, cause=str(error))
                self._failures[sector] = cause
                await asyncio.sleep(interval_s)
                interval_s = min(2 * interval_s, _MAX_RETRY_INTERVAL_S)
                continue
            if self._failures.pop(sector, None):
                log_info("archiving_resumed", sector=sector)
            return value

    def _iterate_history(self, writer: SectorWriter, frames: range) -> Any:
        urls = [replica.url for replica in writer.sector.replicas]
        events = iterate_history(
            self._client.connection, writer.sector.id, urls, frames.start, frames.stop
        )
        return aclosing(events)

    async def _refresh_sector(self, writer: SectorWriter) -> None:
        sector = next(
            (item for item in self._topology.sectors if item.id == writer.sector.id), writer.sector
        )
        await self._call_in_thread(
            writer.update_sector, sector, self._topology.revision, self._features
        )

    async def _resume_sector(self, writer: SectorWriter) -> None:
        await self._refresh_sector(writer)
        frame = self._topology.first_frame
        # The first frame of a new archive is the oldest that the site still has.
        while True:
            async with (
                self._readers,
                self._iterate_history(writer, range(frame, frame + 1)) as events,
            ):
                event = await anext(events)
            if not isinstance(event, HistoryGap) or event.reason == "lost":
                break
            frame = max(event.stop_frame, frame + 1)
        await self._call_in_thread(writer.resume_archive, frame)

    async def _archive_minute(self, writer: SectorWriter) -> None:
        await self._refresh_sector(writer)
        frames = await self._call_in_thread(writer.get_missing_frames)
        period = writer.period
        due_s = frames.stop * FRAME_PERIOD_S + DEADLINE_NS / SECOND_NS
        if time.time() < due_s:
            while time.time() < due_s and writer.period == period:
                await asyncio.sleep(_POLL_INTERVAL_S)
        elif not writer.is_finished:
            async with self._readers:
                async with self._iterate_history(writer, frames) as iterator:
                    events: list[HistoryEvent] = [event async for event in iterator]
                await self._call_in_thread(writer.write_minute, frames, events)
            for gap in events:
                if isinstance(gap, HistoryGap) and gap.reason != "before_start":
                    times_ms = {
                        "start_ms": gap.first_frame * FRAME_MS,
                        "stop_ms": gap.stop_frame * FRAME_MS,
                    }
                    log_warning(
                        "gap_recorded", sector=writer.sector.id, reason=gap.reason, **times_ms
                    )

    async def _follow_sector(self, writer: SectorWriter) -> None:
        sector = writer.sector.id
        await self._retry_action(sector, functools.partial(self._resume_sector, writer))
        log_info("sector_resumed", sector=sector, frame=writer.next_frame)
        while not writer.is_finished:
            await self._retry_action(sector, functools.partial(self._archive_minute, writer))
