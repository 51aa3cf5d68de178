"""What a client can cost a worker, with and without TLS."""

import asyncio
import contextlib
import gc
import gzip
import socket
import ssl
from types import SimpleNamespace
from unittest import mock

import pytest
import uvloop
from aiohttp import StreamReader, web
from msgspec.structs import replace

from polefuse.config.access import hash_token
from polefuse.config.site_directory import write_site_directory
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.server.api.application import build_application
from polefuse.server.api.authorization import Authorizer
from polefuse.server.api.listener import serve_application
from polefuse.server.api.node_endpoints import NodeEndpoints
from polefuse.server.api.results import ResultEndpoints
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.network.peer_listener import PeerListener
from tests.support.process_cluster import load_tls_contexts
from tests.support.server.peer_links import wait_until
from tests.support.sites import build_nodes, build_test_site

DESCRIPTOR_LIMIT = 64
MAX_ANONYMOUS_COUNT, MAX_AUTHENTICATED_COUNT = 8, 40
STREAM = "/v1/status"


def build_access_list(*roles):
    tokens = [
        SimpleNamespace(
            expires_at=None, sha256=hash_token(role), name=role, role=role, intersections=()
        )
        for role in roles
    ]
    return SimpleNamespace(tokens=tokens)


class Worker:
    """The real routes, with a stream at STREAM. Each token is the name of its role."""

    def __init__(self, tls):
        self.tls, self.connections, self.stream_count = tls, [], 0
        self.authorizer = Authorizer()
        self.authorizer.set_access_list(build_access_list("subscriber", "admin"), [])
        self.throttle, self.read_throttle = (
            BackgroundThrottle(WorkerLoad(), lambda: 1.0) for _ in range(2)
        )
        node = mock.AsyncMock(NodeEndpoints)
        node.get_status = self.open_stream
        node.get_health = node.get_site = node.put_proposal = self.count_body_bytes
        results = ResultEndpoints({}, self.read_throttle)
        self.application = build_application(
            self.authorizer, node, results, mock.AsyncMock(), self.throttle
        )

    async def count_body_bytes(self, request):
        body = await request.read() if request.method == "PUT" else b""
        return web.Response(headers={"Body-Bytes": str(len(body))})

    async def open_stream(self, request):
        await web.StreamResponse().prepare(request)
        self.stream_count += 1
        try:
            await asyncio.Event().wait()
        finally:
            self.stream_count -= 1

    async def open_connection(self, uses_tls=True):
        context = None
        if self.tls and uses_tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = await asyncio.open_connection("127.0.0.1", self.port, ssl=context)
        self.connections.append(connection)
        return connection

    async def send_request(self, path, token="", headers="", body=b"", connection=None):
        """Return the headers of the answer."""
        reader, writer = connection or await self.open_connection()
        method = "PUT" if "/admin/" in path else "GET"
        if "Transfer-Encoding" not in headers:
            headers += f"Content-Length: {len(body)}\r\n"
        head = f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n{headers}"
        writer.write(f"{head}\r\n".encode("latin-1") + body)
        return (await reader.readuntil(b"\r\n\r\n")).decode()

    def list_open_flags(self):
        return [not (reader.at_eof() or reader.exception()) for reader, _ in self.connections]


@pytest.fixture
def tls_contexts(tmp_path):
    site = build_test_site(1, 1, build_nodes(3, workers=1))
    directory = write_site_directory(tmp_path / "site", site)
    return load_tls_contexts(directory, replace(site.nodes[0], host="server.test"))


