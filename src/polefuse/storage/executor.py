"""Executes a Replica's storage requests on a FileSystem."""

import itertools
from collections.abc import Callable, Sequence
from typing import Final

import msgspec

from polefuse.storage.copy_detection import (
    RESTORED_MARKER_NAME,
    detect_copy,
    detect_rollback,
    read_fingerprint,
)
from polefuse.storage.file_system import FileSystem
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.host_record import HostRecord
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.replica_directory import (
    MisplacedFileError,
    ReplicaDirectory,
    ReplicaLocation,
)
from polefuse.storage.requests import (
    DeleteHistory,
    EpochsRecord,
    FetchSegment,
    FingerprintRecord,
    InstallSegment,
    LoadVotes,
    LogRecord,
    LossRecord,
    ManifestRecord,
    ReadHistory,
    ScrubHistory,
    StorageCompletion,
    StorageRequest,
    WriteHistory,
    WriteVotes,
    keep_newest_confirmations,
)
from polefuse.storage.values import NO_HISTORY, Epoch
from polefuse.storage.vote_log import VOTE_FILE_NAMES, VOTE_FILE_PREFIX, VoteLog

# Storage keeps a part of these records, for file headers and the HostRecord.
_TRACKED_RECORD_TYPES: Final = frozenset((EpochsRecord, LossRecord))


