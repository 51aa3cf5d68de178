"""Fan-out of a sector's newly decided results to its live subscribers."""

import asyncio
import functools
import itertools
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Collection
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.results.rendering import render_results
from polefuse.server.api.call_pacer import CallPacer
from polefuse.server.api.live_subscriber import FrameMessages, LiveSubscriber

# An intersection's first subscribers get every frame at once, whatever the load. Streams of one
# intersection and streams of several each have this quota, so that neither displaces the other.
PROTECTED_SUBSCRIBER_COUNT: Final = 4
# The connections whose TCP state is read before one frame is sent.
_MAX_CHECKS_PER_FRAME: Final = 16
# Rereads of these frames need neither the replica nor a disk thread. They take 2.5 MB.
_RECENT_FRAME_COUNT: Final = 300
# Replays that have caught up share the JSON of these frames.
_RENDERED_FRAME_COUNT: Final = 3


class LiveFeed:
    """Writes each result directly to its subscribers' sockets, without waiting for any of them.

    Subscribers beyond the protected ones are surplus. They are served as background work, oldest
    first, and skip a frame if the next one is published before their turn.
    """

    def __init__(self) -> None:
        self.newest_frame = -1
        self.is_closed = False
        self.skipped_event_count = 0
        # In the order of subscription, each with its keys in _protected_counts.
        self._protected: dict[LiveSubscriber, list[tuple[bool, int]]] = {}
        self._surplus: dict[LiveSubscriber, list[tuple[bool, int]]] = {}
        self._protected_counts = Counter[tuple[bool, int]]()
        # The surplus subscribers with each of those keys, oldest first.
        self._queues = defaultdict[tuple[bool, int], OrderedDict[LiveSubscriber, None]](OrderedDict)
        # Formerly protected subscribers with their keys. They are surplus, but in no queue.
        self._unreachable: dict[LiveSubscriber, list[tuple[bool, int]]] = {}
        self._unchecked: list[LiveSubscriber] = []
        self._sequence_numbers: dict[LiveSubscriber, int] = {}  # in the order of subscription
        self._sequence_counter = itertools.count()
        self._acquire_slice: Callable[[], Awaitable[None]]
        self._surplus_task: asyncio.Task[None] | None = None
        self._surplus_messages: FrameMessages | None = None  # that _surplus_task has yet to start
        # Frames and their outcomes, by frame modulo the length.
        self._recent_outcomes: list[tuple[int, bytes | None]] = [(-1, None)] * _RECENT_FRAME_COUNT
        self._recent_frame_count = _RECENT_FRAME_COUNT
        self._published_ns = 0
        self._render_results = functools.lru_cache(_RENDERED_FRAME_COUNT)(render_results)
        self._published: asyncio.Event | None = None  # exists while a replay waits

    @property
    def subscriber_count(self) -> int:
        return len(self._protected) + len(self._surplus)

    def add_subscriber(
        self,
        subscriber: LiveSubscriber,
        intersections: Collection[int],
        acquire_slice: Callable[[], Awaitable[None]],
    ) -> None:
        """Serve subscriber, which now covers intersections, from the next frame on.

        acquire_slice paces the writes to surplus subscribers.
        """
        self._acquire_slice = acquire_slice
        self._sequence_numbers[subscriber] = next(self._sequence_counter)
        keys = self._surplus[subscriber] = [(len(intersections) == 1, key) for key in intersections]
        for key in keys:
            self._queues[key][subscriber] = None
        self._fill_quotas(keys)

    def remove_subscriber(self, subscriber: LiveSubscriber) -> None:
        """Undo add_subscriber."""
        self._sequence_numbers.pop(subscriber, None)
        self._unreachable.pop(subscriber, None)
        self._remove_surplus(subscriber)
        self._remove_protected(subscriber)

    def _remove_protected(self, subscriber: LiveSubscriber) -> None:
        if keys := self._protected.pop(subscriber, None):
            self._protected_counts.subtract(keys)
            self._fill_quotas(keys)

    def _remove_surplus(self, subscriber: LiveSubscriber) -> list[tuple[bool, int]]:
        keys = self._surplus.pop(subscriber, [])
        for key in keys:
            del self._queues[key][subscriber]
        return keys

    def _fill_quotas(self, keys: list[tuple[bool, int]]) -> None:
        for key in keys:
            while self._queues[key] and self._protected_counts[key] < PROTECTED_SUBSCRIBER_COUNT:
                subscriber = next(iter(self._queues[key]))
                self._protected[subscriber] = self._remove_surplus(subscriber)
                self._protected_counts.update(self._protected[subscriber])

    def _check_connections(self) -> None:
        """Keep unreachable hosts out of the quotas. TCP takes 15 minutes to close their streams."""
        if not self._unchecked:
            contested_keys = {key for key, queue in self._queues.items() if queue}
            protected = self._protected.items()
            self._unchecked = [
                item for item, keys in protected if contested_keys.intersection(keys)
            ]
            self._unchecked += self._unreachable
        recovered = []
        for subscriber in self._unchecked[:_MAX_CHECKS_PER_FRAME]:
            if subscriber in self._protected and subscriber.is_unreachable():
                self._unreachable[subscriber] = self._protected[subscriber]
                self._surplus[subscriber] = []
                self._remove_protected(subscriber)
            elif subscriber in self._unreachable and not subscriber.is_unreachable():
                recovered.append(subscriber)
        del self._unchecked[:_MAX_CHECKS_PER_FRAME]
        if recovered:
            self._restore_protection(recovered)

    def _restore_protection(self, recovered: list[LiveSubscriber]) -> None:
        """Protect recovered again, and demote those that older subscribers leave no quota for."""
        for subscriber in recovered:
            del self._surplus[subscriber]
            self._protected[subscriber] = self._unreachable.pop(subscriber)
        counts, demoted = self._protected_counts, {}
        counts.clear()
        get_number = self._sequence_numbers.__getitem__
        for subscriber in sorted(self._protected, key=get_number):
            if any(counts[key] < PROTECTED_SUBSCRIBER_COUNT for key in self._protected[subscriber]):
                counts.update(self._protected[subscriber])
            else:
                demoted[subscriber] = self._protected.pop(subscriber)
        surplus = demoted | self._surplus
        self._surplus = {item: surplus[item] for item in sorted(surplus, key=get_number)}
        for subscriber, keys in reversed(demoted.items()):
            for key in keys:
                self._insert_in_order(self._queues[key], subscriber)

    def _insert_in_order(
        self, queue: OrderedDict[LiveSubscriber, None], subscriber: LiveSubscriber
    ) -> None:
        numbers = self._sequence_numbers
        older = list(itertools.takewhile(lambda item: numbers[item] < numbers[subscriber], queue))
        queue[subscriber] = None
        for item in (subscriber, *reversed(older)):
            queue.move_to_end(item, last=False)

    def publish_outcome(self, frame: int, outcome: bytes, has_more: bool = False) -> None:
        """Send the decided outcome of frame, unless a later frame has been published.

        With has_more, the caller must publish a later frame at once, and the two share a write.
        """
        if frame <= self.newest_frame:
            return
        self.newest_frame = frame
        self._recent_outcomes[frame % _RECENT_FRAME_COUNT] = frame, outcome
        self._published_ns = time.monotonic_ns()
        if self._published is not None:
            self._wake_replays()
        if not (self._protected or self._surplus):
            return
        if self._surplus:
            self._check_connections()
        messages = FrameMessages(frame, outcome)
        self.skipped_event_count += messages.send_messages(self._protected, has_more)
        if self._surplus:
            self.skipped_event_count += len(self._surplus) if self._surplus_messages else 0
            self._surplus_messages = messages
            if self._surplus_task is None or self._surplus_task.done():
                self._surplus_task = asyncio.create_task(self._serve_surplus())

    async def _serve_surplus(self) -> None:
        while messages := self._surplus_messages:
            subscribers, self._surplus_messages = list(self._surplus), None
            for index, subscriber in enumerate(subscribers):
                await self._acquire_slice()
                if self.newest_frame > messages.frame:
                    self.skipped_event_count += len(subscribers) - index
                    break
                self.skipped_event_count += messages.send_messages([subscriber])

    def _wake_replays(self) -> None:
        if self._published is not None:
            self._published.set()
            self._published = None

    def set_retention(self, retention_frames: int) -> None:
        """Leave frames that may have expired to the replica."""
        self._recent_frame_count = min(_RECENT_FRAME_COUNT, retention_frames // 2)

    def get_recent_outcome(self, frame: int) -> bytes | None:
        """Return the outcome of frame if it was published recently."""
        stored_frame, outcome = self._recent_outcomes[frame % _RECENT_FRAME_COUNT]
        # The other replicas may be serving, and expiring frames, without this one.
        silent_frame_count = (time.monotonic_ns() - self._published_ns) // FRAME_PERIOD_NS
        return (
            outcome
            if stored_frame
            == frame
            > self.newest_frame + silent_frame_count - self._recent_frame_count
            else None
        )

    def get_recent_results(self, frame: int) -> dict[int, bytes] | None:
        """Return the JSON by intersection ID if frame is one of the last published."""
        outcome = self.get_recent_outcome(frame)
        if outcome is None or frame <= self.newest_frame - _RENDERED_FRAME_COUNT:
            return None
        return self._render_results(outcome, frame)

    async def wait_for_publication(self) -> None:
        """Return after the next publish_outcome, or when the feed closes."""
        self._published = self._published or asyncio.Event()
        await self._published.wait()

    def close(self) -> None:
        """Disconnect all subscribers, because the sector has left this worker."""
        self.is_closed = True
        self._wake_replays()
        pacer = CallPacer()
        for subscriber in [*self._protected, *self._surplus]:
            pacer.add_call(subscriber.transport.abort)
