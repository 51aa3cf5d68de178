"""Chooses the whole segments that a history process copies. See journal/history-process.md.

A segment is requested only if a peer's summary lists its frames and has this replica's epochs.
The replica therefore already knows every epoch that those frames decided, which their entries omit.
The frames count as stored only once InstallSegment has made them durable under their final names.
"""

from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.limits import NEVER_NS, SEGMENT_RETRY_INTERVAL_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.outbox import Outbox
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import (
    DeleteHistory,
    FetchSegment,
    InstallSegment,
    StorageCompletion,
)

# Other programs can starve a history process. Twelve segments take 205 s at its lowest rate.
_OVERDUE_NS: Final = 240 * SECOND_NS


class SegmentCopier:
    """Keeps one segment in flight. After a failure, HistoryCopier has all frames for a while."""

    def __init__(
        self, timeline: Timeline, membership: Membership, outbox: Outbox, learner: Learner
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._learner = learner
        self._is_copying = False
        self._request_count = 0
        self._cursor_frame = 0  # A segment that fails does not hold up the later ones.
        self._retry_ns = self._request_ns = -NEVER_NS
        # A node that has just started is still opening connections, and may have heard one peer.
        self._start_ns = timeline.now.monotonic_ns + SEGMENT_RETRY_INTERVAL_NS

    def exclude_segments(self, missing: FrameSet) -> FrameSet:
        """Return missing without the frames that this copier will fetch."""
        if self._is_copying and self._timeline.now.monotonic_ns > self._request_ns + _OVERDUE_NS:
            return missing
        for segments in self._find_offers(missing).values():
            missing = missing.subtract(segments)
        return missing

    def request_segment(self) -> None:
        """Start to copy the next segment, if there is one. The peers take turns as its source."""
        is_starting = self._timeline.now.monotonic_ns < self._start_ns
        if is_starting or self._is_copying or self._learner.is_backlogged:
            return
        missing = self._learner.find_missing_frames()
        later_missing = missing.subtract(FrameSet((0, self._cursor_frame)))
        if not (offers := self._find_offers(later_missing) or self._find_offers(missing)):
            return
        start, stop = min(segments.list_ranges()[0] for segments in offers.values())
        # A peer that lacks part of the segment may still hold a record that the other has lost.
        nodes = tuple(self._membership.get_current_summaries())
        incarnation = self._membership.identity.incarnation
        self._request_count += 1
        self._request_ns = self._timeline.now.monotonic_ns
        self._is_copying, self._cursor_frame = True, start + SEGMENT_FRAMES
        index = (incarnation + self._request_count) % len(nodes)
        copy_id = f"{incarnation:016x}-{self._request_count:08x}"
        nodes = nodes[index:] + nodes[:index]
        request = FetchSegment(copy_id, start, stop, nodes, is_first=self._request_count == 1)
        self._outbox.effects.storage_requests.append(request)

    def complete_request(
        self, request: FetchSegment | InstallSegment, completion: StorageCompletion
    ) -> None:
        """Install a fetched segment, or count an installed one as stored."""
        if completion.error is not None:
            self._is_copying = False
            self._retry_ns = self._timeline.now.monotonic_ns + SEGMENT_RETRY_INTERVAL_NS
        elif isinstance(request, FetchSegment):
            stop, outages = completion.intact_stop, completion.entries
            installation = InstallSegment(
                request.copy_id, request.start, stop, outages, completion.is_present
            )
            self._outbox.effects.storage_requests.append(installation)
            if (expiry_frame := self._learner.durable_manifest.expiry_frame) > request.start:
                # The segment has expired during its copy, and may have missed its deletion.
                self._outbox.effects.storage_requests.append(DeleteHistory(expiry_frame))
        else:
            self._is_copying = False
            self._learner.track_lost_frames(request.outages)
            self._learner.add_stored_ranges([(request.start, request.stop)])
            self.request_segment()

    def _find_offers(self, missing: FrameSet) -> dict[int, FrameSet]:
        """Return the whole segments of missing that each peer knows, if it knows any."""
        offers: dict[int, FrameSet] = {}
        if missing.bounds and self._timeline.now.monotonic_ns >= self._retry_ns:
            for node, summary in self._membership.get_current_summaries().items():
                available = missing.subtract(missing.subtract(FrameSet(summary.known_bounds)))
                for start, stop in available.list_ranges():
                    bounds = start + -start % SEGMENT_FRAMES, stop - stop % SEGMENT_FRAMES
                    if bounds[0] < bounds[1]:
                        offers.setdefault(node, FrameSet()).add_range(*bounds)
        return offers
