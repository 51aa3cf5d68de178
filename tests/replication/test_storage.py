import fcntl
import os
import shutil
import zlib
from pathlib import Path
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.errors import InputError
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.framing import DISK_BLOCK_BYTES, RECORD_HEADER_BYTES, RecordFormat
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.replica_directory import FILE_HEADER_BYTES, ReplicaDirectory
from polefuse.storage.requests import (
    DeleteHistory,
    LoadVotes,
    PlanRecord,
    ReadHistory,
    SealRecord,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry
from tests.support.replication import storage as storage_support
from tests.support.replication.storage import (
    FRAME,
    build_entries,
    execute_request,
    open_storage,
    read_entries,
)

file_system = storage_support.file_system

seeded = settings(derandomize=True, deadline=None, max_examples=100)


class FailingSyncDisk(MemoryDisk):
    is_sync_failing = False
    sync_count = 0

    def sync(self, name):
        if self.is_sync_failing:
            raise OSError("sync failed")
        self.sync_count += 1
        super().sync(name)


def load_records(file_system):
    return execute_request(Storage(file_system), LoadVotes()).records


def count_bytes(file_system):
    return sum(map(file_system.get_size, file_system.list_files("")))


def test_checkpoint_replaces_the_vote_log(file_system):
    storage = open_storage(file_system)
    storage.execute_requests([WriteVotes([SealRecord(1)]), WriteVotes([SealRecord(2)])])
    assert load_records(file_system) == [SealRecord(1), SealRecord(2)]
    storage.execute_requests(
        [WriteVotes([SealRecord(3)], is_checkpoint=True), WriteVotes([SealRecord(4)])]
    )
    assert load_records(file_system) == [SealRecord(3), SealRecord(4)]


def write_generations(storage, vote_counts):
    """Write a checkpoint and single votes for each count. All batches have the same size."""
    for generation, vote_count in enumerate(vote_counts):
        for index in range(vote_count + 1):
            request = WriteVotes([SealRecord(generation)], is_checkpoint=index == 0)
            assert execute_request(storage, request).error is None


def test_vote_files_are_reused_without_their_stale_votes(file_system):
    storage = open_storage(file_system)
    write_generations(storage, [40, 40])
    byte_count = count_bytes(file_system)
    write_generations(storage, [40, 40, 1])
    completion = execute_request(Storage(file_system), LoadVotes())
    assert (completion.records, completion.corrupt_record_count) == ([SealRecord(2)] * 2, 0)
    assert count_bytes(file_system) == byte_count


def test_new_vote_file_is_extended_for_few_of_its_votes():
    disk, byte_counts = MemoryDisk(), set()
    storage = open_storage(disk)
    for frame in range(100):
        execute_request(storage, WriteVotes([PlanRecord(frame, bytes(17_000))]))
        byte_counts.add(count_bytes(disk))
    assert len(byte_counts) <= 6 and max(byte_counts) < 1.2 * 100 * 5 * DISK_BLOCK_BYTES


def find_checkpoint_end(data):
    payload = ReplicaDirectory(MemoryDisk()).record_format.decode_record(data, FILE_HEADER_BYTES)
    return FILE_HEADER_BYTES + RECORD_HEADER_BYTES + len(payload)


def test_stale_votes_are_ignored_if_a_torn_write_lacks_its_end_marker():
    disk = MemoryDisk()
    storage = open_storage(disk)
    write_generations(storage, [5, 5])
    stale = disk.take_snapshot()["votes-0.data"]
    execute_request(storage, WriteVotes([SealRecord(9)], is_checkpoint=True))
    offset = find_checkpoint_end(stale)
    disk.overwrite("votes-0.data", offset, stale[offset:])
    assert load_records(disk) == [SealRecord(9)]


def test_generation_that_corruption_repeats_does_not_revive_its_votes():
    disk = MemoryDisk()
    write_generations(open_storage(disk), [5])
    disk.overwrite("votes-0.data", FILE_HEADER_BYTES + RECORD_HEADER_BYTES, b"x")
    storage = Storage(disk)
    assert execute_request(storage, LoadVotes()).corrupt_record_count == 1
    write_generations(storage, [0])
    data = disk.take_snapshot()["votes-0.data"]
    assert not any(data[find_checkpoint_end(data) :])


@pytest.mark.parametrize("filler", [b"\0", b"\xff"])
@pytest.mark.parametrize("block_index", [0, 1, 4])
@pytest.mark.parametrize(("name", "is_newest"), [("votes-0.data", False), ("votes-1.data", True)])
def test_votes_behind_a_damaged_block_reveal_the_loss(name, is_newest, block_index, filler):
    disk = MemoryDisk()
    write_generations(open_storage(disk), [9, 5])
    disk.overwrite(name, block_index * DISK_BLOCK_BYTES, filler * DISK_BLOCK_BYTES)
    disk.write_host_record(b"")
    completion = execute_request(Storage(disk), LoadVotes())
    assert completion.is_copy == is_newest
    if is_newest:
        assert completion.corrupt_record_count == 1
    else:
        assert completion.records == [SealRecord(1)] * 6


def test_overwrite_is_synchronous_and_completes_short_writes(tmp_path, monkeypatch):
    pwrite, flags = os.pwrite, []

    def write_two_bytes(descriptor, data, offset):
        flags.append(fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_DSYNC | os.O_APPEND))
        return pwrite(descriptor, data[:2], offset)

    monkeypatch.setattr(os, "pwrite", write_two_bytes)
    file_system = LocalFileSystem(tmp_path)
    file_system.sync("votes")
    file_system.overwrite("votes", 0, b"abcde")
    file_system.overwrite("votes", 1, b"XYZ")
    assert (file_system.read("votes", 0, 9), flags) == (b"aXYZe", [os.O_DSYNC] * 5)


