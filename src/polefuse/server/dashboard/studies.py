"""Serves the studies page and its queries. It runs in its own process, never in a node."""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable, Collection, Generator
from datetime import tzinfo
from http import HTTPStatus
from typing import Any, Final, TypeVar

from aiohttp import web
from aiohttp.typedefs import Handler

from polefuse.archive.catalog import Catalog
from polefuse.archive.conflict_query import (
    KIND_NAMES,
    ConflictQuery,
    RankingKey,
    iterate_conflict_csv,
    iterate_ranking_csv,
)
from polefuse.archive.count_query import CountQuery, iterate_count_csv
from polefuse.archive.layout import COUNT_KEYS
from polefuse.archive.periods import BinSize, load_time_zone, parse_time
from polefuse.archive.store import DamagedFileError, Store, StoreError
from polefuse.archive.track_query import read_clip
from polefuse.client import Client
from polefuse.errors import InputError
from polefuse.logs import log_error
from polefuse.server.api.responses import ApiError, build_json_response
from polefuse.server.dashboard.endpoints import DashboardEndpoints
from polefuse.server.dashboard.token_verifier import Scope, TokenVerifier

Value = TypeVar("Value")
Parts = Generator[Any, None, None]

_TOKEN_CHECK_INTERVAL_S: Final = 1.0  # during a response
_MAX_QUERY_COUNT: Final = 4
_CHUNK_BYTES: Final = 1 << 20
# Responses of more than one chunk, each of which holds its query's memory while its client reads.
_MAX_DOWNLOAD_COUNT: Final = 4
_WRITE_TIMEOUT_S: Final = 120.0  # for one chunk
_CSV_HEADERS: Final = {
    "Content-Type": "text/csv; charset=utf-8",
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
}
_SCOPE_KEY: Final = web.RequestKey[Any]("study_scope")


def _get_choice(request: web.Request, name: str, choices: Collection[str]) -> list[str]:
    values = request.query.getall(name, [])
    if not set(values) <= set(choices):
        raise InputError(f"{name} must be one of {', '.join(choices)}")
    return values


def _parse_integer(name: str, text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) <= 11):
        raise InputError(f"{name} must be an integer of at most 11 digits, got {text!a:.50}")
    return int(text)


def _select_intersections(request: web.Request, catalog: Catalog) -> list[int]:
    """Return the requested intersections, or all that the token may read."""
    scope: Scope = request[_SCOPE_KEY]
    ids = {
        _parse_integer("intersection", text) for text in request.query.getall("intersection", [])
    }
    if scope is not None and not ids <= set(scope):
        raise ApiError(HTTPStatus.FORBIDDEN, "this token does not read that intersection")
    if unknown_ids := ids - catalog.intersections.keys():
        raise ApiError(HTTPStatus.NOT_FOUND, f"the archive has no intersection {min(unknown_ids)}")
    return sorted(ids or (key for key in catalog.intersections if scope is None or key in scope))


def _select_period(request: web.Request, catalog: Catalog) -> tuple[list[int], range, tzinfo]:
    ids, zone = (
        _select_intersections(request, catalog),
        load_time_zone(request.query.get("zone") or "UTC"),
    )
    first_frame, stop_frame = (
        parse_time(text, zone) if (text := request.query.get(name)) else None
        for name in ("from", "to")
    )
    return ids, catalog.resolve_period(ids, first_frame, stop_frame, zone), zone


def _describe_extent(request: web.Request, catalog: Catalog) -> object:
    extent = catalog.find_extent(_select_intersections(request, catalog))
    return {"first_frame": extent.start, "stop_frame": extent.stop}


def _query_clip(request: web.Request, catalog: Catalog) -> object:
    if len(request.query.getall("intersection", [])) != 1:
        raise InputError("intersection must be given once")
    (intersection,) = _select_intersections(request, catalog)
    return read_clip(catalog, intersection, _parse_integer("frame", request.query.get("frame", "")))


def _query_conflicts(request: web.Request, catalog: Catalog) -> Parts:
    kinds, ranking_keys = (
        _get_choice(request, "kind", KIND_NAMES),
        _get_choice(request, "rank", list(RankingKey)),
    )
    limit = _parse_integer("limit", request.query.get("limit", "0")) or None
    query = ConflictQuery(*_select_period(request, catalog), kinds, limit=limit)
    if ranking_keys:
        yield from iterate_ranking_csv(catalog, query, RankingKey(ranking_keys[0]))
    else:
        yield from iterate_conflict_csv(catalog, query)


def _query_counts(request: web.Request, catalog: Catalog) -> Parts:
    size, *_ = *_get_choice(request, "bin", list(BinSize)), BinSize.QUARTER
    keys = set(COUNT_KEYS).difference(_get_choice(request, "sum_over", COUNT_KEYS))
    yield from iterate_count_csv(
        catalog, CountQuery(*_select_period(request, catalog), BinSize(size), keys)
    )


