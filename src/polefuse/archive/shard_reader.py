"""Reads one shard's time, map and frames for an archiver, whose own wall clock it never uses."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.archive.layout import MINUTE_FRAMES
from polefuse.archive.retries import SITE_ERRORS
from polefuse.client.connection import Connection, HistoryGap
from polefuse.client.history import HistoryEvent, HistoryReader, fetch_site_time_s
from polefuse.config.topology import Centre, CentrePeriod, SectorTopology, Topology
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_S, FRAMES_PER_SECOND, SECOND_NS

_POLL_INTERVAL_S: Final = 0.5
# A minute is read in requests of this many frames while it passes, so that replicas send no bursts.
_REQUEST_FRAMES: Final = 50
# After this wait for one request, the shard's time and replicas may be outdated.
_MAX_WAIT_S: Final = 80.0


@dataclass
class SiteView:
    """What the shards of an archiver share. It is updated in place.

    clock_offset_s is the time that any shard has reported last, minus the monotonic time.
    """

    topology: Topology
    shards: dict[int, SectorTopology]
    clock_offset_s: float | None = None


class ShardReader:
    """Call refresh_shard before the other methods, and then once a minute."""

    def __init__(self, connection: Connection, site: SiteView, shard: SectorTopology) -> None:
        self.shard, self._connection, self._site = shard, connection, site
        self._clock_offset_s: float | None = None

    def estimate_time_s(self) -> float | None:
        """Return the Unix time by the shard's clock, or else by another shard's."""
        offset_s = (
            self._site.clock_offset_s if self._clock_offset_s is None else self._clock_offset_s
        )
        return None if offset_s is None else time.monotonic() + offset_s

    async def refresh_shard(self) -> int | None:
        """Use the current replicas. Return the shard's current frame, if one of them knows it."""
        shard = self.shard = self._site.shards.get(self.shard.id, self.shard)
        # Nodes forget a sector some time after the removal of its last intersection.
        sectors = (item for item in self._site.topology.sectors if item.shard_id == shard.id)
        sector = next((item for item in sectors if item.intersections), shard)
        urls = [replica.url for replica in shard.replicas]
        self._history = HistoryReader(self._connection, sector.id, urls, is_whole_shard=True)
        with contextlib.suppress(*SITE_ERRORS):
            for item in shard.intersections[:1]:
                time_s = await fetch_site_time_s(self._connection, urls[::-1], item.id)
                self._clock_offset_s = self._site.clock_offset_s = time_s - time.monotonic()
                return int(time_s * FRAMES_PER_SECOND)
        return None

    async def fetch_centres(self, frame: int) -> dict[int, Centre]:
        """Return the centres to which the results of frame refer, if the replicas still know."""
        urls = [replica.url for replica in self.shard.replicas[::-1]]
        path = f"/v1/sectors/{self.shard.shard_id}/centres?first_frame={frame}"
        with contextlib.suppress(*SITE_ERRORS):
            body = await self._connection.fetch_hedged(urls, path)
            return msgspec.json.decode(body, type=CentrePeriod).centres
        return {}

    async def _read_range(self, first_frame: int, stop_frame: int) -> list[HistoryEvent]:
        return [item async for item in self._history.iterate_events(first_frame, stop_frame)]

    async def find_oldest_frame(self) -> int:
        """Return a frame before which the shard serves none. It may have expired by the return."""
        frame = self._site.topology.first_frame
        while True:
            (event,) = await self._read_range(frame, frame + 1)
            if not isinstance(event, HistoryGap) or event.reason == "lost":
                return frame
            frame = max(event.stop_frame, frame + 1)
            if event.reason == "expired":
                return frame

    async def list_served_minutes(self, frames: range) -> list[int]:
        """Return the start of each minute of which the shard serves one of frames."""
        frame, minutes = frames.start, list[int]()
        while frame < frames.stop:
            (event,) = await self._read_range(frame, frame + 1)
            if isinstance(event, HistoryGap) and event.reason != "expired":
                frame = max(event.stop_frame, frame + 1)
                continue
            # The expiry may outrun these requests, so a minute counts if it has not passed it yet.
            frame = max(event.stop_frame, frame) if isinstance(event, HistoryGap) else frame
            minute = frame - frame % MINUTE_FRAMES
            minutes += [minute] if frame < frames.stop else []
            frame = minute + MINUTE_FRAMES
        return minutes

    def _compute_delay_s(self, stop_frame: int) -> float:
        """Return the time until the frames before stop_frame are due; 0 if that is unknown."""
        due_s, time_s = (
            stop_frame * FRAME_PERIOD_S + DEADLINE_NS / SECOND_NS,
            self.estimate_time_s(),
        )
        return 0.0 if time_s is None else due_s - time_s

    async def _read_newest_first(self, frames: range) -> list[HistoryEvent]:
        """Return the events of frames. Only the last request then races with their expiry."""
        events = list[HistoryEvent]()
        for frame in reversed(frames[::_REQUEST_FRAMES]):
            stop_frame = min(frame + _REQUEST_FRAMES, frames.stop)
            part = await self._read_range(frame, stop_frame)
            if isinstance(gap := part[-1], HistoryGap):
                part[-1] = replace(gap, stop_frame=stop_frame)
            events[:0] = part
            if isinstance(gap := part[0], HistoryGap) and gap.reason == "expired":
                events[0] = replace(gap, first_frame=frames.start)  # Older frames expire first.
                break
        return events

    async def read_frames(
        self, frames: range, is_obsolete: Callable[[], bool]
    ) -> list[HistoryEvent] | None:
        """Return the events of frames, once they are due. None asks the caller to start again."""
        frame, events = frames.start, list[HistoryEvent]()
        while frame < frames.stop:
            # The shards' requests end at different frames.
            frame_count = _REQUEST_FRAMES - (frame + self.shard.id) % _REQUEST_FRAMES
            stop_frame = min(frame + frame_count, frames.stop)
            deadline_s = time.monotonic() + _MAX_WAIT_S
            while (delay_s := self._compute_delay_s(stop_frame)) > 0:
                if is_obsolete() or time.monotonic() > deadline_s:
                    return None
                await asyncio.sleep(min(delay_s, _POLL_INTERVAL_S))
            if is_obsolete():
                return None
            events += await self._read_range(frame, stop_frame)
            frame = stop_frame
            if isinstance(gap := events[-1], HistoryGap):
                frame = max(frame, gap.stop_frame)
                if gap.reason == "expired" and self._compute_delay_s(frames.stop) <= 0:
                    return events + await self._read_newest_first(range(frame, frames.stop))
        return events
