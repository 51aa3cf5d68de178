"""Shared helpers for the tests of peer links."""

import asyncio
import contextlib
import socket

import pytest
from msgspec.structs import replace

from polefuse.config.site import Replica
from polefuse.config.site_directory import write_site_directory
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.runtime.environment import NodeEnvironment
from tests.support.process_cluster import load_tls_contexts
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(1, 1, build_nodes(3, workers=1))
CLIENT, SERVER = Replica(0, 0), Replica(1, 0)


@pytest.fixture
def directory(tmp_path):
    return write_site_directory(tmp_path / "site", SITE)


async def wait_until(is_satisfied):
    async with asyncio.timeout(30):
        while not is_satisfied():
            await asyncio.sleep(0.005)


@contextlib.asynccontextmanager
async def open_links(
    directory, client_tls=None, environment=None, host="127.0.0.1", client_host="127.0.0.1"
):
    """Yield node 0's links, node 1's links and the messages that either has received."""
    messages = []

    def create_links(local, tls=None):
        tls = tls or load_tls_contexts(directory, SITE.nodes[local.node])

        def record_messages(received):
            messages.extend((*peer, *message) for peer, items in received for message in items)
            links.flush_messages()

        links = PeerLinks(local, tls, record_messages, environment or NodeEnvironment())
        return links

    client, server = create_links(CLIENT, client_tls), create_links(SERVER)
    listener = socket.create_server(("127.0.0.1", 0))
    with contextlib.ExitStack() as stack:
        for links, item in ((client, socket.create_server((client_host, 0))), (server, listener)):
            stack.callback((await links.start_server(item)).close)
            stack.callback(links.peer_socket.close)
        node = replace(SITE.nodes[1], host=host, port=listener.getsockname()[1] - 1)
        client.set_peers({(node, 0)})
        yield client, server, messages
        client.set_peers(set())
