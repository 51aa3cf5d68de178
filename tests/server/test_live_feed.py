import numpy as np
import pytest

from polefuse.results.packing import pack_abstain
from polefuse.results.tables import AbstainReason
from polefuse.server.api.live_feed import LiveFeed, LiveSubscriber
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


def subscribe(feed):
    transport = RecordingTransport()
    feed.add_subscriber(4, LiveSubscriber(transport, is_chunked=False, is_binary=False))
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
    feed, plain, chunked = LiveFeed(), RecordingTransport(), RecordingTransport()
    feed.add_subscriber(5, LiveSubscriber(plain, False, is_binary))
    feed.add_subscriber(5, LiveSubscriber(chunked, True, is_binary))
    feed.publish_outcome(10, OUTCOME)
    assert plain.content
    assert chunked.content == b"%08x\r\n%b\r\n" % (len(plain.content), plain.content)


def test_frames_only_increase():
    feed = LiveFeed()
    transport = subscribe(feed)
    for frame in (10, 12, 11, 12):
        feed.publish_outcome(frame, OUTCOME)
    assert transport.list_events() == [10, build_gap_event(11, 11), 12]
