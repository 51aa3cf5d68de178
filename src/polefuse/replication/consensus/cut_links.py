"""Detects a cut link between the two peers of a distant member, from the votes that it counts."""

from typing import Final

from polefuse.replication.limits import LIVE_FRAMES
from polefuse.replication.messages import Accept, Accepted

# The votes on the previous frame may still be in transit.
_MIN_UNANSWERED_FRAMES: Final = 2


class CutLinks:
    """A peer that is asked to vote by the other one, and does not, may not receive from it."""

    def __init__(self, node: int) -> None:
        self._node = node
        # The first and the last frame without a vote, by proposer and voter.
        self._unanswered_frames: dict[tuple[int, int], tuple[int, int]] = {}

    def observe_accept(self, accept: Accept) -> None:
        """Expect the vote of the other peer, if the peer's accept asks for it."""
        proposer, frame = accept.ballot.node, accept.span.start
        for voter in accept.learners:
            if voter not in (proposer, self._node):
                first_frame, _ = self._unanswered_frames.get((proposer, voter), (frame, frame))
                self._unanswered_frames[proposer, voter] = first_frame, frame

    def observe_vote(self, voter: int, vote: Accepted) -> None:
        """Note that voter receives from the proposer of vote."""
        self._unanswered_frames.pop((vote.ballot.node, voter), None)

    def count_unanswered_frames(self, proposer: int, frame: int) -> int:
        """Return for how many frames before frame the other peer has not voted for proposer."""
        for (node, _), (first_frame, last_frame) in self._unanswered_frames.items():
            if node == proposer and frame < last_frame + LIVE_FRAMES:
                return frame - first_frame
        return 0

    def list_cut_nodes(self, frame: int) -> list[int]:
        """Return the peers that have missed the proposals of the frames before frame."""
        return [
            voter
            for (_, voter), (first_frame, last_frame) in self._unanswered_frames.items()
            if first_frame + _MIN_UNANSWERED_FRAMES <= frame < last_frame + LIVE_FRAMES
        ]
