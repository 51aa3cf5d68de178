"""Concurrent requests to all nodes of a site."""

import contextlib
import queue
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Collection, Container, Iterable, Mapping, Sequence
from http import HTTPStatus
from http.client import HTTPException
from typing import Final, NamedTuple, TypeVar, cast

import msgspec
from msgspec.structs import replace

from polefuse import __version__
from polefuse.config.access import Role
from polefuse.config.configuration import (
    KEY_PROOF_HEADER,
    Configuration,
    RestoreRequest,
    SectorEpoch,
    SharedConfiguration,
    derive_key_proof,
    derive_node_token,
)
from polefuse.config.files import load_client_tls
from polefuse.config.revocations import Revocations
from polefuse.config.site import Node
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.topology import Topology
from polefuse.config.votes import Proposal, Vote
from polefuse.errors import InputError
from polefuse.maps.documents import compute_map_hash
from polefuse.node_api.status import NodeStatus
from polefuse.node_api.versions import describe_incompatibility
from polefuse.replication.interface import Permit

Body = TypeVar("Body")

_STATUS_TIMEOUT_S: Final = 2.0
# A node that has exceeded that timeout gets the shorter one for this period.
_HUNG_STATUS_TIMEOUT_S, _HUNG_PERIOD_S = 0.3, 5.0
_DOCUMENT_TIMEOUT_S: Final = 20.0
# The waits for the other nodes after a quorum has answered. Only the first one delays a decision.
_VOTE_GRACE_PERIOD_S: Final = 1.0
_PUSH_GRACE_PERIOD_S: Final = 5.0
# A copy may predate some rotations of the root key. More proofs would exceed a header's size limit.
_MAX_PROOF_COUNT: Final = 100
_BUNDLES_PATH: Final = "/v1/admin/bundles"
_MAPS_PATH: Final = "/v1/admin/maps"
_CONFIGURATION_PATH: Final = "/v1/admin/configuration"


class ClusterError(Exception):
    """The nodes could not be reached, or refused a request."""


class Failure(NamedTuple):
    """Why a node gave no result."""

    message: str
    status: int | None = None  # of the HTTP response, if it was an error


_OVERDUE: Final = Failure("it has not answered in time")


def _collect_answers(
    nodes: Sequence[Node],
    send_request: Callable[[Node], Body | Failure],
    is_sufficient: Callable[[dict[Node, Body]], bool],
    grace_period_s: float,
) -> dict[Node, Body | Failure]:
    """Return the answers of nodes to concurrent requests.

    Once the successful answers satisfy is_sufficient, the other nodes have grace_period_s, or the
    elapsed time if that is longer. Their answer is then _OVERDUE, but their requests continue.
    """
    results: queue.SimpleQueue[tuple[Node, Body | Failure | BaseException]] = queue.SimpleQueue()

    def enqueue_answer(node: Node) -> None:
        try:
            results.put((node, send_request(node)))
        except BaseException as error:
            results.put((node, error))

    answers: dict[Node, Body | Failure] = dict.fromkeys(nodes, _OVERDUE)
    bodies: dict[Node, Body] = {}
    start_s, deadline_s = time.monotonic(), None
    for node in nodes:  # An executor's threads would delay the exit of the process.
        threading.Thread(target=enqueue_answer, args=(node,), daemon=True).start()
    with contextlib.suppress(queue.Empty):
        for _ in nodes:
            timeout_s = None if deadline_s is None else max(0, deadline_s - time.monotonic())
            node, answer = results.get(timeout=timeout_s)
            if isinstance(answer, BaseException):
                raise answer
            answers[node] = answer
            if deadline_s is None and not isinstance(answer, Failure):
                bodies[node] = answer
                if is_sufficient(bodies):
                    now_s = time.monotonic()
                    deadline_s = now_s + max(grace_period_s, now_s - start_s)
    return answers


def build_proof_header(directory: SiteDirectory) -> dict[str, str]:
    """Return the header that proves possession of the root keys, if directory has them."""
    try:
        tokens = map(derive_node_token, directory.load_root_keys()[-_MAX_PROOF_COUNT:])
    except InputError:
        return {}
    return {KEY_PROOF_HEADER: " ".join(map(derive_key_proof, tokens))}


