"""Flow control for a broker link, so that a slow link skips results instead of delaying them."""

import asyncio
import math
import time
from collections import deque
from typing import Final

from polefuse.client import Result
from polefuse.config.topology import Centre

# A result with its centre. None stands for an intersection that is unavailable.
Event = tuple[Result, Centre] | None

_MAX_PENDING_COUNT: Final = 3  # per intersection
# A batch may take this much longer than the fastest one did.
_MAX_QUEUE_DELAY_S: Final = 0.15
_CONGESTION_HOLD_S: Final = 1.0


class Outbox:
    """Holds each intersection's newest events, and releases them in turn in batches."""

    def __init__(self) -> None:
        self._pending: dict[int, deque[Event]] = {}  # longest waiting first
        self._has_events = asyncio.Event()
        self._batch_limit = 1
        self._round_trip_s, self._skip_s = math.inf, -math.inf

    @property
    def is_congested(self) -> bool:
        """Whether an event was skipped recently."""
        return time.monotonic() - self._skip_s < _CONGESTION_HOLD_S

    def add_event(self, intersection: int, event: Event) -> None:
        """Queue event. It displaces the intersection's oldest if the queue is full."""
        events = self._pending.setdefault(intersection, deque(maxlen=_MAX_PENDING_COUNT))
        if len(events) == _MAX_PENDING_COUNT:
            self._skip_s = time.monotonic()
        events.append(event)
        self._has_events.set()

    async def take_batch(self) -> list[tuple[int, Event]]:
        """Wait for events, and return as many as the link can carry, with their intersections."""
        await self._has_events.wait()
        batch: list[tuple[int, Event]] = []
        while self._pending and len(batch) < self._batch_limit:
            intersection = next(iter(self._pending))
            events = self._pending.pop(intersection)
            batch.append((intersection, events.popleft()))
            if events:
                self._pending[intersection] = events
        if not self._pending:
            self._has_events.clear()
        return batch

    def observe_batch(self, event_count: int, duration_s: float) -> None:
        """Record that the broker had received a batch of event_count after duration_s."""
        # One event cannot fill a queue, so its time is the round trip, even if that has grown.
        self._round_trip_s = min(self._round_trip_s, duration_s) if event_count > 1 else duration_s
        if duration_s > self._round_trip_s + _MAX_QUEUE_DELAY_S:
            self._batch_limit = max(event_count // 2, 1)
        elif event_count == self._batch_limit:
            self._batch_limit += 1 + event_count // 2
