"""Holds each vote's reply until the vote is durable."""

from collections import deque

import msgspec

from polefuse.replication.group import Group
from polefuse.replication.limits import (
    CHECKPOINT_INTERVAL_NS,
    DISK_RETRY_INTERVAL_NS,
    DISK_STALL_NS,
    MAX_PENDING_VOTE_WRITES,
    NEVER_NS,
)
from polefuse.replication.messages import Message
from polefuse.replication.storage_requests import LogRecord, ManifestRecord, WriteVotes


class _PendingWrite(msgspec.Struct, gc=False):
    submitted_ns: int
    node: int
    reply: Message | None


class VoteWriter:
    """Safeguard "sync before reply". After a failed write, only a checkpoint clears error."""

    def __init__(self, group: Group) -> None:
        self.error: str | None = None
        self.durable_manifest = ManifestRecord([], 0)
        self.checkpoint_ns = group.now.monotonic_ns
        self._group = group
        self._pending: deque[_PendingWrite] = deque()
        self._deferred_manifest: ManifestRecord | None = None

    @property
    def can_vote(self) -> bool:
        return self.error is None and len(self._pending) < MAX_PENDING_VOTE_WRITES

    @property
    def is_stalled(self) -> bool:
        now_ns = self._group.now.monotonic_ns
        return bool(self._pending) and now_ns - self._pending[0].submitted_ns > DISK_STALL_NS

    def write_vote(self, records: list[LogRecord], node: int, reply: Message | None) -> None:
        """Append records; send reply to node once they and all earlier ones are durable."""
        group = self._group
        if records and self._deferred_manifest is not None:
            records.append(self._deferred_manifest)
            self._deferred_manifest = None
        self._pending.append(_PendingWrite(group.now.monotonic_ns, node, reply))
        # This replica's own vote completes no quorum before a peer's reply arrives.
        group.effects.storage_requests.append(WriteVotes(records, False, node == group.node))

    def write_record(self, record: LogRecord) -> None:
        """Append a record for which no reply waits."""
        self.write_vote([record], self._group.node, None)

    def defer_manifest(self, manifest: ManifestRecord) -> None:
        """Write manifest with the next vote. Losing it only repeats the repair of some frames."""
        self._deferred_manifest = manifest

    def flush_manifest(self) -> None:
        """Write a deferred manifest that no vote has carried."""
        if self._deferred_manifest is not None and self.can_vote:
            manifest, self._deferred_manifest = self._deferred_manifest, None
            self.write_record(manifest)

    def write_checkpoint(self, records: list[LogRecord]) -> None:
        """Replace the vote log with records, of which the last is the manifest."""
        self.checkpoint_ns = NEVER_NS
        self._deferred_manifest = None
        self._pending.append(_PendingWrite(self._group.now.monotonic_ns, self._group.node, None))
        request = WriteVotes(records, is_checkpoint=True, is_deferrable=self.error is None)
        self._group.effects.storage_requests.append(request)

    def complete_write(self, request: WriteVotes, error: str | None) -> None:
        """Release the reply of the oldest pending write."""
        pending = self._pending.popleft()
        now_ns = self._group.now.monotonic_ns
        self.error = error
        if request.is_checkpoint:
            self.checkpoint_ns = now_ns + CHECKPOINT_INTERVAL_NS
        if error is not None:
            self.checkpoint_ns = min(self.checkpoint_ns, now_ns + DISK_RETRY_INTERVAL_NS)
            return
        if request.records and isinstance(request.records[-1], ManifestRecord):
            self.durable_manifest = request.records[-1]
        if pending.reply is not None:
            self._group.send_message((pending.node,), pending.reply)