def test_consecutive_votes_share_one_sync():
    disk = FailingSyncDisk()
    storage = open_storage(disk)
    disk.sync_count = 0
    completions = storage.execute_requests([WriteVotes([SealRecord(frame)]) for frame in range(5)])
    assert (len(completions), disk.sync_count) == (5, 1)


def test_failed_append_blocks_votes_until_a_checkpoint():
    disk = MemoryDisk()
    storage = open_storage(disk)
    disk.is_full = True
    assert execute_request(storage, WriteVotes([SealRecord(1)])).error == "No space left on device"
    disk.is_full = False
    assert execute_request(storage, WriteVotes([])).error == "No space left on device"
    storage.execute_requests(
        [WriteVotes([SealRecord(1)], is_checkpoint=True), WriteVotes([SealRecord(2)])]
    )
    assert load_records(disk) == [SealRecord(1), SealRecord(2)]


@pytest.mark.parametrize("is_checkpoint", [False, True])
def test_power_loss_during_a_write_keeps_the_synced_votes(is_checkpoint):
    for seed in range(50):
        disk = FailingSyncDisk()
        storage = open_storage(disk)
        storage.execute_requests([WriteVotes([SealRecord(1)])])
        disk.is_sync_failing = True
        storage.execute_requests(
            [WriteVotes([SealRecord(1)] * is_checkpoint + [SealRecord(2)], is_checkpoint)]
        )
        disk.lose_power(Random(seed))
        assert load_records(disk) in ([SealRecord(1)], [SealRecord(1), SealRecord(2)])


class BlockTearingDisk(MemoryDisk):
    """While is_tearing is set, a write fails and destroys every block of 4 KiB that it touches."""

    is_tearing = False

    def overwrite(self, name, offset, data):
        if self.is_tearing:
            start, stop = offset - offset % 4096, offset + len(data)
            super().overwrite(name, start, b"\xaa" * (stop + -stop % 4096 - start))
            raise OSError("the power failed")
        super().overwrite(name, offset, data)


@pytest.mark.parametrize("is_checkpoint", [False, True])
@pytest.mark.parametrize("vote_count", range(4))
def test_write_that_destroys_whole_blocks_keeps_the_synced_votes(is_checkpoint, vote_count):
    for member_count in (0, *range(3700, 4110, 7), 70_000):
        disk = BlockTearingDisk()
        storage = open_storage(disk)
        votes = [SealRecord(frame, (1,) * member_count) for frame in range(vote_count + 1)]
        for vote in votes:
            execute_request(storage, WriteVotes([vote], is_checkpoint=vote is votes[0]))
        disk.is_tearing = True
        assert execute_request(storage, WriteVotes([SealRecord(9)], is_checkpoint)).error
        assert load_records(disk) == votes


def test_history_reads_across_segments_outages_and_write_order(file_system):
    storage = Storage(file_system)
    entries = [*build_entries(FRAME - 3, FRAME + 3), HistoryEntry(FRAME + 3, FRAME + 10**7, b"out")]
    storage.execute_requests([WriteHistory(entries[4:]), WriteHistory(entries[:4])])
    assert read_entries(storage, FRAME - 3, FRAME + 10**8) == entries
    assert read_entries(storage, FRAME + 50, FRAME + 52) == [
        HistoryEntry(FRAME + 50, FRAME + 52, b"out")
    ]
    assert read_entries(storage, FRAME - 4, FRAME) == []
    assert count_bytes(file_system) < 500 + 6 * FILE_HEADER_BYTES


