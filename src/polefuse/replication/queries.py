"""What the application can ask a replica without causing an effect."""

from polefuse.replication.interface import Decision, Instant, VoteBound
from polefuse.replication.limits import (
    NEVER_NS,
)
from polefuse.replication.roles import ReplicaRoles
from polefuse.storage.values import (
    Epoch,
    EpochSettings,
)


class ReplicaQueries(ReplicaRoles):
    """The read-only part of Replica."""

    def compute_latest_close_offset_ns(
        self, owner_node: int, max_excess_ns: int, receivers: tuple[int, ...]
    ) -> int:
        """Return the last close, from capture, that leaves receivers the time to take over.

        max_excess_ns bounds the measured work, which queues can lengthen without limit.
        """
        if len(receivers) < 2:
            return NEVER_NS
        standby_node = next(node for node in receivers if node != owner_node)
        offset_ns = self._timing.compute_latest_close_offset_ns(owner_node, standby_node, receivers)
        return offset_ns - min(self._timing.takeover_excess_ns, max_excess_ns)

    @property
    def latest_proposal_offset_ns(self) -> int:
        """The last close, from capture, from which an owner commits on time."""
        return min(self._timing.latest_proposal_offset_ns, self.quorum_close_offset_ns)

    @property
    def quorum_close_offset_ns(self) -> int:
        """The last close, from capture, that leaves time for this owner's measured commits."""
        return self._commit_meter.latest_close_offset_ns

    @property
    def vote_bound(self) -> VoteBound:
        """What the next run may rely on, if this one takes no further input."""
        return self._fence.vote_bound

    def get_round_trip_ns(self, node: int) -> int:
        """Return the measured round trip to node; 0 if it cannot take part in a takeover."""
        return self._timing.round_trips_ns.get(node, 0)

    def get_epoch(self, frame: int) -> Epoch | None:
        """Return the epoch of frame. Only the three newest epochs keep their payload.

        An epoch that is learned late does not replace the one that a recent decision has used.
        """
        if span := self._learner.cache.get(frame):
            return self._membership.epochs.find_assumed_epoch(span, frame)
        return self._membership.epochs.get_epoch(frame)

    def get_planned_epoch(self, decision: Decision, frame: int) -> Epoch | None:
        """Return the epoch whose settings the plan of the recent decision uses for frame."""
        if span := self._learner.cache.get(decision.frame):
            return self._membership.epochs.find_assumed_epoch(span, frame)
        return self._membership.epochs.get_epoch(frame)

    def get_decided_revision(self, frame: int) -> int:
        """Return the revision of frame by the known epochs, whichever one its proposer used."""
        return self._membership.epochs.get_revision(frame)

    def get_verified_epoch(self, frame: int) -> Epoch | None:
        """Return the part of the epoch of frame whose results are known to use it."""
        epoch, stale_frames = self.get_epoch(frame), self._membership.epochs.stale_frames
        first_frame = max([self._stream.verified_frame, *stale_frames.bounds])
        if epoch is None or frame < first_frame:
            return None
        return Epoch(max(epoch.first_frame, first_frame), epoch.configuration)

    def knows_stale_frames(self, now: Instant, last_frame: int) -> bool:
        """Return whether is_frame_stale is reliable up to last_frame or the live frames."""
        self._timeline.now = now
        return self._membership.knows_stale_frames(last_frame)

    def is_frame_stale(self, frame: int) -> bool:
        """Return whether frame may have been decided with the settings of an earlier epoch."""
        return frame in self._membership.epochs.stale_frames

    @property
    def restored_target(self) -> EpochSettings | None:
        """The target with which a restore resumed service; it overrides earlier epochs."""
        return self._membership.epochs.restored_target

    @property
    def owner_node(self) -> int | None:
        """The owner that the newest decision names."""
        return self._ownership.owner_node

    @property
    def has_slow_member(self) -> bool:
        """Whether one of avoided_nodes is short of CPU time."""
        return self._ownership.has_slow_member

    @property
    def avoided_nodes(self) -> list[int]:
        """The members that would be poor standbys. The more often one is listed, the poorer."""
        return self._ownership.avoided_nodes

    @property
    def is_passed_over(self) -> bool:
        """Whether this replica lacks CPU time, so that its peers take its frames over at once.

        That needs both of them, and a peer that has just failed is still reachable.
        """
        membership, now_ns = self._membership, self._timeline.now.monotonic_ns
        return membership.node == membership.slow_node and all(
            now_ns < self._load.find_failure_ns(node)
            for node in membership.epochs.get_members(self._timeline.get_current_frame())
            if node != membership.node
        )

    @property
    def is_ready(self) -> bool:
        """Whether the replica has learned a live frame that is above its fence."""
        return self._heartbeats.is_ready

    def is_member_down(self, frame: int) -> bool:
        """Return whether this replica and its reachable peers all miss a ready member of frame."""
        summaries = self._membership.get_current_summaries().values()
        return not (
            self._ownership.are_peers_ready(frame)
            or any(summary.health.are_peers_ready for summary in summaries)
        )

    def find_slow_member(self, now: Instant) -> int | None:
        """Return the ready member that is shorter of CPU time than every other ready one."""
        self._timeline.now = now
        return self._ownership.find_slow_member(self._timeline.get_current_frame())

    def has_heard_peer_since(self, frame: int) -> bool:
        """Return whether a message of another member has arrived since the capture of frame."""
        capture_ns, membership = self._timeline.get_capture_ns(frame), self._membership
        nodes = {*membership.epochs.get_members(frame)} - {membership.node}
        return any(membership.has_sent_since(node, capture_ns) for node in nodes)

    def was_paused(self, frame: int) -> bool:
        """Return whether this replica, or a peer that has promised since, was paused at frame."""
        return self._overloads.has_pause(frame, frame + 1)

    def has_busy_peer(self, frame: int, nodes: tuple[int, ...]) -> bool:
        """Return whether one of nodes needs cheaper plans at frame, after its warm-up."""
        return any(
            summary.health.is_busy and summary.health.warm_frame <= frame
            for node, summary in self._membership.get_current_summaries().items()
            if node in nodes and node != self._membership.slow_node
        )
