import asyncio
import contextlib
import ctypes
import random
import socket
import struct
import time

import numpy as np
import pytest
import uvloop

from polefuse.constants import SECOND_NS
from polefuse.results.packing import pack_abstain
from polefuse.results.row_records import ROW_STREAM_TYPE
from polefuse.results.row_stream import split_outcome
from polefuse.results.tables import AbstainReason
from polefuse.server.api.live_feed import PROTECTED_SUBSCRIBER_COUNT, LiveFeed
from polefuse.server.api.live_subscriber import LiveSubscriber
from tests.support.process_cluster import read_events

OUTCOME = pack_abstain("0" * 32, 0, np.array([4, 5]), AbstainReason(1))


class RecordingTransport:
    def __init__(self):
        self.content = b""
        self.unsent_bytes = self.write_count = 0

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return self.unsent_bytes

    def get_extra_info(self, name):
        return None

    def write(self, data):
        self.content += data
        self.write_count += 1

    def list_events(self):
        events = read_events(self.content.splitlines(keepends=True))
        return [int(event["id"]) if "id" in event else event for event in events]


def subscribe(feed, ids=(4,), is_chunked=False, is_binary=False, acquire_slice=None):
    transport = RecordingTransport()
    transport.subscriber = LiveSubscriber(
        transport, ids and list(ids), is_chunked, ROW_STREAM_TYPE if is_binary else None
    )
    feed.add_subscriber(transport.subscriber, ids or (4, 5), acquire_slice)
    return transport


def build_gap_event(first_frame, last_frame):
    return {
        "event": b"gap",
        "data": b'{"first_frame":%d,"last_frame":%d}' % (first_frame, last_frame),
    }


def test_slow_subscriber_gets_a_gap_and_others_get_every_frame():
    feed = LiveFeed()
    slow, fast = subscribe(feed), subscribe(feed)
    for frame in range(10, 15):
        slow.unsent_bytes = 1 << 20 if 11 <= frame <= 13 else 0
        feed.publish_outcome(frame, OUTCOME)
    assert slow.list_events() == [10, build_gap_event(11, 13), 14]
    assert fast.list_events() == [10, 11, 12, 13, 14]
    assert feed.skipped_event_count == 3


@pytest.mark.parametrize("is_binary", [False, True])
def test_chunk_carries_the_unchunked_message(is_binary):
    feed = LiveFeed()
    plain, chunked = (subscribe(feed, [5], is_chunked, is_binary) for is_chunked in (False, True))
    feed.publish_outcome(10, OUTCOME)
    assert plain.content
    assert chunked.content == b"%08x\r\n%b\r\n" % (len(plain.content), plain.content)


@pytest.mark.parametrize("is_chunked", [False, True])
def test_frames_that_are_published_together_share_a_write(is_chunked):
    contents = []
    for has_more in (False, True):
        feed = LiveFeed()
        transport = subscribe(feed, is_chunked=is_chunked)
        feed.publish_outcome(10, OUTCOME, has_more)
        assert bool(transport.content) != has_more
        feed.publish_outcome(11, OUTCOME)
        contents.append(transport.content)
    assert contents[0] == contents[1]


def test_frames_only_increase():
    feed = LiveFeed()
    transport = subscribe(feed)
    for frame in (10, 12, 11, 12):
        feed.publish_outcome(frame, OUTCOME)
    assert transport.list_events() == [10, build_gap_event(11, 11), 12]


@pytest.mark.parametrize("is_binary", [False, True])
def test_stream_of_several_intersections_gets_their_messages_in_one_write(is_binary):
    feed = LiveFeed()
    first, second = (subscribe(feed, [key], False, is_binary) for key in (4, 5))
    whole, listed, absent = (
        subscribe(feed, ids, True, is_binary) for ids in (None, [4, 5, 6], [6, 7])
    )
    feed.publish_outcome(10, OUTCOME)
    chunks = [b"%08x\r\n%b\r\n" % (len(item.content), item.content) for item in (first, second)]
    assert whole.content == listed.content == b"".join(chunks)
    assert absent.content == b""
    assert [item.write_count for item in (whole, listed, absent)] == [1, 1, 0]


