"""All three replicas share one simulated core. A frame without faults takes about 13 inputs."""

import itertools
import re
from collections import Counter
from dataclasses import replace

import pytest

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
)
from polefuse.replication.load.worker_load import LoadLevel
from polefuse.simulation.schedules.checkers import find_violations, index_first_deliveries
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import FaultKind, Schedule
from polefuse.simulation.schedules.trace import OUTAGE_OUTCOME, get_capture_ns, get_frame
from tests.support.replication.recovery import read_frame
from tests.support.replication.scripted_schedules import build_change, build_fault


def run_with_input_costs(cost_ms_by_end_s, faults=(), seed=1):
    cluster = Cluster(Schedule(seed, faults, is_single_fault=False))
    trace = cluster.environment.trace
    for end_s, cost_ms in cost_ms_by_end_s.items():
        trace.schedule = replace(trace.schedule, input_cost_ns=cost_ms * MILLISECOND_NS)
        cluster.environment.run_until(end_s * SECOND_NS)
    assert find_violations(cluster.run_schedule()) == {}
    return trace


def count_late_frames(trace, start_s, stop_s):
    deliveries = index_first_deliveries(trace)
    return sum(
        frame not in deliveries or deliveries[frame].time_ns > get_capture_ns(frame) + DEADLINE_NS
        for frame in range(get_frame(start_s * SECOND_NS), get_frame(stop_s * SECOND_NS))
    )


def test_takeovers_do_not_collapse_a_half_loaded_group():
    assert count_late_frames(run_with_input_costs({3: 0, 63: 4, 64: 0}), 3, 63) < 90


def test_group_recovers_from_overload_while_still_under_load():
    for seed in range(5):
        assert (
            count_late_frames(run_with_input_costs({3: 0, 13: 15, 40: 2}, seed=seed), 25, 39) == 0
        )


@pytest.mark.parametrize("seed", range(5))
def test_saturated_group_completes_a_change_of_members(seed):
    cluster = Cluster(Schedule(seed, (), (build_change(15, (3, 1, 2)),), is_single_fault=False))
    environment, trace = cluster.environment, cluster.environment.trace
    environment.run_until(3 * SECOND_NS)
    trace.schedule = replace(trace.schedule, input_cost_ns=7 * MILLISECOND_NS)
    environment.run_until(75 * SECOND_NS)
    assert trace.deliveries[-1].time_ns > 70 * SECOND_NS
    assert {node: item.get_status().members for node, item in cluster.processes.items()} == (
        dict.fromkeys((1, 2, 3), (3, 1, 2))
    )
    trace.schedule = replace(trace.schedule, input_cost_ns=1000)  # 0 would reorder the queue
    environment.run_until(90 * SECOND_NS)
    assert count_late_frames(trace, 82, 89) == 0
    assert find_violations(cluster.run_schedule()) == {}


def test_stalled_disks_suspend_no_takeover():
    faults = [build_fault(3, 4, FaultKind.STALL_DISK, node, 5 * SECOND_NS) for node in (0, 1)]
    assert count_late_frames(run_with_input_costs({12: 0}, tuple(faults)), 9, 11) == 0


def test_owner_that_dies_in_a_congested_group_is_taken_over():
    pauses = [build_fault(3, 0.4, FaultKind.PAUSE, node) for node in range(3)]
    trace = run_with_input_costs({8: 0}, (*pauses, build_fault(3.7, 4, FaultKind.CRASH, 0)))
    frames = range(get_frame(2 * SECOND_NS), get_frame(7 * SECOND_NS))
    assert set(frames) <= index_first_deliveries(trace).keys()
    assert count_late_frames(trace, 5, 7) == 0


def test_third_member_does_not_vote_while_two_are_enough():
    log = []
    Cluster(Schedule(1), log.append).environment.run_until(30 * SECOND_NS)
    assert 300 <= sum("-> 0 Accepted(" in line for line in log) < 330
    voters = Counter(re.findall(r"(\d) -> 0 Accepted\(", "".join(log)))
    assert min(voters["1"], voters["2"]) < 30


def list_authors(trace, start_s, stop_s):
    deliveries = index_first_deliveries(trace)
    frames = range(get_frame(start_s * SECOND_NS), get_frame(stop_s * SECOND_NS))
    return [deliveries[frame].decision.author.node for frame in frames]


def count_prepares(faults, stop_s):
    log = []
    cluster = Cluster(Schedule(1, tuple(faults), is_single_fault=False), log.append)
    cluster.environment.run_until(4 * SECOND_NS)
    log.clear()
    cluster.environment.run_until(stop_s * SECOND_NS)
    assert count_late_frames(cluster.environment.trace, 4, stop_s - 1) == 0
    return sum(" Prepare(" in line for line in log)


def test_single_takeover_moves_a_single_frame_to_the_standby():
    trace = run_with_input_costs({9: 0}, (build_fault(3.04, 0.13, FaultKind.PAUSE, 0),))
    assert 1 <= sum(node != 0 for node in list_authors(trace, 2, 8)) <= 2


def test_lagging_standby_neither_fuses_nor_preempts_a_frame():
    pauses = [build_fault(4 + 0.51 * index, 0.09, FaultKind.PAUSE, 1) for index in range(20)]
    log = []
    cluster = Cluster(Schedule(1, tuple(pauses), is_single_fault=False), log.append)
    cluster.environment.run_until(4 * SECOND_NS)
    trace = cluster.environment.trace
    log.clear()
    trace.proposed_frames.clear()
    cluster.environment.run_until(16 * SECOND_NS)
    assert count_late_frames(trace, 4, 15) == 0
    assert all(outcome.startswith(b"<result") for outcome in trace.proposed_frames)
    assert not any(" Reject(" in line for line in log)
    # Only the first step of a takeover runs, and the third member makes no promise.
    prepares = [line for line in log if " Prepare(" in line]
    assert len(prepares) <= len(pauses) and all("1 -> 2 Prepare(" in line for line in prepares)
    assert not any(" Promise(" in line for line in log)
    assert set(list_authors(trace, 4, 15)) == {0}


