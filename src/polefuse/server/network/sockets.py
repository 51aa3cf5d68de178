"""Creation of a node's listening sockets."""

import ipaddress
import socket
from typing import NamedTuple

from polefuse.config.site import Node
from polefuse.errors import InputError


class WorkerListeners(NamedTuple):
    """A worker's TCP sockets. The supervisor keeps them open across restarts of the worker."""

    api: socket.socket
    peers: socket.socket


def _choose_wildcard_address(host: str) -> str:
    try:
        is_ipv6 = ipaddress.ip_address(host).version == 6
    except ValueError:  # a name, which may have both A and AAAA records
        is_ipv6 = socket.has_dualstack_ipv6()
    return "::" if is_ipv6 else "0.0.0.0"


def get_listen_host(node: Node, listen_host: str | None) -> str:
    """Return the address to which node binds its sockets."""
    if not node.is_loopback:
        return listen_host or _choose_wildcard_address(node.host)
    if listen_host not in (None, node.host):
        raise InputError(
            f"node {node.name} has the loopback host {node.host} and serves HTTP without TLS, "
            f"so it cannot listen on {listen_host}"
        )
    return node.host


def bind_socket(host: str, port: int, kind: socket.SocketKind) -> socket.socket:
    """Return a non-blocking socket that is bound to host and port."""
    bound = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, kind)
    try:
        if kind == socket.SOCK_STREAM:
            bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if bound.family == socket.AF_INET6:
            bound.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        bound.bind((host, port))
    except OSError as error:
        bound.close()
        protocol = "TCP" if kind == socket.SOCK_STREAM else "UDP"
        raise InputError(f"cannot listen on {protocol} {host}:{port}: {error.strerror}") from None
    bound.setblocking(False)
    return bound


def bind_listeners(host: str, node: Node) -> list[WorkerListeners]:
    """Return the TCP sockets of each of node's workers."""
    return [
        WorkerListeners(
            bind_socket(host, node.get_api_port(worker), socket.SOCK_STREAM),
            bind_socket(host, node.get_peer_port(worker), socket.SOCK_STREAM),
        )
        for worker in range(node.workers)
    ]
