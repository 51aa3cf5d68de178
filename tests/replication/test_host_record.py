"""A machine recognizes a snapshot of its volume, whichever directories have run on it since."""

import os
import threading
import time

import pytest

from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import FileTimes, LocalFileSystem
from polefuse.storage.host_record import HostRecordFile, get_delayed_writer
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME
from polefuse.storage.requests import LoadVotes, LossRecord, WriteVotes
from tests.support.replication.replica_directory import build_checkpoint
from tests.support.server.disk_queue import build_vote


def run_replica(disk, *requests):
    """Return the completion of the start. A checkpoint with the epochs follows it."""
    requests = [LoadVotes(), build_checkpoint(), *requests]
    return Storage(disk).execute_requests(requests)[0]


def run_other_directory(disk, files, *requests):
    other = MemoryDisk()
    other.restore_snapshot(files)
    other.write_host_record(disk.read_host_record())
    run_replica(other, *requests)
    disk.write_host_record(other.read_host_record())


def take_snapshots(disk, count):
    snapshots = []
    for _ in range(count):
        run_replica(disk, *[build_checkpoint()] * 3)
        snapshots.append(disk.take_snapshot())
    return snapshots


@pytest.mark.parametrize("write_count", [0, 50])
@pytest.mark.parametrize("interim", ["empty volume", "backup", "older snapshot"])
@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_only_a_snapshot_is_a_copy_after_another_directory(interim, write_count, is_rolled_back):
    disk, writes = MemoryDisk(), [build_checkpoint()] * write_count
    older, newer, latest = take_snapshots(disk, 3)
    if interim == "older snapshot":
        disk.roll_back_volume(older)
        assert run_replica(disk, *writes).is_copy
        assert not run_replica(disk).is_copy
    else:
        run_other_directory(disk, older if interim == "backup" else {}, *writes)
    disk.roll_back_volume(newer if is_rolled_back else latest)
    assert run_replica(disk).is_copy == is_rolled_back


def test_snapshot_from_before_a_chmod_is_a_copy(monkeypatch):
    disk = MemoryDisk()
    storage = Storage(disk)
    storage.execute_requests([LoadVotes(), build_checkpoint()])
    snapshot = disk.take_snapshot()
    with monkeypatch.context() as patch:
        patch.setattr(disk, "get_times", lambda _: FileTimes(77, 77))
        storage.execute_requests([build_checkpoint()])
    disk.roll_back_volume(snapshot)
    assert run_replica(disk).is_copy


def test_confirmations_outlast_a_directory_that_does_not_know_them():
    disk = MemoryDisk()
    run_replica(disk)
    run_other_directory(disk, {}, WriteVotes([LossRecord([0, 50], [(50, 0)])]))
    run_other_directory(disk, {}, WriteVotes([LossRecord([0, MAX_FRAME], [])]))
    assert run_replica(disk).host_confirmations == [(50, 0)]


def test_recognized_snapshot_gets_a_new_change_time_on_a_real_disk(tmp_path):
    path = tmp_path / "sector"
    disk = LocalFileSystem(path, HostRecordFile(tmp_path / "host"))
    run_replica(disk)
    votes = {item: item.read_bytes() for item in path.glob("votes-*")}
    run_replica(disk, *[build_checkpoint()] * 9)
    times = disk.get_times(IDENTITY_FILE_NAME)
    for item in path.glob("votes-*"):
        item.write_bytes(votes.get(item, b""))
    time.sleep(0.02)  # File times advance once per kernel tick.
    assert [run_replica(disk).is_copy for _ in range(2)] == [True, False]
    assert disk.get_times(IDENTITY_FILE_NAME) != times


def test_frozen_host_volume_blocks_no_vote(tmp_path, monkeypatch):
    path, thawed, write = tmp_path / "host", threading.Event(), os.write
    storage = Storage(LocalFileSystem(tmp_path / "sector", host_file := HostRecordFile(path)))
    storage.execute_requests([LoadVotes(), build_checkpoint(), WriteVotes([build_vote(1, 100)])])
    writers = []

    def write_after_thaw(descriptor, data):
        writers.append(threading.get_ident())
        thawed.wait(30)
        return write(descriptor, data)

    monkeypatch.setattr("polefuse.storage.host_record.os.write", write_after_thaw)
    previous = path.read_bytes()
    while not writers:
        storage.execute_requests([WriteVotes([build_vote(2, 100)])])
    [completion] = storage.execute_requests([WriteVotes([build_vote(3, 100)])])
    assert completion.error is None and path.read_bytes() == previous
    assert threading.get_ident() not in writers
    thawed.set()
    get_delayed_writer().executor.submit(lambda: None).result()
    assert HostRecordFile(path).read_content().startswith(host_file.read_content())


@pytest.mark.parametrize("has_host_record", [True, False])
def test_chmod_on_a_real_disk_makes_no_copy_if_the_host_record_is_current(
    tmp_path, has_host_record
):
    path = tmp_path / "sector"
    disk = LocalFileSystem(path, HostRecordFile(tmp_path / "host") if has_host_record else None)
    run_replica(disk)
    votes = {item: item.read_bytes() for item in path.glob("votes-*")}
    time.sleep(0.02)  # File times advance once per kernel tick.
    for item in path.iterdir():
        item.chmod(0o640)
    assert run_replica(disk).is_copy != has_host_record
    for item in path.glob("votes-*"):
        item.write_bytes(votes.get(item, b""))
    assert run_replica(disk).is_copy
