"""Holds each vote's reply until the vote is durable."""

from collections import deque
from typing import Final

import msgspec

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import (
    CHECKPOINT_INTERVAL_NS,
    DISK_RETRY_INTERVAL_NS,
    DISK_STALL_NS,
    MAX_PENDING_VOTE_WRITES,
    NEVER_NS,
)
from polefuse.replication.messages import Message
from polefuse.replication.outbox import Outbox
from polefuse.storage.requests import LogRecord, LossRecord, ManifestRecord, WriteVotes

# Three such writes in turn do not fit between a late close and the deadline.
_SLOW_WRITE_NS: Final = 20 * MILLISECOND_NS
_MIN_SLOW_WRITE_COUNT: Final = 16  # Fewer can be due to a queue.


class _PendingWrite(msgspec.Struct, gc=False):
    request: WriteVotes
    submitted_ns: int
    replies: list[tuple[tuple[int, ...], Message]]  # each with its receivers


class VoteWriter:
    """After a failed write, only a checkpoint clears error."""

    def __init__(self, timeline: Timeline, outbox: Outbox) -> None:
        self.error: str | None = None
        self.durable_manifest = ManifestRecord([], 0)
        self.durable_losses: LossRecord | None = None
        self.checkpoint_ns = timeline.now.monotonic_ns
        # The sectors of a node start together, but must not write their history together.
        self._stagger_ns = CHECKPOINT_INTERVAL_NS * timeline.phase_ns // FRAME_PERIOD_NS
        self._timeline = timeline
        self._outbox = outbox
        self._pending: deque[_PendingWrite] = deque()
        self._deferred_manifest: ManifestRecord | None = None
        self._has_voted = False  # since the latest call of flush_manifest
        self._slow_write_count = 0  # in a row, of the writes with replies

    @property
    def can_vote(self) -> bool:
        return self.error is None and len(self._pending) < MAX_PENDING_VOTE_WRITES

    @property
    def is_stalled(self) -> bool:
        now_ns = self._timeline.now.monotonic_ns
        return bool(self._pending) and now_ns - self._pending[0].submitted_ns > DISK_STALL_NS

    @property
    def is_slow(self) -> bool:
        """Whether each of the latest votes has waited long for its write."""
        return self._slow_write_count >= _MIN_SLOW_WRITE_COUNT

    @property
    def is_overdue(self) -> bool:
        """Whether writes fail, or a reply has waited for one for half a frame period."""
        oldest_ns = self._timeline.now.monotonic_ns - FRAME_PERIOD_NS // 2
        is_late = any(item.replies and item.submitted_ns < oldest_ns for item in self._pending)
        return is_late or not self.can_vote

    def write_vote(
        self,
        records: list[LogRecord],
        nodes: tuple[int, ...],
        reply: Message | None,
        is_deferrable: bool = False,
    ) -> None:
        """Append records; send reply to nodes once they and all earlier ones are durable."""
        if records and self._deferred_manifest is not None:
            records.append(self._deferred_manifest)
            self._deferred_manifest, self._has_voted = None, True
        requests, pending = self._outbox.effects.storage_requests, self._pending
        last = pending[-1].request if requests and pending else None
        if last and last is requests[-1] and not (last.is_checkpoint or last.is_deferrable):
            last.records.extend(records)  # The caller has not taken it yet.
        else:
            requests.append(request := WriteVotes(records, False, is_deferrable))
            pending.append(_PendingWrite(request, self._timeline.now.monotonic_ns, []))
        if reply is not None:
            pending[-1].replies.append((nodes, reply))

    def write_record(self, record: LogRecord) -> None:
        """Append a record for which no reply waits."""
        self.write_vote([record], (), None, is_deferrable=True)

    def defer_manifest(self, manifest: ManifestRecord) -> None:
        """Write manifest with the next vote. Losing it only repeats the repair of some frames."""
        self._deferred_manifest = manifest

    def flush_manifest(self) -> None:
        """Write a deferred manifest unless a vote has carried one since the previous call.

        After a power failure of all members, any two can then read the frames that it lists.
        """
        has_voted, self._has_voted = self._has_voted, False
        if self._deferred_manifest is not None and self.can_vote and not has_voted:
            manifest, self._deferred_manifest = self._deferred_manifest, None
            self.write_record(manifest)

    def write_checkpoint(self, records: list[LogRecord]) -> None:
        """Replace the vote log with records, of which the last is the manifest."""
        self.checkpoint_ns = NEVER_NS
        self._deferred_manifest = None
        request = WriteVotes(records, is_checkpoint=True, is_deferrable=self.error is None)
        self._pending.append(_PendingWrite(request, self._timeline.now.monotonic_ns, []))
        self._outbox.effects.storage_requests.append(request)

    def complete_write(self, request: WriteVotes, error: str | None) -> None:
        """Release the reply of the oldest pending write."""
        pending = self._pending.popleft()
        if pending.request is not request:
            fail_invariant("a vote write completed out of order, so a reply could precede its sync")
        now_ns = self._timeline.now.monotonic_ns
        self.error = error
        if pending.replies:
            is_slow = now_ns - pending.submitted_ns > _SLOW_WRITE_NS
            self._slow_write_count = self._slow_write_count + 1 if is_slow else 0
        if request.is_checkpoint:
            self.checkpoint_ns = now_ns + CHECKPOINT_INTERVAL_NS - self._stagger_ns
            self._stagger_ns = 0
        if error is not None:
            self.checkpoint_ns = min(self.checkpoint_ns, now_ns + DISK_RETRY_INTERVAL_NS)
            return
        for record in request.records:
            if isinstance(record, ManifestRecord):
                self.durable_manifest = record
            elif isinstance(record, LossRecord):
                self.durable_losses = record
        for nodes, reply in pending.replies:
            self._outbox.send_message(nodes, reply)
