"""The endpoints through which a model bundle reaches the nodes."""

import asyncio
import re
from http import HTTPStatus

from aiohttp import web

from polefuse.bundles.store import BundleStore
from polefuse.errors import InputError
from polefuse.server.api.responses import ApiError, build_json_response


class BundleEndpoints:
    """Serves and accepts the archives of bundles."""

    def __init__(self, bundles: BundleStore) -> None:
        self._bundles = bundles

    async def get_bundle(self, request: web.Request) -> web.Response:
        """Answer with the archive of the bundle with the requested hash."""
        bundle_hash, content = request.match_info["hash"], None
        if re.fullmatch(r"[0-9a-f]{32}", bundle_hash):
            content = await asyncio.to_thread(self._bundles.load_archive, bundle_hash)
        if content is None:
            raise ApiError(HTTPStatus.NOT_FOUND, f"unknown bundle {bundle_hash!a:.50}")
        return web.Response(body=content, content_type="application/zip")

    async def put_bundle(self, request: web.Request) -> web.Response:
        """Save the archive in the request, and answer with its hash. No sector uses it yet."""
        try:
            bundle_hash = await asyncio.to_thread(self._bundles.add_archive, await request.read())
        except InputError as error:
            raise ApiError(HTTPStatus.BAD_REQUEST, str(error)) from None
        return build_json_response(bundle_hash)