def _read_chunk(parts: Parts) -> bytes:
    """Return at least _CHUNK_BYTES of parts, or what remains."""
    chunk = bytearray()
    for part in parts:
        chunk += part
        if len(chunk) >= _CHUNK_BYTES:
            break
    return bytes(chunk)


class StudyEndpoints:
    """Answers from store. open_client connects to the site with a token, which it thus verifies."""

    def __init__(self, store: Store, open_client: Callable[[str], Client]) -> None:
        self._store, self._tokens = store, TokenVerifier(open_client)
        self._queries = asyncio.Semaphore(_MAX_QUERY_COUNT)
        self._downloads = asyncio.Semaphore(_MAX_DOWNLOAD_COUNT)

    def build_application(self) -> web.Application:
        application = web.Application()
        for path, handler in {
            "/v1/site": self._answer_with_json(self._describe_site),
            "/v1/extent": self._answer_with_json(_describe_extent),
            "/v1/clip": self._answer_with_json(_query_clip),
            "/v1/conflicts": self._answer_with_csv(_query_conflicts),
            "/v1/counts": self._answer_with_csv(_query_counts),
        }.items():
            application.router.add_get(path, self._guard_handler(handler))
        DashboardEndpoints(lambda: (), "studies.html").add_routes(application.router)
        return application

    def _describe_site(self, request: web.Request, catalog: Catalog) -> object:
        items = [catalog.intersections[key] for key in _select_intersections(request, catalog)]
        return {
            "name": catalog.manifest.site_name,
            "intersections": [item._asdict() for item in items],
            "live_url": self._tokens.live_url,
        }

    async def _find_scope(self, request: web.Request) -> Scope:
        return await self._tokens.find_scope(request.headers.get("Authorization", ""))

    async def _abort_when_refused(self, request: web.Request) -> None:
        """End the response to request once its token is no longer verified."""
        with contextlib.suppress(ApiError):
            while await self._find_scope(request) == request[_SCOPE_KEY]:
                await asyncio.sleep(_TOKEN_CHECK_INTERVAL_S)
        if request.transport:
            request.transport.abort()

    def _guard_handler(self, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            try:
                request[_SCOPE_KEY] = await self._find_scope(request)
                monitor = asyncio.create_task(self._abort_when_refused(request))
                try:
                    return await handler(request)
                finally:
                    monitor.cancel()
            except ApiError as error:
                return error.build_response()
            except InputError as error:
                is_fault = isinstance(error, StoreError | DamagedFileError)
                status = HTTPStatus.INTERNAL_SERVER_ERROR if is_fault else HTTPStatus.BAD_REQUEST
                message = re.sub(f"^{re.escape(self._store.location)} ", "it ", str(error))
                return ApiError(status, message).build_response()

        return handle_request

    async def _run_query(self, function: Callable[..., Value], *arguments: Any) -> Value:
        async with self._queries:
            return await asyncio.to_thread(function, *arguments)

    def _answer_with_json(
        self, query: Callable[[web.Request, Catalog], object]
    ) -> Callable[[web.Request], Awaitable[web.Response]]:
        async def handle_request(request: web.Request) -> web.Response:
            response = build_json_response(
                await self._run_query(lambda: query(request, Catalog(self._store)))
            )
            response.headers["Cache-Control"] = "no-store"
            return response

        return handle_request

    async def _send_chunks(
        self, request: web.Request, chunk: bytes, parts: Parts
    ) -> web.StreamResponse:
        response = web.StreamResponse(headers=_CSV_HEADERS)
        try:
            await response.prepare(request)
            while chunk:
                for start in range(0, len(chunk), _CHUNK_BYTES):
                    async with asyncio.timeout(_WRITE_TIMEOUT_S):
                        await response.write(chunk[start : start + _CHUNK_BYTES])
                chunk = await self._run_query(_read_chunk, parts)
        except (InputError, ConnectionError, TimeoutError) as error:
            if isinstance(error, InputError):
                log_error("query_failed", cause=str(error))
            if request.transport:  # Without its final chunk, the response reads as an error.
                request.transport.abort()
        return response

    def _answer_with_csv(self, query: Callable[[web.Request, Catalog], Parts]) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            parts = query(request, await self._run_query(Catalog, self._store))
            try:
                chunk = await self._run_query(_read_chunk, parts)
                if len(chunk) < _CHUNK_BYTES:
                    return web.Response(body=chunk, headers=_CSV_HEADERS)
                if self._downloads.locked():
                    message = f"{_MAX_DOWNLOAD_COUNT} large downloads are running; try again later"
                    raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)
                async with self._downloads:
                    return await self._send_chunks(request, chunk, parts)
            finally:
                with contextlib.suppress(ValueError):  # After a cancellation, it may be running.
                    await asyncio.to_thread(parts.close)

        return handle_request
