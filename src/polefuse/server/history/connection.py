"""The blocking mutual-TLS connection over which a history process fetches one segment."""

import contextlib
import socket
import ssl
import struct
import sys
from collections.abc import Callable, Iterable
from typing import Annotated, Final, TypeVar

import msgspec

from polefuse.config.certificates import format_peer_name
from polefuse.server.network.peer_listener import HISTORY_PREAMBLE
from polefuse.storage.limits import MAX_FRAME

_TIMEOUT_S: Final = 10.0
# A timeout covers a whole call, so a message is sent in slices of one TLS record.
_SEND_SLICE_BYTES: Final = 16 << 10
# Linux wakes a blocked sender only once a third of its buffer has left, which a slow link delays.
_SEND_TIMEOUT_FACTOR: Final = 6
_HEADER: Final = struct.Struct("<I")  # payload size
_MAX_PAYLOAD_BYTES: Final = 32 << 20
_TCP_INFO: Final = struct.Struct("68xI76xI")  # Linux's tcpi_rtt and tcpi_min_rtt, in microseconds
_SO_MAX_PACING_RATE: Final = 47  # Linux; the socket module lacks it
# Bytes per second. A batch that left in one burst would delay the frames' packets behind it.
_MAX_SEND_RATE: Final = 40_000_000
_Message = TypeVar("_Message")
_Frame = Annotated[int, msgspec.Meta(ge=0, le=MAX_FRAME)]


class BatchRequest(msgspec.Struct, frozen=True):
    """Asks for a list of consecutive HistoryEntry from start, which is empty if there is none."""

    protocol_version: int
    sector: int
    history_id: int
    start: _Frame
    stop: _Frame


class HistoryConnection:
    """Exchanges msgpack messages. Every failure raises OSError."""

    def __init__(self, stream: ssl.SSLSocket) -> None:
        self._stream = stream
        self.close = stream.close
        self.count_received_bytes: Callable[[int], None] = lambda _: None
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def identify_peer(self, node_ids: Iterable[int]) -> int:
        """Return the one of node_ids that the peer's certificate names."""
        names = (self._stream.getpeercert() or {}).get("subjectAltName", ())
        for node in node_ids:
            if any(name == ("DNS", format_peer_name(node)) for name in names):
                return node
        raise OSError(f"the certificate of {names} belongs to no node of the site")

    def measure_queueing_delay_s(self) -> float:
        """Return the smoothed round trip minus the shortest one, or 0 if the system has neither."""
        information = bytes(_TCP_INFO.size)
        if sys.platform == "linux":
            information = self._stream.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size)
        smoothed_us, shortest_us = _TCP_INFO.unpack(information.ljust(_TCP_INFO.size, b"\0"))
        return float(smoothed_us - (shortest_us or smoothed_us)) / 1e6

    def send_message(self, message: object) -> int:
        """Send message, and return its size in bytes."""
        buffer = bytearray(_HEADER.size)
        msgspec.msgpack.Encoder().encode_into(message, buffer, _HEADER.size)
        _HEADER.pack_into(buffer, 0, len(buffer) - _HEADER.size)
        self._stream.settimeout(_SEND_TIMEOUT_FACTOR * _TIMEOUT_S)
        for start in range(0, len(buffer), _SEND_SLICE_BYTES):
            self._stream.sendall(memoryview(buffer)[start : start + _SEND_SLICE_BYTES])
        self._stream.settimeout(_TIMEOUT_S)
        return len(buffer)

    def receive_message(self, message_type: type[_Message]) -> _Message:
        """Return the next message. A closed connection raises ConnectionResetError."""
        (size,) = _HEADER.unpack(self._receive_bytes(_HEADER.size))
        if size > _MAX_PAYLOAD_BYTES:
            raise OSError(f"a message has {size} bytes; the limit is {_MAX_PAYLOAD_BYTES}")
        try:
            return msgspec.msgpack.decode(self._receive_bytes(size), type=message_type)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise OSError(f"malformed message: {error}") from None

    def _receive_bytes(self, size: int) -> bytearray:
        remaining = memoryview(buffer := bytearray(size))
        while remaining:
            if not (byte_count := self._stream.recv_into(remaining)):
                raise ConnectionResetError("the peer closed the connection")
            self.count_received_bytes(byte_count)
            remaining = remaining[byte_count:]
        return buffer


def open_connection(node: int, address: tuple[str, int], tls: ssl.SSLContext) -> HistoryConnection:
    """Connect to the history process behind the peer port at address, which must be of node."""
    with socket.create_connection(address, _TIMEOUT_S) as stream:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.sendall(HISTORY_PREAMBLE)
        return HistoryConnection(tls.wrap_socket(stream, server_hostname=format_peer_name(node)))


def accept_connection(stream: socket.socket, tls: ssl.SSLContext) -> HistoryConnection:
    """Complete the handshake on stream, whose preamble has been read."""
    stream.settimeout(_TIMEOUT_S)
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # A sandbox may lack the option.
            stream.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, _MAX_SEND_RATE)
    return HistoryConnection(tls.wrap_socket(stream, server_side=True))
