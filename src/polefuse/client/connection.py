"""HTTP requests to whichever node answers, and discovery of an intersection's replicas."""

import asyncio
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager
from http import HTTPStatus
from pathlib import Path
from typing import Final, Literal
from urllib.parse import urlsplit

import aiohttp
import msgspec

from polefuse.config.files import load_client_tls
from polefuse.config.site import is_loopback_host
from polefuse.config.topology import SectorRoute
from polefuse.errors import InputError
from polefuse.name_resolution import HostResolver

# Errors after which another replica, or a later attempt, may succeed.
TRANSIENT_ERRORS: Final = (aiohttp.ClientError, OSError)

READ_TIMEOUT_S: Final = 3.0
_TIMEOUT: Final = aiohttp.ClientTimeout(sock_connect=3.0, sock_read=READ_TIMEOUT_S)
# Each concurrent request needs a connection of its own, and so a TLS handshake.
_MAX_ROUTE_REQUEST_COUNT: Final = 16
_HEDGE_DELAY_S: Final = 0.1
# aiohttp refuses a line of more than twice this size.
_READ_BUFFER_BYTES: Final = 256 * 1024
_FINAL_STATUSES: Final = (
    HTTPStatus.BAD_REQUEST,
    HTTPStatus.UNAUTHORIZED,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.NOT_FOUND,
    HTTPStatus.GONE,
)


class HistoryGap(msgspec.Struct, frozen=True):
    """The frames from first_frame to before stop_frame, of which a replica has no outcomes."""

    reason: Literal["before_start", "expired", "lost"]
    first_frame: int
    stop_frame: int


class RequestError(InputError):
    """The service refused a request: 401 wrong token, 404 unknown, 410 expired."""

    def __init__(
        self,
        http_status: int,
        message: str,
        intersection_names: Mapping[int, str] | None = None,
        site_revision: int = 0,
        gap: HistoryGap | None = None,
    ) -> None:
        super().__init__(f"{message} (HTTP {http_status})")
        self.http_status = http_status
        # By ID, those of a limited token that was refused the topology.
        self.intersection_names = intersection_names or {}
        self.site_revision = site_revision  # of intersection_names; 0 if the node sent none
        self.gap = gap  # at which a request for history starts


class ServiceUnavailableError(ConnectionError):
    """No replica could answer. This says nothing about the result that was asked for."""


class _ErrorBody(msgspec.Struct):
    error: str
    intersection_names: dict[int, str] = {}
    site_revision: int = 0
    gap: HistoryGap | None = None


async def _raise_for_status(response: aiohttp.ClientResponse) -> None:
    if response.status == HTTPStatus.OK:
        return
    try:
        body = msgspec.json.decode(await response.read(), type=_ErrorBody)
    except msgspec.DecodeError:
        raise ServiceUnavailableError(f"HTTP {response.status}, not from a polefuse node") from None
    if response.status in _FINAL_STATUSES:
        raise RequestError(
            response.status, body.error, body.intersection_names, body.site_revision, body.gap
        )
    raise ServiceUnavailableError(f"{body.error} (HTTP {response.status})")


def _select_refusal(refusals: list[RequestError]) -> RequestError:
    """Return the one with the newest names, or the most frequent if a site_revision is missing."""
    if all(error.site_revision for error in refusals if error.intersection_names):
        return max(refusals, key=lambda error: error.site_revision)
    names = [error.intersection_names for error in refusals]
    return max(refusals, key=lambda error: names.count(error.intersection_names))


def _require_encryption(url: str) -> None:
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InputError(f"url {url!r}: {error}") from None
    if parts.scheme == "http" and not is_loopback_host(parts.hostname or ""):
        raise InputError(f"url {url!r} would send the token unencrypted; use https://")


