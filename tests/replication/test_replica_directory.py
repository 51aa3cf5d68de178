"""Files of another replica are refused, and copies of a directory are recognized."""

import itertools
import json
import os
import shutil
import time
from pathlib import Path

import pytest

from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.sector.settings import build_sector_settings
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.limits import MAX_FRAME, SEGMENT_FRAMES
from polefuse.storage.open_directory import ReplacedFilesError
from polefuse.storage.replica_directory import FILE_HEADER_BYTES
from polefuse.storage.requests import (
    DeleteHistory,
    LoadVotes,
    ReadHistory,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import HistoryEntry
from tests.support.archives import extract_archive
from tests.support.replication.replica_directory import (
    HISTORY_ID,
    LOCATION,
    OTHER_OWNERS,
    SEGMENT,
    build_checkpoint,
    execute_requests,
    write_replica,
)

ARCHIVE_PATH = Path(__file__).parents[1] / "compatibility" / "release-0.1.0.tar.xz"


def assert_history_file_is_refused(path, frame, **options):
    expected = path.read_bytes()
    requests = (
        ReadHistory(0, frame, frame + 1),
        WriteHistory([HistoryEntry(frame, frame + 1, b"x")]),
    )
    _, read, write, _ = execute_requests(
        path.parent, *requests, DeleteHistory(MAX_FRAME), **options
    )
    assert read.entries == []
    assert f"file {path.name} is misplaced" in read.misplaced_file_error
    assert write.error == read.error == read.misplaced_file_error
    assert path.read_bytes() == expected


@pytest.mark.parametrize(
    ("name", "difference"),
    [("identity", "site"), *itertools.product(["votes-0.data", "votes-1.data"], OTHER_OWNERS)],
)
def test_misplaced_state_file_keeps_the_replica_from_starting(tmp_path, name, difference):
    own, other = (
        write_replica(tmp_path / "a"),
        write_replica(tmp_path / "b", *OTHER_OWNERS[difference]),
    )
    shutil.copy(other / name, own)
    [completion] = execute_requests(own)
    assert "is misplaced" in completion.error
    assert completion.records == []


@pytest.mark.parametrize("difference", OTHER_OWNERS)
@pytest.mark.parametrize("name", [f"{SEGMENT}.data", f"{SEGMENT}.index"])
def test_misplaced_history_file_is_not_served_changed_or_deleted(tmp_path, name, difference):
    own, other = (
        write_replica(tmp_path / "a"),
        write_replica(tmp_path / "b", *OTHER_OWNERS[difference]),
    )
    shutil.copy(other / name, own)
    assert_history_file_is_refused(own / name, 5)


@pytest.mark.parametrize(("source", "expected"), [("a", [HistoryEntry(5, 6, b"a")]), ("b", [])])
def test_records_prove_their_owner_when_the_file_header_is_damaged(tmp_path, source, expected):
    own = write_replica(tmp_path / "a")
    write_replica(tmp_path / "b", *OTHER_OWNERS["site"])
    records = (tmp_path / source / f"{SEGMENT}.data").read_bytes()[FILE_HEADER_BYTES:]
    (own / f"{SEGMENT}.data").write_bytes(bytes(FILE_HEADER_BYTES) + records)
    assert execute_requests(own, ReadHistory(0, 5, 6))[1].entries == expected


def test_files_of_storage_format_1_are_accepted_only_where_they_were_written(tmp_path):
    extract_archive(ARCHIVE_PATH, tmp_path)
    site = SiteDirectory(tmp_path / "site").load_site()
    options = {"owns_epochs": build_sector_settings(site, site.sectors[0]).owns_epochs}
    own, other = DataDirectory(tmp_path / "node-0").list_sector_paths()
    assert "another site or sector" in execute_requests(other, **options)[0].error
    [loaded] = execute_requests(own, **options)
    assert not loaded.is_copy
    execute_requests(own, WriteVotes(loaded.records, is_checkpoint=True), **options)
    frame = json.loads((tmp_path / "expected.jsonl").read_bytes().splitlines()[-50])["frame"]
    assert execute_requests(own, ReadHistory(0, frame, frame + 1), **options)[1].entries
    for path in other.glob("history-*"):
        shutil.copy(path, own)
    assert_history_file_is_refused(
        own / f"history-{frame - frame % SEGMENT_FRAMES:014d}.data", frame, **options
    )


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
@pytest.mark.parametrize("is_in_place", [False, True])
def test_restored_copy_is_recognized(tmp_path, copy_file, is_in_place):
    own = write_replica(tmp_path / "a")
    backup = shutil.copytree(own, tmp_path / "backup")
    assert not execute_requests(own.rename(tmp_path / "moved").rename(own))[0].is_copy
    time.sleep(0.02)  # File times advance once per kernel tick.
    if not is_in_place:
        shutil.rmtree(own)
    shutil.copytree(backup, own, copy_function=copy_file, dirs_exist_ok=True)
    assert execute_requests(own)[0].is_copy


def test_restore_of_only_the_changed_files_is_recognized(tmp_path):
    own = write_replica(tmp_path / "a")
    for path in own.glob("votes-*"):
        os.utime(path, (time.time() - 2,) * 2)
    assert execute_requests(own)[0].is_copy


def test_marker_declares_a_volume_snapshot_until_the_next_checkpoint(tmp_path):
    own = write_replica(tmp_path / "sector-1")
    (tmp_path / "restored").touch()
    for expected in (True, False):
        DataDirectory(tmp_path).distribute_restored_marker()
        assert execute_requests(own, build_checkpoint())[0].is_copy == expected


def read_files(path):
    return {item.name: item.read_bytes() for item in path.iterdir()}


@pytest.mark.parametrize("history_id", [None, HISTORY_ID])
@pytest.mark.parametrize("replacement", ["directory", "moved files", "copied files"])
def test_running_replica_changes_no_file_that_it_has_not_loaded(tmp_path, replacement, history_id):
    volume, path = write_replica(tmp_path / "volume"), tmp_path / "mount-point"
    expected = read_files(volume)
    storage = Storage(LocalFileSystem(path), LOCATION)
    checkpoint = build_checkpoint(history_id) if history_id else WriteVotes([], is_checkpoint=True)
    storage.execute_requests([LoadVotes(), *[checkpoint] * 4])
    if replacement == "directory":
        path.rename(tmp_path / "hidden")
        volume.rename(path)
    for item in () if replacement == "directory" else list(volume.iterdir()):
        (shutil.move if replacement == "moved files" else shutil.copy)(item, path / item.name)
    # Without a history, a replica appends the epochs of the first peer that it hears.
    for request in [checkpoint] * 3 + [WriteVotes(build_checkpoint().records)] * (not history_id):
        with pytest.raises(ReplacedFilesError):
            storage.execute_requests([request])
    assert read_files(path) == expected


def test_node_stops_when_its_data_directory_is_replaced(tmp_path):
    directory = DataDirectory(tmp_path / "data")
    directory.acquire_lock()
    directory.verify_lock()
    directory.path.rename(tmp_path / "hidden")
    directory.path.mkdir()
    with pytest.raises(InputError, match="mounted, unmounted, moved or deleted"):
        directory.verify_lock()


def test_identity_that_is_deleted_while_open_is_written_again(tmp_path):
    storage = Storage(LocalFileSystem(tmp_path), LOCATION)
    storage.execute_requests([LoadVotes(), build_checkpoint()])
    (tmp_path / "identity").unlink()
    storage.execute_requests([build_checkpoint()])
    assert (tmp_path / "identity").exists()
    assert not execute_requests(tmp_path)[0].is_copy
