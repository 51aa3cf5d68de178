"""Relays one sector's UDP datagrams through the radio model.

It exchanges them with the nodes on a separate socket per pole, as a carrier NAT does.
"""

import select
import socket
import struct

import msgspec
import numpy as np

from polefuse.config.pole_file import ReplicaAddress
from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.radio.datagrams import (
    LOST_NS,
    Datagram,
    Datagrams,
    concatenate_datagrams,
    pack_datagrams,
)
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.radio.slots import DOWNLINK, UPLINK
from polefuse.simulation.real.delivery import SOCKET_ADDRESS_BYTES, pack_address, send_due_datagrams
from polefuse.simulation.real.event_loop import RealTimeLoop, sleep_until_due
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.pole_link import ADDRESS_ROW, PoleLink, compute_batch_interval_ns
from polefuse.simulation.real.ports import LOOPBACK_HOST
from polefuse.simulation.real.recorder import DatagramLog, RecorderQueue
from polefuse.simulation.recording.lag import LagRecorder
from polefuse.simulation.scenario import PartitionNode
from polefuse.simulation.sector_context import SectorContext

# A wake-up costs as much as ten datagrams, so deliveries to the nodes are batched this long.
DELIVERY_INTERVAL_NS = 2 * MILLISECOND_NS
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


class RadioRelay:
    """Logs a datagram when it is sent, with the delivery time that the model gives it.

    Attributes:
        loop: Sends the uplink datagrams that are due. The caller runs it.
    """

    def __init__(
        self, context: SectorContext, fault_board: FaultBoard, queue: RecorderQueue
    ) -> None:
        self.loop = RealTimeLoop(context.read_time_ns)
        self._context, self._fault_board, self._queue = context, fault_board, queue
        self._has_partitions = context.scenario.has_event(PartitionNode)
        self._downlink_log: list[Datagrams] = []
        self._uplink_log: list[Datagrams] = []
        self._radio = SectorRadio(context.scenario, context.layout, context.start_ns)
        self._addresses = np.zeros((0, SOCKET_ADDRESS_BYTES), np.uint8)  # by node ID
        self._nodes_by_address: dict[tuple[str, int], int] = {}
        for node in context.site.nodes:
            self.add_node(node.id, node.host, node.get_pole_port(context.shard.id))
        host = LOOPBACK_HOST if all(node.is_loopback for node in context.site.nodes) else ""
        self._nat_sockets = [_open_nat_socket(host) for _ in range(context.layout.pole_count)]
        self._descriptors = np.array([item.fileno() for item in self._nat_sockets], np.int64)
        self._rows_by_descriptor = {key: row for row, key in enumerate(self._descriptors.tolist())}
        self._poller = select.epoll()
        for nat_socket in self._nat_sockets:
            self._poller.register(nat_socket, select.EPOLLIN)
        self._submit_log()

    def add_node(self, node: int, host: str, port: int) -> None:
        """Route the datagrams of node, unless it already has an address."""
        if (added_count := node + 1 - len(self._addresses)) > 0:
            self._addresses = np.pad(self._addresses, ((0, added_count), (0, 0)))
        if not self._addresses[node].any():
            address = socket.gethostbyname(host)
            self._addresses[node] = pack_address(address, port)
            self._nodes_by_address[address, port] = node

    def send_uplink(self, uplink: Datagrams) -> None:
        """Schedule the delivery of what the poles have sent, which is sorted by sent_ns."""
        self._transmit(UPLINK, uplink)
        self._uplink_log.append(uplink)
        self._deliver_uplink(uplink.sort_by("delivered_ns"))

    def receive_downlink(self) -> Datagrams | None:
        """Return what the nodes have sent, timed from its arrival in the kernel."""
        datagrams: list[Datagram] = []
        while ready := self._poller.poll(0, len(self._nat_sockets)):
            for descriptor, _ in ready:
                if datagram := self._receive_datagram(self._rows_by_descriptor[descriptor]):
                    datagrams.append(datagram)
        if not datagrams:
            return None
        downlink = pack_datagrams(datagrams).sort_by("sent_ns")
        self._transmit(DOWNLINK, downlink)
        self._downlink_log.append(downlink)
        return downlink.select_rows(np.flatnonzero(downlink.table["delivered_ns"] != LOST_NS))

    def finish_log(self) -> None:
        self._submit_log()
        self._queue.finish_producer()

    def _submit_log(self) -> None:
        if self._context.is_recorded:
            log = DatagramLog(*map(concatenate_datagrams, (self._downlink_log, self._uplink_log)))
            self._queue.submit_batch(self._context.sector.id, log)
        self._downlink_log, self._uplink_log = [], []
        self.loop.call_at(self.loop.now_ns + _LOG_INTERVAL_NS, self._submit_log)

    def _transmit(self, direction: int, datagrams: Datagrams) -> None:
        table = datagrams.table
        self._radio.send_table(direction, table)
        for node in set(table["node"].tolist()) if self._has_partitions else ():
            faults = self._fault_board.get_faults(node)
            if faults.drops_from_poles if direction == UPLINK else faults.drops_to_poles:
                table["delivered_ns"][table["node"] == node] = LOST_NS

    def _deliver_uplink(self, uplink: Datagrams) -> None:
        sent_count, next_ns = send_due_datagrams(
            *uplink, self._descriptors, self._addresses, self.loop.now_ns
        )
        if sent_count < len(uplink.table):
            remainder = uplink.select_rows(slice(sent_count, None))
            self.loop.call_at(next_ns, self._deliver_uplink, remainder)

    def _receive_datagram(self, row: int) -> Datagram | None:
        try:
            message = self._nat_sockets[row].recvmsg(_MAX_DATAGRAM_BYTES, _ANCILLARY_BYTES)
        except BlockingIOError:
            return None
        payload, ((_, _, timestamp),), _, address = message
        if (node := self._nodes_by_address.get(address)) is None:
            return None
        seconds, microseconds = _TIMEVAL.unpack(timestamp)
        sent_ns = seconds * SECOND_NS + microseconds * 1000 + self._context.clock_offset_ns
        return row, node, sent_ns, LOST_NS, payload


