"""Mutual-TLS connections between the workers that share a sector.

Each pair of workers has one connection for frame traffic and one for bulk history, both opened
by the node with the lower ID. The first exchanges the keys of a datagram channel, and then carries
only what that channel refuses. Delivery is best effort: a message is dropped while its connection
is down or its queue is full, and the replication protocol retransmits what it still needs.
"""

import asyncio
import contextlib
import itertools
import operator
import secrets
import socket
import struct
import time
from collections.abc import Callable, Set
from functools import partial
from typing import Final, NamedTuple, cast

from polefuse.config.certificates import format_peer_name
from polefuse.config.site import Node, Replica
from polefuse.constants import FRAME_PERIOD_NS, PEER_PROTOCOL_VERSION
from polefuse.errors import InputError
from polefuse.logs import abort_worker, log_info, log_warning
from polefuse.name_resolution import resolve_host
from polefuse.replication.messages import is_heartbeat
from polefuse.server.network.peer_listener import PeerListener
from polefuse.server.network.peer_processes import PeerProcesses, Verdict
from polefuse.server.network.peer_socket import PeerSocket
from polefuse.server.network.tls import TlsContexts
from polefuse.server.runtime.environment import NodeEnvironment
from polefuse.server.transport.blocks import BLOCK_HEADER
from polefuse.server.transport.channel import Burst, Channel, ChannelOffer, SectorMessage
from polefuse.server.transport.endpoint import Endpoint

# A _Greeting: the connecting side's first bytes, and those of the answer.
_GREETING: Final = struct.Struct("<HHH?QQQ?")
# Payload size, sector ID. An empty payload is a heartbeat.
_HEADER: Final = struct.Struct("<II")
_HEARTBEAT: Final = _HEADER.pack(0, 0)
# The sender's UDP port and its ChannelOffer: the first message in each direction of a frame link.
_OFFER: Final = struct.Struct("<HQ16sII")
_OFFER_SECTOR: Final = 2**32 - 1
_MAX_PAYLOAD_BYTES: Final = 64 << 20
_MAX_QUEUED_BYTES: Final = 1 << 20
_RECEIVE_BUFFER_BYTES: Final = 256 << 10
# For frame traffic; Linux always permits it. BBR, a common default, sends only four packets per
# round trip for 200 ms every 10 s.
_CONGESTION_CONTROL: Final = b"reno"
# Firewalls must not forget a connection that is idle beside its channel.
_KEEPALIVE_INTERVAL_S: Final = 20

# The interval grows by the factor with each failure, since attempts cost a survivor CPU time.
_MIN_RECONNECT_INTERVAL_S: Final = 0.1
_MAX_RECONNECT_INTERVAL_S: Final = 0.25
_RECONNECT_FACTOR: Final = 1.05
_CONNECT_TIMEOUT_S: Final = 1.0
# Intervals between calls of check_liveness, so that a pause of this process counts as one.
# Replicas write to each other more often than this, so only a link without them needs heartbeats.
_MAX_IDLE_INTERVALS: Final = 3
# TCP's retransmission back-off would keep a connection idle long after a partition has healed.
_MAX_SILENT_INTERVALS: Final = 6
_BULK_INTERVAL_FACTOR: Final = 3
_BUSY_UTILIZATION: Final = 0.5  # of the worker; see Endpoint
_get_block_header: Final = operator.itemgetter(slice(BLOCK_HEADER.size))

# Called with the node ID and worker of each sender, and with its messages.
MessageHandler = Callable[[list[tuple[tuple[int, int], list[SectorMessage]]]], None]


class _LinkKey(NamedTuple):
    node: int
    worker: int
    is_bulk: bool


class _Greeting(NamedTuple):
    version: int  # of the peer protocol
    node: int
    worker: int
    is_bulk: bool
    generation: int
    process_id: int
    replaced_id: int  # A receiver with this process ID must restart.
    is_refusal: bool  # The sender is connected to another process with the receiver's identity.


