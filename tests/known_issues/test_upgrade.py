"""Stops after a restart without a witness, such as the upgrade from 0.1.0."""

from polefuse.constants import SECOND_NS
from polefuse.replication.witnesses import OutageWitnesses
from tests.known_issues.marks import mark_known_issue
from tests.known_issues.test_stops import is_serving
from tests.replication.scripted_schedules import build_change
from tests.replication.test_clock_steps import build_restart
from tests.replication.test_recovery import build_cluster


def restart_during_move(stop_s):
    """Return a cluster that starts a move at 4 s, and stops without host records at stop_s."""
    changes = (build_change(4, (3, 1, 2)),)
    cluster = build_cluster(*build_restart(stop_s), changes=changes, is_single_fault=False)
    cluster.environment.run_until(round((stop_s + 0.5) * SECOND_NS))
    for disk in cluster.disks:
        disk.write_host_record(b"")
    return cluster


@mark_known_issue("the sealed frame awaits a witness, and its quorum rules out joint rounds")
def test_restart_during_a_move_without_a_witness_resumes_at_once(monkeypatch):
    # Poles of 0.1.0 and rebooted poles do not report their last grant.
    monkeypatch.setattr(OutageWitnesses, "add_ungranted_range", lambda *_: None)
    for offset_ms in range(0, 2000, 200):
        stop_s = 4 + offset_ms / 1000
        assert is_serving(restart_during_move(stop_s), 13), f"stop at {stop_s} s"
