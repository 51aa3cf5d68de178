"""The UDP socket of one sector replica."""

import ctypes
import socket
import time
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES, SECOND_NS
from polefuse.jit import kernel, nonallocating_kernel
from polefuse.native.calls import declare_function
from polefuse.sector.datagram_batch import (
    ADDRESS_BYTES,
    ADDRESS_OFFSET,
    ENTRY_HEADER_BYTES,
    LENGTH_WORD,
    WORD_BYTES,
    compute_entry_bytes,
    write_entry,
)
from polefuse.server.network.local_addresses import (
    CONTROL_LENGTH_WORD,
    create_local_addresses,
    find_local_address,
)
from polefuse.server.network.message_vector import (
    CONTROL_BYTES,
    MESSAGE_HEADER,
    SPAN,
    TIMESTAMP_CONTROL_BYTES,
    MessageVector,
    bind_datagram_socket,
    call_recvmmsg,
)
from polefuse.simd.memory import view_buffer

_DATAGRAMS_PER_CALL: Final = 256
# Bounds the time that one poll can take under a flood.
_MAX_CALLS_PER_POLL: Final = 4
_SO_TIMESTAMPNS: Final = 35
# The last byte of an address, which no struct sockaddr uses, is a row of the local addresses.
_LOCAL_ROW_BYTE: Final = ADDRESS_BYTES - 1

_call_sendmmsg: Final = declare_function("sendmmsg", ctypes.CDLL(None).sendmmsg, 4)
# All sockets of a process share these, so that they stay in the processor's cache.
_MESSAGES: Final = MessageVector(_DATAGRAMS_PER_CALL, MAX_DATAGRAM_WIRE_BYTES)
_BATCH: Final = np.empty(_DATAGRAMS_PER_CALL * (ENTRY_HEADER_BYTES + MAX_DATAGRAM_WIRE_BYTES), "u1")
_BATCH_VIEW: Final = _BATCH.data
_BUFFERS: Final = _MESSAGES.headers, _MESSAGES.metadata, _MESSAGES.slots, _BATCH


@nonallocating_kernel
def _receive_entries(
    descriptor: int,
    local_addresses: NDArray[np.uint32],
    headers: NDArray[np.void],
    metadata: NDArray[np.void],
    payloads: NDArray[np.uint8],
    batch: NDArray[np.uint8],
    drained_ns: int,
    now_ns: int,
    wall_offset_ns: int,
) -> tuple[int, bool]:
    """Fill batch from the socket. Return its size, and whether the socket is now empty."""
    count = call_recvmmsg(descriptor, headers.ctypes.data, len(headers), 0, 0)
    position = 0
    for index in range(count):
        item, datagram = metadata[index], payloads[index][: headers[index]["length"]]
        arrival_ns = item["seconds"] * SECOND_NS + item["nanoseconds"] - wall_offset_ns
        # Timestamps are on the wall clock; this bounds the error after that was stepped.
        if not drained_ns <= arrival_ns <= now_ns:
            arrival_ns = now_ns
        # The kernel has replaced these capacities by this datagram's lengths.
        item["address"][headers[index]["name_length"] :] = 0
        if headers[index]["control_length"] > TIMESTAMP_CONTROL_BYTES:
            row = find_local_address(local_addresses, item["local_address"][:])
            item["address"][_LOCAL_ROW_BYTE] = row
        headers[index]["name_length"], headers[index]["control_length"] = (
            ADDRESS_BYTES,
            CONTROL_BYTES,
        )
        position = write_entry(batch, position, datagram, item["address"][:], arrival_ns)
    return position, count < len(headers)


@nonallocating_kernel
def _send_messages(
    descriptor: int,
    local_addresses: NDArray[np.uint32],
    batch: bytes,
    headers: NDArray[np.void],
    iovecs: NDArray[np.void],
) -> int:
    words = view_buffer(batch, np.int64)
    base, count, position = np.int64(words.ctypes.data), 0, 0
    while position < len(batch):
        header, length = headers[count], words[position // WORD_BYTES + LENGTH_WORD]
        iovecs[count]["pointer"] = base + position + ENTRY_HEADER_BYTES
        iovecs[count]["length"] = length
        header["name"], header["name_length"] = base + position + ADDRESS_OFFSET, ADDRESS_BYTES
        header["iovecs"], header["iovecs_length"] = iovecs[count:].ctypes.data, 1
        control = local_addresses[batch[position + ADDRESS_OFFSET + _LOCAL_ROW_BYTE]]
        header["control"], header["flags"] = control.ctypes.data, 0
        header["control_length"] = control[CONTROL_LENGTH_WORD]
        count, position = count + 1, position + compute_entry_bytes(length)
    index = failure_count = 0
    while index < count:
        sent_count = _call_sendmmsg(descriptor, headers[index:].ctypes.data, count - index, 0)
        failure_count += sent_count < 1
        index += max(sent_count, 1)
    return failure_count


@kernel
def _send_entries(descriptor: int, local_addresses: NDArray[np.uint32], batch: bytes) -> int:
    """Send every entry of batch, and return the number of failures."""
    count = len(batch) // ENTRY_HEADER_BYTES
    # Numba frees a local array after its last use, even if a pointer to it remains. An argument
    # lives until the call returns.
    return _send_messages(
        descriptor, local_addresses, batch, np.empty(count, MESSAGE_HEADER), np.empty(count, SPAN)
    )


class PoleSocket:
    """A socket that is read about once per frame, with arrival times from the kernel.

    A wake-up costs as much as receiving twenty datagrams: see journal/server-cpu.md.
    """

    def __init__(self, host: str, port: int) -> None:
        self._socket, self.buffer_bytes = bind_datagram_socket(host, port)
        self.port: int = self._socket.getsockname()[1]
        self.send_error_count = 0
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._local_addresses = create_local_addresses(self._socket)
        self._drained_ns = time.monotonic_ns()

    def receive_batch(self) -> bytes:
        """Return the queued datagrams."""
        batch, now_ns = b"", time.monotonic_ns()
        times_ns = self._drained_ns, now_ns, time.time_ns() - now_ns
        for _ in range(_MAX_CALLS_PER_POLL):
            size, is_empty = _receive_entries(
                self._socket.fileno(), self._local_addresses, *_BUFFERS, *times_ns
            )
            batch += _BATCH_VIEW[:size]
            if is_empty:
                self._drained_ns = now_ns
                break
        return batch

    def send_batch(self, batch: bytes) -> None:
        """Send each datagram to an address from receive_batch; a failure counts as a loss."""
        self.send_error_count += _send_entries(self._socket.fileno(), self._local_addresses, batch)

    def close(self) -> None:
        """Release the port."""
        self._socket.close()


def compile_socket_kernels() -> None:
    """Compile the kernels, or load them from the cache."""
    local_addresses = np.zeros((1, 1), np.uint32)
    _receive_entries(-1, local_addresses, *_BUFFERS, 0, 0, 0)
    _send_entries(-1, local_addresses, b"")
