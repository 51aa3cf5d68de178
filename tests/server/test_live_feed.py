import asyncio
import time

import numpy as np
import pytest

from polefuse.constants import SECOND_NS
from polefuse.results.packing import pack_abstain
from polefuse.results.tables import AbstainReason
from polefuse.server.api.live_feed import PROTECTED_SUBSCRIBER_COUNT, LiveFeed
from polefuse.server.api.live_subscriber import LiveSubscriber
from tests.server.cluster import read_events

OUTCOME = pack_abstain("0" * 32, 0, np.array([4, 5]), AbstainReason(1))


class RecordingTransport:
    def __init__(self):
        self.content = b""
        self.unsent_bytes = 0

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return self.unsent_bytes

    def write(self, data):
        self.content += data

    def list_events(self):
        events = read_events(self.content.splitlines(keepends=True))
        return [int(event["id"]) if "id" in event else event for event in events]


def subscribe(feed, ids=(4,), is_chunked=False, is_binary=False, acquire_slice=None):
    transport = RecordingTransport()
    transport.subscriber = LiveSubscriber(transport, ids, is_chunked, is_binary)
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
def test_stream_of_several_intersections_joins_their_messages_in_one_chunk(is_binary):
    feed = LiveFeed()
    first, second = (subscribe(feed, [key], False, is_binary) for key in (4, 5))
    whole, listed, absent = (
        subscribe(feed, ids, True, is_binary) for ids in (None, [4, 5, 6], [6, 7])
    )
    feed.publish_outcome(10, OUTCOME)
    content = first.content + second.content
    assert whole.content == listed.content == b"%x\r\n%b\r\n" % (len(content), content)
    assert absent.content == b""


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
