"""The poles that a sector's status calls silent while its owner changes."""

import pytest

from tests.support.sector_cluster import start_cluster


def collect_silent_poles(cluster, frame_count):
    poles = set()
    for _ in range(4 * frame_count):
        cluster.run_frames(0.25)
        poles.update(*(cluster.get_status(node).silent_poles for node in cluster.replicas))
    return poles


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.2])
def test_new_owner_calls_no_working_pole_silent(budget_mbit_s):
    cluster = start_cluster(budget_mbit_s=budget_mbit_s)
    cluster.run_frames(40)
    del cluster.replicas[node := cluster.owner_node]
    assert collect_silent_poles(cluster, 40) == set()
    cluster.start_replica(node)
    assert collect_silent_poles(cluster, 80) == set()
    assert cluster.owner_node == node


def test_new_owner_reports_a_silent_pole_within_the_silence_timeout():
    cluster = start_cluster()
    del cluster.agents[5]
    cluster.run_frames(40)
    assert cluster.get_status().silent_poles == (5,)
    del cluster.replicas[cluster.owner_node]
    cluster.run_frames(35)
    assert cluster.get_status().silent_poles == (5,)
