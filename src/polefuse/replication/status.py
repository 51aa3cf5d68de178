"""Describes a replica's state to operators."""

from collections.abc import Set
from datetime import UTC, datetime

from polefuse.constants import FRAMES_PER_SECOND, SECOND_NS
from polefuse.replication.clock.group_clock import MAX_STEP_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.ownership import Ownership
from polefuse.replication.history.sources import HistorySources
from polefuse.replication.interface import PeerStatus, ReplicaStatus
from polefuse.replication.limits import LIVE_FRAMES
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.membership.reconfiguration import is_retired
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.limits import MAX_FRAME


class StatusBuilder:
    """Reads the state of the other roles, and changes none."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        fence: Fence,
        learner: Learner,
        ownership: Ownership,
        sources: HistorySources,
        losses: DiskLosses,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._fence = fence
        self._learner = learner
        self._ownership = ownership
        self._sources = sources
        self._losses = losses

    def build_status(
        self, is_loaded: bool, is_ready: bool, foreign_nodes: Set[int]
    ) -> ReplicaStatus:
        """Return the current status. foreign_nodes last sent a message of another history."""
        epoch = self._membership.epochs.get_epoch(self._timeline.get_current_frame())
        revision = epoch.configuration.revision if epoch else 0
        first_frames = [item.first_frame for item in self._membership.epochs.items[:1]]
        members = epoch.configuration.members if epoch else ()
        write_error = self._learner.write_error
        wait_reason = self._describe_missing_vote(members, write_error)
        is_ready &= self._losses.is_confirmed  # Otherwise it answers no reads.
        unready_reason = self._describe_clock_fault() or (
            wait_reason if is_ready else self._describe_wait(foreign_nodes)
        )
        if not is_loaded:
            cause = f": {write_error}" if write_error else ""
            unready_reason = f"it has not yet read its data directory{cause}"
        return ReplicaStatus(
            is_ready=unready_reason is None and self._membership.node in members,
            unready_reason=unready_reason,
            is_retired=is_retired(self._membership, self._learner),
            owner_node=self._ownership.owner_node,
            members=members,
            revision=revision,
            is_reconfiguring=revision < self._membership.target.revision,
            newest_decided_frame=self._learner.newest_frame
            if self._learner.newest_frame >= 0
            else None,
            first_retained_frame=max([self._learner.expiry_frame, *first_frames]),
            missing_frame_count=self._learner.find_missing_frames().count_frames(),
            clock_offset_ns=self._timeline.now.wall_ns
            - self._timeline.now.monotonic_ns
            - self._timeline.clock.offset_ns,
            peers=tuple(map(self._build_peer_status, self._membership.list_contacts())),
            disk_error=write_error or self._sources.read_error,
            takeover_count=self._ownership.takeover_count,
            corrupt_record_count=self._sources.corrupt_record_count,
            history_id=f"{self._membership.epochs.history_id:016x}"
            if self._membership.epochs.items
            else None,
            is_confirmed=bool(first_frames) and self._losses.is_confirmed,
            current_frame=self._timeline.get_current_frame(),
            uncertain_frame_count=self._losses.count_uncertain_frames(
                self._learner.find_undecided_frames()
            ),
        )

    def _build_peer_status(self, node: int) -> PeerStatus:
        is_reachable, round_trip_ns = self._membership.is_reachable(node), None
        if is_reachable and self._membership.peers[node].is_fresh:
            round_trip_ns = self._membership.peers[node].round_trip_ns
        offset_ns = self._timeline.clock.get_peer_offset_ns(node)
        return PeerStatus(node, is_reachable, offset_ns, round_trip_ns)

    def _describe_missing_vote(
        self, members: tuple[int, ...], write_error: str | None
    ) -> str | None:
        """Return why a replica that learns live frames does not vote; None if it need not."""
        if write_error:
            return f"it cannot write to its disk: {write_error}"
        node = self._membership.node
        if node in self._membership.target.members and node not in members:
            return f"it has no vote until the members, nodes {list(members)}, have all admitted it"
        return None

    def _describe_clock_fault(self) -> str | None:
        if self._timeline.clock.is_disputed:
            return (
                "its clock and that of the only reachable replica are over 1 s apart; correct the "
                "wrong one, or start the third node"
            )
        if step_ns := self._timeline.clock.compute_refused_step_ns(self._timeline.now):
            remedy = "correct them; if they are right, the service follows them shortly"
            if abs(step_ns) > MAX_STEP_NS:
                remedy = "correct them; if they are right, stop all nodes, then start them again"
            if step_ns < -MAX_STEP_NS:
                remedy += f", which stops the results for {-step_ns / SECOND_NS:.0f} s"
            return (
                f"most clocks are {step_ns / SECOND_NS:+.1f} s from the time by which frames are "
                f"served: {remedy}"
            )
        lead_frame_count = self._fence.highest_frame - self._timeline.get_current_frame()
        if self._timeline.clock.is_synchronized and lead_frame_count >= LIVE_FRAMES:
            newest_time = datetime.fromtimestamp(
                self._fence.highest_frame // FRAMES_PER_SECOND, UTC
            )
            return (
                f"the clocks are behind the newest saved frame, of {newest_time:%Y-%m-%d %H:%M:%S} "
                "UTC; results resume when they pass it"
            )
        return None

    def _describe_wait(self, foreign_nodes: Set[int]) -> str:
        members = self._membership.epochs.get_members(MAX_FRAME) or self._membership.target.members
        silent_nodes = [node for node in members if not self._membership.is_reachable(node)]
        if not self._membership.epochs.items and self._membership.had_history:
            return (
                "the data directory is empty, although this machine has served the sector; waiting "
                f"for its volume, a replica with data (unreachable: {silent_nodes}), or `polefuse "
                "site restore`"
            )
        if not self._membership.epochs.items:
            return (
                f"the data directory is empty; waiting for a replica with data (unreachable: "
                f"{silent_nodes}) or, if the sector is new, for `polefuse site bootstrap`"
            )
        if foreign_nodes:
            return (
                f"nodes {sorted(foreign_nodes)} hold another history than this node's, "
                f"{self._membership.epochs.history_id:016x}; give each node its right data "
                "directory"
            )
        if self._losses.has_future_confirmation:
            return (
                "a data directory was replaced while the saved frames were ahead of these clocks; "
                "correct the clocks or, if they are right, run `polefuse site restore`"
            )
        summaries = self._membership.get_current_summaries().values()
        has_confirmed_peer = any(item.losses.is_confirmed for item in summaries)
        awaited_nodes = sorted({*silent_nodes} - {*self._membership.destroyed_nodes})
        if has_confirmed_peer and awaited_nodes and not self._losses.is_confirmed:
            return (
                f"the data directory is a copy or was empty; start nodes {awaited_nodes}, leave "
                "them out with `polefuse site restore --without`, or replace them with `polefuse "
                "site replace-node --destroyed`"
            )
        if not self._losses.is_confirmed:
            return (
                "the data directory is a copy or was empty; waiting for a replica with its "
                f"original one (unreachable: {silent_nodes}), or for `polefuse site restore`"
            )
        return (
            f"nodes {silent_nodes} are unreachable"
            if silent_nodes
            else "no current frame is decided"
        )
