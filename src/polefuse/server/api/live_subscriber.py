"""A live stream's connection, and the messages of one frame that are written to it."""

import asyncio
import socket
import struct
from collections.abc import Iterable, Sequence
from typing import Final

from polefuse.results.chunks import CHUNK_HEADER_BYTES, CHUNK_TRAILER_BYTES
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
        "chunk_key",
        "deferred",
        "intersections",
        "is_chunked",
        "next_frame",
        "transport",
    )

    def __init__(
        self,
        transport: asyncio.Transport,
        intersections: Sequence[int] | None,
        is_chunked: bool,
        binary_type: str | None,
    ) -> None:
        self.transport, self.intersections = transport, intersections
        self.is_chunked, self.binary_type = is_chunked, binary_type
        self.next_frame: int | None = None
        self.deferred = b""  # sent with the next write
        # The intersection whose chunk is the whole message, which then needs no copy.
        self.chunk_key = None
        if is_chunked and intersections is not None and len(intersections) == 1:
            self.chunk_key = intersections[0]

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
        self.send_chunk(content, has_more)

    def send_chunk(self, chunk: bytes | memoryview, has_more: bool) -> None:
        """Write chunk, or with has_more, defer it until the next call."""
        self.deferred += chunk
        if self.deferred and not has_more:
            self.transport.write(self.deferred)
            self.deferred = b""

    def report_gap(self, frame: int) -> None:
        """Send the range of frames that this subscriber has missed before frame."""
        if self.next_frame is not None and not self.binary_type:
            self.send_content(format_gap_event(self.next_frame, frame - 1))


class FrameMessages:
    """Renders the outcome of frame once in each format that a subscriber needs."""

    def __init__(self, frame: int, outcome: bytes) -> None:
        self.frame, self._outcome = frame, outcome
        self._chunks: dict[str | None, dict[int, memoryview]] = {}  # by type and intersection ID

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
            chunks = self._chunks.get(binary_type) or self._render_chunks(binary_type)
            if subscriber.chunk_key is None:
                keys = filter(chunks.__contains__, subscriber.intersections or chunks)
                contents = [chunks[key][CHUNK_HEADER_BYTES:-CHUNK_TRAILER_BYTES] for key in keys]
                subscriber.send_content(b"".join(contents), has_more)
            elif has_more or subscriber.deferred:
                subscriber.send_chunk(chunks.get(subscriber.chunk_key, b""), has_more)
            elif chunk := chunks.get(subscriber.chunk_key):
                # A queued view would keep the whole sector's buffer alive.
                transport.write(bytes(chunk) if unsent_bytes else chunk)
        return skipped_count

    def _render_chunks(self, binary_type: str | None) -> dict[int, memoryview]:
        if binary_type:
            is_basic = binary_type == BASIC_ROW_STREAM_TYPE
            buffer, ranges = split_outcome(self._outcome, self.frame, is_basic)
        else:
            buffer, ranges = render_events(self._outcome, self.frame)
        chunks = self._chunks[binary_type] = {key: buffer[start:end] for key, start, end in ranges}
        return chunks
