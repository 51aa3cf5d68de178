"""A live stream's connection, and the messages of one frame that are written to it."""

import asyncio
import itertools
import socket
import struct
from collections.abc import Iterable
from typing import Final

from polefuse.results.chunks import CHUNK_HEADER_BYTES, CHUNK_TRAILER_BYTES, Chunks
from polefuse.results.rendering import render_events
from polefuse.results.row_records import BASIC_ROW_STREAM_TYPE, OUTCOME_STREAM_TYPE
from polefuse.results.row_stream import format_outcome_record, split_outcome

# A subscriber with this much unsent data, beyond its socket buffer, skips frames.
_MAX_UNSENT_BYTES: Final = 32 << 10
_ACKNOWLEDGEMENT_TIMEOUT_MS: Final = 1000
# Linux's tcpi_retransmits, tcpi_probes and tcpi_last_ack_recv.
_TCP_INFO: Final = struct.Struct("2xBB52xI")


def format_gap_event(first_frame: int, last_frame: int) -> bytes:
    """Return the Server-Sent Event for skipping first_frame to last_frame, inclusive."""
    return b'event: gap\ndata: {"first_frame":%d,"last_frame":%d}\n\n' % (first_frame, last_frame)


class LiveSubscriber:
    """A connection whose response headers have been sent.

    intersections holds the IDs that it gets; None stands for all. is_chunked is false for HTTP/1.0.
    binary_type is the media type of a binary stream, or None for Server-Sent Events.
    """

    __slots__ = (
        "binary_type",
        "deferred",
        "first_index",
        "intersections",
        "is_chunked",
        "next_frame",
        "transport",
    )

    def __init__(
        self,
        transport: asyncio.Transport,
        intersections: list[int] | None,
        is_chunked: bool,
        binary_type: str | None,
    ) -> None:
        self.transport, self.intersections = transport, intersections
        self.is_chunked, self.binary_type = is_chunked, binary_type
        self.next_frame: int | None = None
        self.first_index = 0  # of its first intersection in the previous outcome
        self.deferred = b""  # sent with the next write

    def is_unreachable(self) -> bool:
        """Return whether the host has stopped acknowledging. That of a slow reader has not."""
        if self.transport.is_closing():
            return True
        if (connection := self.transport.get_extra_info("socket")) is None:
            return False
        try:
            information = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size)
        except (OSError, ValueError):  # The socket closes before its TLS transport does.
            return True
        timeout_count, probe_count, silence_ms = map(int, _TCP_INFO.unpack(information))
        # The answer to one probe of a full receive window may still be in transit.
        return (timeout_count > 0 or probe_count > 1) and silence_ms >= _ACKNOWLEDGEMENT_TIMEOUT_MS

    def send_content(self, content: bytes, has_more: bool = False) -> None:
        """Write content as one chunk. An empty chunk would end the response."""
        if content and self.is_chunked:
            content = b"%x\r\n%b\r\n" % (len(content), content)
        self.send_framed(content, has_more)

    def send_framed(self, content: bytes | memoryview, has_more: bool) -> None:
        """Write content, which has its chunk framing, or defer it to the next call if has_more."""
        self.deferred += content
        if self.deferred and not has_more:
            self.transport.write(self.deferred)
            self.deferred = b""

    def report_gap(self, frame: int) -> None:
        """Send the range of frames that this subscriber has missed before frame."""
        if self.next_frame is not None and not self.binary_type:
            self.send_content(format_gap_event(self.next_frame, frame - 1))


class _RenderedFrame:
    """The messages of one frame in one format."""

    def __init__(self, chunks: Chunks) -> None:
        self._buffer, columns = chunks.buffer, chunks.ranges.ravel().tolist()
        self._ids, self._starts, self._ends = columns[::3], columns[1::3], columns[2::3]
        self._indices: dict[int, int] = {}  # by ID; filled when it is first needed

    def select_messages(self, subscriber: LiveSubscriber) -> bytes | memoryview:
        """Return the bytes that subscriber gets. Adjacent intersections need no copy."""
        buffer, starts, ends = self._buffer, self._starts, self._ends
        ids, first = subscriber.intersections or self._ids, subscriber.first_index
        if subscriber.is_chunked and ids and self._ids[first : first + len(ids)] == ids:
            return buffer[starts[first] : ends[first + len(ids) - 1]]
        known = self._indices = self._indices or dict(zip(self._ids, itertools.count()))
        if not (indices := [*map(known.__getitem__, filter(known.__contains__, ids))]):
            return b""
        subscriber.first_index = indices[0]
        if subscriber.is_chunked and indices == [*range(indices[0], indices[-1] + 1)]:
            return buffer[starts[indices[0]] : ends[indices[-1]]]
        head, tail = (0, 0) if subscriber.is_chunked else (CHUNK_HEADER_BYTES, CHUNK_TRAILER_BYTES)
        return b"".join([buffer[starts[index] + head : ends[index] - tail] for index in indices])


class FrameMessages:
    """Renders the outcome of frame once in each format that a subscriber needs."""

    def __init__(self, frame: int, outcome: bytes) -> None:
        self.frame, self._outcome = frame, outcome
        self._rendered: dict[str | None, _RenderedFrame] = {}  # by binary_type

    def send_messages(self, subscribers: Iterable[LiveSubscriber], has_more: bool = False) -> int:
        """Write once to each of subscribers, and return how many were too slow to get it."""
        frame, next_frame, skipped_count = self.frame, self.frame + 1, 0
        for subscriber in subscribers:
            transport = subscriber.transport
            if transport.is_closing():
                continue
            if (unsent_bytes := transport.get_write_buffer_size()) > _MAX_UNSENT_BYTES:
                skipped_count += 1
                continue
            if subscriber.next_frame != frame:
                subscriber.report_gap(frame)
            subscriber.next_frame = next_frame
            if (binary_type := subscriber.binary_type) == OUTCOME_STREAM_TYPE:
                subscriber.send_content(format_outcome_record(frame, self._outcome), has_more)
                continue
            rendered = self._rendered.get(binary_type) or self._render_frame(binary_type)
            content = rendered.select_messages(subscriber)
            # A queued view would keep the whole frame's buffer alive.
            if has_more or unsent_bytes or subscriber.deferred:
                subscriber.send_framed(content, has_more)
            elif content:
                transport.write(content)
        return skipped_count

    def _render_frame(self, binary_type: str | None) -> _RenderedFrame:
        if binary_type:
            chunks = split_outcome(self._outcome, self.frame, binary_type == BASIC_ROW_STREAM_TYPE)
        else:
            chunks = render_events(self._outcome, self.frame)
        rendered = self._rendered[binary_type] = _RenderedFrame(chunks)
        return rendered
