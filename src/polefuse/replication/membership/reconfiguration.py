"""Moves the group to its target configuration: bootstrap, epoch changes and retirement."""

import itertools

from polefuse.constants import FRAME_PERIOD_NS, REPLICA_COUNT
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.decision_stream import DecisionStream
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.interface import Permit
from polefuse.replication.limits import (
    CLOCK_ERROR_BOUND_NS,
    EPOCH_LEAD_FRAMES,
    MAX_SEAL_LEAD_FRAMES,
    SEAL_RETRY_FRAMES,
)
from polefuse.replication.membership.epoch_log import EpochLog
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Epochs, Seal, Sealed
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import NO_FRAME, NO_HISTORY, Epoch


class Reconfigurer:
    """A proposal carries a change of members only if all members sealed its frame.

    Even after one disk is lost, every quorum of the old members then includes one that knows the
    new epoch or votes in it only jointly. So later frames may be decided before all earlier ones.

    Any other epoch changes no quorum, and two seals suffice.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        learner: Learner,
        stream: DecisionStream,
        epoch_log: EpochLog,
        losses: DiskLosses,
        site_first_frame: int,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._learner = learner
        self._stream = stream
        self._epoch_log = epoch_log
        self._losses = losses
        self._permitted_history_id = NO_HISTORY
        self._site_first_frame = self._first_frame = site_first_frame
        self._sealing_frame = NO_FRAME
        self._sealing_target = self._membership.target
        self._required_seal_count = REPLICA_COUNT
        self._seal_expiry_frames: dict[int, int] = {}  # by each node that has sealed
        self._target_frame = NO_FRAME  # the newest decided frame when the target arrived
        self._seal_lead_frames = 0

    def observe_target(self) -> None:
        """Let the change to a new target start without the delays that earlier ones needed."""
        self._seal_lead_frames, self._target_frame = 0, self._learner.newest_frame

    @property
    def target_checksum(self) -> int:
        """Identifies the target, and the history that this replica holds or may start."""
        epochs = self._membership.epochs
        history_id = epochs.history_id if epochs.items else self._permitted_history_id
        return self._membership.configuration_checksum ^ history_id

    def apply_permit(self, permit: Permit) -> None:
        """Allow this run what permit states."""
        if self._membership.had_history and not (
            permit.accepts_loss or self._membership.epochs.items
        ):
            return  # The permit comes from an old copy of the site directory.
        if permit.history_id is not None:
            self._permitted_history_id = permit.history_id
            self._first_frame = max(self._site_first_frame, permit.first_frame)
        if permit.accepts_loss:
            self._accept_losses(permit)
        elif permit.history_id is not None and not self._learner.known.bounds:
            self._losses.confirm_new_disk()

    def _accept_losses(self, permit: Permit) -> None:
        losses, learner = self._losses, self._learner
        if permit.absent_nodes and not self._confirms_clock(permit):
            return  # The absent member may have served frames that are ahead of this clock.
        is_pending = self._membership.epochs.find_pending_restore(learner.known) is not None
        if self._stream.next_frame == NO_FRAME or is_pending:
            self._epoch_log.record_restore(self._membership.target)
        if permit.current_frame is not None and losses.discard_future_confirmations(
            permit, self._fence.highest_frame
        ):
            self._fence.reset_frame(max(learner.damaged.bounds, default=0) - 1)
        losses.accept_losses(permit)

    def _confirms_clock(self, permit: Permit) -> bool:
        """Return whether the group clock agrees with the administrator's."""
        if permit.current_frame is None or not self._timeline.clock.is_synchronized:
            return False
        error_frames = abs(permit.current_frame - self._timeline.get_current_frame())
        return error_frames * FRAME_PERIOD_NS <= CLOCK_ERROR_BOUND_NS

    def _learn_epochs(self, epochs: list[Epoch]) -> None:
        was_empty = not self._membership.epochs.items
        self._epoch_log.learn_epochs(epochs)
        is_permitted = epochs and epochs[0].history_id == self._permitted_history_id
        if was_empty and is_permitted and not self._losses.has_accepted_losses:
            self._fence.witness_all_frames()

    def bootstrap_sector(self) -> None:
        """Bootstrap it if all three members are empty: two may be a lost disk and a new node."""
        # Empty disks do not prove that the sector has no history.
        if self._permitted_history_id == NO_HISTORY:
            return
        agreeing_nodes = {self._membership.node} | {
            node
            for node, summary in self._membership.get_current_summaries().items()
            if summary.target_checksum == self.target_checksum
            and self._membership.peers[node].is_fresh
        }
        is_started = any(peer.summary.epoch_checksum for peer in self._membership.peers.values())
        if not is_started and agreeing_nodes.issuperset(self._membership.target.members):
            epoch = Epoch(self._first_frame, self._membership.target, self._permitted_history_id)
            self._learn_epochs([epoch])

    def is_first_epoch_pinned(self) -> bool:
        """Return whether its epoch may have decided a frame."""
        return self._fence.highest_frame != NO_FRAME or self._fence.frame != MAX_FRAME

    def send_epochs(self, node: int) -> None:
        """Send the known epochs to node, which reported other ones."""
        has_decision = bool(self._learner.known.bounds)
        message = Epochs(self._membership.epochs.items, self.is_first_epoch_pinned(), has_decision)
        self._outbox.send_message((node,), message)

    def receive_epochs(self, node: int, message: Epochs) -> None:
        """Learn node's epochs. Two bootstraps exist if the site file changed during the first."""
        own, other = self._membership.epochs.items, message.epochs
        if own and other and own[0].configuration.revision != other[0].configuration.revision:
            if not self._yields_first_epoch(node, message):
                return
            self._epoch_log.discard_epochs()
        self._learn_epochs(other)

    def _yields_first_epoch(self, node: int, message: Epochs) -> bool:
        if self._learner.known.bounds:
            return False
        own, other = self._membership.epochs.items[0].configuration, message.epochs[0].configuration
        # A member that is pinned elsewhere will never cast the vote that a first decision needs.
        is_preferred = other.revision > own.revision or (message.is_pinned and node in own.members)
        return message.has_decision or (is_preferred and not self.is_first_epoch_pinned())

    def request_seal(self, frame: int) -> None:
        """Seal frame, which this replica owns, or a later one, once enough members are ready."""
        if (
            not self._membership.is_change_pending
            or frame < self._sealing_frame + SEAL_RETRY_FRAMES
        ):
            return
        sealing_frame = frame + self._seal_lead_frames
        if sealing_frame <= self._membership.epochs.items[-1].first_frame:
            return  # The members would refuse it, which would delay the next attempt.
        members = self._membership.epochs.get_members(sealing_frame)
        voters = set(members) - set(self._membership.target.destroyed_nodes)
        ready_nodes = {self._membership.node} | {
            node
            for node, summary in self._membership.get_current_summaries().items()
            if summary.target_checksum == self.target_checksum
            and summary.fence_frame < frame
            and summary.losses.is_confirmed
        }
        epochs, target = self._membership.epochs, self._membership.target
        optional_count = REPLICA_COUNT // 2 if voters == {*target.members} else 0
        # A running member gets the time to load the target's keys and bundles.
        has_waited = frame >= self._target_frame + SEAL_RETRY_FRAMES
        if len({*voters, *target.members} - ready_nodes) <= (optional_count if has_waited else 0):
            self._sealing_frame, self._sealing_target = sealing_frame, target
            self._required_seal_count, self._seal_expiry_frames = len(voters) - optional_count, {}
            seal = Seal(len(epochs.items), sealing_frame, target.members, epochs.checksum)
            self._outbox.send_message(sorted(voters), seal)

    def receive_sealed(self, node: int, message: Sealed) -> None:
        """Count a seal. If it is late, the next attempt leaves that much more time.

        Otherwise a member with a slow disk would block every change, including its own removal.
        """
        if (message.frame, message.members) == (self._sealing_frame, self._sealing_target.members):
            self._seal_expiry_frames[node] = message.expiry_frame
        # A frame may be proposed as soon as its predecessor is decided.
        late_frame_count = max(self._learner.newest_frame + 2 - message.frame, 0)
        self._seal_lead_frames = min(
            self._seal_lead_frames + late_frame_count, MAX_SEAL_LEAD_FRAMES
        )

    def get_next_epoch(self, frame: int) -> Epoch | None:
        """Return the epoch that the proposal for frame may carry."""
        target, expiry_frames = self._sealing_target, self._seal_expiry_frames
        if frame != self._sealing_frame or len(expiry_frames) < self._required_seal_count:
            return None
        expiry_frame = min(expiry_frames.get(node, 0) for node in target.members)
        return Epoch(frame + EPOCH_LEAD_FRAMES, target, expiry_frame=expiry_frame)


def is_retired(membership: Membership, learner: Learner) -> bool:
    """Return whether this replica is removed and every member has stored its outcomes.

    Later epochs that keep the members do not matter, since they may follow without an end.
    """
    members, epochs = membership.epochs.get_members(MAX_FRAME), membership.epochs.items
    # A pending revision may follow an epoch that has this replica as a member.
    if membership.is_change_pending or membership.node in (*members, *membership.target.members):
        return False
    *_, first_with_members = itertools.takewhile(
        lambda epoch: set(epoch.configuration.members) == set(members), reversed(epochs)
    )
    start, stop = epochs[0].first_frame, first_with_members.first_frame + 1
    summaries = membership.get_current_summaries()
    outcomes = learner.stored.subtract(learner.lost)
    outcomes.remove_range(0, learner.expiry_frame)
    return all(
        node in summaries
        and FrameSet(summaries[node].manifest_bounds).covers(start, stop)
        # A restore may have declared frames lost while this replica was unreachable.
        and outcomes.subtract(FrameSet(summaries[node].lost_bounds)).bounds == outcomes.bounds
        for node in members
    )