class ClusterClient:
    """Authenticates with the token of role from directory.

    A node that waits for a bootstrap or a restore answers only if directory also has the root key.
    No request goes to the nodes in destroyed_ids, because a stolen server would learn the token.
    It collects the revocations of directory and of each fetched configuration, and pushes them.
    other_tokens and other_authorities_pem reach the nodes that a restore has given new credentials.
    """

    def __init__(
        self,
        directory: SiteDirectory,
        role: Role,
        other_tokens: Sequence[str] = (),
        other_authorities_pem: str = "",
    ) -> None:
        header = directory.load_header()
        self.destroyed_ids: Container[int] = header.destroyed_node_ids
        self._revocations: dict[str, Revocations] = {}  # by generation
        self._hung_until_s: dict[Node, float] = {}
        if role == "admin":
            self.add_revocations(header.generation, directory.load_revocations())
        self._tokens = directory.load_token(role), *other_tokens
        self._headers = {"Content-Type": "application/json", **build_proof_header(directory)}
        tls = load_client_tls(directory.ca_path)
        if other_authorities_pem:
            tls.load_verify_locations(cadata=other_authorities_pem)
        # Nodes are addressed directly, so that the token never passes through a proxy.
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )

    def get_revocations(self, generation: str) -> Revocations:
        """Return the known revocations of generation."""
        return self._revocations.get(generation, Revocations())

    def add_revocations(self, generation: str, revocations: Revocations | None) -> None:
        """Send revocations with each later push of a configuration of generation."""
        self._revocations[generation] = self.get_revocations(generation) | revocations

    def fetch_statuses(
        self, nodes: Sequence[Node], site_revision: int | None = None
    ) -> dict[Node, NodeStatus | Failure]:
        """Return the status of each of nodes.

        site_revision is that of a possibly outdated site file that lists nodes. The result then
        also has each other node that answers at one of their addresses with a later revision.
        """
        answers = _collect_answers(nodes, self._fetch_status, lambda _: False, 0)
        for node, answer in list(answers.items()):
            if isinstance(answer, NodeStatus) and answer.node != node.id:
                answers[node] = Failure(
                    f"the node with ID {answer.node} answers at {node.get_api_url()}; stop it"
                )
                is_later = site_revision is not None and answer.site_revision > site_revision
                if is_later and answer.node not in self.destroyed_ids:
                    answers[replace(node, id=answer.node, name=answer.name)] = answer
        return answers

    def _fetch_status(self, node: Node) -> NodeStatus | Failure:
        """A command reads the statuses several times, but waits only once for a hung node."""
        start_s = time.monotonic()
        is_hung = start_s < self._hung_until_s.get(node, start_s)
        timeout_s = _HUNG_STATUS_TIMEOUT_S if is_hung else _STATUS_TIMEOUT_S
        answer = self._send_request(node, "/v1/status", NodeStatus, timeout_s)
        if not isinstance(answer, Failure):
            self._hung_until_s.pop(node, None)
        elif time.monotonic() - start_s >= _STATUS_TIMEOUT_S:
            self._hung_until_s[node] = time.monotonic() + _HUNG_PERIOD_S
        return answer

    def fetch_topology(self, node: Node) -> Topology | Failure:
        """Return the nodes and sectors of the site, as node knows them."""
        return self._send_request(node, "/v1/site", Topology, _DOCUMENT_TIMEOUT_S)

    def fetch_configuration(self, node: Node) -> Configuration:
        """Return the configuration that node uses."""
        body = self._send_request(
            node, _CONFIGURATION_PATH, SharedConfiguration, _DOCUMENT_TIMEOUT_S
        )
        if isinstance(body, Failure):
            raise ClusterError(f"node {node.name}: {body.message}")
        self.add_revocations(body.site.generation, body.revocations)
        return body.configuration

    def fetch_epochs(self, nodes: Sequence[Node]) -> set[SectorEpoch]:
        """Return the newest epoch of each sector directory on nodes."""
        epochs = set()
        answers = self._request_all(nodes, "/v1/admin/epochs", bytes, _DOCUMENT_TIMEOUT_S)
        for node, answer in answers.items():
            if isinstance(answer, Failure):
                raise ClusterError(f"node {node.name}: {answer.message}; repeat the command")
            epochs.update(msgspec.json.decode(answer, type=list[SectorEpoch]))
        return epochs

    def push_configuration(
        self,
        nodes: Sequence[Node],
        configuration: Configuration,
        is_sufficient: Callable[[Collection[Node]], bool] = lambda _: False,
    ) -> dict[Node, Failure]:
        """Send the decided configuration to nodes, and return those that did not confirm saving it.

        Once the nodes that have saved it satisfy is_sufficient, the others have a grace period.
        """
        site, access = configuration.site, configuration.access
        revocations = self.get_revocations(site.generation) or None
        content = msgspec.json.encode(SharedConfiguration(site, access, revocations))
        bodies = self._request_all(
            nodes, _CONFIGURATION_PATH, dict, _DOCUMENT_TIMEOUT_S, content, is_sufficient
        )
        return {node: body for node, body in bodies.items() if isinstance(body, Failure)}

    def fetch_bundle(self, node: Node, bundle_hash: str) -> bytes:
        """Return the archive of a bundle that node holds."""
        body = self._send_request(
            node, f"{_BUNDLES_PATH}/{bundle_hash}", bytes, _DOCUMENT_TIMEOUT_S
        )
        if isinstance(body, Failure):
            raise ClusterError(f"node {node.name}: {body.message}")
        return body

    def find_bundle(self, nodes: Iterable[Node], bundle_hash: str) -> bytes | None:
        """Return the archive of a bundle if one of nodes holds it."""
        for node in nodes:
            with contextlib.suppress(ClusterError):
                return self.fetch_bundle(node, bundle_hash)
        return None

    def push_bundle(self, nodes: Sequence[Node], archive: bytes) -> str:
        """Send archive to nodes, and return its hash. One suffices, since others fetch from it."""
        answers = self._request_all(
            nodes,
            _BUNDLES_PATH,
            str,
            _DOCUMENT_TIMEOUT_S,
            archive,
            lambda hashes: 2 * len(hashes) > len(nodes),
        )
        for answer in answers.values():
            if isinstance(answer, str):
                return answer
        raise ClusterError(f"no node accepted the bundle: {[*answers.values()][:1]}")

    def find_sector_map(self, nodes: Iterable[Node], map_hash: str) -> bytes | None:
        """Return the content with map_hash if one of nodes holds it."""
        for node in nodes:
            body = self._send_request(node, f"{_MAPS_PATH}/{map_hash}", bytes, _DOCUMENT_TIMEOUT_S)
            if isinstance(body, bytes) and compute_map_hash(body) == map_hash:
                return body
        return None

    def push_sector_map(self, nodes: Sequence[Node], content: bytes) -> dict[Node, Failure]:
        """Send content to nodes, and return those that did not confirm saving it."""
        answers = self._request_all(
            nodes, _MAPS_PATH, str, _DOCUMENT_TIMEOUT_S, content, lambda hashes: len(hashes) > 1
        )
        return {node: body for node, body in answers.items() if isinstance(body, Failure)}

    def request_votes(
        self,
        nodes: Sequence[Node],
        proposal: Proposal,
        is_sufficient: Callable[[dict[Node, Vote]], bool] = lambda _: False,
    ) -> dict[Node, Vote | Failure]:
        """Return the answer of each of nodes to proposal.

        Once the votes satisfy is_sufficient, a node that exceeds a grace period is omitted.
        """
        content = msgspec.json.encode(proposal)
        answers = self._request_all(
            nodes,
            "/v1/admin/proposal",
            Vote,
            _DOCUMENT_TIMEOUT_S,
            content,
            is_sufficient,
            _VOTE_GRACE_PERIOD_S,
        )
        return {node: answer for node, answer in answers.items() if answer is not _OVERDUE}

    def send_permits(self, node: Node, worker: int, permits: Mapping[int, Permit]) -> None:
        """Send permits, by sector ID, to one worker. Only its status shows whether they arrived."""
        content = msgspec.json.encode(permits)
        self._send_request(node, "/v1/admin/permits", dict, _STATUS_TIMEOUT_S, content, worker)

    def send_restore(self, node: Node, request: RestoreRequest) -> Failure | None:
        """Send request to node. One that accepts it ends the connection, so ask for its status."""
        content = msgspec.json.encode(request)
        answer = self._send_request(node, "/v1/admin/restore", bytes, _DOCUMENT_TIMEOUT_S, content)
        return answer if isinstance(answer, Failure) else None

    def _request_all(
        self,
        nodes: Sequence[Node],
        path: str,
        body_type: type[Body],
        timeout_s: float,
        content: bytes | None = None,
        is_sufficient: Callable[[dict[Node, Body]], bool] = lambda _: False,
        grace_period_s: float = _PUSH_GRACE_PERIOD_S,
    ) -> dict[Node, Body | Failure]:
        def send_request(node: Node) -> Body | Failure:
            return self._send_request(node, path, body_type, timeout_s, content)

        return _collect_answers(nodes, send_request, is_sufficient, grace_period_s)

    def _send_request(
        self,
        node: Node,
        path: str,
        body_type: type[Body],
        timeout_s: float,
        content: bytes | None = None,
        worker: int = 0,
    ) -> Body | Failure:
        if node.id in self.destroyed_ids:
            return Failure("it was declared destroyed")
        url = node.get_api_url(worker)
        for token in self._tokens:
            answer = self._send_with_token(token, url, path, body_type, timeout_s, content)
            if not (isinstance(answer, Failure) and answer.status == HTTPStatus.UNAUTHORIZED):
                break
        return answer

    def _send_with_token(
        self,
        token: str,
        url: str,
        path: str,
        body_type: type[Body],
        timeout_s: float,
        content: bytes | None,
    ) -> Body | Failure:
        headers = {"Authorization": f"Bearer {token}", **self._headers}
        request = urllib.request.Request(
            url + path, content, headers, method="PUT" if content else "GET"
        )
        try:
            try:
                with self._opener.open(request, timeout=timeout_s) as response:
                    if problem := describe_incompatibility(response.headers):
                        return Failure(problem)
                    body = response.read()
                    is_raw = isinstance(body, body_type)
                    return cast(Body, body) if is_raw else msgspec.json.decode(body, type=body_type)
            except urllib.error.HTTPError as error:
                text = " ".join(error.read(500).decode(errors="replace").split())
                return Failure(f"HTTP {error.code} {text}", error.code)
        except (OSError, HTTPException) as error:
            return Failure(f"{url}: {getattr(error, 'reason', error)}")
        except (msgspec.DecodeError, UnicodeError) as error:
            return Failure(f"{url} is not a node that polefuse {__version__} can read: {error}")
