"""Reads from two members after a power failure, while the third stays down."""

from polefuse.constants import SECOND_NS
from polefuse.simulation.schedules.checkers import index_first_deliveries
from polefuse.simulation.schedules.schedule import FaultKind
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.replication.recovery import build_cluster, read_frame
from tests.support.replication.scripted_schedules import build_fault


@mark_known_issue("both voters are fenced for the frame that only their vote logs hold")
def test_both_voters_reread_the_last_result_after_a_power_failure():
    faults = [build_fault(8, 100 if node == 1 else 1, FaultKind.CRASH, node) for node in range(3)]
    cluster = build_cluster(*faults, is_single_fault=False)
    environment, trace = cluster.environment, cluster.environment.trace
    environment.run_until(8 * SECOND_NS)
    frame, delivery = max(index_first_deliveries(trace).items())
    outcome = delivery.decision.outcome
    check_precondition(trace.sync_times_ns[outcome].keys() == {0, 2}, "nodes 0 and 2 have voted")
    environment.run_until(18 * SECOND_NS)
    assert read_frame(cluster, 0, frame).outcomes == [outcome]
