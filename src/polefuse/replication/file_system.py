"""The file operations that Storage needs, and their implementation on a local directory."""

import os
import weakref
from pathlib import Path
from typing import Protocol

from polefuse.durability import create_directory, sync_directory, sync_file


class FileSystem(Protocol):
    """A flat directory of files for one sector replica. Failures raise OSError.

    Several threads may call it at once, but only one of them writes any given file. A file is
    written either with append or with overwrite, never with both.
    """

    def list_files(self, prefix: str) -> list[str]:
        """Return the names that start with prefix, in any order."""

    def get_size(self, name: str) -> int:
        """Return the size of name in bytes, or 0 if it does not exist."""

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


class LocalFileSystem:
    """A FileSystem on directory, which is created if necessary."""

    def __init__(self, directory: Path) -> None:
        create_directory(directory)
        self._directory = directory.absolute()
        self._descriptors: dict[str, int] = {}  # of the files being appended to
        self._synchronous_descriptors: dict[str, int] = {}  # of the files being overwritten
        weakref.finalize(self, _close_descriptors, self._descriptors)
        weakref.finalize(self, _close_descriptors, self._synchronous_descriptors)
        self._linked_names: set[str] = set()

    def list_files(self, prefix: str) -> list[str]:
        with os.scandir(self._directory) as entries:
            return [entry.name for entry in entries if entry.name.startswith(prefix)]

    def get_size(self, name: str) -> int:
        try:
            return os.stat(self._get_path(name)).st_size  # noqa: PTH116
        except FileNotFoundError:
            return 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        try:
            descriptor = os.open(self._get_path(name), os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(descriptor, size, offset)
        finally:
            os.close(descriptor)

    def append(self, name: str, data: bytes) -> None:
        descriptor, remaining = self._get_descriptor(name), memoryview(data)
        while remaining:
            remaining = remaining[os.write(descriptor, remaining) :]

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        if (descriptor := self._synchronous_descriptors.get(name)) is None:
            flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
            descriptor = os.open(self._get_path(name), flags, 0o600)
            self._synchronous_descriptors[name] = descriptor
        byte_count = os.pwrite(descriptor, data, offset)
        while byte_count < len(data):
            byte_count += os.pwrite(descriptor, data[byte_count:], offset + byte_count)
        if name not in self._linked_names:
            self._sync_entry(name)

    def sync(self, name: str) -> None:
        sync_file(self._get_descriptor(name))
        if name not in self._linked_names:
            self._sync_entry(name)

    def close(self, name: str) -> None:
        self._linked_names.discard(name)
        for descriptors in (self._descriptors, self._synchronous_descriptors):
            if (descriptor := descriptors.pop(name, None)) is not None:
                os.close(descriptor)

    def delete(self, name: str) -> None:
        self.close(name)
        (self._directory / name).unlink(missing_ok=True)

    def _get_path(self, name: str) -> str:
        # pathlib interns name, and that regularly rebuilds the 4 MB table of interned strings.
        return f"{self._directory}/{name}"

    def _sync_entry(self, name: str) -> None:
        sync_directory(self._directory)
        self._linked_names.add(name)

    def _get_descriptor(self, name: str) -> int:
        if name not in self._descriptors:
            flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
            self._descriptors[name] = os.open(self._get_path(name), flags, 0o600)
        return self._descriptors[name]


def _close_descriptors(descriptors: dict[str, int]) -> None:
    for descriptor in descriptors.values():
        os.close(descriptor)
