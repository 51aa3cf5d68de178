"""Acceptance of HTTP connections at a rate that leaves time for frames."""

import asyncio
import contextlib
import select
import socket
import ssl
import time
from typing import Final

from aiohttp import web

from polefuse.server.logs import log_warning

_BACKLOG: Final = 4096
_KEEPALIVE_TIMEOUT_S: Final = 300.0
_ACCEPT_RETRY_INTERVAL_S: Final = 0.1
# Subscribers reconnect in their hundreds at once, and a TLS handshake takes 0.4 to 4 ms, depending
# on the system's key exchange. The next one waits for a multiple of the CPU time in this interval.
_HANDSHAKE_INTERVAL_S: Final = 0.002
_HANDSHAKE_PAUSE_FACTOR: Final = 2


def _is_closed_by_client(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


async def _wait_after_handshake() -> None:
    start_s = time.thread_time()
    await asyncio.sleep(_HANDSHAKE_INTERVAL_S)
    await asyncio.sleep(_HANDSHAKE_PAUSE_FACTOR * (time.thread_time() - start_s))


async def serve_application(
    application: web.Application,
    listener: socket.socket,
    tls: ssl.SSLContext | None,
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

    listener.listen(_BACKLOG)
    async with asyncio.TaskGroup() as handshakes:
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
            except OSError as error:
                log_warning("accept_failed", error=error)
                await asyncio.sleep(_ACCEPT_RETRY_INTERVAL_S)
                continue
            if tls and _is_closed_by_client(connection):
                # Handshakes for clients that timed out would keep a long backlog from draining.
                connection.close()
                continue
            handshakes.create_task(start_connection(connection))
            await (_wait_after_handshake() if tls else asyncio.sleep(0))
