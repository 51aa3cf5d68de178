"""Tells a replica's own directory from a copy of it, which may lack the later votes.

No program can set a file's status change time, so a copy has another one than the original. A
volume snapshot keeps it, and is recognized by the HostRecord or by an operator's marker file.
chown and chmod change it too, but keep the inode, and the HostRecord rules out a rollback.
"""

from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.storage.file_system import FileSystem
from polefuse.storage.host_record import HostRecord
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME
from polefuse.storage.requests import FingerprintRecord, LogRecord
from polefuse.storage.vote_log import VOTE_FILE_NAMES

RESTORED_MARKER_NAME: Final = "restored"


def read_fingerprint(file_system: FileSystem) -> FingerprintRecord:
    """Return the record with which a checkpoint names this instance of the directory."""
    times = file_system.get_times(IDENTITY_FILE_NAME)
    return FingerprintRecord(times.changed_ns, times.inode)


def detect_rollback(
    host: HostRecord, history_id: int, position: tuple[int, int], records: list[LogRecord]
) -> bool:
    """Return whether this machine has cast votes that the log of records, up to position, lacks."""
    fingerprints = [record for record in records if isinstance(record, FingerprintRecord)]
    if host.history_id != history_id or not fingerprints:
        return True
    # If another directory has run here since, host.confirmations tell from which frame.
    host_position = host.find_position(fingerprints[-1].changed_ns)
    return host_position is None or position < host_position


def detect_copy(file_system: FileSystem, records: list[LogRecord], has_latest_votes: bool) -> bool:
    """Return whether the directory, whose vote log holds records, is a copy.

    has_latest_votes means that the HostRecord names it as the latest directory, without a rollback.
    """
    if file_system.has_file(RESTORED_MARKER_NAME):
        return True
    fingerprints = [record for record in records if isinstance(record, FingerprintRecord)]
    if not fingerprints:
        return False  # storage format 1
    previous, current = fingerprints[-1], read_fingerprint(file_system)
    if has_latest_votes and 0 != previous.inode == current.inode:
        return False
    # A tool that skips the unchanged identity file also sets the modification time of the others.
    vote_times = map(file_system.get_times, filter(file_system.has_file, VOTE_FILE_NAMES))
    is_backdated = all(times.modified_ns + SECOND_NS < times.changed_ns for times in vote_times)
    return is_backdated or previous.changed_ns != current.changed_ns