class Connection:
    """An authenticated HTTP session, and the node URLs known so far."""

    def __init__(self, urls: Sequence[str], token: str, ca_path: Path | str | None) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise InputError(f"urls must start with http:// or https://, got {list(urls)}")
        if not (token.isascii() and token.isprintable()):
            raise InputError("token must be one line of ASCII text")
        for url in urls:
            _require_encryption(url)
        context = load_client_tls(ca_path) if ca_path else None
        self.known_urls = [url.rstrip("/") for url in urls]
        self._route_slots = asyncio.Semaphore(_MAX_ROUTE_REQUEST_COUNT)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=context or True, resolver=HostResolver()),
            headers={"Authorization": f"Bearer {token}"},
            timeout=_TIMEOUT,
            read_bufsize=_READ_BUFFER_BYTES,
        )

    async def close(self) -> None:
        await self._session.close()

    @asynccontextmanager
    async def open_response(
        self, url: str, headers: Mapping[str, str] | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Request url and provide a successful response."""
        async with self._session.get(url, headers=headers, allow_redirects=False) as response:
            await _raise_for_status(response)
            yield response

    @asynccontextmanager
    async def open_stream(
        self, url: str, headers: Mapping[str, str] | None = None
    ) -> AsyncIterator[aiohttp.StreamReader]:
        """Request url and provide the body of a successful response."""
        async with self.open_response(url, headers) as response:
            yield response.content

    async def fetch_body(self, url: str) -> bytes:
        async with self.open_stream(url) as content:
            return await content.read()

    async def fetch_hedged(self, base_urls: Sequence[str], path: str) -> bytes:
        """Return the first answer for path, asking the next URL when one fails or is slow."""
        return (await self.fetch_first_answer(base_urls, path))[1]

    async def fetch_first_answer(
        self, base_urls: Sequence[str], path: str, earlier_refusals: Sequence[RequestError] = ()
    ) -> tuple[str, bytes]:
        """Return the base URL that answers a hedged request first, and its answer.

        A refusal is final only if no URL succeeds: a restarted node may have an old configuration.
        earlier_refusals are those of other URLs, and compete with the new ones.
        """
        remaining_urls = list(base_urls)
        requests: dict[asyncio.Task[bytes], str] = {}
        failures, refusals = [], list(earlier_refusals)
        try:
            while remaining_urls or requests:
                if remaining_urls:
                    url = remaining_urls.pop(0)
                    requests[asyncio.create_task(self.fetch_body(url + path))] = url
                finished, _ = await asyncio.wait(
                    requests, timeout=_HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                for request in finished:
                    url = requests.pop(request)
                    try:
                        return url, request.result()
                    except RequestError as error:
                        refusals.append(error)
                    except TRANSIENT_ERRORS as error:
                        failures.append(f"{url}: {error}")
        finally:
            for request in requests:
                request.cancel()
            await asyncio.gather(*requests, return_exceptions=True)
        if refusals:
            raise _select_refusal(refusals)
        raise ServiceUnavailableError(
            f"the service is unavailable: none of {len(failures)} addresses answered; "
            f"{failures[-1]}"
        )

    async def find_route(self, intersection: int, first_urls: Sequence[str] = ()) -> SectorRoute:
        """Return the sector of intersection and its replicas. Ask first_urls before known_urls."""
        async with self._route_slots:
            urls = [*dict.fromkeys([*first_urls, *self.known_urls])]
            return await self.fetch_route(intersection, urls)

    async def fetch_route(self, intersection: int, base_urls: Sequence[str]) -> SectorRoute:
        """Return the route of intersection, asking only base_urls."""
        body = await self.fetch_hedged(base_urls, f"/v1/intersections/{intersection}")
        route = msgspec.json.decode(body, type=SectorRoute)
        self.prefer_urls([replica.url for replica in route.replicas])
        return route

    def prefer_urls(self, urls: list[str]) -> None:
        """Move urls to the front of known_urls."""
        self.known_urls = list(dict.fromkeys(urls + self.known_urls))

    async def find_replicas(self, intersection: int) -> list[str]:
        """Return the base URLs of the replicas that now serve intersection."""
        return [replica.url for replica in (await self.find_route(intersection)).replicas]
