"""Disk faults on a node's real data directory, without privileges."""

import contextlib
import errno
import fcntl
import os
import shutil
import time
from collections.abc import Callable
from io import FileIO
from pathlib import Path
from random import Random

import numpy as np

from polefuse.constants import SECOND_NS
from polefuse.simulation.faults import NodeFaults
from polefuse.storage.direct_writer import DirectWriter
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.open_directory import OpenDirectory
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME
from polefuse.storage.vote_log import VOTE_FILE_PREFIX

# While a file has unsynced bytes, this subdirectory holds a symbolic link of the same name whose
# target is the synced size. Creating a link is atomic, so SIGKILL cannot leave a partial marker.
_MARKER_DIRECTORY_NAME = ".unsynced"
# This subdirectory holds the durable content of each file that is being overwritten.
_DURABLE_DIRECTORY_NAME = ".durable"
_STALL_POLL_INTERVAL_S = 0.002
_OVERWRITTEN_PREFIXES = (VOTE_FILE_PREFIX, IDENTITY_FILE_NAME)


class _FaultyDirectWriter(DirectWriter):
    """Leaves the writes to a faulty disk to FaultyFileSystem, and tracks the durable content."""

    def __init__(
        self,
        directory: OpenDirectory,
        get_faults: Callable[[], NodeFaults],
        open_copy: Callable[[str], FileIO],
    ) -> None:
        super().__init__(directory)
        self._get_faults, self._open_copy = get_faults, open_copy

    def open_file(self, name: str, offset: int) -> None:
        super().open_file(name, offset)
        self._durable_copy = self._open_copy(name)

    def start_write(self, offset: int, data: bytes, event_descriptor: int) -> bool:
        faults, self._write = self._get_faults(), (data, offset)
        is_faulty = faults.is_disk_full or faults.disk_delay_ns
        return not is_faulty and super().start_write(offset, data, event_descriptor)

    def poll_write(self) -> bool | None:
        is_durable = super().poll_write()
        if is_durable and self._descriptor is not None and _is_synchronous(self._descriptor):
            os.pwrite(self._durable_copy.fileno(), *self._write)
        return is_durable


def _is_synchronous(descriptor: int) -> bool:
    return bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DSYNC)


