"""A node's vote on the next configuration, with the copy that outlives its data directory."""

from collections.abc import Mapping
from typing import Final, Literal

from msgspec.structs import replace

from polefuse.config.configuration import Configuration
from polefuse.config.site import Record
from polefuse.config.votes import (
    Proposal,
    Vote,
    cast_vote,
    compute_vote_weights,
    intersects_every_quorum,
    merge_votes,
)

UNKNOWN_VOTE: Final = Vote("", lacks_earlier_votes=True)


class HostVote(Record, frozen=True):
    """The content of the file in the host directory."""

    vote: Vote = UNKNOWN_VOTE
    # The highest of any base on which the node has voted. A command can combine an older site with
    # a newer access list, so their sum would not show a lost revision.
    site_revision: int = 0
    access_revision: int = 0
    format_version: Literal[1] = 1


class ConfigurationAcceptor:
    """The state of node in memory. vote belongs in its data directory, and host_vote on its host.

    A vote on another base is kept, since the node may yet fetch that base again.
    """

    def __init__(self, node: int, vote: Vote, host_vote: HostVote) -> None:
        self.vote, self.host_vote = vote, host_vote
        self._node = node

    def set_base(self, base: Configuration) -> None:
        """Enter the round that follows base. Call it before the methods that use a round."""
        self._base, self._base_checksum = base, base.compute_checksum()

    def trust_released_vote(self, has_vote_file: bool, is_copy: bool) -> None:
        """Adopt the directory of version 0.2.0 or earlier, which had no vote before its first."""
        if not has_vote_file:
            self.vote = Vote("", lacks_earlier_votes=is_copy)
        if self.host_vote.vote == UNKNOWN_VOTE:
            self._mark_host_vote(self.vote.lacks_earlier_votes)

    def distrust_snapshot(self) -> None:
        """Note that the data directory is a copy, which may have been rolled back with its host."""
        if self.host_vote.vote in (self.vote, Vote("")):
            self._mark_host_vote(lacks_earlier_votes=True)

    def trust_new_generation(self) -> None:
        """Note that the base starts a generation, so that no earlier vote matters."""
        self._mark_host_vote(lacks_earlier_votes=False)

    def get_vote(self) -> Vote:
        """Return the state in the round that follows the base."""
        base, host = self._base, self.host_vote
        vote = max(
            (item for item in (host.vote, self.vote) if item.base_checksum == self._base_checksum),
            key=lambda item: (item.promised, item.accepted.ballot if item.accepted else (0, 0)),
            default=Vote(self._base_checksum),
        )
        is_incomplete = (
            host.site_revision > base.site.revision or host.access_revision > base.access.revision
        )
        # The data directory cannot vouch for itself, since it may be a volume snapshot.
        lacks_votes = host.vote.lacks_earlier_votes
        return replace(vote, is_incomplete=is_incomplete, lacks_earlier_votes=lacks_votes)

    def recover_vote(self, peer_votes: Mapping[int, Vote]) -> None:
        """Catch up with peer_votes, by node ID, if they show all that this node can have forgotten.

        The peers must have reported them since this node started.
        """
        own, weights = self.get_vote(), compute_vote_weights(self._base.site)
        if not own.lacks_earlier_votes or own.is_incomplete:
            return
        answers = {**peer_votes, self._node: own}
        votes = {
            node: vote
            for node in weights
            if (vote := answers.get(node.id))
            and vote.base_checksum == own.base_checksum
            and not vote.is_incomplete
        }
        if intersects_every_quorum(weights, votes):
            self._set_vote(merge_votes(own, votes.values()))

    def record_vote(self, proposal: Proposal) -> bool:
        """Vote on proposal, and return whether it has a promise or an acceptance."""
        current = self.get_vote()
        if current.is_incomplete:
            return False  # The vote of the later round is needed again once its base is fetched.
        if (vote := cast_vote(self._base, current, proposal)) is not current:
            self._set_vote(vote)
        return vote is not current

    def _set_vote(self, vote: Vote) -> None:
        self.vote = vote
        self.host_vote = HostVote(vote, self._base.site.revision, self._base.access.revision)

    def _mark_host_vote(self, lacks_earlier_votes: bool) -> None:
        vote = replace(self.host_vote.vote, lacks_earlier_votes=lacks_earlier_votes)
        self.host_vote = replace(self.host_vote, vote=vote)
