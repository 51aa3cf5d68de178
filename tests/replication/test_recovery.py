"""Scripted schedules. run_cluster applies every checker; each test adds what is specific to it."""

import gc
import re
from types import FunctionType

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.checkers import index_first_deliveries
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import DiskState, FaultKind, Schedule
from polefuse.simulation.schedules.trace import (
    FIRST_FRAME,
    OUTAGE_OUTCOME,
    get_frame,
)
from polefuse.storage.framing import DISK_BLOCK_BYTES
from polefuse.storage.vote_log import VOTE_FILE_NAMES
from tests.support.replication.planted_faults import allow_one_confirmer
from tests.support.replication.recovery import (
    DAY_S,
    assert_on_time,
    build_cluster,
    corrupt_outcome,
    get_status_at,
    list_deliveries,
    read_frame,
    run_cluster,
)
from tests.support.replication.scripted_schedules import (
    QUORUM_WITH_LOST_DISK,
    build_change,
    build_fault,
)


def list_authors(trace, start_s, stop_s):
    return {item.decision.author.node for item in list_deliveries(trace, start_s, stop_s)}


def count_blank_frames(trace, start_s, stop_s):
    return sum(
        b"result" not in item.decision.outcome for item in list_deliveries(trace, start_s, stop_s)
    )


@pytest.mark.parametrize("disk", list(DiskState))
@pytest.mark.parametrize("duration_s", [0.02, 0.3])
def test_primary_restarts_at_any_instant_without_a_deadline_miss(disk, duration_s):
    for offset_ms in range(0, 100, 10):
        run_cluster(
            build_cluster(
                build_fault(2 + offset_ms / 1000, duration_s, FaultKind.CRASH, 0, disk=disk)
            )
        )


def test_standby_takes_over_and_the_primary_returns_after_its_warm_up():
    cluster = build_cluster(build_fault(2, 3, FaultKind.CRASH, 0))
    assert get_status_at(cluster, 10, 1).takeover_count == 3
    trace = run_cluster(cluster)
    assert (list_authors(trace, 3, 8), list_authors(trace, 9, 10)) == ({1}, {0})
    # The warm-up of 3 s ends at 8 s, and the handover takes three frames.
    assert {item.decision.author.node for item in list_deliveries(trace, 8, 9)[3:]} == {0}


@pytest.mark.parametrize("duration_s", [0.03, 0.2, 0.6, 5])
def test_resumed_standby_does_not_disturb_the_primary(duration_s):
    cluster = build_cluster(build_fault(2, duration_s, FaultKind.PAUSE, 1))
    cluster.environment.run_until(9 * SECOND_NS)
    assert list_authors(run_cluster(cluster), 2, 8) == {0}


def test_deaf_primary_retries_with_exponential_backoff():
    trace = build_cluster(build_fault(2, 80, FaultKind.LOSE_POLES, 0)).run_schedule()
    assert_on_time(trace, 2, 80)
    assert count_blank_frames(trace, 2, 6) <= 4
    assert 0 < count_blank_frames(trace, 22, 76) <= 4


@pytest.mark.parametrize("offset_s", [-3, 3, -400 * DAY_S, 400 * DAY_S])
def test_primary_that_starts_with_a_wrong_clock_changes_nothing(offset_s):
    skew = build_fault(0, 6, FaultKind.SKEW_CLOCK, 0, offset_s * SECOND_NS)
    cluster = build_cluster(skew, retention_frames=40)
    assert get_status_at(cluster, 5, 0).clock_offset_ns / SECOND_NS == pytest.approx(
        offset_s, abs=0.005
    )
    run_cluster(cluster)


def test_stale_replica_and_unaware_replica_cannot_overwrite_a_delivered_frame(monkeypatch):
    allow_one_confirmer(monkeypatch)
    cluster = Cluster(QUORUM_WITH_LOST_DISK)
    assert get_status_at(cluster, 10, 1).is_ready
    assert read_frame(cluster, 1, get_frame(3 * SECOND_NS)).status is ReadStatus.UNKNOWN
    assert_on_time(run_cluster(cluster), 7, 12)


@pytest.mark.parametrize(
    ("kind", "outcomes"), [(FaultKind.CRASH, []), (FaultKind.PAUSE, [OUTAGE_OUTCOME])]
)
def test_outage_of_days_is_filled_in_seconds_and_a_few_kilobytes(kind, outcomes):
    resume_s = 3 + 5 * DAY_S
    faults = [build_fault(3, resume_s - 3, kind, node) for node in range(3)]
    cluster = build_cluster(*faults, is_single_fault=False)
    assert get_status_at(cluster, resume_s + 2, 2).missing_frame_count == 0
    answer = read_frame(cluster, 2, get_frame(DAY_S * SECOND_NS))
    assert answer.outcomes == outcomes and answer.status is not ReadStatus.UNKNOWN
    files = cluster.disks[2].take_snapshot()
    # Zeros pad each vote to the end of a disk block, however long the outage was.
    votes = [re.sub(b"\0{256,}", b"", files.pop(name)) for name in VOTE_FILE_NAMES]
    assert sum(map(len, [*files.values(), *votes])) < 20_000
    assert_on_time(run_cluster(cluster), resume_s + 1, resume_s + 2)


