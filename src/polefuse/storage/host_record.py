"""What a machine remembers, outside the data volume, about the replica that last ran on it.

A volume snapshot and a disk after a power failure are identical, so only a record elsewhere can
tell them apart. A missing, damaged or outdated record proves nothing, and stops nothing.
"""

import contextlib
import functools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import msgspec

# Limits the wake-ups of the writing thread. A snapshot that is younger is not recognized.
_WRITE_DELAY_S: Final = 0.2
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
    # Storage format 3 used these two positions.
    reserved_1: int = 0
    reserved_2: int = 0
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


class _DelayedWriter:
    """Writes the changed records of a process together, so that they share their wake-ups."""

    def __init__(self) -> None:
        self.executor = ThreadPoolExecutor(1, "HOST_RECORD")
        self._files: dict[HostRecordFile, None] = {}  # an ordered set
        self._is_scheduled = False

    def add_file(self, file: "HostRecordFile") -> None:
        self._files[file] = None
        if not self._is_scheduled:
            self._is_scheduled = True
            self.executor.submit(self._write_after_delay)

    def _write_after_delay(self) -> None:
        """Repeat while records change, which spares the votes' thread a task and a wake-up."""
        is_repeated = True
        while is_repeated:
            time.sleep(_WRITE_DELAY_S)
            is_repeated = self._is_scheduled = bool(self._files)
            for file in list(self._files):
                del self._files[file]
                file.write_file()


@functools.cache
def get_delayed_writer() -> _DelayedWriter:
    """Return the writer of this process."""
    return _DelayedWriter()


os.register_at_fork(after_in_child=get_delayed_writer.cache_clear)


class HostRecordFile:
    """Writes in a background thread, so that no vote waits for its volume. Errors are ignored."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._content = b""
        self._lock = threading.Lock()
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            self._content = path.read_bytes()

    def read_content(self) -> bytes:
        """Return the latest content, followed by arbitrary bytes."""
        return self._content

    def write_content(self, content: bytes, is_synced: bool) -> None:
        """Store content. It blocks only with is_synced, until content is durable."""
        self._content = content
        if is_synced:
            self.write_file(os.O_DSYNC)
        else:
            get_delayed_writer().add_file(self)

    def write_file(self, flags: int = 0) -> None:
        """Write the latest content, blocking."""
        with self._lock, contextlib.suppress(OSError):
            # Without truncation, a full disk or a power failure leaves the previous content.
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | flags, 0o600)
            try:
                os.write(descriptor, self._content)
            finally:
                os.close(descriptor)
