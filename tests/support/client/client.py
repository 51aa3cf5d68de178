"""Shared helpers for the tests of client."""

import asyncio
from contextlib import AsyncExitStack

from aiohttp import test_utils, web

from polefuse.client import Client
from polefuse.results.packing import pack_outcome
from polefuse.results.rendering import render_result
from polefuse.results.row_records import ROW_STREAM_TYPE
from polefuse.results.row_stream import split_outcome
from tests.support.outcomes import build_outcome


def render_line(frame):
    return render_result(pack_outcome(build_outcome(frame, 1)), frame, 0)


def render_record(frame):
    return split_outcome(pack_outcome(build_outcome(frame, 1)), frame).extract_contents()[0]


class ScriptedReplica:
    """Holds the given frames. A live stream sends them all and then stays silent."""

    def __init__(self, frames, urls):
        self.frames, self.urls = frames, urls
        self.application = web.Application()
        self.application.router.add_get("/v1/site", self.refuse_limited_token)
        self.application.router.add_get("/v1/intersections/0", self.get_route)
        self.application.router.add_get("/v1/intersections/0/results", self.stream_results)
        self.application.router.add_get("/v1/intersections/0/results/{frame}", self.get_result)

    async def refuse_limited_token(self, request):
        return web.json_response({"error": "this token reads only intersections 0"}, status=403)

    async def get_route(self, request):
        if request.headers["Authorization"] != "Bearer secret":
            return web.json_response({"error": "invalid token"}, status=401)
        replicas = [{"node": node, "url": url} for node, url in enumerate(self.urls)]
        return web.json_response({"sector": 0, "phase_ms": 0, "replicas": replicas})

    async def get_result(self, request):
        frame = int(request.match_info["frame"])
        if self.frames is None:
            return web.json_response({"error": "unknown intersection"}, status=404)
        if frame not in self.frames:
            return web.json_response({"error": "not known yet"}, status=503)
        return web.Response(body=render_line(frame))

    async def stream_results(self, request):
        response = web.StreamResponse()
        await response.prepare(request)
        for frame in self.frames:
            if request.headers["Accept"] == ROW_STREAM_TYPE:
                await response.write(render_record(frame))
            elif (
                int(request.headers.get("Last-Event-ID", 0))
                < frame
                <= int(request.query.get("until", frame))
            ):
                await response.write(b"id: %d\ndata: %b\n\n" % (frame, render_line(frame)))
        if "Last-Event-ID" not in request.headers:
            await asyncio.Event().wait()
        return response


def run_against_replicas(frames_by_replica, action, token="secret"):
    async def run_action():
        urls = []
        async with AsyncExitStack() as stack:
            for frames in frames_by_replica:
                server = test_utils.TestServer(ScriptedReplica(frames, urls).application)
                await stack.enter_async_context(server)
                urls.append(f"http://127.0.0.1:{server.port}")
            return await action(await stack.enter_async_context(Client(urls[0], token)), urls)

    render_line(1)  # compiles the kernels before any timeout runs
    render_record(1)
    return asyncio.run(run_action())
