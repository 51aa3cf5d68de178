"""The directory in which a node keeps its sectors' logs and the configuration in use."""

import contextlib
import fcntl
import os
import time
from pathlib import Path
from typing import Final, NamedTuple

from polefuse.config.files import replace_file
from polefuse.durability import sync_directory
from polefuse.errors import InputError
from polefuse.storage.copy_detection import RESTORED_MARKER_NAME
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.open_directory import OpenDirectory, ReplacedFilesError
from polefuse.storage.replica_directory import read_history_id
from polefuse.storage.vote_log import VOTE_FILE_NAMES

LOCK_FILE_NAME: Final = "lock"
_BACKUP_TIME_FILE_NAME: Final = "last-backup"
# The workers of a killed predecessor hold the lock until they have exited.
_LOCK_TIMEOUT_S: Final = 3.0
_LOCK_RETRY_INTERVAL_S: Final = 0.01
_FINAL_SUFFIX: Final = b"."


class RunEnd(NamedTuple):
    """The frame until which the latest node ran. Unless is_final, it may have run for longer."""

    frame: int = 0
    is_final: bool = False


class DataDirectory:
    """The data directory of one node."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._locked: OpenDirectory | None = None
        self._lock_descriptor = -1

    def get_sector_path(self, sector: int) -> Path:
        """Return the directory of sector's replica."""
        return self.path / f"sector-{sector}"

    def distribute_restored_marker(self) -> None:
        """Move the marker with which an operator declares a copy into each replica's directory."""
        marker_path = self.path / RESTORED_MARKER_NAME
        if marker_path.exists():
            for path in self.list_sector_paths():
                (path / RESTORED_MARKER_NAME).touch()
                sync_directory(path)
            marker_path.unlink()
            sync_directory(self.path)

    def read_backup_time(self) -> float:
        """Return the Unix time at which the last complete backup began, or 0 without one."""
        try:
            return int((self.path / _BACKUP_TIME_FILE_NAME).read_bytes())
        except (OSError, ValueError):
            return 0

    def write_backup_time(self, time_s: float) -> None:
        """Record the start of a complete backup."""
        replace_file(self.path / _BACKUP_TIME_FILE_NAME, f"{int(time_s)}\n")

    def list_sector_paths(self) -> list[Path]:
        """Return the existing directories of replicas."""
        return sorted(path for path in self.path.glob("sector-*") if path.is_dir())

    def read_stored_histories(self) -> dict[int, str]:
        """Return by sector ID the history of each directory that has results and a vote log."""
        histories = {}
        for path in self.list_sector_paths():
            suffix = path.name.removeprefix("sector-")
            with contextlib.suppress(OSError):
                has_votes = any((path / name).exists() for name in VOTE_FILE_NAMES)
                index_path = next(path.glob("*.index"), None)
                if suffix.isdecimal() and has_votes and index_path:
                    names = *VOTE_FILE_NAMES, index_path.name
                    history_id = read_history_id(LocalFileSystem(path), *names)
                    histories[int(suffix)] = f"{history_id:016x}"
        return histories

    def is_locked(self) -> bool:
        """Return whether a process holds the lock."""
        try:
            with (self.path / LOCK_FILE_NAME).open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        return False

    def read_run_end(self) -> RunEnd:
        """Return the latest node's record. Raise OSError or ValueError if it is unreadable."""
        try:
            content = (self.path / LOCK_FILE_NAME).read_bytes() or b"0"
        except FileNotFoundError:
            return RunEnd()
        return RunEnd(int(content.removesuffix(_FINAL_SUFFIX)), content.endswith(_FINAL_SUFFIX))

    def write_run_end(self, run_end: RunEnd) -> None:
        """Store run_end durably in the acquired lock file, in place, since the disk may be full."""
        suffix = _FINAL_SUFFIX if run_end.is_final else b"\n"
        os.pwrite(self._lock_descriptor, b"%20d%b" % (run_end.frame, suffix), 0)

    def wait_for_release(self) -> None:
        """In a forked process, close all files, and share the lock once its holders have exited."""
        assert self._locked is not None
        descriptor = os.open(LOCK_FILE_NAME, os.O_RDWR | os.O_DSYNC, dir_fd=self._locked.descriptor)
        os.closerange(0, descriptor)
        os.closerange(descriptor + 1, max(int(item.name) for item in Path("/dev/fd").iterdir()) + 1)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        self._locked, self._lock_descriptor = None, descriptor

    def verify_lock(self) -> None:
        """Raise InputError if path no longer leads to the directory that acquire_lock locked."""
        try:
            # A failing disk does not stop a node.
            with contextlib.suppress(OSError):
                if self._locked is not None:
                    self._locked.verify_path()
        except ReplacedFilesError as error:
            raise InputError(f"data directory {error}; start the node again") from None

    def acquire_lock(self) -> None:
        """Create the directory and lock it until this process and its children have exited."""
        try:
            self._locked = OpenDirectory(self.path)
            flags = os.O_RDWR | os.O_CREAT | os.O_DSYNC
            descriptor = os.open(LOCK_FILE_NAME, flags, 0o600, dir_fd=self._locked.descriptor)
        except OSError as error:
            raise InputError(f"data directory {self.path}: {error.strerror}") from None
        deadline_s = time.monotonic() + _LOCK_TIMEOUT_S
        while time.monotonic() < deadline_s:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self._lock_descriptor = descriptor
                return
            except BlockingIOError:
                time.sleep(_LOCK_RETRY_INTERVAL_S)
        os.close(descriptor)
        raise InputError(f"data directory {self.path} is in use by another node process")
