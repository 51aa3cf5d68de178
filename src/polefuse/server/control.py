"""The worker's end of its pipe to the supervisor."""

import asyncio
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from http import HTTPStatus
from multiprocessing.connection import Connection
from typing import NamedTuple

from polefuse.server.worker_configuration import WorkerConfiguration, receive_documents


class RequestKind(Enum):
    """What the JSON body of a request to the supervisor holds."""

    CONFIGURATION = "configuration"  # decided; the supervisor saves and distributes it
    PROPOSAL = "proposal"


class ChangeReply(NamedTuple):
    """The supervisor's answer to a request."""

    status: HTTPStatus
    error: str = ""
    body: bytes = b""


class SupervisorChannel:
    """Submits configurations, receives new ones, and ends the process when the supervisor ends."""

    def __init__(
        self, connection: Connection, apply_configuration: Callable[[WorkerConfiguration], None]
    ) -> None:
        self._connection = connection
        self._apply_configuration = apply_configuration
        self._loop = asyncio.get_running_loop()
        self._replies: deque[asyncio.Future[ChangeReply]] = deque()
        self._sender = ThreadPoolExecutor(1, "control-send")
        threading.Thread(target=self._receive_messages, name="control", daemon=True).start()

    async def submit_request(self, kind: RequestKind, chunks: Iterable[bytes]) -> ChangeReply:
        """Pass a body to the supervisor unparsed and in chunks, since it can be megabytes long."""
        reply = self._loop.create_future()
        self._replies.append(reply)
        self._sender.submit(self._send_request, kind, chunks)
        result: ChangeReply = await asyncio.shield(reply)
        return result

    def _send_request(self, kind: RequestKind, chunks: Iterable[bytes]) -> None:
        self._connection.send(kind)
        for chunk in [*filter(None, chunks), b""]:
            self._connection.send_bytes(chunk)

    def _receive_messages(self) -> None:
        try:
            while True:
                message = self._connection.recv()
                if isinstance(message, WorkerConfiguration):
                    message = receive_documents(self._connection, message)
                self._loop.call_soon_threadsafe(self._handle_message, message)
        finally:
            os._exit(1)

    def _handle_message(self, message: ChangeReply | WorkerConfiguration) -> None:
        if isinstance(message, ChangeReply):
            self._replies.popleft().set_result(message)
        else:
            self._apply_configuration(message)
