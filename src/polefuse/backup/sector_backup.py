"""Adds the results that one replica has saved to its backup, which only grows.

A backup is itself a replica's directory. Its history files get the verified records that they lack,
and its vote log is the source's, with a manifest of the frames that the backup really holds.
"""

import contextlib
import errno
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.config.files import SECRET_MODE, replace_file
from polefuse.errors import InputError
from polefuse.server.disk.generations import GENERATION_FILE_NAME, read_generation
from polefuse.storage.copy_detection import RESTORED_MARKER_NAME
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.history_files import find_file_frames, update_lost_frames
from polefuse.storage.replica_directory import (
    IDENTITY_FILE_NAME,
)
from polefuse.storage.requests import (
    LogRecord,
    ManifestRecord,
)
from polefuse.storage.saved_replica import SavedReplica
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry
from polefuse.storage.vote_log import VOTE_FILE_NAMES

# This file names the instance of the directory from which the backup was made.
_SOURCE_FILE_NAME: Final = "backup-source"
# This file names the same instance in a way that chown and chmod do not change.
_SOURCE_INODE_FILE_NAME: Final = "backup-source-inode"
# This file holds the size and the modification time with which each history file was intact.
_VERSIONS_FILE_NAME: Final = "backup-versions"
_Versions = dict[str, tuple[int, int]]
# An interrupted run loses at most this much of its work.
_COMMIT_BYTES: Final = 16 << 20


def verify_continuation(source_path: Path, output_path: Path) -> None:
    """Raise InputError unless output_path holds no results, or source_path continues them."""
    if not any(output_path.glob("*.data")):
        return
    is_same_instance = any(
        (output_path / name).exists() and (output_path / name).read_bytes() == content
        for name, content in _identify_source(source_path).items()
    )
    if not (
        (output_path / _SOURCE_FILE_NAME).exists()
        and read_generation(output_path) == read_generation(source_path)
        # A node that starts on a backup deletes this marker.
        and (output_path / RESTORED_MARKER_NAME).exists()
        and not (source_path / RESTORED_MARKER_NAME).exists()
        and not source_path.with_name(RESTORED_MARKER_NAME).exists()
        and (
            _continues_history(source_path, output_path)
            if is_same_instance
            else _is_backup_expired(source_path, output_path)
        )
    ):
        raise InputError(
            f"{output_path} is not an unused backup of {source_path}, which may have been "
            "rebuilt or restored since; choose a new --output"
        )


def _identify_source(source_path: Path) -> dict[str, bytes]:
    """Return by file name the contents with which a backup names the instance of source_path.

    A node rewrites the identity file of a copy, so a reused inode has another modification time.
    """
    if not (path := source_path / IDENTITY_FILE_NAME).exists():
        return {}
    status, content = path.stat(), path.read_bytes()
    return {
        _SOURCE_FILE_NAME: b"%d %b" % (status.st_ctime_ns, content),
        _SOURCE_INODE_FILE_NAME: b"%d %d %b" % (status.st_ino, status.st_mtime_ns, content),
    }


def _is_backup_expired(source_path: Path, output_path: Path) -> bool:
    """Return whether source_path is of the backup's replica, and has expired all of its frames."""
    if not (source_path / IDENTITY_FILE_NAME).exists():
        return False
    source, backup = SavedReplica(source_path), SavedReplica(output_path)
    return (
        bool(backup.epochs)
        and backup.location == source.location
        and backup.directory.history_id == source.directory.history_id
        and backup.voted_stop_frame <= source.manifest.expiry_frame
    )


def _continues_history(source_path: Path, output_path: Path) -> bool:
    """Return False for a volume snapshot, which keeps the identity of its directory."""
    source = SavedReplica(source_path)
    backup = SavedReplica(output_path, source.location)
    if not backup.known.bounds:
        return True
    expiry_frame = max((epoch.expiry_frame for epoch in source.epochs), default=0)
    first_frames = {epoch.first_frame for epoch in source.epochs}
    absent = backup.known.subtract(source.known)
    # A replica that cannot write its history stops listing its votes as decided, but keeps them.
    for vote in source.votes:
        absent.remove_range(vote.span.start, vote.span.stop)
    newest = FrameSet((backup.stop_frame - 1, backup.stop_frame))
    outcomes = {entry.outcome for entry in backup.iterate_entries(newest)} - {LOST_OUTCOME}
    outcomes.update(entry.outcome for entry in source.iterate_entries(newest))
    return (
        all(
            epoch.first_frame in first_frames or epoch.first_frame < expiry_frame
            for epoch in backup.epochs
        )
        and not absent.bounds
        and len(outcomes) <= 1
    )


