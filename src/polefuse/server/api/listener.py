"""Acceptance of HTTP connections at a rate that leaves time for frames."""

import asyncio
import functools
import resource
import select
import socket
import ssl
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Final, cast

from aiohttp import web

from polefuse.http_server import create_protocol
from polefuse.logs import log_warning
from polefuse.server.api.connections import CONNECTION_KEY, ApiConnection, ConnectionPool
from polefuse.server.api.responses import ApiError
from polefuse.server.api.throttle import BackgroundThrottle

_BACKLOG: Final = 4096
_KEEPALIVE_TIMEOUT_S: Final = 300.0
_ACCEPT_RETRY_INTERVAL_S: Final = 0.1
# How long a client that is still sending a refused request has to read the answer.
_LINGERING_TIME_S: Final = 2.0


def _is_closed_by_client(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


async def _handle_request(
    handler: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]], request: web.BaseRequest
) -> web.StreamResponse:
    """Call handler, and tell the request's connection when that starts and ends."""
    transport = request.transport
    if transport is None or transport.is_closing():
        return web.Response(status=HTTPStatus.REQUEST_TIMEOUT)
    # aiohttp would refuse this before any middleware, and so outside the throttle.
    if request.headers.get("Expect", "100-continue").lower() != "100-continue":
        error = ApiError(HTTPStatus.EXPECTATION_FAILED, "Expect must be 100-continue")
        (refusal := error.build_response()).force_close()
        return refusal
    connection = request[CONNECTION_KEY] = cast(ApiConnection, transport.get_protocol())
    connection.start_request()
    try:
        response = await handler(request)
    finally:
        is_reusable = connection.finish_request()
    if not is_reusable:
        response.force_close()
    return response


async def serve_application(
    application: web.Application,
    listener: socket.socket,
    tls: ssl.SSLContext | None,
    throttle: BackgroundThrottle,
) -> None:
    """Serve application on listener until cancelled."""
    loop = asyncio.get_running_loop()
    runner = web.AppRunner(application, handler_cancellation=True)
    await runner.setup()
    server = runner.server
    assert server is not None
    server.request_handler = functools.partial(_handle_request, server.request_handler)
    pool = ConnectionPool(resource.getrlimit(resource.RLIMIT_NOFILE)[0])

    async def start_connection(connection: socket.socket, protocol: ApiConnection) -> None:
        try:
            await loop.connect_accepted_socket(lambda: protocol, connection, ssl=tls)
        except OSError:
            pool.remove_connection(protocol)

    # With the first message already received, a handshake runs within its slice of throttle.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    listener.listen(_BACKLOG)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(pool.parse_requests(throttle))
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
            except OSError as error:
                log_warning("accept_failed", error=error)
                await asyncio.sleep(_ACCEPT_RETRY_INTERVAL_S)
                continue
            await throttle.acquire_new_slice()
            if tls and _is_closed_by_client(connection):
                # Handshakes for clients that timed out would keep a long backlog from draining.
                connection.close()
                continue
            handler = create_protocol(
                server,
                keepalive_timeout=_KEEPALIVE_TIMEOUT_S,
                auto_decompress=False,
                lingering_time=_LINGERING_TIME_S,
            )
            protocol = ApiConnection(pool, handler)
            handshake = tasks.create_task(start_connection(connection, protocol))
            protocol.abort_connection = handshake.cancel
            pool.add_connection(protocol)
