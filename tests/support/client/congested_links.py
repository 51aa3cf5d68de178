"""Shared helpers for the tests of congested links."""

import asyncio
from collections import deque
from contextlib import asynccontextmanager
from random import Random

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

    async def find_route(self, *_):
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
