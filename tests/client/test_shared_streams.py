"""A client with several subscriptions, against the real endpoints of one replica."""

import asyncio
import itertools
import json
from contextlib import AsyncExitStack, aclosing, asynccontextmanager

import pytest

from polefuse.client import Client, Gap, RequestError, Result, Unavailable
from polefuse.client.event_stream import iterate_result_events
from polefuse.results.rendering import render_results
from polefuse.results.row_records import (
    BASIC_ROW_STREAM_TYPE,
    OUTCOME_STREAM_TYPE,
    PACKED_STREAM_TYPES,
    ROW_STREAM_TYPE,
)
from polefuse.results.row_stream import split_outcome
from tests.support.client.shared_streams import ReplicaServer, build_outcome


@asynccontextmanager
async def connect_client(token, packed=False):
    split_outcome(build_outcome([0]), 0)  # compiles the kernels before any timeout runs
    render_results(build_outcome([0]), 0)
    replica = ReplicaServer()
    async with (
        replica.server,
        Client(replica.url, token, packed=packed) as client,
        AsyncExitStack() as stack,
    ):
        replica.set_intersections(0, [0, 1, 2])
        replica.set_intersections(1, [9])
        stack.callback(asyncio.create_task(replica.publish_frames()).cancel)

        def subscribe(intersection, binary=True):
            async def record_events():
                async with aclosing(client.subscribe(intersection, binary=binary)) as stream:
                    async for event in stream:
                        if isinstance(event, Result | Gap):
                            events.append(event)

            events, task = [], asyncio.create_task(record_events())
            stack.push_async_callback(asyncio.wait, [task])
            stack.callback(task.cancel)
            return events

        async with asyncio.timeout(30):
            yield replica, client, subscribe


async def wait_for_events(event_lists, count):
    expected_counts = [len(events) + count for events in event_lists]
    while any(map(int.__lt__, map(len, event_lists), expected_counts)):
        await asyncio.sleep(0.01)