def test_surplus_subscribers_get_only_spare_time_and_replace_those_that_leave():
    async def publish_frames():
        feed, slices = LiveFeed(), asyncio.Semaphore(2)
        transports = [subscribe(feed, acquire_slice=slices.acquire) for _ in range(1000)]
        protected = transports[:PROTECTED_SUBSCRIBER_COUNT]
        protected += [subscribe(feed, ids, acquire_slice=slices.acquire) for ids in ([5], None)]
        first, second, third, *others = transports[PROTECTED_SUBSCRIBER_COUNT:]
        feed.publish_outcome(10, OUTCOME)
        assert all(item.content for item in protected) and not first.content
        await asyncio.sleep(0)
        assert [item.list_events() for item in (first, second, third)] == [[10], [10], []]
        feed.remove_subscriber(protected[0].subscriber)
        for frame in (11, 12):
            feed.publish_outcome(frame, OUTCOME)
            slices.release()
        assert first.list_events() == [10, 11, 12]
        await asyncio.sleep(0.01)
        assert second.list_events() == [10, build_gap_event(11, 11), 12]
        assert not any(item.content for item in others)
        assert feed.skipped_event_count == 994 + 995

    asyncio.run(publish_frames())


@contextlib.contextmanager
def drop_received_packets(connection):
    attach_option, detach_option = 26, 27  # SO_ATTACH_FILTER and SO_DETACH_FILTER
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF "ret #0"
    descriptor = struct.pack("HP", 1, ctypes.addressof(program))
    connection.setsockopt(socket.SOL_SOCKET, attach_option, descriptor)
    yield
    connection.setsockopt(socket.SOL_SOCKET, detach_option, 0)


def test_stream_yields_its_protection_only_while_its_host_is_unreachable():
    feed = LiveFeed()

    async def publish_until(condition, frame_count):
        for _ in range(frame_count):
            feed.publish_outcome(feed.newest_frame + 1, OUTCOME)
            if condition():
                return True
            await asyncio.sleep(0.05)
        return False

    async def publish_frames(listener, client):
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            asyncio.Protocol, listener.accept()[0]
        )
        first = LiveSubscriber(transport, [4], False, None)
        acquire_slice = asyncio.Event().wait  # There is no time for surplus subscribers.
        feed.add_subscriber(first, [4], acquire_slice)
        for _ in range(PROTECTED_SUBSCRIBER_COUNT):
            last = subscribe(feed, acquire_slice=acquire_slice).subscriber

        def list_recipients():
            return [item for item in (first, last) if item.next_frame == feed.newest_frame + 1]

        try:
            with drop_received_packets(client):
                assert await publish_until(lambda: list_recipients() == [last], 60)
            assert await publish_until(lambda: list_recipients() == [first], 200)
            transport.write(bytes(16 << 20))  # The client does not read, but its host answers.
            assert not await publish_until(lambda: last in list_recipients(), 80)
            assert not transport.is_closing()
        finally:
            transport.abort()

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
    ):
        uvloop.run(publish_frames(listener, client))


@pytest.mark.parametrize("seed", range(5))
def test_oldest_reachable_streams_are_protected_after_any_outages(monkeypatch, seed):
    generator, subscribers, unreachable = random.Random(seed), [], set()
    monkeypatch.setattr(LiveSubscriber, "is_unreachable", lambda self: self in unreachable)

    async def publish_frames():
        feed, acquire_slice = LiveFeed(), asyncio.Event().wait
        for _ in range(300):
            if len(subscribers) < generator.randrange(1, 60):
                ids = generator.choice([(4,), (5,), (4, 5)])
                subscribers.append(subscribe(feed, ids, acquire_slice=acquire_slice).subscriber)
            elif generator.random() < 0.3:
                feed.remove_subscriber(subscribers.pop(generator.randrange(len(subscribers))))
            else:
                unreachable.symmetric_difference_update(generator.choices(subscribers, k=5))
            for _ in range(30):
                feed.publish_outcome(feed.newest_frame + 1, OUTCOME)
            for ids in [(4,), (5,), (4, 5)]:
                reachable = [
                    s for s in subscribers if s.intersections == ids and s not in unreachable
                ]
                served = [item for item in reachable if item.next_frame == feed.newest_frame + 1]
                assert served == reachable[:PROTECTED_SUBSCRIBER_COUNT]

    asyncio.run(publish_frames())


