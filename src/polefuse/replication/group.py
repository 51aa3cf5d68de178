"""One replica's view of its group: time, epochs and peers, and the outbox."""

from collections import deque
from collections.abc import Iterable

import msgspec

from polefuse.constants import FRAME_PERIOD_NS, REPLICA_COUNT
from polefuse.replication.epochs import EpochList
from polefuse.replication.group_clock import GroupClock
from polefuse.replication.interface import Effects, Instant, PeerMessage
from polefuse.replication.limits import (
    CONGESTION_HOLD_NS,
    LIVE_FRAMES,
    MAX_FRAME,
    NEVER_NS,
    PEER_TIMEOUT_NS,
    STANDBY_JOIN_DELAY_NS,
)
from polefuse.replication.messages import Message, Summary, encode_message
from polefuse.replication.values import NO_FRAME, Configuration, Epoch, Owner
from polefuse.replication.voters import Voters, find_voters
from polefuse.replication.worker_load import WorkerLoad


class Peer(msgspec.Struct, frozen=True, gc=False):
    """A peer's latest heartbeat and its arrival time on the local monotonic clock."""

    summary: Summary
    received_ns: int
    is_fresh: bool  # produced after this incarnation started
    round_trip_ns: int  # including both nodes' queues; NEVER_NS unless is_fresh


