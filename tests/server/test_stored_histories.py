"""The history that a stopped replica's directory reports to `site restore`."""

import pytest

from polefuse.server.disk.data_directory import DataDirectory
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.replica_directory import ReplicaDirectory, ReplicaLocation
from polefuse.storage.vote_log import VOTE_FILE_NAMES


@pytest.mark.parametrize("early_file_count", [0, 1, 2])
def test_vote_files_from_before_the_bootstrap_do_not_hide_the_history(tmp_path, early_file_count):
    (path := tmp_path / "sector-0").mkdir()
    directory = ReplicaDirectory(LocalFileSystem(path), ReplicaLocation(1, 0, 0))
    for name in VOTE_FILE_NAMES[:early_file_count]:
        directory.append(name, b"votes")
    directory.history_id = 0x47
    for name in (*VOTE_FILE_NAMES[early_file_count:], "history-1.index"):
        directory.append(name, b"records")
    assert DataDirectory(tmp_path).read_stored_histories() == {0: f"{0x47:016x}"}
