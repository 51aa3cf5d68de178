"""A subscription whose first two replicas are equally late, in virtual time."""

import asyncio
import itertools
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from polefuse.client.event_stream import StreamFormat
from polefuse.client.shared_streams import SharedStreams
from polefuse.client.subscription import Subscription
from tests.support.client.congested_links import LimitedConnection, VirtualTimeLoop, iterate_frames

LATENCY_S = 0.05
STREAM_FORMAT = StreamFormat(
    "",
    iterate_frames,
    lambda _: 0,
    lambda frame: SimpleNamespace(frame=frame, capture_time_ms=100 * frame),
)


class DelayedConnection(LimitedConnection):
    """Delivers a frame get_delay_s(url, time_s) later than LATENCY_S after its capture."""

    def __init__(self, get_delay_s):
        self.get_delay_s, self.spare_duration_s = get_delay_s, 0

    @asynccontextmanager
    async def open_response(self, url, _):
        async def send_frames():
            for frame in itertools.count(int(start_s * 10) + 1):
                arrival_s = frame / 10 + LATENCY_S + self.get_delay_s(url[0], frame / 10)
                await asyncio.sleep(arrival_s - time.monotonic())
                queue.put_nowait(frame)

        queue, start_s = asyncio.Queue(), time.monotonic()
        sender = asyncio.create_task(send_frames())
        try:
            yield queue
        finally:
            sender.cancel()
            self.spare_duration_s += (time.monotonic() - start_s) * (url[0] == "c")


def list_timely_frames(monkeypatch, connection, duration_s, clock_error_s=0, start_s=0):
    async def receive_frames():
        await asyncio.sleep(start_s)
        streams, frames = SharedStreams(connection, 0, STREAM_FORMAT), []
        streams.selection_seed = start_s
        subscription = Subscription(connection, 0, STREAM_FORMAT, lambda *_: streams)
        while loop.time() < duration_s + 1:
            frame = getattr(await subscription.receive_event(), "frame", 0)
            frames += [frame] * (loop.time() - frame / 10 <= 0.25)
        await subscription.close()
        return frames

    loop = VirtualTimeLoop()
    monkeypatch.setattr(time, "monotonic", loop.time)
    monkeypatch.setattr(time, "time", lambda: loop.time() + clock_error_s)
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(receive_frames())


@pytest.mark.parametrize("start_s", [0.01, 0.14, 0.26, 0.38])
@pytest.mark.parametrize("delay_s", [0.21, 0.3, 0.45, 2])
@pytest.mark.parametrize(("onset_s", "clock_error_s"), [(0, 0), (10, 0), (10, -60), (10, 60)])
def test_spare_replaces_two_slow_paths(monkeypatch, start_s, delay_s, onset_s, clock_error_s):
    connection = DelayedConnection(lambda url, now_s: delay_s * (url != "c" and now_s >= onset_s))
    frames = list_timely_frames(monkeypatch, connection, 60, clock_error_s, start_s)
    assert set(frames) >= set(range(10 * (onset_s + 6), 600))


def test_spare_is_found_when_it_recovers_first_and_closed_when_all_have(monkeypatch):
    connection = DelayedConnection(lambda url, now_s: 0.3 * (5 < now_s < {"c": 30}.get(url, 90)))
    assert set(list_timely_frames(monkeypatch, connection, 200)) >= set(range(500, 2000))
    assert connection.spare_duration_s < 70


@pytest.mark.parametrize("clock_error_s", [-60, 0, 0.25, 60])
def test_wrong_clock_causes_only_a_few_probes(monkeypatch, clock_error_s):
    connection = DelayedConnection(lambda *_: 0)
    assert len(list_timely_frames(monkeypatch, connection, 600, clock_error_s)) >= 6000
    assert connection.spare_duration_s <= 10 * (clock_error_s > 0)
