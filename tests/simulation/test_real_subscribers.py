"""The real-time subscribers against a local mock of the replicas' API."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import aiohttp
from aiohttp import test_utils, web

from polefuse.codec.bundle import load_bundle
from polefuse.simulation.real import subscribers
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.rereads import Endpoint
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.contexts import build_virtual_contexts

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
        sector = subscribers._SectorSubscribers(context, api, FaultBoard(), None, group)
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
    scenario = parse_scenario({"site": {"intersections": INTERSECTION_COUNT}})
    (context,) = build_virtual_contexts(scenario, load_bundle("compact"))
    asyncio.run(replace_first_replica(context))
