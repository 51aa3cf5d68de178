"""A machine recognizes a snapshot of its volume, whichever directories have run on it since."""

import time

import pytest

from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import FileTimes, LocalFileSystem
from polefuse.storage.host_record import HostRecordFile
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME
from polefuse.storage.requests import LoadVotes, LossRecord, WriteVotes
from tests.support.replication.replica_directory import build_checkpoint


def run_replica(disk, *requests, current_frame=0):
    """Return the completion of the start. A checkpoint with the epochs follows it."""
    requests = [LoadVotes(current_frame), build_checkpoint(), *requests]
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


def test_new_host_record_vouches_for_no_earlier_frame():
    disk = MemoryDisk()
    run_replica(disk)
    disk.write_host_record(b"")
    assert run_replica(disk, current_frame=700).host_first_frame == MAX_FRAME
    assert run_replica(disk, current_frame=900).host_first_frame == 700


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
