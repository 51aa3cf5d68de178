"""Tracks the disks that are known to have lost votes, and the frames that must not be redecided."""

import itertools
from collections.abc import Mapping, Set
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS, PLAN_LEAD_FRAMES, SECOND_NS
from polefuse.replication.clock.group_clock import MAX_STEP_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.interface import Permit
from polefuse.replication.limits import CLOCK_ERROR_BOUND_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Summary
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import (
    MAX_CONFIRMATION_COUNT,
    NO_LOSSES,
    LossRecord,
    keep_newest_confirmations,
)

# A frame this far ahead of the clock is beyond any step that a group follows.
_FUTURE_MARGIN_FRAMES: Final = 2 * MAX_STEP_NS // FRAME_PERIOD_NS
# A permit covers the losses that the administrator knew of, and no later damage.
_PERMIT_LIFETIME_NS: Final = 30 * SECOND_NS


class DiskLosses:
    """Stops the group where the assumption of one lost disk at a time is known to be false.

    Two members can decide a frame without the third. If both may have lost their votes on it, the
    frame is uncertain: it may have been delivered, and no round could find its value. It stays
    undecided until one of the disks returns or an administrator accepts the loss.

    An empty disk or a copy may have lost votes on any frame. The other members or an administrator
    confirm it, which ends the loss at the replica's start. All replicas keep the confirmations, so
    a disk in whose place another one ran for a while finds that out, and from which frame.

    A parameter voted holds the records in the votes of a round, which replace those of heartbeats.
    """

    def __init__(
        self, timeline: Timeline, membership: Membership, writer: VoteWriter, damaged: FrameSet
    ) -> None:
        self.record = NO_LOSSES
        self._damaged = damaged
        self._timeline = timeline
        self._membership = membership
        self._writer = writer
        self._start_ns = timeline.now.monotonic_ns
        self._accepted_stop = self._permit_expiry_ns = 0
        self._permit = Permit()  # the latest that accepts losses
        self._discarded_confirmations: set[tuple[int, int]] = set()
        self._announced_stop: int | None = None  # of this run's own confirmation

    @property
    def reported_record(self) -> LossRecord:
        """The record for votes and heartbeats. A damaged frame's vote is lost with its outcome."""
        if not self._damaged.bounds:
            return self.record
        lost = FrameSet(self.record.lost_bounds)
        for start, stop in self._damaged.list_ranges():
            lost.add_range(start, stop)
        return LossRecord(lost.bounds, self.record.confirmations)

    @property
    def is_confirmed(self) -> bool:
        return self.record.is_confirmed

    @property
    def has_permit(self) -> bool:
        """Whether an administrator has just accepted the losses."""
        return self._timeline.now.monotonic_ns < self._permit_expiry_ns

    @property
    def has_accepted_losses(self) -> bool:
        """Whether this run has had the permit of a restore."""
        return self._permit.accepts_loss

    @property
    def may_abandon_frames(self) -> bool:
        """Whether a permit applies, and every retiring replica has reported what it holds."""
        return self.has_permit and self._list_reporting_nodes().issuperset(
            self._permit.retiring_nodes
        )

    @property
    def absent_nodes(self) -> set[int]:
        """The unreachable members whose disks a permit gives up. They count as empty disks."""
        nodes = self._permit.absent_nodes if self._permit.absent_nodes and self.has_permit else ()
        return {node for node in nodes if not self._membership.is_reachable(node)}

    @property
    def is_durable(self) -> bool:
        return self.record == self._writer.durable_losses

    @property
    def has_future_confirmation(self) -> bool:
        limit = self._timeline.get_current_frame() + _FUTURE_MARGIN_FRAMES
        return any(stop > limit for stop, _ in self.record.confirmations)

    def declare_all_votes_lost(self) -> None:
        """Note that the loaded disk is empty or a copy. A checkpoint must follow."""
        self.record = LossRecord([0, MAX_FRAME], self.record.confirmations)

    def merge_confirmations(self, peer_record: LossRecord) -> None:
        """Adopt the confirmations that a peer of the same history knows."""
        confirmations = peer_record.confirmations
        if confirmations != self.record.confirmations and self.add_confirmations(confirmations):
            self._save_record(self.record)

    def add_confirmations(self, confirmations: list[tuple[int, int]]) -> bool:
        """Add confirmations to record without saving it, and return whether any was new."""
        known = self.record.confirmations
        merged = keep_newest_confirmations(
            [*{*known, *confirmations} - self._discarded_confirmations]
        )
        if not (missed := [item for item in merged if item not in known]):
            return False
        lost = FrameSet(self.record.lost_bounds)
        if frames := [frame for frame, node in missed if node == self._membership.node]:
            # Before that frame the replacement was fenced, so both other members share its votes.
            lost.add_range(frames[0] if len(missed) < MAX_CONFIRMATION_COUNT else 0, MAX_FRAME)
        self.record = LossRecord(lost.bounds, merged)
        return True

    def confirm_disk(self, confirmer: int | None) -> None:
        """Limit this disk's loss to the frames on which an earlier run could have voted.

        confirmer is the node of a confirmed member, or None for an administrator. The members must
        hold the confirmation first, since they will have to tell a returning disk about this one.
        """
        node, epochs = self._membership.node, self._membership.epochs
        if self.is_confirmed or not (epochs.items and self._timeline.clock.is_synchronized):
            return
        summaries = [] if confirmer is None else self._list_confirming_summaries(confirmer)
        if summaries is None:
            return
        stop = self.record.find_confirmed_frame(node)
        if stop != self._announced_stop:
            stop = max(
                self._compute_vote_stop(self._start_ns),
                stop + 1,
                # The clock of a group that has restarted may be behind the frames that it served.
                *(item.highest_frame + 1 for item in summaries if len(summaries) > 1),
            )
            self._announced_stop = stop
            confirmations = keep_newest_confirmations([*self.record.confirmations, (stop, node)])
            self._save_record(LossRecord(self.record.lost_bounds, confirmations))
        if all(
            item.are_losses_durable and item.losses.find_confirmed_frame(node) == stop
            for item in summaries
        ):
            lost = FrameSet(self.record.lost_bounds)
            lost.remove_range(stop, MAX_FRAME)
            self._save_record(LossRecord(lost.bounds, self.record.confirmations))

    def clear_repaired_losses(self) -> None:
        """End this disk's loss once it has stored those frames, and all members know of it."""
        record, membership = self.record, self._membership
        if not record.lost_bounds:
            return
        stored = FrameSet(self._writer.durable_manifest.stored_bounds)
        stored.add_range(0, membership.epochs.items[0].first_frame)
        stop = record.find_confirmed_frame(membership.node)
        informed_nodes = {membership.node} | {
            node
            for node, item in membership.get_current_summaries().items()
            if item.are_losses_durable
            and item.losses.is_confirmed
            and item.losses.find_confirmed_frame(membership.node) == stop
        }
        is_known = informed_nodes.issuperset(membership.epochs.get_members(MAX_FRAME))
        if is_known and not FrameSet(record.lost_bounds).subtract(stored).bounds:
            self._save_record(LossRecord([], record.confirmations))

    def confirm_new_disk(self) -> None:
        """Record that this disk has lost nothing, because its sector has never run."""
        if not self.is_confirmed:
            self._save_record(LossRecord([], self.record.confirmations))

    def discard_future_confirmations(self, permit: Permit, highest_frame: int) -> bool:
        """Drop the confirmations that a run with clocks far ahead has left, and return whether any.

        They would fence the sector until that time. They count as future only if the group's clock
        and the administrator's agree on that, and no member has a vote or a result of the future.
        """
        membership = self._membership
        limit = (
            max(self._timeline.get_current_frame(), permit.current_frame or 0)
            + _FUTURE_MARGIN_FRAMES
        )
        future = {item for item in self.record.confirmations if item[0] > limit}
        summaries = membership.get_current_summaries()
        peers = {*membership.epochs.get_members(MAX_FRAME)} - {membership.node}
        if not (
            future
            and self._timeline.clock.is_synchronized
            and summaries.keys()
            >= peers - {*membership.target.destroyed_nodes, *permit.absent_nodes}
            and max([highest_frame, *(item.highest_frame for item in summaries.values())]) < limit
        ):
            return False
        self._discarded_confirmations |= future
        lost = FrameSet(self.record.lost_bounds)
        if lost.overlaps(limit, MAX_FRAME):
            lost.add_range(limit, MAX_FRAME)  # The disk needs a new confirmation.
            self._announced_stop = None
        confirmations = [item for item in self.record.confirmations if item not in future]
        self._save_record(LossRecord(lost.bounds, confirmations))
        return True

    def accept_losses(self, permit: Permit) -> None:
        """Let this run decide the frames that are uncertain now, as lost."""
        self.confirm_disk(confirmer=None)
        self._permit = permit
        self._permit_expiry_ns = self._timeline.now.monotonic_ns + _PERMIT_LIFETIME_NS
        stops = [stop for stop, _ in self.record.confirmations]
        self._accepted_stop = max(
            [self._compute_vote_stop(self._timeline.now.monotonic_ns), *stops]
        )

    def is_uncertain(self, frame: int, voted: Mapping[int, LossRecord] = {}) -> bool:
        """Return whether two voters of frame may have lost their votes on it."""
        members = self._membership.epochs.get_members(frame)
        intact_count = 0
        for node in members:
            intact_count += not self._may_have_lost(node, frame, voted)
            if intact_count == len(members) - 1:
                return False
        return bool(members)

    def count_lost_disks(self, nodes: Set[int], frame: int) -> int:
        """Return how many of nodes may vote with a disk that has lost frame."""
        nodes = nodes - {*self._membership.destroyed_nodes}
        return sum(self._may_have_lost(node, frame, {}) for node in nodes)

    def may_decide(
        self, start: int, stop: int, voted: Mapping[int, LossRecord] = {}, may_restore: bool = True
    ) -> bool:
        """Return whether one round may decide [start, stop), which lies within one epoch."""
        is_uncertain = self.is_uncertain(start, voted)
        for edge in self.list_edges(voted) if stop > start + 1 else ():
            if start < edge < stop and self.is_uncertain(edge, voted) != is_uncertain:
                return False
        if not is_uncertain:
            return True
        return may_restore and self.has_permit and stop <= self._accepted_stop

    def count_uncertain_frames(self, frames: FrameSet) -> int:
        """Return how many of frames are uncertain or abandoned."""
        counted = FrameSet()
        for start, stop in self.list_uncertain_ranges(frames) + self.list_abandoned_ranges(frames):
            counted.add_range(start, stop)
        return counted.count_frames()

    def list_uncertain_ranges(self, frames: FrameSet) -> list[tuple[int, int]]:
        """Return the start and the stop of each range of frames that is uncertain."""
        first_frames = [epoch.first_frame for epoch in self._membership.epochs.items]
        ranges = itertools.pairwise(sorted({*frames.bounds, *first_frames, *self.list_edges()}))
        return [item for item in ranges if item[0] in frames and self.is_uncertain(item[0])]

    def list_abandoned_ranges(self, frames: FrameSet) -> list[tuple[int, int]]:
        """Return the ranges of frames for which no round can run, since a voter has left.

        frames must be unknown to all reachable peers. A former member stops retiring only once its
        successors have stored them, so unless it is still retiring, they have been lost since.
        """
        membership, ranges = self._membership, []
        if not frames.bounds or membership.is_change_pending:
            return []
        nodes = self._list_reporting_nodes() | self.absent_nodes
        if not nodes.issuperset(membership.epochs.get_members(MAX_FRAME)):
            return []
        for epoch, successor in itertools.pairwise(membership.epochs.items):
            voters = {*epoch.configuration.members} - {*membership.target.destroyed_nodes}
            if not all(map(membership.is_reachable, voters)):
                others = frames.subtract(FrameSet((epoch.first_frame, successor.first_frame)))
                ranges += frames.subtract(others).list_ranges()
        return ranges

    def list_edges(self, voted: Mapping[int, LossRecord] = {}) -> list[int]:
        """Return the frames at which is_uncertain or may_decide can change within an epoch."""
        records = [
            self.reported_record,
            *(peer.summary.losses for peer in self._membership.peers.values()),
        ]
        edges = [edge for record in (*records, *voted.values()) for edge in record.lost_bounds]
        return [self._accepted_stop, *edges, *(stop for stop, _ in self.record.confirmations)]

    def _list_reporting_nodes(self) -> set[int]:
        """Return this node and the peers that have a fresh summary with the same epochs."""
        membership = self._membership
        summaries = membership.get_current_summaries()
        return {membership.node, *(node for node in summaries if membership.peers[node].is_fresh)}

    @property
    def _has_vote(self) -> bool:
        return self._membership.node in self._membership.epochs.get_members(MAX_FRAME)

    def _list_confirming_summaries(self, confirmer: int) -> list[Summary] | None:
        """Return the summaries of the members that must hold a confirmation, once all are fresh.

        A member needs all others, since its earlier disk may still be serving with one of them. So
        does any other node if the confirmer's own loss has not ended, because it may leave with
        this disk, or if the clock is not confirmed, which then cannot bound the loss.
        """
        membership, nodes = self._membership, {confirmer}
        peers, summary = membership.peers, membership.peers[confirmer].summary
        has_time = summary.held_back_ns is not None or self._timeline.clock.is_confirmed
        lost_frame = summary.losses.find_confirmed_frame(confirmer) - 1
        if self._has_vote or lost_frame in FrameSet(summary.losses.lost_bounds) or not has_time:
            nodes.update(membership.epochs.get_members(MAX_FRAME))
            nodes.difference_update((membership.node, *membership.target.destroyed_nodes))
        is_complete = all(node in peers and peers[node].is_fresh for node in nodes)
        return [peers[node].summary for node in nodes] if is_complete else None

    def _may_have_lost(self, node: int, frame: int, voted: Mapping[int, LossRecord]) -> bool:
        membership, record = self._membership, self.record
        if node in membership.destroyed_nodes:
            return not self._is_earlier_destruction(node, frame)
        if node == membership.node and frame in self._damaged:
            return True
        if node in self._permit.absent_nodes and node in self.absent_nodes:
            return True
        if node != membership.node:
            confirmed_frame = record.find_confirmed_frame(node) if record.confirmations else 0
            if node not in voted and node not in membership.peers:
                return frame < confirmed_frame
            record = voted.get(node) or membership.peers[node].summary.losses
            if confirmed_frame and record.find_confirmed_frame(node) < confirmed_frame:
                return True  # It does not know yet that another disk ran in its place.
        return bool(record.lost_bounds) and frame in FrameSet(record.lost_bounds)

    def _is_earlier_destruction(self, node: int, frame: int) -> bool:
        """Return whether node was destroyed before frame, and another of its voters after node.

        The other one then counts as the lost disk, and the last member took part in any decision.
        """
        times_ns = self._membership.destruction_times_ns
        members = self._membership.epochs.get_members(frame)
        return (
            node in [item for item in times_ns if item in members][:-1]
            and (self._timeline.clock.is_confirmed or self.has_permit)
            and frame >= self._compute_vote_stop(times_ns[node])
        )

    def _compute_vote_stop(self, monotonic_ns: int) -> int:
        """Return the first frame on which no replica can have voted by monotonic_ns."""
        unix_ns = monotonic_ns + self._timeline.clock.offset_ns + CLOCK_ERROR_BOUND_NS
        return self._timeline.get_frame_at(unix_ns) + PLAN_LEAD_FRAMES + 1

    def _save_record(self, record: LossRecord) -> None:
        self.record = record
        self._writer.write_record(record)