class SectorBackup:
    """The backup of source in output_path, after verify_continuation. held lists its frames."""

    def __init__(self, source: SavedReplica, output_path: Path) -> None:
        self.copied_bytes = 0
        self._source = source
        self._backup = backup = SavedReplica(output_path, source.location)
        backup.directory.history_id = source.directory.history_id
        self.held = FrameSet(backup.manifest.stored_bounds)
        self._lost = FrameSet(backup.manifest.lost_bounds)

    def update_files(self) -> None:
        """Copy the frames that the backup lacks. It can be restored at every moment."""
        try:
            self._copy_frames()
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            # The writes that precede this deletion in _copy_frames need space too.
            self._backup.history.delete_segments(self._source.manifest.expiry_frame)
            self._copy_frames()

    def _copy_frames(self) -> None:
        source, backup = self._source, self._backup
        replace_file(backup.path / RESTORED_MARKER_NAME, b"", SECRET_MODE)
        for name, content in _identify_source(source.path).items():
            replace_file(backup.path / name, content, SECRET_MODE)
        # Also an empty one is written, so that it replaces the file of any directory below a copy.
        generation = f"{read_generation(source.path)}\n"
        replace_file(backup.path / GENERATION_FILE_NAME, generation, SECRET_MODE)
        if not backup.has_identity:  # Version 0.2.0 wrote it after the history files.
            backup.directory.adopt_headerless_files("")
        backup.directory.save_identity()
        self._discard_damaged_frames()
        self._commit_entries(sorted(backup.logged_entries.values(), key=lambda item: item.start))
        backup.history.delete_segments(source.manifest.expiry_frame)
        entries, byte_count = [], 0
        # The source may have received the outcomes of frames that it had stored as lost.
        recovered = self._lost.subtract(FrameSet(source.manifest.lost_bounds))
        for entry in source.iterate_entries(source.known.subtract(self.held.subtract(recovered))):
            entries.append(entry)
            byte_count += len(entry.outcome)
            if byte_count >= _COMMIT_BYTES:
                self._commit_entries(entries)
                entries, byte_count = [], 0
        self._commit_entries(entries)
        versions = msgspec.json.encode(self._read_versions())
        replace_file(backup.path / _VERSIONS_FILE_NAME, versions, SECRET_MODE)

    def _read_versions(self) -> _Versions:
        file_system = self._backup.file_system
        return {
            name: (file_system.get_size(name), file_system.get_times(name).modified_ns)
            for name in file_system.list_files("")
            if find_file_frames(name)
        }

    def _discard_damaged_frames(self) -> None:
        """Read again the backup's files that have changed since a run last completed."""
        backup, versions = self._backup, self._read_versions()
        suspects = FrameSet(self.held.bounds)
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            content = (backup.path / _VERSIONS_FILE_NAME).read_bytes()
            previous, suspects = msgspec.json.decode(content, type=_Versions), FrameSet()
            for name, _ in previous.items() ^ versions.items():
                frames = find_file_frames(name)
                suspects.add_range(frames.start, frames.stop)
        suspects = self.held.subtract(self.held.subtract(suspects))
        suspects.remove_range(0, self._source.manifest.expiry_frame)
        self.held = self.held.subtract(suspects)
        for entry in backup.iterate_entries(suspects):
            self.held.add_range(entry.start, entry.stop)

    def _commit_entries(self, entries: list[HistoryEntry]) -> None:
        source, backup = self._source, self._backup
        backup.history.write_entries(entries, skip_existing=True)
        for entry in entries:
            self.held.add_range(entry.start, entry.stop)
            self.copied_bytes += len(entry.outcome)
        self.held.add_range(0, source.manifest.expiry_frame)
        update_lost_frames(self._lost, entries)
        self._lost.remove_range(0, source.manifest.expiry_frame)
        pending = source.known.subtract(self.held)
        # The source has dropped its votes on the frames that it has stored since the previous run.
        records: list[LogRecord] = [
            vote for vote in backup.votes if pending.overlaps(vote.span.start, vote.span.stop)
        ]
        records += [record for record in source.records if not isinstance(record, ManifestRecord)]
        logged = FrameSet(source.manifest.logged_bounds).subtract(self.held)
        manifest = replace(source.manifest, logged_bounds=logged.bounds)
        records.append(
            replace(manifest, stored_bounds=self.held.bounds, lost_bounds=self._lost.bounds)
        )
        for _ in VOTE_FILE_NAMES:  # Either file is then enough.
            backup.vote_log.write_checkpoint(records)
