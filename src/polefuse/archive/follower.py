"""Follows a site's history, and keeps its archive current through any failure."""

import asyncio
import functools
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any, Final, NamedTuple, TypeVar

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from polefuse.archive.layout import FRAME_MS, create_archive
from polefuse.archive.store import Store, StoreError
from polefuse.archive.writer import (
    ALL_FRAMES,
    DEFAULT_TRACK_RETENTION_DAYS,
    ShardWriter,
    compile_archive_kernels,
    merge_sectors,
)
from polefuse.client import Client, RequestError, ServiceUnavailableError
from polefuse.client.connection import HistoryGap
from polefuse.client.history import HistoryEvent, HistoryReader
from polefuse.client.maps import fetch_site_map
from polefuse.config.topology import SectorTopology, Topology
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_S, SECOND_NS
from polefuse.logs import log_error, log_info, log_warning
from polefuse.parallel import count_cores
from polefuse.precompilation import CompilationJob, load_kernels

Value = TypeVar("Value")

_TOPOLOGY_INTERVAL_S: Final = 20.0
_MIN_RETRY_INTERVAL_S, _MAX_RETRY_INTERVAL_S = 0.25, 5.0
_POLL_INTERVAL_S: Final = 0.5
_COMPILATION_S: Final = 30
_INTERSECTIONS_PER_THREAD: Final = 1600
# A minute is read in requests of this many frames while it passes, so that replicas send no bursts.
_REQUEST_FRAMES: Final = 50
_REFUSED_STATUSES: Final = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
_ERROR_CAUSES: Final = ("site", "store")


def _load_archive_kernels() -> None:
    """Compile in a child if the cache lacks them, since the compiler's memory is never freed."""
    job = CompilationJob(compile_archive_kernels, _COMPILATION_S)
    load_kernels(compile_archive_kernels, [job], lambda _: log_info("compiling_kernels"))


class Part(NamedTuple):
    """The shards whose index in the order of their IDs is remainder modulo divisor."""

    remainder: int = 0
    divisor: int = 1


