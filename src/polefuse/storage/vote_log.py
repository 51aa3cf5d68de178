"""The short log of an acceptor's votes, which checkpoints keep at a constant size.

Two files alternate, and are overwritten in place, so that a vote changes no file system metadata
that it must wait for. Each starts with a checkpoint and continues with batches. Every batch states
its generation, which tells it from the stale batches behind it. A batch is padded to the end of a
disk block, so a torn write damages no block that holds an earlier vote.
"""

import errno
import os
from typing import Final

import msgspec

from polefuse.storage.framing import DISK_BLOCK_BYTES, RECORD_HEADER_BYTES, RecordFormat
from polefuse.storage.open_directory import ReplacedFilesError
from polefuse.storage.replica_directory import FILE_HEADER_BYTES, ReplicaDirectory
from polefuse.storage.requests import LogRecord


class _Batch(msgspec.Struct, array_like=True, gc=False):
    generation: int
    records: list[LogRecord]
    padding: bytes = b""  # absent before storage format 3


VOTE_FILE_PREFIX: Final = "votes-"
VOTE_FILE_NAMES: Final = (f"{VOTE_FILE_PREFIX}0.data", f"{VOTE_FILE_PREFIX}1.data")
_encode_batch: Final = msgspec.msgpack.Encoder().encode
_decode_batch: Final = msgspec.msgpack.Decoder(_Batch).decode
# From this size on, the length prefix of the padding has a constant size.
_MIN_PADDING: Final = bytes(256)
# Follows the last batch. A file whose batches end without it is torn or corrupt.
_END_MARKER: Final = bytes(RECORD_HEADER_BYTES)
# A batch that extends its file also allocates the new size divided by this.
_GROWTH_DIVISOR: Final = 6
# Or, for a vote, space for this many more up to a limit. An extension takes a thread and a sync
# of the file's metadata, and every start begins with empty files.
_GROWTH_BATCH_COUNT, _MAX_BATCH_GROWTH_BYTES = 16, 512 << 10


