"""Replays and histories between the client and the real endpoints of three replicas."""

import asyncio
import socket
import time
from contextlib import aclosing
from types import SimpleNamespace

import aiohttp
import pytest

from polefuse.client import RequestError, ServiceUnavailableError
from tests.support.client.replay import FIRST_FRAME, RESULTS, open_site


async def replay_frames(client, first_frame, last_frame=None, **options):
    events = client.replay_results(1, first_frame, last_frame, **options)
    return [result.frame async for result in events]


@pytest.mark.parametrize("first_frame", [105, 111, 115])
def test_replay_leaves_a_replica_that_lacks_the_frames(first_frame):
    async def replay():
        async with open_site([110, 120, 120]) as (_, client):
            return await replay_frames(client, first_frame, 120, timeout_s=30)

    assert asyncio.run(replay()) == list(range(first_frame, 121))


def test_replay_fails_if_no_replica_has_the_frames():
    async def replay():
        async with open_site([110, 110]) as (_, client):
            with pytest.raises(ServiceUnavailableError, match="frame 115 within 1 s"):
                await replay_frames(client, 115, 120, timeout_s=1)

    asyncio.run(replay())


def test_time_in_the_consumer_is_no_timeout(monkeypatch):
    async def replay():
        async with open_site([110]) as (_, client):
            events = client.replay_results(1, 101, 103, timeout_s=0.1)
            return [await asyncio.sleep(1.2, result.frame) async for result in events]

    monkeypatch.setattr("polefuse.client.replay.READ_TIMEOUT_S", 1.0)
    assert asyncio.run(replay()) == [101, 102, 103]


def test_replay_waits_for_a_future_frame_beyond_its_timeout():
    async def replay():
        async with open_site([110]) as ([replica], client):
            task = asyncio.create_task(replay_frames(client, 160, 160, timeout_s=2))
            for frame in range(111, 161):
                await asyncio.sleep(0.1)
                replica.driver.publish_frame(frame)
            return await task

    assert asyncio.run(replay()) == [160]


def test_replay_from_long_before_an_added_intersection_arrives():
    async def replay():
        async with open_site([1000]) as ([replica], client):
            replica.driver.service_frames, replica.driver.read_delay_s = range(999, 2000), 0.3
            return await replay_frames(client, 101, 1000, timeout_s=2)

    assert asyncio.run(replay()) == [999, 1000]


@pytest.mark.parametrize("last_event_id", [110, 500])
def test_waiting_replay_sends_comments_without_any_publication(last_event_id):
    async def read_line():
        async with open_site([110]) as ([replica], client):
            headers = {"Last-Event-ID": str(last_event_id)}
            async with client.connection.open_stream(replica.url + RESULTS, headers) as content:
                return await content.readline()

    assert asyncio.run(read_line()) == b": 110\n"


def test_refusal_is_final_only_if_no_replica_accepts():
    async def replay():
        async with open_site([110, 110, 110]) as (replicas, client):
            replicas[0].authorizer.set_access_list(SimpleNamespace(tokens=[]), [])
            del replicas[1].results.routes[1]
            assert await replay_frames(client, 109, 110) == [109, 110]
            replicas[2].driver.expiry_frame = 110
            with pytest.raises(RequestError):
                await replay_frames(client, 105, 110)

    asyncio.run(replay())


def test_replay_from_before_the_start_begins_with_the_oldest_unexpired_frame():
    async def replay():
        async with open_site([110]) as ([replica], client):
            replica.driver.expiry_frame = 107
            assert await replay_frames(client, 0, 110) == [107, 108, 109, 110]
            for first_frame, last_frame in ((0, 106), (103, 110)):
                with pytest.raises(RequestError, match="expired"):
                    await replay_frames(client, first_frame, last_frame)

    asyncio.run(replay())


@pytest.mark.parametrize("first_frame", [104, 108])
def test_replay_of_a_removed_intersection_ends(first_frame):
    async def replay():
        async with open_site([105], is_removed=True) as ([replica], client):
            replica.driver.service_frames = range(106)
            replica.driver.remove_intersection(106)
            replica.driver.publish_frame(110)
            with pytest.raises(RequestError, match="removed"):
                async with aclosing(client.replay_results(1, first_frame)) as events:
                    async for result in events:
                        frames.append(result.frame)

    frames = []
    asyncio.run(replay())
    assert frames == list(range(first_frame, 106))


