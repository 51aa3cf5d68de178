"""Which buses count as late by a GTFS-realtime feed."""

import asyncio
import math
import time
from unittest import mock

import pytest
from aiohttp import test_utils, web

from polefuse.adapters.priority.feeds import FeedSources, follow_feeds
from polefuse.adapters.priority.schedule import ScheduleAdherence, parse_feed
from tests.support.adapters.transit import add_position, add_trip_update, build_feed
from tests.support.adapters.virtual_signal import START_S, VirtualSignal, drive_north
from tests.support.maps import CENTRE, build_south_approach
from tests.support.server.peer_links import wait_until


def build_adherence(*feeds):
    adherence = ScheduleAdherence()
    adherence.set_feeds([parse_feed(feed.SerializeToString()) for feed in feeds])
    return adherence


def find_lateness_s(*feeds, age_s=20):
    """Return the lateness of a northbound bus at the centre."""
    position = CENTRE.latitude, CENTRE.longitude
    return build_adherence(*feeds).find_lateness_s(*position, math.pi / 2, START_S + age_s)


def build_stop(sequence, **arrival):
    return {"stop_sequence": sequence, "arrival": arrival}


@pytest.mark.parametrize(
    ("update", "expected_s"),
    [
        ({"delay": 0}, 0),
        ({"stop_time_update": [build_stop(3, delay=70), build_stop(9, delay=5)]}, 70),
        ({"stop_time_update": [build_stop(1, delay=5), build_stop(5, delay=80)]}, 80),
        ({"stop_time_update": [{"stop_id": "a", "departure": {"delay": -30}}]}, -30),
        ({"stop_time_update": [build_stop(6, time=START_S + 90, scheduled_time=START_S)]}, 90),
        ({"stop_time_update": [build_stop(6, time=START_S + 90)]}, None),
        ({"delay": 100, "timestamp": START_S - 600}, None),
    ],
)
def test_delay_comes_from_the_trip_or_its_current_stop(update, expected_s):
    positions, updates = build_feed(START_S), build_feed(START_S)
    add_position(positions, "a", 0, -150, current_stop_sequence=5)
    add_trip_update(updates, "a", **update)
    assert find_lateness_s(positions, updates) == expected_s


@pytest.mark.parametrize(
    ("other", "expected_s"),
    [
        ((0, -250, 5), 10),  # It may be this bus.
        ((0, -250, 180), 100),  # It drives the other way.
        ((0, 100, 5), 100),  # It has passed.
        ((0, -900, 5), 100),  # It is too far away.
        ((200, -100, 5), 100),  # It is on another street.
    ],
)
def test_bus_is_late_only_if_every_vehicle_that_it_can_be_is(other, expected_s):
    feed = build_feed(START_S)
    for trip, position, delay in (("late", (3, -150), 100), ("punctual", other, 10)):
        add_position(feed, trip, *position)
        add_trip_update(feed, trip, delay=delay)
    assert find_lateness_s(feed) == expected_s
    assert find_lateness_s(feed, age_s=100) is None


@pytest.mark.parametrize(
    ("late_y_m", "other", "expected_s"),
    [
        (-400, (120, -10, 270), 0),
        (-400, (-120, -10, 90), 0),
        (-400, (120, -10, 0), 0),  # Its bearing is unknown.
        (-400, (120, -10, 90), 100),  # It leaves the street.
        (-400, (120, -10, 5), 100),  # It is on a parallel one.
        (-100, (120, -10, 270), 100),
    ],
)
def test_vehicle_that_may_have_just_turned_counts_beside_a_farther_one(late_y_m, other, expected_s):
    feed = build_feed(START_S)
    for trip, position, delay in (("late", (3, late_y_m), 100), ("punctual", other, 0)):
        add_position(feed, trip, *position)
        add_trip_update(feed, trip, delay=delay)
    assert find_lateness_s(feed) == expected_s


def test_feed_that_does_not_answer_delays_no_other(monkeypatch):
    monkeypatch.setattr("polefuse.adapters.priority.feeds._POLL_INTERVAL_S", 0.01)
    add_position(feed := build_feed(time.time()), "a", 0, 0)
    adherence, locations = ScheduleAdherence(), []

    async def fetch_content(_, location):
        locations.append(location)
        if location == "silent":
            await asyncio.Future()
        return feed.SerializeToString()

    async def read_feeds():
        sources = FeedSources(["silent", "healthy"], {})
        task = asyncio.create_task(follow_feeds(sources, adherence, time.time))
        await wait_until(lambda: len(locations) > 5 and adherence.count_vehicles(time.time())[0])
        task.cancel()

    monkeypatch.setattr("polefuse.adapters.priority.feeds._fetch_content", fetch_content)
    asyncio.run(read_feeds())
    assert locations.count("silent") == 1


@pytest.mark.parametrize(("delay", "request_count"), [(60, 1), (59, 0), (None, 0)])
def test_only_a_late_bus_requests_priority(delay, request_count):
    add_position(feed := build_feed(START_S), "a", 2, -210)
    add_trip_update(feed, "a", delay=delay)
    signal = VirtualSignal(build_south_approach(priority_strategy=2), drive_north("bus", 3))
    signal.start_adapter(adherence=build_adherence(feed))
    signal.run_until(10)
    assert len(signal.list_message_times("request")) == request_count