class Storage:
    """The files of one run of a sector replica. Create a new Storage for each new Replica.

    Files of storage format 1 do not name their location, so owns_epochs judges them instead.
    """

    def __init__(
        self,
        file_system: FileSystem,
        location: ReplicaLocation | None = None,
        owns_epochs: Callable[[list[Epoch]], bool] = lambda _: False,
    ) -> None:
        self._file_system = file_system
        self._owns_epochs = owns_epochs
        self._directory = ReplicaDirectory(file_system, location)
        self._vote_log = VoteLog(self._directory)
        self._history_files = HistoryFiles(self._directory)
        self._is_copy = self._is_new_instance = False
        self._fingerprint = FingerprintRecord(0)
        self._host = HostRecord(NO_HISTORY, 0, (0, 0), [])
        self._confirmations: list[tuple[int, int]] = []  # of this run's latest LossRecord
        self._is_latest_directory = False  # of the HostRecord

    @property
    def history_id(self) -> int:
        """The history to which the files belong; NO_HISTORY until that is known."""
        return self._directory.history_id

    def execute_requests(self, requests: Sequence[StorageRequest]) -> list[StorageCompletion]:
        """Execute requests in order, blocking, and return one completion for each.

        Consecutive vote appends share one fsync. An OSError becomes the completion's error.
        Calls for different lanes may run in different threads at once.
        """
        if len(requests) == 1:
            return [self._execute_request(requests[0])]
        completions: list[StorageCompletion] = []
        for is_append, group in itertools.groupby(requests, _is_vote_append):
            if is_append:
                appends = [request for request in group if isinstance(request, WriteVotes)]
                records = [record for request in appends for record in request.records]
                error = self._execute_request(WriteVotes(records)).error
                completions.extend(StorageCompletion(request, error) for request in appends)
            else:
                completions.extend(map(self._execute_request, group))
        return completions

    def locate_vote_append(self) -> tuple[str, int]:
        """Return the file and the offset at which the vote log continues."""
        return self._vote_log.locate_append()

    def encode_votes(self, requests: list[StorageRequest]) -> tuple[int, bytes] | None:
        """Return the offset and the data with which the caller can execute requests itself.

        It does no I/O, and returns None unless requests only append votes to allocated space.
        Once the data is durable, complete_votes must be the next call for the votes' lane.
        """
        records: list[LogRecord] = []
        for request in requests:
            if not isinstance(request, WriteVotes) or request.is_checkpoint:
                return None
            records += request.records
        is_plain = _TRACKED_RECORD_TYPES.isdisjoint(map(type, records))
        is_plain &= not self._host.is_unused  # The first vote syncs the host record.
        return self._vote_log.encode_append(records) if records and is_plain else None

    def complete_votes(self, requests: list[StorageRequest]) -> list[StorageCompletion]:
        """Return the completions of the requests of encode_votes."""
        self._vote_log.complete_append()
        appends = (request for request in requests if isinstance(request, WriteVotes))
        self._update_host_record([record for request in appends for record in request.records])
        return list(map(StorageCompletion, requests))

    def _execute_request(self, request: StorageRequest) -> StorageCompletion:
        try:
            match request:
                case WriteVotes() if not request.is_checkpoint:
                    if self.history_id == NO_HISTORY:
                        self._vote_log.verify_files()
                    self._update_history_id(request.records)
                    self._vote_log.append_records(request.records)
                    self._update_host_record(request.records)
                case WriteVotes(records):
                    self._write_checkpoint(records)
                    self._update_host_record(records)
                case WriteHistory(entries, is_copy):
                    self._history_files.write_entries(entries, skip_existing=is_copy)
                case ReadHistory():
                    return self._read_history(request)
                case DeleteHistory(expiry_frame):
                    is_partial = self._history_files.delete_segment_batch(expiry_frame)
                    return StorageCompletion(request, is_partial=is_partial)
                case ScrubHistory(start, stop):
                    intact_stop, _ = self._history_files.verify_frames(start, stop)
                    return StorageCompletion(request, intact_stop=intact_stop)
                case FetchSegment():
                    return StorageCompletion(request, "only a history process reaches the peers")
                case InstallSegment():
                    self._history_files.install_segment(request)
                case LoadVotes():
                    return self._load_votes(request)
        except MisplacedFileError as error:
            return StorageCompletion(request, str(error), misplaced_file_error=str(error))
        except OSError as error:
            return StorageCompletion(request, error.strerror or str(error))
        return StorageCompletion(request)

    def _read_history(self, request: ReadHistory) -> StorageCompletion:
        entries = self._history_files.read_entries(request.start, request.stop, request.max_bytes)
        return StorageCompletion(
            request,
            entries=entries,
            damage_stop=0 if entries else self._history_files.find_damage_stop(request.start),
            misplaced_file_error=self._directory.describe_misplaced_file(),
        )

    def _load_votes(self, request: LoadVotes) -> StorageCompletion:
        directory = self._directory
        directory.history_id = NO_HISTORY  # An earlier attempt may have read a misplaced file.
        if not (has_identity := directory.load_identity()):
            directory.adopt_headerless_files(VOTE_FILE_PREFIX)
        self._vote_log = VoteLog(directory)
        records, damaged_file_count = self._vote_log.load_records()
        epochs = self._update_history_id(records)
        # In a later history, a file without a header is only damaged.
        is_format_1 = directory.history_id == 0
        for name in filter(self._file_system.has_file, VOTE_FILE_NAMES):
            if not directory.verify_file(name) and is_format_1 and not self._owns_epochs(epochs):
                raise MisplacedFileError(name, "it belongs to another site or sector")
        if not has_identity and is_format_1:
            directory.adopt_headerless_files("")
        payload = directory.record_format.decode_record(self._file_system.read_host_record())
        if payload is not None:
            self._host = msgspec.msgpack.decode(payload, type=HostRecord)
        host, position = self._host, self._vote_log.position
        is_intact = not detect_rollback(host, directory.history_id, position, records)
        is_latest = is_intact and any(
            isinstance(item, FingerprintRecord) and item.changed_ns == host.changed_ns
            for item in records
        )
        self._is_copy = (
            detect_copy(self._file_system, records, is_latest)
            or self._vote_log.has_lost_batches
            or bool(epochs and payload is not None and not is_intact)
        )
        self._is_latest_directory = is_latest and not self._is_copy
        self._is_new_instance = self._is_copy or not epochs
        is_followed = bool(epochs) and host.history_id == directory.history_id
        return StorageCompletion(
            request,
            records=[record for record in records if not isinstance(record, FingerprintRecord)],
            corrupt_record_count=damaged_file_count,
            is_copy=self._is_copy,
            host_history_id=NO_HISTORY if host.is_unused else host.history_id,
            host_confirmations=host.confirmations if is_followed else [],
            unlisted_bounds=self._find_unlisted_frames(records).bounds if epochs else [],
        )

    def _find_unlisted_frames(self, records: list[LogRecord]) -> FrameSet:
        frames = FrameSet((0, MAX_FRAME))
        manifests = [record for record in records if isinstance(record, ManifestRecord)]
        if manifests:
            frames = frames.subtract(FrameSet(manifests[-1].stored_bounds))
        try:
            return self._history_files.find_outcomes(frames)
        except OSError:  # A replica starts without its history, and a read reports the error.
            return FrameSet()

    def _write_checkpoint(self, records: list[LogRecord]) -> None:
        self._vote_log.verify_files()
        # A snapshot would otherwise share its fingerprint with the directory that it was taken of.
        self._directory.save_identity(self._is_new_instance)
        self._is_new_instance = False
        self._update_history_id(records)
        fingerprint = read_fingerprint(self._file_system)
        self._vote_log.write_checkpoint([fingerprint, *records])
        self._fingerprint = fingerprint
        if self._is_copy:
            # records now say that the directory is a copy.
            self._file_system.delete(RESTORED_MARKER_NAME)
            self._is_copy = False

    def _update_host_record(self, written: list[LogRecord]) -> None:
        # A node that starts without its volume must not forget it.
        if (history_id := self._directory.history_id) == NO_HISTORY:
            return
        host, changed_ns = self._host, self._fingerprint.changed_ns
        is_new = host.history_id != history_id or host.changed_ns != changed_ns
        was_unused = host.is_unused or host.history_id == NO_HISTORY
        if host.history_id != history_id:
            host = self._host = HostRecord(history_id, changed_ns, (0, 0), [])
        elif is_new:
            # After a command such as chmod, the previous fingerprint is that of a snapshot.
            host.select_directory(changed_ns, keeps_latest=not self._is_latest_directory)
        self._is_latest_directory = True
        if was_unused:
            host.is_unused, is_new = not any(map(_shows_history, written)), True
        host.position = max(host.position, self._vote_log.position)
        for record in written:
            if isinstance(record, LossRecord):
                # The replica withdraws a confirmation only if an administrator has discarded it.
                kept = [item for item in host.confirmations if item not in self._confirmations]
                host.confirmations = keep_newest_confirmations(kept + record.confirmations)
                self._confirmations = record.confirmations
        content = self._directory.record_format.encode_record(msgspec.msgpack.encode(host))
        self._file_system.write_host_record(content, is_synced=is_new)

    def _update_history_id(self, records: list[LogRecord]) -> list[Epoch]:
        """Let new files name the history of the newest epochs in records, and return those."""
        for record in reversed(records):
            if isinstance(record, EpochsRecord) and record.epochs:
                self._directory.history_id = record.epochs[0].history_id
                return record.epochs
        return []


def _shows_history(record: LogRecord) -> bool:
    """Return whether record can stem from a decided frame. The first takes all three votes."""
    if isinstance(record, ManifestRecord):
        return bool(record.stored_bounds or record.served_bounds)
    if isinstance(record, LossRecord):
        return bool(record.confirmations)
    return not isinstance(record, EpochsRecord)


def _is_vote_append(request: StorageRequest) -> bool:
    return isinstance(request, WriteVotes) and not request.is_checkpoint
