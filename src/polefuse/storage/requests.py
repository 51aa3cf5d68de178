"""The requests that a Replica sends to its Storage, their completions, and vote log records.

The completion of a request with is_deferrable needs no wake-up of its own. The runtime may hold it
until just before the first input that follows the request, but must not hold it after that input.
"""

from enum import IntEnum
from typing import ClassVar, Final

import msgspec

from polefuse.storage.limits import MAX_FRAME, MAX_READ_BYTES
from polefuse.storage.values import (
    LOST_OUTCOME,
    NO_FRAME,
    NO_HISTORY,
    Ballot,
    Epoch,
    EpochSettings,
    HistoryEntry,
    Span,
)


class _Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Base of the vote log records."""


class PromiseRecord(_Record, frozen=True, tag=1):
    """The acceptor refuses ballots below ballot for the frames in [start, stop)."""

    ballot: Ballot
    start: int
    stop: int


class AcceptRecord(_Record, frozen=True, tag=2):
    """The acceptor accepted span at ballot."""

    ballot: Ballot
    span: Span
    witnessed_ballots: tuple[Ballot, ...] | None = None  # None in storage format 1
    # Another witness had accepted one of them too, or a quorum had, so span has no other outcome.
    is_proven: bool = False

    @property
    def has_proven_result(self) -> bool:
        """Whether this record alone shows that span can have no other outcome than its own."""
        return self.is_proven and self.span.value.outcome != LOST_OUTCOME

    def list_witnessed_ballots(self) -> tuple[Ballot, ...]:
        """Return the ballots at which a process that had seen all its votes on span accepted it."""
        return (self.ballot,) if self.witnessed_ballots is None else self.witnessed_ballots


class SealRecord(_Record, frozen=True, tag=3):
    """The acceptor casts no vote that depends on the epoch that the undecided frame may start."""

    frame: int
    members: tuple[int, ...] = ()  # of that epoch


class EpochsRecord(_Record, frozen=True, tag=4):
    """The decided epochs that the replica knows."""

    epochs: list[Epoch]
    paused_frame: int = NO_FRAME  # of the EpochList
    stale_bounds: list[int] = []  # of EpochList.stale_frames
    restored_target: EpochSettings | None = None  # of the EpochList, while it is pending


class ManifestRecord(_Record, frozen=True, tag=5):
    """The frames in the history files, as FrameSet bounds, and the expiry watermark."""

    stored_bounds: list[int]
    expiry_frame: int
    served_bounds: list[int] | None = None  # of the ServiceRecord; None in storage format 1
    # The other frames whose decided value is in the vote log, as their newest vote.
    logged_bounds: list[int] = []
    lost_bounds: list[int] = []  # the stored frames that are known to have LOST_OUTCOME
    # Storage format 3 used these four positions.
    reserved_1: object = None
    reserved_2: object = None
    reserved_3: object = None
    reserved_4: object = None
    skipped_bounds: list[int] = []  # of ServiceRecord.skipped


class LossRecord(_Record, frozen=True, tag=6):
    """The state of DiskLosses."""

    lost_bounds: list[int]  # the frames on which this disk may have lost votes
    # For the newest confirmed disks of all nodes, ascending: the end of the loss, and the node.
    confirmations: list[tuple[int, int]]

    @property
    def is_confirmed(self) -> bool:
        return self.lost_bounds[-1:] != [MAX_FRAME]

    def find_confirmed_frame(self, node: int) -> int:
        """Return the end of the newest confirmed loss of node, or 0 if there is none."""
        for frame, confirmed_node in reversed(self.confirmations):
            if confirmed_node == node:
                return frame
        return 0


NO_LOSSES: Final = LossRecord([], [])
MAX_CONFIRMATION_COUNT: Final = 16


def keep_newest_confirmations(confirmations: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Return those of confirmations that a LossRecord holds."""
    return sorted(set(confirmations))[-MAX_CONFIRMATION_COUNT:]


class FingerprintRecord(_Record, frozen=True, tag=7):
    """The status change time of the identity file. Storage adds and removes this record."""

    changed_ns: int
    inode: int = 0  # since storage format 4


class PlanRecord(_Record, frozen=True, tag=8):
    """The newest plan, for the application's state in it. Its vote may have been pruned."""

    frame: int
    plan: bytes


NO_PLAN: Final = PlanRecord(NO_FRAME, b"")

LogRecord = (
    LossRecord
    | PlanRecord
    | FingerprintRecord
    | PromiseRecord
    | AcceptRecord
    | SealRecord
    | EpochsRecord
    | ManifestRecord
)


