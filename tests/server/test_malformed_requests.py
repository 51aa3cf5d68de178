"""No server repeats a malformed request, which may hold a token."""

import asyncio
import re

from aiohttp import web

from polefuse.http_server import serve_http
from polefuse.simulation.real.ports import reserve_ports
from tests.support.manual import ROOT


def test_token_with_a_carriage_return_is_neither_logged_nor_returned(caplog):
    async def send_request(port):
        async with serve_http(web.Application(), "127.0.0.1", port):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer pf_secret\r\r\n\r\n")
            response = await reader.read()
            writer.close()
            return response.decode()

    with reserve_ports(1) as port:
        response = asyncio.run(send_request(port))
    assert response.split()[1] == "400" and "carriage return" in response
    assert "pf_secret" not in response + caplog.text


def test_every_server_uses_the_protocol_that_repeats_nothing():
    sources = {path: path.read_text() for path in (ROOT / "src").rglob("*.py")}
    assert [path for path, text in sources.items() if re.search(r"run_app|TCPSite", text)] == []
    assert all("create_protocol" in text for text in sources.values() if "AppRunner" in text)
