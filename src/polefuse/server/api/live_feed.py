"""Fan-out of a sector's newly decided results to its live subscribers."""

import asyncio
from typing import Final

from polefuse.results.chunks import CHUNK_HEADER_BYTES, CHUNK_TRAILER_BYTES, Chunks
from polefuse.results.rendering import render_events, render_results
from polefuse.results.row_stream import split_rows
from polefuse.results.rows import decode_rows

# A subscriber with this much unsent data, beyond its socket buffer, skips frames.
_MAX_UNSENT_BYTES: Final = 32 << 10
# A replay that has caught up reads from these frames instead of from the history.
_RECENT_FRAME_COUNT: Final = 3


def _format_gap_event(first_frame: int, last_frame: int) -> bytes:
    return b'event: gap\ndata: {"first_frame":%d,"last_frame":%d}\n\n' % (first_frame, last_frame)


class LiveSubscriber:
    """A connection whose response headers have been sent. is_chunked is false for HTTP/1.0."""

    __slots__ = ("is_binary", "is_chunked", "next_frame", "transport")

    def __init__(self, transport: asyncio.Transport, is_chunked: bool, is_binary: bool) -> None:
        self.is_binary = is_binary
        self.transport = transport
        self.is_chunked = is_chunked
        self.next_frame: int | None = None

    def report_gap(self, frame: int) -> None:
        """Send the range of frames that this subscriber has missed before frame."""
        if self.next_frame is not None and not self.is_binary:
            gap = _format_gap_event(self.next_frame, frame - 1)
            self.transport.write(b"%x\r\n%b\r\n" % (len(gap), gap) if self.is_chunked else gap)


class LiveFeed:
    """Writes each result directly to its subscribers' sockets, without waiting for any of them."""

    def __init__(self) -> None:
        self.newest_frame = -1
        self.is_closed = False
        self.skipped_event_count = 0
        # By is_binary, then by intersection ID.
        self._subscribers: tuple[dict[int, list[LiveSubscriber]], ...] = ({}, {})
        self._recent_outcomes: dict[int, bytes] = {}
        self._recent_results: dict[int, dict[int, bytes]] = {}
        self._published: asyncio.Event | None = None  # exists while a replay waits

    @property
    def subscriber_count(self) -> int:
        return len(self._list_subscribers())

    def _list_subscribers(self) -> list[LiveSubscriber]:
        return [item for table in self._subscribers for items in table.values() for item in items]

    def add_subscriber(self, intersection: int, subscriber: LiveSubscriber) -> None:
        """Send intersection's results to subscriber from the next frame on."""
        self._subscribers[subscriber.is_binary].setdefault(intersection, []).append(subscriber)

    def remove_subscriber(self, intersection: int, subscriber: LiveSubscriber) -> None:
        """Undo add_subscriber."""
        subscribers = self._subscribers[subscriber.is_binary]
        subscribers[intersection].remove(subscriber)
        if not subscribers[intersection]:
            del subscribers[intersection]

    def publish_outcome(self, frame: int, outcome: bytes) -> None:
        """Send the decided outcome of frame, unless a later frame has been published."""
        if frame <= self.newest_frame:
            return
        self.newest_frame = frame
        self._recent_outcomes[frame] = outcome
        if len(self._recent_outcomes) > _RECENT_FRAME_COUNT:
            oldest_frame = next(iter(self._recent_outcomes))
            del self._recent_outcomes[oldest_frame]
            self._recent_results.pop(oldest_frame, None)
        text_subscribers, binary_subscribers = self._subscribers
        if binary_subscribers or text_subscribers:
            rows = decode_rows(outcome)
            if binary_subscribers:
                self._send_chunks(frame, split_rows(rows, frame), binary_subscribers)
            if text_subscribers:
                self._send_chunks(frame, render_events(rows, frame), text_subscribers)
        self._wake_replays()

    def _send_chunks(
        self, frame: int, chunks: Chunks, subscribers: dict[int, list[LiveSubscriber]]
    ) -> None:
        buffer, next_frame = chunks.buffer, frame + 1
        for intersection, start, end in chunks.ranges:
            for subscriber in subscribers.get(intersection, ()):
                transport = subscriber.transport
                if transport.is_closing():
                    continue
                if (unsent_bytes := transport.get_write_buffer_size()) > _MAX_UNSENT_BYTES:
                    self.skipped_event_count += 1
                    continue
                if subscriber.next_frame != frame:
                    subscriber.report_gap(frame)
                subscriber.next_frame = next_frame
                message = buffer[start:end]
                if not subscriber.is_chunked:
                    message = message[CHUNK_HEADER_BYTES:-CHUNK_TRAILER_BYTES]
                # A queued view would keep the whole sector's buffer alive.
                transport.write(bytes(message) if unsent_bytes else message)

    def _wake_replays(self) -> None:
        if self._published is not None:
            self._published.set()
            self._published = None

    def get_recent_results(self, frame: int) -> dict[int, bytes] | None:
        """Return the JSON by intersection ID if frame is one of the last published."""
        if frame not in self._recent_results and frame in self._recent_outcomes:
            self._recent_results[frame] = render_results(self._recent_outcomes[frame], frame)
        return self._recent_results.get(frame)

    async def wait_for_publication(self) -> None:
        """Return after the next publish_outcome, or when the feed closes."""
        self._published = self._published or asyncio.Event()
        await self._published.wait()

    def close(self) -> None:
        """Disconnect all subscribers, because the sector has left this worker."""
        self.is_closed = True
        self._wake_replays()
        for subscriber in self._list_subscribers():
            subscriber.transport.abort()
