"""The results of a replica that has left its node expire like all others."""

import pytest

from polefuse.server.disk.departed_replicas import delete_expired_files
from polefuse.storage.limits import SEGMENT_FRAMES
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.replication.replica_directory import HISTORY_ID, SEGMENT
from tests.support.server.backup import ALL_ENTRIES, read_files, save_entries


def test_only_expired_files_of_the_same_history_are_deleted(tmp_path):
    save_entries(tmp_path, ALL_ENTRIES)
    path, stop_frame = tmp_path / "sector-1", ALL_ENTRIES[-1].stop
    (path / "notes.txt").write_text("not the replica's")
    expected = read_files(path)
    delete_expired_files(path, HISTORY_ID + 1, stop_frame)
    assert delete_expired_files(path, HISTORY_ID, SEGMENT_FRAMES - 1) == SEGMENT_FRAMES
    assert read_files(path) == expected
    assert delete_expired_files(path, HISTORY_ID, stop_frame - 1) == stop_frame
    assert {item.stem for item in expected.keys() - read_files(path).keys()} == {SEGMENT}
    delete_expired_files(path, HISTORY_ID, stop_frame)
    assert [item.name for item in path.iterdir()] == ["notes.txt"]


@pytest.mark.processes
def test_drained_node_deletes_its_expired_results(tmp_path):
    with Cluster(tmp_path, 1, 1, retention_days=5 / 86400) as cluster:
        port = find_free_port()
        cluster.run_command("site", "add-node", "n3", "127.0.0.1", "--port", port, "--workers", 1)
        cluster.start_node("n3")
        cluster.wait_until_ready()
        cluster.run_command("site", "drain-node", "n0")
        wait_until(lambda: not (tmp_path / "n0" / "sector-0").exists())
        assert all((tmp_path / name / "sector-0").exists() for name in ("n1", "n2", "n3"))
