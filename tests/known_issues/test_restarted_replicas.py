"""Evidence that a replica loses when it restarts."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.replication.witnesses import OutageWitnesses
from polefuse.simulation.schedules.checkers import check_agreement
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.known_issues.marks import mark_known_issue
from tests.replication.scripted_schedules import build_fault
from tests.replication.test_lost_votes import list_outcomes, run_until
from tests.replication.test_recovery import build_cluster, read_frame


@mark_known_issue("without peers or poles, nothing limits the time for which a replica was down")
def test_lone_survivor_serves_the_retained_frames():
    faults = [build_fault(12, 6, FaultKind.CRASH, 2)]
    faults += [build_fault(17.9, 5, FaultKind.CRASH, node) for node in (0, 1)]
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=100)
    run_until(cluster, 18.5)
    assert read_frame(cluster, 2, get_frame(10 * SECOND_NS)).status is ReadStatus.FOUND


@mark_known_issue("a member compares its memory only with the latest start of each peer")
@pytest.mark.parametrize("restarted_nodes", [(0,), (0, 1)])
def test_later_restart_hides_no_remembered_rollback(restarted_nodes, monkeypatch):
    # The poles restart, so only the kernels can confirm an outage.
    monkeypatch.setattr(OutageWitnesses, "add_ungranted_range", lambda *_: None)
    crashes = tuple(build_fault(16, 1, FaultKind.CRASH, node) for node in (0, 1))
    faults = [build_fault(12, 20, FaultKind.CRASH, 2), *crashes]
    for index, node in enumerate(restarted_nodes):
        faults.append(build_fault(22 + 5 * index, 1, FaultKind.CRASH, node))
    cluster = build_cluster(*faults, is_single_fault=False)
    run_until(cluster, 4)
    snapshots = [(disk, disk.take_snapshot(), disk.read_host_record()) for disk in cluster.disks]
    run_until(cluster, 16.5)
    frame = max(list_outcomes(cluster, 14, 15))
    for disk, snapshot, host_record in snapshots[:2]:
        disk.roll_back_volume(snapshot)
        disk.write_host_record(host_record, is_synced=True)
    run_until(cluster, 60)
    assert list(check_agreement(cluster.environment.trace)) == []
    assert read_frame(cluster, 1, frame).status is ReadStatus.LOST
