"""The end of a removed intersection's replays and subscriptions."""

import asyncio
import itertools
import json
from contextlib import aclosing

import pytest
from aiohttp import web

from polefuse.client import Result, Unavailable
from polefuse.config.topology import SectorRoute
from polefuse.results.row_stream import split_outcome
from tests.support.client.removed_intersections import replay_until_removal
from tests.support.client.replay import FIRST_FRAME, RESULTS, open_site
from tests.support.client.shared_streams import build_outcome


def script_service_period(replicas):
    """Serve intersection 1 in frames 120 to 129, which the first replica has not reached."""
    for replica in replicas:
        replica.driver.service_frames = range(120, 130)
        replica.driver.publish_frame(110 if replica is replicas[0] else 140)
        replica.driver.remove_intersection(130)


def test_replica_that_has_not_reached_the_addition_does_not_end_the_replay():
    async def replay():
        async with open_site([101], is_removed=True) as (replicas, client):
            script_service_period(replicas)
            url, headers = replicas[0].url + RESULTS, {"Last-Event-ID": "100"}
            async with client.connection.open_stream(url, headers) as content:
                assert await content.readline() == b": 110\n"
                replicas[0].driver.publish_frame(140)
                assert (await content.read()).count(b"data: ") == 10

    asyncio.run(replay())


def test_end_of_one_replicas_stream_is_not_final():
    async def send_empty_replay(*_):
        return web.Response(content_type="text/event-stream")

    async def replay():
        async with open_site([101] * 3, is_removed=True) as (replicas, client):
            script_service_period(replicas)
            replicas[0].results._replay_results = send_empty_replay
            return await replay_until_removal(client, 102)

    assert asyncio.run(replay()) == list(range(120, 130))


@pytest.mark.parametrize("first_frame", [FIRST_FRAME, 105, 110])
def test_replay_of_a_sectors_last_intersection_ends_at_its_removal(first_frame):
    async def replay():
        async with open_site([104], is_removed=True) as ([replica], client):
            replica.driver.remove_intersection(105, remaining_ids=())
            replica.driver.publish_frame(110)
            return await replay_until_removal(client, first_frame)

    assert asyncio.run(replay()) == list(range(first_frame, 105))


def test_history_of_a_sectors_last_intersection_ends_at_its_removal():
    async def read_history():
        async with open_site([104], is_removed=True) as ([replica], client):
            replica.driver.remove_intersection(105, remaining_ids=())
            replica.driver.publish_frame(110)
            path = "/v1/intersections/1/history?first_frame=103&last_frame=110"
            return await client.connection.fetch_body(replica.url + path)

    lines = asyncio.run(read_history()).splitlines()
    assert [json.loads(line)["frame"] for line in lines] == [103, 104]


def test_subscription_to_a_sectors_last_intersection_reports_its_removal():
    async def publish_frames(replica):
        while not replica.driver.feed.subscriber_count:
            await asyncio.sleep(0.01)
        for frame in itertools.count(102):
            if frame == 115:
                replica.driver.remove_intersection(frame, remaining_ids=())
                urls = replica.results.routes[1].replicas
                replica.results.routes[1] = SectorRoute(0, 0, urls, is_removed=True)
            replica.driver.publish_frame(frame)
            await asyncio.sleep(0.1)

    async def subscribe():
        async with open_site([101]) as ([replica], client), aclosing(client.subscribe(1)) as events:
            publisher, frames = asyncio.create_task(publish_frames(replica)), []
            async for event in events:
                if isinstance(event, Result):
                    assert event.frame < 115
                    frames.append(event.frame)
                elif isinstance(event, Unavailable) and event.is_removed:
                    publisher.cancel()
                    return frames

    split_outcome(build_outcome([0]), 0)  # compiles the kernel before any timeout runs
    assert asyncio.run(subscribe())
