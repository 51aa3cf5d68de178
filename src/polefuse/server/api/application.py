"""The routes of the HTTP API, and the handling that they share."""

import functools
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler

from polefuse.node_api.versions import VERSION_HEADERS
from polefuse.server.api.authorization import (
    MAP_PATH,
    PEER_ROLE,
    SECTOR_STREAM_PATH,
    SITE_PATH,
    Authorizer,
)
from polefuse.server.api.bundle_endpoints import BundleEndpoints
from polefuse.server.api.map_endpoints import MapEndpoints
from polefuse.server.api.node_endpoints import NodeEndpoints
from polefuse.server.api.responses import ApiError, UnknownIdError
from polefuse.server.api.results import ResultEndpoints
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.dashboard.endpoints import DashboardEndpoints

# A configuration takes about 150 bytes per pole.
_MAX_REQUEST_BYTES: Final = 64 << 20
# Any origin is safe: the credential is a bearer token, which a browser never attaches by itself.
_PREFLIGHT_HEADERS: Final = {
    "Access-Control-Allow-Headers": "Authorization, Last-Event-ID, If-None-Match, If-Match",
    "Access-Control-Allow-Methods": "GET, PUT",
    "Access-Control-Max-Age": "7200",
}


# Returns whether a quorum has no later site revision than this node had at the call.
SiteCheck = Callable[[], Awaitable[bool]]


async def _handle_errors(
    request: web.Request, handler: Handler, is_site_current: SiteCheck | None
) -> web.StreamResponse:
    if request.method == "OPTIONS":
        return web.Response(status=HTTPStatus.NO_CONTENT, headers=_PREFLIGHT_HEADERS)
    try:
        if request.headers.get("Content-Encoding", "identity").lower() != "identity":
            raise ApiError(HTTPStatus.BAD_REQUEST, "a request must have no Content-Encoding")
        return await handler(request)
    except ApiError as error:
        if isinstance(error, UnknownIdError) and is_site_current and not await is_site_current():
            message = f"{error}, but this node may have missed a change of the site"
            return ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message).build_response()
        return error.build_response()
    except web.HTTPClientError as error:
        response = ApiError(HTTPStatus(error.status), error.reason.lower()).build_response()
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    except web.RequestPayloadError:
        message = "the request body does not match its Transfer-Encoding or Content-Length"
        return ApiError(HTTPStatus.BAD_REQUEST, message).build_response()
    except ConnectionError:
        # The client disconnected during a streamed response, so this one is never sent.
        return web.Response(status=HTTPStatus.REQUEST_TIMEOUT)


async def _add_shared_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers["Access-Control-Allow-Origin"] = "*"
    response.headers["X-Content-Type-Options"] = "nosniff"
    response.headers["Server"] = "polefuse"
    response.headers.update(VERSION_HEADERS)


def build_application(
    authorizer: Authorizer,
    node: NodeEndpoints,
    results: ResultEndpoints,
    bundles: BundleEndpoints,
    throttle: BackgroundThrottle,
    is_site_current: SiteCheck | None = None,
    maps: MapEndpoints | None = None,
) -> web.Application:
    """Return the HTTP API of one worker."""

    @web.middleware
    async def admit_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        await (results.throttle if "frame" in request.match_info else throttle).acquire_slice()
        return await _handle_errors(request, handler, is_site_current)

    application = web.Application(middlewares=[admit_request], client_max_size=_MAX_REQUEST_BYTES)
    application.on_response_prepare.extend([_add_shared_headers, node.add_revision_header])
    router = application.router
    require_role = functools.partial(
        authorizer.require_role,
        verify_list=node.wait_for_access_list,
        is_list_current=is_site_current,
    )
    read_handlers: dict[str, Handler] = {
        "/v1/intersections/{intersection}/results/{frame}": results.get_result,
        "/v1/intersections/{intersection}/results": results.stream_results,
        "/v1/intersections/{intersection}/history": results.get_intersection_history,
        "/v1/intersections/{intersection}/layouts/{frame}": results.get_layout,
        "/v1/intersections/{intersection}/time": results.get_time,
        "/v1/intersections/{intersection}": results.get_route,
        SECTOR_STREAM_PATH: results.stream_sector_results,
        "/v1/sectors/{sector}/history": results.get_sector_history,
        "/v1/sectors/{sector}/centres": results.get_centres,
        "/v1/sectors/{sector}/trace": results.get_trace,
        SITE_PATH: node.get_site,
        "/v1/status": node.get_status,
        "/metrics": node.get_metrics,
    }
    if maps:
        map_path = "/v1/intersections/{intersection}/map"
        read_handlers |= {map_path: maps.get_intersection_map, MAP_PATH: maps.get_site_map}
        router.add_put(map_path, require_role({"admin"}, maps.put_intersection_map))
        router.add_put("/v1/admin/maps", require_role({"admin"}, maps.put_sector_map))
        router.add_route(
            "GET", "/v1/admin/maps/{hash}", require_role({"admin", PEER_ROLE}, maps.get_sector_map)
        )
    for path, handler in read_handlers.items():
        # A node asks its peers what has expired of the replicas that have left it.
        peer_roles = {PEER_ROLE} if path == "/v1/status" else set()
        guarded = require_role({"subscriber", "admin", *peer_roles}, handler)
        router.add_route("GET", path, guarded)
    configuration = router.add_resource("/v1/admin/configuration")
    configuration.add_route("GET", require_role({"admin", PEER_ROLE}, node.get_configuration))
    configuration.add_route("PUT", require_role({"admin"}, node.put_configuration))
    router.add_route("GET", "/v1/admin/vote", require_role({"admin", PEER_ROLE}, node.get_vote))
    router.add_put("/v1/admin/proposal", require_role({"admin"}, node.put_proposal))
    router.add_put("/v1/admin/restore", require_role({"admin"}, node.put_restore))
    router.add_put("/v1/admin/permits", require_role({"admin"}, results.put_permits))
    router.add_route("GET", "/v1/admin/epochs", require_role({"admin"}, node.get_epochs))
    router.add_put("/v1/admin/bundles", require_role({"admin"}, bundles.put_bundle))
    router.add_route(
        "GET",
        "/v1/admin/bundles/{hash}",
        require_role({"admin", PEER_ROLE}, bundles.get_bundle),
    )
    router.add_get("/healthz", node.get_health)
    router.add_get("/readyz", node.get_readiness)
    router.add_route("GET", "/openapi.json", node.get_openapi)
    DashboardEndpoints(lambda: node.configuration.site.nodes).add_routes(router)
    return application
