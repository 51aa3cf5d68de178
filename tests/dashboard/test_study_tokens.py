"""The studies page ends a revoked token, whichever node it asks and whatever it is sending."""

import asyncio
import contextlib
import itertools

import aiohttp
import pytest
from aiohttp import test_utils, web

from polefuse.client import Client
from polefuse.server.dashboard import studies, token_verifier

HEADERS = {"Authorization": "Bearer guest"}


@contextlib.asynccontextmanager
async def open_page(statuses):
    """Yield a client of the page. Node i answers statuses[i], the later nodes more slowly."""

    async def answer_request(request):
        index = int(request.match_info["node"])
        await asyncio.sleep(0.05 * index)
        return web.json_response({"error": "scripted"}, status=statuses[index])

    nodes = web.Application()
    nodes.router.add_get("/{node}/v1/site", answer_request)
    async with test_utils.TestServer(nodes) as server:
        urls = [str(server.make_url(f"/{index}")) for index in range(3)]
        endpoints = studies.StudyEndpoints(None, lambda token: Client(urls, token))
        async with test_utils.TestClient(
            test_utils.TestServer(endpoints.build_application())
        ) as client:
            yield client


@pytest.fixture(autouse=True)
def endless_counts(monkeypatch):
    monkeypatch.setattr(studies, "Catalog", lambda store: None)
    monkeypatch.setattr(
        studies, "_query_counts", lambda *_: (b"0" * 2**16 for _ in itertools.count())
    )


@pytest.mark.parametrize(
    ("statuses", "expected_status"),
    [
        ([200, 401, 401], 401),
        ([401, 401, 200], 401),
        ([200, 503, 401], 401),
        ([503, 200, 200], 200),
        ([503, 503, 200], 200),
        ([503, 503, 503], 503),
    ],
)
def test_one_node_cannot_accept_a_token_that_another_refuses(statuses, expected_status):
    async def fetch_status():
        async with open_page(statuses) as page, page.get("/v1/counts", headers=HEADERS) as response:
            return response.status

    assert asyncio.run(fetch_status()) == expected_status


def test_download_ends_with_its_token(monkeypatch):
    monkeypatch.setattr(token_verifier, "_TOKEN_LIFETIME_S", 0.2)
    statuses = [200] * 3

    async def download_counts():
        async with open_page(statuses) as page, page.get("/v1/counts", headers=HEADERS) as response:
            assert response.status == 200
            statuses[:] = [401] * 3
            async with asyncio.timeout(60):
                while await response.content.readany():
                    await asyncio.sleep(0.01)

    with pytest.raises(aiohttp.ClientPayloadError):
        asyncio.run(download_counts())


def test_large_downloads_are_limited_and_stalled_ones_end(monkeypatch):
    monkeypatch.setattr(studies, "_MAX_DOWNLOAD_COUNT", 1)

    async def fetch_status(page):
        async with page.get("/v1/counts", headers=HEADERS) as response:
            return response.status

    async def stall_downloads():
        async with open_page([200] * 3) as page, asyncio.timeout(60):
            stalled = await page.get("/v1/counts", headers=HEADERS)
            assert (stalled.status, await fetch_status(page)) == (200, 503)
            monkeypatch.setattr(studies, "_WRITE_TIMEOUT_S", 0.1)
            with contextlib.suppress(aiohttp.ClientPayloadError):
                await stalled.content.readexactly(32 << 20)  # Later writes have the new timeout.
            while await fetch_status(page) != 200:
                await asyncio.sleep(0.05)

    asyncio.run(stall_downloads())