def test_padded_vote_files_are_no_larger_after_an_outage_of_days_than_of_seconds():
    sizes = []
    for outage_s in (10, 5 * DAY_S):
        faults = [build_fault(3, outage_s, FaultKind.CRASH, node) for node in range(3)]
        cluster = build_cluster(*faults, is_single_fault=False)
        assert get_status_at(cluster, outage_s + 5, 2).missing_frame_count == 0
        disks = (cluster.disks[node] for node in range(3))
        sizes.append(max(sum(map(disk.get_size, VOTE_FILE_NAMES)) for disk in disks))
    assert sizes[1] <= sizes[0] + DISK_BLOCK_BYTES


def test_history_survives_the_loss_of_every_disk_in_turn():
    faults = [
        build_fault(3 + 6 * node, 0.2, FaultKind.CRASH, node, disk=DiskState.EMPTY)
        for node in range(3)
    ]
    log = []
    trace = run_cluster(Cluster(Schedule(1, tuple(faults), is_single_fault=False), log.append))
    assert sum("becomes empty" in line for line in log) == 3
    assert_on_time(trace, 2, 16)


def test_first_start_needs_all_three_members():
    cluster = build_cluster(build_fault(0, 4, FaultKind.CRASH, 2), is_single_fault=False)
    assert "unreachable: [2]" in get_status_at(cluster, 3, 0).unready_reason
    assert cluster.environment.trace.deliveries == []
    run_cluster(cluster)


def test_full_disk_raises_an_alarm_deletes_nothing_and_recovers():
    cluster = build_cluster(build_fault(3, 60, FaultKind.FILL_DISK, 0))
    cluster.environment.run_until(3 * SECOND_NS)
    snapshot = cluster.disks[0].take_snapshot()
    assert get_status_at(cluster, 62, 0).disk_error == "No space left on device"
    assert all(cluster.disks[0].read(name, 0, len(data)) == data for name, data in snapshot.items())
    assert read_frame(cluster, 0, get_frame(4 * SECOND_NS)).status is ReadStatus.FOUND
    run_cluster(cluster)


def test_read_on_a_stalled_disk_is_answered_by_a_peer():
    cluster = build_cluster(build_fault(8, 5, FaultKind.STALL_DISK, 0, 5 * SECOND_NS))
    assert get_status_at(cluster, 10, 0).disk_error == "stalled"
    assert read_frame(cluster, 0, FIRST_FRAME + 20).status is ReadStatus.FOUND
    run_cluster(cluster)


def test_scrubber_repairs_corruption_that_nobody_reads():
    cluster = build_cluster()
    cluster.environment.run_until(15 * SECOND_NS)
    snapshot = cluster.disks[1].take_snapshot()
    outcome = index_first_deliveries(cluster.environment.trace)[FIRST_FRAME + 20].decision.outcome
    cluster.disks[1].restore_snapshot(
        {name: data.replace(outcome, outcome.upper()) for name, data in snapshot.items()}
    )
    assert get_status_at(cluster, 50, 1).corrupt_record_count == 1
    assert any(outcome in data for data in cluster.disks[1].take_snapshot().values())
    run_cluster(cluster)


def test_frame_that_is_corrupt_on_every_disk_is_not_decided_again():
    cluster, frame = build_cluster(), FIRST_FRAME + 20
    cluster.environment.run_until(15 * SECOND_NS)
    (outcome,) = read_frame(cluster, 0, frame).outcomes
    for node in range(3):
        corrupt_outcome(cluster.disks[node], outcome)
    cluster.environment.run_until(60 * SECOND_NS)
    assert {read_frame(cluster, node, frame).status for node in range(3)} == {ReadStatus.UNKNOWN}


def test_last_intact_copy_is_found_without_its_manifest():
    restart = build_fault(15, 0.2, FaultKind.CRASH, 2)
    cluster, frame = build_cluster(restart), FIRST_FRAME + 20
    cluster.environment.run_until(15_100_000_000)
    outcome = index_first_deliveries(cluster.environment.trace)[frame].decision.outcome
    for name in cluster.disks[2].list_files("votes"):
        cluster.disks[2].delete(name)
    for node in (0, 1):
        corrupt_outcome(cluster.disks[node], outcome)
    cluster.environment.run_until(40 * SECOND_NS)
    assert [read_frame(cluster, node, frame).outcomes for node in range(3)] == [[outcome]] * 3


def test_corrupt_outage_record_is_repaired_as_a_whole():
    crashes = [build_fault(3, 30, FaultKind.CRASH, node) for node in range(3)]
    cluster = build_cluster(*crashes, is_single_fault=False)
    previous_count = get_status_at(cluster, 45, 1).corrupt_record_count
    corrupt_outcome(cluster.disks[1], OUTAGE_OUTCOME)
    status = get_status_at(cluster, 150, 1)
    assert 0 < status.corrupt_record_count - previous_count < 20
    assert status.missing_frame_count == 0


