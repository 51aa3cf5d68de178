"""The UDP socket of one sector replica."""

import functools
import socket
import struct
import time
from collections.abc import Iterable
from typing import Any, Final

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES, SECOND_NS
from polefuse.server.message_vector import ADDRESS_BYTES, MessageVector, bind_datagram_socket

_DATAGRAMS_PER_CALL: Final = 256
# Bounds the time that one poll can take under a flood.
_MAX_CALLS_PER_POLL: Final = 4
_CACHED_ADDRESS_COUNT: Final = 1 << 14

_SO_TIMESTAMPNS: Final = 35
# A datagram's source address, then its control message, whose data is a struct timespec.
_METADATA: Final = struct.Struct(f"@{ADDRESS_BYTES}s{socket.CMSG_LEN(0)}xll")


@functools.lru_cache(_CACHED_ADDRESS_COUNT)
def _decode_address(address: bytes) -> tuple[Any, ...]:
    """Convert a struct sockaddr_in or sockaddr_in6 to the form of the socket module."""
    family, port = struct.unpack_from("@HH", address)
    if family == socket.AF_INET:
        return socket.inet_ntop(family, address[4:8]), socket.ntohs(port)
    host, scope_id = struct.unpack_from("@8x16sI", address)
    return socket.inet_ntop(family, host), socket.ntohs(port), 0, scope_id


class PoleSocket:
    """A socket that is read about once per frame, with arrival times from the kernel.

    A wake-up costs as much as receiving twenty datagrams: see journal/server-cpu.md.
    """

    def __init__(self, host: str, port: int) -> None:
        self._socket, self.buffer_bytes = bind_datagram_socket(host, port)
        self.port: int = self._socket.getsockname()[1]
        self.send_error_count = 0
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._messages = MessageVector(_DATAGRAMS_PER_CALL, MAX_DATAGRAM_WIRE_BYTES)
        self._drained_ns = time.monotonic_ns()

    def receive_datagrams(self) -> list[tuple[bytes, bytes, int]]:
        """Return each queued datagram, its opaque source address and its monotonic arrival time."""
        datagrams: list[tuple[bytes, bytes, int]] = []
        messages, payloads = self._messages, self._messages.payloads
        drained_ns, now_ns = self._drained_ns, time.monotonic_ns()
        wall_offset_ns = time.time_ns() - now_ns
        for _ in range(_MAX_CALLS_PER_POLL):
            count = messages.receive_datagrams(self._socket.fileno())
            starts = range(0, count * MAX_DATAGRAM_WIRE_BYTES, MAX_DATAGRAM_WIRE_BYTES)
            for start, length, (address, seconds, nanoseconds) in zip(
                starts,
                messages.lengths.data,
                _METADATA.iter_unpack(messages.metadata.data),
                strict=False,
            ):
                arrival_ns = seconds * SECOND_NS + nanoseconds - wall_offset_ns
                # Timestamps are on the wall clock; this bounds the error after that was stepped.
                if not drained_ns <= arrival_ns <= now_ns:
                    arrival_ns = now_ns
                datagrams.append((payloads[start : start + length], address, arrival_ns))
            if count < _DATAGRAMS_PER_CALL:
                self._drained_ns = now_ns
                break
        return datagrams

    def send_datagrams(self, datagrams: Iterable[tuple[bytes, bytes]]) -> None:
        """Send each datagram to an address from receive_datagrams; a failure counts as a loss."""
        send = self._socket.sendto
        for datagram, address in datagrams:
            try:
                send(datagram, _decode_address(address))
            except OSError:
                self.send_error_count += 1

    def close(self) -> None:
        """Release the port."""
        self._socket.close()
