"""The endpoints that describe, monitor and reconfigure a node."""

import asyncio
import contextlib
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path
from typing import Final

import msgspec
from aiohttp import web

from polefuse.config.node_proofs import NODE_PROOF_HEADER
from polefuse.server.api.authorization import SCOPE_KEY, require_scope
from polefuse.server.api.metrics import METRICS_CONTENT_TYPE, format_metrics
from polefuse.server.api.openapi import Health, Revisions, build_openapi
from polefuse.server.api.responses import ApiError, build_json_response
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.disk.stored_epochs import read_stored_epochs
from polefuse.server.runtime.control import RequestKind, SupervisorChannel
from polefuse.server.runtime.worker_configuration import WorkerConfiguration
from polefuse.server.status.reporter import StatusReporter

# The site's identity and the access revision, in each answer to a node.
ACCESS_REVISION_HEADER: Final = "Polefuse-Access-Revision"
CONFIGURATION_TAG_HEADER: Final = "Polefuse-Configuration-Tag"
# Present in such an answer if the node serves tokens with that revision.
SERVING_HEADER: Final = "Polefuse-Serving"
GENERATION_HEADER: Final = "Polefuse-Generation"
# The result of Revocations.compute_rank for the node's revocations.
REVOCATIONS_RANK_HEADER: Final = "Polefuse-Revocations-Rank"
# In nanoseconds. Only a node with a ready replica sends it.
GROUP_TIME_HEADER: Final = "Polefuse-Group-Time"
_ADOPTION_POLL_INTERVAL_S: Final = 0.1
_DOCUMENT_SLICE_BYTES: Final = 256 << 10
_OPENAPI_JSON: Final = msgspec.json.encode(build_openapi())


def format_configuration_tag(configuration: WorkerConfiguration) -> str:
    """Return the entity tag of configuration."""
    site, access = configuration.site, configuration.access
    suffix = f"-{checksum}" if (checksum := configuration.revocations_checksum) else ""
    return f'"{site.revision}-{access.revision}-{configuration.checksum}{suffix}"'


