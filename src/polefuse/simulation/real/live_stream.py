"""One live result stream. An HTTP library would take five times the CPU time per message."""

import asyncio
import ssl
from collections.abc import Callable, Mapping
from typing import Final, cast
from urllib.parse import urlsplit

from polefuse.results.row_records import OUTCOME_STREAM_TYPE
from polefuse.simulation.real.result_formats import MessageSplitter, split_outcome_records

_CONNECT_TIMEOUT_S: Final = 2
# An outcome is due in every frame, so a longer silence means that the host is gone.
_READ_TIMEOUT_S: Final = 3
_BLOCKED_POLL_INTERVAL_S: Final = 0.02
_LINE_END: Final = b"\r\n"


class LiveStream(asyncio.Protocol):
    """Passes the messages of a chunked response to receive_messages, as soon as each is complete.

    While is_blocked returns true, it stops reading, so that the server's socket buffer fills.
    """

    def __init__(
        self,
        split_messages: MessageSplitter,
        receive_messages: Callable[[list[bytes]], None],
        is_blocked: Callable[[], bool] | None,
    ) -> None:
        self._split_messages, self._receive_messages = split_messages, receive_messages
        self._is_blocked = is_blocked
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._response: asyncio.Future[bool] = self._loop.create_future()  # whether it is a stream
        self._closed = asyncio.Event()
        self._buffer = self._content = b""  # before and after the removal of the chunk framing
        self._is_active = False

    async def send_request(
        self, url: str, headers: Mapping[str, str], tls_context: ssl.SSLContext | None
    ) -> None:
        """Return once the response has begun, with any status. Raise OSError if none does."""
        parts = urlsplit(url)
        assert parts.hostname and parts.port
        tls = tls_context if parts.scheme == "https" else None
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            transport, _ = await self._loop.create_connection(
                lambda: self, parts.hostname, parts.port, ssl=tls
            )
        target = url.removeprefix(f"{parts.scheme}://{parts.netloc}")
        lines = [f"{name}: {value}" for name, value in {"Host": parts.netloc, **headers}.items()]
        transport.write("\r\n".join([f"GET {target} HTTP/1.1", *lines, "", ""]).encode())
        async with asyncio.timeout(_READ_TIMEOUT_S):
            if not await self._response:
                raise ConnectionResetError(f"{url}: closed before the response")

    async def wait_for_end(self) -> None:
        """Return once the server has ended the response, or has been silent for too long."""
        self._is_active = True
        while self._is_active and not self._closed.is_set():
            self._is_active = False
            try:
                async with asyncio.timeout(_READ_TIMEOUT_S):
                    await self._closed.wait()
            except TimeoutError:
                continue

    def close(self) -> None:
        if self._transport and not self._closed.is_set():
            self._transport.abort()
        self._closed.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exception: Exception | None) -> None:
        self._closed.set()
        if not self._response.done():
            self._response.set_result(False)

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        self._is_active = True
        if not self._response.done() and not self._read_head():
            return
        if self._is_blocked and self._is_blocked():
            assert self._transport
            self._transport.pause_reading()
            self._loop.call_later(_BLOCKED_POLL_INTERVAL_S, self._resume_reading)
        else:
            self._read_chunks()

    def _resume_reading(self) -> None:
        if self._transport and not self._closed.is_set():
            self._transport.resume_reading()
            self.data_received(b"")

    def _read_head(self) -> bool:
        """Return whether the head is complete, and is that of a stream."""
        head, separator, body = self._buffer.partition(2 * _LINE_END)
        if not separator:
            return False
        self._buffer = body
        self._response.set_result(True)
        if OUTCOME_STREAM_TYPE.encode() in head:
            self._split_messages = split_outcome_records
        if not (is_stream := head.startswith(b"HTTP/1.1 200")):
            self.close()
        return is_stream

    def _read_chunks(self) -> None:
        buffer, start, contents = self._buffer, 0, [self._content]
        while (line_end := buffer.find(_LINE_END, start)) >= 0:
            size = int(buffer[start:line_end], 16)
            content_start = line_end + len(_LINE_END)
            if not size:
                self.close()
            if not size or len(buffer) < content_start + size + len(_LINE_END):
                break
            contents.append(buffer[content_start : content_start + size])
            start = content_start + size + len(_LINE_END)
        messages, self._content = self._split_messages(b"".join(contents))
        self._buffer = buffer[start:]
        if messages:
            self._receive_messages(messages)
