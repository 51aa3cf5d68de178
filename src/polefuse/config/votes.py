"""The acceptor of the Paxos round that decides the successor of a configuration.

The administrator's command is the proposer. The acceptors are the nodes that hold a replica in the
preceding configuration, so a spare node that is down costs no quorum.
"""

from msgspec.structs import replace

from polefuse.config.configuration import Configuration, validate_successor
from polefuse.config.site import Node, Record, Site

Ballot = tuple[int, int]  # an attempt number, and a random number that identifies the proposer


class Proposal(Record, frozen=True):
    """Asks for a promise if successor is None, and otherwise for the acceptance of successor."""

    base_checksum: str  # of the preceding configuration
    ballot: Ballot
    successor: Configuration | None = None


class Vote(Record, frozen=True):
    """A node's durable state in the round that follows the configuration with base_checksum."""

    base_checksum: str
    promised: Ballot = (0, 0)
    accepted: Proposal | None = None


def list_voters(site: Site) -> list[Node]:
    """Return the nodes of which a majority decides the next change of site."""
    node_ids = {replica.node for sector in site.sectors for replica in sector.replicas}
    return [node for node in site.nodes if node.id in node_ids]


def cast_vote(current: Configuration, vote: Vote, proposal: Proposal) -> Vote:
    """Return the state after proposal. Raise InputError if its successor cannot follow current."""
    if proposal.base_checksum != vote.base_checksum or proposal.ballot < vote.promised:
        return vote
    if proposal.successor is None:
        return replace(vote, promised=proposal.ballot)
    validate_successor(current, proposal.successor)
    return Vote(vote.base_checksum, proposal.ballot, proposal)
