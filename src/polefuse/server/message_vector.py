"""Reception of many datagrams with one recvmmsg(2), which the socket module lacks."""

import contextlib
import ctypes
import mmap
import socket
from typing import Final

import numpy as np

from polefuse.server.sockets import bind_socket

# Holds several frames of a 20 Mbit/s sector. Linux caps the request at net.core.rmem_max.
_BUFFER_BYTES: Final = 2 << 20
ADDRESS_BYTES: Final = 32  # a struct sockaddr_in6, aligned

# The call does not block, so it keeps the GIL.
_recvmmsg: Final = ctypes.PyDLL(None).recvmmsg
_SPAN: Final = np.dtype([("pointer", np.uintp), ("length", np.uintp)])
# struct mmsghdr.
_HEADER: Final = np.dtype(
    [
        ("name", np.dtype([("pointer", np.uintp), ("length", np.uint32)], align=True)),
        ("iovecs", _SPAN),
        ("control", _SPAN),
        ("flags", np.uintp),
        ("length", np.uint32),
    ],
    align=True,
)
# A datagram's source address, then a control message whose data is a struct timespec.
_METADATA: Final = np.dtype(
    [
        ("address", np.uint8, ADDRESS_BYTES),
        ("control_header", np.uint8, socket.CMSG_LEN(0)),
        ("seconds", np.int64),
        ("nanoseconds", np.int64),
    ]
)


def bind_datagram_socket(host: str, port: int) -> tuple[socket.socket, int]:
    """Return a UDP socket with large buffers, and the size of its receive buffer."""
    bound = bind_socket(host, port, socket.SOCK_DGRAM)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        with contextlib.suppress(OSError):
            bound.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    return bound, bound.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)


class MessageVector:
    """The buffers for count datagrams of up to slot_bytes each.

    The headers need no reset: every datagram of a socket has the same name and control lengths.
    """

    def __init__(self, count: int, slot_bytes: int) -> None:
        self.payloads = mmap.mmap(-1, count * slot_bytes, mmap.MAP_PRIVATE)
        self.metadata = np.zeros(count, _METADATA)
        self._iovecs, headers = np.zeros(count, _SPAN), np.zeros(count, _HEADER)
        self.lengths = headers["length"]
        self._count, self._pointer = count, ctypes.c_void_p(headers.ctypes.data)
        slots = np.frombuffer(self.payloads, np.uint8).reshape(count, slot_bytes)
        for spans, target, length in (
            (self._iovecs, slots, slot_bytes),
            (headers["name"], self.metadata["address"], ADDRESS_BYTES),
            (headers["iovecs"], self._iovecs, 1),
            (
                headers["control"],
                self.metadata["control_header"],
                _METADATA.itemsize - ADDRESS_BYTES,
            ),
        ):
            spans["pointer"] = target.ctypes.data + target.strides[0] * np.arange(count)
            spans["length"] = length

    def receive_datagrams(self, descriptor: int) -> int:
        """Fill the buffers from a non-blocking socket, and return the number of datagrams."""
        count: int = _recvmmsg(descriptor, self._pointer, self._count, 0, None)
        return max(count, 0)
