"""An in-memory FileSystem with power loss, snapshots, corruption and a full-disk switch."""

import errno
import os
from random import Random

from polefuse.storage.file_system import FileTimes
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME

DiskSnapshot = dict[str, bytes]


class _IdentityContent(bytes):
    """A rewritten identity file in a snapshot, which keeps its change time like a real volume."""

    version: int


class MemoryDisk:
    """The directory of one sector replica. While is_full is set, writes fail halfway."""

    def __init__(self) -> None:
        self.is_full = False
        self._copy_count = self._status_change_count = 0
        # The number of the identity file's current version, and of all its versions.
        self._identity_version = self._identity_version_count = 0
        self._host_record = b""
        self._files: dict[str, bytearray] = {}
        self._synced_sizes: dict[str, int] = {}
        # The offsets and the previous bytes of each file's unsynced overwrites, newest first.
        self._undo_logs: dict[str, list[tuple[int, bytearray]]] = {}

    def list_files(self, prefix: str) -> list[str]:
        return [name for name in self._files if name.startswith(prefix)]

    def has_file(self, name: str) -> bool:
        return name in self._files

    def get_size(self, name: str) -> int:
        return len(self._files.get(name, b""))

    def get_times(self, name: str) -> FileTimes:
        time_ns = self._copy_count + (self._identity_version << 32)
        return FileTimes(time_ns, time_ns + (self._status_change_count << 16), self._copy_count + 1)

    def change_owner(self) -> None:
        """Change the status of all files, as `chown -R` does."""
        self._status_change_count += 1

    def read(self, name: str, offset: int, size: int) -> bytes:
        return bytes(self._files.get(name, b"")[offset : offset + size])

    def append(self, name: str, data: bytes) -> None:
        content = self._files.setdefault(name, bytearray())
        if self.is_full:
            content += data[: len(data) // 2]
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        content += data

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        content = self._files.setdefault(name, bytearray())
        assert offset <= len(content)
        if self.is_full:
            content += data[len(content) - offset : len(data) // 2]
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if name == IDENTITY_FILE_NAME and content:
            self._identity_version = self._identity_version_count = self._identity_version_count + 1
        region = slice(offset, offset + len(data))
        self._undo_logs.setdefault(name, []).insert(0, (offset, content[region]))
        content[region] = data
        self.sync(name)

    def sync(self, name: str) -> None:
        self._synced_sizes[name] = len(self._files[name])
        self._undo_logs.pop(name, None)

    def close(self, name: str) -> None:
        """Nothing is held open."""

    def delete(self, name: str) -> None:
        self._files.pop(name, None)
        self._synced_sizes.pop(name, None)
        self._undo_logs.pop(name, None)

    def rename(self, name: str, new_name: str) -> None:
        if name not in self._files:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        self._files[new_name] = self._files.pop(name)
        self._synced_sizes[new_name] = self._synced_sizes.pop(name, 0)

    def read_host_record(self) -> bytes:
        return self._host_record

    def write_host_record(self, data: bytes, is_synced: bool = False) -> None:
        self._host_record = data

    def lose_power(self, rng: Random) -> None:
        """Drop each file's unsynced bytes, or keep a random part of them (a torn write)."""
        for name, content in self._files.items():
            for offset, previous in self._undo_logs.get(name, ()):
                edge = rng.randint(0, len(previous))
                start, stop = rng.choice(((0, len(previous)), (0, edge), (edge, len(previous))))
                content[offset + start : offset + stop] = previous[start:stop]
            synced_size = self._synced_sizes.get(name, 0)
            del content[rng.choice((synced_size, rng.randint(synced_size, len(content)))) :]
        self._replace_files({name: bytes(data) for name, data in self._files.items() if data})

    def take_snapshot(self) -> DiskSnapshot:
        """Return a copy of the synced content."""
        snapshot = {}
        for name, size in self._synced_sizes.items():
            content = self._files[name].copy()
            for offset, previous in self._undo_logs.get(name, ()):
                content[offset : offset + len(previous)] = previous
            snapshot[name] = bytes(content[:size])
        if self._identity_version and IDENTITY_FILE_NAME in snapshot:
            identity = snapshot[IDENTITY_FILE_NAME] = _IdentityContent(snapshot[IDENTITY_FILE_NAME])
            identity.version = self._identity_version
        return snapshot

    def restore_snapshot(self, snapshot: DiskSnapshot) -> None:
        """Replace the files with copies from snapshot. An empty snapshot gives an empty disk."""
        self._copy_count += 1
        self.roll_back_machine(snapshot)

    def roll_back_machine(self, snapshot: DiskSnapshot) -> None:
        """Return to snapshot without any trace, not even a host record."""
        self._host_record = b""
        self.roll_back_volume(snapshot)

    def roll_back_volume(self, snapshot: DiskSnapshot) -> None:
        """Return to snapshot at the block level, which no file time reveals."""
        identity = snapshot.get(IDENTITY_FILE_NAME)
        self._identity_version = identity.version if isinstance(identity, _IdentityContent) else 0
        self._replace_files(snapshot)

    def _replace_files(self, snapshot: DiskSnapshot) -> None:
        self._files = {name: bytearray(content) for name, content in snapshot.items()}
        self._synced_sizes = {name: len(content) for name, content in snapshot.items()}
        self._undo_logs = {}

    def corrupt_byte(self, rng: Random, prefix: str = "") -> None:
        """Change one random byte of one random file whose name starts with prefix.

        Trailing zeros are preallocated space, and are not chosen.
        """
        contents = [self._files[name] for name in self.list_files(prefix) if self._files[name]]
        if contents:
            content = rng.choice(contents)
            content[rng.randrange(len(content.rstrip(b"\0")) or 1)] ^= rng.randrange(1, 256)
