"""The files of one replica, each of which proves that it belongs where it is.

A file starts with a header that names its site, sector, node and history, and the checksum of each
record covers the first three. The files of storage format 1 have no header. They are listed in the
identity file when a directory of that format is first opened, and no other is accepted later.
"""

import contextlib
import errno
import itertools
import struct
import zlib
from typing import Final, NamedTuple

import msgspec

from polefuse.storage.file_system import FileSystem
from polefuse.storage.framing import (
    DISK_BLOCK_BYTES,
    HEADERLESS_FORMAT,
    RECORD_HEADER_BYTES,
    STORAGE_FORMAT_VERSION,
    RecordFormat,
    reject_unknown_format,
)
from polefuse.storage.values import NO_HISTORY

IDENTITY_FILE_NAME: Final = "identity"
_FILE_HEADER: Final = struct.Struct("<QIHq")  # site, sector, node, history
FILE_HEADER_BYTES: Final = RECORD_HEADER_BYTES + _FILE_HEADER.size
# Formats 3 and 4 changed only the payloads of vote files, so records still have this version.
_RECORD_VERSION: Final = 2
# Every release can verify a header, and so can tell another format from corruption.
_HEADER_FORMATS: Final = {
    bytes([version]): RecordFormat(version, version)
    for version in range(_RECORD_VERSION, STORAGE_FORMAT_VERSION + 1)
}
# With these, a drive reports a bad sector, and a file system a wrong checksum (EUCLEAN is 117).
_DAMAGE_ERRNOS: Final = frozenset((errno.EIO, errno.EBADMSG, errno.EILSEQ, errno.ENODATA, 117))
# Stands for an unreadable byte. Unlike a zero, it starts no valid end of the vote log.
_FILLER: Final = b"\xff"
# The files of a copy in progress, which nothing reads and any later run may delete.
STAGED_PREFIX: Final = "copy-"
STAGED_SUFFIX: Final = ".partial"


class ReplicaLocation(NamedTuple):
    """The IDs that tell a replica from those of other sites, sectors and nodes."""

    site: int = 0
    sector: int = 0
    node: int = 0

    def __str__(self) -> str:
        return f"sector {self.sector} on node {self.node} of site {self.site:016x}"


class MisplacedFileError(OSError):
    """A file belongs to another replica. It is not served, changed or deleted."""

    def __init__(self, name: str, cause: str) -> None:
        super().__init__(f"file {name} is misplaced: {cause}; move it out of the data directory")


def _decode_header(data: bytes) -> memoryview | None:
    header_format = _HEADER_FORMATS.get(data[:1])
    return header_format.decode_record(data) if header_format else None


def _read_header(file_system: FileSystem, names: tuple[str, ...]) -> tuple[int, ...] | None:
    for name in names:
        with contextlib.suppress(OSError):
            data = file_system.read(name, 0, FILE_HEADER_BYTES)
            if (payload := _decode_header(data)) is not None:
                return _FILE_HEADER.unpack(payload)
    return None


def read_location(file_system: FileSystem, *names: str) -> ReplicaLocation | None:
    """Return the location in the first intact header of the files names."""
    header = _read_header(file_system, names)
    return ReplicaLocation(*header[:-1]) if header else None


def read_history_id(file_system: FileSystem, *names: str) -> int:
    """Return the history that an intact header of names states; without one, that of format 1.

    A file that was written before the bootstrap has NO_HISTORY, which another file overrules.
    """
    headers = (_read_header(file_system, (name,)) for name in names)
    history_ids = [header[-1] for header in headers if header]
    return next((item for item in history_ids if item != NO_HISTORY), max(history_ids, default=0))


class _Block(NamedTuple):
    offset: int
    size: int
    data: bytes | None  # None if it is unreadable


def _join_blocks(blocks: list[_Block]) -> bytes:
    return b"".join(_FILLER * item.size if item.data is None else item.data for item in blocks)


