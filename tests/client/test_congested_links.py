"""A subscription whose streams share a link of limited capacity."""

import asyncio
import time
from random import Random
from types import SimpleNamespace

import pytest

from polefuse.client.event_stream import StreamFormat
from polefuse.client.replica_selection import BacklogDetector, ReplicaSelector
from polefuse.client.shared_streams import SharedStreams
from polefuse.client.subscription import Subscription
from tests.support.client.congested_links import (
    URLS,
    LimitedConnection,
    VirtualTimeLoop,
    iterate_frames,
)

STREAM_FORMAT = StreamFormat(
    "",
    iterate_frames,
    lambda _: 0,
    lambda frame: SimpleNamespace(frame=frame, capture_time_ms=100 * frame),
)


@pytest.mark.parametrize("capacity_ratio", [1.05, 1.3, 1.45])
@pytest.mark.parametrize("fault", ["paused_node", "stalled_link"])
@pytest.mark.parametrize("clock_offset_s", [0, 10**9], ids=["correct_clock", "clock_ahead"])
def test_subscription_returns_to_two_timely_streams(
    monkeypatch, capacity_ratio, fault, clock_offset_s
):
    async def measure_delays():
        link = LimitedConnection(capacity_ratio)
        streams = SharedStreams(link, 0, STREAM_FORMAT)
        transfer, delays_s = asyncio.create_task(link.transfer_frames()), []
        if fault == "paused_node":
            loop.call_at(5, link.paused_urls.add, "a")
            loop.call_at(8, link.paused_urls.clear)
        else:
            loop.call_at(5, setattr, link, "capacity_ratio", 0)
            loop.call_at(7, setattr, link, "capacity_ratio", capacity_ratio)
        subscription = Subscription(link, 0, STREAM_FORMAT, lambda *_: streams)
        while loop.time() < 90:
            event = await subscription.receive_event()
            if loop.time() > 60:
                assert sorted(url for url, _ in link.streams.values()) == URLS[:2]
                delays_s.append(loop.time() - event.frame / 10)
        await subscription.close()
        transfer.cancel()
        await asyncio.wait([transfer])
        return delays_s

    loop = VirtualTimeLoop()
    monkeypatch.setattr(time, "monotonic", loop.time)
    monkeypatch.setattr(time, "time", lambda: loop.time() + clock_offset_s)
    try:
        assert max(loop.run_until_complete(measure_delays())) < 0.25
    finally:
        loop.close()


def test_spare_covers_a_silent_replica_on_a_congested_link():
    selector = ReplicaSelector(Random(0))
    for frame in range(0, 100, 5):
        frames = {"a": min(frame, 50), "b": frame}
        selected = selector.select_replicas(URLS, frames, frame / 10, is_congested=True)
    assert selected == URLS


def test_jitter_drift_and_a_burst_are_no_backlog():
    detector, random = BacklogDetector(), Random(0)
    for frame in range(100_000):
        send_frame = 530 if 500 <= frame < 530 else frame
        assert not detector.detect_backlog(frame, send_frame / 10 * 1.0005 + random.random() / 4)


def test_spare_stays_while_it_is_the_only_timely_replica():
    selector = ReplicaSelector(Random(0))
    for _ in range(3):
        selector.select_replicas(URLS, {"a": 0, "b": 0}, 0)
    for frame in range(10, 300, 5):
        frames = {"a": frame - 5, "b": frame - 5, "c": frame}
        assert selector.select_replicas(URLS, frames, frame / 10, is_congested=frame < 110) == URLS


def test_timely_spare_stays_when_a_reopened_stream_briefly_catches_up():
    selector = ReplicaSelector(Random(0))
    for _ in range(3):
        selector.select_replicas(URLS, {"a": 0, "b": 0}, 0)
    for frame in range(10, 300, 5):
        frames = {"a": frame - 5, "b": frame - frame % 20 // 3, "c": frame}
        assert selector.select_replicas(URLS, frames, frame / 10, is_congested=True) == URLS
