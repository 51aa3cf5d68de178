"""The jobs of a history process. Each states all that it needs, and depends on no earlier one.

The process writes only staged files, which nothing reads before the worker has installed them.
It is therefore harmless if it outlives its worker or a replica.
"""

import contextlib
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final, NamedTuple

from polefuse.config.site import Node
from polefuse.constants import PEER_PROTOCOL_VERSION
from polefuse.server.history.connection import (
    BatchRequest,
    HistoryConnection,
    accept_connection,
    open_connection,
)
from polefuse.server.history.pacer import Pacer
from polefuse.server.network.credentials import Credentials
from polefuse.server.network.tls import TlsContexts
from polefuse.server.runtime.environment import NodeEnvironment
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.replica_directory import ReplicaDirectory, ReplicaLocation
from polefuse.storage.requests import FetchSegment, ScrubHistory, StorageCompletion
from polefuse.storage.segment_staging import read_batch, stage_segment
from polefuse.storage.values import NO_HISTORY, HistoryEntry

# Scrubbing a byte takes this share of the CPU time of sending it.
_SCRUB_COST: Final = 0.25
# Each fetch has one batch in flight, so several are needed to overlap round trips with writes.
_MAX_CONCURRENT_FETCHES: Final = 3
# A pause of this share of each write's duration leaves a slow disk idle 30% of the time.
_WRITE_PAUSE_FACTOR: Final = 0.3 / 0.7
# A source pauses for this multiple of the queueing delay, so all copies on a link yield to frames.
_QUEUE_PAUSE_FACTOR: Final = 16
_TOLERATED_QUEUEING_S: Final = 0.010
_MAX_PAUSE_S: Final = 2.0


class ReplicaFiles(NamedTuple):
    """The directory of a running replica, and what the headers of its files must state."""

    path: Path
    location: ReplicaLocation
    history_id: int


class RequestJob(NamedTuple):
    """Execute a replica's request. addresses holds the peer port of each other replica's node."""

    request: FetchSegment | ScrubHistory
    replica: ReplicaFiles
    addresses: dict[int, tuple[str, int]]
    credentials: Credentials


class ServeJob(NamedTuple):
    """Send one segment of one of replicas, which is by sector ID, to one of node_ids."""

    replicas: dict[int, ReplicaFiles]
    node_ids: set[int]
    credentials: Credentials