def _relay_link(relay: RadioRelay, link: PoleLink) -> None:
    uplink: list[Datagram] = []
    for row, node, sent_ns, payload in link.receive_datagrams():
        if row == ADDRESS_ROW:
            replica = msgspec.msgpack.decode(payload, type=ReplicaAddress)
            relay.add_node(node, replica.host, replica.port)
        else:
            uplink.append((row, node, sent_ns, LOST_NS, payload))
    if uplink:
        relay.send_uplink(pack_datagrams(uplink))
    if downlink := relay.receive_downlink():
        columns = (downlink.table[name].tolist() for name in ("pole_row", "node", "delivered_ns"))
        link.send_datagrams(list(zip(*columns, downlink.list_payloads(), strict=True)))


def run_radio_relay(
    context: SectorContext,
    link: PoleLink,
    fault_board: FaultBoard,
    queue: RecorderQueue,
    records: RecordBuffer,
) -> None:
    """Relay the datagrams of the pole host at the other end of link until the run ends."""
    relay, lag = RadioRelay(context, fault_board, queue), LagRecorder(context, records, "radio")
    loop, interval_ns = relay.loop, compute_batch_interval_ns(context.scenario)
    while loop.now_ns < context.end_ns:
        poll_due_ns = loop.now_ns + interval_ns
        sleep_until_due(loop, loop.now_ns, DELIVERY_INTERVAL_NS, interval_ns)
        _relay_link(relay, link)
        lag_ns = loop.run_due_callbacks()
        lag.record_lag(loop.now_ns, max(lag_ns, loop.now_ns - poll_due_ns))
    relay.finish_log()
    lag.flush()