class ReplicaDirectory:
    """Offers the operations of FileSystem on the bytes after each file's header.

    Operations on another replica's file raise MisplacedFileError. A damaged header does not, since
    the checksums of the file's records still tell. An unreadable block reads as wrong bytes, so
    the checksums reveal it like any other damage.
    """

    def __init__(self, file_system: FileSystem, location: ReplicaLocation | None = None) -> None:
        self.history_id = NO_HISTORY
        self.unreadable_block_count = 0
        self.list_files = file_system.list_files
        self.sync = file_system.sync
        self.close = file_system.close
        self._file_system = file_system
        self._location = location or ReplicaLocation()
        seed = zlib.crc32(_FILE_HEADER.pack(*self._location, 0))
        self.record_format = RecordFormat(_RECORD_VERSION, seed)  # of new files
        self._headerless_prefixes: dict[str, bytes] = {}  # the first bytes, by file name
        self._verified_names: set[str] = set()
        self._misplaced_names: set[str] = set()
        self._has_identity = False

    def load_identity(self) -> bool:
        """Read the identity file, and return whether it is intact."""
        data = self.read(IDENTITY_FILE_NAME, 0, self.get_size(IDENTITY_FILE_NAME))
        if (payload := self.record_format.decode_record(data)) is not None:
            self._headerless_prefixes = msgspec.msgpack.decode(payload, type=dict[str, bytes])
        self._has_identity = payload is not None
        return self._has_identity

    def adopt_headerless_files(self, prefix: str) -> None:
        """Accept only the present files of storage format 1 whose names start with prefix."""
        self._headerless_prefixes = {}
        for name in self.list_files(prefix):
            data = self._read_file(name, 0, FILE_HEADER_BYTES)
            # The first byte of an index is part of a frame number, not a format version.
            has_header = data[:1] in _HEADER_FORMATS and (
                name.endswith(".data") or _decode_header(data) is not None
            )
            if data and not has_header:
                self._headerless_prefixes[name] = data

    def save_identity(self, is_new_instance: bool = False) -> None:
        """Write the identity file durably. If it is intact, only is_new_instance rewrites it."""
        if not (self._has_identity and self._file_system.has_file(IDENTITY_FILE_NAME)):
            self.delete(IDENTITY_FILE_NAME)  # An unreadable block cannot be overwritten in part.
        elif not is_new_instance:
            return
        payload = msgspec.msgpack.encode(self._headerless_prefixes)
        self.overwrite(IDENTITY_FILE_NAME, 0, self.record_format.encode_record(payload))
        self.close(IDENTITY_FILE_NAME)
        self._has_identity = True

    def describe_misplaced_file(self) -> str | None:
        """Return the error of a file that was found to be misplaced and still is."""
        for name in sorted(self._misplaced_names):
            try:
                self.verify_file(name)
            except OSError as error:
                return str(error)
        return None

    def get_record_format(self, name: str) -> RecordFormat:
        """Return the format of the records in name."""
        return self.record_format if self._get_header_bytes(name) else HEADERLESS_FORMAT

    def get_size(self, name: str) -> int:
        return max(self._file_system.get_size(name) - self.verify_file(name), 0)

    def read(self, name: str, offset: int, size: int) -> bytes:
        return self._read_file(name, self._get_header_bytes(name) + offset, size)

    def append(self, name: str, data: bytes) -> None:
        if self.verify_file(name):
            data = self._encode_header()[self._file_system.get_size(name) :] + data
        try:
            self._file_system.append(name, data)
        except OSError as error:
            if error.errno in _DAMAGE_ERRNOS:
                self._rewrite_unreadable_end(name)
            raise

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        """Write data durably. The first write of a run to name must have offset 0."""
        if offset:
            self._file_system.overwrite(name, FILE_HEADER_BYTES + offset, data)
        else:
            self.verify_file(name)
            self._file_system.overwrite(name, 0, self._encode_header() + data)

    def delete(self, name: str) -> None:
        """Remove name, unless it is misplaced."""
        try:
            self.verify_file(name)
        except MisplacedFileError:
            return
        self._verified_names.discard(name)
        self._file_system.delete(name)

    def rename(self, name: str, new_name: str) -> None:
        """Give the synced file name new_name durably, replacing any file of this replica."""
        self.verify_file(name)
        self.verify_file(new_name)
        self._verified_names.discard(name)
        self._file_system.rename(name, new_name)

    def _read_file(self, name: str, offset: int, size: int) -> bytes:
        if (data := self._read_if_readable(name, offset, size)) is not None:
            return data
        return _join_blocks(self._read_blocks(name, offset, size))

    def _read_if_readable(self, name: str, offset: int, size: int) -> bytes | None:
        try:
            return self._file_system.read(name, offset, size)
        except OSError as error:
            if error.errno not in _DAMAGE_ERRNOS:
                raise
            return None

    def _read_blocks(self, name: str, offset: int, size: int) -> list[_Block]:
        stop = min(offset + size, self._file_system.get_size(name))
        first_edge = offset - offset % DISK_BLOCK_BYTES + DISK_BLOCK_BYTES
        edges = [*range(first_edge, stop, DISK_BLOCK_BYTES), stop]
        blocks = [
            _Block(start, end - start, self._read_if_readable(name, start, end - start))
            for start, end in itertools.pairwise([offset, *edges])
            if start < end
        ]
        self.unreadable_block_count += sum(block.data is None for block in blocks)
        return blocks

    def _rewrite_unreadable_end(self, name: str) -> None:
        """Move name to new blocks if its last one is unreadable, which fails every append."""
        size = self._file_system.get_size(name)
        if not size or self._read_if_readable(name, size - 1, 1) is not None:
            return
        blocks, staged_name = self._read_blocks(name, 0, size), STAGED_PREFIX + name + STAGED_SUFFIX
        try:
            self._file_system.delete(staged_name)
            self._file_system.append(staged_name, _join_blocks(blocks))
            self._file_system.sync(staged_name)
            # The disk works now, so a block that still fails was not hit by a temporary error.
            failed = (block for block in blocks if block.data is None)
            if all(self._read_if_readable(name, item.offset, item.size) is None for item in failed):
                self._file_system.rename(staged_name, name)
        finally:
            self._file_system.delete(staged_name)

    def _encode_header(self) -> bytes:
        header_format = _HEADER_FORMATS[bytes([STORAGE_FORMAT_VERSION])]
        return header_format.encode_record(_FILE_HEADER.pack(*self._location, self.history_id))

    def _get_header_bytes(self, name: str) -> int:
        return FILE_HEADER_BYTES if name in self._verified_names else self.verify_file(name)

    def verify_file(self, name: str) -> int:
        """Return the size of the header of name, or raise MisplacedFileError."""
        self._verified_names.discard(name)
        data = self._read_file(name, 0, FILE_HEADER_BYTES)
        header_bytes, cause = FILE_HEADER_BYTES, None
        if (payload := _decode_header(data)) is not None:
            if (cause := self._compare_header(payload)) is None:
                self._verified_names.add(name)
        elif data:
            reject_unknown_format(data)
            prefix = self._headerless_prefixes.get(name)
            if prefix is not None:
                header_bytes = 0
            if not (prefix and data.startswith(prefix)) and self._has_headerless_record(name, data):
                cause = "another replica wrote it in storage format 1"
        if cause is not None:
            self._misplaced_names.add(name)
            raise MisplacedFileError(name, cause)
        self._misplaced_names.discard(name)
        return header_bytes

    def _compare_header(self, payload: memoryview) -> str | None:
        *location_ids, history_id = _FILE_HEADER.unpack(payload)
        if (location := ReplicaLocation(*location_ids)) != self._location:
            return f"it belongs to {location}, not to {self._location}"
        if history_id != self.history_id and NO_HISTORY not in (history_id, self.history_id):
            return f"it belongs to history {history_id:016x}, not to {self.history_id:016x}"
        return None

    def _has_headerless_record(self, name: str, data: bytes) -> bool:
        size = min(HEADERLESS_FORMAT.get_record_bytes(data), self._file_system.get_size(name))
        return HEADERLESS_FORMAT.decode_record(self._read_file(name, 0, size)) is not None
