"""Backups that lack more results than their exit status allows."""

from polefuse.server.backup import back_up_node
from polefuse.server.sector_backup import SavedReplica
from polefuse.simulation.schedules.schedule import FaultKind
from tests.known_issues.marks import mark_known_issue
from tests.known_issues.test_saved_results import list_outcomes
from tests.replication.scripted_schedules import build_fault
from tests.replication.test_clock_steps import take_backups
from tests.replication.test_recovery import build_cluster


@mark_known_issue("a stopped node's directory does not show when the node stopped")
def test_backup_of_a_node_that_stopped_while_cut_off_reports_its_gap(tmp_path):
    faults = build_fault(5, 20, FaultKind.ISOLATE, 2), build_fault(20, 20, FaultKind.CRASH, 2)
    cluster = build_cluster(*faults)
    (sector_path := tmp_path / "data" / "sector-0").mkdir(parents=True)
    for name, content in take_backups(cluster, 21)[2].items():
        (sector_path / name).write_bytes(content)
    problems = back_up_node(tmp_path / "data", tmp_path / "backup").problems
    required_frame = max(list_outcomes(cluster, 16, 17))  # 3 s before the node stopped
    assert problems or SavedReplica(tmp_path / "backup" / "sector-0").stop_frame > required_frame
