"""The OpenAPI description. Its schemas are generated from the structs that the server encodes."""

from http import HTTPStatus
from typing import Any, Final, NamedTuple

import msgspec

from polefuse.config.configuration import RestoreRequest, SectorEpoch, SharedConfiguration
from polefuse.config.topology import (
    CentrePeriod,
    LayoutPeriod,
    ReplicaUrl,
    SectorRoute,
    SiteTime,
    Topology,
)
from polefuse.config.votes import Proposal, Vote
from polefuse.maps.documents import IntersectionDocument, SectorMap
from polefuse.node_api.map_requests import SavedMap
from polefuse.node_api.status import NodeStatus
from polefuse.replication.interface import Permit
from polefuse.results.row_records import OUTCOME_STREAM_TYPE, ROW_STREAM_TYPE
from polefuse.results.schema import Result
from polefuse.sector.trace import FrameTrace


class Error(msgspec.Struct):
    """Why a request failed. replicas comes with status 421, and sectors with /readyz."""

    error: str
    replicas: list[ReplicaUrl] | None = None
    sectors: list[int] | None = None
    intersection_names: dict[int, str] | None = None  # of a limited token, from /v1/site
    site_revision: int | None = None  # of intersection_names


class Health(msgspec.Struct):
    """A passed check."""

    status: str


class Revisions(msgspec.Struct):
    """The revisions that the node uses after the request."""

    site_revision: int
    access_revision: int


def _describe_parameter(
    name: str, location: str, description: str, *, required: bool = True, kind: str = "integer"
) -> dict[str, Any]:
    schema = {"type": kind} | ({"format": "int64"} if kind == "integer" else {})
    return {
        "name": name,
        "in": location,
        "description": description,
        "required": required,
        "schema": schema,
    }


_PARAMETERS: Final = {
    parameter["name"]: parameter
    for parameter in (
        _describe_parameter("intersection", "path", "Intersection ID."),
        _describe_parameter("sector", "path", "Sector ID."),
        _describe_parameter("hash", "path", "A bundle's or a map's hash.", kind="string"),
        _describe_parameter("frame", "path", "Unix time in units of 100 ms."),
        _describe_parameter("first_frame", "query", "First frame of the range."),
        _describe_parameter("last_frame", "query", "Last frame of the range, inclusive."),
        _describe_parameter(
            "whole_shard", "query", "Add the shard's other sectors.", required=False, kind="boolean"
        ),
        _describe_parameter("shard", "query", "Only this shard's intersections.", required=False),
        _describe_parameter(
            "keep_phases", "query", "Keep a zone for each phase.", required=False, kind="boolean"
        ),
        _describe_parameter("until", "query", "End a replay after this frame.", required=False),
        _describe_parameter(
            "frames", "query", "Up to 300 frames, with commas.", required=False, kind="string"
        ),
        _describe_parameter(
            "intersections", "query", "IDs, with commas.", required=False, kind="string"
        ),
        _describe_parameter(
            "min_latency_ms", "query", "The latency from which a frame is slow.", required=False
        ),
        _describe_parameter(
            "Last-Event-ID", "header", "Replay every frame after this one.", required=False
        ),
        _describe_parameter(
            "If-Match", "header", "The ETag of the map to replace.", required=False, kind="string"
        ),
        _describe_parameter(
            "If-None-Match", "header", "A previous ETag.", required=False, kind="string"
        ),
    )
}
_STATUS_DESCRIPTIONS: Final = {
    204: "Last-Event-ID has reached until; do not reconnect.",
    304: "The document has the ETag given in If-None-Match.",
    400: "A parameter or the body is invalid.",
    401: "The bearer token is missing, unknown or revoked.",
    403: "The token's role does not allow this request.",
    404: "Unknown intersection or sector, or a frame in the future or before the start of service.",
    409: "The configuration is invalid or conflicts with the one in use.",
    410: "The frame is older than the retention period, or was lost in a rollback.",
    412: "The map has changed since it had the ETag given in If-Match.",
    421: "This address does not serve the sector; the body lists those that do.",
    503: "This replica cannot tell yet, or is not ready. Retry, or ask another replica.",
    507: "The node could not save the configuration.",
}
_READ_STATUSES: Final = (400, 401, 404, 410, 421, 503)
_JSON_LINES: Final = "application/x-ndjson"


