"""Results are kept for at least the retention period, and expire soon afterwards."""

import itertools

import pytest
from msgspec.structs import replace

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.checkers import check_agreement, index_first_deliveries
from polefuse.simulation.schedules.node import NodeProcess
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from polefuse.storage.limits import SEGMENT_FRAMES
from tests.support.replication.acceptor import CONFIGURATION, FRAME, ScriptedGroup
from tests.support.replication.clock_steps import (
    ALL_NODES,
    build_restart,
    build_steps,
    install_backup,
    restore_site,
    take_backups,
)
from tests.support.replication.recovery import (
    DAY_S,
    assert_on_time,
    build_cluster,
    get_status_at,
    read_frame,
    run_cluster,
)
from tests.support.replication.scripted_schedules import build_fault


@pytest.mark.parametrize(
    ("fields", "expected_frame"), [({}, FRAME - 101), ({"target_checksum": 1}, 0)]
)
def test_lower_retention_of_an_outdated_site_file_expires_nothing(fields, expected_frame):
    group = ScriptedGroup(replace(CONFIGURATION, revision=2, retention_frames=100))
    group.now_ns += SECOND_NS
    for node in (1, 2):
        group.send_heartbeat(node, served_bounds=[0, FRAME], **fields)
    group.replica.handle_timer(group.now)
    assert group.replica.get_status(group.now).first_retained_frame == expected_frame


def test_longer_retention_applies_before_its_epoch():
    cluster = build_cluster(retention_frames=50)
    cluster.environment.run_until(10 * SECOND_NS)
    for process in cluster.processes.values():
        configuration = process.replica.get_epoch(get_frame(0)).configuration
        process.replica.set_target(replace(configuration, revision=2, retention_frames=1000))
    cluster.environment.run_until(20 * SECOND_NS)
    assert read_frame(cluster, 0, get_frame(5 * SECOND_NS)).status is ReadStatus.FOUND


def test_replica_that_lacks_the_site_file_expires_nothing_that_a_longer_retention_keeps():
    cluster = build_cluster(build_fault(9, 12, FaultKind.ISOLATE, 2), retention_frames=50)
    cluster.environment.run_until(10 * SECOND_NS)
    for node in (0, 1):  # No epoch can apply this move, because node 3 does not run.
        replica = cluster.processes[node].replica
        configuration = replica.get_epoch(get_frame(0)).configuration
        replica.set_target(
            replace(configuration, revision=2, members=(0, 1, 3), retention_frames=1000)
        )
    cluster.environment.run_until(24 * SECOND_NS)
    statuses = {read_frame(cluster, node, get_frame(6 * SECOND_NS)).status for node in ALL_NODES}
    assert statuses == {ReadStatus.FOUND}


@pytest.mark.parametrize("step_s", [-3600, 0, 3 * DAY_S])
def test_lone_survivor_serves_its_history_whatever_its_clock(step_s):
    faults = [build_fault(10, 60, FaultKind.CRASH, node) for node in (0, 1)]
    faults += [build_fault(at_s, 2, FaultKind.CRASH, 2) for at_s in (10, 15)]
    steps = build_steps(11, 60, step_s, nodes=[2])
    cluster = build_cluster(*faults, *steps, is_single_fault=False, retention_frames=100)
    frame = get_frame(5 * SECOND_NS)
    for time_s in (17.1, 40):
        cluster.environment.run_until(round(time_s * SECOND_NS))
        delivery = index_first_deliveries(cluster.environment.trace)[frame]
        assert read_frame(cluster, 2, frame).outcomes == [delivery.decision.outcome]


@pytest.mark.parametrize("step_s", [0, -0.5, -4.5])
def test_every_replica_expires_a_frame_within_a_second_and_for_good(step_s):
    faults = build_steps(1.5, 60, step_s) if step_s else ()
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=50)
    previous = [0, 0, 0]
    for time_ns in range(8 * SECOND_NS, 30 * SECOND_NS, SECOND_NS // 20):
        cluster.environment.run_until(time_ns)
        frames = [cluster.processes[node].get_status().first_retained_frame for node in ALL_NODES]
        newest_frame = max(item.decision.frame for item in cluster.environment.trace.deliveries)
        assert all(newest_frame - 60 <= frame <= newest_frame - 50 for frame in frames)
        assert all(old <= new for old, new in zip(previous, frames, strict=True))
        previous = frames
    statuses = {read_frame(cluster, node, min(previous) - 1).status for node in ALL_NODES}
    assert statuses == {ReadStatus.EXPIRED}


def test_outage_does_not_count_towards_retention():
    faults = [build_fault(5, 100, FaultKind.PAUSE, node) for node in ALL_NODES]
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=300)
    for time_s, status in ((132, ReadStatus.FOUND), (135, ReadStatus.EXPIRED)):
        cluster.environment.run_until(time_s * SECOND_NS)
        assert read_frame(cluster, 0, get_frame(3 * SECOND_NS)).status is status


