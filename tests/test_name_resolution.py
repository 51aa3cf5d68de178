"""Connections to a host whose lookups are slow or fail."""

import asyncio
import socket
import threading
import time

import pytest

from polefuse import name_resolution
from polefuse.client import Client
from polefuse.config.site_directory import write_site_directory
from polefuse.name_resolution import resolve_host
from tests.support.client.client import render_line, run_against_replicas
from tests.support.server.peer_links import SERVER, SITE, open_links, wait_until

pytestmark = pytest.mark.wall_clock


class NameServer:
    """Answers for localhost in place of the system."""

    def __init__(self):
        self.address, self.delay_s, self.lookup_count = "127.0.0.1", 0, 0
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self._get_addresses = socket.getaddrinfo

    def get_addresses(self, host, *arguments, **options):
        if host == "localhost":
            self.lookup_count += 1
            time.sleep(self.delay_s)
            self.is_responsive.wait(30)
            if (host := self.address) is None:
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return self._get_addresses(host, *arguments, **options)


@pytest.fixture
def name_server(monkeypatch):
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.get_addresses)
    monkeypatch.setattr(name_resolution, "_entries", {})
    monkeypatch.setattr(name_resolution, "_REFRESH_INTERVAL_S", 0)
    yield server
    server.is_responsive.set()


def test_peer_connects_when_a_lookup_outlasts_the_connect_timeout(name_server, tmp_path):
    directory = write_site_directory(tmp_path / "site", SITE)
    name_server.delay_s = 1.2

    async def connect_peer():
        async with open_links(directory, host="localhost") as (client, _, _):
            await wait_until(lambda: client.is_connected(SERVER))

    asyncio.run(connect_peer())
    assert name_server.lookup_count


def test_client_connects_when_a_lookup_outlasts_the_connect_timeout(name_server):
    name_server.delay_s = 3.5

    async def reread_frame(_, urls):
        async with Client(urls[0].replace("127.0.0.1", "localhost"), "secret") as client:
            return await client.get_result_json(0, 1)

    assert run_against_replicas([[1]], reread_frame) == render_line(1)


def test_previous_addresses_serve_while_a_lookup_blocks_or_fails(name_server):
    async def resolve_in_turn():
        assert await resolve_host("localhost") == ["127.0.0.1"]
        name_server.is_responsive.clear()
        for _ in range(3):
            assert await resolve_host("localhost") == ["127.0.0.1"]
        assert name_server.lookup_count <= 2
        name_server.address = None
        name_server.is_responsive.set()
        while name_server.lookup_count < 4:
            assert await resolve_host("localhost") == ["127.0.0.1"]
        name_server.address = "127.0.0.2"
        while await resolve_host("localhost") != ["127.0.0.2"]:
            pass

    asyncio.run(asyncio.wait_for(resolve_in_turn(), 30))


def test_malformed_name_raises_os_error(name_server):
    with pytest.raises(OSError, match=r"cannot resolve host 'alpha\.\.test'"):
        asyncio.run(resolve_host("alpha..test"))
