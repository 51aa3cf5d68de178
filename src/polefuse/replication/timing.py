"""Derives the timeouts of the frame path from measured durations and round trips.

Nothing here affects safety. journal/frame-timing.md gives the measurements.
"""

from collections import deque
from typing import Final

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.replication.limits import MAX_FRAME
from polefuse.replication.membership import Membership

# A peer is late once it has taken this much longer than it recently did.
MARGIN_NS: Final = 24 * MILLISECOND_NS
# A decision by this offset from capture leaves time to reach the subscribers.
_LATEST_DECISION_NS: Final = DEADLINE_NS - MARGIN_NS
_SAMPLE_COUNT: Final = 16
# Between members that are further apart, a takeover can miss the deadline.
MAX_ROUND_TRIP_NS: Final = 65 * MILLISECOND_NS


class FrameTiming:
    """A frame's duration runs from the batch that closes it until this replica learns its value.

    Results that end in _offset_ns count from the frame's capture.
    """

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self.median_ns = self._high_ns = MARGIN_NS // 2
        self._durations_ns = deque([self.median_ns] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._round_trips_ns: dict[int, int] = {}  # by reachable member
        self.nearest_round_trip_ns = self.farthest_round_trip_ns = 0
        self.backlog_ns = 0  # that the newest heartbeats of all peers spent in queues

    @property
    def is_distant(self) -> bool:
        """Whether asking a third member later would cost so much that all vote on every frame."""
        return self.nearest_round_trip_ns > MARGIN_NS

    def add_duration(self, duration_ns: int) -> None:
        """Record the duration of a frame."""
        self._durations_ns.append(duration_ns)
        ordered = sorted(self._durations_ns)
        # A single pause or takeover is not a trend.
        self.median_ns, self._high_ns = ordered[_SAMPLE_COUNT // 2], ordered[-2]

    def update_round_trips(self) -> None:
        """Adopt the round trips that the heartbeats have measured."""
        membership = self._membership
        self._round_trips_ns = {
            node: membership.peers[node].round_trip_ns
            for node in membership.list_reachable_peers()
            if membership.peers[node].is_fresh and node in membership.epochs.get_members(MAX_FRAME)
        }
        self.backlog_ns = min(
            [membership.peers[node].queue_ns for node in self._round_trips_ns], default=0
        )
        self.nearest_round_trip_ns = min(self._round_trips_ns.values(), default=0)
        self.farthest_round_trip_ns = max(self._round_trips_ns.values(), default=0)

    def get_round_trip_ns(self, node: int | None) -> int:
        """Return the round trip to node; 0 if it is not a reachable peer."""
        return 0 if node is None else self._round_trips_ns.get(node, 0)

    def compute_takeover_offset_ns(self, close_offset_ns: int, owner_node: int | None) -> int:
        """Return when a decision is overdue: by a full margin, or less if the deadline is near."""
        timeout_ns = self._high_ns + MARGIN_NS + self.get_round_trip_ns(owner_node)
        latest_ns = self.compute_last_resort_offset_ns(close_offset_ns, owner_node)
        return min(close_offset_ns + timeout_ns, latest_ns)

    def compute_last_resort_offset_ns(self, close_offset_ns: int, owner_node: int | None) -> int:
        """Return the last start of a takeover that is on time, or else the first harmless one.

        Where even the usual decision is that late, takeovers would only add to the load.
        """
        usual_ns = close_offset_ns + self._estimate_head_start_ns(owner_node) + self.backlog_ns
        # A Prepare reaches a near owner, and preempts it, before it reaches a distant standby.
        usual_ns += (self._get_standby_round_trip_ns(owner_node) - self.nearest_round_trip_ns) // 2
        return max(_LATEST_DECISION_NS - self._estimate_takeover_ns(owner_node), usual_ns)

    def compute_hedge_offset_ns(self, close_offset_ns: int) -> int:
        """Return when an owner also asks the third member; at once if the others are distant."""
        if self.is_distant:
            return 0
        spare_ns = _LATEST_DECISION_NS - close_offset_ns - self.median_ns - MARGIN_NS
        timeout_ns = min(self._high_ns, max(spare_ns, 2 * self.median_ns))
        return close_offset_ns + timeout_ns + max(MARGIN_NS // 2, self.backlog_ns)

    def compute_latest_close_offset_ns(self, owner_node: int | None) -> int:
        """Return the last close that leaves this replica the time for a takeover."""
        latest_takeover_ns = _LATEST_DECISION_NS - self._estimate_takeover_ns(owner_node)
        return latest_takeover_ns - self._estimate_head_start_ns(owner_node)

    def _estimate_takeover_ns(self, owner_node: int | None) -> int:
        """Fusion overlaps phase 1, and the other voter learns the value after half a round trip."""
        work_ns = max(self.median_ns - self.get_round_trip_ns(owner_node), 0)
        round_trip_ns = self._get_standby_round_trip_ns(owner_node)
        return max(work_ns, round_trip_ns) + (work_ns + round_trip_ns) // 2

    def _estimate_head_start_ns(self, owner_node: int | None) -> int:
        """Return the time after a close from which a takeover does not preempt a healthy owner.

        It is enough that the owner's proposal reaches the other standby first.
        """
        # A replica that has just started has measured round trips, but no frames yet.
        duration_ns = max(self.median_ns, self.nearest_round_trip_ns + MARGIN_NS // 3)
        return duration_ns + MARGIN_NS // 2 - self._get_standby_round_trip_ns(owner_node) // 2

    def _get_standby_round_trip_ns(self, owner_node: int | None) -> int:
        others_ns = [item for node, item in self._round_trips_ns.items() if node != owner_node]
        return max(others_ns, default=self.farthest_round_trip_ns)
