"""The radio process: it relays one sector's UDP datagrams through the radio model.

It exchanges them with the nodes on a separate socket per pole, as a carrier NAT does.
"""

import select
import socket
import struct

import msgspec

from polefuse.config.pole_file import ReplicaAddress
from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.real.event_loop import RealTimeLoop, sleep_until_due
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.pole_link import (
    ADDRESS_ROW,
    PoleLink,
    TimedDatagram,
    compute_batch_interval_ns,
)
from polefuse.simulation.real.ports import LOOPBACK_HOST
from polefuse.simulation.real.recorder import RecorderQueue
from polefuse.simulation.recording.datagrams import DatagramLog
from polefuse.simulation.recording.lag import LagRecorder
from polefuse.simulation.sector_context import SectorContext

# A wake-up costs as much as ten datagrams, so deliveries to the nodes are batched this long.
_DELIVERY_INTERVAL_NS = 2 * MILLISECOND_NS
_LOG_INTERVAL_NS = SECOND_NS
_MAX_DATAGRAM_BYTES = 2048
_SO_TIMESTAMP = 29  # Linux; the socket module does not export it
_TIMEVAL = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)


def _open_nat_socket(host: str) -> socket.socket:
    nat_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    nat_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
    nat_socket.setblocking(False)
    nat_socket.bind((host, 0))
    return nat_socket


def _send_datagram(nat_socket: socket.socket, payload: bytes, address: tuple[str, int]) -> None:
    """Send payload, or drop it if the network cannot take it."""
    try:
        nat_socket.sendto(payload, address)
    except OSError:
        return


class _RadioRelay:
    """Logs a datagram when it is sent, with the delivery time that the model gives it."""

    def __init__(
        self, context: SectorContext, loop: RealTimeLoop, link: PoleLink, fault_board: FaultBoard
    ) -> None:
        self._loop = loop
        self._link = link
        self._fault_board = fault_board
        self._clock_offset_ns = context.clock_offset_ns
        self._log = DatagramLog([], [])
        self._radio = SectorRadio(context.scenario, context.layout, context.start_ns)
        self._node_addresses: dict[int, tuple[str, int]] = {}
        self._nodes_by_address: dict[tuple[str, int], int] = {}
        for node in context.site.nodes:
            self._add_node(node.id, node.host, node.get_pole_port(context.sector.id))
        host = LOOPBACK_HOST if all(node.is_loopback for node in context.site.nodes) else ""
        self._nat_sockets = [_open_nat_socket(host) for _ in range(context.layout.pole_count)]
        self._rows_by_descriptor = {
            nat_socket.fileno(): row for row, nat_socket in enumerate(self._nat_sockets)
        }
        self._poller = select.epoll()
        for nat_socket in self._nat_sockets:
            self._poller.register(nat_socket, select.EPOLLIN)

    def _add_node(self, node: int, host: str, port: int) -> None:
        if node not in self._node_addresses:
            address = self._node_addresses[node] = socket.gethostbyname(host), port
            self._nodes_by_address[address] = node

    def take_log(self) -> DatagramLog:
        """Return the datagrams since the previous call."""
        log, self._log = self._log, DatagramLog([], [])
        return log

    def relay_uplink(self) -> None:
        """Schedule the delivery of what the poles have sent."""
        for row, node, sent_ns, payload in self._link.receive_datagrams():
            if row == ADDRESS_ROW:
                replica = msgspec.msgpack.decode(payload, type=ReplicaAddress)
                self._add_node(node, replica.host, replica.port)
                continue
            delivered_ns = self._radio.send_uplink(sent_ns, row, node, len(payload))
            if (
                node not in self._node_addresses
                or self._fault_board.get_faults(node).drops_from_poles
            ):
                delivered_ns = None
            self._log.uplink.append((payload, sent_ns, delivered_ns))
            if delivered_ns:
                source, destination = self._nat_sockets[row], self._node_addresses[node]
                self._loop.call_at(delivered_ns, _send_datagram, source, payload, destination)

    def relay_downlink(self) -> None:
        """Pass on what the nodes have sent, timed from its arrival in the kernel."""
        downlink: list[TimedDatagram] = []
        while ready := self._poller.poll(0, len(self._nat_sockets)):
            for descriptor, _ in ready:
                if datagram := self._receive_downlink(self._rows_by_descriptor[descriptor]):
                    downlink.append(datagram)
        if downlink:
            self._link.send_datagrams(downlink)

    def _receive_downlink(self, row: int) -> TimedDatagram | None:
        try:
            message = self._nat_sockets[row].recvmsg(_MAX_DATAGRAM_BYTES, _ANCILLARY_BYTES)
        except BlockingIOError:
            return None
        payload, ((_, _, timestamp),), _, address = message
        if (node := self._nodes_by_address.get(address)) is None:
            return None
        seconds, microseconds = _TIMEVAL.unpack(timestamp)
        sent_ns = seconds * SECOND_NS + microseconds * 1000 + self._clock_offset_ns
        delivered_ns = self._radio.send_downlink(sent_ns, row, node)
        if self._fault_board.get_faults(node).drops_to_poles:
            delivered_ns = None
        self._log.downlink.append((payload, sent_ns, delivered_ns))
        return (row, node, delivered_ns, payload) if delivered_ns else None


def run_radio_relay(
    context: SectorContext,
    link: PoleLink,
    fault_board: FaultBoard,
    queue: RecorderQueue,
    records: RecordBuffer,
) -> None:
    """Relay datagrams until the run ends."""
    loop = RealTimeLoop(context.read_time_ns)
    relay = _RadioRelay(context, loop, link, fault_board)
    lag = LagRecorder(context, records, "radio")

    def submit_log() -> None:
        log = relay.take_log()
        if context.is_recorded:
            queue.submit_batch(log)
        loop.call_at(loop.now_ns + _LOG_INTERVAL_NS, submit_log)

    submit_log()
    interval_ns, end_ns = compute_batch_interval_ns(context.scenario), context.end_ns
    while loop.now_ns < end_ns:
        poll_due_ns = loop.now_ns + interval_ns
        sleep_until_due(loop, loop.now_ns, _DELIVERY_INTERVAL_NS, interval_ns)
        relay.relay_uplink()
        lag_ns = loop.run_due_callbacks()
        relay.relay_downlink()
        lag.record_lag(loop.now_ns, max(lag_ns, loop.now_ns - poll_due_ns))
    submit_log()
    queue.finish_producer()
    lag.flush()
