"""Fetches the configuration and the bundles that this node missed while it was down or cut off."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Coroutine, Iterable, Mapping
from http import HTTPStatus
from typing import Final

import aiohttp
import msgspec

from polefuse.config.configuration import derive_node_token
from polefuse.config.node_proofs import NODE_PROOF_HEADER
from polefuse.config.site import Node, describe_generation
from polefuse.config.votes import is_quorum
from polefuse.errors import InputError
from polefuse.logs import log_warning
from polefuse.name_resolution import HostResolver
from polefuse.node_api.versions import describe_incompatibility
from polefuse.server.api.node_endpoints import (
    ACCESS_REVISION_HEADER,
    CONFIGURATION_TAG_HEADER,
    GENERATION_HEADER,
    GROUP_TIME_HEADER,
    REVOCATIONS_RANK_HEADER,
    SERVING_HEADER,
    format_configuration_tag,
)
from polefuse.server.disk.run_record import adopt_peer_time
from polefuse.server.network.credentials import Credentials
from polefuse.server.network.tls import TlsContexts
from polefuse.server.runtime.control import ChangeReply, RequestKind, SupervisorChannel
from polefuse.server.runtime.node_context import NodeContext
from polefuse.server.runtime.worker_configuration import WorkerConfiguration

_POLL_INTERVAL_S: Final = 3.0
_NODES_PER_POLL: Final = 3
# After a failed poll. If all nodes asked all others at once, their timeouts would feed each other.
_POLL_GROWTH_FACTOR: Final = 4
_VOTE_POLL_INTERVAL_S: Final = 1.0
_VOTERS_PER_POLL: Final = 20
# The supervisor does not answer while its disk stalls.
_ADOPTION_TIMEOUT_S: Final = 5.0
# Exceeds the time between two polls of a node while every adoption times out.
_OFFER_LIFETIME_S: Final = 20.0
# Requests share a check for this time, which is shorter than the lead of a new epoch.
_SITE_CHECK_LEASE_S: Final = 0.5
_SITE_CHECK_TIMEOUT_S: Final = 2.0
_SITE_CHECK_STAGGER_S: Final = 0.02  # between its requests, each of which may need a handshake
# OpenSSL's X509_V_ERR codes for a certificate whose issuer is unknown, or only has a known name.
_UNKNOWN_AUTHORITY_CODES: Final = (7, 19, 20)
_REQUEST_TIMEOUT: Final = aiohttp.ClientTimeout(total=30, sock_connect=1, sock_read=2)


class ConfigurationVersion(msgspec.Struct, frozen=True, array_like=True):
    """Identifies a configuration that some node has used, and that is therefore decided."""

    site_revision: int
    access_revision: int
    checksum: str


def _parse_tag(tag: str) -> ConfigurationVersion:
    site_revision, access_revision, checksum, *_ = tag.strip('"').split("-")
    return ConfigurationVersion(int(site_revision), int(access_revision), checksum)


class ConfigurationSynchronizer:
    """Offers the supervisor any differing configuration that other nodes use.

    It also sets context.peer_access_revision, by which the workers notice that they are behind.
    """

    def __init__(
        self,
        context: NodeContext,
        tls: TlsContexts,
        supervisor: SupervisorChannel,
        get_configuration: Callable[[], WorkerConfiguration],
    ) -> None:
        self._context, self._node_id = context, context.node.id
        self._supervisor = supervisor
        self._get_configuration = get_configuration
        self._tls, self._bundles = tls, context.bundles
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(resolver=HostResolver()), timeout=_REQUEST_TIMEOUT
        )
        self._requests: set[asyncio.Task[bool]] = set()
        self._adoption: asyncio.Task[ChangeReply] | None = None
        self._proofs: dict[int, tuple[Credentials, str]] = {}  # by recipient
        self._access_revisions: dict[int, int] = {}  # by node ID, as last reported
        self._revocations_ranks: dict[int, int] = {}  # likewise
        # By node ID, the monotonic time at which a poll last fetched an unadopted document.
        self._offer_times_s: dict[int, float] = {}
        self._conflicting_ids: set[int] = set()  # of the nodes on another branch
        self._untrusted_ids: set[int] = set()  # whose latest certificate had an unknown authority
        self._has_missed_authority = False
        self._decisions: set[ConfigurationVersion] = set()
        # The latest one, with its configuration's checksum and its monotonic expiry time.
        self._site_check: tuple[asyncio.Task[bool], str, float] | None = None

    def list_revocation_sources(self) -> list[int]:
        """Return the IDs of the nodes from which a recent poll fetched unadopted revocations."""
        own_rank, now_s = self._get_configuration().revocations_rank, time.monotonic()
        return [
            node_id
            for node_id, offer_s in self._offer_times_s.items()
            if now_s - offer_s < _OFFER_LIFETIME_S
            and self._revocations_ranks.get(node_id, 0) > own_rank
        ]

    def record_decisions(self, decisions: Iterable[ConfigurationVersion]) -> None:
        """Remember decisions until this node has their revisions."""
        self._decisions.update(decisions)

    def list_missed_decisions(self) -> list[ConfigurationVersion]:
        """Return the recorded decisions that are newer than this node's configuration."""
        configuration = self._get_configuration()
        self._decisions = {
            item
            for item in self._decisions
            if item.site_revision > configuration.site.revision
            or item.access_revision > configuration.access.revision
        }
        return list(self._decisions)

    async def adopt_accepted_proposal(self) -> None:
        """Take a missed decision from this node's own vote, since its only holder may fail."""
        checksums = msgspec.json.encode([item.checksum for item in self.list_missed_decisions()])
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_ADOPTION_TIMEOUT_S):
                if error := (await self._offer_document(RequestKind.DECISIONS, checksums)).error:
                    log_warning("configuration_refused", peer=self._node_id, error=error)

    async def is_site_current(self) -> bool:
        """Return whether a quorum of the voters serves no later revision than this node."""
        configuration, now_s = self._get_configuration(), time.monotonic()
        task, checksum, expiry_s = self._site_check or (None, "", 0.0)
        if task is None or checksum != configuration.checksum or now_s > expiry_s:
            task = self._start_request(self._check_site_revision(configuration))
            self._site_check = task, configuration.checksum, now_s + _SITE_CHECK_LEASE_S
        return await asyncio.shield(task)

    def _start_request(self, request: Coroutine[None, None, bool]) -> asyncio.Task[bool]:
        """Run request to its end, also if nothing awaits it any more."""
        self._requests.add(task := asyncio.create_task(request))
        task.add_done_callback(self._requests.discard)
        return task

    async def _check_site_revision(self, configuration: WorkerConfiguration) -> bool:
        weights, deadline_s = configuration.vote_weights, time.monotonic() + _SITE_CHECK_TIMEOUT_S
        agreeing = [node for node in weights if node.id == self._node_id]
        remaining = [node for node in weights if node.id != self._node_id]
        requests: dict[asyncio.Task[bool], Node] = {}
        while not is_quorum(weights, agreeing):
            if remaining:
                node = remaining.pop()
                request = self._confirm_site_revision(node, configuration)
                requests[self._start_request(request)] = node
            if not requests or time.monotonic() > deadline_s:
                return False
            finished, _ = await asyncio.wait(
                requests, timeout=_SITE_CHECK_STAGGER_S, return_when=asyncio.FIRST_COMPLETED
            )
            for task in finished:
                node = requests.pop(task)
                if task.result():
                    agreeing.append(node)
        return True

    async def _confirm_site_revision(self, node: Node, configuration: WorkerConfiguration) -> bool:
        """Return whether node serves configuration, or earlier revisions of it."""
        site = configuration.site
        with contextlib.suppress(Exception):  # as in _fetch_document
            async with self._open_response(node, "/healthz", {}) as response:
                await response.read()
            headers = response.headers
            served = _parse_tag(headers[CONFIGURATION_TAG_HEADER])
            return (
                SERVING_HEADER in headers
                and headers[GENERATION_HEADER] == site.generation
                and headers[ACCESS_REVISION_HEADER].startswith(f"{site.compute_identity()}-")
                and served.site_revision <= site.revision
                and served.access_revision <= configuration.access.revision
            )
        return False

    async def poll_forever(self) -> None:
        """Call poll_nodes periodically."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            await self.poll_nodes()

    async def poll_nodes(self, needs_quorum: bool = False) -> None:
        """Ask several nodes, and more while all fail. Return when one has answered.

        With needs_quorum, continue until a quorum has, since nodes that were down together have all
        missed the same changes. If none is found and a node has an unknown authority, the site may
        have replaced all credentials.
        """
        # An answer can end a poll before another node's handshake has failed.
        is_suspected = self._has_missed_authority or bool(self._untrusted_ids)
        self._untrusted_ids.clear()
        has_answer = await self._poll_until_answer(needs_quorum or is_suspected)
        has_missed_authority = (is_suspected or bool(self._untrusted_ids)) and not has_answer
        if has_missed_authority != self._has_missed_authority:
            self._has_missed_authority = has_missed_authority
            self._publish_revision()
            if has_missed_authority:
                remedy = "install the site's current files on this node"
                log_warning(
                    "peer_authority_unknown", peers=sorted(self._untrusted_ids), remedy=remedy
                )

    async def _poll_until_answer(self, needs_quorum: bool) -> bool:
        remaining, count = self._list_peers(), _NODES_PER_POLL
        random.shuffle(remaining)
        configuration, answered = self._get_configuration(), [self._context.node]
        weights = configuration.vote_weights
        if needs_quorum:
            remaining.sort(key=lambda node: node not in weights)
            count += len(weights) // 2
        while remaining:
            nodes, remaining = remaining[:count], remaining[count:]
            count *= _POLL_GROWTH_FACTOR
            requests = {self._start_request(self._poll_node(node)): node for node in nodes}
            while requests:
                finished, _ = await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
                for request in finished:
                    node = requests.pop(request)
                    if request.result():
                        answered.append(node)
                        if not needs_quorum or is_quorum(weights, answered):
                            return True
        return False

    async def recover_vote(self) -> None:
        """Offer the supervisor the peers' votes until this node's own vote counts."""
        votes: dict[int, msgspec.Raw] = {}  # by node ID, from its latest poll
        poll_times_s: dict[int, float] = {}  # by node ID
        while (configuration := self._get_configuration()).lacks_earlier_votes:
            nodes = [node for node in self._list_peers() if node in configuration.vote_weights]
            nodes.sort(key=lambda node: (poll_times_s.get(node.id, 0.0), random.random()))
            del nodes[_VOTERS_PER_POLL:]
            poll_times_s |= dict.fromkeys((node.id for node in nodes), time.monotonic())
            answers = await asyncio.gather(
                *(self._fetch_document(node, "/v1/admin/vote", {}) for node in nodes)
            )
            for node in nodes:
                votes.pop(node.id, None)
            votes |= {
                node.id: msgspec.Raw(content)
                for node, (status, content) in zip(nodes, answers, strict=True)
                if status == HTTPStatus.OK
            }
            await self._offer_document(RequestKind.PEER_VOTES, msgspec.json.encode(votes))
            await asyncio.sleep(_VOTE_POLL_INTERVAL_S)

    async def load_bundle(self, bundle_hash: str) -> bool:
        """Load a bundle from the disk or from another node, and return whether it was found."""
        bundles = self._bundles
        await asyncio.to_thread(bundles.load_archive, bundle_hash)
        for node in self._choose_nodes():
            if bundle_hash not in bundles:
                _, content = await self._fetch_document(
                    node, f"/v1/admin/bundles/{bundle_hash}", {}
                )
                with contextlib.suppress(InputError):
                    await asyncio.to_thread(bundles.add_archive, content, is_decided=True)
        if bundle_hash not in bundles:
            log_warning("bundle_missing", bundle=bundle_hash, remedy="repeat `site set-bundle`")
        return bundle_hash in bundles

    async def fetch_status(self, node: Node) -> bytes:
        """Return the JSON of node's status, or no bytes if it is unavailable."""
        return await self.fetch_body(node, "/v1/status")

    async def fetch_body(self, node: Node, path: str) -> bytes:
        """Return node's answer for path, or no bytes if it is unavailable."""
        status, content = await self._fetch_document(node, path, {})
        return content if status == HTTPStatus.OK else b""

    def _list_peers(self) -> list[Node]:
        nodes = self._get_configuration().site.trusted_nodes
        return [node for node in nodes if node.id != self._node_id]

    def _choose_nodes(self) -> list[Node]:
        nodes = self._list_peers()
        return random.sample(nodes, min(len(nodes), _NODES_PER_POLL))

    def _build_credential_headers(self, node: Node) -> dict[str, str]:
        credentials = self._get_configuration().credentials
        if node.id not in self._proofs or self._proofs[node.id][0] != credentials:
            proof = self._context.installed_credentials.create_proof(credentials, node.id)
            self._proofs[node.id] = credentials, proof
        # The token serves for a peer that has missed the addition of this node.
        tokens = map(derive_node_token, credentials.secrets.root_keys)
        return {
            "Authorization": f"Bearer {next(tokens, '')}",
            NODE_PROOF_HEADER: self._proofs[node.id][1],
        }

    def _open_response(
        self, node: Node, path: str, headers: dict[str, str]
    ) -> contextlib.AbstractAsyncContextManager[aiohttp.ClientResponse]:
        return self._session.get(
            node.get_api_url() + path,
            headers=headers | self._build_credential_headers(node),
            allow_redirects=False,
            ssl=self._tls.peer_client,
        )

    async def _fetch_document(
        self, node: Node, path: str, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        """Return the HTTP status and the body. An unreachable or incompatible node gives 503."""
        request_ns = time.monotonic_ns()
        try:
            async with self._open_response(node, path, headers) as response:
                problem = describe_incompatibility(response.headers)
                if not (problem := problem or self._describe_older_generation(response.headers)):
                    self._record_revision(node, response.headers)
                    if group_time := response.headers.get(GROUP_TIME_HEADER):
                        adopt_peer_time(self._context, int(group_time), request_ns)
                    return response.status, await response.read()
                log_warning("peer_incompatible", peer=node.id, reason=problem)
        except aiohttp.ClientConnectorCertificateError as error:
            if getattr(error.certificate_error, "verify_code", 0) in _UNKNOWN_AUTHORITY_CODES:
                self._untrusted_ids.add(node.id)
        # The resolver raises UnicodeError for some hosts, and the URL parser raises ValueError.
        except Exception:
            pass
        return HTTPStatus.SERVICE_UNAVAILABLE, b""

    def _describe_older_generation(self, headers: Mapping[str, str]) -> str | None:
        """Return a problem if headers are those of a node that a restore has left behind."""
        site = self._get_configuration().site
        generation = headers.get(GENERATION_HEADER, site.generation)
        if generation == site.generation:
            return None
        if _parse_tag(headers[CONFIGURATION_TAG_HEADER]).site_revision > site.revision:
            return None
        return f"it is of {describe_generation(generation)}, which a restore has replaced"

    def _record_revision(self, node: Node, headers: Mapping[str, str]) -> None:
        identity, _, revision = headers.get(ACCESS_REVISION_HEADER, "").partition("-")
        if identity == str(self._get_configuration().site.compute_identity()):
            self._access_revisions[node.id] = int(revision)
            self._revocations_ranks[node.id] = int(headers.get(REVOCATIONS_RANK_HEADER, 0))
            if tag := headers.get(CONFIGURATION_TAG_HEADER):
                self.record_decisions([_parse_tag(tag)])
            if SERVING_HEADER in headers:
                self._context.served_access_revision.value = int(revision)
            self._publish_revision()

    def _publish_revision(self) -> None:
        revisions = {node.id: self._access_revisions.get(node.id, 0) for node in self._list_peers()}
        revision = self.select_revision(revisions)
        if self._has_missed_authority:
            revision = max(revision, self._get_configuration().access.revision + 1)
        self._context.peer_access_revision.value = revision

    def select_revision(self, revisions: Mapping[int, int]) -> int:
        """Return the highest of revisions, by node ID. One on another branch needs two."""
        trusted = [item for node, item in revisions.items() if node not in self._conflicting_ids]
        seconded = sorted(revisions.values())[:-1]
        return max(trusted + seconded, default=0)

    async def _poll_node(self, node: Node) -> bool:
        configuration = self._get_configuration()
        tag = "" if configuration.outdated_reason else format_configuration_tag(configuration)
        status, content = await self._fetch_document(
            node, "/v1/admin/configuration", {"If-None-Match": tag}
        )
        if status != HTTPStatus.OK:
            return status == HTTPStatus.NOT_MODIFIED and bool(self._get_configuration().checksum)
        self._offer_times_s[node.id] = time.monotonic()
        if is_adopted := await self.adopt_configuration(node.id, content):
            self._offer_times_s.pop(node.id, None)
        self._publish_revision()
        return is_adopted

    async def adopt_configuration(self, node_id: int, content: bytes) -> bool:
        """Offer the supervisor the JSON content from node_id, and return whether it was taken."""
        try:
            async with asyncio.timeout(_ADOPTION_TIMEOUT_S):
                reply = await self._offer_document(RequestKind.CONFIGURATION, content)
        except TimeoutError:
            log_warning("configuration_refused", peer=node_id, error="the supervisor is blocked")
            return False
        self._conflicting_ids.discard(node_id)
        if reply.status == HTTPStatus.CONFLICT:
            self._conflicting_ids.add(node_id)
        if error := reply.error:
            log_warning("configuration_refused", peer=node_id, error=error)
        return not error

    async def _offer_document(self, kind: RequestKind, content: bytes) -> ChangeReply:
        """Submit one document at a time, so that none accumulate at a blocked supervisor."""
        while self._adoption and not self._adoption.done():
            await asyncio.wait([self._adoption])
        self._adoption = asyncio.create_task(self._supervisor.submit_request(kind, [content]))
        return await asyncio.shield(self._adoption)
