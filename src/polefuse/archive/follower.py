"""Follows a site's history, and keeps its archive current through any failure."""

import asyncio
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Final, NamedTuple, TypeVar

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from polefuse.archive.layout import create_archive
from polefuse.archive.retries import Retrier
from polefuse.archive.shard_follower import ShardFollower
from polefuse.archive.shard_reader import SiteView
from polefuse.archive.store import Store
from polefuse.archive.units import GAP_STATES
from polefuse.archive.writer import (
    ALL_FRAMES,
    DEFAULT_TRACK_RETENTION_DAYS,
    ShardWriter,
    compile_archive_kernels,
    merge_sectors,
)
from polefuse.client import Client
from polefuse.logs import log_info
from polefuse.parallel import count_cores
from polefuse.precompilation import CompilationJob, load_kernels

Value = TypeVar("Value")

_TOPOLOGY_INTERVAL_S: Final = 20.0
_COMPILATION_S: Final = 30
_INTERSECTIONS_PER_THREAD: Final = 1600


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
        self._followers: dict[int, ShardFollower] = {}  # by shard ID, also those that are removed
        self._tasks: dict[int, asyncio.Task[None]] = {}  # by ID of a current shard
        self._retrier = Retrier()
        self._topology_s = time.monotonic()  # when the topology was last read

    def collect(self) -> Iterator[Metric]:
        followers = dict(self._followers)
        writers = [item.writer for item in followers.values()]
        current = [followers[key] for key in list(self._tasks) if key in followers]
        lag = GaugeMetricFamily(
            "polefuse_archive_lag_seconds", "Age of the oldest frame that is not archived"
        )
        # A shard may have been added since the topology was read.
        topology_age_s = time.monotonic() - self._topology_s
        lag.add_metric([], max([topology_age_s, *(item.compute_lag_s() for item in current)]))
        gaps = CounterMetricFamily(
            "polefuse_archive_gap_frames",
            "Frames of a shard that were recorded as gaps",
            labels=["reason"],
        )
        for reason in GAP_STATES:
            gaps.add_metric([reason], sum(item.gap_frame_counts[reason] for item in writers))
        errors = CounterMetricFamily(
            "polefuse_archive_errors", "Failed attempts, which are repeated", labels=["cause"]
        )
        for cause, count in self._retrier.error_counts.items():
            errors.add_metric([cause], count)
        damaged = GaugeMetricFamily(
            "polefuse_archive_damaged_units", "Periods that a damaged file keeps from being merged"
        )
        damaged.add_metric([], sum(item.failed_compaction_count for item in writers))
        maps = GaugeMetricFamily(
            "polefuse_archive_unusable_maps", "Intersections that are counted without their map"
        )
        maps.add_metric([], sum(item.unusable_map_count for item in current))
        yield from (lag, gaps, errors, damaged, maps)

    def end_period(self, stop_frame: int) -> None:
        """Make follow_site return once the frames before stop_frame are archived."""
        self._period = range(self._period.start, min(stop_frame, self._period.stop))
        for follower in self._followers.values():
            follower.writer.period = self._period

    async def follow_site(self) -> None:
        """Return at the end of the period. Raise InputError for a refused token or archive."""
        topology = await self._retrier.retry_action(None, self._client.get_topology)
        self._site = SiteView(topology, merge_sectors(topology))
        name, first_frame = topology.name, topology.first_frame
        intersection_count = sum(len(item.intersections) for item in topology.sectors)
        intersection_count //= self._part.divisor
        thread_count = min(intersection_count // _INTERSECTIONS_PER_THREAD + 1, count_cores())
        self._threads = ThreadPoolExecutor(thread_count)
        await self._call_in_thread(create_archive, self._store, name, first_frame)
        log_info("archive_opened", location=self._store.location, site=name, threads=thread_count)
        await self._call_in_thread(_load_archive_kernels)
        try:
            while True:
                await self._retrier.retry_action(None, self._update_site)
                if tasks := await self._update_tasks():
                    done, pending = await asyncio.wait(
                        tasks, timeout=_TOPOLOGY_INTERVAL_S, return_when=asyncio.FIRST_EXCEPTION
                    )
                    await asyncio.gather(*done)
                    if not pending:
                        return
                else:
                    await asyncio.sleep(_TOPOLOGY_INTERVAL_S)
        finally:
            for task in self._tasks.values():
                task.cancel()
            await asyncio.gather(*self._tasks.values(), return_exceptions=True)
            self._threads.shutdown(wait=False, cancel_futures=True)

    async def _update_tasks(self) -> list[asyncio.Task[None]]:
        """Start the tasks of the part's new shards, and end those of removed ones. Return all."""
        shards = self._site.shards
        for key in self._tasks.keys() - shards.keys():
            (task := self._tasks.pop(key)).cancel()
            await asyncio.gather(task, return_exceptions=True)
        for key in sorted(shards)[self._part.remainder :: self._part.divisor]:
            if key not in self._tasks:
                writer = ShardWriter(
                    self._store, shards[key], self._track_retention_days, self._period
                )
                follower = self._followers[key] = ShardFollower(
                    self._client.connection, self._site, writer, self._retrier, self._call_in_thread
                )
                self._tasks[key] = asyncio.create_task(follower.follow_shard())
        return list(self._tasks.values())

    async def _update_site(self) -> None:
        topology = await self._client.get_topology()
        if topology.first_frame != self._site.topology.first_frame:
            # Another site has these addresses.
            await self._call_in_thread(
                create_archive, self._store, topology.name, topology.first_frame
            )
        self._site.topology, self._site.shards = topology, merge_sectors(topology)
        self._topology_s = time.monotonic()

    async def _call_in_thread(self, function: Callable[..., Value], /, *arguments: Any) -> Value:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)
