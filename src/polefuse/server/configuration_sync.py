"""Repair of a configuration change that this node missed while it was down or cut off."""

import asyncio
import random
from collections.abc import Callable
from http import HTTPStatus
from typing import Final

import aiohttp

from polefuse.config.configuration import derive_node_token
from polefuse.config.site import Node
from polefuse.server.api.node_endpoints import format_configuration_tag
from polefuse.server.control import RequestKind, SupervisorChannel
from polefuse.server.logs import log_warning
from polefuse.server.node_context import NodeContext
from polefuse.server.worker_configuration import WorkerConfiguration

_POLL_INTERVAL_S: Final = 3.0
_NODES_PER_POLL: Final = 3
_REQUEST_TIMEOUT: Final = aiohttp.ClientTimeout(total=10, connect=1, sock_read=2)


class ConfigurationSynchronizer:
    """Offers the supervisor any differing configuration that other nodes use."""

    def __init__(
        self,
        context: NodeContext,
        supervisor: SupervisorChannel,
        get_configuration: Callable[[], WorkerConfiguration],
    ) -> None:
        self._node_id = context.node.id
        self._supervisor = supervisor
        self._get_configuration = get_configuration
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context.tls.peer_client),
            headers={"Authorization": f"Bearer {derive_node_token(context.root_key)}"},
            timeout=_REQUEST_TIMEOUT,
        )
        self._requests: set[asyncio.Task[bool]] = set()

    async def poll_forever(self) -> None:
        """Call poll_nodes periodically."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            await self.poll_nodes()

    async def poll_nodes(self) -> None:
        """Ask several nodes at once, and return when one has answered or all have failed."""
        nodes = [node for node in self._get_configuration().site.nodes if node.id != self._node_id]
        chosen = random.sample(nodes, min(len(nodes), _NODES_PER_POLL))
        requests = [asyncio.create_task(self._poll_node(node)) for node in chosen]
        self._requests = {*requests, *(task for task in self._requests if not task.done())}
        for request in asyncio.as_completed(requests):
            if await request:
                return

    async def _poll_node(self, node: Node) -> bool:
        url = f"{node.get_api_url()}/v1/admin/configuration"
        headers = {"If-None-Match": format_configuration_tag(self._get_configuration())}
        try:
            async with self._session.get(url, headers=headers, allow_redirects=False) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError):
            return False
        if response.status != HTTPStatus.OK:
            is_decided = bool(self._get_configuration().checksum)
            return response.status == HTTPStatus.NOT_MODIFIED and is_decided
        reply = await self._supervisor.submit_request(RequestKind.CONFIGURATION, content)
        if error := reply.error:
            log_warning("configuration_refused", peer=node.id, error=error)
        return not error
