"""Fetches the configuration and the bundles that this node missed while it was down or cut off."""

import asyncio
import contextlib
import random
from collections.abc import Callable
from http import HTTPStatus
from typing import Final

import aiohttp

from polefuse.config.configuration import derive_node_token
from polefuse.config.site import Node
from polefuse.errors import InputError
from polefuse.name_resolution import HostResolver
from polefuse.server.api.node_endpoints import format_configuration_tag
from polefuse.server.control import RequestKind, SupervisorChannel
from polefuse.server.logs import log_warning
from polefuse.server.node_context import NodeContext
from polefuse.server.tls import TlsContexts
from polefuse.server.versions import describe_incompatibility
from polefuse.server.worker_configuration import WorkerConfiguration

_POLL_INTERVAL_S: Final = 3.0
_NODES_PER_POLL: Final = 3
_REQUEST_TIMEOUT: Final = aiohttp.ClientTimeout(total=30, sock_connect=1, sock_read=2)


class ConfigurationSynchronizer:
    """Offers the supervisor any differing configuration that other nodes use."""

    def __init__(
        self,
        context: NodeContext,
        tls: TlsContexts,
        supervisor: SupervisorChannel,
        get_configuration: Callable[[], WorkerConfiguration],
    ) -> None:
        self._node_id = context.node.id
        self._supervisor = supervisor
        self._get_configuration = get_configuration
        self._tls, self._bundles = tls, context.bundles
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(resolver=HostResolver()), timeout=_REQUEST_TIMEOUT
        )
        self._requests: set[asyncio.Task[bool]] = set()

    async def poll_forever(self) -> None:
        """Call poll_nodes periodically."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            await self.poll_nodes()

    async def poll_nodes(self) -> None:
        """Ask several nodes at once, and return when one has answered or all have failed."""
        requests = [asyncio.create_task(self._poll_node(node)) for node in self._choose_nodes()]
        self._requests = {*requests, *(task for task in self._requests if not task.done())}
        for request in asyncio.as_completed(requests):
            if await request:
                return

    async def load_bundle(self, bundle_hash: str) -> bool:
        """Load a bundle from the disk or from another node, and return whether that succeeded."""
        bundles = self._bundles
        if bundle_hash not in bundles.loaded:
            await asyncio.to_thread(bundles.load_archive, bundle_hash)
        for node in self._choose_nodes():
            if bundle_hash not in bundles.loaded:
                _, content = await self._fetch_document(
                    node, f"/v1/admin/bundles/{bundle_hash}", {}
                )
                with contextlib.suppress(InputError):
                    await asyncio.to_thread(bundles.add_archive, content)
        if bundle_hash not in bundles.loaded:
            log_warning("bundle_missing", bundle=bundle_hash, remedy="repeat `site set-bundle`")
        return bundle_hash in bundles.loaded

    def _choose_nodes(self) -> list[Node]:
        nodes = [node for node in self._get_configuration().site.nodes if node.id != self._node_id]
        return random.sample(nodes, min(len(nodes), _NODES_PER_POLL))

    async def _fetch_document(
        self, node: Node, path: str, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        """Return the HTTP status and the body. An unreachable or incompatible node gives 503."""
        tokens = map(derive_node_token, self._get_configuration().credentials.secrets.root_keys)
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with self._session.get(
                node.get_api_url() + path,
                headers=headers | {"Authorization": f"Bearer {next(tokens, '')}"},
                allow_redirects=False,
                ssl=self._tls.peer_client,
            ) as response:
                if not (problem := describe_incompatibility(response.headers)):
                    return response.status, await response.read()
                log_warning("peer_incompatible", peer=node.id, reason=problem)
        return HTTPStatus.SERVICE_UNAVAILABLE, b""

    async def _poll_node(self, node: Node) -> bool:
        headers = {"If-None-Match": format_configuration_tag(self._get_configuration())}
        status, content = await self._fetch_document(node, "/v1/admin/configuration", headers)
        if status != HTTPStatus.OK:
            return status == HTTPStatus.NOT_MODIFIED and bool(self._get_configuration().checksum)
        reply = await self._supervisor.submit_request(RequestKind.CONFIGURATION, [content])
        if error := reply.error:
            log_warning("configuration_refused", peer=node.id, error=error)
        return not error
