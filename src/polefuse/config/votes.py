"""The acceptor of the Paxos round that decides the successor of a configuration.

The administrator's command is the proposer. The acceptors are the nodes that hold a replica in the
preceding configuration, so a spare node that is down costs no quorum.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from polefuse.config.configuration import Configuration, validate_successor
from polefuse.config.site import Node, Record, Site
from polefuse.constants import REPLICA_COUNT

Ballot = tuple[int, int]  # an attempt number, and a random number that identifies the proposer


class Proposal(Record, frozen=True):
    """Asks for a promise if successor is None, and otherwise for the acceptance of successor.

    A successor that is the base itself records that no lower ballot can decide anything. It is
    accepted with None as its successor, and decides nothing either.
    """

    base_checksum: str  # of the preceding configuration
    ballot: Ballot
    successor: Configuration | None = None


class Vote(Record, frozen=True, omit_defaults=True):
    """A node's durable state in the round that follows the configuration with base_checksum."""

    base_checksum: str
    promised: Ballot = (0, 0)
    accepted: Proposal | None = None
    # The node has voted in a later round and lost that round's base, so it casts no vote.
    is_incomplete: bool = False
    # The node has started without a record of its votes, and has not caught up since. It may have
    # promised and accepted anything, in this round or in a later one.
    lacks_earlier_votes: bool = False


def list_voters(site: Site) -> list[Node]:
    """Return the nodes that decide the next change of site."""
    node_ids = {replica.node for sector in site.sectors for replica in sector.replicas}
    return [node for node in site.nodes if node.id in node_ids]


def compute_vote_weights(site: Site) -> dict[Node, int]:
    """Return the weight of each voter. A quorum has more than half of their sum.

    The weights are equal unless one zone has half of the voters. That zone then weighs slightly
    less than the others together, so that a quorum survives the loss of any zone.
    """
    voters = list_voters(site)
    counts = Counter(node.failure_domain for node in voters)
    ((largest, largest_count),) = counts.most_common(1)
    other_count = len(voters) - largest_count
    if largest_count < other_count or len(counts) < REPLICA_COUNT:
        return dict.fromkeys(voters, 1)
    return {
        node: 2 * other_count - 1 if node.failure_domain == largest else 2 * largest_count
        for node in voters
    }


def is_quorum(weights: Mapping[Node, int], nodes: Iterable[Node]) -> bool:
    """Return whether nodes have more than half of the sum of weights."""
    return 2 * sum(weights.get(node, 0) for node in nodes) > sum(weights.values())


def intersects_every_quorum(weights: Mapping[Node, int], votes: Mapping[Node, Vote]) -> bool:
    """Return whether votes show every decision of which any voter in weights has a record."""
    known_weight = sum(
        weight
        for node, weight in weights.items()
        if node in votes and not votes[node].lacks_earlier_votes
    )
    return 2 * known_weight >= sum(weights.values()) or votes.keys() >= weights.keys()


def merge_votes(own: Vote, others: Iterable[Vote]) -> Vote:
    """Return a vote with the highest promise and the highest accepted proposal of one round."""
    votes = [own, *others]
    latest = max(votes, key=lambda vote: vote.accepted.ballot if vote.accepted else (0, 0))
    return Vote(own.base_checksum, max(vote.promised for vote in votes), latest.accepted)


def cast_vote(current: Configuration, vote: Vote, proposal: Proposal) -> Vote:
    """Return the state after proposal. Raise InputError if its successor cannot follow current."""
    if proposal.base_checksum != vote.base_checksum or proposal.ballot < vote.promised:
        return vote
    if proposal.successor is None:
        return replace(vote, promised=proposal.ballot)
    if vote.lacks_earlier_votes and proposal.ballot != vote.promised:
        return vote  # The ballot may predate a higher one that this node has forgotten.
    if proposal.successor == current:
        return Vote(vote.base_checksum, proposal.ballot, replace(proposal, successor=None))
    validate_successor(current, proposal.successor)
    return Vote(vote.base_checksum, proposal.ballot, proposal)
