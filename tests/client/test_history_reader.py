"""The choice of the replica from which stored outcomes are read."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import pytest

from polefuse.client import history

FRAME_COUNT, TIMEOUT_S = 6000, 3


class Replicas:
    """A connection in virtual time. rates has frames per second by URL, or 0 for a dead replica."""

    def __init__(self, rates):
        self.rates, self.time_s, self.frame_counts = rates, 0.0, Counter()

    @contextlib.asynccontextmanager
    async def open_stream(self, url, headers):
        name, query = url.partition("/")[0], parse_qs(urlsplit(url).query)
        if not self.rates[name]:
            self.time_s += TIMEOUT_S
            raise TimeoutError

        async def iterate_frames():
            for frame in range(int(query["first_frame"][0]), int(query["last_frame"][0]) + 1):
                self.time_s += 1 / self.rates[name]
                self.frame_counts[name] += 1
                yield frame, b""

        yield SimpleNamespace(iter_any=iterate_frames)


def read_history(monkeypatch, rates, request_frame_count=FRAME_COUNT, consumer_delay_s=0):
    replicas = Replicas(dict(zip("abc", rates, strict=True)))
    monkeypatch.setattr(history, "time", SimpleNamespace(monotonic=lambda: replicas.time_s))
    monkeypatch.setattr(history, "iterate_outcomes", lambda outcomes: outcomes)

    async def read_frames():
        reader, frames = history.HistoryReader(replicas, 0, "abc"), []
        for start in range(0, FRAME_COUNT, request_frame_count):
            async for frame, _ in reader.iterate_events(start, start + request_frame_count):
                frames.append(frame)
                replicas.time_s += consumer_delay_s
        return frames

    assert asyncio.run(read_frames()) == list(range(FRAME_COUNT))
    return replicas


@pytest.mark.parametrize("request_frame_count", [50, FRAME_COUNT])
@pytest.mark.parametrize("rates", [(30, 1000, 30), (1000, 30, 30), (1000, 0, 30)])
def test_reader_leaves_a_saturated_replica(rates, request_frame_count, monkeypatch):
    replicas = read_history(monkeypatch, rates, request_frame_count)
    assert replicas.time_s < FRAME_COUNT / 1000 + 2.1 + TIMEOUT_S


@pytest.mark.parametrize("rates", [(30, 30, 30), (0, 0, 30), (5, 5, 30)])
def test_reader_tries_each_other_replica_once_if_none_is_faster(rates, monkeypatch):
    assert read_history(monkeypatch, rates).time_s < FRAME_COUNT / 30 + 2 * TIMEOUT_S + 0.1


def test_slow_consumer_stays_with_the_last_replica(monkeypatch):
    replicas = read_history(monkeypatch, (5000, 5000, 1000), consumer_delay_s=0.1)
    assert replicas.frame_counts == {"c": FRAME_COUNT}
