"""A subscription whose streams share a link of limited capacity."""

import asyncio
import time
from collections import deque
from contextlib import asynccontextmanager
from random import Random
from types import SimpleNamespace

import pytest

from polefuse.client.event_stream import StreamFormat
from polefuse.client.replica_selection import BacklogDetector, ReplicaSelector
from polefuse.client.shared_streams import SharedStreams
from polefuse.client.subscription import Subscription
from polefuse.config.topology import ReplicaUrl, SectorRoute

URLS = ["a", "b", "c"]
STEP_S = 0.01


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of waiting."""

    def __init__(self):
        super().__init__()
        self.now_s = 0.0
        self._selector.select = self._advance_time

    def time(self):
        return self.now_s

    def _advance_time(self, timeout_s):
        self.now_s += timeout_s
        return []


class LimitedConnection:
    """Carries capacity_ratio times the frames of two streams, in random order."""

    def __init__(self, capacity_ratio):
        self.capacity_ratio, self.paused_urls = capacity_ratio, set()
        self.streams = {}  # by receive queue, the base URL and the unsent frames

    async def find_route(self, _):
        return SectorRoute(0, 0, [ReplicaUrl(node, url) for node, url in enumerate(URLS)])

    @asynccontextmanager
    async def open_response(self, url, _):
        self.streams[queue := asyncio.Queue()] = url[0], deque()
        try:
            yield queue
        finally:
            del self.streams[queue]

    async def transfer_frames(self):
        random, credit = Random(0), 0.0
        for step in range(10**6):
            for url, frames in self.streams.values():
                if step % 10 == 0 and url not in self.paused_urls:
                    frames.append(step // 10)
            credit = min(credit, 1) + self.capacity_ratio * 2 / 10
            if credit >= 1 and (queues := [key for key, item in self.streams.items() if item[1]]):
                queue = random.choice(queues)
                queue.put_nowait(self.streams[queue][1].popleft())
                credit -= 1
            await asyncio.sleep(STEP_S)


async def iterate_frames(queue):
    while True:
        frame = await queue.get()
        yield frame, frame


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
