"""Chooses the value that phase 2 must propose, from the promises of phase 1.

Machines that were rolled back to snapshots are identical to machines after a power failure. So only
a witness, a member whose process has run since before a frame, is known to report all its votes on
it. Two witnesses intersect every earlier quorum, and the rule of Paxos applies. With fewer, a round
proposes only a value that the votes prove to be the frame's only one, or else LOST_OUTCOME.
"""

import itertools
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from polefuse.constants import REPLICA_COUNT
from polefuse.replication.consensus.voters import Voters
from polefuse.replication.messages import Promise
from polefuse.storage.requests import AcceptRecord
from polefuse.storage.values import LOST_OUTCOME, Ballot, Value


class Selection(NamedTuple):
    """The value for [start, stop). None means that the frames were never decided."""

    start: int
    stop: int
    value: Value | None


def select_values(
    start: int, stop: int, promises: Mapping[int, Promise], voters: Voters, is_uncertain: bool
) -> Iterator[Selection]:
    """Split [start, stop) by the value that each frame must get. promises is by node.

    With is_uncertain, two voters are known to have lost their votes on these frames.
    """
    members = [promises[node] for node in voters.members if node in promises]
    # A lone survivor has taken part in every decision that is not uncertain.
    quorum_size = 1 if len(voters.members) == 1 and not is_uncertain else REPLICA_COUNT // 2 + 1
    accepted = [record for promise in promises.values() for record in promise.accepted]
    edges = {edge for record in accepted for edge in (record.span.start, record.span.stop)}
    edges.update(promise.witness_frame for promise in members)
    bounds = [start, *sorted(edge for edge in edges if start < edge < stop), stop]
    for frame, part_stop in itertools.pairwise(bounds):
        records = sorted((item for item in accepted if _covers(item, frame)), key=_get_ballot)
        values = [record.span.value for record in records]
        value = values[-1] if values else None
        # A disk may have returned since a round declared the frame lost.
        result = next((item for item in reversed(values) if item.outcome != LOST_OUTCOME), None)
        if proof := next((item for item in reversed(records) if item.has_proven_result), None):
            value = proof.span.value
        elif result and _is_proven(result, frame, members, quorum_size):
            value = result
        elif is_uncertain:
            value = Value(LOST_OUTCOME)
        elif sum(frame >= promise.witness_frame for promise in members) < quorum_size:
            # With one lost disk, a replica outside the round may have learned the epoch.
            value = Value(LOST_OUTCOME, next_epoch=value.next_epoch if value else None)
        yield Selection(frame, part_stop, value)


def _get_ballot(record: AcceptRecord) -> Ballot:
    return record.ballot


def _covers(record: AcceptRecord, frame: int) -> bool:
    return record.span.start <= frame < record.span.stop


def _is_proven(value: Value, frame: int, promises: list[Promise], quorum_size: int) -> bool:
    """Return whether quorum_size witnesses have accepted value for frame at one ballot."""
    vote_counts = Counter[Ballot]()
    for promise in promises:
        records = [
            item for item in promise.accepted if _covers(item, frame) and item.span.value == value
        ]
        vote_counts.update({ballot for item in records for ballot in item.list_witnessed_ballots()})
    return max(vote_counts.values(), default=0) >= quorum_size
