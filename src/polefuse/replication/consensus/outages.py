"""Decides the past frames that no replica proposed in time, a whole range in one round."""

import itertools
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.limits import NEVER_NS, PEER_TIMEOUT_NS, ROUND_TIMEOUT_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import LOST_OUTCOME, NO_FRAME, Span, Value

_MAX_ROUND_COUNT: Final = 16
_CONGESTED_ROUND_COUNT: Final = 2  # in progress at once


class OutageFiller:
    """The reachable members take turns by priority, PEER_TIMEOUT_NS apart."""

    def __init__(
        self, timeline: Timeline, membership: Membership, learner: Learner, proposer: Proposer
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._learner = learner
        self._proposer = proposer
        self._progress_ns = timeline.now.monotonic_ns

    def observe_request(self) -> None:
        """Give a peer's round for past frames the time to finish."""
        self._progress_ns = self._timeline.now.monotonic_ns

    def fill_outages(
        self, sealed_frame: int | None, is_congested: bool, held_frame: int, round_timeout_ns: int
    ) -> None:
        """Start rounds for the past frames that no reachable replica knows.

        Subscribers are waiting for those before held_frame, unless it is NO_FRAME. The turns are
        then round_timeout_ns apart.
        """
        membership, proposer = self._membership, self._proposer
        undecided, now_ns = self._learner.find_undecided_frames(), self._timeline.now.monotonic_ns
        if undecided.bounds:
            # A slow round may still decide the younger frames.
            stop = self._timeline.get_current_frame() - ROUND_TIMEOUT_NS // FRAME_PERIOD_NS
            undecided.remove_range(max(stop, held_frame), MAX_FRAME)
        if not undecided.bounds:
            self._progress_ns = now_ns
            return
        if proposer.losses.may_abandon_frames:
            for start, stop in proposer.losses.list_abandoned_ranges(undecided):
                if not proposer.has_quorum(start):
                    self._learner.learn_span(Span(start, stop, Value(LOST_OUTCOME)))
                    undecided.remove_range(start, stop)
        # A peer's round for a damaged frame gets no vote from this replica, so it does not wait.
        idle_ns = NEVER_NS if self._learner.damaged.bounds else now_ns - self._progress_ns
        turn_ns = PEER_TIMEOUT_NS if held_frame == NO_FRAME else round_timeout_ns
        ranges = (
            (start, stop)
            for start, stop in self._split_ranges(undecided, sealed_frame)
            if proposer.has_quorum(start) and membership.reaches_later_epochs(start)
        )
        round_count = (
            max(_CONGESTED_ROUND_COUNT - len(proposer.rounds), 0)
            if is_congested
            else _MAX_ROUND_COUNT
        )
        for start, stop in itertools.islice(ranges, round_count):
            epoch = membership.epochs.get_epoch(start)
            nodes = list(filter(membership.is_reachable, membership.epochs.get_members(start)))
            if (
                epoch is not None
                and membership.node in nodes
                and idle_ns >= nodes.index(membership.node) * turn_ns
                and not proposer.has_round(start, stop)
            ):
                proposer.start_prepare(start, stop, epoch)

    def _split_ranges(self, frames: FrameSet, sealed_frame: int | None) -> list[tuple[int, int]]:
        """Split frames wherever the voters or their weights change, and around a sealed frame."""
        edges = {epoch.first_frame for epoch in self._membership.epochs.items}
        edges.update(frame + 1 for frame in self._proposer.collect_fence_frames().values())
        edges.update(self._learner.damaged.bounds, self._proposer.losses.list_edges())
        seals = [item.sealed_frame for item in self._membership.get_current_summaries().values()]
        for frame in (sealed_frame, *seals):
            edges.update(() if frame is None else (frame, frame + 1))
        ranges: list[tuple[int, int]] = []
        for start, stop in frames.list_ranges():
            inner_edges = sorted(edge for edge in edges if start < edge < stop)
            ranges += itertools.pairwise([start, *inner_edges, stop])
        return ranges
