"""Serves the dashboard's files. They hold no site data, so they need no token."""

import contextlib
import hashlib
import ipaddress
import json
import os
import re
from collections.abc import Callable, Iterable
from http import HTTPStatus
from pathlib import Path
from typing import Final, NamedTuple

from aiohttp import web

from polefuse.config.site import Node
from polefuse.constants import (
    CLASS_NAMES,
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    TOKENS_PER_POLE,
)
from polefuse.fusion.publication import PUBLISHED_RADIUS_M
from polefuse.maps.properties import PROPERTY_TYPES
from polefuse.node_api.status import LATENCY_BOUNDS_S, MAX_CLOCK_OFFSET_MS
from polefuse.replication.clock.timing import MAX_ROUND_TRIP_NS
from polefuse.results.tables import DEFAULT_ALARM_THRESHOLD

_CONTENT_TYPES: Final = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
# The exports of the generated module constants.js.
_SHARED_CONSTANTS: Final = {
    "ALARM_THRESHOLD": DEFAULT_ALARM_THRESHOLD,
    "CLASS_NAMES": CLASS_NAMES,
    "DEADLINE_MS": DEADLINE_NS // MILLISECOND_NS,
    "FRAME_PERIOD_MS": FRAME_PERIOD_NS // MILLISECOND_NS,
    "LATENCY_BOUNDS_MS": [round(1000 * bound_s) for bound_s in LATENCY_BOUNDS_S],
    "MAP_PROPERTIES": {kind: item.__struct_fields__ for kind, item in PROPERTY_TYPES.items()},
    "MAX_CLOCK_OFFSET_MS": MAX_CLOCK_OFFSET_MS,
    "MAX_ROUND_TRIP_MS": MAX_ROUND_TRIP_NS // MILLISECOND_NS,
    "PUBLISHED_RADIUS_M": PUBLISHED_RADIUS_M,
    "TOKENS_PER_POLE": TOKENS_PER_POLE,
}
# With Trusted Types required and no policy allowed, the browser rejects every HTML string sink.
_POLICY_TEMPLATE: Final = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self' {sources}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'"
)
# The address of `polefuse studies`. The page links to it, and passes its token on.
STUDIES_URL_VARIABLE: Final = "POLEFUSE_STUDIES_URL"


class _StaticFile(NamedTuple):
    body: bytes
    content_type: str
    entity_tag: str


def _load_static_files() -> dict[str, _StaticFile]:
    paths = (Path(__file__).parent / "static").iterdir()
    bodies = {path.name: path.read_bytes() for path in paths if path.suffix in _CONTENT_TYPES}
    constants = _SHARED_CONSTANTS | {
        "STUDIES_URL": os.environ.get(STUDIES_URL_VARIABLE, "").rstrip("/")
    }
    bodies["constants.js"] = "".join(
        f"export const {name} = {json.dumps(value)};\n" for name, value in constants.items()
    ).encode()
    return {
        name: _StaticFile(
            body, _CONTENT_TYPES[Path(name).suffix], f'"{hashlib.sha256(body).hexdigest()}"'
        )
        for name, body in bodies.items()
    }


def _format_policy_source(node: Node) -> str:
    scheme = node.get_api_url().partition(":")[0]
    # The grammar of a host source has no IPv6 address and no underscore.
    return (
        f"{scheme}://{node.host}:*" if re.fullmatch(r"[A-Za-z0-9.-]+", node.host) else f"{scheme}:"
    )


def build_security_policy(nodes: Iterable[Node]) -> str:
    """Return the Content-Security-Policy that lets the page connect to the hosts of nodes."""
    return _POLICY_TEMPLATE.format(sources=" ".join(sorted(set(map(_format_policy_source, nodes)))))


def _build_connection_allowlist(nodes: Iterable[Node]) -> str:
    """Return the Connection-Allowlist header, whose URL patterns can name every host of nodes."""
    patterns = set()
    for node in nodes:
        host = node.host
        with contextlib.suppress(ValueError):
            host = f"[{ipaddress.IPv6Address(host)}]".replace(":", r"\:")
        with contextlib.suppress(UnicodeError):  # A malformed host is unreachable anyway.
            scheme = node.get_api_url().partition(":")[0]
            patterns.add(json.dumps(f"{scheme}://{host.encode('idna').decode()}:*"))
    return f"(response-origin {' '.join(sorted(patterns))})"


class DashboardEndpoints:
    """Holds the files in memory, so that a stalled disk cannot block the event loop."""

    def __init__(
        self, get_nodes: Callable[[], Iterable[Node]], page_name: str = "index.html"
    ) -> None:
        self._get_nodes, self._page_name = get_nodes, page_name
        self._files = _load_static_files()

    def add_routes(self, router: web.UrlDispatcher) -> None:
        """Serve the page at / and its files under /dashboard/."""
        router.add_get("/", self._get_file)
        router.add_get("/dashboard/{name}", self._get_file)

    async def _get_file(self, request: web.Request) -> web.Response:
        if (file := self._files.get(request.match_info.get("name", self._page_name))) is None:
            raise web.HTTPNotFound
        headers = {
            "Cache-Control": "no-cache",
            "Connection-Allowlist": _build_connection_allowlist(self._get_nodes()),
            "Content-Security-Policy": build_security_policy(self._get_nodes()),
            "ETag": file.entity_tag,
            "Referrer-Policy": "no-referrer",
        }
        if request.headers.get("If-None-Match") == file.entity_tag:
            return web.Response(status=HTTPStatus.NOT_MODIFIED, headers=headers)
        return web.Response(
            body=file.body, content_type=file.content_type, charset="utf-8", headers=headers
        )
