"""Reads a replica's directory from outside the replica."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.limits import BULK_BATCH_BYTES, MAX_FRAME
from polefuse.storage.replica_directory import (
    IDENTITY_FILE_NAME,
    ReplicaDirectory,
    ReplicaLocation,
    read_location,
)
from polefuse.storage.requests import (
    AcceptRecord,
    EpochsRecord,
    ManifestRecord,
    SealRecord,
)
from polefuse.storage.values import HistoryEntry
from polefuse.storage.vote_log import VOTE_FILE_NAMES, VoteLog


class SavedReplica:
    """The vote log of the directory at path as it is now, and its history files.

    With reads_format_1, the caller must check whose the files of that storage format are.
    """

    def __init__(
        self, path: Path, location: ReplicaLocation | None = None, reads_format_1: bool = False
    ) -> None:
        self.path = path
        self.file_system = file_system = LocalFileSystem(path)
        self.location = location or read_location(file_system, IDENTITY_FILE_NAME, *VOTE_FILE_NAMES)
        self.directory = ReplicaDirectory(file_system, self.location)
        self.has_identity = self.directory.load_identity()
        if reads_format_1 and not (self.has_identity or self.location):
            self.directory.adopt_headerless_files("")
        self.vote_log = VoteLog(self.directory)
        self.records, _ = self.vote_log.load_records()
        self.history = HistoryFiles(self.directory)
        self.epochs, self.manifest = [], ManifestRecord([], 0)
        for record in self.records:
            if isinstance(record, EpochsRecord):
                self.epochs = record.epochs
            elif isinstance(record, ManifestRecord):
                self.manifest = record
        if self.epochs:
            self.directory.history_id = self.epochs[0].history_id
        self.votes = [record for record in self.records if isinstance(record, AcceptRecord)]
        # The stored and the expired frames, and those whose decided value is in the vote log.
        self.known = FrameSet(self.manifest.stored_bounds)
        logged = FrameSet(self.manifest.logged_bounds).subtract(self.known)
        self.logged_entries = {
            span.start: HistoryEntry(span.start, span.stop, span.value.outcome)
            for span in (vote.span for vote in sorted(self.votes, key=lambda vote: vote.ballot))
            if span.start in logged and span.stop == span.start + 1
        }
        for frame in self.logged_entries:
            self.known.add_range(frame, frame + 1)

    def add_proven_results(self, peer_votes: Sequence[AcceptRecord]) -> None:
        """Count as known the newest results that votes prove, although no manifest lists them.

        peer_votes are those of other nodes.
        """
        witnessed = {
            (ballot, vote.span) for vote in peer_votes for ballot in vote.list_witnessed_ballots()
        }
        for vote in self.votes:
            span, ballots = vote.span, vote.list_witnessed_ballots()
            is_proven = vote.is_proven or any((item, span) in witnessed for item in ballots)
            if (
                replace(vote, is_proven=is_proven).has_proven_result
                and span.stop == span.start + 1
                and span.value.next_epoch is None  # An entry would omit it.
                and span.start not in self.known
            ):
                self.logged_entries[span.start] = HistoryEntry(
                    span.start, span.stop, span.value.outcome
                )
                self.known.add_range(span.start, span.stop)

    def add_unlisted_results(self) -> None:
        """Count as known the results in the history files that no manifest lists yet.

        Those after an undecided seal are left out, since the vote log may lack their epoch.
        """
        if self.vote_log.has_lost_batches:
            return
        seals = (item.frame for item in self.records if isinstance(item, SealRecord))
        stop = min((frame + 1 for frame in seals if frame not in self.known), default=MAX_FRAME)
        unlisted = self.history.find_outcomes(FrameSet((0, stop)).subtract(self.known))
        for start, stop in unlisted.list_ranges():
            self.known.add_range(start, stop)

    @property
    def stop_frame(self) -> int:
        """The frame after the newest known one."""
        return max(self.known.bounds, default=0)

    @property
    def voted_stop_frame(self) -> int:
        """The frame after the newest one that is known or has a vote."""
        return max([self.stop_frame, *(vote.span.stop for vote in self.votes)])

    def iterate_entries(self, frames: FrameSet) -> Iterator[HistoryEntry]:
        """Yield the entries of frames that are intact, in frame order."""
        for frame, stop in frames.list_ranges():
            while frame < stop:
                if entry := self.logged_entries.get(frame):
                    entries = [entry]
                else:
                    entries = self.history.read_entries(frame, stop, BULK_BATCH_BYTES)
                yield from entries
                if entries:
                    frame = entries[-1].stop
                else:
                    later_frames = (item for item in self.logged_entries if item > frame)
                    frame = min([self.history.find_damage_stop(frame), *later_frames])
