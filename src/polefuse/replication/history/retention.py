"""Expires and deletes the history that a full retention period of served frames follows."""

import math

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.clock.group_clock import MAX_STEP_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import MIN_RETENTION_FRAMES
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.outbox import Outbox
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import DeleteHistory


class Retention:
    """Each replica expires a frame when it learns that the period has passed, and never earlier."""

    def __init__(
        self, timeline: Timeline, membership: Membership, outbox: Outbox, learner: Learner
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._learner = learner
        self._deleted_segment = 0
        self._deletion: DeleteHistory | None = None  # in flight

    def record_clock_step(self, step_ns: int) -> None:
        """Exempt from the retention period the frames that the forward step_ns has skipped."""
        stop = self._timeline.get_current_frame() + 1
        # A step above MAX_STEP_NS follows a suspension, during which the peers may have served.
        start = stop - math.ceil(min(step_ns, MAX_STEP_NS) / FRAME_PERIOD_NS)
        self._learner.service.skipped.add_range(start, stop)

    def advance_expiry(self) -> None:
        """Raise the expiry frame by this replica's service record and by the peers' summaries."""
        service = self._learner.service
        expiry_frame = max(self._learner.expiry_frame, self._membership.epochs.expiry_frame)
        for summary in self._membership.get_current_summaries().values():
            expiry_frame = max(expiry_frame, summary.expiry_frame)
            service.merge_bounds(summary.served_bounds, summary.skipped_bounds)
        if retention_frames := self._find_retention_frames():
            frame = self._timeline.get_current_frame()
            expiry_frame = service.advance_expiry(expiry_frame, retention_frames, frame)
        self._learner.expire_frames(expiry_frame)

    def delete_expired_history(self) -> None:
        """Delete the segments below the expiry frame that is already in the vote log."""
        durable_frame = self._learner.durable_manifest.expiry_frame
        if durable_frame > (frame := self._learner.expiry_frame):
            fail_invariant(f"the expiry fell from {durable_frame} to {frame}")
        if self._deletion is None and durable_frame // SEGMENT_FRAMES > self._deleted_segment:
            self._deleted_segment = durable_frame // SEGMENT_FRAMES
            self._deletion = DeleteHistory(durable_frame)
            self._outbox.effects.storage_requests.append(self._deletion)

    def complete_deletion(self, request: DeleteHistory, is_partial: bool) -> None:
        """Continue a partial deletion, behind the history writes that were requested meanwhile."""
        if request is self._deletion:
            self._deletion = None
        if is_partial:
            self._deleted_segment = 0
            self.delete_expired_history()

    def _find_retention_frames(self) -> int | None:
        """Return the retention period; None before the first served frame."""
        membership = self._membership
        if (epoch := membership.epochs.get_epoch(self._learner.service.stop_frame - 1)) is None:
            return None
        target, applied = membership.target, epoch.configuration
        # Full disks cannot decide an epoch, so a lower retention applies without one.
        if target.revision > applied.revision and membership.is_target_shared:
            applied = target
        # A restore, a blocked change or a late site file must not expire what a later one keeps.
        summaries = (peer.summary for peer in membership.peers.values())
        periods = [(item.target_revision, item.target_retention_frames) for item in summaries]
        periods.append((target.revision, target.retention_frames))
        later = [frame_count for revision, frame_count in periods if revision > applied.revision]
        return max(applied.retention_frames, MIN_RETENTION_FRAMES, *later)
