"""Disk faults on a node's real data directory, without privileges."""

import errno
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

from polefuse.constants import SECOND_NS
from polefuse.replication.file_system import LocalFileSystem
from polefuse.simulation.faults import NodeFaults

# While a file has unsynced bytes, this subdirectory holds a symbolic link of the same name whose
# target is the synced size. Creating a link is atomic, so SIGKILL cannot leave a partial marker.
_MARKER_DIRECTORY_NAME = ".unsynced"
_STALL_POLL_INTERVAL_S = 0.002
_OVERWRITTEN_PREFIX = "votes-"


class FaultyFileSystem(LocalFileSystem):
    """A LocalFileSystem that stalls, fills up, and marks unsynced bytes for drop_unsynced_bytes."""

    def __init__(self, directory: Path, get_faults: Callable[[], NodeFaults]) -> None:
        super().__init__(directory)
        self._get_faults = get_faults
        self._marker_directory = directory / _MARKER_DIRECTORY_NAME
        self._marker_directory.mkdir(exist_ok=True)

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
        faults = self._get_faults()
        if faults.is_disk_full or faults.disk_delay_ns:
            # A node that is killed during the stall leaves a torn write.
            super().overwrite(name, offset, data[: len(data.rstrip(b"\0")) // 2])
            if faults.is_disk_full:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            self._wait_for_stall()
        super().overwrite(name, offset, data)

    def sync(self, name: str) -> None:
        self._wait_for_stall()
        super().sync(name)
        (self._marker_directory / name).unlink(missing_ok=True)

    def delete(self, name: str) -> None:
        (self._marker_directory / name).unlink(missing_ok=True)
        super().delete(name)

    def _wait_for_stall(self) -> None:
        start_s = time.monotonic()
        while (time.monotonic() - start_s) * SECOND_NS < self._get_faults().disk_delay_ns:
            time.sleep(_STALL_POLL_INTERVAL_S)


def drop_unsynced_bytes(data_directory: Path, random: Random) -> None:
    """Truncate each file to its synced size, or within its unsynced bytes (a torn write)."""
    for marker in sorted(data_directory.glob(f"*/{_MARKER_DIRECTORY_NAME}/*")):
        path = marker.parent.parent / marker.name
        if path.exists():
            synced_size = int(marker.readlink().name)
            torn_size = random.randint(synced_size, path.stat().st_size)
            os.truncate(path, random.choice((synced_size, torn_size)))
        marker.unlink()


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

    Vote files are held in memory. The others are only appended to or replaced, so hard links and
    sizes are enough to restore them.
    """

    def __init__(self, data_directory: Path, snapshot_directory: Path) -> None:
        self._data_directory = data_directory
        self._snapshot_directory = snapshot_directory
        self._sizes: dict[Path, int] = {}
        self._contents: dict[Path, bytes] = {}
        for parent, _, names in os.walk(data_directory):
            relative_parent = Path(parent).relative_to(data_directory)
            if relative_parent.name != _MARKER_DIRECTORY_NAME:
                (snapshot_directory / relative_parent).mkdir(parents=True, exist_ok=True)
                for name in names:
                    self._link_file(relative_parent / name)

    def _link_file(self, relative_path: Path) -> None:
        link = self._snapshot_directory / relative_path
        try:
            link.hardlink_to(self._data_directory / relative_path)
        except FileNotFoundError:
            return
        self._sizes[relative_path] = link.stat().st_size
        if link.name.startswith(_OVERWRITTEN_PREFIX):
            self._contents[relative_path] = link.read_bytes()

    def restore_files(self) -> None:
        shutil.rmtree(self._data_directory, ignore_errors=True)
        for relative_path, size in self._sizes.items():
            path = self._data_directory / relative_path
            path.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(self._snapshot_directory / relative_path, path)
            os.truncate(path, min(size, path.stat().st_size))
        for relative_path, content in self._contents.items():
            (self._data_directory / relative_path).write_bytes(content)