def test_late_owner_is_not_taken_over_while_the_third_member_is_down():
    pauses = [build_fault(4 + 0.51 * index, 0.08, FaultKind.PAUSE, 0) for index in range(20)]
    assert count_prepares(pauses, 16) > 0
    assert count_prepares([*pauses, build_fault(2, 20, FaultKind.CRASH, 2)], 16) == 0


@pytest.mark.parametrize(
    ("kind", "duration_s", "busy_nodes", "expected_node"),
    [
        (FaultKind.PAUSE, 0.4, (), 1),
        (FaultKind.PAUSE, 0.4, (1,), 2),
        (FaultKind.PAUSE, 0.4, (1, 2), 0),
        (FaultKind.PAUSE, 0.01, (0,), 0),
        (FaultKind.CRASH, 5, (0, 1, 2), 1),
        (FaultKind.DROP_RECEIVED, 5, (0, 1, 2), 1),
        (FaultKind.LOSE_POLES, 5, (0, 1, 2), 1),
    ],
)
def test_only_a_failed_owner_is_replaced_by_a_busy_member(
    kind, duration_s, busy_nodes, expected_node
):
    cluster = Cluster(Schedule(1, (build_fault(3, duration_s, kind, 0),)))
    for time_ns in range(SECOND_NS, 8 * SECOND_NS, FRAME_PERIOD_NS):
        cluster.environment.run_until(time_ns)
        for node in cluster.processes.keys() & busy_nodes:
            cluster.processes[node].worker_load.level = LoadLevel.ECONOMY
    trace = cluster.run_schedule()
    assert find_violations(trace) == {}
    assert set(list_authors(trace, 5, 7)) == {expected_node}


def test_pole_outage_rarely_moves_the_sector_and_the_primary_returns_after_it():
    faults = tuple(build_fault(3, 120, FaultKind.LOSE_POLES, node) for node in range(3))
    trace = run_with_input_costs({150: 0}, faults)
    turns = [node for node, _ in itertools.groupby(list_authors(trace, 60, 120))]
    assert set(turns) == {0, 1, 2}
    assert len(turns) <= 20
    assert set(list_authors(trace, 144, 149)) == {0}


@pytest.mark.parametrize("offset", range(1, PLAN_LEAD_FRAMES + 1))
def test_frame_without_a_receiving_standby_and_its_neighbours_are_taken_over_in_time(offset):
    cluster = Cluster(Schedule(1, (build_fault(3, 2, FaultKind.ISOLATE, 0),)))
    cluster.environment.run_until(3 * SECOND_NS)
    for process in cluster.processes.values():
        process.replica.expect_close(
            get_frame(3 * SECOND_NS) + offset, LATEST_CLOSE_NS, receivers=(0,)
        )
    assert count_late_frames(cluster.run_schedule(), 2, 5) == 0


@pytest.mark.parametrize("level", [LoadLevel.NORMAL, LoadLevel.OVERLOADED])
def test_two_survivors_serve_again_whatever_durations_they_have_measured(level):
    pauses = [build_fault(5, 1, FaultKind.PAUSE, node) for node in (0, 1)]
    faults = (build_fault(2, 20, FaultKind.CRASH, 2), *pauses)
    cluster = Cluster(Schedule(1, faults, is_single_fault=False))
    cluster.environment.run_until(5 * SECOND_NS + FRAME_PERIOD_NS)
    for process, _ in itertools.product(cluster.processes.values(), range(20)):
        process.replica._timing.add_duration(SECOND_NS)
        process.worker_load.level = level
    cluster.environment.run_until(12 * SECOND_NS)
    assert count_late_frames(cluster.environment.trace, 9, 11) == 0


@pytest.mark.parametrize("crash_s", [5.0, 5.15, 5.3, 5.45])
def test_slow_owner_does_not_hand_its_sector_to_a_node_that_has_just_died(crash_s):
    cluster = Cluster(Schedule(1, (build_fault(crash_s, 5, FaultKind.CRASH, 1),)))
    cluster.environment.run_until(now_ns := round((crash_s + 0.25) * SECOND_NS))
    cluster.processes[0].replica._ownership.report_overload(get_frame(now_ns))
    cluster.environment.run_until(9 * SECOND_NS)
    deliveries = cluster.environment.trace.deliveries
    nodes = [item.decision.next_owner.node for item in deliveries if item.time_ns > now_ns]
    assert 1 not in nodes
    assert nodes[-1] == 2


def test_outage_that_outlasts_an_overload_is_saved_as_an_outage():
    faults = tuple(build_fault(5, 8, FaultKind.FILL_DISK, node) for node in range(3))
    cluster = Cluster(Schedule(1, faults, is_single_fault=False))
    cluster.environment.run_until(4 * SECOND_NS)
    for level, end_s in ((LoadLevel.SATURATED, 8), (LoadLevel.NORMAL, 25)):
        for process in cluster.processes.values():
            process.replica._overloads._convert_outage = lambda _: b"overload"
            process.worker_load.level = level
        cluster.environment.run_until(end_s * SECOND_NS)
    assert read_frame(cluster, 0, get_frame(9 * SECOND_NS)).outcomes == [OUTAGE_OUTCOME]
