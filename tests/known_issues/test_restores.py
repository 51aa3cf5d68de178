"""Restores that give up saved frames, or revive expired ones."""

from polefuse.constants import SECOND_NS
from polefuse.replication.history_repair import HistoryCopier
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.scripted_schedules import build_change, build_fault
from tests.replication.test_clock_steps import (
    build_restart,
    install_backup,
    restore_site,
    take_backups,
)
from tests.replication.test_lost_votes import (
    NODES,
    list_outcomes,
    reread_result_of_returned_disk,
    run_until,
)
from tests.replication.test_recovery import build_cluster, read_frame


@mark_known_issue("members that restart forget which frames a silent former member holds")
def test_repeated_restore_keeps_the_frames_of_a_former_member(monkeypatch):
    faults = [*build_restart(8), build_fault(25, 10, FaultKind.CRASH, 2)]
    faults += [build_fault(26, 1, FaultKind.CRASH, node) for node in (0, 1, 3)]
    cluster = build_cluster(*faults, changes=(build_change(10, (0, 1, 3)),), is_single_fault=False)
    backups = take_backups(cluster, 7.9)
    [(frame, outcome)] = list_outcomes(cluster, 3, 3.1).items()
    for node in NODES:
        install_backup(cluster, 8.5, node, backups[node] if node == 2 else {})
    with monkeypatch.context() as patch:
        patch.setattr(HistoryCopier, "resume_copy", lambda _: None)  # as with a long history
        for start_s in (10, 29):
            for index in range(20):
                restore_site(cluster, start_s + index / 5)
        run_until(cluster, 35)
    check_precondition(cluster.processes[0].get_status().members == (0, 1, 3), "node 2 has left")
    run_until(cluster, 55)
    assert [read_frame(cluster, node, frame).outcomes for node in (0, 1, 3)] == [[outcome]] * 3


@mark_known_issue("a host record's expiry applies only to the frames of that node's own backup")
def test_expired_frame_stays_expired_if_the_surviving_host_has_the_older_backup():
    cluster = build_cluster(*build_restart(30), is_single_fault=False, retention_frames=150)
    older_backups, newer_backups = take_backups(cluster, 4), take_backups(cluster, 14)
    frame = get_frame(10 * SECOND_NS)
    run_until(cluster, 29)
    check_precondition(read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED, "frame expired")
    install_backup(cluster, 30.5, 0, older_backups[0])
    for node in (1, 2):
        cluster.disks[node].restore_snapshot(newer_backups[node])
    for index in range(10):
        restore_site(cluster, 32 + index / 2)
    assert {read_frame(cluster, node, frame).status for node in NODES} == {ReadStatus.EXPIRED}


@mark_known_issue("the other replicas keep the frame as lost")
def test_result_that_a_returned_disk_has_served_does_not_read_as_lost_again():
    assert reread_result_of_returned_disk() in (ReadStatus.FOUND, ReadStatus.UNKNOWN)
