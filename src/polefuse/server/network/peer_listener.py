"""Shares a worker's peer port between its own links and those of its history process."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import Final

# The byte before the TLS handshake of a history connection. A handshake itself starts with 0x16.
HISTORY_PREAMBLE: Final = b"H"
_HANDSHAKE_TIMEOUT_S: Final = 5.0
# Connections that have shown no certificate yet. Each takes two descriptors.
_MAX_PENDING_COUNT: Final = 64


class PeerListener(asyncio.Protocol):
    """Routes each accepted connection by its first byte. pass_history only borrows its socket."""

    def __init__(
        self,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        tls: ssl.SSLContext,
        pass_history: Callable[[socket.socket], None],
    ) -> None:
        self._create_protocol = create_protocol
        self._tls = tls
        self._pass_history = pass_history
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[asyncio.Task[None], None] = {}  # oldest first

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # The transport would consume the bytes of the handshake, so it is closed before it reads.
        accepted = transport.get_extra_info("socket").dup()
        transport.close()
        task = self._loop.create_task(self._route_socket(accepted))
        self._tasks[task] = None
        task.add_done_callback(lambda _: self._tasks.pop(task, None))
        task.add_done_callback(lambda _: accepted.close())  # also if it never starts
        if len(self._tasks) > _MAX_PENDING_COUNT:
            del self._tasks[oldest := next(iter(self._tasks))]
            oldest.cancel()

    async def _route_socket(self, accepted: socket.socket) -> None:
        with contextlib.suppress(OSError):
            accepted.setblocking(False)
            readable = asyncio.Event()
            self._loop.add_reader(accepted.fileno(), readable.set)
            try:
                await asyncio.wait_for(readable.wait(), _HANDSHAKE_TIMEOUT_S)
            finally:
                self._loop.remove_reader(accepted.fileno())
            if accepted.recv(1, socket.MSG_PEEK) == HISTORY_PREAMBLE:
                accepted.recv(1)
                self._pass_history(accepted)
            else:
                await self._loop.connect_accepted_socket(
                    self._create_protocol,
                    accepted.dup(),
                    ssl=self._tls,
                    ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S,
                )
