"""Decides a backlog of late frames in one round, whose value names its proposer as the owner.

A saturated member needs longer for a takeover than a frame lasts, so rounds for single frames never
catch up. This round includes the next frame too, so those that follow it can be on time.
"""

from typing import Final

from polefuse.constants import MILLISECOND_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.limits import (
    EARLIEST_VOTE_NS,
    LAST_TURN_NS,
    ROUND_TIMEOUT_NS,
)
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.group_view import Membership

# Such a round includes the frames up to this long before their capture. Voters' clocks may differ.
_LEAD_NS: Final = -EARLIEST_VOTE_NS - 10 * MILLISECOND_NS


class BacklogFiller:
    """Only one member starts such a round, and no takeover may preempt it."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        learner: Learner,
        proposer: Proposer,
        load: WorkerLoad,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._learner = learner
        self._proposer = proposer
        self._load = load
        self._node, self._frames = membership.node, range(0)  # of the latest such round
        self._request_ns = self._decision_ns = timeline.now.monotonic_ns

    def observe_request(self, node: int, start: int, stop: int) -> None:
        """Record a round of node for the frames [start, stop), of which some are live."""
        self._node, self._frames = node, range(start, stop)
        self._request_ns = self._timeline.now.monotonic_ns

    def observe_decision(self, start: int, stop: int) -> None:
        """Record the decision of [start, stop), of which some frames are live."""
        self._decision_ns = self._timeline.now.monotonic_ns
        if start < self._frames.stop <= stop:
            self._frames = range(0)

    def has_active_round(self) -> bool:
        """Return whether the latest round is undecided, and its proposer still runs."""
        if not (frames := self._frames):
            return False
        if self._node == self._membership.node:
            return self._proposer.has_round(frames.start, frames.stop)
        now_ns = self._timeline.now.monotonic_ns
        has_sent = self._membership.has_sent_since(self._node, now_ns - LAST_TURN_NS)
        return has_sent and now_ns < self._request_ns + ROUND_TIMEOUT_NS

    def has_turn(self, members: tuple[int, ...]) -> bool:
        """Return whether no running member has a higher priority, or has used its turn."""
        membership, now_ns = self._membership, self._timeline.now.monotonic_ns
        nodes = members[: members.index(membership.node)]
        rank = sum(membership.has_sent_since(node, now_ns - LAST_TURN_NS) for node in nodes)
        return now_ns >= max(self._decision_ns, self._request_ns) + rank * ROUND_TIMEOUT_NS

    def fill_backlog(self, frame: int) -> bool:
        """Start the round from frame, and return whether it covers more than that frame."""
        epochs, known = self._membership.epochs, self._learner.known
        epoch, revision = epochs.get_epoch(frame), epochs.get_plan_revision(frame)
        stop = frame + 1
        while (
            self._timeline.get_age_ns(stop) >= -_LEAD_NS
            and stop not in known
            and (epochs.get_epoch(stop), epochs.get_plan_revision(stop)) == (epoch, revision)
        ):
            stop += 1
        if epoch is None or stop == frame + 1:
            return False
        self._proposer.start_prepare(frame, stop, epoch)
        self.observe_request(self._membership.node, frame, stop)
        self._load.record_backlog()
        return True
