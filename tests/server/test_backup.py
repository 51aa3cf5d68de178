"""A backup is brought up to date, and never overwritten by a worse copy."""

import shutil
import time

import pytest

from polefuse.errors import InputError
from polefuse.replication.limits import SEGMENT_FRAMES
from polefuse.replication.storage_requests import DeleteHistory, ReadHistory, WriteHistory
from polefuse.replication.values import HistoryEntry
from polefuse.server.backup import back_up_node
from polefuse.server.data_directory import DataDirectory
from tests.replication.test_replica_directory import SEGMENT, execute_requests, write_replica


@pytest.fixture
def paths(tmp_path, monkeypatch):
    # The lock lasts until the process exits.
    monkeypatch.setattr(DataDirectory, "acquire_lock", lambda _: None)
    write_replica(tmp_path / "data" / "sector-1")
    back_up_node(tmp_path / "data", tmp_path / "backup")
    return tmp_path / "data", tmp_path / "backup"


def read_files(path):
    return {item: item.read_bytes() for item in path.rglob("*") if item.is_file()}


def test_update_copies_only_changed_files_and_drops_expired_ones(paths):
    data, backup = paths
    entry = HistoryEntry(SEGMENT_FRAMES, SEGMENT_FRAMES + 1, bytes(10**6))
    execute_requests(data / "sector-1", WriteHistory([entry]), DeleteHistory(SEGMENT_FRAMES))
    assert back_up_node(data, backup).copied_bytes > 10**6
    assert back_up_node(data, backup).copied_bytes < 10**4
    assert not list(backup.glob(f"*/{SEGMENT}.*"))
    loaded, read = execute_requests(backup / "sector-1", ReadHistory(0, entry.start, entry.stop))
    assert loaded.is_copy
    assert read.entries == [entry]


def test_empty_or_rebuilt_directory_does_not_overwrite_a_backup(paths):
    data, backup = paths
    expected = read_files(backup)
    shutil.rmtree(data)
    with pytest.raises(InputError, match="holds no saved results"):
        back_up_node(data, backup)
    time.sleep(0.02)  # File times advance once per kernel tick.
    write_replica(data / "sector-1")
    with pytest.raises(InputError, match="choose a new --output"):
        back_up_node(data, backup)
    assert read_files(backup) == expected


def test_wrong_output_is_refused(paths):
    data, backup = paths
    other = data.with_name("other")
    other.mkdir()
    (other / "notes.txt").touch()
    expected = read_files(data.parent)
    for source, output, message in (
        (backup, data, "not an unused backup"),
        (data, data / "backup", "overlaps"),
        (data, other, "neither empty nor a backup"),
    ):
        with pytest.raises(InputError, match=message):
            back_up_node(source, output)
    assert read_files(data.parent) == expected
