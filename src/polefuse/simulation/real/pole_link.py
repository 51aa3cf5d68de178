"""The loopback UDP link between a sector's pole host and its radio.

Every datagram carries the time at which it is sent or delivered. Both processes can therefore
handle datagrams in batches, as long as they do so within the radio's own delay.
"""

import contextlib
import socket

import msgspec

from polefuse.constants import MILLISECOND_NS
from polefuse.simulation.radio.delay_trace import load_delay_trace
from polefuse.simulation.real.ports import LOOPBACK_HOST
from polefuse.simulation.scenario import RadioSettings, Scenario, SetRadio

# Pole row, node ID, Unix time (uplink: of sending; downlink: of delivery), payload.
TimedDatagram = tuple[int, int, int, bytes]
# In place of a pole row: the payload is the ReplicaAddress of a node that joined during the run.
ADDRESS_ROW = -1

_BATCH_DATAGRAM_COUNT = 30
_MAX_BATCH_BYTES = 65_507
_RECEIVE_BUFFER_BYTES = 4 << 20
_MIN_BATCH_INTERVAL_MS, _MAX_BATCH_INTERVAL_MS = 1, 5
BATCHES_PER_DELAY = 4

_encode_batch = msgspec.msgpack.Encoder().encode
_decode_batch = msgspec.msgpack.Decoder(list[TimedDatagram]).decode


def compute_batch_interval_ns(scenario: Scenario) -> int:
    """Return how long each process may hold a datagram, given the least delay in scenario."""
    settings: list[RadioSettings | SetRadio] = [scenario.radio]
    settings += [event for event in scenario.events if isinstance(event, SetRadio)]
    delays_ms = [item.delay_ms for item in settings if item.delay_ms is not None]
    delays_ms += [
        load_delay_trace(item.delay_trace).one_way_ms.min() for item in settings if item.delay_trace
    ]
    interval_ms = min(min(delays_ms) / BATCHES_PER_DELAY, _MAX_BATCH_INTERVAL_MS)
    return int(max(interval_ms, _MIN_BATCH_INTERVAL_MS) * MILLISECOND_NS)


class PoleLink:
    """One end of the link."""

    def __init__(self) -> None:
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
        self._socket.setblocking(False)
        self._socket.bind((LOOPBACK_HOST, 0))

    def connect_end(self, other: "PoleLink") -> None:
        self._socket.connect(other._socket.getsockname())
        other._socket.connect(self._socket.getsockname())

    def send_datagrams(self, datagrams: list[TimedDatagram]) -> None:
        # The other process may exit first at the end of the run.
        with contextlib.suppress(ConnectionRefusedError):
            for start in range(0, len(datagrams), _BATCH_DATAGRAM_COUNT):
                self._socket.send(_encode_batch(datagrams[start : start + _BATCH_DATAGRAM_COUNT]))

    def receive_datagrams(self) -> list[TimedDatagram]:
        """Return what has arrived, without waiting."""
        datagrams = []
        try:
            while True:
                datagrams += _decode_batch(self._socket.recv(_MAX_BATCH_BYTES))
        except (BlockingIOError, ConnectionRefusedError):
            return datagrams

    def close(self) -> None:
        self._socket.close()