class SiteFollower(Collector):
    """Archives the shards of part. period is that of ShardWriter, and may be shortened."""

    def __init__(
        self,
        client: Client,
        store: Store,
        part: Part = Part(),  # noqa: B008
        track_retention_days: float = DEFAULT_TRACK_RETENTION_DAYS,
        period: range = ALL_FRAMES,
    ) -> None:
        self._client, self._store, self._part, self._period = client, store, part, period
        self._track_retention_days = track_retention_days
        self._writers: dict[int, ShardWriter] = {}
        self._error_counts = Counter(dict.fromkeys(_ERROR_CAUSES, 0))
        self._failures: dict[int | None, str] = {}  # by shard, the cause that was logged last
        self._start_s = time.time()
        self._shards: dict[int, SectorTopology] = {}

    def collect(self) -> Iterator[Metric]:
        lag = GaugeMetricFamily(
            "polefuse_archive_lag_seconds", "Age of the oldest frame that is not archived"
        )
        writers = list(self._writers.values())
        # Until the shards are known, nothing has been archived since the start.
        starts_s = [item.next_frame * FRAME_PERIOD_S or self._start_s for item in writers]
        lag.add_metric([], time.time() - min(starts_s, default=self._start_s))
        gaps = CounterMetricFamily(
            "polefuse_archive_gap_frames",
            "Frames of a shard that were recorded as gaps",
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
        intersection_count = sum(len(item.intersections) for item in self._topology.sectors)
        intersection_count //= self._part.divisor
        thread_count = min(intersection_count // _INTERSECTIONS_PER_THREAD + 1, count_cores())
        self._threads = ThreadPoolExecutor(thread_count)
        await self._call_in_thread(create_archive, self._store, name, first_frame)
        log_info("archive_opened", location=self._store.location, site=name, threads=thread_count)
        await self._call_in_thread(_load_archive_kernels)
        await self._retry_action(None, self._update_site)
        tasks: set[asyncio.Task[None]] = set()
        try:
            while True:
                for key in sorted(self._shards)[self._part.remainder :: self._part.divisor]:
                    if key not in self._writers:
                        writer = self._writers[key] = ShardWriter(
                            self._store, self._shards[key], self._track_retention_days, self._period
                        )
                        tasks.add(asyncio.create_task(self._follow_shard(writer)))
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
        self._topology, self._shards = topology, merge_sectors(topology)

    async def _call_in_thread(self, function: Callable[..., Value], *arguments: Any) -> Value:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    async def _retry_action(
        self, shard: int | None, action: Callable[[], Awaitable[Value]]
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
                if self._failures.get(shard) != cause:
                    log = log_error if cause == "store" else log_warning
                    log(f"{cause}_unavailable", shard=shard, cause=str(error))
                self._failures[shard] = cause
                await asyncio.sleep(interval_s)
                interval_s = min(2 * interval_s, _MAX_RETRY_INTERVAL_S)
                continue
            if self._failures.pop(shard, None):
                log_info("archiving_resumed", shard=shard)
            return value

    async def _refresh_shard(self, writer: ShardWriter) -> HistoryReader:
        """Give writer the current topology and map, and return a reader of its current replicas."""
        shard = self._shards.get(writer.shard.id, writer.shard)
        try:
            content = await fetch_site_map(self._client.connection, shard)
        except (RequestError, ServiceUnavailableError):
            if not (content := writer.map_content):
                raise
        await self._call_in_thread(writer.update_shard, shard, self._topology.revision, content)
        # Nodes forget a sector some time after the removal of its last intersection.
        sectors = (item for item in self._topology.sectors if item.shard_id == shard.id)
        sector = next((item for item in sectors if item.intersections), shard)
        urls = [replica.url for replica in shard.replicas]
        return HistoryReader(self._client.connection, sector.id, urls, is_whole_shard=True)

    async def _resume_shard(self, writer: ShardWriter) -> None:
        reader, frame = await self._refresh_shard(writer), self._topology.first_frame
        # The first frame of a new archive is the oldest that the site still has.
        while True:
            (event,) = [item async for item in reader.iterate_events(frame, frame + 1)]
            if not isinstance(event, HistoryGap) or event.reason == "lost":
                break
            frame = max(event.stop_frame, frame + 1)
        await self._call_in_thread(writer.resume_archive, frame)

    async def _archive_minute(self, writer: ShardWriter) -> None:
        reader, period = await self._refresh_shard(writer), writer.period
        frames = await self._call_in_thread(writer.get_missing_frames)
        if writer.is_finished:
            return
        frame, events = frames.start, list[HistoryEvent]()
        while frame < frames.stop:
            # The shards' requests end at different frames.
            frame_count = _REQUEST_FRAMES - (frame + writer.shard.id) % _REQUEST_FRAMES
            stop_frame = min(frame + frame_count, frames.stop)
            due_s = stop_frame * FRAME_PERIOD_S + DEADLINE_NS / SECOND_NS
            while (delay_s := due_s - time.time()) > 0 and writer.period == period:
                await asyncio.sleep(min(delay_s, _POLL_INTERVAL_S))
            if writer.period != period:
                return
            events += [event async for event in reader.iterate_events(frame, stop_frame)]
            frame = stop_frame
            if isinstance(last_event := events[-1], HistoryGap):
                frame = max(frame, last_event.stop_frame)
        await self._call_in_thread(writer.write_minute, frames, events)
        for gap in events:
            if isinstance(gap, HistoryGap) and gap.reason != "before_start":
                log_warning(
                    "gap_recorded",
                    shard=writer.shard.id,
                    reason=gap.reason,
                    start_ms=gap.first_frame * FRAME_MS,
                    stop_ms=gap.stop_frame * FRAME_MS,
                )

    async def _follow_shard(self, writer: ShardWriter) -> None:
        shard = writer.shard.id
        await self._retry_action(shard, functools.partial(self._resume_shard, writer))
        log_info("shard_resumed", shard=shard, frame=writer.next_frame)
        while not writer.is_finished:
            await self._retry_action(shard, functools.partial(self._archive_minute, writer))
