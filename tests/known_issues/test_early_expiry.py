"""Results that expire before their retention period has passed."""

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.checkers import index_first_deliveries
from polefuse.simulation.schedules.trace import get_frame
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.test_clock_steps import build_steps
from tests.replication.test_recovery import build_cluster, read_frame

RETENTION_FRAMES = 50


@mark_known_issue("the frames that a group skips when it follows a step count as served")
def test_forward_step_of_all_clocks_keeps_results_for_the_retention_period():
    faults = build_steps(4, 30, 0.9)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=RETENTION_FRAMES)
    read_ns = 25 * SECOND_NS
    cluster.environment.run_until(read_ns)
    frame = get_frame(read_ns) - RETENTION_FRAMES + 3
    age_ns = read_ns - index_first_deliveries(cluster.environment.trace)[frame].time_ns
    check_precondition(age_ns < RETENTION_FRAMES * FRAME_PERIOD_NS, "the result is unexpired")
    assert read_frame(cluster, 1, frame).status is ReadStatus.FOUND
