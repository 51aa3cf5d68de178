"""The endpoints that read and save the site's map."""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Final, cast

import msgspec
from aiohttp import web

from polefuse.config.site_file import SiteHeader
from polefuse.config.topology import SectorRoute
from polefuse.maps import documents
from polefuse.maps.documents import (
    NO_FEATURES,
    Feature,
    IntersectionDocument,
    MapContext,
    compute_map_hash,
    decode_sector_map,
)
from polefuse.node_api.map_requests import MAP_REQUEST_MODULE, MapReply, MapRequest
from polefuse.server.api.authorization import SCOPE_KEY
from polefuse.server.api.responses import ApiError, UnknownIdError, build_json_response
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.configuration.maps import MapSynchronizer
from polefuse.server.runtime.worker_configuration import WorkerConfiguration

GEOJSON_TYPE: Final = "application/geo+json"
# Editors indent their files and write 15 decimals.
_MAX_UPLOAD_BYTES: Final = 8 * documents.MAX_INTERSECTION_BYTES
_SAVE_TIMEOUT_S: Final = 120.0
_CANCELLATION_POLL_INTERVAL_S: Final = 0.05
_LOWEST_PRIORITY: Final = 19
_CACHED_SECTOR_COUNT: Final = 16
_SLICE_BYTES: Final = 256 << 10


def _run_request(request: MapRequest, cancellation: threading.Event) -> MapReply:
    """Return once the process has exited.

    A cancellation does not kill it, since a later command would finish a round that it has begun.
    """
    deadline_s = time.monotonic() + _SAVE_TIMEOUT_S
    with (
        os.fdopen(os.memfd_create("map-reply"), "w+b") as output,
        subprocess.Popen(
            [sys.executable, "-P", "-m", MAP_REQUEST_MODULE], stdin=subprocess.PIPE, stdout=output
        ) as process,
    ):
        assert process.stdin is not None
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, process.pid, _LOWEST_PRIORITY)
        with contextlib.suppress(BrokenPipeError), process.stdin:
            process.stdin.write(msgspec.json.encode(request) + b"\n")
            process.stdin.flush()
            while process.poll() is None and time.monotonic() < deadline_s:
                if cancellation.wait(_CANCELLATION_POLL_INTERVAL_S):
                    break
        try:
            process.wait(max(deadline_s - time.monotonic(), 0))
            output.seek(0)
            return msgspec.json.decode(output.read(), type=MapReply)
        except (subprocess.TimeoutExpired, msgspec.DecodeError):
            process.kill()
    message = "the change did not finish, and may still take effect; repeat the request"
    return MapReply(HTTPStatus.SERVICE_UNAVAILABLE, message, may_take_effect=True)


