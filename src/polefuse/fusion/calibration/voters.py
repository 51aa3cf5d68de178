"""Tests whether most road users vote for a turned or late sensor, counting each of them once.

A faulty sensor displaces every road user that it sees. A trailer or a radar ghost casts the same
votes, but accompanies only a minority. voter_evidence is a cumulative sum over road users, which
rises if over two thirds of them vote. Counts of sightings are in units of independent ones.
"""

from typing import Final

from polefuse.fusion.calibration.state import MAX_VOTERS
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel

MIN_VOTER_EVIDENCE: Final = 6.0  # for an exclusion
_MAX_VOTER_EVIDENCE: Final = 9.0
_MIN_VOTE_COUNT: Final = 0.5
_MIN_MATCH_COUNT: Final = 3.0
_DUPLICATE_GAIN: Final = 1.0
_DISPLACEMENT_GAIN: Final = 2.0  # the pole has no match for the road user, unlike beside a trailer
_MATCH_COST: Final = 2.0


@internal_kernel
def _get_voter(monitor: Record, object_id: int) -> Record:
    """Return the record of object_id, which replaces the oldest one if it is new."""
    for index in range(min(monitor.voter_count, MAX_VOTERS)):
        if monitor.voters[index].object_id == object_id:
            return monitor.voters[index]
    voter = monitor.voters[monitor.voter_count % MAX_VOTERS]
    monitor.voter_count += 1
    voter.object_id = object_id
    voter.vote_count = voter.match_count = voter.gain = voter.cost = 0.0
    return voter


@internal_kernel
def record_vote(monitor: Record, object_id: int, novelty: float, is_matched: bool) -> None:
    """Count object_id as a voter, and refund any cost of its matches in other sensors' views."""
    voter = _get_voter(monitor, object_id)
    voter.vote_count += novelty
    if voter.vote_count >= _MIN_VOTE_COUNT and not voter.gain:
        voter.gain = _DUPLICATE_GAIN if is_matched else _DISPLACEMENT_GAIN
        evidence = monitor.voter_evidence + voter.gain + voter.cost
        monitor.voter_evidence = min(evidence, _MAX_VOTER_EVIDENCE)


@internal_kernel
def record_match(monitor: Record, object_id: int, novelty: float) -> None:
    """Count object_id against a fault, once it has _MIN_MATCH_COUNT matches without a vote."""
    voter = _get_voter(monitor, object_id)
    voter.match_count += novelty
    if voter.match_count >= _MIN_MATCH_COUNT and not (voter.gain or voter.cost):
        voter.cost = min(_MATCH_COST, monitor.voter_evidence)
        monitor.voter_evidence -= voter.cost
