"""The file operations that Storage needs, and their implementation on a local directory."""

import contextlib
import errno
import os
import shutil
import threading
import weakref
from dataclasses import dataclass
from pathlib import Path
from typing import Final, NamedTuple, Protocol

from polefuse.durability import sync_file
from polefuse.storage.direct_writer import DirectWriter
from polefuse.storage.host_record import HostRecordFile
from polefuse.storage.open_directory import OpenDirectory

_MAX_HEADROOM_BYTES: Final = 256 << 20
_HEADROOM_SHARE: Final = 0.05
# A listing releases the GIL for each file, which makes concurrent ones slower than serial ones.
_LISTING_LOCK: Final = threading.Lock()


def compute_headroom_bytes(capacity_bytes: int) -> int:
    """Return the free space that history leaves for the vote logs and the configuration."""
    return min(_MAX_HEADROOM_BYTES, int(_HEADROOM_SHARE * capacity_bytes))


class FileTimes(NamedTuple):
    """The times at which a file's content, and its content or status, last changed."""

    modified_ns: int
    changed_ns: int
    inode: int = 0


class FileSystem(Protocol):
    """A flat directory of files for one sector replica. Failures raise OSError.

    Several threads may call it at once, but only one of them writes any given file. A file is
    written either with append or with overwrite, never with both. A write to a file that another
    program has deleted, replaced or truncated fails before it counts as durable.
    """

    def list_files(self, prefix: str) -> list[str]:
        """Return the names that start with prefix, in any order. It visits every file."""

    def has_file(self, name: str) -> bool:
        """Return whether name exists."""

    def get_size(self, name: str) -> int:
        """Return the size of name in bytes, or 0 if it does not exist."""

    def get_times(self, name: str) -> FileTimes:
        """Return the times of name, or zeros if it does not exist."""

    def read(self, name: str, offset: int, size: int) -> bytes:
        """Return up to size bytes from offset, or no bytes if name does not exist."""

    def append(self, name: str, data: bytes) -> None:
        """Append data, creating name if necessary. A failure may leave a prefix of data."""

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        """Write data durably at offset <= get_size(name), creating or extending name if necessary.

        A failure may leave any mixture of data and the previous bytes.
        """

    def sync(self, name: str) -> None:
        """Make the content and the directory entry of name durable."""

    def close(self, name: str) -> None:
        """Release what a write holds open. A later write reopens name."""

    def delete(self, name: str) -> None:
        """Remove name if it exists."""

    def rename(self, name: str, new_name: str) -> None:
        """Give the synced file name new_name, atomically and durably."""

    def read_host_record(self) -> bytes:
        """Return what this machine still has of write_host_record, perhaps with trailing bytes."""

    def write_host_record(self, data: bytes, is_synced: bool = False) -> None:
        """Keep data outside this directory's volume if possible. Only is_synced waits for it."""


@dataclass(slots=True)
class _OpenFile:
    descriptor: int
    inode: int
    min_size: int  # what the successful writes have left


