"""A node that is cut off from its peers still answers with its old topology."""

import asyncio
import itertools
import time
from contextlib import aclosing, asynccontextmanager, nullcontext
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from polefuse.cli.client_options import resolve_intersection
from polefuse.client import Client, RequestError
from polefuse.client.event_stream import StreamFormat
from polefuse.config.topology import SectorRoute, build_topology
from tests.support.sites import build_nodes, build_test_site

TOPOLOGY = build_topology(build_test_site(1, 1, build_nodes(3, 2)))
URLS = [url for node in TOPOLOGY.nodes for url in node.urls]


def run_client(answer_request, action, urls=URLS, stale_urls=URLS[:2]):
    """answer_request takes whether the request is for one of stale_urls."""

    async def fetch_body(url):
        return msgspec.json.encode(answer_request(url.startswith(tuple(stale_urls))))

    async def run_action():
        async with Client(urls, "token") as client, asyncio.timeout(10):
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


@pytest.mark.parametrize("url", [URLS[0], URLS[1], "https://alias"])
def test_topology_from_one_stale_url_is_current(url):
    def answer_request(is_stale):
        return replace(TOPOLOGY, revision=1 if is_stale else 2)

    assert run_client(answer_request, Client.get_topology, [url], [url, *URLS[:2]]).revision == 2


def test_topology_is_the_newer_of_two_zones():
    nodes = [replace(node, zone=zone) for node, zone in zip(TOPOLOGY.nodes, "aab", strict=True)]

    def answer_request(is_stale):
        return replace(TOPOLOGY, nodes=nodes, revision=1 if is_stale else 2)

    assert run_client(answer_request, Client.get_topology, stale_urls=URLS[:4]).revision == 2


@pytest.mark.parametrize(("stale_url_count", "new_revision"), [(4, 2), (2, 0)])
def test_limited_token_gets_the_newest_names(stale_url_count, new_revision):
    def answer_request(is_stale):
        name, revision = ("old", 1) if is_stale else ("new", new_revision)
        raise RequestError(403, "limited", {0: name}, revision)

    with pytest.raises(RequestError) as refusal:
        run_client(answer_request, Client.get_topology, stale_urls=URLS[:stale_url_count])
    assert refusal.value.intersection_names == {0: "new"}


def test_shared_stream_learns_a_removal_from_the_node_that_omits_it(monkeypatch):
    async def iterate_results(_):
        for frame in itertools.count():
            await asyncio.sleep(0.05)
            yield frame, b""

    def open_response(url, _):
        if url.startswith(tuple(URLS[:2])):
            raise ConnectionResetError
        return nullcontext()

    async def wait_for_removal(client):
        client.connection.open_response = open_response
        async for event in client.subscribe(0):
            if event.is_removed:
                return

    # Every result is of intersection 1.
    stream_format = StreamFormat("", iterate_results, lambda _: 1, None)
    monkeypatch.setattr("polefuse.client.client.BINARY_FORMAT", stream_format)
    monkeypatch.setattr("polefuse.client.shared_streams.READ_TIMEOUT_S", 0.5)
    replicas = TOPOLOGY.sectors[0].replicas
    run_client(lambda is_stale: SectorRoute(0, 0, replicas, not is_stale), wait_for_removal)


@pytest.mark.parametrize(("has_peers", "expected"), [(True, 1), (False, 0)])
def test_limited_token_with_one_url_resolves_current_names(has_peers, expected):
    async def fetch_body(url):
        if not url.endswith("/v1/site"):
            return msgspec.json.encode(SectorRoute(0, 0, TOPOLOGY.sectors[0].replicas))
        if url.startswith(tuple(URLS[:2])):
            raise RequestError(403, "limited", {0: "Elm", 1: "Oak"}, 1)
        if not has_peers:
            raise ConnectionRefusedError
        raise RequestError(403, "limited", {0: "Oak", 1: "Elm"}, 2)

    async def resolve_name(client):
        client.connection.fetch_body = fetch_body
        return await resolve_intersection(client, "Elm")

    assert run_client(None, resolve_name, URLS[:1]) == expected


def test_healthy_subscription_follows_a_new_order_of_the_replicas(monkeypatch):
    async def iterate_results(_):
        while True:
            await asyncio.sleep(0.02)
            yield int(time.monotonic() * 10), b""

    @asynccontextmanager
    async def open_response(url, _):
        open_urls.append(base_url := url.partition("/v1")[0])
        try:
            yield
        finally:
            open_urls.remove(base_url)

    async def reorder_replicas(client):
        client.connection.open_response = open_response
        async with aclosing(client.subscribe(0)) as events:
            for _ in range(2):
                while set(open_urls) != {replica.url for replica in replicas[:2]}:
                    await anext(events)
                replicas[1:] = replicas[:0:-1]

    def parse_result(_):
        return SimpleNamespace(capture_time_ms=time.time() * 1000)

    stream_format = StreamFormat("", iterate_results, lambda _: 0, parse_result)
    monkeypatch.setattr("polefuse.client.client.BINARY_FORMAT", stream_format)
    monkeypatch.setattr("polefuse.client.subscription.ROUTE_LIFETIME_RANGE_S", (0.5, 1))
    monkeypatch.setattr("polefuse.client.replica_selection._SPARE_HOLD_S", 0.5)
    replicas, open_urls = list(TOPOLOGY.sectors[0].replicas), []
    run_client(lambda _: SectorRoute(0, 0, replicas), reorder_replicas)


@pytest.mark.parametrize("has_moved", [True, False])
def test_end_of_a_stream_asks_only_its_address_and_follows_a_move_at_once(monkeypatch, has_moved):
    old_replicas = TOPOLOGY.sectors[0].replicas
    old_url, new_url = old_replicas[1].url, "http://127.0.0.1:1"
    new_replicas = [old_replicas[0], old_replicas[2], replace(old_replicas[1], url=new_url)]
    open_urls, asked_urls, stream_end = [], [], asyncio.Event()

    async def iterate_results(base_url):
        yield 1, b""
        await (stream_end if base_url == old_url else asyncio.Event()).wait()
        raise ConnectionResetError

    @asynccontextmanager
    async def open_response(url, _):
        open_urls.append(base_url := url.partition("/v1")[0])
        yield base_url

    async def fetch_body(url):
        asked_urls.append(url.partition("/v1")[0])
        if stream_end.is_set() and not has_moved:
            raise ConnectionRefusedError
        replicas = new_replicas if stream_end.is_set() else old_replicas
        return msgspec.json.encode(SectorRoute(0, 0, replicas))

    async def end_stream(client):
        client.connection.open_response, client.connection.fetch_body = open_response, fetch_body
        async with aclosing(client.subscribe(0)) as events:
            while len(open_urls) < 2:
                await anext(events)
            asked_urls.clear()
            stream_end.set()
            while not asked_urls or (has_moved and len(open_urls) < 4):
                await anext(events)

    def parse_result(_):
        return SimpleNamespace(capture_time_ms=time.time() * 1000)

    stream_format = StreamFormat("", iterate_results, lambda _: 0, parse_result)
    monkeypatch.setattr("polefuse.client.client.BINARY_FORMAT", stream_format)
    for name in ("SELECTION_INTERVAL_S", "_RECONNECT_INTERVAL_S"):  # so that no timer can help
        monkeypatch.setattr(f"polefuse.client.subscription.{name}", 60)
    run_client(None, end_stream)
    assert asked_urls == [old_url]
    assert set(open_urls[2:]) == ({old_replicas[2].url, new_url} if has_moved else set())
