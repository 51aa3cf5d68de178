"""A replay: one intersection's saved results as Server-Sent Events, continuing into new frames."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable
from typing import Final

from aiohttp import web

from polefuse.replication.interface import ReadAnswer, ReadStatus
from polefuse.results.rendering import format_result_event, render_result
from polefuse.results.rows import decode_results_and_hazards
from polefuse.results.tables import AbstainReason
from polefuse.sector.settings import build_outage, decode_settings
from polefuse.server.api.live_subscriber import format_gap_event
from polefuse.server.runtime.sector_driver import SectorDriver
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import EpochSettings

_RETRY_INTERVAL_S: Final = 1.0
_COMMENT_INTERVAL_S: Final = 1.0
# Frames with these may have been filled in afterwards, under the layout of a later epoch.
_FILL_REASONS: Final = (AbstainReason.OUTAGE, AbstainReason.OVERLOAD)
_CACHED_EPOCH_COUNT: Final = 256


@functools.lru_cache(_CACHED_EPOCH_COUNT)
def _decode_removed_ids(configuration: EpochSettings) -> frozenset[int]:
    return frozenset(decode_settings(configuration).sector.removed_intersection_ids)


def is_after_removal(driver: SectorDriver, intersection: int, frame: int) -> bool:
    """Return whether a decided epoch proves that intersection was removed at or before frame.

    A frame that lacks intersection is no proof, because it may precede the addition.
    """
    epoch = driver.get_epoch(min(frame, driver.feed.newest_frame))
    if epoch is None or not epoch.configuration.payload:
        return False
    return intersection in _decode_removed_ids(epoch.configuration)


class Replay:
    """Sends the frames from frame to last_frame.

    read_outcomes reads a batch between two frames, and acquire_slice paces all other work.
    is_removed returns whether the intersection has left the site.
    """

    def __init__(
        self,
        driver: SectorDriver,
        intersection: int,
        frame: int,
        last_frame: int,
        read_outcomes: Callable[[int, int], Awaitable[ReadAnswer]],
        acquire_slice: Callable[[], Awaitable[None]],
        is_removed: Callable[[], bool],
    ) -> None:
        self.frame, self._last_frame = frame, last_frame
        self._driver, self._intersection = driver, intersection
        self._read_outcomes, self._acquire_slice = read_outcomes, acquire_slice
        self._is_removed = is_removed
        # Whether it asked for all saved frames, and has yet to find the oldest.
        self._is_seeking_start = False
        self._was_in_service = False  # in a frame that was not filled in
        self._write_time_s = time.monotonic()

    async def read_next_batch(self, last_frame: int) -> ReadAnswer:
        """Move past the frames before the start of service, and read from there."""
        while True:
            answer = await self._read_outcomes(self.frame, max(self.frame, last_frame))
            if answer.status is ReadStatus.BEFORE_START:
                frame, self._is_seeking_start = answer.stop_frame, True
            elif answer.status is ReadStatus.EXPIRED and self._is_seeking_start:
                oldest_frame = self._driver.get_replication_status().first_retained_frame
                frame = max(oldest_frame, self.frame + 1)
            else:
                return answer
            if frame > self._last_frame:
                return answer
            self.frame = frame

    async def send_events(self, response: web.StreamResponse) -> bool:
        """Write to the prepared response, and return whether the replay is complete."""
        self._response = response
        comments = asyncio.create_task(self._send_comments())
        try:
            return await self._send_frames()
        finally:
            comments.cancel()

    async def _send_frames(self) -> bool:
        feed = self._driver.feed
        while self.frame <= self._last_frame:
            await self._acquire_slice()
            if feed.is_closed:
                return False
            if self._is_after_removal():
                break
            if self.frame == feed.newest_frame + 1:
                await feed.wait_for_publication()
            elif (results := feed.get_recent_results(self.frame)) is not None:
                await self._send_result(results.get(self._intersection))
            else:
                answer = await self.read_next_batch(self._last_frame)
                if answer.status in (ReadStatus.BEFORE_START, ReadStatus.EXPIRED):
                    return answer.status is ReadStatus.BEFORE_START
                await self._send_answer(answer)
        return True

    async def _send_answer(self, answer: ReadAnswer) -> None:
        """Send the frames of answer or, if it has none, wait until a retry is useful."""
        if answer.status is ReadStatus.LOST:
            # With the ID, a client that reconnects continues after the gap.
            end = min(answer.stop_frame - 1, self._last_frame)
            await self._write_event(b"id: %d\n%b" % (end, format_gap_event(self.frame, end)))
            self.frame, self._is_seeking_start = end + 1, False
        elif not answer.outcomes:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RETRY_INTERVAL_S):
                    await self._driver.feed.wait_for_publication()
        for outcome in answer.outcomes:
            await self._acquire_slice()
            if self._is_after_removal():
                return
            result = render_result(outcome, self.frame, self._intersection)
            if self._is_removed() and self._detect_removal(outcome, bool(result)):
                self._last_frame = self.frame - 1
                return
            await self._send_result(result)

    def _is_after_removal(self) -> bool:
        is_removed = is_after_removal(self._driver, self._intersection, self.frame)
        return is_removed and self._is_removal_final()

    def _is_removal_final(self) -> bool:
        """Return whether no later frame can have the intersection, as it can after a restore."""
        driver = self._driver
        if not self._is_removed() and driver.get_replication_status().is_reconfiguring:
            return False
        epoch = driver.get_epoch(MAX_FRAME)
        while epoch and epoch.first_frame > self.frame:
            outage = build_outage(epoch.configuration)
            if render_result(outage, epoch.first_frame, self._intersection):
                return False
            epoch = driver.get_epoch(epoch.first_frame - 1)
        return driver.knows_stale_frames(self._last_frame)

    def _detect_removal(self, outcome: bytes, has_intersection: bool) -> bool:
        """Return whether outcome proves that no later frame has the intersection."""
        if has_intersection == self._was_in_service or self._driver.is_frame_stale(self.frame):
            return False
        if not (has_intersection or self._is_removal_final()):
            return False
        results, _ = decode_results_and_hazards(outcome)
        if len(results) and results["abstain_reason"][0] in _FILL_REASONS:
            return False
        self._was_in_service = has_intersection
        return not has_intersection

    async def _send_result(self, result: bytes | None) -> None:
        if result:
            await self._write_event(format_result_event(self.frame, result))
            self._is_seeking_start = False
        self.frame += 1

    async def _write_event(self, event: bytes) -> None:
        self._write_time_s = time.monotonic()
        await self._response.write(event)

    async def _send_comments(self) -> None:
        """Fill silences with the newest frame that is both decided and behind the replay."""
        with contextlib.suppress(ConnectionError):
            while True:
                await asyncio.sleep(self._write_time_s + _COMMENT_INTERVAL_S - time.monotonic())
                await self._acquire_slice()
                if time.monotonic() >= self._write_time_s + _COMMENT_INTERVAL_S:
                    passed_frame = min(self.frame - 1, self._driver.feed.newest_frame)
                    await self._write_event(b": %d\n\n" % passed_frame)