class _Operation(NamedTuple):
    """An operation without status 401 needs no token."""

    id: str
    path: str
    summary: str
    response_type: object  # a class, or a union of classes
    statuses: tuple[int, ...] = ()
    parameters: tuple[str, ...] = ()
    media_type: str = "application/json"
    request_type: type | None = None


_OPERATIONS: Final = (
    _Operation(
        "streamResults",
        "/v1/intersections/{intersection}/results",
        "Server-Sent Events, one per frame: id is the frame and data is a Result. A live stream "
        'reports skipped frames as an event named gap, with data {"first_frame", "last_frame"}. '
        f"With Accept: {ROW_STREAM_TYPE}, a live stream is binary.",
        str,
        (204, *_READ_STATUSES),
        ("intersection", "Last-Event-ID", "until"),
        "text/event-stream",
    ),
    _Operation(
        "streamSectorResults",
        "/v1/sectors/{sector}/results",
        "Like a live streamResults, with one event per frame for each listed intersection. Without "
        "a list, it covers all intersections of the sector that the token may read.",
        str,
        (400, 401, 403, 404, 421, 503),
        ("sector", "intersections"),
        "text/event-stream",
    ),
    _Operation(
        "getResult",
        "/v1/intersections/{intersection}/results/{frame}",
        "One saved result, with the bytes that were streamed.",
        Result,
        _READ_STATUSES,
        ("intersection", "frame"),
    ),
    _Operation(
        "getIntersectionHistory",
        "/v1/intersections/{intersection}/history",
        "An intersection's saved results, one Result per line.",
        str,
        _READ_STATUSES,
        ("intersection", "first_frame", "last_frame"),
        _JSON_LINES,
    ),
    _Operation(
        "getSectorHistory",
        "/v1/sectors/{sector}/history",
        "The saved results of all of a sector's intersections, one Result per line. "
        f"With Accept: {OUTCOME_STREAM_TYPE}, the frames are sent as stored.",
        str,
        _READ_STATUSES,
        ("sector", "first_frame", "last_frame", "whole_shard"),
        _JSON_LINES,
    ),
    _Operation(
        "getTrace",
        "/v1/sectors/{sector}/trace",
        "This replica's stage times for frames of the last hour. Without frames, those of its "
        "newest 100 slow, skipped, taken-over or newly abstaining frames.",
        list[FrameTrace],
        (400, 401, 404, 421, 503),
        ("sector", "frames", "min_latency_ms"),
    ),
    _Operation(
        "getCentres",
        "/v1/sectors/{sector}/centres",
        "The centres to which the positions in a recent or imminent frame refer.",
        CentrePeriod,
        (400, 401, 404, 421, 503),
        ("sector", "first_frame"),
    ),
    _Operation(
        "getLayout",
        "/v1/intersections/{intersection}/layouts/{frame}",
        "The intersection and its poles as they were in a frame of the last three site revisions.",
        LayoutPeriod,
        (400, 401, 404, 421, 503),
        ("intersection", "frame"),
    ),
    _Operation(
        "getTime",
        "/v1/intersections/{intersection}/time",
        "The time on which the intersection's replicas agree.",
        SiteTime,
        (400, 401, 404, 421, 503),
        ("intersection",),
    ),
    _Operation(
        "getRoute",
        "/v1/intersections/{intersection}",
        "The sector and the replica URLs of an intersection.",
        SectorRoute,
        (400, 401, 404),
        ("intersection",),
    ),
    _Operation(
        "getIntersectionMap",
        "/v1/intersections/{intersection}/map",
        "An intersection's map, with its centre.",
        IntersectionDocument,
        (400, 401, 403, 404, 421, 503),
        ("intersection",),
        "application/geo+json",
    ),
    _Operation(
        "putIntersectionMap",
        "/v1/intersections/{intersection}/map",
        "Replace an intersection's map with a GeoJSON FeatureCollection. Needs an admin token.",
        SavedMap,
        (400, 401, 403, 404, 409, 412, 503),
        ("intersection", "If-Match", "keep_phases"),
        request_type=dict,
    ),
    _Operation(
        "getMap",
        "/v1/map",
        "A GeoJSON FeatureCollection with the maps of all intersections that the token may read.",
        dict,
        (400, 401, 503),
        ("shard",),
        media_type="application/geo+json",
    ),
    _Operation(
        "getSite", "/v1/site", "The site's topology.", Topology, (304, 401), ("If-None-Match",)
    ),
    _Operation("getStatus", "/v1/status", "The status of this node.", NodeStatus, (401,)),
    _Operation(
        "getConfiguration",
        "/v1/admin/configuration",
        "The site file and the access list in use. Needs an admin token.",
        SharedConfiguration,
        (304, 401, 403),
        ("If-None-Match",),
    ),
    _Operation(
        "putConfiguration",
        "/v1/admin/configuration",
        "Adopt the parts that have a higher decided revision. Needs an admin token.",
        Revisions,
        (400, 401, 403, 409, 507),
        request_type=SharedConfiguration,
    ),
    _Operation(
        "putRestore",
        "/v1/admin/restore",
        "Move to a new generation. Only a repetition gets an answer. Needs an admin token.",
        Revisions,
        (400, 401, 403, 409, 507),
        request_type=RestoreRequest,
    ),
    _Operation(
        "getVote",
        "/v1/admin/vote",
        "This node's vote on the next configuration. Needs an admin token.",
        Vote,
        (401, 403, 507),
    ),
    _Operation(
        "putProposal",
        "/v1/admin/proposal",
        "Vote on the next configuration. Needs an admin token.",
        Vote,
        (400, 401, 403, 409, 507),
        request_type=Proposal,
    ),
    _Operation(
        "getEpochs",
        "/v1/admin/epochs",
        "The newest settings of each sector in the data directory. Needs an admin token.",
        list[SectorEpoch],
        (401, 403, 503),
    ),
    _Operation(
        "putPermits",
        "/v1/admin/permits",
        "Used by `polefuse site bootstrap` and `restore`. Needs an admin token.",
        dict[int, Permit],
        (400, 401, 403),
        request_type=dict[int, Permit],
    ),
    _Operation(
        "getBundle",
        "/v1/admin/bundles/{hash}",
        "The archive of a model bundle. Needs an admin token.",
        str,
        (401, 403, 404),
        ("hash",),
        "application/zip",
    ),
    _Operation(
        "getSectorMap",
        "/v1/admin/maps/{hash}",
        "The stored file of a sector's map. Needs an admin token.",
        SectorMap,
        (401, 403, 404),
        ("hash",),
    ),
    _Operation(
        "putSectorMap",
        "/v1/admin/maps",
        "Save such a file, and answer with its hash. Needs an admin token.",
        str,
        (400, 401, 403, 507),
        request_type=SectorMap,
    ),
    _Operation("getMetrics", "/metrics", "Prometheus metrics.", str, (401,), (), "text/plain"),
    _Operation("getHealth", "/healthz", "Whether this worker runs.", Health),
    _Operation("getReadiness", "/readyz", "Whether all replicas here vote.", Health, (503,)),
    _Operation("getOpenApi", "/openapi.json", "This description.", dict),
)