@pytest.mark.parametrize(("binary", "packed"), [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("token", ["unlimited", "limited"])
def test_later_subscription_joins_the_stream_without_a_gap(binary, packed, token):
    async def subscribe_in_turn():
        async with connect_client(token, packed) as (replica, _, subscribe):
            await wait_for_events([first := subscribe(0, binary)], 2)
            await wait_for_events([first, second := subscribe(2, binary)], 12)
            assert replica.drivers[0].feed.subscriber_count == 1
        for intersection, events in ((0, first), (2, second)):
            frames = range(events[0].frame, events[-1].frame + 1)
            keys = [(event.intersection, event.frame) for event in events]
            assert keys == [(intersection, frame) for frame in frames]

    asyncio.run(subscribe_in_turn())


def test_moved_or_removed_intersection_does_not_disturb_the_others(monkeypatch):
    async def change_site():
        async with connect_client("unlimited") as (replica, _, subscribe):
            await wait_for_events(event_lists := list(map(subscribe, range(3))), 2)
            kept, moved, _ = event_lists
            replica.set_intersections(0, [0], removed_ids=[2])
            replica.set_intersections(1, [1, 9])
            await wait_for_events([kept, moved], 10)
            assert not any(isinstance(event, Gap) for event in kept)

    monkeypatch.setattr("polefuse.client.shared_streams.READ_TIMEOUT_S", 0.5)
    asyncio.run(change_site())


def test_removed_intersection_that_is_still_streamed_does_not_block_a_new_subscription():
    async def change_site():
        async with connect_client("unlimited") as (replica, _, subscribe):
            await wait_for_events([subscribe(0), subscribe(1)], 2)
            replica.set_intersections(0, [0, 2], removed_ids=[1])
            replica.drivers[0].intersection_ids = [0, 1, 2]  # while the change waits for a node
            await wait_for_events([subscribe(2)], 2)

    asyncio.run(change_site())


def test_removal_is_reported_to_an_open_subscription_and_refuses_a_new_one():
    async def change_site():
        async with (
            connect_client("unlimited") as (replica, client, _),
            aclosing(client.subscribe(1)) as events,
        ):
            await anext(event async for event in events if isinstance(event, Result))
            replica.set_intersections(0, [0, 2], removed_ids=[1])
            with pytest.raises(RequestError, match=r"was removed \(HTTP 410"):
                async for _ in client.subscribe(1):
                    pass
            async for event in events:
                if isinstance(event, Unavailable) and event.is_removed:
                    return event.last_error

    assert "was removed" in asyncio.run(change_site())


def test_slow_consumer_gets_a_result_after_each_gap():
    async def consume_slowly():
        async with (
            connect_client("unlimited") as (_, client, _),
            aclosing(client.subscribe(0)) as stream,
        ):
            events = []
            while sum(isinstance(event, Gap) for event in events[:-1]) < 3:
                events.append(await anext(stream))
                await asyncio.sleep(0.15)
            return events

    for event, following in itertools.pairwise(asyncio.run(consume_slowly())):
        if isinstance(event, Gap):
            assert isinstance(following, Result) and following.frame == event.last_frame + 1


@pytest.mark.parametrize(
    ("token", "path", "expected"),
    [
        ("unlimited", "results", {0, 1, 2}),
        ("limited", "results", {0, 2}),
        ("limited", "results?intersections=2", {2}),
        ("limited", "results?intersections=0,1", 403),
        ("limited", "results?intersections=0&intersections=01", 403),
        ("limited", "results?intersections=9", 404),
        ("limited", "history?intersections=0&first_frame=1&last_frame=1", 403),
        ("foreign", "results", 403),
    ],
)
def test_sector_stream_has_only_the_intersections_of_its_token(token, path, expected):
    async def read_intersections():
        async with connect_client(token) as (replica, client, _):
            url = f"{replica.url}/v1/sectors/0/{path}"
            try:
                async with client.connection.open_stream(url) as content:
                    events = iterate_result_events(content)
                    return {json.loads((await anext(events))[1])["intersection"] for _ in range(9)}
            except RequestError as error:
                return error.http_status

    assert asyncio.run(read_intersections()) == expected


@pytest.mark.parametrize(
    ("token", "accept", "expected"),
    [
        ("unlimited", PACKED_STREAM_TYPES, OUTCOME_STREAM_TYPE),
        ("unlimited", ROW_STREAM_TYPE, ROW_STREAM_TYPE),
        ("unlimited", f"{ROW_STREAM_TYPE};q=0.9", ROW_STREAM_TYPE),
        ("unlimited", f"{OUTCOME_STREAM_TYPE}, {BASIC_ROW_STREAM_TYPE}", BASIC_ROW_STREAM_TYPE),
        ("limited", PACKED_STREAM_TYPES, ROW_STREAM_TYPE),
        ("limited", OUTCOME_STREAM_TYPE, "HTTP 406"),
    ],
)
def test_limited_token_never_gets_a_whole_outcome(token, accept, expected):
    async def read_media_type():
        async with connect_client(token) as (replica, client, _):
            url = f"{replica.url}/v1/sectors/0/results"
            try:
                async with client.connection.open_response(url, {"Accept": accept}) as response:
                    return response.content_type
            except ConnectionError as error:
                return str(error)

    assert expected in asyncio.run(read_media_type())


def test_route_names_the_slow_member_only_at_a_replica():
    async def fetch_slow_urls():
        async with connect_client("unlimited") as (replica, client, _):
            replica.drivers[0].find_slow_member = replica.drivers[1].find_slow_member = lambda: 0
            del replica.drivers[1]
            routes = [await client.connection.find_route(key) for key in (0, 9)]
            assert [route.slow_url for route in routes] == [replica.url, None]

    asyncio.run(fetch_slow_urls())
