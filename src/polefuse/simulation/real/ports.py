"""Reservation of free loopback ports for a local cluster."""

import contextlib
import random
import socket
import sys
from collections.abc import Iterator
from pathlib import Path

from polefuse.errors import InputError

LOOPBACK_HOST = "127.0.0.1"
_PORT_RANGE = range(10_000, 32_768)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_ATTEMPT_COUNT = 100


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yield the first of port_count consecutive ports that are free for TCP and UDP.

    The TCP ports stay bound with SO_REUSEADDR, without listening. On Linux a node can still
    listen on them, while another launcher's probe fails and selects other ports.
    """
    candidates = _list_first_ports(port_count)
    for first_port in random.sample(candidates, min(_ATTEMPT_COUNT, len(candidates))):
        with contextlib.ExitStack() as reservations:
            try:
                for port in range(first_port, first_port + port_count):
                    _reserve_port(port, reservations)
            except OSError:
                continue
            yield first_port
            return
    raise InputError(f"cluster.nodes: found no {port_count} consecutive free ports for the nodes")


def _list_first_ports(port_count: int) -> range:
    """Avoid the ephemeral range, where any socket may take the port of a stopped replica."""
    first_ports = range(_PORT_RANGE.start, _PORT_RANGE.stop - port_count)
    with contextlib.suppress(OSError):
        first_ephemeral_port = int(_EPHEMERAL_RANGE_PATH.read_text().split()[0])
        stop = min(first_ports.stop, first_ephemeral_port - port_count)
        return range(first_ports.start, stop) or first_ports
    return first_ports


def _reserve_port(port: int, reservations: contextlib.ExitStack) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind((LOOPBACK_HOST, port))
    tcp_socket = reservations.enter_context(socket.socket())
    tcp_socket.bind((LOOPBACK_HOST, port))
    if sys.platform == "linux":
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    else:
        tcp_socket.close()
