"""Derives the timeouts of the frame path from measured durations and round trips.

Nothing here affects safety. journal/two-step-takeover.md gives the measurements.
"""

from collections import deque
from typing import Final

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.limits import LAST_TURN_NS
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.group_view import Membership
from polefuse.storage.limits import MAX_FRAME

# Between members that are further apart, a takeover can miss the deadline.
MAX_ROUND_TRIP_NS: Final = 65 * MILLISECOND_NS
# Above this round trip, a request that waits for a timeout would be answered too late.
DISTANT_ROUND_TRIP_NS: Final = 24 * MILLISECOND_NS
# A peer is late once it has taken this much longer than it recently did.
_MARGIN_NS: Final = 16 * MILLISECOND_NS
# A decision by this offset from capture leaves time to reach the subscribers.
_LATEST_DECISION_NS: Final = DEADLINE_NS - 20 * MILLISECOND_NS
# One fusion and one vote on an idle worker.
_MIN_WORK_NS: Final = 12 * MILLISECOND_NS
# Distant members budget by their measured work, down to this, since their closes depend on it.
_MIN_DISTANT_WORK_NS: Final = 4 * MILLISECOND_NS
_LATEST_HEDGE_NS: Final = _LATEST_DECISION_NS - 5 * _MIN_WORK_NS
_HEDGE_MARGIN_NS: Final = 2 * _MARGIN_NS
# A distant third member votes on every frame.
_THIRD_SILENCE_NS: Final = 150 * MILLISECOND_NS
# Beyond its usual gaps, a peer whose CPU time is being taken can be silent for this long.
_STALL_NS: Final = 50 * MILLISECOND_NS
_SAMPLE_COUNT: Final = 16
# Among queues, a proposal from this offset on has no time to wait for its owner's next turn.
_LATE_PROPOSAL_NS: Final = 110 * MILLISECOND_NS
# A standby without a queue starts a takeover by this offset, however slow the owner has been.
_LATEST_UNQUEUED_TAKEOVER_NS: Final = 150 * MILLISECOND_NS
# From a close until the end of its takeover, as a multiple of a usual frame's work.
_TAKEOVER_WORK_FACTOR: Final = 3.5
# Beyond this work, an idle worker's disks are slow enough to write in parallel.
_SLOW_WORK_NS: Final = 30 * MILLISECOND_NS


