"""Reads from a replica that reaches no peer."""

from polefuse.replication.interface import ReadStatus
from tests.support.known_issues import mark_known_issue
from tests.support.replication.final_expiry import list_statuses_after_restart
from tests.support.replication.retention import check_lone_replica_reads, install_host_clocks


@mark_known_issue("after a reboot without NTP, peers or poles, nothing limits the downtime")
def test_lone_reboot_without_ntp_serves_the_retained_frames():
    check_lone_replica_reads(has_poles=False)


@mark_known_issue("a replica without peers judges by the last retention period that it knows")
def test_isolated_replica_serves_no_frame_that_a_lower_retention_has_expired(monkeypatch):
    install_host_clocks(monkeypatch, "same boot")
    assert ReadStatus.FOUND not in list_statuses_after_restart(isolation_s=10)
