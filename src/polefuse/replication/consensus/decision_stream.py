"""Orders the decisions of the live frames for the application."""

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.interface import Decision
from polefuse.replication.limits import EPOCH_HORIZON_FRAMES, LIVE_FRAMES
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import DecisionRequest
from polefuse.replication.outbox import Outbox
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.values import NO_FRAME, Span


class DecisionStream:
    """Yields increasing frames. An unknown frame blocks the stream only while it is live.

    Attributes:
        next_frame: NO_FRAME until this incarnation has learned a live frame.
        verified_frame: Since this frame, the stream has no gap and no value whose author lacked
            an epoch.
    """

    def __init__(
        self, timeline: Timeline, membership: Membership, outbox: Outbox, learner: Learner
    ) -> None:
        self.next_frame = self.verified_frame = NO_FRAME
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._learner = learner

    def take_decisions(self) -> list[Decision]:
        """Return the decisions from next_frame on, in frame order."""
        cache, newest_frame = self._learner.cache, self._learner.newest_frame
        if self.next_frame == NO_FRAME:
            if newest_frame < self._timeline.get_first_live_frame():
                return []
            self.next_frame = self.verified_frame = newest_frame
        decisions = []
        while (frame := self.next_frame) <= newest_frame:
            span = cache.get(frame) or self._find_live_range(frame)
            if span is not None:
                value = span.value
                decisions.append(
                    Decision(frame, value.outcome, value.plan, value.next_owner, value.author)
                )
                if value.author is not None and self._membership.epochs.is_stale(span):
                    self.verified_frame = frame + EPOCH_HORIZON_FRAMES
                self.next_frame += 1
            elif frame < (first_live_frame := self._timeline.get_first_live_frame()):
                later_starts = (start for start in cache if start > frame)
                self.next_frame = min([first_live_frame, *later_starts])
            elif self.is_left_to_transfer(frame):
                self.next_frame += 1
            else:
                break
            if span is None:
                self.verified_frame = max(self.verified_frame, self.next_frame)
        return decisions

    def _find_live_range(self, frame: int) -> Span | None:
        """Return the decided span of several frames that includes frame, if that is live."""
        if frame < self._timeline.get_first_live_frame():
            return None
        return self._learner.find_cached_span(frame)

    def is_left_to_transfer(self, frame: int) -> bool:
        """Return whether the unknown frame extends a gap, and a peer has already streamed it.

        A returning replica would otherwise fetch every live frame from both peers at once.
        """
        if frame >= self.next_frame and frame - 1 in self._learner.cache:
            return False
        summaries = self._membership.get_current_summaries().values()
        return any(frame in FrameSet(summary.known_bounds) for summary in summaries)

    def request_missed_decisions(self) -> None:
        """Ask the peers for the frames that block the stream.

        Their proposer may never have learned them, and then only its voters can announce them.
        """
        if NO_FRAME < (start := self.next_frame) < (stop := self._learner.newest_frame):
            frames = range(max(start, stop - LIVE_FRAMES), stop)
            request = DecisionRequest([item for item in frames if item not in self._learner.cache])
            self._outbox.send_message(self._membership.list_reachable_peers(), request)
