"""Acceptance of HTTP connections at a rate that leaves time for frames."""

import asyncio
import contextlib
import select
import socket
import ssl
from typing import Final

from aiohttp import web

from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.logs import log_warning

_BACKLOG: Final = 4096
_KEEPALIVE_TIMEOUT_S: Final = 300.0
_ACCEPT_RETRY_INTERVAL_S: Final = 0.1


def _is_closed_by_client(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


async def serve_application(
    application: web.Application,
    listener: socket.socket,
    tls: ssl.SSLContext | None,
    throttle: BackgroundThrottle,
) -> None:
    """Serve application on listener until cancelled."""
    loop = asyncio.get_running_loop()
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=_KEEPALIVE_TIMEOUT_S,
    )
    await runner.setup()

    async def start_connection(connection: socket.socket) -> None:
        assert runner.server is not None
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(runner.server, connection, ssl=tls)

    # With the first message already received, a handshake runs within its slice of throttle.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    listener.listen(_BACKLOG)
    async with asyncio.TaskGroup() as handshakes:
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
            handshakes.create_task(start_connection(connection))
