"""The Paxos acceptor of all registers of one sector."""

from typing import Final, NamedTuple

from polefuse.constants import PLAN_HORIZON_FRAMES
from polefuse.replication.fence import Fence, compute_vote_weight
from polefuse.replication.group import Group
from polefuse.replication.learner import Learner
from polefuse.replication.limits import (
    CACHED_FRAMES,
    EARLIEST_ACCEPT_NS,
    EARLIEST_PROMISE_NS,
    EPOCH_LEAD_FRAMES,
)
from polefuse.replication.messages import (
    Accept,
    Accepted,
    Decided,
    Message,
    Prepare,
    Promise,
    Reject,
    Seal,
    Sealed,
)
from polefuse.replication.storage_requests import AcceptRecord, LogRecord, PromiseRecord, SealRecord
from polefuse.replication.values import Ballot
from polefuse.replication.vote_writer import VoteWriter

_MAX_PROMISE_COUNT: Final = 128


class _Vote(NamedTuple):
    start: int
    stop: int
    ballot: Ballot
    record: PromiseRecord | AcceptRecord


def _build_vote(record: PromiseRecord | AcceptRecord) -> _Vote:
    frames = record.span if isinstance(record, AcceptRecord) else record
    return _Vote(frames.start, frames.stop, record.ballot, record)


class Acceptor:
    """Keeps each vote until its frames are in the history files (safeguard "vote retention")."""

    def __init__(self, group: Group, fence: Fence, learner: Learner, writer: VoteWriter) -> None:
        self._group = group
        self._fence = fence
        self._learner = learner
        self._writer = writer
        self._votes: list[_Vote] = []
        self._sealed_frame: int | None = None

    def restore_record(self, record: PromiseRecord | AcceptRecord | SealRecord) -> None:
        """Adopt a record of the vote log."""
        if isinstance(record, SealRecord):
            self._sealed_frame = record.frame
        else:
            self._add_vote(_build_vote(record))

    def list_records(self) -> list[LogRecord]:
        """Return the records from which restore_record rebuilds this state."""
        records: list[LogRecord] = [vote.record for vote in self._votes]
        if (sealed_frame := self.get_sealed_frame()) is not None:
            records.append(SealRecord(sealed_frame))
        return records

    def get_sealed_frame(self) -> int | None:
        """Return the undecided frame that may decide a new epoch."""
        frame = self._sealed_frame
        if frame is not None and (
            frame in self._learner.known or self._group.epochs.items[-1].first_frame > frame
        ):
            self._sealed_frame = None
        return self._sealed_frame

    def receive_prepare(self, node: int, message: Prepare) -> None:
        """Promise, and report the accepted values."""
        start, stop = message.start, message.stop
        vote = _build_vote(PromiseRecord(message.ballot, start, stop))
        if self._admit_vote(node, vote, message.revision, EARLIEST_PROMISE_NS):
            accepted = [
                old.record
                for old in self._votes
                if old.start < stop and start < old.stop and isinstance(old.record, AcceptRecord)
            ]
            weight = compute_vote_weight(start, self._fence.frame)
            self._cast_vote(node, vote, Promise(message.ballot, start, weight, accepted))

    def receive_accept(self, node: int, message: Accept) -> None:
        """Accept a value."""
        vote = _build_vote(AcceptRecord(message.ballot, message.span))
        if self._admit_vote(node, vote, message.revision, EARLIEST_ACCEPT_NS):
            weight = compute_vote_weight(vote.start, self._fence.frame)
            self._cast_vote(node, vote, Accepted(message.ballot, vote.start, weight))

    def receive_seal(self, node: int, message: Seal) -> None:
        """Promise not to vote in the possible new epoch until message.frame is decided."""
        group, epochs = self._group, self._group.epochs.items
        if (
            self._writer.can_vote
            and message.epoch_count == len(epochs)
            and message.frame > epochs[-1].first_frame
            and group.highest_frame + PLAN_HORIZON_FRAMES < message.frame + EPOCH_LEAD_FRAMES
            and self.get_sealed_frame() in (None, message.frame)
        ):
            self._sealed_frame = message.frame
            reply = Sealed(message.frame)
            self._writer.write_vote([SealRecord(message.frame)], node, reply)

    def prune_votes(self) -> None:
        """Drop the votes on stored frames, and bound the promises that a long outage leaves."""
        stored = self._learner.stored
        self._votes = [vote for vote in self._votes if not stored.covers(vote.start, vote.stop)]
        promises = [vote for vote in self._votes if isinstance(vote.record, PromiseRecord)]
        if len(promises) > _MAX_PROMISE_COUNT:
            # Promising more frames at a higher ballot is always safe.
            oldest = sorted(promises, key=lambda vote: vote.stop)[: -_MAX_PROMISE_COUNT // 2]
            ballot, start = max(vote.ballot for vote in oldest), min(vote.start for vote in oldest)
            self._add_vote(_build_vote(PromiseRecord(ballot, start, oldest[-1].stop)))

    def _admit_vote(self, node: int, vote: _Vote, revision: int, earliest_ns: int) -> bool:
        """Return whether to cast vote. If not, tell node about a decision or a higher ballot."""
        group = self._group
        start, stop, ballot, _ = vote
        # Safeguard "no vote after decision": the votes on a known frame may have been pruned.
        if self._learner.known.overlaps(start, stop):
            spans = self._learner.list_cached_spans(start, stop)[:CACHED_FRAMES]
            if spans and node != group.node:
                is_bulk = start < group.get_first_live_frame()
                group.send_message((node,), Decided(len(group.epochs.items), spans), is_bulk)
            return False
        for old_start, old_stop, old_ballot, _ in self._votes:
            if start < old_stop and old_start < stop and old_ballot > ballot:
                group.send_message((node,), Reject(ballot, start, old_ballot.number))
                return False
        return (
            self._writer.can_vote
            and not self._learner.is_backlogged
            # Only the local proposer knows that a damaged frame must not get a new value.
            and (node == group.node or not self._learner.damaged.overlaps(start, stop))
            # Safeguard "no early vote".
            and group.clock.is_synchronized
            and group.get_age_ns(stop - 1) >= earliest_ns
            and self._is_epoch_current(revision, stop - 1)
        )

    def _is_epoch_current(self, revision: int, last_frame: int) -> bool:
        """Safeguards "epoch match" and "seal". They extend to the frame that last_frame plans."""
        sealed_frame = self.get_sealed_frame()
        return revision == self._group.epochs.get_plan_revision(last_frame) and (
            sealed_frame is None
            or last_frame + PLAN_HORIZON_FRAMES < sealed_frame + EPOCH_LEAD_FRAMES
        )

    def _cast_vote(self, node: int, vote: _Vote, reply: Message) -> None:
        is_repeat = vote in self._votes
        if not is_repeat:
            self._add_vote(vote)
        self._writer.write_vote([] if is_repeat else [vote.record], node, reply)

    def _add_vote(self, vote: _Vote) -> None:
        if vote.start <= self._group.highest_frame:
            self._votes = [old for old in self._votes if not _supersedes(vote, old)]
        self._votes.append(vote)
        self._group.highest_frame = max(self._group.highest_frame, vote.stop - 1)


def _supersedes(new: _Vote, old: _Vote) -> bool:
    return (
        new.start <= old.start
        and old.stop <= new.stop
        and old.ballot <= new.ballot
        and (isinstance(new.record, AcceptRecord) or isinstance(old.record, PromiseRecord))
    )
