"""Copying, scrubbing and expiring whole segments, in virtual time."""

import functools
from random import Random

import pytest

from polefuse.constants import FRAMES_PER_SECOND, SECOND_NS
from polefuse.replication.history.segment_copier import SegmentCopier
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.simulation.schedules.cluster import HISTORY_ID, Cluster
from polefuse.simulation.schedules.schedule import INITIAL_MEMBERS, DiskState, FaultKind, Schedule
from polefuse.simulation.schedules.trace import OUTAGE_OUTCOME
from polefuse.storage.executor import Storage
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.replica_directory import ReplicaDirectory, ReplicaLocation
from polefuse.storage.requests import (
    EpochsRecord,
    FetchSegment,
    InstallSegment,
    LoadVotes,
    ManifestRecord,
    ReadHistory,
    ScrubHistory,
    StorageCompletion,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.segment_staging import read_batch, stage_segment
from polefuse.storage.values import Epoch, EpochSettings, HistoryEntry
from tests.support.replication.scripted_schedules import build_fault
from tests.support.replication.segment_copy import START, STOP, build_entries, corrupt_frame

MONTH_FRAMES = 30 * 86_400 * FRAMES_PER_SECOND
MONTH_START = STOP - (MONTH_FRAMES // SEGMENT_FRAMES + 1) * SEGMENT_FRAMES
REQUEST = FetchSegment("a", START, STOP, (0, 1))


ENTRIES = [
    *build_entries(START - 50, START + 1000),
    HistoryEntry(START + 1000, START + 1100, OUTAGE_OUTCOME),
    *build_entries(START + 1100, STOP),
]
# Each of the 6,329 segments has its own files. Outages between their results keep them small.
MONTH_ENTRIES = [
    entry
    for start in range(MONTH_START, STOP, SEGMENT_FRAMES)
    for entry in (
        *build_entries(start, start + 2),
        HistoryEntry(start + 2, start + SEGMENT_FRAMES, OUTAGE_OUTCOME),
    )
]


def open_files(disk, node=0, history_id=HISTORY_ID):
    directory = ReplicaDirectory(disk, ReplicaLocation(node=node))
    directory.history_id = history_id
    return HistoryFiles(directory)


def read_history(disk, start, stop=STOP):
    entries, files = [], open_files(disk)
    while start < stop and (batch := files.read_entries(start, stop)):
        entries += batch
        start = batch[-1].stop
    return entries


def copy_synced_files(disk):
    copy = MemoryDisk()
    copy.roll_back_volume(disk.take_snapshot())
    return copy


class RebuildCluster(Cluster):
    """Nodes 0 and 1 hold entries, and node 2 is empty. Storage does the history process's work."""

    def __init__(self, monkeypatch, entries, schedule, is_blocked=False):
        super().__init__(schedule)
        self.requests = [[] for _ in self.disks]
        cluster = self

        class FetchingStorage(Storage):
            def __init__(self, disk):
                super().__init__(disk)
                self.disk = disk

            def execute_requests(self, requests):
                cluster.requests[cluster.disks.index(self.disk)] += requests
                return [
                    cluster.fetch_segment(self.disk, completion.request)
                    if isinstance(completion.request, FetchSegment) and not is_blocked
                    else completion
                    for completion in super().execute_requests(requests)
                ]

        monkeypatch.setattr("polefuse.simulation.schedules.node.Storage", FetchingStorage)
        site = EpochSettings(1, INITIAL_MEMBERS, 1, schedule.retention_frames, OUTAGE_OUTCOME)
        records = [
            EpochsRecord([Epoch(entries[0].start, site, HISTORY_ID)]),
            ManifestRecord([entries[0].start, STOP], 0),
        ]
        for disk in self.disks[:2]:
            Storage(disk).execute_requests([WriteVotes(records, True), WriteHistory(entries)])

    def fetch_segment(self, disk, request):
        def fetch_batch(node, frame):
            if node not in self.processes:
                raise ConnectionRefusedError
            return read_batch(open_files(self.disks[node]), frame, request.stop, 4000)

        try:
            return stage_segment(open_files(disk), request, fetch_batch)
        except OSError as error:
            return StorageCompletion(request, str(error))

    def list_requests(self, node, request_type):
        return [request for request in self.requests[node] if isinstance(request, request_type)]

    def count_frames_copied_by_messages(self):
        requests = [item for item in self.list_requests(2, WriteHistory) if item.is_copy]
        return sum(entry.start < STOP for request in requests for entry in request.entries)

    def run_until_caught_up(self, node=2, timeout_s=120):
        environment = self.environment
        environment.run_until(max(environment.now_ns, environment.trace.schedule.end_ns))
        for _ in range(timeout_s):
            environment.run_until(environment.now_ns + SECOND_NS)
            status = self.processes[node].get_status()
            if status.is_ready and not status.missing_frame_count:
                return status
        raise AssertionError(f"node {node} has not caught up: {status}")

    def read_frame(self, node, frame):
        answers = []
        self.processes[node].read_frames(frame, 1, answers.append)
        self.environment.run_until(self.environment.now_ns + SECOND_NS // 2)
        return answers[0].status, answers[0].outcomes


@pytest.fixture
def build_cluster(monkeypatch):
    return functools.partial(RebuildCluster, monkeypatch)


def test_whole_segments_come_from_both_peers_and_only_the_rest_by_messages(build_cluster):
    cluster = build_cluster(ENTRIES, Schedule(1))
    cluster.run_until_caught_up()
    assert read_history(copy_synced_files(cluster.disks[2]), START - 50) == ENTRIES
    assert cluster.count_frames_copied_by_messages() == 50
    requests = cluster.list_requests(2, FetchSegment)
    assert [request.start for request in requests] == list(range(START, STOP, SEGMENT_FRAMES))
    assert sorted(request.nodes[0] for request in requests) == [0, 0, 1, 1]


@pytest.mark.parametrize("corrupt_frames", [[], [STOP - 100]])
def test_replica_that_lost_its_vote_files_keeps_its_segments(build_cluster, corrupt_frames):
    cluster = build_cluster(ENTRIES, Schedule(1))
    disk, name = cluster.disks[2], f"history-{START:014d}.data"
    open_files(disk).write_entries(ENTRIES)
    for frame in corrupt_frames:
        corrupt_frame(disk, frame)
    size = disk.get_size(name)
    cluster.run_until_caught_up()
    assert cluster.count_frames_copied_by_messages() == 50 + 100 * len(corrupt_frames)
    assert read_history(copy_synced_files(disk), START - 50) == ENTRIES
    assert disk.get_size(name) == size


def test_messages_copy_everything_if_no_segment_can_be_fetched(build_cluster):
    cluster = build_cluster(ENTRIES, Schedule(1), is_blocked=True)
    cluster.run_until_caught_up()
    assert read_history(cluster.disks[2], START - 50) == ENTRIES


def test_messages_copy_everything_if_a_fetch_never_completes(build_cluster, monkeypatch):
    monkeypatch.setattr(SegmentCopier, "complete_request", lambda *_: None)
    cluster = build_cluster(ENTRIES, Schedule(1))
    cluster.run_until_caught_up(timeout_s=260)
    assert read_history(cluster.disks[2], START - 50) == ENTRIES


def test_one_source_supplies_the_records_that_are_corrupt_on_the_other(build_cluster):
    cluster = build_cluster(ENTRIES, Schedule(1))
    for index, frame in enumerate(range(START, STOP, 700)):
        corrupt_frame(cluster.disks[index % 2], frame)
    cluster.run_until_caught_up()
    assert read_history(cluster.disks[2], START - 50) == ENTRIES
    assert cluster.count_frames_copied_by_messages() == 50


def test_frame_that_is_corrupt_on_both_sources_stays_missing_and_holds_up_no_other(build_cluster):
    cluster, frame = build_cluster(ENTRIES, Schedule(1)), START + 2000
    for disk in cluster.disks[:2]:
        corrupt_frame(disk, frame)
    cluster.environment.run_until(20 * SECOND_NS)
    assert cluster.processes[2].get_status().missing_frame_count == 1
    stored = read_history(cluster.disks[2], START - 50) + read_history(cluster.disks[2], frame + 1)
    assert stored == [entry for entry in ENTRIES if entry.start != frame]


def test_outage_of_many_segments_takes_one_request(build_cluster):
    entries = [HistoryEntry(MONTH_START, START, OUTAGE_OUTCOME), *build_entries(START, STOP)]
    cluster = build_cluster(entries, Schedule(1))
    cluster.run_until_caught_up()
    assert read_history(cluster.disks[2], MONTH_START) == entries
    assert len(cluster.list_requests(2, FetchSegment)) == 5


@pytest.mark.parametrize("seed", range(6))
def test_frames_count_as_stored_only_when_durable_through_crashes_and_a_full_disk(
    build_cluster, seed
):
    rng, entries = Random(seed), MONTH_ENTRIES[-3000:]
    faults = [
        build_fault(at_s + rng.random(), 0.2, FaultKind.CRASH, 2, disk=DiskState.POWER_LOSS)
        for at_s in (3, 7, 11)
    ]
    faults.append(build_fault(rng.uniform(6, 7), 0.3, FaultKind.FILL_DISK, 2))
    faults.append(build_fault(rng.uniform(2.5, 4), 1, FaultKind.CRASH, seed % 2))
    cluster = build_cluster(entries, Schedule(seed, tuple(faults), is_single_fault=False))
    assert cluster.run_until_caught_up().corrupt_record_count == 0
    assert read_history(copy_synced_files(cluster.disks[2]), entries[0].start) == entries
    assert len({item.copy_id[:16] for item in cluster.list_requests(2, FetchSegment)}) > 1
    assert cluster.disks[2].list_files("copy-") == []


def test_segment_that_expires_during_its_copy_is_deleted(build_cluster):
    # The first segment expires after 3 s, and a fetch of it completes after its deletion.
    retention_frames = STOP - START - SEGMENT_FRAMES + 3 * FRAMES_PER_SECOND
    cluster = build_cluster(ENTRIES, Schedule(1, retention_frames=retention_frames))
    assert cluster.run_until_caught_up().first_retained_frame > START
    cluster.environment.run_until(20 * SECOND_NS)
    process, disk = cluster.processes[2], cluster.disks[2]
    completion = cluster.fetch_segment(disk, REQUEST)
    assert "absent or corrupt" in completion.error
    source = MemoryDisk()
    open_files(source).write_entries(ENTRIES)
    completion = stage_segment(
        open_files(disk), REQUEST, lambda _, frame: read_batch(open_files(source), frame, STOP)
    )
    process.deliver_input(process.replica.complete_storage, completion)
    assert cluster.read_frame(2, START) == (ReadStatus.EXPIRED, [])
    assert min(disk.list_files("history-")) == f"history-{START + SEGMENT_FRAMES:014d}.data"
    assert disk.list_files("copy-") == []


@pytest.mark.parametrize(
    "entries",
    [
        build_entries(START + 1, START + 3),
        build_entries(START, START + 3)[::2],
        [HistoryEntry(START, START, b"empty")],
        [HistoryEntry(START, STOP + 1, OUTAGE_OUTCOME)],
        build_entries(START, START + SEGMENT_FRAMES + 1),
    ],
)
def test_batch_with_other_frames_than_requested_is_refused(entries):
    disk = MemoryDisk()
    assert "expected frame" in stage_segment(open_files(disk), REQUEST, lambda *_: entries).error
    assert disk.list_files("") == []


@pytest.mark.parametrize("owner", [{}, {"node": 1}, {"history_id": 2}])
def test_installation_replaces_no_records(owner):
    disk, existing = MemoryDisk(), build_entries(START + 7, START + 9)
    open_files(disk).stage_entries("a", build_entries(START, START + 5))
    open_files(disk, **owner).write_entries(existing)
    with pytest.raises(OSError, match="misplaced" if owner else "exists"):
        open_files(disk).install_segment(InstallSegment("a", START, START + 5, []))
    assert open_files(disk, **owner).read_entries(START + 7, STOP) == existing
    assert disk.list_files("copy-") == []


def test_staged_files_of_another_history_or_deleted_ones_are_not_installed():
    disk = MemoryDisk()
    open_files(disk, history_id=2).stage_entries("a", build_entries(START, START + 5))
    for copy_id, message in (("a", "belongs to history"), ("b", "No such file")):
        with pytest.raises(OSError, match=message):
            open_files(disk).install_segment(InstallSegment(copy_id, START, START + 5, []))
    assert disk.list_files("history-") == []


def test_start_up_and_reads_do_not_list_the_history_files():
    disk = MemoryDisk()
    Storage(disk).execute_requests([WriteVotes([], True), WriteHistory(ENTRIES)])
    disk.list_files = lambda prefix: pytest.fail(f"the files were listed for {prefix!r}")
    requests = [LoadVotes(), WriteVotes([], True), ReadHistory(0, START, START + 2)]
    assert Storage(disk).execute_requests(requests)[-1].entries == build_entries(START, START + 2)


def test_thirty_days_of_segments_are_copied_read_repaired_scrubbed_and_expired(build_cluster):
    retention_frames = STOP - MONTH_START - SEGMENT_FRAMES + 60 * FRAMES_PER_SECOND
    cluster = build_cluster(MONTH_ENTRIES, Schedule(1, retention_frames=retention_frames))
    disk, kept_entries = cluster.disks[2], MONTH_ENTRIES[3:]
    cluster.environment.run_until(3 * SECOND_NS)
    assert all(process.get_status().is_ready for process in cluster.processes.values())

    cluster.run_until_caught_up()
    assert read_history(copy_synced_files(disk), kept_entries[0].start) == kept_entries
    assert cluster.count_frames_copied_by_messages() <= 1

    lost_entries = kept_entries[::3000]
    for entry in lost_entries:
        disk.delete(f"history-{entry.start:014d}.data")
        assert cluster.read_frame(2, entry.start) == (ReadStatus.FOUND, [entry.outcome])
    assert cluster.run_until_caught_up().corrupt_record_count == len(lost_entries)
    assert [read_history(disk, item.start, item.stop)[0] for item in lost_entries] == lost_entries

    cluster.requests[0].clear()
    cluster.environment.run_until(cluster.environment.now_ns + 60 * SECOND_NS)
    frame_count = sum(item.stop - item.start for item in cluster.list_requests(0, ScrubHistory))
    assert frame_count / 60 * 6 * 86_400 > MONTH_FRAMES

    for node in INITIAL_MEMBERS:
        assert cluster.read_frame(node, MONTH_START) == (ReadStatus.EXPIRED, [])
        names = cluster.disks[node].list_files("history-")
        assert min(names) == f"history-{kept_entries[0].start:014d}.data"
        assert len(names) >= 2 * (MONTH_FRAMES // SEGMENT_FRAMES)
