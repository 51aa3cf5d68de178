"""Moves decided outcomes from the Learner's cache into the history files."""

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proofs import ProofExchange
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.limits import (
    CHECKPOINT_SLACK_NS,
    LIVE_FRAMES,
    MAX_UNSTORED_SPANS,
    RECOVERY_FLUSH_INTERVAL_NS,
    UNLOGGED_FLUSH_INTERVAL_NS,
)
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import WriteHistory
from polefuse.storage.values import HistoryEntry


class HistoryWriter:
    """Keeps one write in flight. Results that the vote log holds wait for the next checkpoint."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        vote_writer: VoteWriter,
        learner: Learner,
        proofs: ProofExchange,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._vote_writer = vote_writer
        self._learner = learner
        self._proofs = proofs
        self._is_flushing = False
        self._flushed_ns: int | None = None  # None if the next flush is due at once

    def flush_history(self) -> None:
        """Write the unstored spans when a flush is due."""
        learner = self._learner
        if len(learner.cache) > MAX_UNSTORED_SPANS:
            learner.trim_cache()
        if self._is_flushing or self._has_flushed_within(RECOVERY_FLUSH_INTERVAL_NS):
            return
        unstored = learner.known.subtract(learner.stored)
        spans = self._proofs.list_recoverable_spans()
        if not (spans or self._is_flush_due(unstored)):
            return
        spans += [
            item for item in learner.cache.values() if unstored.overlaps(item.start, item.stop)
        ]
        if not spans:
            learner.history_error = None
            learner.trim_cache()
            return
        self._is_flushing = True
        entries = [HistoryEntry(span.start, span.stop, span.value.outcome) for span in spans]
        # One entry is enough to probe a failing disk.
        request = WriteHistory(
            entries[:1] if learner.history_error else entries, is_deferrable=True
        )
        self._outbox.effects.storage_requests.append(request)

    def complete_write(self, request: WriteHistory, error: str | None) -> None:
        """Mark the entries of request as stored."""
        learner = self._learner
        if not request.is_copy:
            has_recovered = learner.history_error is not None and error is None
            self._is_flushing = False
            self._flushed_ns = None if has_recovered else self._timeline.now.monotonic_ns
        learner.history_error = error
        if error is None:
            learner.track_lost_frames(request.entries)
            learner.add_stored_ranges([(entry.start, entry.stop) for entry in request.entries])

    def _is_flush_due(self, unstored: FrameSet) -> bool:
        learner, vote_writer = self._learner, self._vote_writer
        first_frames = [epoch.first_frame for epoch in self._membership.epochs.items[-1:]]
        return bool(
            self._timeline.now.monotonic_ns >= vote_writer.checkpoint_ns - CHECKPOINT_SLACK_NS
            # Frames on which this replica has not voted are only in its memory.
            or (
                not self._has_flushed_within(UNLOGGED_FLUSH_INTERVAL_NS)
                and unstored.subtract(learner.logged).bounds
            )
            # The recovery from a disk error, a restart, a new epoch or an outage waits for it.
            or learner.history_error
            or vote_writer.is_stalled
            or unstored.overlaps(0, max([self._fence.frame, *first_frames]) + LIVE_FRAMES)
            or unstored.subtract(learner.service.frames).bounds
        )

    def _has_flushed_within(self, interval_ns: int) -> bool:
        now_ns = self._timeline.now.monotonic_ns
        return self._flushed_ns is not None and now_ns < self._flushed_ns + interval_ns
