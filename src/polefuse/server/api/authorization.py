"""Bearer token checks."""

import asyncio
from collections.abc import Container, Iterable
from http import HTTPStatus
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler

from polefuse.config.access import AccessList, hash_token
from polefuse.server.api.responses import ApiError

PEER_ROLE: Final = "peer"


class Authorizer:
    """Maps bearer tokens to roles, and disconnects the open requests of revoked tokens."""

    def __init__(self) -> None:
        self._scopes: dict[str, set[str]] = {}  # by digest, the intersection IDs of limited tokens
        self._roles: dict[str, str] = {}
        self._open_requests: dict[asyncio.Transport | None, str] = {}

    def set_access_list(self, access: AccessList, node_tokens: Iterable[str]) -> None:
        """Accept exactly the tokens of access and node_tokens from now on."""
        self._roles = {token.sha256: token.role for token in access.tokens}
        self._roles |= dict.fromkeys(map(hash_token, node_tokens), PEER_ROLE)
        self._scopes = {
            token.sha256: set(map(str, token.intersections))
            for token in access.tokens
            if token.intersections
        }
        for transport, digest in list(self._open_requests.items()):
            if transport is not None and digest not in self._roles:
                transport.abort()

    def require_role(self, roles: Container[str], handler: Handler) -> Handler:
        """Return a handler that calls handler only for a token with one of roles."""

        async def handle_request(request: web.Request) -> web.StreamResponse:
            scheme, _, token = request.headers.get("Authorization", "").partition(" ")
            digest = hash_token(token.strip())
            role = self._roles.get(digest)
            if role is None or scheme.lower() != "bearer":
                raise ApiError(HTTPStatus.UNAUTHORIZED, "missing or invalid bearer token")
            if role not in roles:
                raise ApiError(HTTPStatus.FORBIDDEN, f"a {role} token may not use this endpoint")
            scope = self._scopes.get(digest)
            if scope and request.match_info.get("intersection") not in scope:
                message = f"this token reads only intersections {', '.join(sorted(scope)):.200}"
                raise ApiError(HTTPStatus.FORBIDDEN, message)
            transport = request.transport
            self._open_requests[transport] = digest
            try:
                return await handler(request)
            finally:
                self._open_requests.pop(transport, None)

        return handle_request
