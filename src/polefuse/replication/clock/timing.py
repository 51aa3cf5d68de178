"""Derives the timeouts of the frame path from measured durations and round trips.

Nothing here affects safety. journal/two-step-takeover.md gives the measurements.
"""

from collections import deque
from typing import Final

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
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
_LATEST_HEDGE_NS: Final = _LATEST_DECISION_NS - 4 * _MIN_WORK_NS
_HEDGE_MARGIN_NS: Final = 2 * _MARGIN_NS
_SAMPLE_COUNT: Final = 16


class FrameTiming:
    """A frame's duration runs from the batch that closes it until this replica learns its value.

    Names that end in _offset_ns count from the frame's capture.

    Attributes:
        round_trips_ns: By reachable member, and at most MAX_ROUND_TRIP_NS.
    """

    def __init__(self, membership: Membership, load: WorkerLoad) -> None:
        self.round_trips_ns: dict[int, int] = {}
        self.nearest_round_trip_ns = self.farthest_round_trip_ns = 0
        self._membership, self._load = membership, load
        self.queue_ns = 0  # that the newest heartbeats of all peers spent in queues
        self._circuit_ns = 0  # the one-way delays of all three links
        self._transit_ns = 0  # from a close until the third member learns its takeover
        self._low_ns = self._median_ns = self._high_ns = _MIN_WORK_NS
        self._durations_ns = deque([_MIN_WORK_NS] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._standby_durations_ns = self._durations_ns.copy()

    @property
    def timeout_ns(self) -> int:
        """The time after a close that makes a frame overdue."""
        return self._high_ns + self.farthest_round_trip_ns + _MARGIN_NS + self.queue_ns

    @property
    def round_timeout_ns(self) -> int:
        """The time after a round's latest request from which another round may preempt it."""
        return max(self.timeout_ns, self._load.queued_round_ns)

    @property
    def work_ns(self) -> int:
        """The part of a usual frame's duration that the network does not explain."""
        return self._median_ns - self.farthest_round_trip_ns

    @property
    def are_members_near(self) -> bool:
        return self.farthest_round_trip_ns <= DISTANT_ROUND_TRIP_NS

    @property
    def may_hold_votes(self) -> bool:
        """Whether a proposer has the time to write its vote after a peer's."""
        return self.are_members_near and not self._load.has_failover_queues

    @property
    def are_peers_distant(self) -> bool:
        """Whether the other two members are far from each other, but within the limit."""
        round_trip_ns = 2 * self._circuit_ns - sum(self.round_trips_ns.values())
        return (
            round_trip_ns > DISTANT_ROUND_TRIP_NS
            and self.farthest_round_trip_ns < MAX_ROUND_TRIP_NS
        )

    @property
    def latest_proposal_offset_ns(self) -> int:
        """The last close from which an owner commits on time with the vote of either peer."""
        return _LATEST_DECISION_NS - self.farthest_round_trip_ns - 2 * _MIN_WORK_NS

    def add_duration(self, duration_ns: int, is_own: bool = False) -> None:
        """Record the duration of a frame that its owner decided.

        An owner learns its frame one trip after the standby. After a change of roles, that trip
        would count as work and delay a takeover, so the median excludes it among distant members.
        """
        self._durations_ns.append(min(duration_ns, DEADLINE_NS))
        ordered = sorted(self._durations_ns)
        # A single pause is not a trend.
        self._low_ns, self._high_ns = ordered[1], ordered[-2]
        if is_own and not self.are_members_near:
            duration_ns -= self.nearest_round_trip_ns // 2
        self._standby_durations_ns.append(min(duration_ns, DEADLINE_NS))
        self._median_ns = sorted(self._standby_durations_ns)[_SAMPLE_COUNT // 2]

    def update_round_trips(self) -> None:
        """Adopt the round trips that the heartbeats have measured."""
        membership = self._membership
        peers = {
            node: membership.peers[node]
            for node in membership.list_reachable_peers()
            if membership.peers[node].is_fresh and node in membership.epochs.get_members(MAX_FRAME)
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
            links_ns += peer.summary.health.round_trips_ns
        self._circuit_ns = sum(links_ns) // 4
        # A relay, the owner's Accept and a Promise form a circuit, and the last Accept goes back.
        self._transit_ns = self._circuit_ns + max(links_ns, default=0) // 2

    def compute_latest_close_offset_ns(self, owner_node: int, standby_node: int) -> int:
        """Return the last close from which a takeover reaches the subscribers on time."""
        transit_ns = self._transit_ns
        if self._is_standby_awaited(owner_node, standby_node):
            transit_ns += max(self._circuit_ns - sum(self.round_trips_ns.values()) // 2, 0)
        return _LATEST_DECISION_NS - transit_ns - 3 * _MIN_WORK_NS

    def compute_takeover_offset_ns(
        self, close_offset_ns: int, owner_node: int, timeout_ns: int
    ) -> int:
        """Return the start of a takeover: timeout_ns after the close, or when the deadline demands.

        Even then, the Accept of a usual frame reaches the third member before the Prepare.
        """
        owner_ns = self.round_trips_ns.get(owner_node, 0)
        third_ns = sum(self.round_trips_ns.values()) - owner_ns
        work_ns = max(self._median_ns - owner_ns, _MIN_WORK_NS)
        # Phase 1, and phase 2 as far as the first replica that subscribers follow. The promise
        # and a first fusion, which seeds the slots, each add about the work of a usual frame.
        hop_count = 3 + self._is_standby_awaited(owner_node, self._membership.node)
        latest_ns = _LATEST_DECISION_NS - hop_count * third_ns // 2 - 3 * work_ns
        earliest_ns = close_offset_ns + self._circuit_ns - third_ns + 3 * work_ns // 2
        return max(min(close_offset_ns + timeout_ns, latest_ns), earliest_ns + self.queue_ns)

    def compute_failure_offset_ns(self, close_offset_ns: int, failure_offset_ns: int) -> int:
        """Return the start of a takeover from an owner that is silent on all sectors."""
        return max(failure_offset_ns, close_offset_ns + self.farthest_round_trip_ns + _MARGIN_NS)

    def compute_hedge_delay_ns(self, offset_ns: int) -> int:
        """Return the time from an owner's proposal at offset_ns until it asks the third member."""
        delay_ns = 0
        if self.are_members_near:
            # The longer durations include this worker's queue, which the proposal has left.
            usual_ns = min(self._high_ns, self._low_ns + _HEDGE_MARGIN_NS)
            delay_ns = max(usual_ns, self.farthest_round_trip_ns + _MIN_WORK_NS)
        return delay_ns + self.queue_ns

    def should_postpone_hedge(self, voter: int, age_ns: int, now_ns: int) -> bool:
        """Return whether to keep waiting for voter, since a third vote would only add load."""
        limit_ns = LAST_TURN_NS if self._load.is_backlogged else _LATEST_HEDGE_NS
        is_overloaded = self._load.is_shedding or self._load.is_backlogged
        return is_overloaded and age_ns < limit_ns and self._load.should_wait_for(voter, now_ns)

    def _is_standby_awaited(self, owner_node: int, standby_node: int) -> bool:
        """The third member learns a takeover first, but subscribers do not follow the last one."""
        if self.may_hold_votes:  # The standby's own vote is the last.
            return True
        return {owner_node, standby_node} == {*self._membership.epochs.get_members(MAX_FRAME)[:-1]}
