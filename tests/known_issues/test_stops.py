"""Sectors that stop serving, or stay not ready, although enough of their nodes work."""

from dataclasses import replace

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import DiskState, FaultKind, Schedule
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.replication.scripted_schedules import build_change, build_fault
from tests.replication.test_clock_steps import build_restart, build_steps
from tests.replication.test_recovery import build_cluster
from tests.sector.cluster import start_cluster
from tests.simulation.test_virtual_run import compute_report


def is_serving(cluster, time_s):
    """Return whether an outcome is delivered in the 5 s before time_s."""
    cluster.environment.run_until(time_s * SECOND_NS)
    return cluster.environment.trace.deliveries[-1].time_ns > (time_s - 5) * SECOND_NS


@mark_known_issue("both nodes hold the seal, so neither lowers the other's fence")
def test_two_nodes_resume_after_a_crash_during_a_site_change():
    for offset_ms in range(0, 1000, 50):
        crash_s = 4 + offset_ms / 1000
        cluster = build_cluster(
            build_fault(crash_s, 1, FaultKind.CRASH, 0),
            build_fault(crash_s, 100, FaultKind.CRASH, 1),
            changes=(build_change(4, (0, 1, 2)),),
            is_single_fault=False,
        )
        assert is_serving(cluster, 30), f"crash at {crash_s} s"


@mark_known_issue("a witness whose disk was ever replaced needs the third member")
def test_node_that_was_rebuilt_long_ago_resumes_with_one_empty_peer():
    cluster = build_cluster(
        build_fault(3, 1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
        build_fault(30, 100, FaultKind.CRASH, 2),
        build_fault(32, 1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        is_single_fault=False,
    )
    check_precondition(is_serving(cluster, 29), "the first rebuild has ended")
    assert is_serving(cluster, 60)


@mark_known_issue("the change needs decided frames, which the saturated group cannot produce")
def test_saturated_group_completes_a_change_of_members():
    for seed in range(5):
        cluster = Cluster(Schedule(seed, (), (build_change(15, (3, 1, 2)),), False))
        trace = cluster.environment.trace
        cluster.environment.run_until(3 * SECOND_NS)
        trace.schedule = replace(trace.schedule, input_cost_ns=7 * MILLISECOND_NS)
        if not is_serving(cluster, 15):
            continue  # Three replicas alone saturate the core.
        assert is_serving(cluster, 75), f"seed {seed}"
        assert cluster.processes[1].get_status().members == (3, 1, 2), f"seed {seed}"


@mark_known_issue("the group has saved frames of the future, and waits for that time")
def test_group_that_started_with_clocks_ahead_serves_after_their_correction():
    faults = *build_restart(5), *build_steps(5.5, 10, 3600), *build_restart(15)
    cluster = build_cluster(*faults, is_single_fault=False)
    assert is_serving(cluster, 60)


@mark_known_issue("a new change time is taken for a copy, although the host record is current")
def test_site_resumes_after_chown_of_all_data_directories():
    cluster = build_cluster(*build_restart(5), is_single_fault=False)
    cluster.environment.run_until(5 * SECOND_NS + 1)
    for disk in cluster.disks:
        host_record = disk.read_host_record()
        disk.restore_snapshot(disk.take_snapshot())  # Only the change times differ.
        disk.write_host_record(host_record)
    assert is_serving(cluster, 40)


@mark_known_issue("an epoch has one substitute vote at most, so the last member has no quorum")
def test_sector_resumes_after_two_nodes_are_destroyed_and_replaced_within_seconds():
    events = []
    for node, at_s in ((0, 1), (1, 3)):
        replacement = {"kind": "replace_node", "node": node, "by": node + 3, "destroyed": True}
        events += [
            {"kind": "kill_node", "node": node, "at_s": at_s},
            replacement | {"at_s": at_s + 1},
        ]
    document = {"duration_s": 30, "site": {"intersections": 1}, "cluster": {"nodes": 5}}
    assert compute_report(document | {"events": events}).longest_gap_frames < 200


@mark_known_issue("an epoch needs the seals of all three members")
def test_intersection_is_added_while_a_node_is_down():
    cluster = start_cluster(spare_count=1)
    del cluster.replicas[2]
    cluster.change_sector(intersections=cluster.all_intersections)
    assert len(cluster.run_frames(100)[-1].intersection_ids) == 3