class ReplacedProcessError(Exception):
    """A peer has admitted a later process of this node, which may have voted in its place."""


class _Connection(asyncio.BufferedProtocol):
    """Frames the messages of one TLS connection. key is None until the peer is admitted."""

    def __init__(self, links: "PeerLinks", dialed_key: _LinkKey | None) -> None:
        self.key: _LinkKey | None = None
        self.dialed_key = dialed_key
        self.process_id = 0  # of the peer
        self.closed = asyncio.Event()
        self.is_congested = False
        self.local_offer: ChannelOffer | None = None  # until the peer's has arrived
        self._channel_sequences = 0, 0
        self._links = links
        self._unparsed = bytearray()
        self._unsent: list[bytes] = []
        self._idle_intervals = self._silent_intervals = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.write_stream: Callable[[bytes], None] = self._write_transport
        self.transport.set_write_buffer_limits(_MAX_QUEUED_BYTES)
        if self.dialed_key is not None:
            self._send_greeting(self.dialed_key)
        self._links.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._links.remove_connection(self)
        self.closed.set()
        # uvloop keeps get_buffer, so this reference would form a cycle around 600 KiB of buffers.
        del self.transport, self.write_stream

    def pause_writing(self) -> None:
        self.is_congested = True

    def resume_writing(self) -> None:
        self.is_congested = False

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._links.receive_buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._silent_intervals = 0
        data = self._links.receive_buffer[:nbytes]
        buffer: memoryview | bytearray = data
        if self._unparsed or self.key is None:
            self._unparsed += data
            buffer = self._unparsed
            has_greeting = self.key is None and len(buffer) >= _GREETING.size
            if has_greeting and not self.transport.is_closing():
                self._accept_greeting()
            if self.key is None:
                return
        messages: list[SectorMessage] = []
        start = 0
        while len(buffer) - start >= _HEADER.size:
            payload_size, sector = _HEADER.unpack_from(buffer, start)
            end = start + _HEADER.size + payload_size
            if len(buffer) < end:
                if payload_size > _MAX_PAYLOAD_BYTES:
                    self.transport.abort()
                break
            if sector == _OFFER_SECTOR and payload_size == _OFFER.size:
                self._deliver_messages(self.key, messages)  # The initial ones precede the channel.
                messages = []
                port, *offer = _OFFER.unpack_from(buffer, end - payload_size)
                self._links.open_channel(self, port, ChannelOffer(*offer))
            elif payload_size:
                messages.append((sector, bytes(buffer[end - payload_size : end])))
            start = end
        if buffer is not data:
            del self._unparsed[:start]
        elif start < len(data):
            self._unparsed += data[start:]
        self._deliver_messages(self.key, messages)

    def _deliver_messages(self, key: _LinkKey, messages: list[SectorMessage]) -> None:
        if messages:
            self._links.handle_messages([((key.node, key.worker), messages)])

    def _accept_greeting(self) -> None:
        greeting = _Greeting(*_GREETING.unpack_from(self._unparsed))
        version, node, worker, is_bulk, generation = greeting[:5]
        key = _LinkKey(node, worker, is_bulk)
        names = self.transport.get_extra_info("peercert").get("subjectAltName", ())
        if (
            version != PEER_PROTOCOL_VERSION
            or generation != self._links.generation
            or ("DNS", format_peer_name(node)) not in names
            or self.dialed_key not in (None, key)
        ):
            log_warning(
                "peer_rejected",
                peer=node,
                version=version,
                expected_version=PEER_PROTOCOL_VERSION,
                generation=f"{generation:016x}",
                expected_generation=f"{self._links.generation:016x}",
                certificate_names=names,
            )
            self.transport.abort()
            return
        del self._unparsed[: _GREETING.size]
        address = self.transport.get_extra_info("peername") or ("",)
        verdict = self._links.judge_greeting(greeting, address[0].removeprefix("::ffff:"))
        if self.dialed_key is None and verdict is not Verdict.DEFERRED:
            self._send_greeting(key, is_refusal=verdict is Verdict.DUPLICATE)
        if verdict is Verdict.ADMITTED:
            self.key, self.process_id = key, greeting.process_id
            self._links.add_connection(self)
        else:
            self.transport.close()

    def _send_greeting(self, key: _LinkKey, is_refusal: bool = False) -> None:
        local, processes = self._links.local, self._links.processes
        greeting = _Greeting(
            PEER_PROTOCOL_VERSION,
            local.node,
            local.worker,
            key.is_bulk,
            self._links.generation,
            processes.process_id,
            processes.get_replaced_id((key.node, key.worker)),
            is_refusal,
        )
        self.transport.write(_GREETING.pack(*greeting))

    def queue_message(self, sector: int, payload: bytes) -> None:
        """Append a message to the next flush_messages."""
        self._unsent += (_HEADER.pack(len(payload), sector), payload)

    def flush_messages(self) -> None:
        """Send the queued messages with one write."""
        self.write_stream(b"".join(self._unsent))
        self._unsent.clear()
        self._idle_intervals = 0

    def _write_transport(self, data: bytes) -> None:
        if not (self.closed.is_set() or self.transport.is_closing()):
            self.transport.write(data)

    def observe_channel(self, channel: Channel) -> None:
        """Count the traffic of channel since the previous call as that of this connection."""
        sent_sequence, received_sequence = self._channel_sequences
        self._channel_sequences = channel.sent_sequence, channel.received_sequence
        if channel.received_sequence != received_sequence:
            self._silent_intervals = 0
            if channel.is_confirmed and channel.sent_sequence != sent_sequence:
                self._idle_intervals = 0

    def check_liveness(self) -> None:
        """Abort the connection if the peer is silent, and send a heartbeat if it is idle."""
        self._silent_intervals += 1
        self._idle_intervals += 1
        if self._silent_intervals > _MAX_SILENT_INTERVALS:
            self.transport.abort()
        elif self.key and self._idle_intervals > _MAX_IDLE_INTERVALS and not self.is_congested:
            self._unsent.append(_HEARTBEAT)
            self.flush_messages()
            self._idle_intervals = 1  # this interval has only begun


