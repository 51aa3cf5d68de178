"""A live subscription: the streams of several replicas, merged into one ordered sequence."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Coroutine
from http import HTTPStatus
from typing import Final

import msgspec

from polefuse.client.connection import (
    TRANSIENT_ERRORS,
    Connection,
    RequestError,
    ServiceUnavailableError,
)
from polefuse.client.event_stream import StreamFormat
from polefuse.client.replica_selection import (
    ROUTE_LIFETIME_RANGE_S,
    SELECTION_INTERVAL_S,
    ReplicaSelector,
)
from polefuse.client.shared_streams import MissingIntersectionError, SharedStreams
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_S, SECOND_NS
from polefuse.results.schema import Result

_DEADLINE_S: Final = DEADLINE_NS / SECOND_NS
# Two consecutive on-time outcomes are never further apart.
_SILENCE_TIMEOUT_S: Final = FRAME_PERIOD_S + _DEADLINE_S
_RECONNECT_INTERVAL_S: Final = 0.5
# A consumer that is further behind skips to newer frames. Late frames arrive together, so each
# also waits for the consumer for this long.
_MAX_PENDING_COUNT: Final = 5
_MIN_PENDING_S: Final = _DEADLINE_S
# A removed intersection's own stream answers 410, and a sector stream can answer 404.
_REMOVAL_STATUSES: Final = (HTTPStatus.GONE, HTTPStatus.NOT_FOUND)


def _choose_route_expiry_s() -> float:
    return time.monotonic() + random.uniform(*ROUTE_LIFETIME_RANGE_S)


class Gap(msgspec.Struct, frozen=True):
    """Frames first_frame to last_frame, inclusive, were skipped.

    Those of a live subscription can be reread. Those of a replay are lost.
    """

    first_frame: int
    last_frame: int


class Unavailable(msgspec.Struct, frozen=True):
    """No replica has delivered an outcome for silence_s. This is a timeout, not an abstain."""

    silence_s: float
    last_error: str = ""  # of a request since the last outcome
    is_removed: bool = False  # The intersection has left the site, so no outcome will follow.


class Subscription:
    """Follows the selected replicas of one intersection until it is closed.

    get_shared_streams returns the streams of a sector ID.
    """

    def __init__(
        self,
        connection: Connection,
        intersection: int,
        stream_format: StreamFormat,
        get_shared_streams: Callable[[int, StreamFormat], SharedStreams],
    ) -> None:
        self._format = stream_format
        self._connection = connection
        self._intersection = intersection
        self._get_shared_streams = get_shared_streams
        self._shared_streams: SharedStreams | None = None
        self._pending: dict[int, Result] = {}
        self._arrival_times_s: dict[int, float] = {}  # of _pending
        self._next_frame: int | None = None
        self._result_after_gap: Result | None = None  # Newer frames must not displace it.
        self._last_outcome_s = time.monotonic()
        self._last_error = ""
        self._is_removed = self._is_late = False
        self._changed = asyncio.Event()
        self._streams: dict[str, asyncio.Task[None]] = {}
        self._route_renewals: list[asyncio.Task[None]] = []
        self._removal_urls: list[str] = []  # of a replica that has reported the removal
        self._selector: ReplicaSelector[str]
        self._supervisor = asyncio.create_task(self._maintain_streams())
        self._supervisor.add_done_callback(lambda _: self._changed.set())

    async def close(self) -> None:
        tasks = [self._supervisor, *self._route_renewals, *self._streams.values()]
        for task in tasks:
            task.cancel()
        try:
            await asyncio.gather(*tasks, return_exceptions=True)
        finally:  # The caller may be cancelled again.
            await self._switch_streams(None)

    async def receive_event(self) -> Result | Gap | Unavailable:
        """Return the next event, after _SILENCE_TIMEOUT_S at the latest."""
        if (result := self._result_after_gap) is not None:
            self._result_after_gap = None
            return result
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SILENCE_TIMEOUT_S):
                while not self._pending:
                    await self._wait_for_change()
        if not self._pending:
            silence_s = time.monotonic() - self._last_outcome_s
            return Unavailable(silence_s, self._last_error, self._is_removed)
        if self._next_frame is not None and self._next_frame not in self._pending:
            await self._wait_for_next_frame()
        self._skip_old_outcomes()
        frame, expected_frame = min(self._pending), self._next_frame
        del self._arrival_times_s[frame]
        result, self._next_frame = self._pending.pop(frame), frame + 1
        if expected_frame is not None and frame > expected_frame:
            self._result_after_gap = result
            return Gap(expected_frame, frame - 1)
        return result

    async def _wait_for_next_frame(self) -> None:
        """Give the other replicas until its deadline to deliver a frame that one has skipped."""
        age_s = time.time() - self._pending[min(self._pending)].capture_time_ms / 1000
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_DEADLINE_S - FRAME_PERIOD_S - max(age_s, 0)):
                while self._next_frame not in self._pending:
                    await self._wait_for_change()

    async def _wait_for_change(self) -> None:
        if self._supervisor.done():
            self._supervisor.result()
        self._changed.clear()
        await self._changed.wait()

    async def _maintain_streams(self) -> None:
        """Keep one stream per selected replica. A stream also ends when its replica moves."""
        while not self._is_removed:
            ended_streams = [stream for stream in self._streams.values() if stream.done()]
            if ended_streams or not self._streams:
                await asyncio.gather(*ended_streams)
                try:
                    await self._refresh_route()
                except TRANSIENT_ERRORS as error:
                    self._last_error = str(error)
            if self._shared_streams is not None:
                self._select_streams(self._shared_streams)
                self._start_route_renewal(self._shared_streams)
            await asyncio.sleep(SELECTION_INTERVAL_S)

    def _select_streams(self, streams: SharedStreams) -> None:
        """Open and close streams. That of a replica which left the route stays until it ends."""
        urls = streams.replica_urls
        selected = self._selector.select_replicas(
            urls,
            streams.newest_frames,
            time.monotonic(),
            streams.is_congested,
            self._is_late,
            streams.slow_url,
        )
        for url in urls:
            if url in selected:
                self._open_stream(streams, url)
            elif url in self._streams:
                self._streams.pop(url).cancel()

    def _open_stream(self, streams: SharedStreams, base_url: str) -> None:
        if base_url not in self._streams:
            self._streams[base_url] = asyncio.create_task(self._follow_replica(streams, base_url))

    async def _refresh_route(self) -> None:
        if self._removal_urls:
            self._connection.prefer_urls(self._removal_urls)
            self._removal_urls = []
        try:
            route = await self._connection.find_route(self._intersection)
        except RequestError:
            # A node that restarted with an old configuration may refuse what the others serve.
            if all(stream.done() for stream in self._streams.values()):
                raise
            return
        if route.is_removed:
            error = RequestError(HTTPStatus.GONE, f"intersection {self._intersection} was removed")
            if self._shared_streams is None:
                raise error
            # An exception would end a program that also follows other intersections.
            self._is_removed, self._last_error = True, str(error)
            await self._switch_streams(None)
            return
        await self._switch_streams(
            streams := self._get_shared_streams(route.shard_id, self._format)
        )
        self._streams = {url: stream for url, stream in self._streams.items() if not stream.done()}
        streams.set_route(route)
        streams.route_expiry_s = _choose_route_expiry_s()

    def _start_route_renewal(self, streams: SharedStreams) -> None:
        """Request an expired route once for the whole sector, without delaying the selection."""

        async def renew_route() -> None:
            with contextlib.suppress(RequestError, *TRANSIENT_ERRORS):
                # Only the replicas know which of them lacks CPU time.
                urls = sorted(streams.replica_urls, key=lambda url: url == streams.slow_url)
                route = await self._connection.find_route(self._intersection, urls)
                if self._get_shared_streams(route.shard_id, self._format) is streams:
                    streams.set_route(route)

        if time.monotonic() >= streams.route_expiry_s:
            streams.route_expiry_s = _choose_route_expiry_s()
            self._start_route_request(renew_route())

    def _start_route_request(self, request: Coroutine[None, None, None]) -> None:
        pending = (task for task in self._route_renewals if not task.done())
        self._route_renewals = [*pending, asyncio.create_task(request)]

    async def _replace_moved_replica(self, streams: SharedStreams, base_url: str) -> None:
        """Follow all replicas until the next selection, if base_url says that it is no longer one.

        Only base_url is asked, so the failure of its node causes no request to the survivors.
        """
        with contextlib.suppress(RequestError, *TRANSIENT_ERRORS):
            route = await self._connection.fetch_route(self._intersection, [base_url])
            is_current = self._get_shared_streams(route.shard_id, self._format) is streams
            has_moved = all(replica.url != base_url for replica in route.replicas)
            if is_current and has_moved and streams is self._shared_streams:
                streams.set_route(route)
                for url in streams.replica_urls:
                    self._open_stream(streams, url)

    async def _switch_streams(self, streams: SharedStreams | None) -> None:
        if streams is (previous := self._shared_streams):
            return
        self._shared_streams = streams
        for task in self._streams.values():
            task.cancel()
        self._streams = {}
        if streams is not None:
            self._selector = ReplicaSelector(random.Random(streams.selection_seed))
            streams.add_receiver(self._intersection, self._add_outcome)
        if previous is not None:
            await previous.remove_receiver(self._intersection, self._add_outcome)

    async def _follow_replica(self, streams: SharedStreams, base_url: str) -> None:
        """Read and reopen the stream of base_url, and return when the route may have changed.

        The failure of one node causes few route requests, since they would load the survivors.
        """
        lifetime_s = random.uniform(*ROUTE_LIFETIME_RANGE_S)
        expiry_s = time.monotonic() + lifetime_s
        while time.monotonic() < expiry_s:
            opened = asyncio.Event()
            try:
                await streams.follow_stream(base_url, self._intersection, opened.set)
            except (RequestError, *TRANSIENT_ERRORS) as error:
                self._last_error = f"{base_url}: {error}"
                is_gone = isinstance(error, RequestError) and error.http_status in _REMOVAL_STATUSES
                if is_gone or isinstance(error, MissingIntersectionError):
                    self._removal_urls = [base_url]  # A node that is cut off has the old route.
                if isinstance(error, RequestError | ServiceUnavailableError):
                    return
            if base_url in streams.opened_urls:
                streams.opened_urls.remove(base_url)
                self._start_route_request(self._replace_moved_replica(streams, base_url))
            if opened.is_set():
                expiry_s = time.monotonic() + lifetime_s
            await asyncio.sleep(_RECONNECT_INTERVAL_S)
            if self._selector.is_degraded:
                return

    def _add_outcome(self, frame: int, data: bytes) -> None:
        if frame in self._pending or frame < (self._next_frame or 0):
            return
        self._pending[frame] = result = self._format.parse_result(data)
        self._is_late = time.time() - result.capture_time_ms / 1000 > _DEADLINE_S
        self._arrival_times_s[frame] = self._last_outcome_s = time.monotonic()
        self._last_error = ""
        self._skip_old_outcomes()
        self._changed.set()

    def _skip_old_outcomes(self) -> None:
        while len(self._pending) > _MAX_PENDING_COUNT:
            frame = min(self._pending)
            if time.monotonic() < self._arrival_times_s[frame] + _MIN_PENDING_S:
                return
            del self._pending[frame], self._arrival_times_s[frame]
