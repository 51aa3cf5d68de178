import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from audit.machine_faults import list_partition_matches
from audit.namespace_network import NamespaceNetwork, get_address

pytestmark = pytest.mark.wall_clock

PORT = 7000
TIMEOUT_S = 0.5


@pytest.fixture
def hosts():
    """A network, and a function that returns a datagram's delay from host 0 to 1, or None."""
    has_tools = all(map(shutil.which, ("ip", "nft", "unshare")))
    if not (has_tools and os.access("/dev/net/tun", os.W_OK)) or subprocess.call(
        ["unshare", "--net", "true"]
    ):
        pytest.skip("needs network namespaces, iproute2 and nftables")
    network, sockets = NamespaceNetwork(), []
    with ExitStack() as stack:
        for host in range(2):
            network.add_host(host)
            with network.enter_host(host):
                sockets.append(stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)))
            sockets[host].bind((get_address(host), PORT))
            sockets[host].settimeout(TIMEOUT_S)

        def measure_delay_s():
            time.sleep(0.05)
            start_s = time.monotonic()
            sockets[0].sendto(b"probe", (get_address(1), PORT))
            try:
                sockets[1].recv(16)
            except TimeoutError:
                return None
            return time.monotonic() - start_s

        assert any(measure_delay_s() for _ in range(10))
        yield network, measure_delay_s


def list_delays_s(measure_delay_s, play_fault, *arguments):
    with ThreadPoolExecutor() as executor:
        fault, delays_s = executor.submit(play_fault, *arguments), []
        while not fault.done():
            delays_s.append(measure_delay_s())
        fault.result()
    return delays_s


def test_partition_drops_packets_until_it_ends(hosts):
    network, measure_delay_s = hosts
    matches = list_partition_matches(0, "peers")
    assert None in list_delays_s(measure_delay_s, network.drop_packets, matches, 2)
    assert measure_delay_s()


def test_delay_holds_packets_until_it_ends(hosts):
    network, measure_delay_s = hosts
    delays_s = list_delays_s(measure_delay_s, network.delay_packets, 0, 0.1, 2)
    assert max(filter(None, delays_s)) >= 0.1
    assert measure_delay_s()
