"""Only a retention period that two members agree on expires history, and expiry is final."""

import time

import pytest
from msgspec.structs import replace

from polefuse.constants import SECOND_NS
from polefuse.replication.clock.host_clock import KernelClock
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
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
    build_cluster,
    get_status_at,
    read_frame,
)
from tests.support.replication.retention import (
    check_lone_replica_reads,
    install_host_clocks,
    report_pole_clock,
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


@pytest.mark.parametrize("evidence", ["poles", "ntp", "same boot"])
def test_lone_replica_serves_no_frame_that_may_have_expired_while_it_was_down(
    evidence, monkeypatch
):
    install_host_clocks(monkeypatch, evidence)
    check_lone_replica_reads(has_poles=evidence == "poles")


@pytest.mark.parametrize("evidence", ["none", "poles", "ntp", "same boot", "time namespace"])
@pytest.mark.parametrize("step_s", [-3600, -7])
def test_lone_replica_with_a_slow_clock_serves_no_expired_frame(step_s, evidence, monkeypatch):
    install_host_clocks(monkeypatch, evidence)
    faults = build_fault(10, 8, FaultKind.CRASH, 2), build_fault(11, 20, FaultKind.ISOLATE, 2)
    steps = build_steps(11, 20, step_s, nodes=[2])
    cluster = build_cluster(*faults, *steps, is_single_fault=False, retention_frames=100)
    frame = get_frame(5 * SECOND_NS)
    cluster.environment.run_until(20 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED
    if evidence == "poles":
        report_pole_clock(cluster, 2)
    assert read_frame(cluster, 2, frame).status is not ReadStatus.FOUND


@pytest.mark.parametrize("evidence", ["none", "ntp", "same boot", "time namespace"])
@pytest.mark.parametrize("step_s", [-3600, 0])
def test_lone_survivor_serves_its_history_or_names_the_remedy(step_s, evidence, monkeypatch):
    install_host_clocks(monkeypatch, evidence)
    faults = [build_fault(10, 60, FaultKind.CRASH, node) for node in (0, 1)]
    faults += [build_fault(at_s, 2, FaultKind.CRASH, 2) for at_s in (10, 15)]
    steps = build_steps(11, 60, step_s, nodes=[2])
    cluster = build_cluster(*faults, *steps, is_single_fault=False, retention_frames=1000)
    cluster.environment.run_until(40 * SECOND_NS)
    answer = read_frame(cluster, 2, get_frame(5 * SECOND_NS))
    if evidence in ("ntp", "same boot"):
        assert answer.status is ReadStatus.FOUND
    else:
        assert answer.status is ReadStatus.UNKNOWN and "NTP" in answer.reason


@pytest.mark.parametrize(("state", "expected_s"), [(-1, None), (0, 103), (1, 103), (5, None)])
def test_kernel_clock_bounds_the_time_only_while_synchronized(state, expected_s):
    clock = KernelClock()
    call_adjtimex = clock._adjtimex

    def report_state(pointer):
        if call_adjtimex(pointer) >= 0:
            assert abs(pointer.contents.time_s - time.time()) < 60
        pointer.contents.time_s, pointer.contents.max_error_us = 100, 2_000_000
        return state

    clock._adjtimex = report_state
    assert clock.read_latest_unix_ns() == (expected_s and expected_s * SECOND_NS)


@pytest.mark.parametrize("step_s", [0, 3 * DAY_S], ids=["right clocks", "clocks ahead"])
def test_restore_serves_no_frame_that_expired_after_the_backups(step_s):
    faults = *build_restart(20), *build_steps(20.5, 100, step_s)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=150)
    expired_frame, retained_frame = get_frame(3 * SECOND_NS), get_frame(11 * SECOND_NS)
    backups = take_backups(cluster, 14)
    cluster.environment.run_until(19 * SECOND_NS)
    assert read_frame(cluster, 0, expired_frame).status is ReadStatus.EXPIRED
    for node in ALL_NODES:
        install_backup(cluster, 20.5, node, backups[node])
    statuses = set()
    for index in range(5):
        restore_site(cluster, 22 + index / 2)
        statuses.add(read_frame(cluster, index % 3, expired_frame).status)
    assert ReadStatus.EXPIRED in statuses
    assert ReadStatus.FOUND not in statuses
    assert read_frame(cluster, 0, retained_frame).status is ReadStatus.FOUND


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


@pytest.mark.parametrize("has_backup", [True, False])
@pytest.mark.parametrize("retention_frames", [150, 10**6], ids=["constant", "lowered and raised"])
def test_expired_frame_stays_expired_if_the_surviving_host_has_the_older_backup(
    retention_frames, has_backup
):
    faults = *build_restart(30), build_fault(45, 99, FaultKind.CRASH, 0)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=retention_frames)
    older_backups, newer_backups = take_backups(cluster, 4), take_backups(cluster, 14)
    frame = get_frame(10 * SECOND_NS)
    for revision, time_s, frame_count in ((2, 15, 150), (3, 27, retention_frames)):
        cluster.environment.run_until(time_s * SECOND_NS)
        for process in cluster.processes.values():
            configuration = process.replica.get_epoch(frame).configuration
            if retention_frames != 150:
                target = replace(configuration, revision=revision, retention_frames=frame_count)
                process.replica.set_target(target)
    assert read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED
    install_backup(cluster, 30.5, 0, older_backups[0] if has_backup else {})
    for node in (1, 2):
        cluster.disks[node].restore_snapshot(newer_backups[node])
    for index in range(10):
        restore_site(cluster, 32 + index / 2)
        assert read_frame(cluster, 1 + index % 2, frame).status is not ReadStatus.FOUND
    assert {read_frame(cluster, node, frame).status for node in ALL_NODES} == {ReadStatus.EXPIRED}
    cluster.environment.run_until(48 * SECOND_NS)
    assert read_frame(cluster, 1, frame).status is ReadStatus.EXPIRED
    assert read_frame(cluster, 1, get_frame(40 * SECOND_NS)).status is ReadStatus.FOUND


@pytest.mark.parametrize("kind", [FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.CRASH])
@pytest.mark.parametrize("duration_s", [0.58, 0.7, 2.05, 2.13, 3.06, 6])
@pytest.mark.parametrize("node", [0, 2])
def test_returning_replica_serves_no_frame_that_has_expired_meanwhile(kind, duration_s, node):
    cluster = build_cluster(build_fault(14, duration_s, kind, node), retention_frames=100)
    environment, return_ns = cluster.environment, round((14 + duration_s) * SECOND_NS)
    environment.run_until(return_ns - 1)
    frame = cluster.processes[1].get_status().first_retained_frame - 1
    read_count = len(environment.trace.rereads)
    for index in range(150):
        environment.run_until(return_ns + 1 + index * SECOND_NS // 100)
        cluster.processes[node].read_frames(frame, 1)
    answers = [item.answer for item in environment.trace.rereads[read_count:]]
    statuses = {answer.status for answer in answers if answer.first_frame == frame}
    assert statuses - {ReadStatus.UNKNOWN} == {ReadStatus.EXPIRED}


def test_restart_with_corrected_clocks_expires_no_result():
    faults = *build_restart(5), *build_steps(5.5, 35, DAY_S), *build_restart(40)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=36_000)
    frame = get_frame(2 * SECOND_NS)
    cluster.environment.run_until(35 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.FOUND
    cluster.environment.run_until(50 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.FOUND
