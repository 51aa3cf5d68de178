"""A block that the disk cannot read is damage like any other."""

import errno
import os

import pytest

from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.requests import (
    LoadVotes,
    ReadHistory,
    ScrubHistory,
    SealRecord,
    WriteHistory,
    WriteVotes,
)
from tests.support.replication.storage import (
    FRAME,
    build_entries,
    execute_request,
    open_storage,
    read_entries,
)

BLOCK_BYTES = 4096
ENTRIES = build_entries(FRAME, FRAME + 400, bytes(100))
SEGMENT = f"history-{FRAME:014d}"


class BadBlockDisk(MemoryDisk):
    """Reads and partial writes of bad_blocks fail until their file is deleted or replaced."""

    def __init__(self, error_number=errno.EIO):
        super().__init__()
        self.error_number, self.bad_blocks = error_number, {}

    def check_range(self, name, start, stop):
        blocks = range(
            start // BLOCK_BYTES, (min(stop, self.get_size(name)) - 1) // BLOCK_BYTES + 1
        )
        if any(block in blocks for block in self.bad_blocks.get(name, ())):
            raise OSError(self.error_number, os.strerror(self.error_number))

    def read(self, name, offset, size):
        self.check_range(name, offset, offset + size)
        return super().read(name, offset, size)

    def append(self, name, data):
        self.check_range(name, self.get_size(name), self.get_size(name) + len(data))
        super().append(name, data)

    def overwrite(self, name, offset, data):
        self.check_range(name, offset, offset + len(data))
        super().overwrite(name, offset, data)

    def delete(self, name):
        self.bad_blocks.pop(name, None)
        super().delete(name)

    def rename(self, name, new_name):
        self.bad_blocks.pop(new_name, None)
        super().rename(name, new_name)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EBADMSG])
@pytest.mark.parametrize("block", [0, 1, -1], ids=["header", "middle", "end"])
@pytest.mark.parametrize("name", [f"{SEGMENT}.data", f"{SEGMENT}.index"])
def test_unreadable_history_block_is_reported_as_damage_and_rewritten(name, block, error_number):
    disk = BadBlockDisk(error_number)
    open_storage(disk).execute_requests([WriteHistory(ENTRIES)])
    disk.bad_blocks[name] = [block % (disk.get_size(name) // BLOCK_BYTES + 1)]
    storage = open_storage(disk)
    start = execute_request(storage, ScrubHistory(FRAME, FRAME + 400)).intact_stop
    read = execute_request(storage, ReadHistory(0, start, start + 1))
    assert (read.error, read.entries) == (None, [])
    damaged = ENTRIES[start - FRAME : read.damage_stop - FRAME]
    assert 0 < len(damaged) < 150
    completions = storage.execute_requests([WriteHistory(damaged, is_copy=True)] * 2)
    assert completions[-1].error is None
    assert [read_entries(storage, item.start, item.stop)[0] for item in ENTRIES] == ENTRIES


def test_temporary_read_error_destroys_nothing(monkeypatch):
    disk = BadBlockDisk()
    storage = open_storage(disk)
    storage.execute_requests([WriteHistory(ENTRIES[:200])])
    disk.bad_blocks[f"{SEGMENT}.data"] = range(100)
    # The disk recovers while the file is being rewritten.
    monkeypatch.setattr(disk, "sync", lambda _: disk.bad_blocks.clear())
    assert execute_request(storage, WriteHistory(ENTRIES[200:])).error is not None
    assert read_entries(storage, FRAME, FRAME + 200) == ENTRIES[:200]


@pytest.mark.parametrize("name", ["votes-1.data", "identity"])
def test_replica_starts_with_an_unreadable_state_file(name):
    disk = BadBlockDisk()
    open_storage(disk).execute_requests([WriteVotes([SealRecord(7)], is_checkpoint=True)])
    disk.bad_blocks[name] = [0]
    checkpoint = WriteVotes([SealRecord(7)], is_checkpoint=True)
    loaded, *writes = Storage(disk).execute_requests([LoadVotes(), checkpoint, checkpoint])
    assert (loaded.error, loaded.records) == (None, [SealRecord(7)])
    assert [item.error for item in writes] == [None, None]
    assert not disk.bad_blocks


def test_directory_without_a_readable_vote_file_is_not_taken_for_an_empty_one():
    disk = BadBlockDisk()
    open_storage(disk)
    disk.bad_blocks["votes-1.data"] = [0]
    assert "no vote file is readable" in execute_request(Storage(disk), LoadVotes()).error


def test_short_read_is_continued(tmp_path, monkeypatch):
    (tmp_path / "file").write_bytes(b"abcdefg")
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda file, size, offset: pread(file, min(size, 2), offset))
    assert LocalFileSystem(tmp_path).read("file", 1, 99) == b"bcdefg"