def test_feeds_are_read_with_their_header_and_errors_do_not_show_the_key(tmp_path, caplog):
    add_position(positions := build_feed(time.time()), "a", 0, 0)
    add_trip_update(updates := build_feed(time.time()), "a", delay=5)
    (tmp_path / "updates.pb").write_bytes(updates.SerializeToString())

    async def serve_feed(request):
        assert request.headers["Api-Key"] == "secret"
        is_valid = request.path == "/positions"
        return web.Response(body=positions.SerializeToString() if is_valid else b"<html></html>")

    async def read_feeds():
        (application := web.Application()).router.add_get("/{name}", serve_feed)
        async with test_utils.TestServer(application) as server:
            urls = [str(server.make_url(f"/{name}?key=secret")) for name in ("positions", "page")]
            sources = FeedSources([*urls, str(tmp_path / "updates.pb")], {"Api-Key": "secret"})
            task = asyncio.create_task(follow_feeds(sources, adherence, time.time))
            await wait_until(lambda: adherence.count_vehicles(time.time()) == (1, 1))
            await wait_until(lambda: "feed 2" in caplog.text)
            task.cancel()

    adherence = ScheduleAdherence()
    asyncio.run(read_feeds())
    assert "feed 2 is unreadable: expected a GTFS" in caplog.text and "secret" not in caplog.text


@pytest.mark.parametrize(
    ("fields", "has_times", "expected_s"),
    [({"stop_id": "b"}, False, 120), ({}, True, 120), ({}, False, 0)],
)
def test_position_without_a_sequence_gets_no_passed_stop_s_delay(fields, has_times, expected_s):
    stops = [
        build_stop(index, delay=delay, time=has_times * (START_S + offset_s))
        | {"stop_id": "abc"[index]}
        for index, (delay, offset_s) in enumerate([(300, -900), (120, 40), (0, 900)])
    ]
    add_position(feed := build_feed(START_S), "a", 0, -150, **fields)
    add_trip_update(feed, "a", stop_time_update=stops)
    assert find_lateness_s(feed) == expected_s


@pytest.mark.parametrize(
    "other",
    [
        {"trip": {"trip_id": "a", "start_time": "07:45:00"}},
        {"trip": {"trip_id": "a", "schedule_relationship": "CANCELED"}},
        {
            "trip": {"trip_id": "a", "schedule_relationship": "DUPLICATED"},
            "trip_properties": {"trip_id": "b"},
        },
    ],
)
def test_other_run_of_the_same_trip_id_gives_no_delay(other):
    add_position(feed := build_feed(START_S), "a", 0, -150)
    feed.entity[0].vehicle.trip.start_time = "07:30:00"
    add_trip_update(feed, "a", delay=100)
    feed.entity.add(id="other", trip_update=other | {"delay": 5})
    assert find_lateness_s(feed) == 100


def test_vehicle_without_a_trip_gets_the_current_trip_of_its_block():
    add_position(feed := build_feed(START_S), "", 0, -150, vehicle={"id": "7"})
    for trip, delay, offset_s in [("next", 0, 1800), ("past", 9, -600), ("current", 300, 40)]:
        stops = [build_stop(1, delay=delay, time=START_S + offset_s)]
        add_trip_update(feed, trip, stop_time_update=stops, vehicle={"id": "7"})
    assert find_lateness_s(feed) == 300


def test_stops_are_read_once_however_many_vehicles_name_their_trip(monkeypatch):
    feed, read_delay = build_feed(START_S), mock.Mock(return_value=5.0)
    monkeypatch.setattr("polefuse.adapters.priority.trips._read_stop_delay_s", read_delay)
    add_trip_update(feed, "a", stop_time_update=[build_stop(key) for key in range(100)])
    for _ in range(50):
        add_position(feed, "a", 0, -150, stop_id="unknown")
    assert build_adherence(feed).count_vehicles(START_S) == (50, 50)
    assert read_delay.call_count == 100


@pytest.mark.parametrize("retry_after", ["600", "Fri, 31 Dec 2100 23:59:59 GMT", "soon"])
def test_feed_is_not_read_again_before_its_retry_after(monkeypatch, retry_after):
    monkeypatch.setattr("polefuse.adapters.priority.feeds._POLL_INTERVAL_S", 0)
    paths = []

    async def serve_feed(request):
        paths.append(request.path)
        status = 429 if request.path == "/limited" else 404
        return web.Response(status=status, headers={"Retry-After": retry_after})

    async def read_feeds():
        (application := web.Application()).router.add_get("/{name}", serve_feed)
        async with test_utils.TestServer(application) as server:
            sources = FeedSources([str(server.make_url(key)) for key in ("/limited", "/other")], {})
            task = asyncio.create_task(follow_feeds(sources, ScheduleAdherence(), time.time))
            await wait_until(lambda: paths.count("/other") > 5)
            task.cancel()

    asyncio.run(read_feeds())
    assert paths.count("/limited") == 1


@pytest.mark.parametrize(
    ("is_split", "other_trip_count", "expected_s"), [(False, 1, 100), (True, 5, 100), (True, 1, 0)]
)
def test_agencies_with_equal_trip_ids_keep_their_own_delays(is_split, other_trip_count, expected_s):
    """Separate feeds that have the same trips cannot be told apart, so the lesser delay counts."""
    messages = []
    for y_m, delay_s, trip_count in ((-150, 100, 1), (-5000, 0, other_trip_count)):
        positions = build_feed(START_S)
        updates = build_feed(START_S) if is_split else positions
        for trip_id in map(str, range(trip_count)):
            add_position(positions, trip_id, 0, y_m)
            add_trip_update(updates, trip_id, delay=delay_s)
        messages += [positions, updates][: 1 + is_split]
    adherence = ScheduleAdherence()
    adherence.set_feeds([parse_feed(item.SerializeToString()) for item in messages])
    position = CENTRE.latitude, CENTRE.longitude
    assert adherence.find_lateness_s(*position, math.pi / 2, START_S + 20) == expected_s
