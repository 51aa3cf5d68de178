"""JSON responses and errors."""

from http import HTTPStatus

import msgspec
from aiohttp import web


class ApiError(Exception):
    """Ends a request with status and the body {"error": message, **fields}."""

    def __init__(self, status: HTTPStatus, message: str, **fields: object) -> None:
        super().__init__(message)
        self.status = status
        self._body = {"error": message, **fields}

    def build_response(self) -> web.Response:
        """Return the response that reports this error."""
        response = build_json_response(self._body, self.status)
        # 404 and 410 are cacheable by default, but a future frame's 404 ends within 100 ms.
        response.headers["Cache-Control"] = "no-store"
        if self.status == HTTPStatus.UNAUTHORIZED:
            response.headers["WWW-Authenticate"] = 'Bearer realm="polefuse"'
        elif self.status == HTTPStatus.SERVICE_UNAVAILABLE:
            response.headers["Retry-After"] = "1"
        return response


class UnknownIdError(ApiError):
    """The node's site lacks an ID. That proves nothing if the node has missed a revision."""

    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.NOT_FOUND, message)


def build_json_response(value: object, status: HTTPStatus = HTTPStatus.OK) -> web.Response:
    """Return value as JSON; bytes are sent as they are."""
    body = value if isinstance(value, bytes) else msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")
