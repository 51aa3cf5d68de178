import contextlib
import ctypes
import socket
import time

import pytest

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.sector.datagram_batch import iterate_entries, pack_entry
from polefuse.server.network.pole_socket import PoleSocket

M_PERTURB = -6


@pytest.fixture(params=[(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")], ids=["v4", "v6"])
def sockets(request):
    """Yield a PoleSocket, and two sockets that are connected to it."""
    family, host = request.param
    with contextlib.ExitStack() as stack:
        try:
            poles = [stack.enter_context(socket.socket(family, socket.SOCK_DGRAM)) for _ in "ab"]
            poles[0].bind((host, 0))
        except OSError:
            pytest.skip(f"this machine has no address {host}")
        server = stack.enter_context(contextlib.closing(PoleSocket(host, 0)))
        for pole in poles:
            pole.settimeout(30)
            pole.connect((host, server.port))
        yield server, poles


def receive_datagrams(server, count):
    received, deadline_s = [], time.monotonic() + 30
    while len(received) < count:
        assert time.monotonic() < deadline_s
        received += iterate_entries(server.receive_batch())
    return received


def test_datagrams_keep_their_content_and_arrival_time_across_calls(sockets):
    server, (pole, _) = sockets
    for count in (300, 3):
        sent = [bytes([index % 256]) * (index % 40) for index in range(count)] + [bytes(2000)]
        start_ns = time.monotonic_ns()
        assert server.receive_batch() == b""
        time.sleep(0.1)  # the kernel enables timestamps asynchronously
        for datagram in sent:
            pole.send(datagram)
        datagrams, _, arrivals_ns = zip(*receive_datagrams(server, len(sent)), strict=True)
        assert list(datagrams) == [datagram[:MAX_DATAGRAM_WIRE_BYTES] for datagram in sent]
        assert start_ns <= min(arrivals_ns) <= max(arrivals_ns) <= time.monotonic_ns()
    assert len(set(arrivals_ns)) > 1


def test_reply_reaches_the_source_of_each_datagram(sockets):
    server, poles = sockets
    for index, pole in enumerate(poles):
        pole.send(bytes([index]))
    first, second = (pack_entry(*item) for item in receive_datagrams(server, 2))
    server.send_batch(first + pack_entry(b"unroutable", b"\xff" * 32) + second)
    assert [pole.recv(10) for pole in poles] == [b"\0", b"\1"]
    assert server.send_error_count == 1


def test_sending_reads_no_freed_memory(sockets):
    server, (pole, _) = sockets
    pole.send(b"hello")
    ((_, address, _),) = receive_datagrams(server, 1)
    sent = [bytes([index]) * 9 for index in range(100)]
    batch = b"".join(pack_entry(datagram, address) for datagram in sent)
    set_option = ctypes.CDLL(None).mallopt
    set_option(M_PERTURB, 0xA5)  # free overwrites a block, as another thread's malloc may
    try:
        server.send_batch(batch)
    finally:
        set_option(M_PERTURB, 0)
    assert server.send_error_count == 0
    assert [pole.recv(100) for _ in sent] == sent


@pytest.mark.parametrize("listen_host", ["0.0.0.0", "::"])
def test_reply_leaves_from_the_address_to_which_the_pole_has_sent(listen_host):
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(contextlib.closing(PoleSocket(listen_host, 0)))
        pole = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        pole.settimeout(30)
        hosts = ["127.0.0.2", "127.0.0.1", "127.0.0.3", "127.0.0.2"]
        time.sleep(0.1)  # the kernel enables timestamps asynchronously
        for host in hosts:
            pole.sendto(host.encode(), (host, server.port))
        received = receive_datagrams(server, len(hosts))
        assert len({address for _, address, _ in received}) == 3
        server.send_batch(b"".join(pack_entry(*item) for item in received))
        replies = [pole.recvfrom(100) for _ in hosts]
        assert replies == [(host.encode(), (host, server.port)) for host in hosts]