class FaultyFileSystem(LocalFileSystem):
    """A LocalFileSystem that stalls, fills up, and marks unsynced bytes for drop_unsynced_bytes."""

    def __init__(self, directory: Path, get_faults: Callable[[], NodeFaults]) -> None:
        super().__init__(directory)
        self._get_faults = get_faults
        self._marker_directory = directory / _MARKER_DIRECTORY_NAME
        self._marker_directory.mkdir(exist_ok=True)
        self._durable_directory = directory / _DURABLE_DIRECTORY_NAME
        self._durable_directory.mkdir(exist_ok=True)
        self._durable_copies: dict[str, FileIO] = {}

    def read(self, name: str, offset: int, size: int) -> bytes:
        self._wait_for_stall()
        return super().read(name, offset, size)

    def append(self, name: str, data: bytes) -> None:
        marker = self._marker_directory / name
        if not marker.is_symlink():
            marker.symlink_to(str(self.get_size(name)))
        if self._get_faults().is_disk_full:
            super().append(name, data[: len(data) // 2])
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        super().append(name, data)

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        durable_copy, faults = self._open_durable_copy(name), self._get_faults()
        if faults.is_disk_full or faults.disk_delay_ns:
            # A node that is killed during the stall leaves a torn write.
            super().overwrite(name, offset, data[: len(data.rstrip(b"\0")) // 2])
            if faults.is_disk_full:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            self._wait_for_stall()
        super().overwrite(name, offset, data)
        # data is durable only now, and only if the kernel confirms that the write was synchronous.
        if _is_synchronous(self._overwritten_files[name].descriptor):
            os.pwrite(durable_copy.fileno(), data, offset)

    def sync(self, name: str) -> None:
        self._wait_for_stall()
        super().sync(name)
        self._stop_tracking(name)

    def delete(self, name: str) -> None:
        self._stop_tracking(name)
        super().delete(name)

    def create_direct_writer(self) -> DirectWriter:
        return _FaultyDirectWriter(self._directory, self._get_faults, self._open_durable_copy)

    def _open_durable_copy(self, name: str) -> FileIO:
        if name not in self._durable_copies:
            path = self._durable_directory / name
            if not path.exists():
                partial_path = path.with_name(f"{name}.partial")
                partial_path.write_bytes(super().read(name, 0, self.get_size(name)))
                partial_path.rename(path)
            self._durable_copies[name] = FileIO(path, "r+")
        return self._durable_copies[name]

    def _stop_tracking(self, name: str) -> None:
        (self._marker_directory / name).unlink(missing_ok=True)
        (self._durable_directory / name).unlink(missing_ok=True)
        if durable_copy := self._durable_copies.pop(name, None):
            durable_copy.close()

    def _wait_for_stall(self) -> None:
        start_s = time.monotonic()
        while (time.monotonic() - start_s) * SECOND_NS < self._get_faults().disk_delay_ns:
            time.sleep(_STALL_POLL_INTERVAL_S)


def drop_unsynced_bytes(data_directory: Path, random: Random) -> None:
    """Lose or tear every write that was not durable when the node was killed."""
    for marker in sorted(data_directory.glob(f"*/{_MARKER_DIRECTORY_NAME}/*")):
        path = marker.parent.parent / marker.name
        if path.exists():
            _truncate_file(path, int(marker.readlink().name), random)
        marker.unlink()
    for durable_path in sorted(data_directory.glob(f"*/{_DURABLE_DIRECTORY_NAME}/*")):
        path = durable_path.parent.parent / durable_path.name
        # Rewriting an unaffected file would change its times, which a power loss does not.
        if path.exists() and path.read_bytes() != (durable_content := durable_path.read_bytes()):
            _revert_overwrites(path, durable_content, random)
        durable_path.unlink()


def _truncate_file(path: Path, synced_size: int, random: Random) -> None:
    torn_size = random.randint(synced_size, path.stat().st_size)
    os.truncate(path, random.choice((synced_size, torn_size)))


def _revert_overwrites(path: Path, durable_content: bytes, random: Random) -> None:
    """Revert all, a prefix or a suffix of the bytes of path that differ from durable_content."""
    content, durable = np.fromfile(path, np.uint8), np.frombuffer(durable_content, np.uint8)
    offsets = np.flatnonzero(content[: len(durable)] != durable)
    edge = random.randint(0, len(offsets))
    lost_offsets = random.choice((offsets, offsets[:edge], offsets[edge:]))
    content[lost_offsets] = durable[lost_offsets]
    content.tofile(path)
    _truncate_file(path, len(durable), random)


def corrupt_files(data_directory: Path, random: Random) -> None:
    """Change one random byte in every file of every sector, outside preallocated space."""
    for path in sorted(data_directory.glob("*/*")):
        if path.is_file() and (size := len(path.read_bytes().rstrip(b"\0"))):
            offset = random.randrange(size)
            with path.open("r+b") as file:
                (byte,) = os.pread(file.fileno(), 1, offset)
                os.pwrite(file.fileno(), bytes([byte ^ random.randrange(1, 256)]), offset)


class DirectorySnapshot:
    """An earlier state of a data directory. Taking it causes no disk load.

    Overwritten files are held in memory. The others are only appended to or replaced, so hard
    links and sizes are enough to restore them.
    """

    def __init__(self, data_directory: Path, snapshot_directory: Path) -> None:
        self._data_directory = data_directory
        self._snapshot_directory = snapshot_directory
        self._sizes: dict[Path, int] = {}
        self._contents: dict[Path, bytes] = {}
        for parent, _, names in os.walk(data_directory):
            relative_parent = Path(parent).relative_to(data_directory)
            if relative_parent.name not in (_MARKER_DIRECTORY_NAME, _DURABLE_DIRECTORY_NAME):
                (snapshot_directory / relative_parent).mkdir(parents=True, exist_ok=True)
                for name in names:
                    self._link_file(relative_parent / name)

    def _link_file(self, relative_path: Path) -> None:
        path, link = self._data_directory / relative_path, self._snapshot_directory / relative_path
        with contextlib.suppress(FileNotFoundError):
            if path.name.startswith(_OVERWRITTEN_PREFIXES):
                self._contents[relative_path] = path.read_bytes()
            else:
                link.hardlink_to(path)
                self._sizes[relative_path] = link.stat().st_size

    def restore_files(self) -> None:
        shutil.rmtree(self._data_directory, ignore_errors=True)
        for relative_path, size in self._sizes.items():
            path = self._data_directory / relative_path
            path.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(self._snapshot_directory / relative_path, path)
            os.truncate(path, min(size, path.stat().st_size))
        for relative_path, content in self._contents.items():
            path = self._data_directory / relative_path
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
