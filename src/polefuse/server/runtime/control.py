"""The channel between a worker and its supervisor.

A message is one short packet with the descriptors of memory files, so it is sent and received whole
or not at all, and a worker that hangs cannot block the supervisor.
"""

import asyncio
import contextlib
import os
import pickle
import socket
import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from http import HTTPStatus
from typing import Final, NamedTuple

from polefuse.server.runtime.shared_document import (
    SharedDocument,
    create_document,
    create_memory_file,
)
from polefuse.server.runtime.worker_configuration import WorkerConfiguration

_MAX_PACKET_BYTES: Final = 64
_MAX_DESCRIPTOR_COUNT: Final = 3


class RequestKind(Enum):
    """What the JSON body of a request to the supervisor holds."""

    CONFIGURATION = "configuration"  # decided; the supervisor saves and distributes it
    PROPOSAL = "proposal"
    DECISIONS = "decisions"  # the checksums of configurations that other nodes have used
    RESTORE = "restore"  # the workers end without a reply unless the supervisor refuses it
    VOTE = "vote"  # no body; the reply has this node's vote
    PEER_VOTES = "peer votes"  # by node ID


class ChangeReply(NamedTuple):
    """The supervisor's answer to a request."""

    status: HTTPStatus
    error: str = ""
    body: bytes = b""


class WorkerChannel:
    """The supervisor's end, which never blocks. Pass worker_socket to a SupervisorChannel."""

    def __init__(self) -> None:
        self.socket, self.worker_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.socket.setblocking(False)
        self._unsent: deque[tuple[SharedDocument, ...]] = deque()

    def send_message(self, message: ChangeReply | WorkerConfiguration) -> None:
        """Send message, or keep it for a later flush_messages."""
        documents: tuple[SharedDocument, ...] = ()
        if isinstance(message, WorkerConfiguration):
            message, documents = message._replace(documents=()), message.documents
            if self._unsent and len(self._unsent[-1]) > 1:  # a configuration, which this replaces
                self._unsent.pop()
        self._unsent.append((create_document(pickle.dumps(message)), *documents))
        self.flush_messages()

    def flush_messages(self) -> None:
        """Send the messages for which the worker's socket has space."""
        with contextlib.suppress(OSError):  # receive_request reports a worker that has exited
            while self._unsent:
                socket.send_fds(self.socket, [b"\0"], [item.descriptor for item in self._unsent[0]])
                self._unsent.popleft()

    def receive_request(self) -> tuple[RequestKind, bytes]:
        """Return the next request. Raise OSError if the worker has exited."""
        packet, descriptors, _, _ = socket.recv_fds(self.socket, _MAX_PACKET_BYTES, 1)
        if not descriptors:
            raise ConnectionResetError("the worker has closed its channel")
        with os.fdopen(descriptors[0], "rb") as file:
            return RequestKind(packet.decode()), file.read()


class SupervisorChannel:
    """Submits configurations, receives new ones, and ends the process when the supervisor ends."""

    def __init__(
        self, connection: socket.socket, apply_configuration: Callable[[WorkerConfiguration], None]
    ) -> None:
        self._connection = connection
        self._apply_configuration = apply_configuration
        self._loop = asyncio.get_running_loop()
        self._replies: deque[asyncio.Future[ChangeReply]] = deque()
        self._sender = ThreadPoolExecutor(1, "control-send")
        threading.Thread(target=self._receive_messages, name="control", daemon=True).start()

    async def submit_request(self, kind: RequestKind, chunks: Iterable[bytes]) -> ChangeReply:
        """Pass a body to the supervisor unparsed and in chunks, since it can be megabytes long."""
        reply: asyncio.Future[ChangeReply] = self._loop.create_future()
        self._sender.submit(self._send_request, kind, chunks, reply)
        return await asyncio.shield(reply)

    def _send_request(
        self, kind: RequestKind, chunks: Iterable[bytes], reply: asyncio.Future[ChangeReply]
    ) -> None:
        self._replies.append(reply)
        try:
            with os.fdopen(create_memory_file("polefuse-request"), "wb") as file:
                file.writelines(chunks)
                file.seek(0)
                socket.send_fds(self._connection, [kind.value.encode()], [file.fileno()])
        except OSError as error:
            self._replies.pop()
            failure = ChangeReply(HTTPStatus.SERVICE_UNAVAILABLE, f"request not passed on: {error}")
            self._loop.call_soon_threadsafe(reply.set_result, failure)

    def _receive_messages(self) -> None:
        try:
            while descriptors := socket.recv_fds(self._connection, 1, _MAX_DESCRIPTOR_COUNT)[1]:
                message = pickle.loads(SharedDocument(descriptors[0]).content)
                if isinstance(message, WorkerConfiguration):
                    first, second = map(SharedDocument, descriptors[1:])
                    message = message._replace(documents=(first, second))
                self._loop.call_soon_threadsafe(self._handle_message, message)
        finally:
            os._exit(1)

    def _handle_message(self, message: ChangeReply | WorkerConfiguration) -> None:
        if isinstance(message, ChangeReply):
            self._replies.popleft().set_result(message)
        else:
            self._apply_configuration(message)
