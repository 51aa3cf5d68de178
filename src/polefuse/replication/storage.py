"""Executes a Replica's storage requests on a FileSystem."""

import itertools
from collections.abc import Sequence

from polefuse.replication.file_system import FileSystem
from polefuse.replication.history_files import HistoryFiles
from polefuse.replication.storage_requests import (
    DeleteHistory,
    LoadVotes,
    ReadHistory,
    StorageCompletion,
    StorageRequest,
    WriteHistory,
    WriteVotes,
)
from polefuse.replication.vote_log import VoteLog


class Storage:
    """The files of one run of a sector replica. Create a new Storage for each new Replica."""

    def __init__(self, file_system: FileSystem) -> None:
        self._vote_log = VoteLog(file_system)
        self._history_files = HistoryFiles(file_system)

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

    def _execute_request(self, request: StorageRequest) -> StorageCompletion:
        try:
            match request:
                case WriteVotes() if not request.is_checkpoint:
                    self._vote_log.append_records(request.records)
                case WriteVotes(records):
                    self._vote_log.write_checkpoint(records)
                case WriteHistory(entries, is_copy):
                    self._history_files.write_entries(entries, skip_existing=is_copy)
                case ReadHistory(_, start, stop, max_bytes):
                    entries = self._history_files.read_entries(start, stop, max_bytes)
                    damage_stop = 0 if entries else self._history_files.find_damage_stop(start)
                    return StorageCompletion(request, entries=entries, damage_stop=damage_stop)
                case DeleteHistory(expiry_frame):
                    self._history_files.delete_segments(expiry_frame)
                case LoadVotes():
                    records, count = self._vote_log.load_records()
                    return StorageCompletion(request, records=records, corrupt_record_count=count)
        except OSError as error:
            return StorageCompletion(request, error.strerror or str(error))
        return StorageCompletion(request)


def _is_vote_append(request: StorageRequest) -> bool:
    return isinstance(request, WriteVotes) and not request.is_checkpoint
