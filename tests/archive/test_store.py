"""A file of a store is whole or absent, and no writer replaces bytes that it has not read."""

import errno
import os
import time
from pathlib import Path

import pytest

from polefuse.archive.store import MissingFileError, Store, StoreError
from polefuse.durability import publish_file
from tests.support.archive.bucket import serve_bucket


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        yield server


@pytest.fixture
def store(bucket):
    return Store("s3://traffic/site")


def fail_with(number):
    def raise_error(*_):
        raise OSError(number, os.strerror(number))

    return raise_error


def test_failed_upload_leaves_no_object(bucket, store):
    content, statuses = bytes(11 << 20), [400]
    bucket.get_fault = lambda method, key: method in ("PUT", "POST") and statuses and statuses.pop()
    with pytest.raises(StoreError, match="cannot write s3://traffic/site/a"):
        store.create_file("a", content)
    assert bucket.objects == {}
    store.create_file("a", content)
    assert bucket.objects == {"site/a": content}


@pytest.mark.parametrize("previous", [None, b"old"])
def test_object_that_another_archiver_has_just_written_is_kept(bucket, store, previous):
    def write_first(method, key):
        if method == "PUT":
            bucket.objects[key] = b"first"

    bucket.objects, bucket.get_fault = {"site/a": previous} if previous else {}, write_first
    is_written = (
        store.replace_file("a", b"2", previous) if previous else store.create_file("a", b"2")
    )
    assert (is_written, bucket.objects) == (False, {"site/a": b"first"})


def test_clock_that_differs_from_the_servers_stops_no_upload(bucket, store):
    for name, offset_s in (("a", 86400), ("b", -86400)):
        bucket.clock_offset_s = offset_s
        store.create_file(name, b"content")
    assert list(bucket.objects) == ["site/a", "site/b"]


def test_object_that_is_deleted_while_it_is_read_is_missing(bucket, store):
    bucket.objects["site/a"] = b"content"
    bucket.get_fault = lambda method, key: bucket.objects.clear() if method == "GET" else None
    with pytest.raises(MissingFileError):
        store.read_bytes("a")


def test_update_merges_again_if_the_file_has_changed(tmp_path):
    store, path = Store(str(tmp_path)), tmp_path / "a"

    def append_content(previous):
        if previous == b"1":
            path.write_bytes(b"12")
        return previous + b"3"

    path.write_bytes(b"1")
    store.update_file("a", b"3", append_content)
    assert path.read_bytes() == b"123"


def test_file_system_without_hard_links_never_has_an_empty_target(tmp_path, monkeypatch):
    source, target = tmp_path / "source", tmp_path / "target"
    source.write_bytes(b"content")
    monkeypatch.setattr(Path, "hardlink_to", fail_with(errno.EPERM))
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(Path, "replace", fail_with(errno.EIO))
        publish_file(source, target)
    assert not target.exists()
    publish_file(source, target)
    source.write_bytes(b"other")
    with pytest.raises(FileExistsError):
        publish_file(source, target)
    assert target.read_bytes() == b"content"


def test_clock_that_is_ahead_deletes_no_file_that_is_being_written(tmp_path, monkeypatch):
    (directory := tmp_path / ".staging").mkdir()
    for name in ("old", "new"):
        (directory / name).touch()
    os.utime(directory / "old", (0, 0))
    monkeypatch.setattr(time, "time", lambda: 2.0**33)
    Store(str(tmp_path)).delete_staged_files()
    assert [path.name for path in directory.iterdir()] == ["new"]