def test_only_recent_published_frames_are_kept_for_rereads():
    feed = LiveFeed()
    for frame in (5, 6, 100, 305, 320):
        feed.publish_outcome(frame, b"%d" % frame)
    outcomes = {frame: item for frame in range(-1, 700) if (item := feed.get_recent_outcome(frame))}
    assert outcomes == {100: b"100", 305: b"305", 320: b"320"}


def test_silent_feed_leaves_frames_that_may_have_expired_to_the_replica(monkeypatch):
    feed = LiveFeed()
    feed.set_retention(100)
    feed.publish_outcome(5, b"5")
    assert feed.get_recent_outcome(5) == b"5"
    later_ns = time.monotonic_ns() + 10 * SECOND_NS
    monkeypatch.setattr(time, "monotonic_ns", lambda: later_ns)
    assert feed.get_recent_outcome(5) is None


def test_departure_examines_only_the_subscribers_that_it_promotes():
    class CountingSubscriber(LiveSubscriber):
        def __hash__(self):
            lookups.append(self)
            return id(self)

    feed, lookups = LiveFeed(), []
    subscribers = [CountingSubscriber(RecordingTransport(), None, False, False) for _ in range(500)]
    for subscriber in subscribers:
        feed.add_subscriber(subscriber, (4, 5), None)
    lookups.clear()
    feed.remove_subscriber(subscribers[0])
    assert set(map(id, lookups)) == {
        id(subscribers[0]),
        id(subscribers[PROTECTED_SUBSCRIBER_COUNT]),
    }


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("ids", [None, (5,), (5, 6), (6, 4), (4, 7), (3, 4, 5), (7, 8), (9,)])
def test_stream_holds_exactly_its_intersections_in_its_order(ids, is_chunked):
    outcome, feed = pack_abstain("0" * 32, 0, np.arange(4, 8), AbstainReason(1)), LiveFeed()
    transport = subscribe(feed, ids, is_chunked, is_binary=True)
    feed.publish_outcome(7, outcome)
    content = remainder = transport.content
    if is_chunked:
        content = b""
        while remainder:
            line, _, remainder = remainder.partition(b"\r\n")
            size = int(line, 16)
            assert size and remainder[size : size + 2] == b"\r\n"
            content, remainder = content + remainder[:size], remainder[size + 2 :]
    records = split_outcome(outcome, 7).extract_contents()
    assert content == b"".join(records.get(key, b"") for key in ids or records)


@pytest.mark.parametrize("ids", [None, [5], [5, 6], [4, 6]])
def test_stream_follows_its_intersections_when_their_indices_change(ids):
    feed, expected = LiveFeed(), b""
    transport = subscribe(feed, ids, is_chunked=True, is_binary=True)
    layouts = [[4, 5, 6], [4, 5, 6], [5, 6, 7], [3, 4, 5, 6], [6, 5, 4], [4, 5], [7], [4, 5, 6]]
    for frame, layout in enumerate(layouts):
        outcome = pack_abstain("0" * 32, 0, np.array(layout), AbstainReason(1))
        feed.publish_outcome(frame, outcome)
        buffer, ranges = split_outcome(outcome, frame)
        chunks = {key: buffer[start:end] for key, start, end in ranges.tolist()}
        expected += b"".join(chunks[key] for key in ids or layout if key in chunks)
    assert transport.content == expected