class JobExecutor:
    """Runs jobs, each in the thread of its caller. Failures raise OSError."""

    def __init__(self, node: Node, environment: NodeEnvironment, pacer: Pacer) -> None:
        self._node = node
        self._environment = environment
        self._pacer = pacer
        self._fetch_semaphore = threading.Semaphore(_MAX_CONCURRENT_FETCHES)
        self._write_lock = threading.Lock()  # A vote waits behind one batch per worker at most.
        # The most that one fetch has received, by replica directory and first frame of the segment.
        self._fetched_bytes: dict[Path, dict[int, int]] = {}

    def execute_request(
        self, job: RequestJob, is_cancelled: Callable[[], bool]
    ) -> StorageCompletion:
        """Return the completion of job.request."""
        request, files = job.request, self._open_files(job.replica)
        if isinstance(request, FetchSegment):
            with self._fetch_semaphore, self._write_lock:
                return self._fetch_segment(job, request, files, is_cancelled)
        start_s = time.monotonic()
        intact_stop, byte_count = files.verify_frames(request.start, request.stop)
        self._pacer.wait_after_batch(start_s, _SCRUB_COST * byte_count)
        return StorageCompletion(request, intact_stop=intact_stop)

    def serve_segment(self, job: ServeJob, stream: socket.socket) -> None:
        """Answer the requests on stream. A further segment needs a new job, with current keys."""
        connection = accept_connection(stream, TlsContexts(self._node, job.credentials).peer_server)
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            node = connection.identify_peer(job.node_ids)
            first = request = connection.receive_message(BatchRequest)
            files = self._open_files(_select_replica(job, first))
            segment_stop = (first.start // SEGMENT_FRAMES + 1) * SEGMENT_FRAMES
            while first.start <= request.start < min(request.stop, segment_stop):
                self._check_link(node)
                start_s = time.monotonic()
                size = connection.send_message(read_batch(files, request.start, request.stop))
                self._pacer.wait_after_batch(start_s, size)
                request = connection.receive_message(BatchRequest)
                excess_s = max(connection.measure_queueing_delay_s() - _TOLERATED_QUEUEING_S, 0)
                time.sleep(min(_QUEUE_PAUSE_FACTOR * excess_s, _MAX_PAUSE_S))

    def _fetch_segment(
        self,
        job: RequestJob,
        request: FetchSegment,
        files: HistoryFiles,
        is_cancelled: Callable[[], bool],
    ) -> StorageCompletion:
        tls = TlsContexts(self._node, job.credentials).peer_client
        subject = PEER_PROTOCOL_VERSION, job.replica.location.sector, job.replica.history_id
        connections: dict[int, HistoryConnection] = {}
        write_start_s = time.monotonic()
        count_received_bytes = self._build_progress_counter(job.replica.path, request)

        def request_batch(node: int, frame: int) -> list[HistoryEntry]:
            self._check_link(node)
            if node not in job.addresses or is_cancelled():
                raise OSError("the node has left the site, or this replica has stopped")
            if node not in connections:
                connections[node] = open_connection(node, job.addresses[node], tls)
                connections[node].count_received_bytes = count_received_bytes
                stack.callback(connections[node].close)
            start_s = time.monotonic()
            connection = connections.pop(node)  # After a failure, it is not used again.
            connection.send_message(BatchRequest(*subject, frame, request.stop))
            entries = connection.receive_message(list[HistoryEntry])
            connections[node] = connection
            self._pacer.wait_after_batch(start_s, sum(len(entry.outcome) for entry in entries))
            return entries

        def fetch_batch(node: int, frame: int) -> list[HistoryEntry]:
            """Let other fetches write during the request."""
            nonlocal write_start_s
            time.sleep(min(_WRITE_PAUSE_FACTOR * (time.monotonic() - write_start_s), _MAX_PAUSE_S))
            self._write_lock.release()
            try:
                return request_batch(node, frame)
            finally:
                self._write_lock.acquire()
                write_start_s = time.monotonic()

        def throttle_read(byte_count: int) -> None:
            self._pacer.wait_after_batch(time.monotonic(), byte_count)

        with contextlib.ExitStack() as stack:
            return stage_segment(files, request, fetch_batch, throttle_read)

    def _build_progress_counter(self, path: Path, request: FetchSegment) -> Callable[[int], None]:
        """Return a function that counts the bytes by which request exceeds earlier attempts."""
        if request.is_first:
            self._fetched_bytes.pop(path, None)
        peak_bytes, received_bytes = self._fetched_bytes.setdefault(path, {}), 0

        def count_received_bytes(byte_count: int) -> None:
            nonlocal received_bytes
            received_bytes += byte_count
            if (new_bytes := received_bytes - peak_bytes.get(request.start, 0)) > 0:
                peak_bytes[request.start] = received_bytes
                self._pacer.add_fetched_bytes(new_bytes)

        return count_received_bytes

    def _open_files(self, replica: ReplicaFiles) -> HistoryFiles:
        replica.path.stat()  # open_file_system would create a directory that has been removed.
        file_system = self._environment.open_file_system(replica.path, has_host_record=False)
        directory = ReplicaDirectory(file_system, replica.location)
        directory.history_id = replica.history_id
        directory.load_identity()
        return HistoryFiles(directory)

    def _check_link(self, node: int) -> None:
        environment = self._environment
        if not (environment.can_send_to_peer(node) and environment.can_receive_from_peer(node)):
            raise ConnectionError(f"node {node} is unreachable")


def _select_replica(job: ServeJob, request: BatchRequest) -> ReplicaFiles:
    if request.protocol_version != PEER_PROTOCOL_VERSION:
        raise OSError(f"protocol {request.protocol_version}; expected {PEER_PROTOCOL_VERSION}")
    replica = job.replicas.get(request.sector)
    if replica is None or not request.history_id == replica.history_id != NO_HISTORY:
        raise OSError(f"no replica of sector {request.sector} has history {request.history_id:x}")
    return replica
