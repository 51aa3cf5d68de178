"""The real-time subscribers against a local mock of the replicas' API."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import aiohttp
import numpy as np
import pytest
from aiohttp import test_utils, web

from polefuse.codec.bundle import load_bundle
from polefuse.results.packing import pack_abstain
from polefuse.results.row_records import OUTCOME_STREAM_TYPE, parse_record_intersection
from polefuse.results.row_stream import format_outcome_record
from polefuse.results.tables import AbstainReason
from polefuse.simulation.real import subscribers
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.rereads import Endpoint
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.contexts import build_virtual_contexts

pytestmark = pytest.mark.wall_clock

INTERSECTION_COUNT = 5
HUNG_NODE = 2


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def replace_first_replica(context):
    route_nodes, request_counts = [0, 1, 2], Counter()

    def get_url(node):
        return str(server.make_url(f"/{node}"))

    async def get_route(request):
        replicas = [{"node": node, "url": get_url(node)} for node in route_nodes]
        return web.json_response({"sector": 0, "phase_ms": 0, "replicas": replicas})

    async def stream_results(request):
        node = int(request.match_info["node"])
        request_counts[node] += 1
        try:
            if node != HUNG_NODE:
                await web.StreamResponse().prepare(request)
            await asyncio.Event().wait()
        finally:
            request_counts[node] -= 1

    application = web.Application()
    application.router.add_get("/{node}/v1/intersections/{id}", get_route)
    application.router.add_get("/{node}/v1/intersections/{id}/results", stream_results)
    server = test_utils.TestServer(application)
    async with server, aiohttp.ClientSession() as session, asyncio.TaskGroup() as group:
        api = SimpleNamespace(headers={}, tls_context=None)
        sector = subscribers._ShardSubscribers([context], api, FaultBoard(), None, group)
        sector.endpoints = [Endpoint(node, get_url(node)) for node in route_nodes]
        follower = group.create_task(sector.follow_route(session))
        for first_node in (0, 3):
            route_nodes[0] = first_node
            expected = Counter(
                {first_node: INTERSECTION_COUNT, 1: INTERSECTION_COUNT, HUNG_NODE: 1}
            )
            await wait_until(lambda expected=expected: request_counts == expected)
        follower.cancel()
        sector.close()


def test_streams_follow_the_route_and_probe_a_hung_replica_one_at_a_time(monkeypatch):
    monkeypatch.setattr(subscribers, "_ROUTE_POLL_INTERVAL_S", 0.01)
    site, streams = {"intersections": INTERSECTION_COUNT}, {"connections": "per_intersection"}
    scenario = parse_scenario({"site": site, "subscribers": streams})
    (context,) = build_virtual_contexts(scenario, load_bundle("compact"))
    asyncio.run(replace_first_replica(context))


def build_two_shards(**subscriber_settings):
    document = {
        "site": {"intersections": 8, "intersections_per_sector": 2},
        "cluster": {"sectors_per_shard": 2},
        "subscribers": subscriber_settings,
    }
    return build_virtual_contexts(parse_scenario(document), load_bundle("compact"))


@pytest.mark.parametrize(
    ("connections", "expected_groups"),
    [("per_sector", [[0, 1], [2, 3]]), ("per_intersection", [[0], [1], [2], [3]])],
)
def test_sectors_of_a_shard_share_their_streams(connections, expected_groups):
    groups = subscribers.group_contexts(build_two_shards(connections=connections))
    assert [[context.sector.id for context in group] for group in groups] == expected_groups


async def receive_shard_outcome(contexts):
    """Return the queries of the streams, and by sector the intersections of its deliveries."""
    queries, batches = [], {}
    outcome = pack_abstain("ab", 0, np.arange(4), AbstainReason.OUTAGE)

    async def stream_results(request):
        response = web.StreamResponse(headers={"Content-Type": OUTCOME_STREAM_TYPE})
        await response.prepare(request)
        await response.write(format_outcome_record(7, outcome))
        queries.append(request.query["intersections"])
        await asyncio.Event().wait()

    def has_batches():
        shard.submit_deliveries()
        return batches

    application = web.Application()
    application.router.add_get("/v1/sectors/{id}/results", stream_results)
    server = test_utils.TestServer(application)
    async with server, asyncio.TaskGroup() as group:
        api = SimpleNamespace(headers={}, tls_context=None)
        queue = SimpleNamespace(submit_batch=batches.__setitem__)
        shard = subscribers._ShardSubscribers(contexts, api, FaultBoard(), queue, group)
        shard.endpoints = [Endpoint(0, str(server.make_url("")))]
        await wait_until(has_batches)
        shard.close()
    return queries, {
        sector: [parse_record_intersection(record) for record, _ in deliveries]
        for sector, deliveries in batches.items()
    }


@pytest.mark.parametrize(
    ("rows", "expected_query", "expected_ids"),
    [(slice(0, 2), "0,1,2,3", {0: [0, 1], 1: [2, 3]}), (slice(1, 2), "2,3", {1: [2, 3]})],
)
def test_packed_stream_of_a_shard_is_recorded_by_sector(rows, expected_query, expected_ids):
    contexts = build_two_shards(stream="packed", replicas="all")[rows]
    assert asyncio.run(receive_shard_outcome(contexts)) == ([expected_query], expected_ids)
