"""The pole files follow the running site, whatever site.toml says."""

import os

import pytest

from polefuse.admin.directory_updates import save_configuration
from polefuse.config.site_directory import write_site_directory
from tests.support.sites import build_test_site

SITE = build_test_site(1, 1)


@pytest.fixture
def directory(tmp_path):
    return write_site_directory(tmp_path / "site", SITE)


def test_missing_truncated_and_outdated_pole_files_are_rewritten(directory):
    paths = [directory.get_pole_path(pole) for pole in range(4)]
    expected = [path.read_text() for path in paths]
    paths[0].unlink()
    paths[1].write_text("")
    paths[2].write_text(expected[2].replace("127.0.0.1", "127.0.0.9"))
    save_configuration(directory, SITE, directory.load_access())
    assert [path.read_text() for path in paths] == expected


def test_current_pole_files_need_no_root_key(directory):
    (directory.path / "admin/pole-root.key").unlink()
    path = directory.get_pole_path(0)
    path.write_text(expected := path.read_text() + "# Installed on Monday.\n")
    save_configuration(directory, SITE, directory.load_access())
    assert path.read_text() == expected


def test_pole_files_and_their_entries_are_flushed(directory, monkeypatch):
    sizes = {}  # by inode, at its flush

    def record_flush(descriptor):
        status = os.fstat(descriptor)
        sizes[status.st_ino] = status.st_size

    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, record_flush)
    directory.write_pole_files(SITE, directory.load_access(), range(4))
    for path in (directory.path / "poles", *map(directory.get_pole_path, range(4))):
        assert sizes.get(path.stat().st_ino) == path.stat().st_size
