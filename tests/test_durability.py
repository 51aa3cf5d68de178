import os

from polefuse.server.disk.data_directory import DataDirectory


def test_new_data_directory_is_synced_into_its_parents(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino)
    )
    DataDirectory(tmp_path / "parent/data").acquire_lock()
    assert synced_inodes == {path.stat().st_ino for path in (tmp_path, tmp_path / "parent")}