@pytest.mark.parametrize("is_raised_again", [False, True])
def test_replica_that_missed_a_lower_retention_expires_those_frames_on_its_return(is_raised_again):
    faults = build_fault(12, 10, FaultKind.CRASH, 2), build_fault(21, 4, FaultKind.ISOLATE, 2)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=1000)
    environment, frame = cluster.environment, get_frame(5 * SECOND_NS)
    for revision, time_s, frame_count in [(2, 13, 50), (3, 17, 1000)][: 1 + is_raised_again]:
        environment.run_until(time_s * SECOND_NS)
        for node in (0, 1):
            replica = cluster.processes[node].replica
            applied = replica.get_epoch(frame).configuration
            replica.set_target(replace(applied, revision=revision, retention_frames=frame_count))
    environment.run_until(23 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED
    outcome = index_first_deliveries(environment.trace)[frame].decision.outcome
    assert read_frame(cluster, 2, frame).outcomes == [outcome]
    environment.run_until(27 * SECOND_NS)
    assert {read_frame(cluster, node, frame).status for node in ALL_NODES} == {ReadStatus.EXPIRED}


@pytest.mark.parametrize("step_s", [0, 3 * DAY_S], ids=["right clocks", "clocks ahead"])
def test_restore_gives_no_expired_frame_another_outcome_and_expires_it_again(step_s):
    faults = *build_restart(20), *build_steps(20.5, 100, step_s)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=150)
    expired_frame, retained_frame = get_frame(3 * SECOND_NS), get_frame(11 * SECOND_NS)
    backups = take_backups(cluster, 14)
    cluster.environment.run_until(19 * SECOND_NS)
    assert read_frame(cluster, 0, expired_frame).status is ReadStatus.EXPIRED
    for node in ALL_NODES:
        install_backup(cluster, 20.5, node, backups[node])
    for index in range(16):
        restore_site(cluster, 22 + index / 2)
        status = read_frame(cluster, index % 3, expired_frame).status
    assert status is ReadStatus.EXPIRED
    assert read_frame(cluster, 0, retained_frame).status is ReadStatus.FOUND
    assert list(check_agreement(cluster.environment.trace)) == []


def test_restore_expires_nothing_when_every_clock_is_ahead():
    faults = *build_restart(10), *build_steps(10.5, 100, 3 * DAY_S)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=300)
    for node, backup in enumerate(take_backups(cluster, 9)):
        install_backup(cluster, 10.5, node, backup)
    for index in range(10):
        restore_site(cluster, 12 + index / 5, step_s=3 * DAY_S)
    assert get_status_at(cluster, 18, 0).is_ready
    assert read_frame(cluster, 0, get_frame(2 * SECOND_NS)).status is ReadStatus.FOUND


def test_expiry_of_a_run_with_clocks_ahead_does_not_outlive_the_restore():
    faults = *build_restart(10), *build_steps(10.5, 20, 3 * DAY_S), *build_restart(30)
    cluster = build_cluster(
        *faults, *build_restart(45), is_single_fault=False, retention_frames=100
    )
    for node, backup in enumerate(take_backups(cluster, 9)):
        install_backup(cluster, 30.5, node, backup)
    for index in range(20):
        restore_site(cluster, 32 + index / 5)
    assert get_status_at(cluster, 43, 0).is_ready
    assert get_status_at(cluster, 49, 0).is_ready
    assert read_frame(cluster, 0, get_frame(43 * SECOND_NS)).status is ReadStatus.FOUND


@pytest.mark.parametrize("kind", [FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.CRASH])
@pytest.mark.parametrize("duration_s", [0.7, 2.05, 6])
@pytest.mark.parametrize("node", [0, 2])
def test_returning_replica_soon_expires_what_its_peers_have(kind, duration_s, node):
    cluster = build_cluster(build_fault(14, duration_s, kind, node), retention_frames=100)
    environment, return_ns = cluster.environment, round((14 + duration_s) * SECOND_NS)
    environment.run_until(return_ns - 1)
    frame = cluster.processes[1].get_status().first_retained_frame - 1
    for time_ns in range(return_ns + 1, return_ns + 3 * SECOND_NS // 2, SECOND_NS // 100):
        environment.run_until(time_ns)
        cluster.processes[node].read_frames(frame, 1)
    assert read_frame(cluster, node, frame).status is ReadStatus.EXPIRED
    run_cluster(cluster)


def test_restart_with_corrected_clocks_expires_no_result():
    faults = *build_restart(5), *build_steps(5.5, 35, DAY_S), *build_restart(40)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=36_000)
    frame = get_frame(2 * SECOND_NS)
    cluster.environment.run_until(35 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.FOUND
    cluster.environment.run_until(50 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.FOUND


def test_slow_deletion_of_many_segments_delays_no_result(monkeypatch):
    """The deletions take 80 s, and the history writes share their lane."""

    def execute_batch(process, queue, request_count):
        file_count = len(process._disk.list_files("history-0000"))
        completions = process._storage.execute_requests(queue[:request_count])
        file_count -= len(process._disk.list_files("history-0000"))
        end_ns = cluster.environment.now_ns + max(file_count, 0) * SECOND_NS // 2
        cluster.environment.call_at(end_ns, complete_batch, process, queue, completions)

    def complete_batch(process, queue, completions):
        for completion in completions:
            process.deliver_input(process.replica.complete_storage, completion)
        del queue[: len(completions)]
        if queue:
            process._schedule_batch(queue)

    monkeypatch.setattr(NodeProcess, "_execute_batch", execute_batch)
    cluster = build_cluster(retention_frames=50)
    cluster.environment.run_until(2 * SECOND_NS)
    names = [f"history-{index * SEGMENT_FRAMES:014d}.data" for index in range(160)]
    for disk, name in itertools.product(cluster.disks, names):
        disk.append(name, b"")
    cluster.environment.run_until(100 * SECOND_NS)
    assert_on_time(cluster.environment.trace, 2, 99)
    assert not any(cluster.disks[node].has_file(name) for node in ALL_NODES for name in names)
