"""No result expires before its retention period has passed."""

import pytest

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.history.service_record import ServiceRecord
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.checkers import check_read_statuses, index_first_deliveries
from polefuse.simulation.schedules.trace import get_frame
from tests.support.replication.clock_steps import build_steps
from tests.support.replication.recovery import build_cluster, read_frame

RETENTION_FRAMES = 50


def test_forward_step_of_all_clocks_keeps_results_for_the_retention_period():
    faults = build_steps(4, 30, 0.9)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=RETENTION_FRAMES)
    read_ns = 25 * SECOND_NS
    cluster.environment.run_until(read_ns)
    frame = get_frame(read_ns) - RETENTION_FRAMES + 3
    age_ns = read_ns - index_first_deliveries(cluster.environment.trace)[frame].time_ns
    assert age_ns < RETENTION_FRAMES * FRAME_PERIOD_NS
    assert read_frame(cluster, 1, frame).status is ReadStatus.FOUND


@pytest.mark.parametrize(("step_s", "nodes"), [(0.15, (0, 1, 2)), (0.5, (0, 1)), (3, (1, 2))])
def test_expiry_never_leads_the_true_time_after_a_forward_step(step_s, nodes):
    faults = build_steps(1, 60, step_s, nodes)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=RETENTION_FRAMES)
    for time_ns in range(20 * SECOND_NS, 25 * SECOND_NS, FRAME_PERIOD_NS // 5):
        cluster.environment.run_until(time_ns)
        frames = [item.get_status().first_retained_frame for item in cluster.processes.values()]
        assert max(frames) <= get_frame(time_ns) - RETENTION_FRAMES


@pytest.mark.parametrize("step_s", [0.5, 0.9, 3])
def test_read_before_the_replica_follows_a_step_expires_no_frame_early(step_s):
    faults = build_steps(1.23, 60, step_s)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=RETENTION_FRAMES)
    for time_ns in range(21 * SECOND_NS, 23 * SECOND_NS, FRAME_PERIOD_NS // 5):
        cluster.environment.run_until(time_ns)
        for process in cluster.processes.values():
            process.read_frames(get_frame(time_ns) - RETENTION_FRAMES, 1)
    cluster.environment.run_until(24 * SECOND_NS)
    assert list(check_read_statuses(cluster.environment.trace)) == []


def test_frames_after_the_local_clock_do_not_count_towards_retention():
    record = ServiceRecord([0, 108])
    assert record.advance_expiry(0, RETENTION_FRAMES, current_frame=99) == 49
