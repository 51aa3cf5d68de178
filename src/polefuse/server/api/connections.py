"""Limits on the number of API connections, and on the bytes that each may have parsed."""

import asyncio
import functools
import sys
from collections import OrderedDict
from collections.abc import Callable
from http import HTTPStatus
from typing import Final, cast

from aiohttp import web

from polefuse.logs import log_warning
from polefuse.server.api.call_pacer import CallPacer
from polefuse.server.api.responses import ApiError
from polefuse.server.api.throttle import BackgroundThrottle

_MAX_AUTHENTICATED_COUNT: Final = 10_000
_MAX_ANONYMOUS_COUNT: Final = 2048
# Of one request with its body, unless it has an admin token.
_MAX_REQUEST_BYTES: Final = 32 << 10
_OVERSIZED_REQUEST_TIMEOUT_S: Final = 1.0
# Parsing this many bytes of one-byte chunks or of pipelined requests takes less than one slice.
_PARSED_BATCH_BYTES: Final = 1 << 10
_RECEIVE_BUFFER_BYTES: Final = 256 << 10


class ConnectionPool:
    """The API connections of a worker, which leave a quarter of descriptor_limit to other uses.

    A connection is anonymous until it presents a valid token. It is then busy during each request
    with a valid token, and otherwise idle. Busy connections are never closed for another.
    """

    def __init__(self, descriptor_limit: int) -> None:
        self.closings = CallPacer()
        # Without it, each TLS read would allocate as much, which fragments the heap.
        self.receive_buffer = memoryview(bytearray(_RECEIVE_BUFFER_BYTES))
        self.unparsed_connections = asyncio.Queue["ApiConnection"]()
        self._max_anonymous_count = min(_MAX_ANONYMOUS_COUNT, descriptor_limit // 8)
        self._max_authenticated_count = min(_MAX_AUTHENTICATED_COUNT, descriptor_limit * 5 // 8)
        self._anonymous = OrderedDict["ApiConnection", None]()  # oldest first, like _idle
        self._idle = OrderedDict["ApiConnection", None]()
        self._busy: set[ApiConnection] = set()

    async def parse_requests(self, throttle: BackgroundThrottle) -> None:
        """Parse the connections' received bytes in turn, within throttle, until cancelled."""
        while True:
            connection = await self.unparsed_connections.get()
            await throttle.acquire_slice()
            connection.parse_batch()

    def add_connection(self, connection: "ApiConnection") -> None:
        """Add an anonymous connection, and close the oldest one if there are too many."""
        self.closings.run_next_call()  # Closed connections cannot accumulate faster than this.
        self._anonymous[connection] = None
        if len(self._anonymous) > self._max_anonymous_count:
            self._anonymous.popitem(last=False)[0].abort_connection()

    def remove_connection(self, connection: "ApiConnection") -> None:
        """Stop counting connection."""
        self._anonymous.pop(connection, None)
        self._idle.pop(connection, None)
        self._busy.discard(connection)

    def mark_busy(self, connection: "ApiConnection", is_subscriber: bool) -> None:
        """Make room for connection by closing idle ones. Without room, refuse a subscriber."""
        limit = self._max_authenticated_count
        if is_subscriber and len(self._busy) >= limit:
            message = f"this worker has reached its limit of {limit} streams and other requests"
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)
        if connection in self._anonymous or connection in self._idle:  # unless it has closed
            self.remove_connection(connection)
            self._busy.add(connection)
        while self._idle and len(self._idle) + len(self._busy) > limit:
            self._idle.popitem(last=False)[0].abort_connection()

    def mark_idle(self, connection: "ApiConnection") -> None:
        """Undo mark_busy."""
        if connection in self._busy:
            self._busy.remove(connection)
            self._idle[connection] = None


class ApiConnection(asyncio.BufferedProtocol):
    """Passes a connection's events to handler, which parses all bytes that it gets at once.

    Bytes therefore wait for ConnectionPool.parse_requests, unless they follow an admin token.
    """

    abort_connection: Callable[[], object]  # Until connection_made, it must cancel the handshake.

    def __init__(self, pool: ConnectionPool, handler: asyncio.Protocol) -> None:
        self._pool, self._handler = pool, handler
        self._remaining_bytes = _MAX_REQUEST_BYTES
        self._unparsed = bytearray()  # within the limit
        self._withheld = b""  # beyond the limit; the transport is paused
        self._has_request = self._is_queued = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.abort_connection = self._transport.abort
        self._handler.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._unparsed.clear()
        self._pool.closings.add_call(functools.partial(self._close_handler, exc))

    def _close_handler(self, error: Exception | None) -> None:
        self._pool.remove_connection(self)
        self._handler.connection_lost(error)
        # uvloop's TLS transport keeps its protocol, so these would form a cycle around its buffers.
        del self._transport
        self.abort_connection = lambda: None

    def pause_writing(self) -> None:
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._pool.receive_buffer

    def buffer_updated(self, nbytes: int) -> None:
        data = bytes(self._pool.receive_buffer[:nbytes])
        if self._remaining_bytes > _MAX_REQUEST_BYTES:
            self._handler.data_received(data)
            return
        allowed, excess = data[: self._remaining_bytes], data[self._remaining_bytes :]
        self._remaining_bytes -= len(allowed)
        self._unparsed += allowed
        self._enqueue_unparsed()
        if excess and not self._transport.is_closing():
            self._withheld += excess
            self._transport.pause_reading()
            self._schedule_timeout()

    def _enqueue_unparsed(self) -> None:
        if self._unparsed and not self._is_queued:
            self._is_queued = True
            self._pool.unparsed_connections.put_nowait(self)

    def parse_batch(self) -> None:
        """Pass the oldest waiting bytes to handler."""
        batch, self._is_queued = bytes(self._unparsed[:_PARSED_BATCH_BYTES]), False
        del self._unparsed[:_PARSED_BATCH_BYTES]
        if batch and not self._transport.is_closing():
            try:
                self._handler.data_received(batch)
            except Exception as error:  # As in a transport, it must end only this connection.
                log_warning("request_parsing_failed", error=error)
                self.abort_connection()
            self._enqueue_unparsed()

    def _schedule_timeout(self) -> None:
        asyncio.get_running_loop().call_later(_OVERSIZED_REQUEST_TIMEOUT_S, self._abort_if_stuck)

    def _abort_if_stuck(self) -> None:
        if self._unparsed:
            self._schedule_timeout()
        elif self._withheld and not self._has_request:
            self.abort_connection()

    def start_request(self) -> None:
        """Record that the handler has parsed the headers of a request."""
        self._has_request = True
        self._remaining_bytes = min(self._remaining_bytes, _MAX_REQUEST_BYTES)

    def admit_request(self, role: str) -> None:
        """Record that the request has a valid token of role, or raise ApiError."""
        self._pool.mark_busy(self, is_subscriber=role == "subscriber")
        if role == "admin":
            self._remaining_bytes = sys.maxsize
            if (
                data := bytes(self._unparsed) + self._withheld
            ) and not self._transport.is_closing():
                self._unparsed.clear()
                self._withheld = b""
                self._transport.resume_reading()
                self._handler.data_received(data)

    def finish_request(self) -> bool:
        """Undo start_request, and return whether the connection can carry another request."""
        self._has_request = False
        self._pool.mark_idle(self)
        if not self._withheld:
            free_bytes = _MAX_REQUEST_BYTES - len(self._unparsed)
            self._remaining_bytes = max(self._remaining_bytes, free_bytes)
        return not self._withheld


CONNECTION_KEY: Final = web.RequestKey[ApiConnection]("connection")
