"""The UDP socket through which a worker exchanges frame traffic with its peers."""

import asyncio
import contextlib
import errno
import socket
import sys
from collections.abc import Callable
from typing import Any, Final

from polefuse.server.network.message_vector import MessageVector, bind_datagram_socket
from polefuse.server.transport.channel import Burst

# With these options, Linux passes a burst through its network stack as one buffer.
_UDP_SEGMENT: Final = 103
_UDP_GRO: Final = 104
_MAX_SEGMENT_COUNT: Final = 54
_MAX_SEND_BYTES: Final = 65_000
_MAX_BUFFER_BYTES: Final = 1 << 16
_BUFFERS_PER_CALL: Final = 64
# Bounds the time that one read can take under a flood.
_MAX_CALLS_PER_READ: Final = 16
# The kernel charges twice a packet's size, and several peers may send blocks at once.
_BUFFER_BYTES_PER_BLOCK_BYTE: Final = 8
_NO_OFFLOAD_ERRORS: Final = (errno.EIO, errno.EINVAL, errno.EMSGSIZE)


class PeerSocket:
    """Passes the buffers of each read to handle_buffers. Each holds one or more packets."""

    def __init__(self, host: str, port: int, handle_buffers: Callable[[list[bytes]], None]) -> None:
        self._socket, buffer_bytes = bind_datagram_socket(host, port)
        self.port: int = self._socket.getsockname()[1]
        self.max_block_bytes = buffer_bytes // _BUFFER_BYTES_PER_BLOCK_BYTE
        self._descriptor, self._handle_buffers = self._socket.fileno(), handle_buffers
        self._messages = MessageVector(_BUFFERS_PER_CALL, _MAX_BUFFER_BYTES)
        self._lengths = self._messages.headers["length"].data
        self._has_offload = False
        with contextlib.suppress(OSError):
            self._socket.setsockopt(socket.SOL_UDP, _UDP_SEGMENT, 0)
            self._has_offload = True
            self._socket.setsockopt(socket.SOL_UDP, _UDP_GRO, 1)
        asyncio.get_running_loop().add_reader(self._descriptor, self.read_buffers)

    def build_address(self, stream_address: tuple[Any, ...], port: int) -> tuple[Any, ...]:
        """Return the address of port on the host that has the TCP address stream_address."""
        host = stream_address[0]
        if self._socket.family == socket.AF_INET6 and ":" not in host:
            host = f"::ffff:{host}"
        return host, port, *stream_address[2:]

    def send_burst(self, address: tuple[Any, ...], burst: Burst) -> None:
        """Send the packets of burst. A failure counts as a loss."""
        packets, size = memoryview(burst[0]), burst[1]
        step, options = size, []
        if self._has_offload:
            step *= min(_MAX_SEGMENT_COUNT, _MAX_SEND_BYTES // size)
            options = [(socket.SOL_UDP, _UDP_SEGMENT, size.to_bytes(2, sys.byteorder))]
        try:
            for start in range(0, len(packets), step):
                self._socket.sendmsg([packets[start : start + step]], options, 0, address)
        except OSError as error:
            if self._has_offload and error.errno in _NO_OFFLOAD_ERRORS:
                self._has_offload = False
                self.send_burst(address, burst)

    def read_buffers(self) -> None:
        """Handle what has arrived, if anything."""
        buffers, payloads = [], self._messages.payloads
        for _ in range(_MAX_CALLS_PER_READ):
            count = self._messages.receive_datagrams(self._descriptor)
            for index in range(count):
                start = index * _MAX_BUFFER_BYTES
                buffers.append(payloads[start : start + self._lengths[index]])
            if count < _BUFFERS_PER_CALL:
                break
        if buffers:
            self._handle_buffers(buffers)

    def close(self) -> None:
        """Release the port."""
        asyncio.get_running_loop().remove_reader(self._descriptor)
        self._socket.close()
