import errno
import os
import time
from random import Random

import pytest

from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.real.faulty_disk import (
    DirectorySnapshot,
    FaultyFileSystem,
    corrupt_files,
    drop_unsynced_bytes,
)
from polefuse.storage.file_system import LocalFileSystem

pytestmark = pytest.mark.wall_clock

TORN_VOTES = {b"ab" + old + new for old in (b"cd", b"Xd", b"cY", b"XY") for new in (b"", b"Z")}


def create_synced_file(data_directory):
    file_system = FaultyFileSystem(data_directory / "sector-0", NodeFaults)
    file_system.append("log", b"synced")
    file_system.sync("log")
    return file_system


def test_power_loss_drops_or_tears_unsynced_bytes_only(tmp_path):
    contents = set()
    for seed in range(20):
        file_system = create_synced_file(tmp_path / str(seed))
        file_system.append("log", b"1")
        file_system.append("log", b"2")
        drop_unsynced_bytes(tmp_path / str(seed), Random(seed))
        contents.add(file_system.read("log", 0, 100))
    assert contents == {b"synced", b"synced1", b"synced12"}


def collect_votes_after_power_loss(tmp_path, write_vote):
    """Return every content that a file of b"abcd" can have after write_vote and a power loss."""
    contents = set()
    for seed in range(100):
        file_system = FaultyFileSystem(tmp_path / "sector-0", NodeFaults)
        (tmp_path / "sector-0" / "votes").write_bytes(b"abcd")
        write_vote(file_system)
        drop_unsynced_bytes(tmp_path, Random(seed))
        contents.add(file_system.read("votes", 0, 100))
    return contents


def write_vote(file_system):
    file_system.overwrite("votes", 2, b"XYZ")


def test_power_loss_keeps_a_completed_synchronous_write(tmp_path):
    assert collect_votes_after_power_loss(tmp_path, write_vote) == {b"abXYZ"}


def test_power_loss_drops_or_tears_a_synchronous_write_in_flight(tmp_path, monkeypatch):
    overwrite = LocalFileSystem.overwrite

    def exit_before_returning(*arguments):
        overwrite(*arguments)
        raise SystemExit

    def write_until_killed(file_system):
        with pytest.raises(SystemExit):
            write_vote(file_system)

    monkeypatch.setattr(LocalFileSystem, "overwrite", exit_before_returning)
    assert collect_votes_after_power_loss(tmp_path, write_until_killed) == TORN_VOTES


def test_overwrite_without_o_dsync_is_durable_only_after_a_sync(tmp_path, monkeypatch):
    def write_and_sync(file_system):
        write_vote(file_system)
        file_system.sync("votes")

    open_file = os.open
    monkeypatch.setattr(
        os,
        "open",
        lambda path, flags, *mode, **options: open_file(
            path, flags & ~os.O_DSYNC, *mode, **options
        ),
    )
    assert collect_votes_after_power_loss(tmp_path, write_vote) == TORN_VOTES
    assert collect_votes_after_power_loss(tmp_path, write_and_sync) == {b"abXYZ"}


def test_snapshot_restores_appended_and_deleted_files(tmp_path):
    file_system = create_synced_file(tmp_path / "data")
    snapshot = DirectorySnapshot(tmp_path / "data", tmp_path / "snapshot")
    file_system.append("log", b"later")
    file_system.delete("log")
    file_system.append("new", b"later")
    snapshot.restore_files()
    file_system = LocalFileSystem(tmp_path / "data" / "sector-0")
    assert file_system.list_files("") == ["log"]
    assert file_system.read("log", 0, 100) == b"synced"


def test_corruption_changes_one_byte(tmp_path):
    file_system = create_synced_file(tmp_path)
    corrupt_files(tmp_path, Random(0))
    pairs = zip(file_system.read("log", 0, 100), b"synced", strict=True)
    assert sum(actual != original for actual, original in pairs) == 1


def test_full_disk_fails_appends(tmp_path):
    file_system = FaultyFileSystem(tmp_path, lambda: NodeFaults(is_disk_full=True))
    with pytest.raises(OSError) as error:
        file_system.append("log", b"data")
    assert error.value.errno == errno.ENOSPC


def test_stalled_disk_delays_syncs(tmp_path):
    file_system = FaultyFileSystem(tmp_path, lambda: NodeFaults(disk_delay_ns=50_000_000))
    file_system.append("log", b"data")
    start_s = time.monotonic()
    file_system.sync("log")
    assert time.monotonic() - start_s >= 0.05