class FrameTiming:
    """A frame's duration runs from the batch that closes it until this replica learns its value.

    Names that end in _offset_ns count from the frame's capture.

    Attributes:
        round_trips_ns: By member that can take part in a takeover; at most MAX_ROUND_TRIP_NS.
        work_ns: The part of a usual frame's duration that the network does not explain.
    """

    def __init__(self, timeline: Timeline, membership: Membership, load: WorkerLoad) -> None:
        self.round_trips_ns: dict[int, int] = {}
        self.nearest_round_trip_ns = self.farthest_round_trip_ns = 0
        self._timeline, self._membership, self._load = timeline, membership, load
        self.queue_ns = 0  # that the newest heartbeats of all peers spent in queues
        self._circuit_ns = 0  # the one-way delays of all three links
        self._transit_ns = 0  # from a close until the third member votes in a takeover
        self._low_ns = self._high_ns = self.work_ns = self._lasting_work_ns = _MIN_WORK_NS
        self._durations_ns = deque([_MIN_WORK_NS] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._works_ns = self._durations_ns.copy()

    @property
    def timeout_ns(self) -> int:
        """The time after a close that makes a frame overdue."""
        return self._high_ns + self.farthest_round_trip_ns + _MARGIN_NS + self.queue_ns

    @property
    def round_timeout_ns(self) -> int:
        """The time after a round's latest request from which another round may preempt it."""
        return max(self.timeout_ns, self._load.queued_round_ns)

    @property
    def are_members_near(self) -> bool:
        return self.farthest_round_trip_ns <= DISTANT_ROUND_TRIP_NS

    @property
    def needs_parallel_writes(self) -> bool:
        """Whether a proposer asks its voters for a Receipt."""
        return self._has_slow_disks or self._load.needs_parallel_writes

    @property
    def needs_fewest_voters(self) -> bool:
        """Whether a third vote that no timeout calls for would only add to the queues."""
        return self._load.is_short_of_time

    @property
    def can_replace_slow_owner(self) -> bool:
        """Whether this replica has the time and the quorum to take over from a running owner."""
        return self._load.has_time_for_takeover and self._are_peers_sending

    @property
    def are_peers_distant(self) -> bool:
        """Whether the other two members are far from each other."""
        return self._peer_round_trip_ns > DISTANT_ROUND_TRIP_NS

    @property
    def latest_proposal_offset_ns(self) -> int:
        """The last close from which an owner commits on time with the vote of either peer."""
        transit_ns = self._count_proof_trips(self._membership.node) * self.farthest_round_trip_ns
        return _LATEST_DECISION_NS - transit_ns // 2 - 2 * _MIN_WORK_NS

    def add_duration(self, duration_ns: int) -> None:
        """Record the duration of a frame that its owner decided."""
        self._durations_ns.append(min(duration_ns, DEADLINE_NS))
        ordered = sorted(self._durations_ns)
        # A single pause is not a trend.
        self._low_ns, self._high_ns = ordered[1], ordered[-2]
        if self.are_members_near:
            self._add_work(self._durations_ns[-1] - self.farthest_round_trip_ns)

    def add_first_vote(
        self, duration_ns: int, owner_node: int, voter: int, receivers: tuple[int, ...]
    ) -> None:
        """Record the time from a close until this replica's vote, or a peer's if it is the owner.

        Among distant members, the transit time of the second proof depends on who else votes.
        """
        if not self.are_members_near:
            relay_ns = self._compute_relay_ns(owner_node, receivers)
            trip_count = 1 + (owner_node == self._membership.node)
            vote_ns = trip_count * self._get_round_trip_ns(owner_node, voter) // 2
            self._add_work(min(duration_ns, DEADLINE_NS) - relay_ns - vote_ns)

    def observe_heartbeat(self, node: int) -> None:
        """Among distant members, adopt a returning one's round trip before a plan relies on it."""
        peer = self._membership.peers[node]
        is_distant = not self.are_members_near or peer.round_trip_ns > DISTANT_ROUND_TRIP_NS
        if is_distant and peer.is_fresh and node not in self.round_trips_ns:
            self.update_round_trips()

    def update_round_trips(self) -> None:
        """Adopt the round trips that the heartbeats have measured."""
        membership = self._membership
        members, nodes = membership.epochs.get_members(MAX_FRAME), membership.list_reachable_peers()
        if not self.are_members_near and any(
            membership.peers[node].summary.health.are_peers_ready for node in nodes
        ):
            nodes = [*membership.peers]  # A member behind a cut link still takes part in takeovers.
        peers = {
            node: membership.peers[node]
            for node in nodes
            if membership.peers[node].is_fresh and node in members
        }
        self.round_trips_ns = {
            node: min(peer.round_trip_ns, MAX_ROUND_TRIP_NS) for node, peer in peers.items()
        }
        queue_ns = min([peer.queue_ns for peer in peers.values()], default=0)
        self.queue_ns = queue_ns if queue_ns > _MARGIN_NS else 0
        links_ns = [*self.round_trips_ns.values()]
        self.nearest_round_trip_ns = min(links_ns, default=0)
        self.farthest_round_trip_ns = max(links_ns, default=0)
        for peer in peers.values():  # Each link is then listed by both of its ends.
            links_ns += (reported_ns := peer.summary.health.round_trips_ns)
            # Just after a member has returned, the summaries still lack its links.
            links_ns += [self.farthest_round_trip_ns] * (len(peers) - len(reported_ns))
        self._circuit_ns = sum(links_ns) // 4
        # A relay, the owner's Accept and a Promise form a circuit, and phase 2 follows.
        self._transit_ns = self._circuit_ns + max(links_ns, default=0) // 2

    def compute_latest_close_offset_ns(
        self, owner_node: int, standby_node: int, receivers: tuple[int, ...]
    ) -> int:
        """Return the last close from which a takeover reaches the subscribers on time."""
        third_ns = self._peer_round_trip_ns  # between the standby and the third member
        if self._membership.node == standby_node:
            third_ns = sum(self.round_trips_ns.values()) - self.round_trips_ns.get(owner_node, 0)
        elif self._membership.node != owner_node:  # It hands its frames over.
            third_ns = self.round_trips_ns.get(standby_node, 0)
        vote_ns = self._count_vote_trips(owner_node, standby_node) * third_ns // 2
        # Without a third member, only the relay and the owner's own commit must fit.
        trip_ns = self._get_round_trip_ns(owner_node, standby_node) // 2
        commit_ns = (1 + self._count_proof_trips(owner_node)) * trip_ns
        # The owner's Accept also waits for the relay of a receiver that is further away.
        excess_ns = max(self._compute_relay_ns(owner_node, receivers) - trip_ns, 0)
        takeover_ns = max(self._transit_ns, self._circuit_ns + excess_ns + third_ns // 2)
        transit_ns = max(takeover_ns + vote_ns, commit_ns)
        return _LATEST_DECISION_NS - transit_ns - 3 * self._budgeted_work_ns

    @property
    def takeover_excess_ns(self) -> int:
        """The measured time that a takeover needs beyond compute_latest_close_offset_ns."""
        return max(round(_TAKEOVER_WORK_FACTOR * self.work_ns) - 3 * self._budgeted_work_ns, 0)

    def compute_takeover_offset_ns(
        self, close_offset_ns: int, owner_node: int, receivers: tuple[int, ...], timeout_ns: int
    ) -> int:
        """Return the start of a takeover: timeout_ns after the close, or when the deadline demands.

        Even then, the Accept of a usual frame reaches the third member before the Prepare.
        """
        owner_ns = self.round_trips_ns.get(owner_node, 0)
        third_ns = sum(self.round_trips_ns.values()) - owner_ns
        work_ns = max(self.work_ns, self._budgeted_work_ns)
        # Phase 1, and phase 2 as far as the first replica that subscribers follow. The promise
        # and a first fusion, which seeds the slots, each add about the work of a usual frame.
        hop_count = 3 + self._count_vote_trips(owner_node, self._membership.node)
        latest_ns = _LATEST_DECISION_NS - hop_count * third_ns // 2 - 3 * work_ns
        excess_ns = max(self._compute_relay_ns(owner_node, receivers) - owner_ns // 2, 0)
        accept_ns = self._circuit_ns + excess_ns - third_ns + 3 * work_ns // 2
        node = self._membership.node
        last_close_ns = self.compute_latest_close_offset_ns(owner_node, node, receivers)
        # No plan closes as early as a distant last member needs, so it has no time for a margin.
        is_close_late = node in receivers and close_offset_ns > last_close_ns + work_ns
        if self._has_slow_disks or is_close_late:  # The write of the promise is margin enough.
            accept_ns -= work_ns // 2
        # The owner postpones a close once the relay has arrived, which takes another trip to tell.
        notice_ns = min(close_offset_ns + owner_ns + _MIN_WORK_NS, last_close_ns + accept_ns)
        earliest_ns = max(close_offset_ns + accept_ns, notice_ns) + self.queue_ns
        if self.are_members_near and self.can_replace_slow_owner:
            limit_ns = max(_LATEST_UNQUEUED_TAKEOVER_NS, close_offset_ns + 3 * _MIN_WORK_NS)
            earliest_ns = min(earliest_ns, limit_ns)
        return max(min(close_offset_ns + timeout_ns, latest_ns), earliest_ns)

    def compute_failure_offset_ns(self, close_offset_ns: int, failure_offset_ns: int) -> int:
        """Return the start of a takeover from an owner that is silent on all sectors."""
        return max(failure_offset_ns, close_offset_ns + self.farthest_round_trip_ns + _MARGIN_NS)

    def compute_hedge_delay_ns(self, offset_ns: int) -> int:
        """Return the time from an owner's proposal at offset_ns until it asks the third member."""
        is_late = offset_ns > _LATE_PROPOSAL_NS and self._load.needs_both_voters
        if is_late and self._are_peers_sending:
            return 0  # The two peers then decide the frame, even if this worker stalls.
        if self._load.is_shedding and self._load.has_silent_peer(self._timeline.now.monotonic_ns):
            return 0  # The proposal may have waited for that peer's frames.
        delay_ns = 0
        if self.are_members_near:
            # The longer durations include this worker's queue, which the proposal has left.
            usual_ns = min(self._high_ns, self._low_ns + _HEDGE_MARGIN_NS)
            delay_ns = max(usual_ns, self.farthest_round_trip_ns + _MIN_WORK_NS)
        delay_ns += self.queue_ns
        if self._load.is_shedding:  # Queues lengthen the durations, but not the deadline.
            return min(delay_ns, max(_LATEST_HEDGE_NS - offset_ns, _HEDGE_MARGIN_NS))
        return delay_ns

    def has_failed(self, node: int) -> bool:
        """Return whether the peer node has been silent on all sectors for longer than a stall."""
        # A worker without queues hedges in time anyway.
        failure_ns = self._load.find_failure_ns(node) + _STALL_NS
        return self._load.has_failover_queues and self._timeline.now.monotonic_ns >= failure_ns

    def should_postpone_hedge(self, voter: int, age_ns: int, now_ns: int) -> bool:
        """Return whether to keep waiting for voter, since a third vote would only add load."""
        limit_ns = LAST_TURN_NS if self._load.is_backlogged else _LATEST_HEDGE_NS
        is_overloaded = self._load.is_shedding or self._load.is_backlogged
        return is_overloaded and age_ns < limit_ns and self._load.should_wait_for(voter, now_ns)

    @property
    def _are_peers_sending(self) -> bool:
        now_ns, nodes = self._timeline.now.monotonic_ns, self.round_trips_ns
        return len(nodes) > 1 and all(self._load.is_sending(node, now_ns) for node in nodes)

    @property
    def _has_slow_disks(self) -> bool:
        """Whether every frame takes long, although this worker has no queue."""
        load, is_slow = self._load, self._lasting_work_ns > _SLOW_WORK_NS
        return is_slow and load.has_idle_core and not load.has_failover_queues

    @property
    def _peer_round_trip_ns(self) -> int:
        """The round trip between the other two members."""
        return max(2 * self._circuit_ns - sum(self.round_trips_ns.values()), 0)

    @property
    def _budgeted_work_ns(self) -> int:
        if self.are_members_near:
            return _MIN_WORK_NS
        return min(max(5 * self.work_ns // 4, _MIN_DISTANT_WORK_NS), _MIN_WORK_NS)

    def _count_vote_trips(self, owner_node: int, standby_node: int) -> int:
        """Return the trips from the third member's vote in a takeover to a followed replica.

        The standby learns it first, but subscribers do not follow the last member. A silent third
        member could not vote anyway, unless the standby is silent too: this replica is then deaf.
        """
        membership, oldest_ns = (
            self._membership,
            self._timeline.now.monotonic_ns - _THIRD_SILENCE_NS,
        )
        members = membership.epochs.get_members(MAX_FRAME)
        if self.are_members_near or standby_node not in members[-1:]:
            return 1
        if standby_node != membership.node and not membership.has_sent_since(
            standby_node, oldest_ns
        ):
            return 2
        return 1 + any(
            node == membership.node or membership.has_sent_since(node, oldest_ns)
            for node in members[:-1]
            if node != owner_node
        )

    def _compute_relay_ns(self, owner_node: int, receivers: tuple[int, ...]) -> int:
        """Return the time from a close until owner_node has the uploads of all receivers."""
        round_trips_ns = [self._get_round_trip_ns(owner_node, node) for node in receivers]
        return max(round_trips_ns, default=0) // 2

    def _get_round_trip_ns(self, node: int, other_node: int) -> int:
        if node == other_node:
            return 0
        if self._membership.node not in (node, other_node):
            return self._peer_round_trip_ns
        return self.round_trips_ns.get(node, 0) + self.round_trips_ns.get(other_node, 0)

    def _count_proof_trips(self, owner_node: int) -> int:
        """Return the trips from a proposal to a followed replica, if only one peer votes."""
        members = self._membership.epochs.get_members(MAX_FRAME)
        return 2 + (not self.are_members_near and owner_node in members[-1:])

    def _add_work(self, work_ns: int) -> None:
        self._works_ns.append(work_ns)
        ordered = sorted(self._works_ns)
        # The frames of one pause can be half of the samples.
        self._lasting_work_ns, self.work_ns = ordered[2], ordered[_SAMPLE_COUNT // 2]
