"""A replica with a slow clock must serve no frame that its peers have expired."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.scripted_schedules import build_fault
from tests.replication.test_clock_steps import build_steps
from tests.replication.test_recovery import build_cluster, read_frame


@mark_known_issue("an unsynchronized replica bounds its peers' expiry by its own wall clock")
def test_lone_replica_with_a_slow_clock_serves_no_expired_frame():
    faults = build_fault(10, 8, FaultKind.CRASH, 2), build_fault(11, 20, FaultKind.ISOLATE, 2)
    steps = build_steps(11, 20, -3600, nodes=[2])
    cluster = build_cluster(*faults, *steps, is_single_fault=False, retention_frames=100)
    frame = get_frame(5 * SECOND_NS)
    cluster.environment.run_until(20 * SECOND_NS)
    is_expired = read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED
    check_precondition(is_expired, "node 0 has expired the frame")
    assert read_frame(cluster, 2, frame).status is not ReadStatus.FOUND