class PeerLinks:
    """All peer connections of the worker local. handle_messages must call flush_messages.

    Only the workers with the same generation, a result of identify_branch, are accepted.
    """

    def __init__(
        self,
        local: Replica,
        tls: TlsContexts,
        handle_messages: MessageHandler,
        environment: NodeEnvironment,
        generation: int = 0,
    ) -> None:
        self.local = local
        self.generation = generation
        self.processes = PeerProcesses()
        self.handle_replacement: Callable[[ReplacedProcessError], None] = abort_worker
        self.handle_messages = handle_messages
        # Returns the messages for a peer that precede all others on a new link.
        self.build_initial_messages: Callable[[Replica], list[SectorMessage]] = lambda _: []
        # Without it, each read would allocate 256 KiB, which fragments the heap.
        self.receive_buffer = memoryview(bytearray(_RECEIVE_BUFFER_BYTES))
        self.sent_bytes = 0
        self.dropped_message_count = 0
        self._tls, self._environment = tls, environment
        self._endpoint = Endpoint[tuple[int, int]]()  # by node ID and worker, like the next two
        self._burst_senders: dict[tuple[int, int], Callable[[Burst], None]] = {}
        self._expected_peers: set[tuple[int, int]] = set()
        self._connections: set[_Connection] = set()
        self._connections_by_key: dict[tuple[int, int, bool], _Connection] = {}
        self._unflushed: set[_Connection] = set()
        self._deferred: dict[Replica, list[SectorMessage]] = {}
        self._deferral_end_ns = 0
        self._connectors: dict[tuple[Node, int, bool], asyncio.Task[None]] = {}
        self._peer_connected = asyncio.Event()
        self._hosts: dict[int, str] = {}  # by node ID, like the next one
        self._lookups: dict[int, asyncio.Task[None]] = {}
        self._interval_count = 0
        self._listen_host = ""

    @property
    def loss_count(self) -> int:
        """The number of blocks from peers that lost packets."""
        return self._endpoint.loss_count

    @property
    def is_peer_missing(self) -> bool:
        """Whether an expected peer had no confirmed channel at the latest check_liveness."""
        return self._endpoint.is_peer_missing

    async def start_server(
        self,
        listener: socket.socket,
        datagram_port: int = 0,
        pass_history: Callable[[socket.socket], None] = lambda _: None,
    ) -> asyncio.AbstractServer:
        """Accept the connections of nodes with lower IDs on listener. Call it before any await."""
        host = self._listen_host = listener.getsockname()[0]
        try:
            self.peer_socket = PeerSocket(host, datagram_port, self._receive_buffers)
        except InputError as error:
            log_warning("peer_port_unavailable", error=error)
            self.peer_socket = PeerSocket(host, 0, self._receive_buffers)
        router = PeerListener(lambda: _Connection(self, None), self._tls.peer_server, pass_history)
        return await asyncio.get_running_loop().create_server(lambda: router, sock=listener)

    def set_peers(self, peers: Set[tuple[Node, int]]) -> None:
        """Keep connections to peers, given as node and worker, and close those to other workers."""
        self._expected_peers = {
            (node.id, worker) for node, worker in peers if node.id != self.local.node
        }
        self._hosts = {node.id: node.host for node, _ in peers}
        expected = {
            (node, worker, is_bulk)
            for node, worker in peers
            for is_bulk in (False, True)
            if node.id > self.local.node
        }
        for target in self._connectors.keys() - expected:
            self._connectors.pop(target).cancel()
        for target in expected - self._connectors.keys():
            self._connectors[target] = asyncio.create_task(self._maintain_connection(*target))

    def is_connected(self, peer: Replica) -> bool:
        """Return whether frame traffic to peer has a connection."""
        return (peer.node, peer.worker, False) in self._connections_by_key

    def list_stream_only_nodes(self) -> list[int]:
        """Return the connected nodes that answer no datagram."""
        channels = self._endpoint.channels.items()
        return sorted({node for (node, _), channel in channels if channel.is_blocked})

    def queue_message(
        self, peer: Replica, sector: int, payload: bytes, is_bulk: bool, is_periodic: bool = False
    ) -> None:
        """Append a message to the next flush_messages, or drop it if peer cannot take it.

        One that is_periodic waits for the next other message to peer, whose block and wake-up it
        then shares, or else for the first flush_messages after a frame period.
        """
        if is_periodic and not is_bulk:
            if not self._deferred:
                self._deferral_end_ns = time.monotonic_ns() + FRAME_PERIOD_NS
            self._deferred.setdefault(peer, []).append((sector, payload))
            return
        if self._deferred and not is_bulk:
            self._queue_deferred(peer)
        self._route_message(peer, sector, payload, is_bulk, is_heartbeat(payload))

    def _queue_deferred(self, peer: Replica) -> None:
        for sector, payload in self._deferred.pop(peer, ()):
            self._route_message(peer, sector, payload, is_bulk=False, is_periodic=True)

    def _route_message(
        self, peer: Replica, sector: int, payload: bytes, is_bulk: bool, is_periodic: bool
    ) -> None:
        if not is_bulk and self._endpoint.queue_message(
            (peer.node, peer.worker), sector, payload, is_periodic
        ):
            self.sent_bytes += len(payload)
            return
        connection = self._connections_by_key.get((peer.node, peer.worker, is_bulk))
        if connection is None or connection.is_congested:
            self.dropped_message_count += 1
            return
        connection.queue_message(sector, payload)
        self._unflushed.add(connection)
        self.sent_bytes += len(payload)

    def flush_messages(self) -> int:
        """Send what is queued or due, and return the monotonic time of the next required call."""
        now_ns = time.monotonic_ns()
        while self._deferred and now_ns >= self._deferral_end_ns:
            self._queue_deferred(next(iter(self._deferred)))
        for peer, burst in self._endpoint.take_bursts(now_ns):
            self._burst_senders[peer](burst)
        while self._unflushed:
            self._unflushed.pop().flush_messages()
        return self._endpoint.deadline_ns

    def check_liveness(self, utilization: float = 0.0) -> None:
        """Send heartbeats and abort silent connections. Call four times a second."""
        self._endpoint.is_busy = utilization > _BUSY_UTILIZATION
        confirmed_peers = set()
        for peer, channel in self._endpoint.channels.items():
            self._connections_by_key[*peer, False].observe_channel(channel)
            if channel.is_confirmed:
                confirmed_peers.add(peer)
        self._endpoint.is_peer_missing = not confirmed_peers >= self._expected_peers
        self._interval_count += 1
        self.processes.advance_interval()
        includes_bulk = self._interval_count % _BULK_INTERVAL_FACTOR == 0
        for connection in list(self._connections):
            key = connection.key or connection.dialed_key
            if includes_bulk or (key is not None and not key.is_bulk):
                connection.check_liveness()

    def judge_greeting(self, greeting: _Greeting, address: str) -> Verdict:
        """Apply greeting, which has come from address, and judge its sender."""
        node, worker, processes = greeting.node, greeting.worker, self.processes
        if greeting.replaced_id == processes.process_id and not greeting.is_refusal:
            message = f"the node with ID {node} has admitted a later process of this node"
            self.handle_replacement(ReplacedProcessError(message))
            return Verdict.DEFERRED
        if not processes.may_connect(node):
            return Verdict.DEFERRED
        if greeting.is_refusal:
            processes.record_refusal(node)
            self._abort_connections(lambda key, _: key.node != node)
            return Verdict.DEFERRED
        is_connected = self.is_connected(Replica(node, worker))
        verdict = processes.judge_process(
            (node, worker), greeting.process_id, address, is_connected
        )
        if verdict is Verdict.ADMITTED:
            processes.clear_refusal()
            self._abort_connections(
                lambda key, process_id: (
                    key[:2] == (node, worker) and process_id != greeting.process_id
                )
            )
        elif node in self._hosts and node not in self._lookups:
            self._lookups[node] = asyncio.create_task(self._resolve_node(node))
        return verdict

    def _abort_connections(self, is_selected: Callable[[_LinkKey, int], bool]) -> None:
        """Abort the links for whose key and process ID is_selected is true."""
        for key, connection in list(self._connections_by_key.items()):
            if is_selected(_LinkKey(*key), connection.process_id):
                connection.transport.abort()
                self.remove_connection(connection)

    async def _resolve_node(self, node: int) -> None:
        with contextlib.suppress(OSError, KeyError):
            self.processes.configured_addresses[node] = await resolve_host(self._hosts[node])
        del self._lookups[node]

    def add_connection(self, connection: _Connection) -> None:
        """Track connection and, once its peer is known, replace the previous one to that peer."""
        self._connections.add(connection)
        if (key := connection.key) is None:
            return
        if (previous := self._connections_by_key.get(key)) is not None:
            previous.transport.abort()
        self._connections_by_key[key] = connection
        connection.write_stream = self._environment.wrap_stream(key.node, connection.write_stream)
        if not key.is_bulk:
            self._endpoint.close_channel((key.node, key.worker))
            for sector, payload in self.build_initial_messages(Replica(key.node, key.worker)):
                connection.queue_message(sector, payload)
            self._send_offer(connection)
            tcp_socket = connection.transport.get_extra_info("socket")
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, _CONGESTION_CONTROL)
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_INTERVAL_S)
            self._peer_connected.set()
            self._peer_connected.clear()

    def _send_offer(self, connection: _Connection) -> None:
        max_bytes = self.peer_socket.max_block_bytes
        # The TLS handshake has crossed the path in segments of this size, unless it was shorter.
        tcp_socket = connection.transport.get_extra_info("socket")
        segment_bytes = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        packet_bytes = min(segment_bytes, self._environment.max_packet_bytes)
        offer = ChannelOffer(secrets.randbits(64), secrets.token_bytes(16), max_bytes, packet_bytes)
        connection.local_offer = offer
        connection.queue_message(_OFFER_SECTOR, _OFFER.pack(self.peer_socket.port, *offer))
        connection.flush_messages()

    def open_channel(self, connection: _Connection, port: int, offer: ChannelOffer) -> None:
        """Open the channel that the peer of connection offers on its UDP port."""
        key, local_offer, connection.local_offer = connection.key, connection.local_offer, None
        stream_address = connection.transport.get_extra_info("peername")
        if (
            key
            and local_offer
            and stream_address
            and self._connections_by_key.get(key) is connection
        ):
            peer, address = (
                (key.node, key.worker),
                self.peer_socket.build_address(stream_address, port),
            )
            send_burst = partial(self.peer_socket.send_burst, address)
            self._burst_senders[peer] = self._environment.wrap_datagrams(key.node, send_burst)
            self._endpoint.open_channel(peer, local_offer, offer)
            self.handle_messages([])
            log_info("peer_connected", peer=key.node, peer_worker=key.worker)

    def _receive_buffers(self, buffers: list[bytes]) -> None:
        now_ns, received = time.monotonic_ns(), []
        if len(buffers) > 1:  # Without offload, each packet of a block arrives in its own buffer.
            buffers = [b"".join(item) for _, item in itertools.groupby(buffers, _get_block_header)]
        for packets in buffers:
            received += self._endpoint.receive_packets(now_ns, packets)
        self.handle_messages(received)

    def remove_connection(self, connection: _Connection) -> None:
        """Stop tracking a closed connection."""
        self._connections.discard(connection)
        self._unflushed.discard(connection)
        if (key := connection.key) is not None and self._connections_by_key.get(key) is connection:
            del self._connections_by_key[key]
            if not key.is_bulk:
                self._endpoint.close_channel((key.node, key.worker))
                log_warning("peer_disconnected", peer=key.node, peer_worker=key.worker)

    async def _open_connection(
        self, node: Node, worker: int, is_bulk: bool
    ) -> tuple[asyncio.Transport, _Connection]:
        """Try each address of node in turn, and raise the error of the last."""
        for address in await resolve_host(node.host):
            # The peer sends its datagrams to the connection's source, so that must be listened on.
            host = self._listen_host
            is_bound = host not in ("", "::", "0.0.0.0") and (":" in host) == (":" in address)
            try:
                async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                    return await asyncio.get_running_loop().create_connection(
                        lambda: _Connection(self, _LinkKey(node.id, worker, is_bulk)),
                        address,
                        node.get_peer_port(worker),
                        local_addr=(host, 0) if is_bound else None,
                        ssl=self._tls.peer_client,
                        server_hostname=format_peer_name(node.id),
                    )
            except OSError as error:
                failure = error
        raise failure

    async def _maintain_connection(self, node: Node, worker: int, is_bulk: bool) -> None:
        previous_failure, interval_s = "", _MIN_RECONNECT_INTERVAL_S
        while True:
            while is_bulk and not self.is_connected(Replica(node.id, worker)):
                await self._peer_connected.wait()
            while not self.processes.may_connect(node.id):
                await asyncio.sleep(_MIN_RECONNECT_INTERVAL_S)
            try:
                transport, connection = await self._open_connection(node, worker, is_bulk)
            except Exception as error:  # such as OverflowError for a port above 65535
                if repr(error) != previous_failure and not is_bulk:
                    log_warning("peer_unreachable", peer=node.id, error=repr(error))
                previous_failure = repr(error)
                interval_s = min(interval_s * _RECONNECT_FACTOR, _MAX_RECONNECT_INTERVAL_S)
            else:
                previous_failure, interval_s = "", _MIN_RECONNECT_INTERVAL_S
                try:
                    await connection.closed.wait()
                finally:
                    transport.abort()
            await asyncio.sleep(
                _MAX_RECONNECT_INTERVAL_S if self.processes.is_refused else interval_s
            )