@pytest.fixture(params=["plain", "tls"])
def run_worker(request, tls_contexts, monkeypatch):
    async def run_action(action):
        worker = Worker(tls_contexts.api if request.param == "tls" else None)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            worker.port = listener.getsockname()[1]
            server = asyncio.create_task(
                serve_application(worker.application, listener, worker.tls, worker.throttle)
            )
            try:
                await asyncio.wait_for(action(worker), 30)
            finally:
                server.cancel()
                for _, writer in worker.connections:
                    writer.transport.abort()

    monkeypatch.setattr("resource.getrlimit", lambda _: (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    return lambda action: uvloop.run(run_action(action))


@pytest.mark.parametrize("kind", ["health_check", "unfinished_request", "unfinished_handshake"])
def test_oldest_anonymous_connections_are_closed(run_worker, kind):
    async def leak_connections(worker):
        await worker.send_request("/v1/site", "subscriber")
        for _ in range(DESCRIPTOR_LIMIT):
            if kind == "health_check":
                await worker.send_request("/healthz")
            else:
                _, writer = await worker.open_connection(kind == "unfinished_request")
                writer.write(b"\x16" if worker.tls and kind == "unfinished_handshake" else b"GET ")
        await wait_until(lambda: sum(worker.list_open_flags()) == 1 + MAX_ANONYMOUS_COUNT)
        assert worker.list_open_flags()[0]
        assert " 200 " in await worker.send_request(STREAM, "subscriber")

    run_worker(leak_connections)


def test_idle_connections_yield_to_streams_and_an_administrator_always_gets_in(run_worker):
    async def fill_worker(worker):
        await worker.send_request(STREAM, "subscriber")
        for _ in range(DESCRIPTOR_LIMIT):
            assert " 200 " in await worker.send_request("/v1/site", "subscriber")
        await wait_until(lambda: sum(worker.list_open_flags()) == MAX_AUTHENTICATED_COUNT)
        for _ in range(MAX_AUTHENTICATED_COUNT - 1):
            assert " 200 " in await worker.send_request(STREAM, "subscriber")
        assert " 503 " in await worker.send_request(STREAM, "subscriber")
        assert " 200 " in await worker.send_request("/v1/site", "admin")
        assert worker.stream_count == MAX_AUTHENTICATED_COUNT
        worker.connections[0][1].close()
        await wait_until(lambda: worker.stream_count < MAX_AUTHENTICATED_COUNT)
        assert " 200 " in await worker.send_request(STREAM, "subscriber")

    run_worker(fill_worker)


@pytest.mark.parametrize("token", ["", "subscriber"])
@pytest.mark.parametrize(
    ("headers", "body"),
    [
        ("Content-Encoding: gzip\r\n", gzip.compress(bytes(20 << 20))),
        ("Transfer-Encoding: chunked\r\n", b"1\r\nx\r\n" * 200_000),
        ("", bytes(1 << 20)),
    ],
    ids=["gzip", "chunks", "plain"],
)
def test_only_the_start_of_a_body_is_parsed(run_worker, monkeypatch, token, headers, body):
    sizes, feed_data = [], StreamReader.feed_data

    def record_size(reader, data, *arguments):
        sizes.append(len(data))
        return feed_data(reader, data, *arguments)

    async def send_body(worker):
        assert " 5" not in (await worker.send_request("/v1/site", token, headers, body))[:10]
        reader, writer = worker.connections[0]
        if "gzip" in headers:
            writer.write(b"GET /healthz HTTP/1.0\r\n\r\n")
        with contextlib.suppress(ConnectionError):
            await reader.read()

    monkeypatch.setattr("aiohttp.StreamReader.feed_data", record_size)
    run_worker(send_body)
    assert 0 < sum(sizes) <= 32 << 10


def test_requests_of_open_connections_are_parsed_within_the_throttle(run_worker, monkeypatch):
    """Many connections can send at once, long after the throttle has admitted each of them."""
    slice_sizes, data_received = [], web.RequestHandler.data_received

    def record_size(handler, data):
        slice_sizes[-1] += len(data)
        data_received(handler, data)

    async def acquire_slice():
        slice_sizes.append(0)

    async def send_bodies(worker):
        worker.throttle.acquire_slice = acquire_slice
        await acquire_slice()
        headers, body = "Transfer-Encoding: chunked\r\n", b"1\r\nx\r\n" * 5000 + b"0\r\n\r\n"
        connections = [await worker.open_connection() for _ in range(MAX_ANONYMOUS_COUNT)]
        answers = await asyncio.gather(
            *(worker.send_request("/v1/site", "", headers, body, item) for item in connections)
        )
        assert all(" 401 " in answer for answer in answers)
        await wait_until(lambda: sum(slice_sizes) > len(body) * len(connections))

    monkeypatch.setattr("aiohttp.web.RequestHandler.data_received", record_size)
    run_worker(send_bodies)
    assert max(slice_sizes) <= 1 << 10


def test_administrator_sends_large_bodies_over_one_connection(run_worker):
    async def send_bodies(worker):
        connection = await worker.open_connection()
        for size in (5 << 20, 10, 40_000, 1 << 20):
            answer = await worker.send_request(
                "/v1/admin/proposal", "admin", body=bytes(size), connection=connection
            )
            assert f"Body-Bytes: {size}\r\n" in answer

    run_worker(send_bodies)


def test_limit_on_bytes_applies_to_each_request(run_worker):
    async def send_requests(worker):
        connection, header = await worker.open_connection(), f"A: {'a' * 8000}\r\n"
        for _ in range(20):
            assert " 200 " in await worker.send_request("/healthz", "", header, b"", connection)
        with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
            await worker.send_request("/healthz", "", header * 5, b"", connection)

    run_worker(send_requests)


def test_closed_connections_release_their_buffers_without_the_cyclic_collector(run_worker):
    def count_tls_connections():
        return sum(type(item) is ssl.SSLObject and item.server_side for item in gc.get_objects())

    async def reconnect_repeatedly(worker):
        initial_count = count_tls_connections()
        for path in ["/healthz", STREAM] * 4:
            assert " 200 " in await worker.send_request(path, "subscriber")
            worker.connections[-1][1].close()
        await wait_until(lambda: not worker.stream_count)
        await wait_until(lambda: count_tls_connections() <= initial_count + 1)

    gc.disable()
    try:
        run_worker(reconnect_repeatedly)
    finally:
        gc.enable()


def test_unknown_expectation_is_refused(run_worker):
    async def send_expectation(worker):
        assert " 417 " in await worker.send_request("/healthz", headers="Expect: é\r\n")

    run_worker(send_expectation)


@pytest.mark.parametrize("token", ["revoked", "subscriber"])
def test_refused_reread_waits_for_the_throttle(run_worker, token):
    async def send_reread(worker):
        worker.read_throttle.acquire_slice = acquire_slice = mock.AsyncMock()
        assert " 40" in await worker.send_request("/v1/intersections/7/results/1", token)
        acquire_slice.assert_awaited_once()

    run_worker(send_reread)


@pytest.mark.parametrize("cause", ["revocation", "client_exit"])
def test_many_streams_end_in_batches(run_worker, cause):
    async def end_streams(worker):
        for _ in range(MAX_AUTHENTICATED_COUNT):
            await worker.send_request(STREAM, "subscriber")
        if cause == "revocation":
            worker.authorizer.set_access_list(build_access_list("admin"), [])
        else:
            for _, writer in worker.connections:
                writer.transport.abort()
        drops = []
        while count := worker.stream_count:
            await asyncio.sleep(0)
            drops.append(count - worker.stream_count)
        assert max(drops) <= 20

    run_worker(end_streams)


def test_peer_port_keeps_few_connections_without_a_certificate(tls_contexts, monkeypatch):
    async def leak_connections():
        router = PeerListener(asyncio.Protocol, tls_contexts.peer_server, lambda _: None)
        async with await asyncio.get_running_loop().create_server(
            lambda: router, "127.0.0.1"
        ) as server:
            address = server.sockets[0].getsockname()
            connections = [await asyncio.open_connection(*address) for _ in range(100)]
            await wait_until(lambda: sum(reader.at_eof() for reader, _ in connections) == 36)

    monkeypatch.setattr("polefuse.server.network.peer_listener._HANDSHAKE_TIMEOUT_S", 100)
    uvloop.run(leak_connections())
