"""One replica's view of its group: the epochs, the target, and what its peers last reported."""

from collections.abc import Mapping
from typing import Final

import msgspec

from polefuse.constants import REPLICA_COUNT
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.voters import Voters, find_voters
from polefuse.replication.limits import NEVER_NS, PEER_TIMEOUT_NS, ROUND_TIMEOUT_NS
from polefuse.replication.membership.epochs import EpochList, compute_checksum
from polefuse.replication.messages import Heartbeat, Summary
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import Epoch, EpochSettings, Owner

_ROUND_TRIP_SAMPLE_COUNT: Final = 24
_RECENT_SAMPLE_COUNT: Final = 6


class Peer(msgspec.Struct, frozen=True, gc=False):
    """A peer's latest heartbeat and its arrival time on the local monotonic clock."""

    summary: Summary
    received_ns: int
    is_fresh: bool  # produced after this incarnation started
    round_trips_ns: tuple[int, ...]  # the newest ones, including both nodes' queues
    round_trip_ns: int  # of the network alone; NEVER_NS unless is_fresh
    alive_ns: int  # the incarnation of summary was running after this time
    replaced_ns: int  # when a heartbeat of another incarnation last arrived

    @property
    def queue_ns(self) -> int:
        """The time that the newest round trip spent in queues."""
        return self.round_trips_ns[-1] - self.round_trip_ns if self.is_fresh else 0


