"""No outcome is served until two members have a durable proof of it.

A replica learns a value only once has_enough_proofs holds. Streams, reads, history files and the
copies of these hold only learned values, so they need no check of their own. ProofExchange applies
the same rule to the proven votes that no round can decide.
"""

from collections.abc import Collection

from polefuse.constants import REPLICA_COUNT
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Proof, ProofSaved
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import LOST_OUTCOME, Span


def has_enough_proofs(span: Span, proof_nodes: Collection[int]) -> bool:
    """Return whether span may be served, given the members that have a durable proof of it."""
    return len(proof_nodes) > REPLICA_COUNT // 2 or span.value.outcome == LOST_OUTCOME


class ProofExchange:
    """Copies the proofs of past frames that are undecided or stored as lost to a second member.

    Two restarted members are no quorum, and a lost frame gets no further round. No round could give
    such a frame another outcome than its proof, but that proof may be the only one.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        fence: Fence,
        writer: VoteWriter,
        learner: Learner,
        acceptor: Acceptor,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._fence = fence
        self._writer = writer
        self._learner = learner
        self._acceptor = acceptor
        self._proof_nodes: dict[tuple[int, int], set[int]] = {}  # by the start and stop of a span

    def find_outcome(self, frame: int) -> bytes | None:
        """Return the outcome of frame if two members have a proof of it."""
        spans = (span for span in self._list_shared_spans() if span.start <= frame < span.stop)
        return next((span.value.outcome for span in spans), None)

    def list_recoverable_spans(self) -> list[Span]:
        """Return the outcomes that two members prove for frames that are stored as lost."""
        lost = self._learner.lost
        return [
            Span(max(start, span.start), min(stop, span.stop), span.value)
            for span in self._list_shared_spans()
            for start, stop in lost.list_ranges()
            if start < span.stop and span.start < stop
        ]

    def send_proofs(self) -> None:
        """Send the members each proof that needs a second disk, unless a round will provide it."""
        previous, self._proof_nodes = self._proof_nodes, {}
        for record in self._acceptor.list_needed_proofs():
            span, key = record.span, (record.span.start, record.span.stop)
            self._proof_nodes[key] = previous.get(key, set())
            is_needed = self._writer.can_vote and not has_enough_proofs(
                span, self._proof_nodes[key]
            )
            if is_needed and (nodes := self._list_receivers(span)):
                self._writer.write_vote([], nodes, Proof(record))

    def receive_proof(self, node: int, message: Proof) -> None:
        """Save the proof that node has, and tell both replicas once it is durable."""
        span, own_node = message.record.span, self._membership.node
        if self._membership.epochs.items and self._acceptor.save_proof(message.record):
            self._proof_nodes.setdefault((span.start, span.stop), set())
            reply = ProofSaved(span.start, span.stop, (node, own_node))
            self._writer.write_vote([], reply.nodes, reply)

    def receive_saved(self, _node: int, message: ProofSaved) -> None:
        """Count the two members that have the proof."""
        if (nodes := self._proof_nodes.get((message.start, message.stop))) is not None:
            nodes.update(message.nodes)

    def _list_receivers(self, span: Span) -> tuple[int, ...]:
        """Return the reachable members of the newest epoch, unless span can expect a round."""
        members = self._membership.epochs.get_members(MAX_FRAME)
        fence_frames = {
            node: summary.fence_frame
            for node, summary in self._membership.get_current_summaries().items()
            if node in members
        }
        unfenced_count = sum(
            span.start > item for item in (self._fence.frame, *fence_frames.values())
        )
        is_live = span.start >= self._timeline.get_first_live_frame()
        has_round = is_live or unfenced_count > REPLICA_COUNT // 2
        is_lost = self._learner.lost.overlaps(span.start, span.stop)
        return tuple(fence_frames) if is_lost or not has_round else ()

    def _list_shared_spans(self) -> list[Span]:
        records = self._acceptor.list_needed_proofs() if self._proof_nodes else []
        return [
            span
            for span in (record.span for record in records)
            if has_enough_proofs(span, self._proof_nodes.get((span.start, span.stop), ()))
        ]
