"""Hosts in Linux network namespaces, joined by a router that can drop and delay their packets.

No namespace has a name or a link to the machine's own network, so all end with their processes.
"""

import ctypes
import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
_MAX_PACKET_BYTES = 65536
_NAMESPACE_PATH = "/proc/thread-self/ns/net"


def get_address(host: int) -> str:
    """Return the address of host, from the range that RFC 2544 reserves for tests."""
    return f"198.18.{host}.2"


def _call_libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}: {os.strerror(error_number)}")


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def _enter_namespace(descriptor: int | None) -> Iterator[None]:
    """Move the calling thread into the namespace of descriptor, or into a new one."""
    with Path(_NAMESPACE_PATH).open("rb") as previous:
        if descriptor is None:
            _call_libc("unshare", _CLONE_NEWNET)
        else:
            _call_libc("setns", descriptor, _CLONE_NEWNET)
        try:
            yield
        finally:
            _call_libc("setns", previous.fileno(), _CLONE_NEWNET)


class NamespaceNetwork:
    """Needs root, iproute2 and nftables."""

    def __init__(self) -> None:
        self._hosts: dict[int, int] = {}
        with _enter_namespace(None):
            self._router = os.open(_NAMESPACE_PATH, os.O_RDONLY)
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            for name in ("all", "default"):  # Delayed packets return through another interface.
                Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
            self._tunnel = os.open("/dev/net/tun", os.O_RDWR)
            request = struct.pack("16sH22x", b"delay", _IFF_TUN | _IFF_NO_PI)
            fcntl.ioctl(self._tunnel, _TUNSETIFF, request)
            _run_ip(
                "link set delay txqueuelen 10000 up",
                "route add default dev delay table 1",
                "route add blackhole default",
            )

    def add_host(self, host: int) -> None:
        """Give host a new network stack."""
        gateway = f"198.18.{host}.1"
        with _enter_namespace(None):
            self._hosts[host] = os.open(_NAMESPACE_PATH, os.O_RDONLY)
            # With segmentation offload, the router would drop whole bursts instead of packets.
            _run_ip(
                f"link add eth0 gso_max_segs 1 type veth peer name host{host} "
                f"netns /proc/{os.getpid()}/fd/{self._router}",
                f"address add {get_address(host)}/24 dev eth0",
                "link set lo up",
                "link set eth0 up",
                f"route add default via {gateway}",
            )
        with _enter_namespace(self._router):
            _run_ip(f"address add {gateway}/24 dev host{host}", f"link set host{host} up")

    def remove_host(self, host: int) -> None:
        """Disconnect the network stack of host for good, so that it closes no connection."""
        with _enter_namespace(self._router):
            _run_ip(f"link delete host{host}")
        os.close(self._hosts.pop(host))

    @contextmanager
    def enter_host(self, host: int) -> Iterator[None]:
        """Put the sockets, threads and processes that the calling thread creates on host."""
        with _enter_namespace(self._hosts[host]):
            yield

    def drop_packets(self, matches: list[str], duration_s: float) -> None:
        """Drop the packets that meet any nftables expression in matches, and block meanwhile."""
        rules = "".join(f"{match} drop; " for match in matches)
        chain = f"chain forward {{ type filter hook forward priority 0; {rules}}};"
        with _enter_namespace(self._router):
            subprocess.run(["nft", f"table ip faults {{ {chain} }}"], check=True)
            time.sleep(duration_s)
            subprocess.run(["nft", "delete table ip faults"], check=True)

    def delay_packets(self, host: int, delay_s: float, duration_s: float) -> None:
        """Delay the packets that host sends, and block meanwhile. Not every kernel has netem."""
        queue: deque[tuple[float, bytes]] = deque()
        with _enter_namespace(self._router):
            _run_ip(f"rule add iif host{host} table 1")
            timer = threading.Timer(duration_s, _run_ip, [f"rule delete iif host{host} table 1"])
            timer.start()
            while timer.is_alive() or queue:
                timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else delay_s
                if select.select([self._tunnel], [], [], timeout_s)[0]:
                    packet = os.read(self._tunnel, _MAX_PACKET_BYTES)
                    queue.append((time.monotonic() + delay_s, packet))
                while queue and queue[0][0] <= time.monotonic():
                    os.write(self._tunnel, queue.popleft()[1])
