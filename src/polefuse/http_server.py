"""HTTP connections that never repeat a malformed request, since its headers may hold a token."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator
from typing import Any, Final

from aiohttp import web
from aiohttp.http import HttpProcessingError

_MALFORMED_MESSAGE: Final = (
    "the request is not valid HTTP ({cause}); if its token comes from a file with Windows line "
    "endings, remove the carriage return\n"
)


class _RequestHandler(web.RequestHandler):
    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """The parser's error quotes the offending line, which aiohttp would log and send back."""
        if not isinstance(exc, HttpProcessingError) or request.writer.output_size:
            return super().handle_error(request, status, exc, message)
        text = _MALFORMED_MESSAGE.format(cause=type(exc).__name__)
        response = web.Response(status=status, text=text)
        response.force_close()
        return response


def create_protocol(server: web.Server, **options: Any) -> web.RequestHandler:
    """Return the protocol for one connection of server. options are those of RequestHandler."""
    options["access_log"] = None
    return _RequestHandler(server, loop=asyncio.get_running_loop(), **options)


@contextlib.asynccontextmanager
async def serve_http(
    application: web.Application,
    host: str,
    port: int,
    tls: ssl.SSLContext | None = None,
    shutdown_timeout_s: float = 60.0,
) -> AsyncIterator[None]:
    """Serve application within the context. Raise OSError if the address cannot be bound."""
    runner = web.AppRunner(application, shutdown_timeout=shutdown_timeout_s)
    await runner.setup()
    try:
        server = runner.server
        assert server is not None
        listener = await asyncio.get_running_loop().create_server(
            lambda: create_protocol(server), host, port, ssl=tls
        )
        with contextlib.closing(listener):
            yield
    finally:
        await runner.cleanup()
