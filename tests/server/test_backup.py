"""A backup holds all that a restore needs, and no run makes it hold less."""

import errno
import itertools
import os
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from polefuse.backup import sector_backup
from polefuse.backup.node_backup import back_up_node
from polefuse.bundles.store import BundleStore
from polefuse.codec.bundle import load_bundle
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config.site_directory import get_bundle_path
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.server.configuration.node_assignment import read_assignment
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.disk.departed_replicas import delete_expired_files
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import (
    ManifestRecord,
    ReadHistory,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry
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
from tests.support.server.backup import (
    ALL_ENTRIES,
    FIRST_ENTRIES,
    LATER_ENTRIES,
    OUTAGE,
    build_entries,
    read_files,
    record_stop,
    save_entries,
)

ARCHIVE_PATH = Path(__file__).parents[1] / "compatibility" / "release-0.2.0.tar.xz"


def read_listed_entries(backup):
    """Return the entries that the manifest lists, all of which must be readable."""
    [loaded] = execute_requests(backup / "sector-1")
    assert loaded.is_copy
    manifest, entries = loaded.records[-1], []
    frames = FrameSet(manifest.stored_bounds).subtract(FrameSet((0, manifest.expiry_frame)))
    for start, stop in frames.list_ranges():
        entries += execute_requests(backup / "sector-1", ReadHistory(0, start, stop))[1].entries
        assert entries[-1].stop == stop
    return entries


@pytest.fixture(autouse=True)
def skip_lock(monkeypatch):
    """The lock lasts until the process exits."""
    monkeypatch.setattr(DataDirectory, "acquire_lock", lambda _: None)


@pytest.fixture
def paths(tmp_path):
    save_entries(tmp_path / "data", FIRST_ENTRIES)
    assert back_up_node(tmp_path / "data", tmp_path / "backup").problems == []
    return tmp_path / "data", tmp_path / "backup"


def test_update_copies_only_new_results_and_drops_expired_ones(paths):
    data, backup = paths
    save_entries(data, LATER_ENTRIES)
    assert back_up_node(data, backup).copied_bytes == 1000 * len(LATER_ENTRIES)
    assert back_up_node(data, backup).copied_bytes == 0
    assert read_listed_entries(backup) == ALL_ENTRIES
    save_entries(data, [], [0, SEGMENT_FRAMES + 50], expiry_frame=SEGMENT_FRAMES)
    assert back_up_node(data, backup).problems == []
    assert not list(backup.glob(f"*/{SEGMENT}.*"))
    assert read_listed_entries(backup) == LATER_ENTRIES[50:]


def test_backup_continues_after_chown(paths):
    data, backup = paths
    save_entries(data, LATER_ENTRIES)
    path = data / "sector-1/identity"
    changed_ns = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == changed_ns:
        os.chown(path, os.geteuid(), -1)
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES


def test_full_backup_disk_is_freed_of_expired_results(paths, monkeypatch):
    data, backup = paths
    append = LocalFileSystem.append

    def append_unless_full(file_system, name, content):
        if list(backup.glob(f"*/{SEGMENT}.*")):
            raise OSError(errno.ENOSPC, "No space left on device")
        append(file_system, name, content)

    save_entries(data, LATER_ENTRIES[:-5], logged=LATER_ENTRIES[-5:])
    with monkeypatch.context() as patch:
        patch.setattr(LocalFileSystem, "append", append_unless_full)
        with pytest.raises((OSError, InputError), match="No space"):
            back_up_node(data, backup)
    save_entries(data, LATER_ENTRIES[-5:], expiry_frame=SEGMENT_FRAMES)
    monkeypatch.setattr(LocalFileSystem, "append", append_unless_full)
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == LATER_ENTRIES[50:]


def test_results_in_the_vote_log_are_copied(paths):
    data, backup = paths
    save_entries(data, LATER_ENTRIES[:40], logged=LATER_ENTRIES[40:])
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES


def test_backup_continues_while_a_full_disk_holds_results_only_as_votes(paths):
    data, backup = paths
    save_entries(data, LATER_ENTRIES[:40], logged=LATER_ENTRIES[40:])
    assert back_up_node(data, backup).problems == []
    *records, manifest = execute_requests(data / "sector-1")[0].records
    records.append(replace(manifest, logged_bounds=[]))  # The replica's cache has overflowed.
    execute_requests(data / "sector-1", WriteVotes(records, is_checkpoint=True))
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES


def test_results_that_replace_lost_frames_are_copied(paths):
    data, backup = paths
    bounds = [OUTAGE.stop, LATER_ENTRIES[-1].stop]
    save_entries(data, [HistoryEntry(*bounds, LOST_OUTCOME)], lost_bounds=bounds)
    assert back_up_node(data, backup).problems == []
    save_entries(data, LATER_ENTRIES)
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES
    assert back_up_node(data, backup).copied_bytes == 0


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


def remove_expired_replica(data):
    delete_expired_files(data / "sector-1", HISTORY_ID, OUTAGE.stop)
    assert not (data / "sector-1").exists()
    time.sleep(0.02)  # File times advance once per kernel tick.


@pytest.mark.parametrize("expiry_frame", [OUTAGE.stop, SEGMENT_FRAMES, 3 * SEGMENT_FRAMES + 7])
def test_backup_continues_when_a_replica_returns_after_its_directory_expired(paths, expiry_frame):
    data, backup = paths
    remove_expired_replica(data)
    entries = build_entries(expiry_frame, expiry_frame + 20)
    entries.append(HistoryEntry(expiry_frame + 20, expiry_frame + 900, b"outage"))
    for batch in (entries[:10], entries[10:]):
        save_entries(data, batch, expiry_frame=expiry_frame)
        assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == entries
    assert any(backup.glob(f"*/{SEGMENT}.*")) == (expiry_frame < SEGMENT_FRAMES)


@pytest.mark.parametrize("difference", ["unexpired frame", *OTHER_OWNERS])
def test_new_directory_replaces_only_an_expired_backup_of_the_same_replica(paths, difference):
    data, backup = paths
    expected = read_files(backup)
    remove_expired_replica(data)
    location, history_id = OTHER_OWNERS.get(difference, (LOCATION, HISTORY_ID))
    expiry_frame = OUTAGE.stop - (difference == "unexpired frame")
    manifest = ManifestRecord([0, LATER_ENTRIES[-1].stop], expiry_frame)
    checkpoint = WriteVotes([*build_checkpoint(history_id).records, manifest], is_checkpoint=True)
    execute_requests(data / "sector-1", checkpoint, WriteHistory(LATER_ENTRIES), location=location)
    with pytest.raises(InputError, match="choose a new --output"):
        back_up_node(data, backup)
    assert read_files(backup) == expected


@pytest.mark.parametrize("sign", ["none", "later frames", "restored", "sector-1/restored"])
def test_volume_snapshot_does_not_overwrite_a_backup(paths, sign):
    data, backup = paths
    snapshot = read_files(data)
    save_entries(data, LATER_ENTRIES)
    back_up_node(data, backup)
    expected = read_files(backup)
    if sign.endswith("restored"):
        (data / sign).touch()
    else:
        for path in (item for item in read_files(data) if item.name != "identity"):
            path.write_bytes(snapshot.get(path, b""))
    if sign == "later frames":
        save_entries(data, [HistoryEntry(OUTAGE.stop, 2 * SEGMENT_FRAMES, LOST_OUTCOME)])
    with pytest.raises(InputError, match="choose a new --output"):
        back_up_node(data, backup)
    assert read_files(backup) == expected


def flip_byte(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 4] ^= 1
    path.write_bytes(content)


DAMAGE = pytest.mark.parametrize(
    "damage_file",
    [os.unlink, flip_byte, lambda path: os.truncate(path, path.stat().st_size // 10)],
    ids=["deleted", "flipped", "truncated"],
)


@DAMAGE
@pytest.mark.parametrize("extension", ["data", "index"])
def test_damage_on_the_server_does_not_reach_the_backup(paths, damage_file, extension):
    data, backup = paths
    damage_file(data / "sector-1" / f"{SEGMENT}.{extension}")
    save_entries(data, LATER_ENTRIES)
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES
    for _ in range(2):
        [problem] = back_up_node(data, backup.with_name("new")).problems
        assert "has no intact record of" in problem
    assert read_listed_entries(backup.with_name("new"))[-100:] == LATER_ENTRIES


@DAMAGE
@pytest.mark.parametrize("name", [f"{SEGMENT}.data", f"{SEGMENT}.index", "outages.index"])
def test_damage_in_the_backup_is_repaired(paths, damage_file, name):
    data, backup = paths
    time.sleep(0.02)
    damage_file(backup / "sector-1" / name)
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == FIRST_ENTRIES


def test_backup_of_a_rebuilding_replica_is_incomplete(tmp_path):
    save_entries(tmp_path / "data", LATER_ENTRIES, [OUTAGE.stop, SEGMENT_FRAMES + 50])
    [problem] = back_up_node(tmp_path / "data", tmp_path / "backup").problems
    assert f"lacks {OUTAGE.stop} frames from 0 to" in problem
    assert read_listed_entries(tmp_path / "backup") == LATER_ENTRIES


def test_running_node_must_save_a_frame_during_the_backup(paths, monkeypatch):
    data, backup = paths
    monkeypatch.setattr(DataDirectory, "is_locked", lambda _: True)
    monkeypatch.setattr(time, "time_ns", lambda: LATER_ENTRIES[-1].start * FRAME_PERIOD_NS)
    [problem] = back_up_node(data, backup, timeout_s=0).problems
    assert f"saves no results from frame {OUTAGE.stop} on" in problem
    # After a pause, a node first saves the frames that it had learned before.
    batches = [LATER_ENTRIES[3:], LATER_ENTRIES[:3]]
    monkeypatch.setattr(time, "sleep", lambda _: save_entries(data, batches.pop()))
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES


@pytest.mark.parametrize("clock_error_frames", [0, -600])
def test_backup_holds_every_result_that_was_delivered_before_it_began(
    paths, monkeypatch, clock_error_frames
):
    data, backup = paths
    start_frame = LATER_ENTRIES[-1].start
    monkeypatch.setattr(DataDirectory, "is_locked", lambda _: True)
    monkeypatch.setattr(
        time, "time_ns", lambda: (start_frame + clock_error_frames) * FRAME_PERIOD_NS
    )
    # A history write that began before the backup completes first, without the newest result.
    batches = [LATER_ENTRIES[-1:], LATER_ENTRIES[:-1]]

    def save_batch(_):
        save_entries(data, batches.pop())
        (data / "lock").write_bytes(b"%20d\n" % (start_frame + 1))

    monkeypatch.setattr(time, "sleep", save_batch)
    assert back_up_node(data, backup).problems == []
    assert read_listed_entries(backup) == ALL_ENTRIES


@pytest.mark.parametrize("is_record_updated", [False, True])
def test_fast_clock_is_bounded_by_a_new_run_record(paths, monkeypatch, is_record_updated):
    data, backup = paths
    stop_frame = LATER_ENTRIES[-1].stop
    monkeypatch.setattr(DataDirectory, "is_locked", lambda _: True)
    monkeypatch.setattr(time, "time_ns", lambda: (stop_frame + 600) * FRAME_PERIOD_NS)
    batches = [LATER_ENTRIES[3:], LATER_ENTRIES[:3]]

    def save_batch(_):
        save_entries(data, batches.pop())
        if is_record_updated:
            (data / "lock").write_bytes(b"%20d\n" % stop_frame)

    monkeypatch.setattr(time, "sleep", save_batch)
    monkeypatch.setattr(time, "monotonic", lambda: -len(batches))
    assert (back_up_node(data, backup, timeout_s=2).problems == []) == is_record_updated
    assert read_listed_entries(backup) == ALL_ENTRIES


@pytest.mark.parametrize("is_first_run", [True, False])
def test_run_that_is_interrupted_at_any_write_is_usable(paths, monkeypatch, is_first_run):
    data, complete = paths
    save_entries(data, LATER_ENTRIES)
    monkeypatch.setattr(sector_backup, "_COMMIT_BYTES", 40_000)
    entry_counts = []
    for write_count in itertools.count(1):
        backup, countdown = (
            data.with_name(f"backup-{write_count}"),
            itertools.count(write_count, -1),
        )
        if not is_first_run:
            shutil.copytree(complete, backup)

        def interrupt_call(*_, countdown=countdown):
            if not next(countdown):
                raise KeyboardInterrupt

        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "_confirm_entry", interrupt_call)
            try:
                back_up_node(data, backup)
                break
            except KeyboardInterrupt:
                entries = read_listed_entries(backup)
        assert entries == ALL_ENTRIES[: len(entries)]
        entry_counts.append(len(entries))
        assert back_up_node(data, backup).problems == []
        assert read_listed_entries(backup) == ALL_ENTRIES
    assert entry_counts == sorted(entry_counts)
    assert entry_counts[0] == (0 if is_first_run else len(FIRST_ENTRIES))
    assert len(set(entry_counts)) > 2


def test_bundles_are_copied_unless_damaged(paths):
    data, backup = paths
    bundle_hash, archive = load_bundle("compact").hash, pack_bundle("compact")
    BundleStore("compact", data, data.with_name("site")).load_archive(bundle_hash)
    for _ in range(2):
        back_up_node(data, backup)
        assert get_bundle_path(backup, bundle_hash).read_bytes() == archive
        os.truncate(get_bundle_path(data, bundle_hash), 100)


def test_only_the_assigned_sectors_are_required(tmp_path):
    extract_archive(ARCHIVE_PATH, tmp_path)
    data = tmp_path / "node-0"
    record_stop(data)
    (data / "sector-9").mkdir()
    (data / "sector-9" / "outages.index").write_bytes(b"left by version 0.1.0")
    assert back_up_node(data, tmp_path / "backup").problems == []
    shutil.rmtree(data / "sector-0")
    [problem] = back_up_node(data, tmp_path / "other").problems
    assert problem.startswith(f"{data / 'sector-0'} has no identity file")


def test_backup_of_a_node_without_replicas_does_not_block_later_ones(tmp_path, monkeypatch):
    extract_archive(ARCHIVE_PATH, tmp_path)
    data, backup = tmp_path / "node-0", tmp_path / "backup"
    record_stop(data)
    drained = read_assignment(data)._replace(sectors=[])
    with monkeypatch.context() as patch:
        patch.setattr("polefuse.backup.node_backup.read_assignment", lambda _: drained)
        assert [back_up_node(data, backup) for _ in range(2)] == [(0, 0, [])] * 2
        assert back_up_node(tmp_path / "spare", backup) == (0, 0, [])
    summary = back_up_node(data, backup)
    assert (summary.sector_count, summary.problems) == (2, [])


def test_backup_of_version_0_2_0_is_brought_up_to_date(tmp_path):
    extract_archive(ARCHIVE_PATH, tmp_path)
    data, backup = tmp_path / "node-0", tmp_path / "backups" / "node-0"
    for path in data.glob("*/identity"):  # The extraction has given them new change times.
        source_id = b"%d %b" % (path.stat().st_ctime_ns, path.read_bytes())
        (backup / path.parent.name / "backup-source").write_bytes(source_id)
    [path] = backup.glob("sector-0/history-*.data")
    os.truncate(path, path.stat().st_size // 2)
    [problem] = back_up_node(data, backup).problems
    assert "no record of when its node stopped" in problem
    for name in ("sector-0", "sector-1"):
        source, copy = (sector_backup.SavedReplica(item / name) for item in (data, backup))
        assert copy.known.bounds == source.known.bounds
        outcomes = [
            {
                frame: e.outcome
                for e in item.iterate_entries(source.known)
                for frame in range(e.start, e.stop)
            }
            for item in (source, copy)
        ]
        assert outcomes[0] == outcomes[1] != {}


def test_backup_reports_a_lagging_sector_without_a_run_record(tmp_path):
    extract_archive(ARCHIVE_PATH, tmp_path)
    [problem] = back_up_node(tmp_path / "node-0", tmp_path / "backup").problems
    assert "no record of when its node stopped" in problem


@pytest.mark.parametrize("content", [b"", b"%20d\n" % LATER_ENTRIES[-1].stop])
def test_run_record_that_is_not_final_is_reported_after_the_copy(paths, content):
    data, backup = paths
    save_entries(data, LATER_ENTRIES)
    (data / "lock").write_bytes(content)
    [problem] = back_up_node(data, backup).problems
    assert "no record of when its node stopped" in problem
    assert read_listed_entries(backup) == ALL_ENTRIES


@pytest.mark.parametrize("fault", ["open", "read_bytes", "content"])
def test_unreadable_run_record_is_reported_after_the_copy(paths, monkeypatch, fault):
    data, backup = paths
    save_entries(data, LATER_ENTRIES)
    (data / "lock").write_bytes(bytes(21) if fault == "content" else b"")
    if fault != "content":
        method = getattr(Path, fault)

        def fail_on_lock(path, *arguments, **options):
            if path == data / "lock":
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return method(path, *arguments, **options)

        monkeypatch.setattr(Path, fault, fail_on_lock)
    [problem] = back_up_node(data, backup).problems
    assert "lock is unreadable" in problem
    assert read_listed_entries(backup) == ALL_ENTRIES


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
