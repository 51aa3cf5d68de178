"""Restores that give up saved frames, or revive expired ones."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.trace import get_frame
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.test_clock_steps import (
    build_restart,
    install_backup,
    restore_site,
    take_backups,
)
from tests.replication.test_lost_votes import (
    NODES,
    reread_result_of_returned_disk,
    run_until,
)
from tests.replication.test_recovery import build_cluster, read_frame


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