class Lane(IntEnum):
    """Requests of one lane execute and complete in order. Lanes may run concurrently.

    A replica stops voting if HISTORY falls behind, so none of its requests may exceed the work
    for a few segments, and each role has at most one in flight.
    """

    VOTES = 0
    HISTORY = 1
    READS = 2


class LoadVotes(msgspec.Struct, frozen=True):
    """Read the vote log. This is a replica's first request."""

    lane: ClassVar[Lane] = Lane.VOTES
    is_deferrable: ClassVar[bool] = False


class WriteVotes(msgspec.Struct, frozen=True):
    """Append records durably. With is_checkpoint, they replace the whole vote log."""

    lane: ClassVar[Lane] = Lane.VOTES
    records: list[LogRecord]
    is_checkpoint: bool = False
    is_deferrable: bool = False


class WriteHistory(msgspec.Struct, frozen=True):
    """Store entries durably. With is_copy, skip those that the files already hold intact."""

    lane: ClassVar[Lane] = Lane.HISTORY
    entries: list[HistoryEntry]
    is_copy: bool = False
    is_deferrable: bool = False


class DeleteHistory(msgspec.Struct, frozen=True):
    """Delete a few of the history segments that lie entirely below expiry_frame."""

    lane: ClassVar[Lane] = Lane.HISTORY
    is_deferrable: ClassVar[bool] = True
    expiry_frame: int


class ReadHistory(msgspec.Struct, frozen=True):
    """Read consecutive entries from start, up to stop or until they hold max_bytes."""

    lane: ClassVar[Lane] = Lane.READS
    read_id: int
    start: int
    stop: int
    max_bytes: int = MAX_READ_BYTES
    is_deferrable: bool = False


class ScrubHistory(msgspec.Struct, frozen=True):
    """Find the first frame of [start, stop) that the files do not hold intact."""

    lane: ClassVar[Lane] = Lane.READS
    is_deferrable: ClassVar[bool] = True
    start: int
    stop: int


class FetchSegment(msgspec.Struct, frozen=True):
    """Copy the segment that begins at start from nodes into durable staged files named copy_id.

    The copy may end early. An outage that outlasts the segment is copied up to stop.
    """

    lane: ClassVar[Lane] = Lane.READS
    is_deferrable: ClassVar[bool] = False
    copy_id: str
    start: int
    stop: int
    nodes: tuple[int, ...]
    is_first: bool = False  # of this incarnation; it deletes the staged files of earlier ones


class InstallSegment(msgspec.Struct, frozen=True):
    """Store [start, stop) durably, from outages and the staged files of a FetchSegment."""

    lane: ClassVar[Lane] = Lane.HISTORY
    is_deferrable: ClassVar[bool] = False
    copy_id: str
    start: int
    stop: int
    outages: list[HistoryEntry]
    is_present: bool = False  # Nothing was staged, since the segment already holds the frames.


# A node executes these in its history processes, outside the order of their lane.
BulkRequest = ScrubHistory | FetchSegment
StorageRequest = (
    LoadVotes
    | WriteVotes
    | WriteHistory
    | DeleteHistory
    | ReadHistory
    | InstallSegment
    | BulkRequest
)


class StorageCompletion(msgspec.Struct, frozen=True):
    """The result of request. error is the operating system's message if it failed."""

    request: StorageRequest
    error: str | None = None
    records: list[LogRecord] = msgspec.field(default_factory=list)
    entries: list[HistoryEntry] = msgspec.field(default_factory=list)
    corrupt_record_count: int = 0
    damage_stop: int = 0  # of a ReadHistory without entries: the end of the unreadable frames
    intact_stop: int = 0  # of a BulkRequest: the end of the verified or fetched frames
    is_copy: bool = False  # of a LoadVotes: the files are a copy, or otherwise lack later votes
    host_history_id: int = NO_HISTORY  # of a LoadVotes: that of the HostRecord, unless is_unused
    misplaced_file_error: str | None = None  # of a ReadHistory; it may concern any file
    # Of a LoadVotes: the confirmations in the HostRecord.
    host_confirmations: list[tuple[int, int]] = msgspec.field(default_factory=list)
    is_present: bool = False  # of a FetchSegment: the local segment already holds the frames
    is_partial: bool = False  # of a DeleteHistory: expired segments may remain
    # Of a LoadVotes: the frames that have an outcome in the history files, but not in the manifest.
    unlisted_bounds: list[int] = msgspec.field(default_factory=list)
