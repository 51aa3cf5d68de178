"""Bearer token checks."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Collection, Container, Iterable
from http import HTTPStatus
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler

from polefuse.config.access import TOKEN_PREFIX, AccessList, hash_token
from polefuse.config.configuration import KEY_PROOF_HEADER, derive_key_proof
from polefuse.config.node_proofs import NODE_PROOF_HEADER
from polefuse.server.api.call_pacer import CallPacer
from polefuse.server.api.connections import CONNECTION_KEY
from polefuse.server.api.responses import ApiError

PEER_ROLE: Final = "peer"
# The intersection IDs to which the request's token is limited; empty if it is not.
SCOPE_KEY: Final = web.RequestKey[set[str]]("scope")
# The handlers of these routes apply the scope themselves.
SECTOR_STREAM_PATH: Final = "/v1/sectors/{sector}/results"
SITE_PATH: Final = "/v1/site"
MAP_PATH: Final = "/v1/map"
_SCOPED_PATHS: Final = (SECTOR_STREAM_PATH, SITE_PATH, MAP_PATH)
_INVALID_TOKEN_MESSAGE: Final = "missing, invalid or expired bearer token"


def require_scope(scope: set[str], intersections: Collection[str | None], **fields: object) -> None:
    """Refuse a limited token unless the request names some intersections, all of them in scope."""
    if scope and not (intersections and scope.issuperset(intersections)):
        message = f"this token reads only intersections {', '.join(sorted(scope)):.200}"
        raise ApiError(HTTPStatus.FORBIDDEN, message, **fields)


class Authorizer:
    """Maps bearer tokens to roles, and disconnects the open requests of ended tokens.

    read_time_s can step back when a wrong clock is corrected, so an expiry is not final.
    """

    def __init__(
        self,
        verify_node_proof: Callable[[str], bool] = lambda _: False,
        read_time_s: Callable[[], float] = time.time,
        is_time_confirmed: Callable[[], bool] = lambda: True,
    ) -> None:
        self._read_time_s, self._is_time_confirmed = read_time_s, is_time_confirmed
        self._expiry_times_s: dict[str, float] = {}  # by digest
        self._expired_digests: set[str] = set()  # at the previous expire_tokens
        self._verify_node_proof = verify_node_proof
        self._proof_digests: set[str] = set()  # of the proofs of the valid root keys
        self._scopes: dict[str, set[str]] = {}  # by digest, the intersection IDs of limited tokens
        self._roles: dict[str, str] = {}
        self._listed_digests: set[str] = set()  # of all access lists that this process has used
        self._open_requests: dict[asyncio.Transport | None, str] = {}
        self._disconnections = CallPacer()
        self._is_current = True

    def set_access_list(
        self, access: AccessList, node_tokens: Iterable[str], is_current: bool = True
    ) -> None:
        """Accept exactly the tokens of access and node_tokens from now on.

        When is_current becomes false, any token may have been revoked, so all open requests end.
        Later ones hold a root key, and may be the ones that deliver a newer list.
        """
        keeps_requests, self._is_current = is_current or not self._is_current, is_current
        node_tokens = list(node_tokens)
        self._roles = {token.sha256: token.role for token in access.tokens}
        self._listed_digests.update(self._roles if is_current else ())
        self._roles |= dict.fromkeys(map(hash_token, node_tokens), PEER_ROLE)
        self._proof_digests = {hash_token(derive_key_proof(token)) for token in node_tokens}
        self._scopes = {
            token.sha256: set(map(str, token.intersections))
            for token in access.tokens
            if token.intersections
        }
        self._expiry_times_s = {
            item.sha256: item.expires_at.timestamp() for item in access.tokens if item.expires_at
        }
        self._close_requests(self._roles if keeps_requests else ())
        self.expire_tokens()

    def expire_tokens(self) -> None:
        """End the requests of the tokens that have expired. Call it often."""
        now_s, previous = self._read_time_s(), self._expired_digests
        times_s = self._expiry_times_s.items()
        self._expired_digests = {digest for digest, time_s in times_s if time_s <= now_s}
        if not self._expired_digests <= previous:
            self._close_requests(self._roles.keys() - self._expired_digests)

    def _require_unexpired(self, digest: str) -> None:
        if self._read_time_s() < self._expiry_times_s.get(digest, math.inf):
            self._expired_digests.discard(digest)
        elif self._is_time_confirmed():
            raise ApiError(HTTPStatus.UNAUTHORIZED, _INVALID_TOKEN_MESSAGE)
        else:
            message = "the token has expired by this node's clock, which no peer has confirmed"
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)

    def _close_requests(self, kept_digests: Container[str]) -> None:
        for transport, digest in list(self._open_requests.items()):
            if transport is not None and digest not in kept_digests:
                del self._open_requests[transport]
                self._disconnections.add_call(transport.abort)

    def require_role(
        self,
        roles: Container[str],
        handler: Handler,
        verify_list: Callable[[], Awaitable[None]],
        is_list_current: Callable[[], Awaitable[bool]] | None = None,
    ) -> Handler:
        """Return a handler that calls handler only for a token with one of roles.

        verify_list raises an ApiError while the access list may predate a revocation. Only a caller
        that holds a root key, as nodes and the site directory do, is exempt from it.
        is_list_current returns whether a quorum rules out that the list lacks a new token.
        """

        async def wait_for_token(digest: str) -> None:
            with contextlib.suppress(ApiError):
                await verify_list()
            if digest not in self._roles and is_list_current and not await is_list_current():
                message = "unknown bearer token, but this node may have missed its addition"
                raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)

        async def handle_request(request: web.Request) -> web.StreamResponse:
            scheme, _, token = request.headers.get("Authorization", "").partition(" ")
            digest = hash_token(token.strip())
            is_known = digest in self._roles or digest in self._listed_digests
            if (
                not is_known
                and token.strip().startswith(TOKEN_PREFIX)
                and not self._has_root_key(request)
            ):
                await wait_for_token(digest)
            role = self._roles.get(digest)
            if (proof := request.headers.get(NODE_PROOF_HEADER)) and self._verify_node_proof(proof):
                role = PEER_ROLE
            if role is None or scheme.lower() != "bearer":
                raise ApiError(HTTPStatus.UNAUTHORIZED, _INVALID_TOKEN_MESSAGE)
            self._require_unexpired(digest)
            if role not in roles:
                raise ApiError(HTTPStatus.FORBIDDEN, f"a {role} token may not use this endpoint")
            scope, resource = self._scopes.get(digest, set()), request.match_info.route.resource
            if resource is not None and resource.canonical in _SCOPED_PATHS:
                request[SCOPE_KEY] = scope
            else:
                require_scope(scope, [request.match_info.get("intersection")])
            if connection := request.get(CONNECTION_KEY):
                connection.admit_request(role)
            transport = request.transport
            self._open_requests[transport] = digest
            try:
                if role != PEER_ROLE and not self._has_root_key(request):
                    await verify_list()
                    if digest not in self._roles:  # The list has changed during the wait.
                        raise ApiError(HTTPStatus.UNAUTHORIZED, _INVALID_TOKEN_MESSAGE)
                return await handler(request)
            finally:
                self._open_requests.pop(transport, None)

        return handle_request

    def _has_root_key(self, request: web.Request) -> bool:
        proofs = request.headers.get(KEY_PROOF_HEADER, "").split()
        return not self._proof_digests.isdisjoint(map(hash_token, proofs))
