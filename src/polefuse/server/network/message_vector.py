"""Reception of many datagrams with one recvmmsg(2), which the socket module lacks."""

import contextlib
import ctypes
import mmap
import socket
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.native.calls import declare_function
from polefuse.sector.datagram_batch import ADDRESS_BYTES
from polefuse.server.network.local_addresses import CONTROL_WORDS
from polefuse.server.network.sockets import bind_socket

# Holds several frames of a 20 Mbit/s sector. Linux caps the request at net.core.rmem_max.
_BUFFER_BYTES: Final = 2 << 20

# The call does not block, so it keeps the GIL.
_recvmmsg: Final = ctypes.PyDLL(None).recvmmsg
call_recvmmsg: Final = declare_function("recvmmsg", _recvmmsg, 5)
SPAN: Final = np.dtype([("pointer", np.uintp), ("length", np.uintp)])  # struct iovec
# struct mmsghdr
MESSAGE_HEADER: Final = np.dtype(
    [
        ("name", np.uintp),
        ("name_length", np.uint32),
        ("iovecs", np.uintp),
        ("iovecs_length", np.uintp),
        ("control", np.uintp),
        ("control_length", np.uintp),
        ("flags", np.uintp),
        ("length", np.uint32),
    ],
    align=True,
)
# A datagram's source address, a control message with a struct timespec, and an optional second one.
_METADATA: Final = np.dtype(
    [
        ("address", np.uint8, ADDRESS_BYTES),
        ("control_header", np.uint8, socket.CMSG_LEN(0)),
        ("seconds", np.int64),
        ("nanoseconds", np.int64),
        ("local_address", np.uint32, CONTROL_WORDS),
    ]
)
CONTROL_BYTES: Final = _METADATA.itemsize - ADDRESS_BYTES
TIMESTAMP_CONTROL_BYTES: Final = CONTROL_BYTES - 4 * CONTROL_WORDS


def bind_datagram_socket(host: str, port: int) -> tuple[socket.socket, int]:
    """Return a UDP socket with large buffers, and the size of its receive buffer."""
    bound = bind_socket(host, port, socket.SOCK_DGRAM)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        with contextlib.suppress(OSError):
            bound.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    return bound, bound.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)


def _list_row_pointers(table: NDArray[Any]) -> NDArray[np.int64]:
    return table.ctypes.data + table.strides[0] * np.arange(len(table))


class MessageVector:
    """The buffers for count datagrams of up to slot_bytes each."""

    def __init__(self, count: int, slot_bytes: int) -> None:
        self.payloads = mmap.mmap(-1, count * slot_bytes, mmap.MAP_PRIVATE)
        self.metadata = np.zeros(count, _METADATA)
        self.slots = np.frombuffer(self.payloads, np.uint8).reshape(count, slot_bytes)
        self.headers, self._iovecs = np.zeros(count, MESSAGE_HEADER), np.zeros(count, SPAN)
        self._count, self._pointer = count, ctypes.c_void_p(self.headers.ctypes.data)
        self._iovecs["pointer"], self._iovecs["length"] = _list_row_pointers(self.slots), slot_bytes
        for name, target, length in (
            ("name", self.metadata["address"], ADDRESS_BYTES),
            ("iovecs", self._iovecs, 1),
            ("control", self.metadata["control_header"], CONTROL_BYTES),
        ):
            self.headers[name], self.headers[f"{name}_length"] = _list_row_pointers(target), length

    def receive_datagrams(self, descriptor: int) -> int:
        """Fill the buffers from a non-blocking socket, and return the number of datagrams."""
        count: int = _recvmmsg(descriptor, self._pointer, self._count, 0, None)
        return max(count, 0)
