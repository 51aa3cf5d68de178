"""The local addresses to which poles have sent, so that each reply can leave from the same one.

A socket on all interfaces would reply from the machine's primary address, which a NAT or a firewall
in front of the pole drops. Each row of the table is a control message of IP_PKTINFO or
IPV6_PKTINFO. Row 0 is empty, and leaves the choice to the kernel.
"""

import socket
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel

_IP_PKTINFO: Final = 8
_MAX_ADDRESS_COUNT: Final = 256  # The index is one byte.
# The 32-bit words of a struct cmsghdr, and of an in6_pktinfo with its padding.
CONTROL_WORDS: Final = socket.CMSG_SPACE(20) // 4
CONTROL_LENGTH_WORD: Final = 0
_LEVEL_WORD: Final = 2
_DATA_WORD: Final = socket.CMSG_LEN(0) // 4
_IPV6_LEVEL: Final = int(socket.IPPROTO_IPV6)


def create_local_addresses(bound: socket.socket) -> NDArray[np.uint32]:
    """Return an empty table, and make bound report local addresses unless it has only one."""
    if bound.getsockname()[0] == "::":
        bound.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
    elif bound.getsockname()[0] == "0.0.0.0":
        bound.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
    return np.zeros((_MAX_ADDRESS_COUNT, CONTROL_WORDS), np.uint32)


@internal_kernel
def find_local_address(table: NDArray[np.uint32], control: NDArray[np.uint32]) -> int:
    """Return the row of a received control message, which it modifies. 0 if table is full."""
    # The route chooses the interface, so its index is cleared.
    control[_DATA_WORD + 4 * (control[_LEVEL_WORD] == _IPV6_LEVEL)] = 0
    word_count = min(control[CONTROL_LENGTH_WORD] // 4, CONTROL_WORDS)
    for row in range(1, len(table)):
        is_free, is_equal = table[row, CONTROL_LENGTH_WORD] == 0, True
        for word in range(word_count):
            if is_free:
                table[row, word] = control[word]
            is_equal &= table[row, word] == control[word]
        if is_equal:
            return row
    return 0
