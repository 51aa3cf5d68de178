"""A node that is cut off from its peers still answers with its old topology."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from polefuse.client import Client, RequestError
from polefuse.config.topology import SectorRoute, build_topology
from tests.config.sites import build_nodes, build_test_site

TOPOLOGY = build_topology(build_test_site(1, 1, build_nodes(3, 2)))
URLS = [url for node in TOPOLOGY.nodes for url in node.urls]


def run_client(answer_request, action):
    """answer_request takes whether the request is for the first node, which is stale."""

    async def fetch_body(url):
        return msgspec.json.encode(answer_request(url.startswith(tuple(URLS[:2]))))

    async def run_action():
        async with Client(URLS, "token") as client, asyncio.timeout(10):
            client.connection.fetch_body = fetch_body
            return await action(client)

    return asyncio.run(run_action())


@pytest.mark.parametrize(("other_revision", "expected"), [(3, 3), (1, 2), (None, 2)])
def test_topology_is_the_newer_of_two_nodes(other_revision, expected):
    def answer_request(is_first):
        if not (is_first or other_revision):
            raise ConnectionRefusedError
        return replace(TOPOLOGY, revision=2 if is_first else other_revision)

    assert run_client(answer_request, Client.get_topology).revision == expected


def test_limited_token_gets_the_names_of_most_nodes():
    def answer_request(is_first):
        raise RequestError(403, "limited", {0: "old" if is_first else "new"})

    with pytest.raises(RequestError) as refusal:
        run_client(answer_request, Client.get_topology)
    assert refusal.value.intersection_names == {0: "new"}


def test_subscription_learns_a_removal_from_the_node_that_reports_it():
    def open_response(url, _):
        raise ConnectionResetError if url.startswith(URLS[0]) else RequestError(410, "removed")

    async def wait_for_removal(client):
        client.connection.open_response = open_response
        async for event in client.subscribe(0):
            if event.is_removed:
                return

    replicas = TOPOLOGY.sectors[0].replicas
    run_client(lambda is_first: SectorRoute(0, 0, replicas, not is_first), wait_for_removal)
