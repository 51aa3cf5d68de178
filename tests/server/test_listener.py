import asyncio
import contextlib
import itertools
import socket
import ssl
import time

import uvloop
from aiohttp import web
from msgspec.structs import replace

from polefuse.config.site_directory import write_site_directory
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.server.api.listener import serve_application
from polefuse.server.api.throttle import BackgroundThrottle
from tests.support.process_cluster import load_tls_contexts
from tests.support.sites import build_nodes, build_test_site

HANDSHAKE_CPU_S = 0.02


def record_handshakes(tmp_path, closed_count, open_count):
    """Return the server name and start time of each handshake with a backlog of clients."""
    site = build_test_site(1, 1, build_nodes(3, workers=1))
    directory = write_site_directory(tmp_path / "site", site)
    tls = load_tls_contexts(directory, replace(site.nodes[0], host="server.test"))
    handshakes = []

    def record_handshake(connection, name, context):
        handshakes.append((name, time.monotonic()))
        end_s = time.thread_time() + HANDSHAKE_CPU_S
        while time.thread_time() < end_s:
            pass

    def send_client_hello(name):
        connection = socket.create_connection(listener.getsockname())
        connection.setblocking(False)
        client = tls.peer_client.wrap_socket(
            connection, server_hostname=name, do_handshake_on_connect=False
        )
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        return client

    async def serve_backlog():
        throttle = BackgroundThrottle(WorkerLoad(), lambda: 0.25)
        server = asyncio.create_task(
            serve_application(web.Application(), listener, tls.api, throttle)
        )
        async with asyncio.timeout(30):
            while len(handshakes) < open_count:
                await asyncio.sleep(0.01)
        server.cancel()

    tls.api.sni_callback = record_handshake
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as clients:
        listener.setblocking(False)
        for _ in range(closed_count):
            send_client_hello("closed").close()
        for _ in range(open_count):
            clients.enter_context(send_client_hello("open"))
        uvloop.run(serve_backlog())
    return handshakes


def test_client_that_timed_out_in_the_backlog_gets_no_handshake(tmp_path):
    assert [name for name, _ in record_handshakes(tmp_path, 5, 1)] == ["open"]


def test_handshakes_take_less_than_half_of_the_time(tmp_path):
    # The first one may use the time that the idle throttle has saved.
    times_s = [time_s for _, time_s in record_handshakes(tmp_path, 0, 6)[1:]]
    assert min(end - start for start, end in itertools.pairwise(times_s)) > 2 * HANDSHAKE_CPU_S
