"""A replay that moves between replicas until one of them makes progress."""

import asyncio
import itertools
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import aclosing
from typing import Final

import msgspec

from polefuse.client.connection import (
    READ_TIMEOUT_S,
    TRANSIENT_ERRORS,
    Connection,
    RequestError,
    ServiceUnavailableError,
)
from polefuse.client.event_stream import (
    COMMENT_EVENT,
    GAP_EVENT,
    RESULT_EVENT,
    Event,
    iterate_events,
)
from polefuse.client.subscription import Gap

_RETRY_INTERVAL_S: Final = 0.1


class Replay:
    """Reads first_frame to last_frame, or without end. get_result_json rereads one frame.

    Progress is an event, or a comment with a newer frame than any before: a healthy replica sends
    those while it waits for a future frame, or skips frames from before the intersection's service.
    The consumer's time does not count towards timeout_s.
    """

    def __init__(
        self,
        connection: Connection,
        intersection: int,
        first_frame: int,
        last_frame: int | None,
        timeout_s: float,
        get_result_json: Callable[[int, int], Awaitable[bytes]],
    ) -> None:
        self._connection, self._intersection = connection, intersection
        self._next_frame, self._last_frame = first_frame, last_frame
        self._timeout_s, self._get_result_json = timeout_s, get_result_json
        self._progress_s = time.monotonic()
        self._passed_frame: int | None = None  # the newest in a comment
        # Of the attempts since a replica last accepted the request; None for a failure.
        self._refusals: dict[str, RequestError | None] = {}
        # The same for the attempts since the last event, and the errors that ended their streams.
        self._end_errors: dict[str, RequestError | None] = {}

    @property
    def _is_complete(self) -> bool:
        return self._last_frame is not None and self._next_frame > self._last_frame

    async def iterate_results(self) -> AsyncGenerator[bytes | Gap, None]:
        """Yield each frame's JSON, or a Gap for lost frames."""
        urls: list[str] = []
        for attempt in itertools.count():
            failure = "the stream ended"
            try:
                urls = await self._connection.find_replicas(self._intersection)
                async with aclosing(self._read_replica(urls[attempt % len(urls)])) as events:
                    async for event in events:
                        yield event
            except TRANSIENT_ERRORS as error:
                failure = str(error)
            if self._is_complete:
                return
            # A node that has missed a change may refuse what the others serve.
            for errors in (self._refusals, self._end_errors):
                refusals = list(filter(None, map(errors.get, urls)))
                if refusals and errors.keys() >= set(urls):
                    raise refusals[0]
            if time.monotonic() - self._progress_s > self._timeout_s:
                raise ServiceUnavailableError(
                    f"no replica delivered frame {self._next_frame} within {self._timeout_s:g} s: "
                    f"{failure}"
                )
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _read_replica(self, base_url: str) -> AsyncGenerator[bytes | Gap, None]:
        """Yield what base_url sends, until it ends the stream, refuses it or makes no progress."""
        url = f"{base_url}/v1/intersections/{self._intersection}/results"
        if self._last_frame is not None:
            url += f"?until={self._last_frame}"
        headers = {"Last-Event-ID": str(self._next_frame - 1)}
        self._refusals[base_url] = self._end_errors[base_url] = None
        try:
            async with self._connection.open_stream(url, headers) as content:
                self._refusals.clear()
                events = iterate_events(content)
                while event := await self._receive_event(events):
                    event_type, event_id, data = event
                    yield msgspec.json.decode(data, type=Gap) if event_type == GAP_EVENT else data
                    self._next_frame, self._progress_s = int(event_id) + 1, time.monotonic()
                    self._end_errors = {base_url: None}
        except RequestError as error:
            self._refusals[base_url] = error
            return
        if not self._is_complete:
            try:
                await self._get_result_json(self._intersection, self._next_frame)
            except RequestError as error:
                # According to base_url, the rest of the range is outside the service period.
                self._end_errors[base_url] = error

    async def _receive_event(self, events: AsyncIterator[Event]) -> Event | None:
        """Return the next result or gap, or None at the end of the stream."""
        try:
            async with asyncio.timeout(READ_TIMEOUT_S) as timeout:
                async for event in events:
                    if event[0] in (RESULT_EVENT, GAP_EVENT):
                        return event
                    if event[0] == COMMENT_EVENT and self._record_comment(event[2]):
                        timeout.reschedule(asyncio.get_running_loop().time() + READ_TIMEOUT_S)
        except TimeoutError:
            message = f"a replica made no progress for {READ_TIMEOUT_S:g} s"
            raise ServiceUnavailableError(message) from None
        return None

    def _record_comment(self, text: bytes) -> bool:
        """Return whether text shows progress."""
        if not text.isdigit():
            return False
        frame, previous_frame = int(text), self._passed_frame
        self._passed_frame = max(frame, previous_frame or 0)
        if self._last_frame is None or frame < self._last_frame:
            self._next_frame = max(self._next_frame, frame + 1)
        if previous_frame is None or frame <= previous_frame:
            return False
        self._progress_s = time.monotonic()
        return True
