"""One client cannot stop `polefuse studies`."""

import asyncio
import os
import resource
import socket
import ssl
import urllib.request
from contextlib import ExitStack, suppress
from datetime import UTC
from pathlib import Path

import aiohttp
import pytest
import uvloop
from aiohttp import web

from polefuse import http_server
from polefuse.archive import count_query
from polefuse.archive.catalog import Catalog
from polefuse.archive.count_query import CountQuery, iterate_count_csv
from polefuse.archive.layout import DAY_FRAMES
from polefuse.archive.store import Store
from polefuse.config.certificates import create_authority, create_node_certificate
from polefuse.config.site import Node
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.scenes import LEFT, MIDNIGHT, THROUGH, Archive, Scene
from tests.support.fork_server import COMMAND, start_process
from tests.support.process_cluster import wait_until

DESCRIPTOR_LIMIT = 128


@pytest.fixture
def location(tmp_path):
    scene = Scene()
    for index in range(8):
        scene.add_user(MIDNIGHT + 60 * index, (LEFT, THROUGH)[index // 4], turn_deg=90 * index)
    Archive(str(tmp_path)).write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    return str(tmp_path)


def test_counts_of_a_long_period_are_formatted_in_bounded_parts(location):
    query = CountQuery([0], range(MIDNIGHT, MIDNIGHT + 730 * DAY_FRAMES), UTC)
    assert max(map(len, iterate_count_csv(Catalog(Store(location)), query))) < 16 << 20


def test_parts_and_groups_do_not_change_the_counts(location, monkeypatch):
    def format_counts():
        query = CountQuery([0, 1], range(MIDNIGHT - DAY_FRAMES, MIDNIGHT + DAY_FRAMES), UTC)
        return b"".join(iterate_count_csv(Catalog(Store(location)), query))

    expected_content = format_counts()
    monkeypatch.setattr(count_query, "_MAX_GROUP_BIN_COUNT", 1)
    monkeypatch.setattr(count_query, "_MAX_PART_ROW_COUNT", 50)
    assert format_counts() == expected_content


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_stalled_handshakes_are_closed_before_a_running_request(tmp_path, monkeypatch, run_loop):
    monkeypatch.setattr(http_server, "_MAX_CONNECTION_COUNT", 4)
    pair = create_node_certificate(authority := create_authority(), Node(0, "n", "127.0.0.1"))
    (pem_path := tmp_path / "node.pem").write_text(pair.certificate + pair.private_key)
    (tls := ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)).load_cert_chain(pem_path)
    client_tls = ssl.create_default_context(cadata=authority.certificate)

    async def fetch_texts(port):
        has_started, may_finish = asyncio.Event(), asyncio.Event()

        async def answer_request(request):
            has_started.set()
            await may_finish.wait()
            return web.Response(text="done")

        async def fetch_text():
            url = f"https://127.0.0.1:{port}/"
            async with (
                aiohttp.ClientSession() as session,
                session.get(url, ssl=client_tls) as response,
            ):
                return await response.text()

        (application := web.Application()).router.add_get("/", answer_request)
        async with http_server.serve_http(application, "127.0.0.1", port, tls), asyncio.timeout(50):
            request = asyncio.create_task(fetch_text())
            await has_started.wait()
            streams = [await asyncio.open_connection("127.0.0.1", port) for _ in range(20)]
            assert [await reader.read() for reader, _ in streams[:17]] == [b""] * 17
            may_finish.set()
            texts = [await request, *[await fetch_text() for _ in range(8)]]
            for _, writer in streams:
                writer.close()
            return texts

    with reserve_ports(1) as port:
        assert run_loop(fetch_texts(port)) == ["done"] * 9


def is_page_served(port):
    with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/", None, 3):
        return True
    return False


def test_idle_connections_do_not_stop_the_studies_page(location):
    with reserve_ports(1) as port, Path(os.devnull).open("wb") as log, ExitStack() as stack:
        options = f"--listen=127.0.0.1:{port}", f"--url=http://127.0.0.1:{port}"
        process = start_process([*COMMAND, "studies", location, *options], stdout=log, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)
        wait_until(lambda: is_page_served(port))
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
        for _ in range(DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        assert is_page_served(port)
