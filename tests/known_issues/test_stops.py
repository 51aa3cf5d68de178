"""Sectors that stop serving, or stay not ready, although enough of their nodes work."""

from dataclasses import replace

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import Schedule
from tests.support.known_issues import mark_known_issue
from tests.support.replication.clock_steps import build_restart, build_steps
from tests.support.replication.recovery import build_cluster
from tests.support.replication.scripted_schedules import build_change


def is_serving(cluster, time_s):
    """Return whether an outcome is delivered in the 5 s before time_s."""
    cluster.environment.run_until(time_s * SECOND_NS)
    return cluster.environment.trace.deliveries[-1].time_ns > (time_s - 5) * SECOND_NS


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
