"""A limited number of HTTP connections, which never repeat a request, since it may hold a token."""

import asyncio
import contextlib
import itertools
import logging
import resource
import socket
import ssl
from collections import OrderedDict
from collections.abc import AsyncIterator
from typing import Any, Final

from aiohttp import web
from aiohttp.http import HttpProcessingError

_MAX_CONNECTION_COUNT: Final = 1024
_ACCEPT_RETRY_INTERVAL_S: Final = 1.0
_MALFORMED_MESSAGE: Final = (
    "the request is not valid HTTP ({cause}); if its token comes from a file with Windows line "
    "endings, remove the carriage return\n"
)


class _RequestHandler(web.RequestHandler):
    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """The parser's error quotes the offending line, which aiohttp would log and send back."""
        if not isinstance(exc, HttpProcessingError) or request.writer.output_size:
            return super().handle_error(request, status, exc, message)
        text = _MALFORMED_MESSAGE.format(cause=type(exc).__name__)
        response = web.Response(status=status, text=text)
        response.force_close()
        return response


def create_protocol(server: web.Server, **options: Any) -> web.RequestHandler:
    """Return the protocol for one connection of server. options are those of RequestHandler."""
    options["access_log"] = None
    return _RequestHandler(server, loop=asyncio.get_running_loop(), **options)


class _ConnectionLimiter:
    """Accepts connections for server, and closes the longest idle ones to spare descriptors."""

    def __init__(self, server: web.Server, tls: ssl.SSLContext | None) -> None:
        self._server, self._tls, self._handler = server, tls, server.request_handler
        self._sockets = OrderedDict[web.RequestHandler, socket.socket]()  # longest idle first
        self._busy_protocols: set[web.RequestHandler] = set()
        server.request_handler = self._handle_request

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        self._busy_protocols.add(protocol := request.protocol)
        try:
            return await self._handler(request)
        finally:
            self._busy_protocols.discard(protocol)
            if protocol in self._sockets:
                self._sockets.move_to_end(protocol)

    def _close_excess_connections(self) -> None:
        limit = min(_MAX_CONNECTION_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        if len(self._sockets) > limit:
            self._sockets = OrderedDict(
                item for item in self._sockets.items() if item[1].fileno() >= 0
            )
        idle_protocols = (item for item in self._sockets if item not in self._busy_protocols)
        for protocol in [*itertools.islice(idle_protocols, max(len(self._sockets) - limit, 0))]:
            # Unlike closing a transport, this also ends a TLS handshake.
            with contextlib.suppress(OSError):
                self._sockets.pop(protocol).shutdown(socket.SHUT_RDWR)

    async def _start_connection(
        self, protocol: web.RequestHandler, connection: socket.socket
    ) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(lambda: protocol, connection, ssl=self._tls)

    async def accept_connections(self, listener: socket.socket) -> None:
        """Serve the connections to listener until cancelled."""
        async with asyncio.TaskGroup() as handshakes:
            while True:
                try:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    logging.getLogger(__name__).warning("cannot accept a connection: %s", error)
                    await asyncio.sleep(_ACCEPT_RETRY_INTERVAL_S)
                    continue
                self._sockets[protocol := create_protocol(self._server)] = connection
                handshakes.create_task(self._start_connection(protocol, connection))
                self._close_excess_connections()
                await asyncio.sleep(0)  # The closed ones must free their descriptors meanwhile.


@contextlib.asynccontextmanager
async def serve_http(
    application: web.Application,
    host: str,
    port: int,
    tls: ssl.SSLContext | None = None,
    shutdown_timeout_s: float = 60.0,
) -> AsyncIterator[None]:
    """Serve application within the context. Raise OSError if the address cannot be bound."""
    runner = web.AppRunner(application, shutdown_timeout=shutdown_timeout_s)
    await runner.setup()
    try:
        assert runner.server is not None
        limiter, loop = _ConnectionLimiter(runner.server, tls), asyncio.get_running_loop()
        # This only binds each address of host.
        bound = await loop.create_server(asyncio.Protocol, host, port, start_serving=False)
        with contextlib.closing(bound), contextlib.ExitStack() as stack:
            listeners = [stack.enter_context(item.dup()) for item in bound.sockets]
            for listener in listeners:
                listener.listen(socket.SOMAXCONN)
            acceptors = asyncio.gather(*map(limiter.accept_connections, listeners))
            try:
                yield
            finally:
                acceptors.cancel()
                await asyncio.gather(acceptors, return_exceptions=True)
    finally:
        await runner.cleanup()