class NodeEndpoints:
    """Every worker answers for its whole node.

    get_served_revision returns NodeContext.served_access_revision, and is_behind whether a peer
    has a newer access list. read_replica_time_ns returns the group time, or None without a replica.
    """

    def __init__(
        self,
        configuration: WorkerConfiguration,
        status: StatusReporter,
        supervisor: SupervisorChannel,
        throttle: BackgroundThrottle,
        get_served_revision: Callable[[], int],
        is_behind: Callable[[], bool],
        data_path: Path,
        read_replica_time_ns: Callable[[], int | None],
    ) -> None:
        self._read_replica_time_ns = read_replica_time_ns
        self.configuration = configuration
        self._status = status
        self._supervisor = supervisor
        self._throttle = throttle
        self._get_served_revision = get_served_revision
        self._is_behind = is_behind
        self._data_path = data_path
        self._is_access_list_current = False

    async def wait_for_access_list(self) -> None:
        """Call verify_access_list once a peer's newer list has arrived, or is overdue."""
        while self._is_behind() and not self.configuration.outdated_reason:
            await asyncio.sleep(_ADOPTION_POLL_INTERVAL_S)
        await self.verify_access_list()

    async def verify_access_list(self) -> None:
        """Refuse while the access list may predate a revocation, as that of a copy may."""
        if reason := self.configuration.outdated_reason:
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, f"this node is behind: {reason}")
        if not self._is_access_list_current:
            status = await self._status.read_node_status()
            is_confirmed = any(sector.replication.is_confirmed for sector in status.sectors)
            if status.is_ready and not status.sectors:  # It has no replica to be confirmed.
                is_confirmed = 0 < self._get_served_revision() <= self.configuration.access.revision
            elif status.is_ready:
                is_confirmed = True
            if not is_confirmed:
                message = "this node waits for its peers, `site bootstrap` or `site restore`"
                raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)
            self._is_access_list_current = True

    async def add_revision_header(self, request: web.Request, response: web.StreamResponse) -> None:
        """Let a node learn that it is behind, even if its request is refused."""
        if NODE_PROOF_HEADER in request.headers and self.configuration.checksum:
            site, access = self.configuration.site, self.configuration.access
            response.headers[ACCESS_REVISION_HEADER] = (
                f"{site.compute_identity()}-{access.revision}"
            )
            tag = format_configuration_tag(self.configuration)
            response.headers[CONFIGURATION_TAG_HEADER] = tag
            response.headers[GENERATION_HEADER] = site.generation
            response.headers[REVOCATIONS_RANK_HEADER] = str(self.configuration.revocations_rank)
            if (group_ns := self._read_replica_time_ns()) is not None:
                response.headers[GROUP_TIME_HEADER] = str(group_ns)
            with contextlib.suppress(ApiError):
                await self.verify_access_list()
                response.headers[SERVING_HEADER] = "1"

    async def get_health(self, request: web.Request) -> web.Response:
        """Answer while this worker's event loop runs."""
        return build_json_response(Health("ok"))

    async def get_readiness(self, request: web.Request) -> web.Response:
        """Answer 200 if every replica on this node votes and learns current frames."""
        status = await self._status.read_node_status()
        if not status.is_ready:
            sectors = [sector.id for sector in status.sectors if not sector.replication.is_ready]
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "node is not ready", sectors=sectors)
        return build_json_response(Health("ok"))

    async def get_status(self, request: web.Request) -> web.Response:
        """Answer with the status of this node's workers and sector replicas."""
        return build_json_response(await self._status.read_node_status())

    async def get_metrics(self, request: web.Request) -> web.Response:
        """Answer with the node's status in the Prometheus text format."""
        parts = []
        for part in format_metrics(await self._status.read_node_status()):
            parts.append(part)
            await self._throttle.acquire_slice()
        return web.Response(body=b"".join(parts), headers={"Content-Type": METRICS_CONTENT_TYPE})

    async def get_openapi(self, request: web.Request) -> web.StreamResponse:
        """Answer with the OpenAPI description."""
        return await self._send_document(request, _OPENAPI_JSON)

    async def get_site(self, request: web.Request) -> web.StreamResponse:
        """Answer with the site's topology. A limited token learns only its intersections' names."""
        scope, names = request[SCOPE_KEY], self.configuration.scoped_names
        own_names = {key: names[int(key)] for key in scope if int(key) in names}
        revision = self.configuration.site.revision
        require_scope(scope, [], intersection_names=own_names, site_revision=revision)
        return await self._send_versioned_document(request, self.configuration.topology_json)

    async def get_configuration(self, request: web.Request) -> web.StreamResponse:
        """Answer with the site file and the access list in use."""
        if self.configuration.is_placeholder and NODE_PROOF_HEADER in request.headers:
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, self.configuration.outdated_reason)
        return await self._send_versioned_document(request, self.configuration.configuration_json)

    async def put_configuration(self, request: web.Request) -> web.Response:
        """Adopt the parts of the request's configuration that have a higher decided revision."""
        await self._forward_request(RequestKind.CONFIGURATION, request)
        return self._build_revisions()

    async def put_restore(self, request: web.Request) -> web.Response:
        """Move to the request's generation. That restarts the workers, and so ends the request."""
        await self._forward_request(RequestKind.RESTORE, request)
        return self._build_revisions()

    async def get_epochs(self, request: web.Request) -> web.StreamResponse:
        """Answer with the newest SectorEpoch of each sector in the data directory."""
        identity = self.configuration.site.compute_identity()
        try:
            epochs = await asyncio.to_thread(read_stored_epochs, self._data_path, identity)
        except OSError as error:
            message = f"cannot read the data directory: {error}"
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message) from None
        return await self._send_document(request, msgspec.json.encode(epochs))

    async def get_vote(self, request: web.Request) -> web.StreamResponse:
        """Answer with this node's state in the round on the next configuration."""
        return await self._send_document(request, await self._submit_request(RequestKind.VOTE, []))

    async def put_proposal(self, request: web.Request) -> web.StreamResponse:
        """Answer with this node's vote on the next configuration."""
        vote_json = await self._forward_request(RequestKind.PROPOSAL, request)
        return await self._send_document(request, vote_json)

    def _build_revisions(self) -> web.Response:
        site, access = self.configuration.site, self.configuration.access
        return build_json_response(Revisions(site.revision, access.revision))

    async def _forward_request(self, kind: RequestKind, request: web.Request) -> bytes:
        chunks, byte_count = [], 0
        async for chunk in request.content.iter_any():
            chunks.append(chunk)
            if (byte_count := byte_count + len(chunk)) > request.client_max_size:
                raise web.HTTPRequestEntityTooLarge(request.client_max_size, byte_count)
            await self._throttle.acquire_slice()
        return await self._submit_request(kind, chunks)

    async def _submit_request(self, kind: RequestKind, chunks: list[bytes]) -> bytes:
        reply = await self._supervisor.submit_request(kind, chunks)
        if reply.status != HTTPStatus.OK:
            raise ApiError(reply.status, reply.error)
        return reply.body

    async def _send_versioned_document(
        self, request: web.Request, document: memoryview
    ) -> web.StreamResponse:
        tag = format_configuration_tag(self.configuration)
        if request.headers.get("If-None-Match") == tag:
            return web.Response(status=HTTPStatus.NOT_MODIFIED, headers={"ETag": tag})
        return await self._send_document(request, document, ETag=tag)

    async def _send_document(
        self, request: web.Request, document: bytes | memoryview, **headers: str
    ) -> web.StreamResponse:
        response = web.StreamResponse(headers={"Content-Type": "application/json", **headers})
        response.content_length = len(document)
        await response.prepare(request)
        for start in range(0, len(document), _DOCUMENT_SLICE_BYTES):
            await self._throttle.acquire_slice()
            await response.write(document[start : start + _DOCUMENT_SLICE_BYTES])
        return response