@pytest.mark.parametrize("is_loss_first", [False, True])
def test_outcomes_replace_the_stored_loss_of_their_frames(file_system, is_loss_first):
    storage, later_frame = Storage(file_system), FRAME + 3 * SEGMENT_FRAMES
    losses = [(FRAME - 9, FRAME - 8), (FRAME - 8, FRAME + 10**7)]
    outcomes = [
        *build_entries(FRAME - 9, FRAME - 8),
        *build_entries(FRAME - 2, FRAME + 2),
        HistoryEntry(FRAME + 5, FRAME + 9, b"out"),
        *build_entries(later_frame, later_frame + 1),
    ]
    writes = [
        WriteHistory(outcomes),
        WriteHistory([HistoryEntry(*item, LOST_OUTCOME) for item in losses]),
    ]
    storage.execute_requests(writes[::-1] if is_loss_first else writes)
    remaining = [
        HistoryEntry(FRAME - 8, FRAME - 2, LOST_OUTCOME),
        HistoryEntry(FRAME + 2, FRAME + 5, LOST_OUTCOME),
        HistoryEntry(FRAME + 9, later_frame, LOST_OUTCOME),
        HistoryEntry(later_frame + 1, FRAME + 10**7, LOST_OUTCOME),
    ]
    expected = sorted(outcomes + remaining, key=lambda entry: entry.start)
    assert read_entries(storage, FRAME - 9, FRAME + 10**8) == expected
    for entry in expected:
        [single] = read_entries(storage, entry.start, entry.start + 1)
        assert single.outcome == entry.outcome


def test_history_read_stops_once_it_holds_max_bytes(file_system):
    storage, entries = Storage(file_system), build_entries(FRAME, FRAME + 9, bytes(1000))
    storage.execute_requests([WriteHistory(entries)])
    for max_bytes, entry_count in [(1, 1), (2500, 3), (10**6, 9)]:
        request = ReadHistory(0, FRAME, FRAME + 9, max_bytes)
        assert execute_request(storage, request).entries == entries[:entry_count]


def test_only_wholly_expired_segments_are_deleted(file_system):
    storage = Storage(file_system)
    storage.execute_requests(
        [WriteHistory(build_entries(FRAME - 1, FRAME + 2)), DeleteHistory(FRAME + 1)]
    )
    assert read_entries(storage, FRAME - 1, FRAME) == []
    assert read_entries(storage, FRAME, FRAME + 2) == build_entries(FRAME, FRAME + 2)


def test_copy_does_not_duplicate_intact_records(file_system):
    storage = Storage(file_system)
    storage.execute_requests([WriteHistory(build_entries(FRAME, FRAME + 5))])
    byte_count = count_bytes(file_system)
    assert (
        execute_request(storage, WriteHistory(build_entries(FRAME, FRAME + 5), True)).error is None
    )
    index_row_bytes = 28
    assert count_bytes(file_system) == byte_count + 5 * index_row_bytes


def test_results_of_470_bytes_take_under_475_on_disk():
    disk = MemoryDisk()
    Storage(disk).execute_requests(
        [WriteHistory(build_entries(FRAME, FRAME + 10, bytes(25 * 470)))]
    )
    assert count_bytes(disk) / (10 * 25) < 475


@seeded
@given(st.integers(0, 2**32))
def test_corrupt_history_is_never_returned_and_can_be_rewritten(seed):
    disk, rng, entries = MemoryDisk(), Random(seed), build_entries(FRAME, FRAME + 4)
    storage = Storage(disk)
    storage.execute_requests([WriteHistory(entries)])
    for _ in range(3):
        disk.corrupt_byte(rng)
    for name in disk.list_files(""):
        disk.append(name, rng.randbytes(rng.randrange(40)))
    for entry in entries:
        assert read_entries(storage, entry.start, entry.stop) in ([], [entry])
    storage.execute_requests([WriteHistory(entries, is_copy=True)])
    assert read_entries(storage, FRAME, FRAME + 4) == entries


@seeded
@given(st.binary(min_size=1, max_size=50), st.integers(0, 2**16), st.integers(1, 255))
def test_changed_or_truncated_record_is_detected(payload, position, mask):
    record_format = RecordFormat(2, 12345)
    record = bytearray(record_format.encode_record(payload))
    assert record_format.decode_record(bytes(record)) == payload
    assert record_format.decode_record(bytes(record[: position % len(record)])) is None
    record[position % len(record)] ^= mask
    assert record_format.decode_record(bytes(record)) is None


def test_newer_storage_format_is_refused_and_kept():
    disk = MemoryDisk()
    disk.append(
        "votes-1.data", b"\x05\x01\0\0\0" + zlib.crc32(b"x", 5).to_bytes(4, "little") + b"x"
    )
    with pytest.raises(InputError, match="storage format 5"):
        load_records(disk)
    assert count_bytes(disk) == 10


