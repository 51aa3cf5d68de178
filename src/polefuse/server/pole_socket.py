"""The UDP socket of one sector replica."""

import contextlib
import ctypes
import functools
import mmap
import socket
import struct
import time
from collections.abc import Iterable
from typing import Any, Final

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES, SECOND_NS
from polefuse.server.sockets import bind_socket

# Holds several frames of a 20 Mbit/s sector. Linux caps the request at net.core.rmem_max.
_BUFFER_BYTES: Final = 2 << 20
_DATAGRAMS_PER_CALL: Final = 256
# Bounds the time that one poll can take under a flood.
_MAX_CALLS_PER_POLL: Final = 4
_CACHED_ADDRESS_COUNT: Final = 1 << 14

# The socket module has neither this option nor recvmmsg(2).
_SO_TIMESTAMPNS: Final = 35
_recvmmsg: Final = ctypes.CDLL(None).recvmmsg
_IOVEC: Final = struct.Struct("@PN")
# struct mmsghdr: name, iovec and control, each with its length; flags; then the received length.
_MESSAGE_HEADER: Final = struct.Struct("@PIPNPNi0PI0P")
_LENGTH_WORD: Final = struct.calcsize("@PIPNPNi0P") // 4
_HEADER_WORDS: Final = _MESSAGE_HEADER.size // 4
_ADDRESS_BYTES: Final = 32  # a struct sockaddr_in6, aligned
# A datagram's source address, then its control message, whose data is a struct timespec.
_METADATA: Final = struct.Struct(f"@{_ADDRESS_BYTES}s{socket.CMSG_LEN(0)}xll")


@functools.lru_cache(_CACHED_ADDRESS_COUNT)
def _decode_address(address: bytes) -> tuple[Any, ...]:
    """Convert a struct sockaddr_in or sockaddr_in6 to the form of the socket module."""
    family, port = struct.unpack_from("@HH", address)
    if family == socket.AF_INET:
        return socket.inet_ntop(family, address[4:8]), socket.ntohs(port)
    host, scope_id = struct.unpack_from("@8x16sI", address)
    return socket.inet_ntop(family, host), socket.ntohs(port), 0, scope_id


def _get_pointer(buffer: mmap.mmap, offset: int = 0) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer, offset))


class _MessageVector:
    """The buffers that recvmmsg fills.

    The headers need no reset: every datagram of a socket has the same name and control lengths.
    """

    def __init__(self) -> None:
        self.payloads, self.metadata, self._iovecs, self._headers = (
            mmap.mmap(-1, _DATAGRAMS_PER_CALL * size, mmap.MAP_PRIVATE)
            for size in (MAX_DATAGRAM_WIRE_BYTES, _METADATA.size, _IOVEC.size, _MESSAGE_HEADER.size)
        )
        self.pointer = ctypes.c_void_p(_get_pointer(self._headers))
        self.lengths = memoryview(self._headers).cast("I")[_LENGTH_WORD::_HEADER_WORDS]
        for index in range(_DATAGRAMS_PER_CALL):
            payload = _get_pointer(self.payloads, index * MAX_DATAGRAM_WIRE_BYTES)
            self._iovecs.write(_IOVEC.pack(payload, MAX_DATAGRAM_WIRE_BYTES))
            name = _get_pointer(self.metadata, index * _METADATA.size), _ADDRESS_BYTES
            iovec = _get_pointer(self._iovecs, index * _IOVEC.size), 1
            control = sum(name), _METADATA.size - _ADDRESS_BYTES
            self._headers.write(_MESSAGE_HEADER.pack(*name, *iovec, *control, 0, 0))


class PoleSocket:
    """A socket that is read about once per frame, with arrival times from the kernel.

    A wake-up costs as much as receiving twenty datagrams: see journal/server-cpu.md.
    """

    def __init__(self, host: str, port: int) -> None:
        self._socket = bind_socket(host, port, socket.SOCK_DGRAM)
        self.port: int = self._socket.getsockname()[1]
        self.send_error_count = 0
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            with contextlib.suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self.buffer_bytes = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        self._messages = _MessageVector()
        self._drained_ns = time.monotonic_ns()

    def receive_datagrams(self) -> list[tuple[bytes, bytes, int]]:
        """Return each queued datagram, its opaque source address and its monotonic arrival time."""
        datagrams: list[tuple[bytes, bytes, int]] = []
        messages, payloads = self._messages, self._messages.payloads
        drained_ns, now_ns = self._drained_ns, time.monotonic_ns()
        wall_offset_ns = time.time_ns() - now_ns
        for _ in range(_MAX_CALLS_PER_POLL):
            count = _recvmmsg(self._socket.fileno(), messages.pointer, _DATAGRAMS_PER_CALL, 0, None)
            starts = range(0, count * MAX_DATAGRAM_WIRE_BYTES, MAX_DATAGRAM_WIRE_BYTES)
            for start, length, (address, seconds, nanoseconds) in zip(
                starts, messages.lengths, _METADATA.iter_unpack(messages.metadata), strict=False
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
