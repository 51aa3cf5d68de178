"""The compiled loop that sends uplink datagrams from their poles' sockets."""

import ctypes
import socket
import struct
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import kernel
from polefuse.native.calls import declare_function
from polefuse.simulation.radio.datagrams import LOST_NS

SOCKET_ADDRESS_BYTES: Final = 16
_call_sendto: Final = declare_function("sendto", ctypes.CDLL(None).sendto, 6)


def pack_address(ipv4_address: str, port: int) -> NDArray[np.uint8]:
    """Return a struct sockaddr_in."""
    fields = socket.AF_INET, socket.htons(port), socket.inet_aton(ipv4_address)
    return np.frombuffer(struct.pack("HH4s8x", *fields), np.uint8)


@kernel
def send_due_datagrams(
    table: NDArray[np.void],
    content: bytes,
    descriptors: NDArray[np.int64],
    addresses: NDArray[np.uint8],
    now_ns: int,
) -> tuple[int, int]:
    """Send the rows of table, which is sorted by delivered_ns, that are due at now_ns.

    descriptors is by pole row, and addresses [node ID, byte] is from pack_address. A datagram
    that the network refuses is dropped. Return the count of due rows, and when the next is due.
    """
    payloads = np.frombuffer(content, np.uint8)
    for index, datagram in enumerate(table):
        if datagram["delivered_ns"] > now_ns:
            return index, datagram["delivered_ns"]
        if datagram["delivered_ns"] != LOST_NS and datagram["node"] < len(addresses):
            payload = payloads[datagram["start"] : datagram["end"]]
            descriptor, address = descriptors[datagram["pole_row"]], addresses[datagram["node"]]
            _call_sendto(
                descriptor, payload.ctypes.data, len(payload), 0, address.ctypes.data, len(address)
            )
    return len(table), now_ns
