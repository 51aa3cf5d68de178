"""Copies missing history from peers, throttled, and scrubs the stored history for corruption."""

import functools
from typing import Final, NamedTuple

from polefuse.constants import REPLICA_COUNT
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.history.copy_budget import RESERVED_SHARE
from polefuse.replication.history.segment_copier import SegmentCopier
from polefuse.replication.history.sources import HistorySources
from polefuse.replication.limits import (
    COPY_WRITE_BYTES,
    MAX_SCRUB_FRAMES,
    NEVER_NS,
    READ_TIMEOUT_NS,
    SCRUB_PAUSE_PER_FRAME_NS,
)
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.outbox import Outbox
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import ScrubHistory, StorageCompletion, WriteHistory
from polefuse.storage.values import LOST_OUTCOME, NO_FRAME, HistoryEntry

_BATCH_INTERVAL_NS: Final = MAX_SCRUB_FRAMES * SCRUB_PAUSE_PER_FRAME_NS


class _Message(NamedTuple):
    """A request for the frames before stop, and the copy_share that its source has reported."""

    number: int
    start_ns: int
    stop: int
    copy_share: float


class HistoryCopier:
    """Copies the missing frames that segments leaves out, through the replica's own messages.

    It keeps one message in flight, and stores the entries of several with one write. Frames that
    are stored as lost are copied again from a peer that has their outcomes, as after the return of
    an original disk.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        worker_load: WorkerLoad,
        learner: Learner,
        sources: HistorySources,
        segments: SegmentCopier,
    ) -> None:
        self.deadline_ns = NEVER_NS
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._worker_load = worker_load
        self._learner = learner
        self._sources = sources
        self._segments = segments
        self._is_writing = False
        self._message = _Message(0, 0, NO_FRAME, 0.0)  # the latest
        self._message_bytes = 0
        self._unwritten: list[HistoryEntry] = []  # in frame order

    def resume_copy(self) -> None:
        """Look for missing history, unless a copy is in progress."""
        if self.deadline_ns == NEVER_NS and not self._is_writing:
            self.request_entries()

    def request_entries(self) -> None:
        """Request the oldest missing frames. The peers that hold them take turns."""
        self.deadline_ns = NEVER_NS
        missing = self._segments.exclude_segments(self._learner.find_missing_frames())
        lost = FrameSet(self._learner.lost.bounds)
        if self._unwritten:
            missing.remove_range(0, self._unwritten[-1].stop)
            lost.remove_range(0, self._unwritten[-1].stop)
        offers = self._list_offers(missing, lost)
        if not offers or self._learner.is_backlogged:
            self._write_entries()
            return
        now_ns, number = self._timeline.now.monotonic_ns, self._message.number + 1
        node, start, stop = offers[number % len(offers)]
        copy_share = (
            self._membership.peers[node].summary.copy_share
            if node != self._membership.node
            else 1.0
        )
        self._message = _Message(number, now_ns, stop, copy_share)
        callback = functools.partial(self._receive_entries, self._message)
        max_bytes = self._worker_load.copy_budget.start_message(now_ns)
        self.deadline_ns = now_ns + READ_TIMEOUT_NS
        if node == self._membership.node:
            self._sources.recover_entries(start, stop, callback)
        else:
            self._sources.fetch_entries(node, start, stop, callback, max_bytes)

    def schedule_request(self) -> None:
        """Charge the latest message, whose write, if it started one, is complete."""
        message = self._message
        self._is_writing = False
        own_share, membership = self._worker_load.copy_share, self._membership
        copy_share = min(own_share, message.copy_share)
        is_standby = membership.node in membership.target.members[1:]
        standby_share = own_share if is_standby and message.copy_share > RESERVED_SHARE else 0.0
        self.deadline_ns = self._worker_load.copy_budget.charge_message(
            message.start_ns,
            self._timeline.now.monotonic_ns,
            self._message_bytes,
            copy_share,
            standby_share,
        )

    def _list_offers(self, missing: FrameSet, lost: FrameSet) -> list[tuple[int, int, int]]:
        """Return the node, start and stop of the ranges that may be requested next."""
        if not (missing.bounds or lost.bounds):
            return []
        offers, summaries = [], self._membership.get_current_summaries()
        for node, summary in summaries.items():
            needed = lost.subtract(FrameSet(summary.lost_bounds))
            needed.remove_range(0, summary.expiry_frame)
            for start, stop in missing.list_ranges():
                needed.add_range(start, stop)
            available = needed.subtract(needed.subtract(FrameSet(summary.known_bounds)))
            offers += [(node, start, stop) for start, stop in available.list_ranges()[:1]]
        # Two members must rule out an epoch that this disk lost.
        if offers or sum(map(self._membership.confirms_epochs, summaries)) < REPLICA_COUNT - 1:
            return offers
        # The local files outlive a lost manifest.
        return [(self._membership.node, start, stop) for start, stop in missing.list_ranges()]

    def _receive_entries(self, message: _Message, entries: list[HistoryEntry]) -> None:
        if self._is_writing or message is not self._message:
            return
        self.deadline_ns = NEVER_NS
        # A peer that has not yet stored a loss, or noticed it, does not report it.
        stored = self._learner.stored
        entries = [
            item
            for item in entries
            if item.outcome != LOST_OUTCOME or not stored.covers(item.start, item.stop)
        ]
        self._message_bytes = _count_bytes(entries)
        self._unwritten += entries
        has_more = entries and entries[-1].stop < message.stop
        if has_more and _count_bytes(self._unwritten) < COPY_WRITE_BYTES:
            self.schedule_request()
        else:
            self._write_entries()

    def _write_entries(self) -> None:
        if self._unwritten:
            request, self._unwritten = WriteHistory(self._unwritten, is_copy=True), []
            self._is_writing = True
            self._outbox.effects.storage_requests.append(request)


def _count_bytes(entries: list[HistoryEntry]) -> int:
    return sum([len(entry.outcome) for entry in entries])


class Scrubber:
    """Reads the stored history in a cycle. HistorySources marks what is corrupt as missing."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        learner: Learner,
        sources: HistorySources,
    ) -> None:
        self._outbox = outbox
        self._timeline = timeline
        self._membership = membership
        self._learner = learner
        self._sources = sources
        self._frame: int | None = None
        # A cycle leaves out the frames that are decided during it, which would never run out.
        self._cycle_stop = MAX_FRAME
        # The sectors of a node that has just started neither add to its load nor read together.
        delay_ns = _BATCH_INTERVAL_NS // 4 + membership.identity.incarnation % _BATCH_INTERVAL_NS
        self._scrub_ns = self._batch_ns = self._timeline.now.monotonic_ns + delay_ns

    def scrub_batch(self) -> None:
        """Read the next stored frames when that is due."""
        if self._timeline.now.monotonic_ns < self._scrub_ns:
            return
        remaining = FrameSet(self._learner.stored.bounds)
        remaining.remove_range(0, max(self._learner.expiry_frame, self._frame or 0))
        remaining.remove_range(self._cycle_stop, MAX_FRAME)
        if not remaining.bounds:
            self._frame, self._cycle_stop = 0, self._timeline.get_current_frame()
            self._scrub_ns = self._batch_ns + _BATCH_INTERVAL_NS  # A short history is no busier.
            return
        start, stop = remaining.list_ranges()[0]
        if self._frame is None:
            # A random start lets a node that restarts often cover its whole history.
            start += self._membership.identity.incarnation % (stop - start)
            self._cycle_stop = self._timeline.get_current_frame()
        self._batch_ns, self._scrub_ns = self._timeline.now.monotonic_ns, NEVER_NS
        request = ScrubHistory(start, min(stop, start + MAX_SCRUB_FRAMES))
        self._outbox.effects.storage_requests.append(request)

    def complete_batch(self, request: ScrubHistory, completion: StorageCompletion) -> None:
        """Read the frame at which request ended, since only a read may declare it corrupt."""
        frame = min(max(completion.intact_stop, request.start), request.stop - 1)
        self._frame = frame + 1
        scrub_ns = self._batch_ns + (self._frame - request.start) * SCRUB_PAUSE_PER_FRAME_NS

        def schedule_batch(_: list[HistoryEntry]) -> None:
            self._scrub_ns = scrub_ns

        self._sources.fetch_entries(
            self._membership.node, frame, frame + 1, schedule_batch, is_deferrable=True
        )