@pytest.mark.parametrize("is_removed", [False, True])
def test_replay_continues_after_frames_of_another_layout(is_removed):
    service_frames = [*range(FIRST_FRAME, 105), *range(180, 186)]

    async def replay():
        async with open_site([101], is_removed) as ([replica], client):
            replica.driver.service_frames = service_frames
            # A sector that keeps the intersection may also serve frames without it.
            replica.driver.outage_frames = range(105, 180) if is_removed else ()
            replica.driver.publish_frame(200)
            return await replay_frames(client, FIRST_FRAME, 185)

    assert asyncio.run(replay()) == service_frames


def test_replay_of_a_removed_intersection_continues_after_a_forgotten_epoch():
    service_frames = [*range(FIRST_FRAME, 105), *range(180, 186)]

    async def replay():
        async with open_site([101], is_removed=True) as ([replica], client):
            replica.driver.service_frames = service_frames
            replica.driver.stale_frames = range(105, 186)
            replica.driver.publish_frame(200)
            return await replay_frames(client, FIRST_FRAME, 185)

    assert asyncio.run(replay()) == service_frames


def test_replay_of_a_removed_intersection_ends_at_its_removal():
    async def replay():
        async with open_site([101], is_removed=True) as ([replica], client):
            replica.driver.service_frames = range(FIRST_FRAME, 105)
            replica.driver.publish_frame(10**8)
            with pytest.raises(RequestError, match="removed, and frame 105 lacks it"):
                await replay_frames(client, FIRST_FRAME, 10**8)

    asyncio.run(replay())


def test_replay_that_is_overtaken_by_expiry_lacks_its_final_chunk():
    async def read_replay():
        async with open_site([1000]) as ([replica], client):
            replica.driver.read_delay_s, headers = 0.2, {"Last-Event-ID": "100"}
            async with client.connection.open_stream(replica.url + RESULTS, headers) as content:
                replica.driver.expiry_frame = 900
                with pytest.raises(aiohttp.ClientPayloadError):
                    await content.read()

    asyncio.run(read_replay())


@pytest.mark.parametrize(("last_frame", "is_reset"), [(110, False), (200, True)])
def test_truncated_history_over_http_1_0_ends_with_a_reset(last_frame, is_reset):
    def read_history(port):
        path = f"/v1/intersections/1/history?first_frame=101&last_frame={last_frame}"
        with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
            connection.sendall(
                f"GET {path} HTTP/1.0\r\nAuthorization: Bearer unlimited\r\n\r\n".encode()
            )
            try:
                while connection.recv(1 << 16):
                    time.sleep(0.01)
            except ConnectionResetError:
                return True
        return False

    async def serve_history():
        async with open_site([110]) as ([replica], _):
            return await asyncio.to_thread(read_history, replica.server.port)

    assert asyncio.run(serve_history()) == is_reset


def test_replay_that_has_caught_up_waits_for_the_throttle():
    async def read_replay():
        async with open_site([110]) as ([replica], client):
            is_open = asyncio.Event()
            replica.results.throttle.acquire_slice = is_open.wait
            is_open.set()
            headers = {"Last-Event-ID": "109"}
            async with client.connection.open_stream(replica.url + RESULTS, headers) as content:
                await content.readuntil(b"\n\n")
                is_open.clear()
                replica.driver.publish_frame(111)
                await asyncio.sleep(0.2)
                assert b"id: 111" not in content.read_nowait()
                is_open.set()
                await content.readuntil(b"id: 111")

    asyncio.run(read_replay())


def test_history_in_another_binary_version_is_refused():
    async def read_history():
        async with open_site([110]) as ([replica], client):
            url = f"{replica.url}/v1/sectors/0/history?first_frame=101&last_frame=102"
            headers = {"Accept": "application/vnd.polefuse.outcomes.v9"}
            with pytest.raises(ServiceUnavailableError, match="HTTP 406"):
                async with client.connection.open_stream(url, headers):
                    pass

    asyncio.run(read_history())
