"""The live streams that a client's subscriptions to intersections of one sector share."""

import asyncio
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Final

from polefuse.client.connection import READ_TIMEOUT_S, Connection, ServiceUnavailableError
from polefuse.client.event_stream import StreamFormat
from polefuse.client.replica_selection import BacklogDetector
from polefuse.config.topology import SectorRoute
from polefuse.constants import DEADLINE_NS, SECOND_NS

Receiver = Callable[[int, bytes], None]  # takes a frame and a copy of its outcome

# Subscriptions that start within this time get the same request.
_GROUPING_DELAY_S: Final = 0.02
# A stream stays open this long beside its replacement, so that no copy in transit is lost.
_OVERLAP_S: Final = DEADLINE_NS / SECOND_NS
# Streams with a backlog are reopened one at a time, so that the others deliver meanwhile.
_REOPEN_INTERVAL_S: Final = 0.25
# How long a backlog counts as evidence that the link is congested.
_CONGESTION_HOLD_S: Final = 10.0


class MissingIntersectionError(ServiceUnavailableError):
    """A stream continues without one of its intersections."""


class _Stream:
    """One request. intersections is None until it is sent."""

    task: asyncio.Task[None]

    def __init__(self) -> None:
        self.intersections: list[int] | None = None
        self.opened = asyncio.Future[None]()
        self.receive_times_s: dict[int, float] = {}  # by intersection, of its newest copy

    def covers_intersection(self, intersection: int) -> bool:
        is_listed = self.intersections is None or intersection in self.intersections
        return is_listed and not self.task.done()


class SharedStreams:
    """Keeps one stream per followed replica of sector, for all intersections with a receiver."""

    def __init__(self, connection: Connection, sector: int, stream_format: StreamFormat) -> None:
        self._connection, self._sector, self._format = connection, sector, stream_format
        self._receivers: dict[int, list[Receiver]] = {}  # by intersection
        self._streams = defaultdict[str, list[_Stream]](list)  # by base URL, oldest first
        self._follower_counts = Counter[str]()  # by base URL
        self.replica_urls: list[str] = []  # in priority order
        self.slow_url: str | None = None  # of the replica that lacks CPU time
        self.route_expiry_s = math.inf  # the monotonic time at which a subscription renews them
        self.opened_urls: set[str] = (
            set()
        )  # The first follower to see a stream end removes its URL.
        self.newest_frames: dict[str, int] = {}  # by base URL
        # With independent delays, the shortest would open the spare for all subscriptions.
        self.selection_seed = random.random()
        self._backlog_times_s: dict[str, float] = {}  # by base URL, of its latest backlog
        self._reopen_time_s = -math.inf

    @property
    def is_congested(self) -> bool:
        """Whether several streams had a backlog recently, which one replica cannot cause."""
        start_s = time.monotonic() - _CONGESTION_HOLD_S
        return sum(time_s > start_s for time_s in self._backlog_times_s.values()) > 1

    def set_route(self, route: SectorRoute) -> None:
        """Adopt the replicas of route."""
        self.replica_urls, self.slow_url = [item.url for item in route.replicas], route.slow_url

    def add_receiver(self, intersection: int, receiver: Receiver) -> None:
        """Pass every copy for intersection to receiver."""
        self._receivers.setdefault(intersection, []).append(receiver)

    async def remove_receiver(self, intersection: int, receiver: Receiver) -> None:
        """Undo add_receiver, and close the streams after the last one."""
        self._receivers[intersection].remove(receiver)
        if not self._receivers[intersection]:
            del self._receivers[intersection]
        if not self._receivers:
            tasks = [stream.task for streams in self._streams.values() for stream in streams]
            self._streams.clear()
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def follow_stream(
        self, base_url: str, intersection: int, report_open: Callable[[], None]
    ) -> None:
        """Have base_url stream intersection. Return when that ends, or raise the reason."""
        self._follower_counts[base_url] += 1
        try:
            await self._wait_for_stream_end(base_url, intersection, report_open)
        finally:
            self._follower_counts[base_url] -= 1
            if not self._follower_counts[base_url]:
                for stream in self._streams[base_url]:
                    stream.task.cancel()

    async def _wait_for_stream_end(
        self, base_url: str, intersection: int, report_open: Callable[[], None]
    ) -> None:
        while True:
            stream = self._find_stream(base_url, intersection)
            await asyncio.wait([stream.opened, stream.task], return_when=asyncio.FIRST_COMPLETED)
            if stream.opened.done():
                report_open()
            while not stream.task.done():
                start_s, times_s = time.monotonic(), stream.receive_times_s
                await asyncio.wait([stream.task], timeout=READ_TIMEOUT_S)
                newest_s = max(times_s.values(), default=0)
                if times_s.get(intersection, 0) < start_s < newest_s - _OVERLAP_S:
                    message = f"sector {self._sector} no longer has intersection {intersection}"
                    raise MissingIntersectionError(message)
            if not stream.task.cancelled():
                return stream.task.result()

    def _find_stream(self, base_url: str, intersection: int) -> _Stream:
        """Return the newest stream that covers intersection, after starting one if necessary."""
        streams = [stream for stream in self._streams[base_url] if not stream.task.done()]
        for stream in reversed(streams):
            if stream.covers_intersection(intersection):
                return stream
        stream = _Stream()
        stream.task = asyncio.create_task(self._read_stream(base_url, stream, streams))
        # Its followers may have left before it fails.
        stream.task.add_done_callback(lambda task: task.cancelled() or task.exception())
        self._streams[base_url] = [*streams, stream]
        return stream

    async def _read_stream(self, base_url: str, stream: _Stream, replaced: list[_Stream]) -> None:
        await asyncio.sleep(_GROUPING_DELAY_S)
        stream.intersections = sorted(self._receivers)
        ids = ",".join(map(str, stream.intersections))
        path = f"/v1/sectors/{self._sector}/results?intersections={ids}"
        if len(stream.intersections) == 1:
            path = f"/v1/intersections/{ids}/results"
        headers = {"Accept": self._format.media_type}
        async with self._connection.open_response(base_url + path, headers) as response:
            stream.opened.set_result(None)
            self.opened_urls.add(base_url)
            for item in replaced:
                asyncio.get_running_loop().call_later(_OVERLAP_S, item.task.cancel)
            detector = BacklogDetector()
            async for frame, data in self._format.iterate_results(response):
                intersection = self._format.parse_intersection(data)
                stream.receive_times_s[intersection] = now_s = time.monotonic()
                self.newest_frames[base_url] = frame
                for receiver in self._receivers.get(intersection, ()):
                    receiver(frame, data)
                if detector.detect_backlog(frame, now_s):
                    self._discard_backlog(base_url, stream, now_s)

    def _discard_backlog(self, base_url: str, stream: _Stream, now_s: float) -> None:
        """Close stream, which its followers then reopen at the newest frame.

        The node cannot skip frames that are already in its socket buffer.
        """
        self._backlog_times_s[base_url] = now_s
        if now_s >= self._reopen_time_s + _REOPEN_INTERVAL_S:
            self._reopen_time_s = now_s
            stream.task.cancel()
