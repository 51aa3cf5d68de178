"""What a machine remembers, outside the data volume, about the replica that last ran on it.

A volume snapshot and a disk after a power failure are identical, so only a record elsewhere can
tell them apart. A missing, damaged or outdated record proves nothing, and stops nothing.
"""

import contextlib
import mmap
from pathlib import Path
from typing import Final

import msgspec

_FILE_BYTES: Final = 1024
_MAX_EARLIER_COUNT: Final = 16

Position = tuple[int, int]  # of a vote log: the generation, and the offset in it


class HostRecord(msgspec.Struct, array_like=True, gc=False):
    """The latest durable write to each directory of one history that has run on this machine.

    A directory is known by the change time in its FingerprintRecord. One that is not listed counts
    as a copy, so dropping an entry is safe, while lowering its position is not.
    """

    history_id: int
    changed_ns: int  # of the latest directory
    position: Position
    confirmations: list[tuple[int, int]]  # of the LossRecords of all the directories
    earlier_positions: dict[int, Position] = {}  # of the other directories, oldest first
    first_frame: int = 0  # A rollback before this frame has left no trace here.
    expiry_frame: int = 0  # the highest of any manifest
    is_unused: bool = False  # The directories have held nothing but epochs, not even a vote.

    def find_position(self, changed_ns: int) -> Position | None:
        """Return the position that the directory with changed_ns has reached, if it is listed."""
        is_latest = changed_ns == self.changed_ns
        return self.position if is_latest else self.earlier_positions.get(changed_ns)

    def select_directory(self, changed_ns: int, keeps_latest: bool) -> None:
        """Make changed_ns the latest directory. keeps_latest means that the other may return."""
        position = self.earlier_positions.pop(changed_ns, (0, 0))
        if keeps_latest:
            earlier = [*self.earlier_positions.items(), (self.changed_ns, self.position)]
            self.earlier_positions = dict(earlier[-_MAX_EARLIER_COUNT:])
        self.changed_ns, self.position = changed_ns, position


class HostRecordFile:
    """A memory-mapped file, so that a vote pays no system call for it. Errors are ignored."""

    def __init__(self, path: Path) -> None:
        self._mapping: mmap.mmap | bytearray = bytearray()
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch()
            with path.open("r+b") as file:
                self._mapping = bytearray(file.read(_FILE_BYTES))
                # A store to an unallocated page of a full disk would raise SIGBUS.
                file.seek(0)
                file.write(self._mapping.ljust(_FILE_BYTES, b"\0"))
                file.flush()
                self._mapping = mmap.mmap(file.fileno(), _FILE_BYTES)

    def read_content(self) -> bytes:
        """Return the latest content, followed by arbitrary bytes."""
        return bytes(self._mapping)

    def write_content(self, content: bytes, is_synced: bool) -> None:
        """Store content. Unless is_synced, it survives the machine only after write-back."""
        self._mapping[: len(content)] = content
        if is_synced and isinstance(self._mapping, mmap.mmap):
            with contextlib.suppress(OSError):
                self._mapping.flush()
