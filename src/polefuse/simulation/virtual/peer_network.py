"""The network between replicas in virtual time: the production transport, and a model of TCP."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from random import Random
from typing import Final

from polefuse.constants import MILLISECOND_NS, REPLICA_COUNT
from polefuse.replication.interface import Instant, PeerMessage
from polefuse.replication.messages import is_heartbeat
from polefuse.server.transport.blocks import MAX_BLOCK_BYTES
from polefuse.server.transport.channel import ChannelOffer
from polefuse.server.transport.endpoint import Endpoint
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.links import LinkState, compute_link_state
from polefuse.simulation.scheduler import NEVER_NS, Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.replica_process import ReplicaProcess

# The servers' own network: a round trip of 3 ms on average, at 1 Gbit/s.
_MIN_ONE_WAY_NS: Final = 1_200_000
MAX_ONE_WAY_NS: Final = 1_800_000
_BYTE_NS: Final = 8
# A started process has no peer connections for this long.
_CONNECT_NS: Final = 100 * MILLISECOND_NS


class _Host:
    """A process with its end of the transport, which runs on the scheduler's clock."""

    def __init__(self, process: ReplicaProcess) -> None:
        self.process = process
        self.endpoint = Endpoint[int]()  # by node
        self.timer_ns = NEVER_NS


class PeerNetwork:
    """Connects processes, which like faults is a live view by node."""

    def __init__(
        self,
        context: SectorContext,
        scheduler: Scheduler,
        random: Random,
        processes: Mapping[int, ReplicaProcess],
        faults: Mapping[int, NodeFaults],
    ) -> None:
        self._context, self._scheduler, self._random = context, scheduler, random
        self._processes, self._faults = processes, faults
        self._hosts: dict[int, _Host] = {}  # by node
        # By source, destination and is_bulk, which is None for datagrams.
        self._idle_ns: dict[tuple[int, int, bool | None], int] = defaultdict(int)

    def send_messages(self, source: ReplicaProcess, messages: Iterable[PeerMessage]) -> None:
        """Send messages, and whatever else the transport of source has due."""
        self._update_hosts()
        if (host := self._hosts.get(source.node)) is None:
            return
        endpoint, now_ns = host.endpoint, self._scheduler.now_ns
        for node, payload, is_bulk in messages:
            if is_bulk or not endpoint.queue_message(node, 0, payload, is_heartbeat(payload)):
                self._write_stream(source, node, payload, is_bulk)
        peer_count = sum(channel.is_confirmed for channel in endpoint.channels.values())
        endpoint.is_peer_missing = peer_count < REPLICA_COUNT - 1
        for node, burst in endpoint.take_bursts(now_ns):
            link = self._find_link(source, node)
            if link and (packets := link.drop_packets(self._random, burst)):
                arrival_ns = self._queue_bytes((source.node, node, None), link, len(packets))
                self._scheduler.call_at(
                    arrival_ns, self._deliver_packets, self._hosts[node], packets
                )
        if endpoint.deadline_ns < host.timer_ns:
            host.timer_ns = endpoint.deadline_ns
            self._scheduler.call_at(host.timer_ns, self._fire_timer, host, host.timer_ns)

    def _update_hosts(self) -> None:
        """Close the channels of ended processes, and open those of started ones."""
        for node, host in list(self._hosts.items()):
            if self._processes.get(node) is not host.process:
                del self._hosts[node]
                for peer in self._hosts.values():
                    peer.endpoint.close_channel(node)
        for node, process in self._processes.items():
            if node not in self._hosts and self._scheduler.now_ns >= process.start_ns + _CONNECT_NS:
                host = _Host(process)
                for peer_node, peer in self._hosts.items():
                    offer, peer_offer = self._draw_offer(), self._draw_offer()
                    host.endpoint.open_channel(peer_node, offer, peer_offer)
                    peer.endpoint.open_channel(node, peer_offer, offer)
                self._hosts[node] = host

    def _draw_offer(self) -> ChannelOffer:
        random = self._random
        return ChannelOffer(random.getrandbits(64), random.randbytes(16), MAX_BLOCK_BYTES)

    def _find_link(self, source: ReplicaProcess, node: int) -> LinkState | None:
        """Return the link to node with its whole one-way delay, or None if it carries nothing."""
        if node not in self._hosts or source.faults.drops_to_peers:
            return None
        scenario, offset_ns = (
            self._context.scenario,
            self._scheduler.now_ns - self._context.start_ns,
        )
        link = compute_link_state(scenario, source.node, node, offset_ns, self._faults)
        delay_ns = link.delay_ns + self._random.randrange(_MIN_ONE_WAY_NS, MAX_ONE_WAY_NS)
        return LinkState(delay_ns, link.loss)

    def _queue_bytes(self, flow: tuple[int, int, bool | None], link: LinkState, count: int) -> int:
        """Return when count bytes have arrived. Each flow keeps its order."""
        first_byte_ns = max(self._scheduler.now_ns + link.delay_ns, self._idle_ns[flow])
        self._idle_ns[flow] = first_byte_ns + count * _BYTE_NS
        return self._idle_ns[flow]

    def _write_stream(
        self, source: ReplicaProcess, node: int, payload: bytes, is_bulk: bool
    ) -> None:
        if (link := self._find_link(source, node)) is None:
            return
        recovery_ns = link.draw_recovery_ns(self._random, len(payload), 2 * link.delay_ns)
        if recovery_ns is not None:
            link = link._replace(delay_ns=link.delay_ns + recovery_ns)
            arrival_ns = self._queue_bytes((source.node, node, is_bulk), link, len(payload))
            receive_message = self._hosts[node].process.receive_message
            self._scheduler.call_at(arrival_ns, receive_message, source.node, payload)

    def _fire_timer(self, host: _Host, timer_ns: int) -> None:
        if timer_ns == host.timer_ns:
            host.timer_ns = NEVER_NS
            host.process.submit_input(lambda _: None)  # Every input ends in send_messages.

    def _deliver_packets(self, host: _Host, packets: bytes) -> None:
        if not host.process.faults.drops_from_peers:
            host.process.submit_input(self._receive_packets, host, packets)

    def _receive_packets(self, now: Instant, host: _Host, packets: bytes) -> None:
        for node, messages in host.endpoint.receive_packets(self._scheduler.now_ns, packets):
            for _, payload in messages:
                host.process.replica.receive_message(now, node, payload)
