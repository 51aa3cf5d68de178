"""Tracks the disks that are known to have lost votes, and the frames that must not be redecided."""

import itertools

from polefuse.constants import PLAN_LEAD_FRAMES
from polefuse.replication.frame_set import FrameSet
from polefuse.replication.limits import CLOCK_ERROR_BOUND_NS, MAX_FRAME
from polefuse.replication.membership import Membership
from polefuse.replication.messages import Summary
from polefuse.replication.storage_requests import LossRecord
from polefuse.replication.timeline import Timeline
from polefuse.replication.values import NO_FRAME
from polefuse.replication.vote_writer import VoteWriter


class DiskLosses:
    """Stops the group where the assumption of one lost disk at a time is known to be false.

    Two members can decide a frame without the third. If both may have lost their votes on it, the
    frame is uncertain: it may have been delivered, and no round could find its value. It stays
    undecided until one of the disks returns or an administrator accepts the loss.

    A replica whose disk is empty, a copy, or older than one that its peers have seen is not
    is_confirmed, and may have lost votes on any frame. A confirmed member or an administrator
    confirms it, which limits the loss to the frames up to loss_frames[node]. All replicas keep the
    highest such frame of each node, so a disk that was replaced for a while finds that out.
    """

    def __init__(self, timeline: Timeline, membership: Membership, writer: VoteWriter) -> None:
        self.is_confirmed = True
        self.loss_frames: dict[int, int] = {}  # by node; replaced, never changed in place
        self._timeline = timeline
        self._membership = membership
        self._writer = writer
        self._start_ns = self._timeline.now.monotonic_ns
        self._accepted_frame = NO_FRAME

    def restore_record(self, record: LossRecord) -> None:
        """Adopt a record of the vote log."""
        self.is_confirmed, self.loss_frames = record.is_confirmed, record.loss_frames

    def build_record(self) -> LossRecord:
        """Return the record from which restore_record rebuilds this state."""
        return LossRecord(self.is_confirmed, self.loss_frames)

    def merge_summary(self, summary: Summary) -> None:
        """Adopt the losses that a peer of the same history knows."""
        later_frames = {
            node: frame
            for node, frame in summary.loss_frames.items()
            if frame > self.loss_frames.get(node, NO_FRAME)
        }
        if later_frames:
            self._save_state(
                self.is_confirmed and self._membership.node not in later_frames, later_frames
            )

    def confirm_disk(self) -> None:
        """Limit this disk's loss to the frames on which an earlier run could have voted."""
        if (
            not self.is_confirmed
            and self._membership.epochs.items
            and self._timeline.clock.is_synchronized
        ):
            previous_frame = self.loss_frames.get(self._membership.node, NO_FRAME)
            frame = max(self._compute_loss_frame(self._start_ns), previous_frame + 1)
            self._save_state(True, {self._membership.node: frame})

    def confirm_new_disk(self) -> None:
        """Record that this disk has lost nothing, because its sector has never run."""
        if not self.is_confirmed:
            self._save_state(True, {})

    def accept_losses(self) -> None:
        """Let this run decide the frames that are uncertain now, as lost."""
        self.confirm_disk()
        now_frame = self._compute_loss_frame(self._timeline.now.monotonic_ns)
        self._accepted_frame = max([now_frame, *self.loss_frames.values()])

    def is_uncertain(self, frame: int) -> bool:
        """Return whether two voters of frame may have lost their votes on it."""
        members = self._membership.epochs.get_members(frame)
        return sum([frame <= self._get_loss_frame(node) for node in members]) > 1

    def may_decide(self, start: int, stop: int) -> bool:
        """Return whether one round may decide [start, stop), which lies within one epoch."""
        if not self.is_uncertain(start):
            return True
        return stop - 1 <= self._accepted_frame and self.is_uncertain(stop - 1)

    def count_uncertain_frames(self, frames: FrameSet) -> int:
        """Return how many of frames are uncertain."""
        first_frames = [epoch.first_frame for epoch in self._membership.epochs.items]
        ranges = itertools.pairwise(sorted({*frames.bounds, *first_frames, *self.list_edges()}))
        return sum(
            stop - start for start, stop in ranges if start in frames and self.is_uncertain(start)
        )

    def list_edges(self) -> list[int]:
        """Return the frames at which is_uncertain or may_decide can change within an epoch."""
        return [frame + 1 for frame in (self._accepted_frame, *self.loss_frames.values())]

    def _get_loss_frame(self, node: int) -> int:
        frame = self.loss_frames.get(node, NO_FRAME)
        if node == self._membership.node:
            return frame if self.is_confirmed else MAX_FRAME
        if node in self._membership.target.destroyed_nodes:
            return MAX_FRAME
        if (peer := self._membership.peers.get(node)) is None:
            return frame
        is_current_disk = peer.summary.loss_frames.get(node, NO_FRAME) == frame
        return frame if peer.summary.is_confirmed and is_current_disk else MAX_FRAME

    def _compute_loss_frame(self, monotonic_ns: int) -> int:
        unix_ns = monotonic_ns + self._timeline.clock.offset_ns + CLOCK_ERROR_BOUND_NS
        return self._timeline.get_frame_at(unix_ns) + PLAN_LEAD_FRAMES

    def _save_state(self, is_confirmed: bool, later_frames: dict[int, int]) -> None:
        self.is_confirmed, self.loss_frames = is_confirmed, self.loss_frames | later_frames
        self._writer.write_record(self.build_record())
