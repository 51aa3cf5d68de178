"""Has the site's nodes verify the tokens of the studies page, which holds no access list."""

import asyncio
import time
from collections.abc import Callable, Collection
from http import HTTPStatus
from typing import Final, NamedTuple

from polefuse.client import Client, RequestError
from polefuse.client.connection import TRANSIENT_ERRORS, Connection
from polefuse.config.access import hash_token
from polefuse.server.api.responses import ApiError

Scope = Collection[int] | None  # the intersections of a limited token

# The site is asked again about a token after this long, so a revocation takes as long to apply.
_TOKEN_LIFETIME_S: Final = 10.0
# After the first acceptance, the other nodes have this long to refuse.
_MAJORITY_TIMEOUT_S: Final = 2.0


class Verdict(NamedTuple):
    """An accepted token's scope, and the base URL of the node that answered first."""

    scope: Scope
    url: str


async def _fetch_scope(connection: Connection, url: str) -> Verdict:
    try:
        async with connection.open_response(url + "/v1/site"):
            return Verdict(None, url)
    except RequestError as error:
        if error.http_status != HTTPStatus.FORBIDDEN:
            raise ApiError(HTTPStatus.UNAUTHORIZED, "the site refuses this token") from None
        return Verdict(set(error.intersection_names), url)


async def _fetch_majority_scope(connection: Connection) -> Verdict:
    """One refusal is final, since a node that may have missed a token's addition answers 503.

    One acceptance is not, since a node that is cut off misses revocations.
    """
    requests = [asyncio.create_task(_fetch_scope(connection, url)) for url in connection.known_urls]
    scopes: list[Verdict] = []
    try:
        async with asyncio.timeout(None) as timeout:
            for request in asyncio.as_completed(requests):
                try:
                    scopes.append(await request)
                except TRANSIENT_ERRORS:
                    continue
                if 2 * len(scopes) > len(requests):
                    break
                if timeout.when() is None:
                    timeout.reschedule(asyncio.get_running_loop().time() + _MAJORITY_TIMEOUT_S)
    except TimeoutError:
        pass
    finally:
        for task in requests:
            task.cancel()
        await asyncio.gather(*requests, return_exceptions=True)
    if not scopes:
        raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "no node of the site can verify the token")
    return scopes[0]


class TokenVerifier:
    """open_client connects to the site with a token.

    Attributes:
        live_url: The base URL of a node that has answered the newest verification.
    """

    def __init__(self, open_client: Callable[[str], Client]) -> None:
        self.live_url, self._open_client = "", open_client
        self._scopes: dict[str, tuple[float, Scope]] = {}  # by digest, with the time of expiry

    async def find_scope(self, authorization: str) -> Scope:
        """Return the scope of the token in an Authorization header, or raise ApiError."""
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() != "bearer" or not (token and token.isascii() and token.isprintable()):
            raise ApiError(HTTPStatus.UNAUTHORIZED, "missing or invalid bearer token")
        digest, now_s = hash_token(token), time.monotonic()
        self._scopes = {key: item for key, item in self._scopes.items() if item[0] > now_s}
        if digest in self._scopes:
            return self._scopes[digest][1]
        async with self._open_client(token) as client:
            scope, self.live_url = await _fetch_majority_scope(client.connection)
        self._scopes[digest] = now_s + _TOKEN_LIFETIME_S, scope
        return scope