class Membership:
    """What the roles of a replica read. Only the EpochLog may change epochs."""

    def __init__(
        self, identity: Owner, target: EpochSettings, timeline: Timeline, epochs: EpochList
    ) -> None:
        self.identity = identity
        self.node = identity.node
        self.target = target
        self.configuration_checksum = 0  # of target
        self.epochs = epochs
        self.had_history = False  # The host record shows that this sector was started before.
        self.peers: Mapping[int, Peer] = {}
        self.slow_node: int | None = None  # lacks CPU time, and is avoided as if it had failed
        self.destruction_times_ns: dict[int, int] = {}  # by which each node had stopped for good
        self._message_times_ns: dict[int, int] = {}  # of each node's latest message
        self._timeline = timeline

    @property
    def is_change_pending(self) -> bool:
        """Whether no decided epoch has the target's revision yet."""
        epochs = self.epochs.items
        return not epochs or epochs[-1].configuration.revision < self.target.revision

    def get_outage_outcome(self, epoch: Epoch) -> bytes:
        """Return the outage outcome of epoch, or that of restored_target if it is later."""
        own, restored = epoch.configuration, self.epochs.restored_target
        later = restored if restored and restored.revision > own.revision else own
        return self.epochs.build_outage(later)

    @property
    def destroyed_nodes(self) -> tuple[int, ...]:
        """The nodes that the target or the newest epoch declares destroyed, with repetitions."""
        newest = self.epochs.items[-1].configuration if self.epochs.items else self.target
        return self.target.destroyed_nodes + newest.destroyed_nodes

    def has_sent_since(self, node: int, time_ns: int) -> bool:
        """Return whether a message from node has arrived after time_ns."""
        return self._message_times_ns.get(node, -NEVER_NS) > time_ns

    @property
    def is_target_shared(self) -> bool:
        """Whether a reachable peer has the same target, so that it is no outdated site file's."""
        checksum = self.configuration_checksum ^ self.epochs.history_id
        return any(
            item.target_checksum == checksum for item in self.get_current_summaries().values()
        )

    def is_vote_current(self, node: int, incarnation: int) -> bool:
        """Return whether a vote by that incarnation of node may count outside the voted round.

        A later incarnation may have lost the vote, and have taken its fence from a report that this
        replica made before it knew of the frame. So the voter must have outlived every other
        incarnation that this replica has heard. Like a round, its vote also times out.
        """
        if node == self.node:
            return incarnation == self.identity.incarnation
        peer, oldest_ns = self.peers.get(node), self._timeline.now.monotonic_ns - ROUND_TIMEOUT_NS
        return (
            peer is not None
            and peer.summary.incarnation == incarnation
            and peer.alive_ns > max(peer.replaced_ns, oldest_ns)
        )

    def list_contacts(self) -> list[int]:
        """Return the other members of the newest epoch and of the target, and reachable peers."""
        members = set(self.epochs.get_members(MAX_FRAME))
        if self.node not in members:
            # Former members need each other for the undecided frames of their epochs.
            for epoch in self.epochs.items:
                if self.node in epoch.configuration.members:
                    members.update(epoch.configuration.members)
        return sorted({*members, *self.target.members, *self.list_reachable_peers()} - {self.node})

    def is_reachable(self, node: int) -> bool:
        """Return whether node is this replica or sent a heartbeat within PEER_TIMEOUT_NS."""
        peer = self.peers.get(node)
        if peer is None:
            return node == self.node
        return self._timeline.now.monotonic_ns - peer.received_ns < PEER_TIMEOUT_NS

    def has_top_priority(self, frame: int) -> bool:
        """Return whether this replica is the first reachable member of frame."""
        return next(filter(self.is_reachable, self.epochs.get_members(frame)), None) == self.node

    def list_reachable_peers(self) -> list[int]:
        """Return the reachable peers, including joining and removed ones."""
        oldest_ns = self._timeline.now.monotonic_ns - PEER_TIMEOUT_NS
        return [node for node, peer in self.peers.items() if peer.received_ns > oldest_ns]

    def get_current_summaries(self) -> dict[int, Summary]:
        """Return the summaries of the reachable peers that know the same epochs."""
        oldest_ns = self._timeline.now.monotonic_ns - PEER_TIMEOUT_NS
        return {
            node: peer.summary
            for node, peer in self.peers.items()
            if peer.received_ns > oldest_ns and peer.summary.epoch_checksum == self.epochs.checksum
        }

    def is_current_member(self, node: int, summary: Summary) -> bool:
        """Return whether node knows the same epochs, and is a member of the newest."""
        return (
            node in self.epochs.get_members(MAX_FRAME)
            and summary.epoch_checksum == self.epochs.checksum
        )

    def knows_stale_frames(self, last_frame: int) -> bool:
        """Return whether EpochList.stale_frames is complete up to last_frame or the live frames.

        Two members serve each frame, so the report of one peer with the same epochs suffices.
        """
        frame = min(last_frame, self._timeline.get_first_live_frame())
        return any(
            peer.summary.epoch_checksum == self.epochs.checksum
            and max(peer.summary.known_bounds, default=0) > frame
            for peer in self.peers.values()
        )

    def is_conclusive(self, node: int, summary: Summary) -> bool:
        """Return whether node rules out a change of members that this replica lost."""
        return self.is_current_member(node, summary) and summary.sealed_frame is None

    def confirms_epochs(self, node: int) -> bool:
        """Return whether the latest summary of the peer node is fresh and conclusive."""
        return self.peers[node].is_fresh and self.is_conclusive(node, self.peers[node].summary)

    def reaches_later_epochs(self, frame: int) -> bool:
        """Return whether two members of each epoch after that of frame have a fresh summary.

        The voters of frame may have retired and rejoined with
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
        if epoch is self.epochs.items[-1] and not self.target.destroyed_nodes:
            return Voters(epoch.configuration.members)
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


class MutableMembership(Membership):
    """The Replica's own reference, through which it records its inputs."""

    def set_target(self, target: EpochSettings, site_first_frame: int) -> None:
        """Adopt the configuration of the site file."""
        if len(target.members) != REPLICA_COUNT or len(set(target.members)) != REPLICA_COUNT:
            raise ValueError(
                f"members must be {REPLICA_COUNT} distinct nodes, got {target.members}"
            )
        self.target = target
        self.configuration_checksum = compute_checksum(Epoch(site_first_frame, target))

    def record_message(self, node: int) -> None:
        """Note that a message from node has just arrived."""
        self._message_times_ns[node] = self._timeline.now.monotonic_ns

    def is_heartbeat_obsolete(self, node: int, message: Heartbeat) -> bool:
        """Return whether message passed between other incarnations than the two in contact now."""
        peer = self.peers.get(node)
        return (
            peer is not None
            and peer.is_fresh
            and self.is_reachable(node)
            and peer.summary.incarnation != message.summary.incarnation
            and message.echo is not None
            and message.echo.incarnation != self.identity.incarnation
        )

    def record_heartbeat(self, node: int, message: Heartbeat) -> None:
        """Make message the latest report of node."""
        summary, echo, now_ns = message.summary, message.echo, self._timeline.now.monotonic_ns
        samples_ns: tuple[int, ...] = ()
        round_trip_ns, alive_ns, replaced_ns = NEVER_NS, -NEVER_NS, -NEVER_NS
        if previous := self.peers.get(node):
            samples_ns, replaced_ns = previous.round_trips_ns, previous.replaced_ns
            if previous.summary.incarnation != summary.incarnation:
                replaced_ns = previous.received_ns
        # The echo proves that the summary is newer than this incarnation.
        is_fresh = echo is not None and echo.incarnation == self.identity.incarnation
        if echo is not None and is_fresh:
            newest_ns, alive_ns = echo.compute_round_trip_ns(now_ns), echo.monotonic_ns
            samples_ns = (*samples_ns, newest_ns)[-_ROUND_TRIP_SAMPLE_COUNT:]
            # Unlike a queue, a link that has become slower delays all recent samples equally.
            recent_ns = samples_ns[-_RECENT_SAMPLE_COUNT:]
            round_trip_ns = max(min(samples_ns), 2 * min(recent_ns) - max(recent_ns))
        peer = Peer(summary, now_ns, is_fresh, samples_ns, round_trip_ns, alive_ns, replaced_ns)
        self.peers = {**self.peers, node: peer}
        # set_target has no reading of the clock, and the previous one may precede a pause.
        for destroyed_node in self.target.destroyed_nodes:
            self.destruction_times_ns.setdefault(destroyed_node, now_ns)