class VoteLog:
    """Reads and writes the vote log of one sector replica."""

    def __init__(self, directory: ReplicaDirectory) -> None:
        self.has_lost_batches = False  # A later batch has outlived one that load_records needed.
        self._directory = directory
        self._generation = 0
        self._offset = self._encoded_offset = 0  # of the end marker in the newest file
        self._sizes: dict[str, int] = {}  # of the files that may be reused
        # The record headers, with their checksums, of the checkpoints that each file may hold.
        self._own_headers: dict[str, set[bytes]] = {name: set() for name in VOTE_FILE_NAMES}
        # A record after a torn one would be unreadable, so only a checkpoint may follow a
        # restart or a failed write.
        self._append_error: OSError | None = OSError("the vote log needs a checkpoint")

    @property
    def position(self) -> tuple[int, int]:
        """The generation and the offset at which the log ends. Every write increases it."""
        return self._generation, self._offset

    def load_records(self) -> tuple[list[LogRecord], int]:
        """Return the records of the newest generation and the number of damaged files."""
        newest_records: list[LogRecord] = []
        damaged_names: set[str] = set()
        unread_generations: dict[str, int] = {}
        unreadable_count = self._directory.unreadable_block_count
        for name in VOTE_FILE_NAMES:
            data = self._directory.read(name, 0, self._directory.get_size(name))
            record_format = self._directory.get_record_format(name)
            generation, records, offset = _decode_file(data, record_format)
            unread_generations[name] = _find_unread_generation(data, offset, record_format)
            self._own_headers[name] = {data[:RECORD_HEADER_BYTES]}
            if data and not data.startswith(_END_MARKER, offset):
                damaged_names.add(name)
            if generation > self._generation:
                self._generation, self._offset, newest_records = generation, offset, records
        if not self._generation and self._directory.unreadable_block_count > unreadable_count:
            # The error may be temporary, and a checkpoint would delete the files.
            raise OSError(errno.EIO, f"no vote file is readable: {os.strerror(errno.EIO)}")
        for name, generation in unread_generations.items():
            if generation >= max(self._generation, 1):
                self.has_lost_batches = True
                damaged_names.add(name)
        return newest_records, len(damaged_names)

    def verify_files(self) -> None:
        """Raise ReplacedFilesError if a file holds a checkpoint that this log does not know."""
        for name, own_headers in self._own_headers.items():
            header = self._directory.read(name, 0, RECORD_HEADER_BYTES)
            if header and header not in own_headers:
                data = self._directory.read(name, 0, self._directory.get_size(name))
                if self._directory.get_record_format(name).decode_record(data) is not None:
                    raise ReplacedFilesError(f"another program has replaced {name}")

    def append_records(self, records: list[LogRecord]) -> None:
        """Append records durably."""
        if self._append_error is not None:
            raise OSError(*self._append_error.args)
        if records:
            self._write_batch(self._generation, self._offset, records)

    def locate_append(self) -> tuple[str, int]:
        """Return the file of the next append, and its offset including the file's header."""
        return VOTE_FILE_NAMES[self._generation % 2], FILE_HEADER_BYTES + self._offset

    def encode_append(self, records: list[LogRecord]) -> tuple[int, bytes] | None:
        """Return the offset and the data of an append, or None if it needs append_records."""
        data = self._encode_batch(self._generation, self._offset, records) + _END_MARKER
        name, offset = self.locate_append()
        if self._append_error is not None or self._offset + len(data) > self._sizes[name]:
            return None
        self._encoded_offset = self._offset + len(data) - len(_END_MARKER)
        return offset, data

    def complete_append(self) -> None:
        """Record that the caller has durably written the latest result of encode_append."""
        self._offset = self._encoded_offset

    def write_checkpoint(self, records: list[LogRecord]) -> None:
        """Replace the log with records, atomically and durably."""
        generation = self._generation + 1
        name, previous_name = VOTE_FILE_NAMES[generation % 2], VOTE_FILE_NAMES[self._generation % 2]
        if self._append_error is not None and self._directory.get_size(previous_name):
            # After a process crash, the loaded file may exist only in the page cache.
            self._directory.sync(previous_name)
        if name not in self._sizes:
            # Corruption rolls the generation back, so an old file may hold batches of this one.
            self._directory.delete(name)
        self._write_batch(generation, 0, records)
        self._generation, self._append_error = generation, None

    def _encode_batch(self, generation: int, offset: int, records: list[LogRecord]) -> bytes:
        """Return a batch that ends at a block boundary if it is written at offset."""
        encoded = msgspec.Raw(_encode_batch(records))
        payload_offset = FILE_HEADER_BYTES + offset + RECORD_HEADER_BYTES
        end_offset = payload_offset + len(_encode_batch((generation, encoded, _MIN_PADDING)))
        padding = _MIN_PADDING + bytes(-end_offset % DISK_BLOCK_BYTES)
        payload = _encode_batch((generation, encoded, padding))
        return self._directory.record_format.encode_record(payload)

    def _write_batch(self, generation: int, offset: int, records: list[LogRecord]) -> None:
        name = VOTE_FILE_NAMES[generation % 2]
        batch = self._encode_batch(generation, offset, records)
        end_offset = offset + len(batch)
        padding = _END_MARKER
        if not offset:
            self._own_headers[name].add(batch[:RECORD_HEADER_BYTES])
        if end_offset + RECORD_HEADER_BYTES > self._sizes.get(name, 0):
            vote_bytes = min(_GROWTH_BATCH_COUNT * len(batch), _MAX_BATCH_GROWTH_BYTES)
            padding += bytes(max(end_offset // _GROWTH_DIVISOR, vote_bytes if offset else 0))
            self._sizes[name] = end_offset + len(padding)
        try:
            self._directory.overwrite(name, offset, batch + padding)
        except OSError as error:
            self._append_error = error
            self._sizes.clear()  # The state of the file's cached pages is unknown.
            raise
        self._offset = end_offset
        if not offset:
            self._own_headers[name] = {batch[:RECORD_HEADER_BYTES]}


def _decode_file(data: bytes, record_format: RecordFormat) -> tuple[int, list[LogRecord], int]:
    """Return the generation of the first batch, its records, and the offset at which they end."""
    file_generation, offset, records = 0, 0, []
    while (payload := record_format.decode_record(data, offset)) is not None:
        batch = _decode_batch(payload)
        if offset and batch.generation != file_generation:
            break
        file_generation = batch.generation
        records.extend(batch.records)
        offset += RECORD_HEADER_BYTES + len(payload)
    return file_generation, records, offset


def _find_unread_generation(data: bytes, end_offset: int, record_format: RecordFormat) -> int:
    """Return the newest generation of an intact batch after end_offset, or 0 if there is none.

    A block that the disk has zeroed looks like _END_MARKER. Only the batches behind it reveal it.
    """
    first_offset = end_offset + -(FILE_HEADER_BYTES + end_offset) % DISK_BLOCK_BYTES
    offsets = range(first_offset, len(data), DISK_BLOCK_BYTES)
    payloads = filter(None, (record_format.decode_record(data, offset) for offset in offsets))
    return max((_decode_batch(payload).generation for payload in payloads), default=0)