class MapEndpoints:
    """Serves the maps that the configuration names, without parsing their features."""

    def __init__(
        self,
        synchronizer: MapSynchronizer,
        get_configuration: Callable[[], WorkerConfiguration],
        throttle: BackgroundThrottle,
    ) -> None:
        self._synchronizer, self._throttle = synchronizer, throttle
        self._get_configuration = get_configuration
        self._arrays: dict[str, dict[int, bytes]] = {}  # by hash, oldest first
        self._load_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()  # by hash
        self._saver = ThreadPoolExecutor(1)

    async def get_intersection_map(self, request: web.Request) -> web.Response:
        """Answer with one intersection's features and its centre."""
        configuration = self._get_configuration()
        site, (key, route) = configuration.site, self._find_route(request)
        sectors = [item for item in site.sectors if item.id == route.shard_id]
        if not sectors:
            message = f"sector {route.shard_id} is not served at this address"
            raise ApiError(HTTPStatus.MISDIRECTED_REQUEST, message, replicas=route.replicas)
        centre = next(item for item in sectors[0].intersections if item.id == key)
        array = NO_FEATURES
        if map_hash := dict(site.map_hashes).get(route.shard_id):
            array = (await self._load_arrays(route.shard_id, map_hash)).get(key, NO_FEATURES)
        context = MapContext(
            key,
            centre.name,
            centre.latitude,
            centre.longitude,
            site.get_range_m(centre),
            site.revision,
            compute_map_hash(array),
        )
        features = cast(list[Feature], msgspec.Raw(array))
        body = msgspec.json.encode(
            IntersectionDocument(documents.FORMAT_VERSION, context, features)
        )
        headers = {"ETag": f'"{context.tag}"', "Cache-Control": "no-store"}
        return web.Response(body=body, content_type=GEOJSON_TYPE, headers=headers)

    async def get_site_map(self, request: web.Request) -> web.StreamResponse:
        """Answer with the features of all intersections, or of one shard, that the token reads."""
        configuration = self._get_configuration()
        routes, scope = configuration.routes, set(map(int, request[SCOPE_KEY]))
        sectors = {routes[key].shard_id for key in scope if key in routes}
        if not re.fullmatch(r"[0-9]{0,18}", shard_text := request.query.get("shard", "")):
            message = f"shard must be an integer, got {shard_text!a:.50}"
            raise ApiError(HTTPStatus.BAD_REQUEST, message)
        response = web.StreamResponse(headers={"Content-Type": GEOJSON_TYPE})
        prefix = documents.COLLECTION_PREFIX
        for sector, map_hash in configuration.site.map_hashes:
            if (scope and sector not in sectors) or sector != int(shard_text or sector):
                continue
            await self._throttle.acquire_new_slice()
            try:
                arrays = await self._load_arrays(sector, map_hash)
            except ApiError:
                if not response.prepared:
                    raise
                if request.transport:  # Without its last chunk, the response reads as an error.
                    request.transport.abort()
                return response
            for key, array in arrays.items():
                if key in routes and not routes[key].is_removed and (key in scope or not scope):
                    await response.prepare(request)
                    await response.write(prefix)
                    prefix, features = documents.FEATURE_SEPARATOR, memoryview(array)[1:-1]
                    for start in range(0, len(features), _SLICE_BYTES):
                        await self._throttle.acquire_slice()
                        await response.write(features[start : start + _SLICE_BYTES])
        suffix = (b"" if response.prepared else prefix) + documents.COLLECTION_SUFFIX
        await response.prepare(request)
        await response.write(suffix)
        return response

    async def put_intersection_map(self, request: web.Request) -> web.Response:
        """Replace one intersection's features, as a new revision of the site."""
        key, _ = self._find_route(request)
        try:
            content = await request.clone(client_max_size=_MAX_UPLOAD_BYTES).read()
            text = content.decode("utf-8-sig")
        except UnicodeError as error:
            raise ApiError(HTTPStatus.BAD_REQUEST, f"the map must be UTF-8: {error}") from None
        tag = request.headers.get("If-Match", "*").strip('"')
        if (keep_phases := request.query.get("keep_phases", "false")) not in ("true", "false"):
            message = f"keep_phases must be true or false, got {keep_phases!a:.50}"
            raise ApiError(HTTPStatus.BAD_REQUEST, message)
        configuration = self._get_configuration()
        site = configuration.site
        map_request = MapRequest(
            SiteHeader(site.nodes, site.revision, site.destroyed_node_ids, (), site.generation),
            configuration.credentials.authorities_pem,
            request.headers["Authorization"].partition(" ")[2].strip(),
            key,
            text,
            None if tag == "*" else tag or "none",
            keep_phases == "true",
        )
        cancellation, loop = threading.Event(), asyncio.get_running_loop()
        try:  # A client that disconnects cancels this handler, and with it a save in the queue.
            reply = await loop.run_in_executor(self._saver, _run_request, map_request, cancellation)
        finally:
            cancellation.set()
        if reply.saved is None:
            fields = {"may_take_effect": True} if reply.may_take_effect else {}
            raise ApiError(reply.status, reply.error, **fields)
        return build_json_response(reply.saved)

    async def get_sector_map(self, request: web.Request) -> web.Response:
        """Answer with the stored file that has the requested hash."""
        map_hash, content = request.match_info["hash"], None
        if re.fullmatch(r"[0-9a-f]{32}", map_hash):
            content = await asyncio.to_thread(self._synchronizer.files.read_content, map_hash)
        if content is None:
            raise ApiError(HTTPStatus.NOT_FOUND, f"unknown map {map_hash!a:.50}")
        return build_json_response(content)

    async def put_sector_map(self, request: web.Request) -> web.Response:
        """Save a stored file. It is unused until a revision of the site names it."""
        content = await request.read()
        try:
            await asyncio.to_thread(decode_sector_map, content)
            await asyncio.to_thread(self._synchronizer.files.save_content, content)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise ApiError(HTTPStatus.BAD_REQUEST, f"not a sector's map: {error}") from None
        except OSError as error:
            raise ApiError(HTTPStatus.INSUFFICIENT_STORAGE, str(error)) from None
        return build_json_response(await asyncio.to_thread(compute_map_hash, content))

    def _find_route(self, request: web.Request) -> tuple[int, SectorRoute]:
        text = request.match_info["intersection"]
        if not re.fullmatch(r"[0-9]{1,18}", text):
            message = f"intersection must be an integer, got {text!a:.50}"
            raise ApiError(HTTPStatus.BAD_REQUEST, message)
        route = self._get_configuration().routes.get(int(text))
        if route is None or route.is_removed:
            raise UnknownIdError(f"unknown intersection {text}")
        return int(text), route

    async def _load_arrays(self, sector: int, map_hash: str) -> dict[int, bytes]:
        """Return the features by intersection ID. Concurrent requests share one copy."""
        async with self._load_locks.setdefault(map_hash, asyncio.Lock()):
            if (arrays := self._arrays.pop(map_hash, None)) is None:
                if (content := await self._synchronizer.load_content(map_hash)) is None:
                    message = f"no reachable node has the map of sector {sector}"
                    raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)
                arrays = decode_sector_map(content)
            self._arrays[map_hash] = arrays
        if len(self._arrays) > _CACHED_SECTOR_COUNT:
            del self._arrays[next(iter(self._arrays))]
        return arrays
