"""Changes a replica's EpochList, and writes each change to the vote log."""

from collections.abc import Sequence

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import (
    EPOCH_HORIZON_FRAMES,
    EPOCH_LEAD_FRAMES,
    NEVER_NS,
    PLAN_SCOPE_FRAMES,
)
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import EpochsRecord
from polefuse.storage.values import Epoch, EpochSettings, Span


class EpochLog:
    """A change reaches the vote log before any vote that depends on it."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        fence: Fence,
        writer: VoteWriter,
        learner: Learner,
    ) -> None:
        self.joined_ns = -NEVER_NS  # when a replica with an empty disk learned its first epoch
        self._timeline = timeline
        self._membership = membership
        self._epochs = membership.epochs
        self._fence = fence
        self._writer = writer
        self._learner = learner

    def load_record(self, record: EpochsRecord) -> None:
        """Adopt record, which lists all epochs. A merge would restore a discarded first epoch."""
        self.discard_epochs()
        self._epochs.merge_epochs(record.epochs)
        self._epochs.paused_frame = record.paused_frame
        self._epochs.restored_target = record.restored_target
        self.merge_stale_frames(record.stale_bounds)

    def build_record(self) -> EpochsRecord:
        """Return the record from which load_record rebuilds this state."""
        epochs = self._epochs
        restored = epochs.find_pending_restore(self._learner.known)
        stale_bounds = epochs.stale_frames.bounds.copy()
        return EpochsRecord(epochs.items, epochs.paused_frame, stale_bounds, restored)

    def discard_epochs(self) -> None:
        """Drop the epochs, so that those of another bootstrap can replace them."""
        self._epochs.clear_epochs()

    def learn_epochs(self, epochs: Sequence[Epoch]) -> None:
        """Adopt decided epochs.

        An epoch may have started while this replica still served the previous one. It then casts no
        live vote up to paused_frame, so that the grants and centres of the two never overlap.
        """
        known, frame = self._epochs, max(self._fence.highest_frame, self._fence.reported_frame)
        if not known.items:
            self.joined_ns = self._timeline.now.monotonic_ns
        # A later epoch may have ended the missed one, whose last frames can still be live.
        is_late = any(
            epoch.first_frame <= frame + PLAN_SCOPE_FRAMES
            and known.get_revision(epoch.first_frame) not in (0, epoch.configuration.revision)
            for epoch in epochs
        )
        previous = known.items
        if known.merge_epochs(epochs):
            known.mark_missed_epochs(previous, max(self._learner.known.bounds, default=0))
            if is_late:
                self._pause_votes(frame)
            self._writer.write_record(self.build_record())

    def observe_decision(self, span: Span) -> None:
        """Adopt the epoch in the decided span, and note whether its proposer has missed one."""
        epochs = self._epochs
        if (epoch := span.value.next_epoch) is not None:
            if epoch.first_frame < span.start + EPOCH_LEAD_FRAMES:
                fail_invariant(f"no seal of frame {span.start} covers frame {epoch.first_frame}")
            self.learn_epochs([epoch])
        if not epochs.is_stale(span):
            return
        self._pause_votes(frame := span.stop - 1)
        assumed = epochs.find_assumed_epoch(span, frame)
        if assumed and assumed is not epochs.get_epoch(frame):
            previous = [item for item in epochs.items if item.first_frame <= assumed.first_frame]
            epochs.mark_missed_epochs(previous, span.stop)

    def merge_stale_frames(self, bounds: list[int]) -> None:
        """Add the unexpired frames of bounds to EpochList.stale_frames."""
        for start, stop in FrameSet(bounds).list_ranges():
            self._epochs.stale_frames.add_range(max(start, self._learner.expiry_frame), stop)

    def record_restore(self, target: EpochSettings) -> None:
        """Note that a restore resumes service with target."""
        if self._epochs.restored_target != target:
            self._epochs.restored_target = target
            self._writer.write_record(self.build_record())

    def merge_restore(self, revision: int) -> None:
        """Adopt a peer's pending restore with revision, once the target is at least as new.

        A target that follows the restore's own epoch is an ordinary change.
        """
        target, restored = self._membership.target, self._epochs.restored_target
        if not (restored.revision if restored else 0) < revision <= target.revision:
            return
        revisions = [epoch.configuration.revision for epoch in self._epochs.items]
        if revisions and not any(revision <= item < target.revision for item in revisions):
            self.record_restore(target)

    def _pause_votes(self, frame: int) -> None:
        """Wait out the plans that were made up to frame without a known epoch."""
        self._epochs.paused_frame = max(self._epochs.paused_frame, frame + EPOCH_HORIZON_FRAMES)