class LocalFileSystem:
    """A FileSystem on directory, which is created if necessary.

    It never touches another directory that appears at that path. A write then raises
    ReplacedFilesError, since a restart would not find it.
    """

    def __init__(self, directory: Path, host_file: HostRecordFile | None = None) -> None:
        self._host_file = host_file
        self._directory = OpenDirectory(directory)
        self._appended_files: dict[str, _OpenFile] = {}
        self._overwritten_files: dict[str, _OpenFile] = {}
        weakref.finalize(self, _close_files, self._appended_files)
        weakref.finalize(self, _close_files, self._overwritten_files)
        self._linked_names: set[str] = set()

    def list_files(self, prefix: str) -> list[str]:
        with _LISTING_LOCK:  # Listings also share the position of the descriptor.
            names = os.listdir(self._directory.descriptor)  # noqa: PTH208
        return [name for name in names if name.startswith(prefix)]

    def has_file(self, name: str) -> bool:
        return self._find_status(name) is not None

    def get_size(self, name: str) -> int:
        status = self._find_status(name)
        return status.st_size if status else 0

    def get_times(self, name: str) -> FileTimes:
        status = self._find_status(name)
        if status is None:
            return FileTimes(0, 0)
        return FileTimes(status.st_mtime_ns, status.st_ctime_ns, status.st_ino)

    def read(self, name: str, offset: int, size: int) -> bytes:
        try:
            descriptor = os.open(name, os.O_RDONLY, dir_fd=self._directory.descriptor)
        except FileNotFoundError:
            return b""
        try:
            data = os.pread(descriptor, size, offset)
            # A read also ends early before an unreadable block, which only the next one reports.
            while 0 < len(data) < size and (
                remainder := os.pread(descriptor, size - len(data), offset + len(data))
            ):
                data += remainder
            return data
        finally:
            os.close(descriptor)

    def append(self, name: str, data: bytes) -> None:
        self._directory.verify_path()
        total, _, free = shutil.disk_usage(self._directory.path)
        if total and free - len(data) < compute_headroom_bytes(total):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        file, remaining = self._open_file(self._appended_files, name, os.O_APPEND), memoryview(data)
        while remaining:
            remaining = remaining[os.write(file.descriptor, remaining) :]
        file.min_size += len(data)

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        file = self._open_file(self._overwritten_files, name, os.O_DSYNC)
        if offset and offset + len(data) >= file.min_size:  # The write would hide a truncation.
            self._confirm_entry(name, file)
        byte_count = os.pwrite(file.descriptor, data, offset)
        while byte_count < len(data):
            byte_count += os.pwrite(file.descriptor, data[byte_count:], offset + byte_count)
        file.min_size = max(file.min_size, offset + byte_count)
        self._confirm_entry(name, file)

    def sync(self, name: str) -> None:
        file = self._open_file(self._appended_files, name, os.O_APPEND)
        sync_file(file.descriptor)
        self._confirm_entry(name, file)

    def close(self, name: str) -> None:
        self._linked_names.discard(name)
        for files in (self._appended_files, self._overwritten_files):
            if (file := files.pop(name, None)) is not None:
                os.close(file.descriptor)

    def delete(self, name: str) -> None:
        self.close(name)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(name, dir_fd=self._directory.descriptor)

    def rename(self, name: str, new_name: str) -> None:
        self.close(name)
        self.close(new_name)
        descriptor = self._directory.descriptor
        os.rename(name, new_name, src_dir_fd=descriptor, dst_dir_fd=descriptor)
        os.fsync(descriptor)
        self._directory.verify_path()

    def read_host_record(self) -> bytes:
        return self._host_file.read_content() if self._host_file else b""

    def write_host_record(self, data: bytes, is_synced: bool = False) -> None:
        if self._host_file:
            self._host_file.write_content(data, is_synced)

    def create_direct_writer(self) -> DirectWriter:
        """Return a writer for the files of overwrite. The caller must close it."""
        return DirectWriter(self._directory)

    def _find_status(self, name: str) -> os.stat_result | None:
        try:
            return os.stat(name, dir_fd=self._directory.descriptor)
        except FileNotFoundError:
            return None

    def _confirm_entry(self, name: str, file: _OpenFile) -> None:
        """Make the directory entry name durable, and raise OSError unless it leads to file."""
        self._directory.verify_path()
        status = self._find_status(name)
        if not (status and status.st_ino == file.inode and status.st_size >= file.min_size):
            self.close(name)
            raise OSError(errno.ESTALE, f"{name} was deleted, replaced or truncated while open")
        if name not in self._linked_names:
            os.fsync(self._directory.descriptor)
            self._linked_names.add(name)

    def _open_file(self, files: dict[str, _OpenFile], name: str, flag: int) -> _OpenFile:
        if name not in files:
            self._directory.verify_path()
            flags = os.O_WRONLY | os.O_CREAT | flag
            descriptor = os.open(name, flags, 0o600, dir_fd=self._directory.descriptor)
            status = os.fstat(descriptor)
            files[name] = _OpenFile(descriptor, status.st_ino, status.st_size)
        return files[name]


def _close_files(files: dict[str, _OpenFile]) -> None:
    for file in files.values():
        os.close(file.descriptor)