class Group:
    """The state that all roles of a replica share. now is the time of the current input."""

    def __init__(
        self,
        identity: Owner,
        phase_ns: int,
        target: Configuration,
        now: Instant,
        worker_load: WorkerLoad | None = None,
    ) -> None:
        self.identity = identity
        self.node = identity.node
        self.target = target
        self.now = now
        self.worker_load = worker_load or WorkerLoad()
        self.last_message_ns: dict[int, int] = {}  # by node
        self.foreign_nodes: set[int] = set()  # whose latest message was of another history
        self.clock = GroupClock(now)
        self.epochs = EpochList()
        self.peers: dict[int, Peer] = {}
        self.highest_frame = NO_FRAME  # that this replica proposed, voted on or learned
        self.effects = Effects()
        self.local_messages: deque[Message] = deque()
        self.phase_ns = phase_ns
        self._congestion_end_ns = now.monotonic_ns
        self._joined_ns = -NEVER_NS

    @property
    def is_change_pending(self) -> bool:
        """Whether no decided epoch has the target's revision yet."""
        epochs = self.epochs.items
        return not epochs or epochs[-1].configuration.revision < self.target.revision

    @property
    def is_congested(self) -> bool:
        """Whether decisions are late for lack of CPU time, which redundant rounds would worsen."""
        return self.now.monotonic_ns < self._congestion_end_ns

    def report_congestion(self) -> None:
        """Set is_congested for CONGESTION_HOLD_NS."""
        self._congestion_end_ns = self.now.monotonic_ns + CONGESTION_HOLD_NS

    def send_message(self, nodes: Iterable[int], message: Message, is_bulk: bool = False) -> None:
        """Send message to nodes, which may include this replica."""
        payload = b""
        for node in nodes:
            if node == self.node:
                self.local_messages.append(message)
            else:
                payload = payload or encode_message(message, self.epochs.history_id)
                self.effects.messages.append(PeerMessage(node, payload, is_bulk))

    def list_contacts(self) -> list[int]:
        """Return the other members of the newest epoch and of the target, and reachable peers."""
        members = set(self.epochs.get_members(MAX_FRAME))
        if self.node not in members:
            # Former members need each other for the undecided frames of their epochs.
            for epoch in self.epochs.items:
                if self.node in epoch.configuration.members:
                    members.update(epoch.configuration.members)
        return sorted({*members, *self.target.members, *self.list_reachable_peers()} - {self.node})

    def get_frame_at(self, unix_ns: int) -> int:
        """Return the newest frame captured at or before unix_ns."""
        return (unix_ns - self.phase_ns) // FRAME_PERIOD_NS

    def get_current_frame(self) -> int:
        """Return the newest captured frame by the group clock."""
        return self.get_frame_at(self.now.monotonic_ns + self.clock.offset_ns)

    def get_first_live_frame(self) -> int:
        """Return the oldest frame that is still taken over and streamed individually."""
        unix_ns = self.now.monotonic_ns + self.clock.offset_ns
        return (unix_ns - self.phase_ns) // FRAME_PERIOD_NS - (LIVE_FRAMES - 1)

    def get_capture_ns(self, frame: int) -> int:
        """Return the capture time of frame on the monotonic clock."""
        return frame * FRAME_PERIOD_NS + self.phase_ns - self.clock.offset_ns

    def record_join(self) -> None:
        """Note that this replica, which started with an empty disk, has learned an epoch."""
        is_standby = self.node != self.target.members[0]
        self._joined_ns = self.now.monotonic_ns + is_standby * STANDBY_JOIN_DELAY_NS

    def predates_replica(self, frame: int) -> bool:
        """Return whether frame was captured before this replica joined the sector."""
        return self.get_capture_ns(frame) < self._joined_ns

    def get_age_ns(self, frame: int) -> int:
        """Return the time since the capture of frame."""
        return self.now.monotonic_ns - self.get_capture_ns(frame)

    def is_reachable(self, node: int) -> bool:
        """Return whether node is this replica or sent a heartbeat within PEER_TIMEOUT_NS."""
        peer = self.peers.get(node)
        if peer is None:
            return node == self.node
        return self.now.monotonic_ns - peer.received_ns < PEER_TIMEOUT_NS

    def list_reachable_peers(self) -> list[int]:
        """Return the reachable peers, including joining and removed ones."""
        oldest_ns = self.now.monotonic_ns - PEER_TIMEOUT_NS
        return [node for node, peer in self.peers.items() if peer.received_ns > oldest_ns]

    def get_current_summaries(self) -> dict[int, Summary]:
        """Return the summaries of the reachable peers that know the same epochs."""
        oldest_ns = self.now.monotonic_ns - PEER_TIMEOUT_NS
        return {
            node: peer.summary
            for node, peer in self.peers.items()
            if peer.received_ns > oldest_ns and peer.summary.epoch_checksum == self.epochs.checksum
        }

    def is_conclusive(self, node: int, summary: Summary) -> bool:
        """Safeguard "conclusive report": node rules out an epoch that this replica lost."""
        return (
            node in self.epochs.get_members(MAX_FRAME)
            and summary.epoch_checksum == self.epochs.checksum
            and summary.sealed_frame is None
        )

    def confirms_epochs(self, node: int) -> bool:
        """Return whether the latest summary of the peer node is fresh and conclusive."""
        return self.peers[node].is_fresh and self.is_conclusive(node, self.peers[node].summary)

    def reaches_later_epochs(self, frame: int) -> bool:
        """Return whether two members of each epoch after that of frame have a fresh summary.

        Safeguard "later epochs report": the voters of frame may have retired and rejoined with
        empty disks. All members of a later epoch have then stored it, and one of any two still has.
        """
        summaries = self.get_current_summaries()
        nodes = {self.node, *(node for node in summaries if self.peers[node].is_fresh)}
        return all(
            len(nodes.intersection(epoch.configuration.members)) > REPLICA_COUNT // 2
            for epoch in self.epochs.items
            if epoch.first_frame > frame
        )

    def find_voters(self, epoch: Epoch, sealed_members: tuple[int, ...]) -> Voters:
        """Return the voters of epoch. sealed_members are those of this replica's own seal."""
        summaries = {
            node: summary
            for node, summary in self.get_current_summaries().items()
            if self.peers[node].is_fresh
        }
        for summary in summaries.values():
            sealed_members += summary.sealed_members
        voters = find_voters(epoch, self.epochs.items, self.target, sealed_members)
        # One survivor may have lost its disk, so only both together know every successor.
        return voters if {self.node, *summaries} >= {*voters.members} else Voters(voters.members)
