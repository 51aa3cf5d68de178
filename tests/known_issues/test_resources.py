"""State that grows without a limit."""

from polefuse.constants import SECOND_NS
from polefuse.simulation.schedules.trace import FIRST_FRAME
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.scripted_schedules import build_change
from tests.replication.test_recovery import build_cluster


@mark_known_issue("the list of epochs is never pruned")
def test_epoch_is_dropped_once_all_its_frames_have_expired():
    changes = tuple(build_change(at_s, (0, 1, 2)) for at_s in range(3, 30, 5))
    cluster = build_cluster(changes=changes, retention_frames=40)
    cluster.environment.run_until(60 * SECOND_NS)
    process = cluster.processes[0]
    check_precondition(process.get_status().revision == 1 + len(changes), "all changes apply")
    assert process.replica.get_epoch(FIRST_FRAME) is None