def build_openapi() -> dict[str, Any]:
    """Return the OpenAPI 3.1 document."""
    bodies = [body for item in _OPERATIONS for body in (item.response_type, item.request_type)]
    types = list(dict.fromkeys([Error, *filter(None, bodies)]))
    references, components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    schemas = dict(zip(types, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for operation in _OPERATIONS:
        method = "put" if operation.request_type else "get"
        paths.setdefault(operation.path, {})[method] = _describe_operation(operation, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "polefuse", "version": "1"},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(operation: _Operation, schemas: dict[object, Any]) -> dict[str, Any]:
    content = {operation.media_type: {"schema": schemas[operation.response_type]}}
    responses: dict[str, dict[str, Any]] = {"200": {"description": "Success.", "content": content}}
    for status in operation.statuses:
        responses[str(status)] = {"description": _STATUS_DESCRIPTIONS[status]}
        if status >= HTTPStatus.BAD_REQUEST:
            responses[str(status)]["content"] = {"application/json": {"schema": schemas[Error]}}
    description: dict[str, Any] = {
        "operationId": operation.id,
        "summary": operation.summary,
        "parameters": [_PARAMETERS[name] for name in operation.parameters],
        "security": [{"bearer": []}] if HTTPStatus.UNAUTHORIZED in operation.statuses else [],
        "responses": responses,
    }
    if operation.request_type:
        content = {"application/json": {"schema": schemas[operation.request_type]}}
        description["requestBody"] = {"required": True, "content": content}
    return description