@seeded
@given(st.lists(st.tuples(st.booleans(), st.integers(0, 20), st.integers(1, 8))))
def test_frame_set_matches_a_python_set(operations):
    frames, expected = FrameSet(), set()
    for is_addition, start, length in operations:
        added = set(range(start, start + length))
        assert frames.covers(start, start + length) == (added <= expected)
        assert frames.overlaps(start, start + length) == bool(added & expected)
        (frames.add_range if is_addition else frames.remove_range)(start, start + length)
        expected = expected | added if is_addition else expected - added
        assert {frame for frame in range(30) if frame in frames} == expected
        assert frames.count_frames() == len(expected)
        assert frames.bounds == sorted(set(frames.bounds))
        assert frames.find_absent(start) == min(set(range(start, 30)) - expected)


class FailingIndexDisk(MemoryDisk):
    """As on Linux, the bytes of a failed sync stay readable, but no later sync writes them."""

    lost_range = None

    def sync(self, name):
        if self.lost_range is None and name.endswith(".index"):
            self.lost_range = name, self.get_size(name)
            raise OSError("sync failed")
        super().sync(name)

    def drop_cache(self):
        name, size = self.lost_range
        snapshot = self.take_snapshot()
        self.restore_snapshot(snapshot | {name: bytes(size) + snapshot[name][size:]})


@pytest.mark.parametrize("is_restarted", [False, True])
def test_copy_is_durable_after_a_failed_index_sync(is_restarted):
    disk, entries = FailingIndexDisk(), build_entries(FRAME, FRAME + 1)
    storage, request = Storage(disk), WriteHistory(entries, is_copy=True)
    assert execute_request(storage, request).error == "sync failed"
    assert execute_request(Storage(disk) if is_restarted else storage, request).error is None
    disk.drop_cache()
    assert read_entries(Storage(disk), FRAME, FRAME + 1) == entries


def replace_with_copy(path):
    shutil.copy(path, f"{path}.copy")
    Path(f"{path}.copy").replace(path)


@pytest.mark.parametrize(
    "damage_file", [Path.unlink, replace_with_copy, lambda path: os.truncate(path, 0)]
)
@pytest.mark.parametrize("pattern", ["history-*.data", "history-*.index", "votes-*"])
def test_write_to_a_file_that_was_removed_while_open_fails(tmp_path, pattern, damage_file):
    storage = open_storage(LocalFileSystem(tmp_path))

    def write_frames(start, stop):
        requests = [WriteVotes([SealRecord(start)]), WriteHistory(build_entries(start, stop))]
        return [item.error for item in storage.execute_requests(requests) if item.error]

    assert write_frames(FRAME, FRAME + 3) == []
    (path,) = tmp_path.glob(pattern)
    damage_file(path)
    assert write_frames(FRAME + 3, FRAME + 4) == [
        f"{path.name} was deleted, replaced or truncated while open"
    ]
    execute_request(storage, WriteVotes([], is_checkpoint=True))
    assert write_frames(FRAME + 3, FRAME + 4) == []
    assert load_records(LocalFileSystem(tmp_path)) == [SealRecord(FRAME + 3)]
    assert read_entries(storage, FRAME + 3, FRAME + 4) == build_entries(FRAME + 3, FRAME + 4)


def test_history_leaves_headroom_for_the_vote_log(tmp_path, monkeypatch):
    storage = open_storage(LocalFileSystem(tmp_path))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (10**12, 0, 200 << 20))
    requests = [WriteHistory(build_entries(FRAME, FRAME + 1)), WriteVotes([], is_checkpoint=True)]
    errors = [completion.error for completion in storage.execute_requests(requests)]
    assert errors == ["No space left on device", None]


@pytest.mark.parametrize("order", [1, -1])
def test_single_frames_are_found_in_any_index_order(file_system, order):
    history = HistoryFiles(ReplicaDirectory(file_system))
    entries = [HistoryEntry(frame, frame + 1, b"%d" % frame) for frame in range(FRAME, FRAME + 200)]
    history.write_entries(entries[::order])
    assert [history.read_entries(item.start, item.stop)[0] for item in entries] == entries
    assert history.read_entries(FRAME + 200, FRAME + 201) == []


def test_read_of_a_lost_frame_finds_the_outcome_that_is_written_meanwhile(file_system, monkeypatch):
    def write_and_find_loss_stop(start, stop):
        monkeypatch.undo()
        history.write_entries([entry])
        return history._find_loss_stop(start, stop)

    history = HistoryFiles(ReplicaDirectory(file_system))
    entry = HistoryEntry(FRAME + 1, FRAME + 2, b"result")
    history.write_entries([HistoryEntry(FRAME, FRAME + 9, LOST_OUTCOME)])
    monkeypatch.setattr(history, "_find_loss_stop", write_and_find_loss_stop)
    assert history.read_entries(entry.start, entry.stop) == [entry]