def test_read_statuses():
    cluster = build_cluster(retention_frames=40)
    cluster.environment.run_until(8 * SECOND_NS)
    statuses = [read_frame(cluster, 1, FIRST_FRAME + offset).status for offset in (70, -1, 30, 200)]
    assert statuses == [
        ReadStatus.FOUND,
        ReadStatus.BEFORE_START,
        ReadStatus.EXPIRED,
        ReadStatus.NOT_YET,
    ]


def test_expired_segments_are_deleted_and_stay_expired_after_a_restart():
    faults = [build_fault(3, 1000, FaultKind.CRASH, node) for node in range(3)]
    faults += [
        build_fault(1020, 1, FaultKind.CRASH, node, disk=DiskState.EMPTY) for node in range(3)
    ]
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=40)
    cluster.environment.run_until(3 * SECOND_NS)
    old_names = set(cluster.disks[1].list_files("history"))
    cluster.environment.run_until(1019 * SECOND_NS)
    assert old_names and not old_names & set(cluster.disks[1].list_files("history"))
    run_cluster(cluster)
    assert read_frame(cluster, 0, FIRST_FRAME + 20).status is ReadStatus.EXPIRED


def test_all_members_are_replaced_in_turn_without_a_blank_frame():
    changes = (build_change(2, (3, 1, 2)), build_change(8, (3, 4, 2)), build_change(14, (0, 4, 3)))
    trace = run_cluster(build_cluster(changes=changes))
    assert set(trace.final_statuses) == {0, 3, 4}
    assert list_authors(trace, 7, 14) == {3}


def test_destroyed_member_is_replaced_although_a_survivor_restarts():
    faults = build_fault(2, 0, FaultKind.DESTROY, 0), build_fault(3, 1, FaultKind.CRASH, 1)
    cluster = build_cluster(*faults, changes=(build_change(8, (1, 2, 3)),), is_single_fault=False)
    assert get_status_at(cluster, 8, 1).missing_frame_count > 0
    cluster.environment.run_until(13 * SECOND_NS)
    trace = run_cluster(cluster)
    assert set(trace.final_statuses) == {1, 2, 3}
    assert_on_time(trace, 7, 12)


@pytest.mark.parametrize(
    "kinds",
    [(), (FaultKind.FILL_DISK,), (FaultKind.STALL_DISK,), (FaultKind.DROP_SENT, FaultKind.CRASH)],
)
def test_memory_and_vote_log_do_not_grow(kinds):
    faults = [build_fault(2, 200, kind, node, 200 * SECOND_NS) for node, kind in enumerate(kinds)]
    cluster = build_cluster(*faults, is_single_fault=False)
    sizes = []
    # Sparser samples would alias with the checkpoint cycle and miss its peaks.
    for time_ns in range(60 * SECOND_NS, 160 * SECOND_NS, SECOND_NS // 2):
        cluster.environment.run_until(time_ns)
        vote_bytes = sum(map(cluster.disks[0].get_size, cluster.disks[0].list_files("votes")))
        sizes.append((count_reachable_objects(cluster.processes[0].replica), vote_bytes))
    for column in zip(*sizes, strict=True):
        assert max(column[-72:]) <= 1.15 * max(column[:72])


def count_reachable_objects(root):
    objects, pending = {}, [root]
    while pending:
        item = pending.pop()
        if id(item) not in objects and not isinstance(item, (type, FunctionType)):
            objects[id(item)] = item
            pending += gc.get_referents(item)
    return len(objects)


@pytest.mark.parametrize("absent_node", [0, 2])
@pytest.mark.parametrize("failure_s", [8 + index / 2 for index in range(8)])
def test_two_nodes_serve_all_but_two_seconds_after_a_power_failure(failure_s, absent_node):
    faults = (
        build_fault(failure_s, 30 if node == absent_node else 1, FaultKind.CRASH, node)
        for node in range(3)
    )
    cluster = build_cluster(*faults, is_single_fault=False)
    assert get_status_at(cluster, failure_s + 6, 1).is_ready
    frame = get_frame(round((failure_s - 2) * SECOND_NS))
    assert read_frame(cluster, 1, frame).status == ReadStatus.FOUND


@pytest.mark.parametrize("kind", [FaultKind.FILL_DISK, FaultKind.STALL_DISK])
def test_owner_that_cannot_write_yields_until_it_can(kind):
    cluster = build_cluster(build_fault(6, 12, kind, 0, amount=12 * SECOND_NS))
    for time_s in range(9, 18):
        assert not get_status_at(cluster, time_s, 0).is_ready
        assert get_status_at(cluster, time_s, 1).owner_node == 1
    assert get_status_at(cluster, 25, 1).owner_node == 0
    run_cluster(cluster)
