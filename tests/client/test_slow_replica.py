"""The client leaves the replica that its route names as lacking CPU time."""

import asyncio
import json
import time
from contextlib import aclosing

from aiohttp import web

from tests.support.client.client import ScriptedReplica, render_record, run_against_replicas


def test_client_moves_its_stream_from_the_slow_replica_and_back(monkeypatch):
    get_route, slow_nodes, open_nodes = ScriptedReplica.get_route, [None], set()

    async def get_route_with_slow_node(replica, request):
        route = json.loads((await get_route(replica, request)).text)
        return web.json_response(route | {"slow_node": slow_nodes[-1]})

    async def stream_without_end(replica, request):
        await (response := web.StreamResponse()).prepare(request)
        open_nodes.add(node := replica.frames[0])
        try:
            while True:
                await response.write(render_record(int(time.monotonic() * 10)))
                await asyncio.sleep(0.05)
        finally:
            open_nodes.discard(node)

    async def follow_changes(client, _):
        async with aclosing(client.subscribe(0)) as stream, asyncio.timeout(90):
            for slow_node, expected_nodes in ((None, {0, 1}), (0, {1, 2}), (1, {0, 2})):
                slow_nodes.append(slow_node)
                while open_nodes != expected_nodes:
                    await anext(stream)
            return {*open_nodes}

    monkeypatch.setattr(ScriptedReplica, "get_route", get_route_with_slow_node)
    monkeypatch.setattr(ScriptedReplica, "stream_results", stream_without_end)
    monkeypatch.setattr("polefuse.client.subscription.ROUTE_LIFETIME_RANGE_S", (0.6, 0.6))
    assert run_against_replicas([[0], [1], [2]], follow_changes) == {0, 2}
