"""Answers the application's reads from whichever replica holds the frames."""

import functools
import itertools
from dataclasses import dataclass, field

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.history.retention import Retention
from polefuse.replication.history.sources import HistorySources
from polefuse.replication.interface import ReadAnswer, ReadStatus
from polefuse.replication.limits import NEVER_NS, READ_HEDGE_NS, READ_TIMEOUT_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME, MAX_READ_ENTRIES
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry


@dataclass(slots=True, eq=False)
class _Read:
    request_id: int
    start: int
    stop: int
    expiry_ns: int
    asked_nodes: list[int]
    deadline_ns: int = NEVER_NS
    failure_count: int = 0
    seeks_loss_end: bool = False
    lost_stops: dict[int, int] = field(default_factory=dict)  # by the node that has answered


class Reader:
    """Asks the local disk first, then each peer after a failure or after READ_HEDGE_NS."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        learner: Learner,
        sources: HistorySources,
        losses: DiskLosses,
        retention: Retention,
    ) -> None:
        self.deadline_ns = NEVER_NS
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._learner = learner
        self._sources = sources
        self._losses = losses
        self._retention = retention
        self._reads: dict[_Read, None] = {}  # an ordered set

    def start_read(self, request_id: int, first_frame: int, frame_count: int) -> None:
        """Produce exactly one ReadAnswer, within READ_TIMEOUT_NS."""
        stop = first_frame + min(frame_count, MAX_READ_ENTRIES)
        expiry_ns = self._timeline.now.monotonic_ns + READ_TIMEOUT_NS
        read = _Read(request_id, first_frame, stop, expiry_ns, [])
        self._reads[read] = None
        if (status := self._classify_frame(first_frame)) is not None:
            self._answer_read(read, status, [])
        else:
            self._ask_node(read, self._membership.node)

    def poll_reads(self) -> None:
        """Hedge or fail the reads that are overdue."""
        for read in list(self._reads):
            if self._timeline.now.monotonic_ns >= read.deadline_ns:
                self._continue_read(read)
        self.deadline_ns = min((read.deadline_ns for read in self._reads), default=NEVER_NS)

    def _classify_frame(self, frame: int) -> ReadStatus | None:
        """Return the answer for frame if it needs no look-up."""
        # A copy's access list may predate a revocation, so it serves nothing until it is confirmed.
        if not (self._membership.epochs.items and self._losses.is_confirmed):
            return ReadStatus.UNKNOWN
        if frame < self._membership.epochs.items[0].first_frame:
            return ReadStatus.BEFORE_START
        if frame < self._learner.expiry_frame:
            return ReadStatus.EXPIRED
        if frame > max(self._fence.highest_frame, self._timeline.get_current_frame()):
            clock, now = self._timeline.clock, self._timeline.now
            is_past = clock.may_be_behind(now) and frame <= self._timeline.get_frame_at(now.wall_ns)
            is_future = clock.is_synchronized and not is_past
            return ReadStatus.NOT_YET if is_future else ReadStatus.UNKNOWN
        return None

    def _continue_read(self, read: _Read) -> None:
        peers = [
            node for node in self._membership.list_reachable_peers() if node not in read.asked_nodes
        ]
        is_exhausted = not peers and read.failure_count == len(read.asked_nodes)
        has_ended = is_exhausted or self._timeline.now.monotonic_ns >= read.expiry_ns
        if has_ended and read.lost_stops:
            self._answer_read(read, ReadStatus.LOST, [], min(read.lost_stops.values()))
        elif has_ended:
            self._retention.advance_expiry()  # The peers may lack the frame since it has expired.
            self._answer_read(read, self._classify_frame(read.start) or ReadStatus.UNKNOWN, [])
        elif peers:
            self._ask_node(read, max(peers, key=lambda node: self._knows_frame(node, read.start)))
        else:
            read.deadline_ns = read.expiry_ns

    def _knows_frame(self, node: int, frame: int) -> bool:
        return frame in FrameSet(self._membership.peers[node].summary.known_bounds)

    def _ask_node(self, read: _Read, node: int) -> None:
        read.asked_nodes.append(node)
        read.deadline_ns = self._timeline.now.monotonic_ns + READ_HEDGE_NS
        self.deadline_ns = min(self.deadline_ns, read.deadline_ns)
        callback = functools.partial(self._receive_entries, read, node)
        stop = MAX_FRAME if read.seeks_loss_end else read.stop
        self._sources.fetch_entries(node, read.start, stop, callback, accepts_proof=True)

    def _receive_entries(self, read: _Read, node: int, entries: list[HistoryEntry]) -> None:
        if read not in self._reads:
            return
        if entries and entries[0].outcome == LOST_OUTCOME:
            *_, last = itertools.takewhile(lambda item: item.outcome == LOST_OUTCOME, entries)
            if read.seeks_loss_end or last.stop < read.stop:
                self._receive_loss(read, node, last.stop)
            else:  # One more read finds the end of a loss of any length.
                read.seeks_loss_end, read.asked_nodes, read.failure_count = True, [], 0
                self._ask_node(read, self._membership.node)
        elif entries:
            outcomes = [
                entry.outcome
                for entry in itertools.takewhile(lambda item: item.outcome != LOST_OUTCOME, entries)
                for _ in range(entry.start, min(entry.stop, read.stop))
            ]
            self._answer_read(read, ReadStatus.FOUND, outcomes)
        else:
            read.failure_count += 1
            self._continue_read(read)

    def _receive_loss(self, read: _Read, node: int, stop: int) -> None:
        """A disk that returns holds results that the others have stored as lost."""
        read.lost_stops[node] = stop
        read.failure_count += 1
        self._continue_read(read)

    def _answer_read(
        self, read: _Read, status: ReadStatus, outcomes: list[bytes], stop_frame: int = 0
    ) -> None:
        del self._reads[read]
        if not self._reads:
            self.deadline_ns = NEVER_NS
        if status is ReadStatus.BEFORE_START:
            stop_frame = self._membership.epochs.items[0].first_frame
        answer = ReadAnswer(read.request_id, read.start, status, outcomes, stop_frame)
        self._outbox.effects.read_answers.append(answer)
