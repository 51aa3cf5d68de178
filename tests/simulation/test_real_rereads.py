"""The final reread of a real run, against a stand-in for a replica."""

import asyncio
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import test_utils, web

from polefuse.codec.bundle import load_bundle
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.rereads import Endpoint, Rereader
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.contexts import build_virtual_contexts

pytestmark = pytest.mark.wall_clock


def test_final_reread_continues_after_lost_frames():
    settings = {"duration_s": 1, "site": {"intersections": 1}, "subscribers": {"stream": "sse"}}
    (context,) = build_virtual_contexts(parse_scenario(settings), load_bundle("compact"))
    frames, statuses = context.recorded_frames, {}
    lost_frames = frames[3:6]

    async def send_history(request):
        first_frame = int(request.query["first_frame"])
        if first_frame in lost_frames:
            raise web.HTTPGone
        response = web.StreamResponse()
        await response.prepare(request)
        for frame in range(first_frame, frames.stop):
            if frame in lost_frames:
                request.transport.close()
                break
            await response.write(b'{"intersection":0,"frame":%d}\n' % frame)
            await asyncio.sleep(0.01)
        return response

    def record_reread(_intersection, frame, _node, _requested_ns, http_status, _digest=None):
        statuses[frame] = http_status

    async def reread_history():
        application = web.Application()
        application.router.add_get("/v1/sectors/0/history", send_history)
        async with test_utils.TestServer(application) as server, aiohttp.ClientSession() as session:
            recorder = SimpleNamespace(record_reread=record_reread)
            rereader = Rereader(context, session, FaultBoard(), recorder)
            await rereader.reread_history(Endpoint(0, str(server.make_url(""))))

    asyncio.run(reread_history())
    assert statuses == {frame: 410 if frame in lost_frames else 200 for frame in frames}
