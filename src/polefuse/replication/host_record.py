"""What a machine remembers, outside the data volume, about the replica that last ran on it.

A volume snapshot and a disk after a power failure are identical, so only a record elsewhere can
tell them apart. It is a hint: a missing, damaged or outdated one proves nothing, and stops nothing.
"""

import contextlib
import mmap
from pathlib import Path
from typing import Final

import msgspec

_FILE_BYTES: Final = 1024


class HostRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The state of the vote log after its latest durable write."""

    history_id: int
    changed_ns: int  # of the directory's FingerprintRecord
    position: tuple[int, int]  # the generation, and the offset in it
    confirmations: list[tuple[int, int]]  # of the LossRecord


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

    def write_content(self, content: bytes) -> None:
        """Store content, which survives this process at once, and the machine after write-back."""
        self._mapping[: len(content)] = content
