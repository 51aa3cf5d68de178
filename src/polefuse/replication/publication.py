"""Orders the outcomes for live subscribers: see journal/bug-K64-skipped-frames.md."""

from collections import deque
from typing import Final

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.history.sources import HistorySources
from polefuse.replication.interface import Decision
from polefuse.replication.limits import LIVE_FRAMES, NEVER_NS, RETRANSMIT_INTERVAL_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.outbox import Outbox
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.values import LOST_OUTCOME, NO_FRAME, HistoryEntry

# A gap that began longer ago is an outage, and is skipped as a whole.
_MAX_GAP_AGE_NS: Final = 10 * SECOND_NS
# A frame that was decided on time waits for earlier ones until this age.
_MAX_HELD_AGE_NS: Final = LIVE_FRAMES * FRAME_PERIOD_NS
# The worker handles its other inputs after this many frames of a gap.
_BATCH_FRAMES: Final = LIVE_FRAMES


class PublicationQueue:
    """Holds the decisions that follow a gap in the DecisionStream, and publishes that gap first.

    The DecisionStream itself cannot wait, because later frames need its plans and owners.

    Attributes:
        deadline_ns: When publish_decisions is due, even without decisions.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        learner: Learner,
        proposer: Proposer,
        sources: HistorySources,
    ) -> None:
        self.deadline_ns = NEVER_NS
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._learner = learner
        self._proposer = proposer
        self._sources = sources
        self._next_frame = NO_FRAME
        self._held = deque[tuple[Decision, int]]()  # each with the monotonic end of its wait
        self._fetched: list[HistoryEntry] = []  # the latest answer to a fetch
        self._fetch_ns = 0  # from which the next fetch may start

    def find_held_frame(self) -> int:
        """Return the newest frame that waits for a gap which all peers have too, or NO_FRAME."""
        if not NO_FRAME < self._next_frame < self._learner.newest_frame:
            return NO_FRAME
        summaries = self._membership.get_current_summaries().values()
        is_shared = all(item.health.warm_frame > self._next_frame for item in summaries)
        return self._learner.newest_frame if is_shared else NO_FRAME

    def publish_decisions(self, decisions: list[Decision]) -> None:
        """Add the next decisions of the DecisionStream, and publish all that need not wait."""
        for decision in decisions:
            if not self._held and self._next_frame in (decision.frame, NO_FRAME):
                self._publish_decision(decision)
            else:
                is_late = self._timeline.get_age_ns(decision.frame) > DEADLINE_NS
                end_ns = self._timeline.get_capture_ns(decision.frame) + _MAX_HELD_AGE_NS
                self._held.append((decision, NEVER_NS if is_late else end_ns))
        self.deadline_ns = NEVER_NS
        if self._held:
            self._publish_batch()

    def _publish_batch(self) -> None:
        publications = self._outbox.effects.publications
        max_count = len(publications) + _BATCH_FRAMES
        while self._held and len(publications) < max_count:
            frame, stop_frame = self._next_frame, self._held[0][0].frame
            if frame >= stop_frame or self._timeline.get_age_ns(frame) > _MAX_GAP_AGE_NS:
                self._publish_decision(self._held.popleft()[0])
            elif decision := self._find_decision(frame):
                self._publish_decision(decision)
            elif self._request_frames(frame, stop_frame):
                return
            else:
                self._next_frame += 1
        if self._held:
            self.deadline_ns = self._timeline.now.monotonic_ns + 1

    def _find_decision(self, frame: int) -> Decision | None:
        if span := self._learner.find_cached_span(frame):
            value = span.value
            return Decision(frame, value.outcome, value.plan, value.next_owner, value.author)
        for entry in self._fetched:
            if entry.start <= frame < entry.stop:
                return Decision(frame, entry.outcome, b"", None, None)
        return None

    def _publish_decision(self, decision: Decision) -> None:
        self._next_frame = decision.frame + 1
        if decision.outcome != LOST_OUTCOME:
            self._outbox.effects.publications.append(decision)

    def _request_frames(self, frame: int, stop_frame: int) -> bool:
        """Fetch the gap [frame, stop_frame) if it is decided. Return whether to wait for frame."""
        membership, now_ns = self._membership, self._timeline.now.monotonic_ns
        summaries = membership.get_current_summaries()
        nodes = [node for node, item in summaries.items() if frame in FrameSet(item.known_bounds)]
        # A peer that was warm has streamed it, so only this replica was at fault.
        is_streamed = any(summaries[node].health.warm_frame <= frame for node in nodes)
        if is_streamed or now_ns >= min(end_ns for _, end_ns in self._held):
            return False
        if frame in self._learner.known:
            nodes = [membership.node]
        if not nodes:
            has_quorum = self._proposer.has_quorum
            is_blocked = has_quorum(stop_frame) and not has_quorum(frame)
            return not is_blocked and frame > membership.epochs.paused_frame
        if now_ns >= self._fetch_ns:
            self._fetch_ns = now_ns + RETRANSMIT_INTERVAL_NS
            self._sources.fetch_entries(nodes[0], frame, stop_frame, self._receive_entries)
        return True

    def _receive_entries(self, entries: list[HistoryEntry]) -> None:
        if entries:
            self._fetched, self._fetch_ns = entries, 0
            self.deadline_ns = self._timeline.now.monotonic_ns + 1
