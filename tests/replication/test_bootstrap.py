"""No change of members, during the bootstrap or after it, starts a second history."""

import itertools

import pytest

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS, SECOND_NS
from polefuse.replication.interface import Permit
from polefuse.simulation.schedules.__main__ import check_seed
from polefuse.simulation.schedules.checkers import find_violations
from polefuse.simulation.schedules.cluster import HISTORY_ID, Cluster
from polefuse.simulation.schedules.schedule import FaultKind, Schedule
from polefuse.simulation.schedules.trace import FIRST_FRAME, get_capture_ns
from tests.support.replication.clock_steps import build_restart
from tests.support.replication.scripted_schedules import (
    build_bulk_replacement,
    build_change,
    build_fault,
    build_return_of_retired_members,
)


def connect_groups(cluster, *groups):
    """Cut every link whose two nodes are not in one of groups."""
    cluster.environment.active_faults[:] = [
        build_fault(0, 0, FaultKind.DROP_TO_PEER, *link)
        for link in itertools.permutations(range(4), 2)
        if not any(set(link) <= group for group in groups)
    ]


def found_alone(cluster, node):
    """Let only node receive from nodes 0 and 1, and cut it off as soon as it has bootstrapped."""
    connect_groups(cluster, {0, node}, {1, node})
    while node not in cluster.processes or not cluster.processes[node].replica.get_epoch(
        FIRST_FRAME
    ):
        assert cluster.environment.now_ns < 5 * SECOND_NS
        cluster.environment.run_until(cluster.environment.now_ns + MILLISECOND_NS // 20)
    connect_groups(cluster)


@pytest.mark.parametrize("first_group", [{0, 1, 2}, {0, 1, 3}, {0, 1, 2, 3}, {0, 2}])
@pytest.mark.parametrize("duration_s", [0.2, 0.4, 3])
def test_only_one_of_two_bootstrapped_revisions_decides_frames(first_group, duration_s):
    for seed in range(3):
        changes = (build_change(2, (0, 1, 3)),)
        cluster = Cluster(Schedule(seed, changes=changes, is_single_fault=False))
        environment = cluster.environment
        found_alone(cluster, 2)
        found_alone(cluster, 3)
        connect_groups(cluster, first_group)
        environment.run_until(environment.now_ns + round(duration_s * SECOND_NS))
        connect_groups(cluster, {0, 2}, {1, 3})
        environment.run_until(environment.now_ns + 5 * SECOND_NS)
        connect_groups(cluster, {0, 1, 2, 3})
        assert find_violations(cluster.run_schedule()) == {}


def test_sector_starts_after_its_only_bootstrapped_disk_is_corrupted():
    assert check_seed(1056)[0] == {}


@pytest.mark.parametrize("has_served", [False, True])
def test_empty_disks_accept_another_permit_only_if_no_machine_has_voted(has_served):
    cluster = Cluster(Schedule(0, build_restart(2), is_single_fault=False))
    if not has_served:
        found_alone(cluster, 2)
    cluster.environment.run_until(2 * SECOND_NS - 1)
    cluster.environment.active_faults.clear()
    cluster.environment.run_until(2 * SECOND_NS + 1)
    for node, disk in enumerate(cluster.disks):
        host_record = disk.read_host_record()
        disk.restore_snapshot({})
        disk.write_host_record(host_record if node == 2 else b"")
    cluster.environment.run_until(5 * SECOND_NS)
    for process in cluster.processes.values():
        process.deliver_input(process.replica.apply_permit, Permit(HISTORY_ID))
    cluster.environment.run_until(8 * SECOND_NS)
    assert cluster.processes[2].get_status().is_ready is not has_served


@pytest.mark.parametrize("members", [(0, 3, 4), (3, 4, 5)])
def test_three_empty_members_wait_for_the_former_ones(members):
    cluster = Cluster(build_bulk_replacement(members))
    cluster.environment.run_until(8 * SECOND_NS)
    unready_reason = cluster.processes[3].get_status().unready_reason
    trace = cluster.run_schedule()
    assert find_violations(trace) == {}
    assert set(trace.final_statuses) == set(members)
    assert "waiting for a replica with data" in unready_reason


@pytest.mark.parametrize("split_s", [12, 12.2, 12.3, 12.5, 13, 14])
def test_retired_members_that_return_empty_decide_no_frame_again(split_s):
    cluster = Cluster(build_return_of_retired_members(split_s))
    cluster.environment.run_until(12 * SECOND_NS)
    assert set(cluster.processes) == {3, 4, 5}
    assert find_violations(cluster.run_schedule()) == {}


@pytest.mark.parametrize("seed", range(10))
def test_added_sector_is_on_time_from_its_first_result(seed):
    start_s = 3 + seed / 100
    faults = tuple(build_fault(0, start_s + node / 50, FaultKind.CRASH, node) for node in range(3))
    trace = Cluster(Schedule(seed, faults, is_single_fault=False)).run_schedule()
    assert trace.deliveries[0].time_ns < (start_s + 0.5) * SECOND_NS
    for delivery in trace.deliveries:
        assert delivery.time_ns - get_capture_ns(delivery.decision.frame) < DEADLINE_NS
