"""Shared helpers for the tests of recovery."""

from polefuse.constants import DEADLINE_NS, SECOND_NS
from polefuse.simulation.schedules.checkers import find_violations, index_first_deliveries
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import Schedule
from polefuse.simulation.schedules.trace import get_capture_ns, get_frame

DAY_S = 86_400


def build_cluster(*faults, **options):
    return Cluster(Schedule(1, faults, **options))


def run_cluster(cluster):
    trace = cluster.run_schedule()
    assert find_violations(trace) == {}
    return trace


def get_status_at(cluster, time_s, node):
    cluster.environment.run_until(round(time_s * SECOND_NS))
    return cluster.processes[node].get_status()


def read_frame(cluster, node, frame):
    environment = cluster.environment
    read_count = len(environment.trace.rereads)
    cluster.processes[node].read_frames(frame, 1)
    environment.run_until(environment.now_ns + SECOND_NS // 2)
    rereads = environment.trace.rereads[read_count:]
    return next(
        item.answer for item in rereads if (item.node, item.answer.first_frame) == (node, frame)
    )


def list_deliveries(trace, start_s, stop_s):
    deliveries = index_first_deliveries(trace)
    frames = range(get_frame(start_s * SECOND_NS), get_frame(stop_s * SECOND_NS))
    return [deliveries[frame] for frame in frames]


def assert_on_time(trace, start_s, stop_s):
    for item in list_deliveries(trace, start_s, stop_s):
        assert item.time_ns - get_capture_ns(item.decision.frame) <= DEADLINE_NS


def corrupt_outcome(disk, outcome):
    snapshot = disk.take_snapshot()
    disk.restore_snapshot(
        {name: data.replace(outcome, outcome.swapcase()) for name, data in snapshot.items()}
    )
