"""The correction of clocks that were ahead must expire no result."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.trace import get_frame
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.test_clock_steps import build_restart, build_steps
from tests.replication.test_recovery import DAY_S, build_cluster, read_frame


@mark_known_issue("a timed range extends over the saved frames of the future")
def test_restart_with_corrected_clocks_expires_no_result():
    faults = *build_restart(5), *build_steps(5.5, 35, DAY_S), *build_restart(40)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=36_000)
    frame = get_frame(2 * SECOND_NS)
    cluster.environment.run_until(35 * SECOND_NS)
    is_found = read_frame(cluster, 0, frame).status is ReadStatus.FOUND
    check_precondition(is_found, "the frame is readable while the clocks are ahead")
    cluster.environment.run_until(50 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.FOUND
