"""One wrong clock changes nothing, also while only two nodes run."""

import pytest

from polefuse.constants import DEADLINE_NS, SECOND_NS
from polefuse.replication.interface import Instant
from tests.support.sector_cluster import Cluster, list_fused_poles

STEPS_S = [-3600, -12, 12, 3600]


class SkewedCluster(Cluster):
    """The wall clock of node 1 is ahead by skew_ns."""

    skew_ns = 0
    _node = None  # whose clocks are being read

    def read_clocks(self, pole=None):
        now = super().read_clocks(pole)
        is_skewed = pole is None and self._node == 1
        return Instant(now.monotonic_ns, now.wall_ns + is_skewed * self.skew_ns)

    def start_replica(self, node, bundle=None, disk=None):
        self._node = node
        super().start_replica(node, bundle, disk)

    def get_status(self, node=None):
        self._node = node
        return super().get_status(node)

    def _drive_replica(self, replica, method, *arguments):
        self._node = replica.identity.node
        super()._drive_replica(replica, method, *arguments)


def stop_nodes(nodes, skew_s):
    cluster = SkewedCluster()
    cluster.run_frames(50)
    for node in nodes:
        del cluster.replicas[node]
    cluster.run_frames(150)
    cluster.skew_ns = round(skew_s * SECOND_NS)
    return cluster


def assert_service_resumes(cluster):
    cluster.run_frames(120)
    frames = range(cluster.frame - 30, cluster.frame - 3)
    assert list_fused_poles(cluster.run_frames(10)) == set(cluster.agents)
    assert all(0 < cluster.latencies_ns[frame] <= DEADLINE_NS for frame in frames)
    assert max(cluster.outcomes) <= cluster.frame


@pytest.mark.parametrize("nodes", [(0, 1), (1, 0)])
@pytest.mark.parametrize("skew_s", [*STEPS_S, -0.9, -0.3, 0.3])
def test_poles_tell_two_restarted_nodes_which_clock_is_right(skew_s, nodes):
    cluster = stop_nodes((0, 1, 2), skew_s)
    for node in nodes:
        cluster.start_replica(node, disk=cluster.disks[node])
        cluster.run_frames(40)
    assert_service_resumes(cluster)


@pytest.mark.parametrize("skew_s", [-12, 12])
def test_two_clocks_that_differ_wait_for_the_third_if_the_poles_have_rebooted(skew_s):
    cluster = stop_nodes((0, 1, 2), skew_s)
    outcome_count = len(cluster.outcomes)
    for pole in list(cluster.agents):
        cluster.pole_skews_ns[pole] = cluster.skew_ns
        cluster.boot_pole(pole)
    for node in (0, 1):
        cluster.start_replica(node, disk=cluster.disks[node])
    cluster.run_frames(300)
    assert len(cluster.outcomes) == outcome_count
    assert "over 1 s apart" in cluster.get_status(0).replica.unready_reason
    cluster.start_replica(2, disk=cluster.disks[2])
    cluster.run_frames(150)
    assert_service_resumes(cluster)


@pytest.mark.parametrize("skew_s", STEPS_S)
def test_node_with_a_wrong_clock_resumes_beside_one_that_kept_running(skew_s):
    cluster = stop_nodes((1, 2), skew_s)
    cluster.start_replica(1, disk=cluster.disks[1])
    assert_service_resumes(cluster)


def test_third_node_is_awaited_after_a_power_failure_that_cost_one_disk():
    cluster = stop_nodes((0, 1, 2), 0)
    cluster.start_replica(0)
    cluster.start_replica(1, disk=cluster.disks[1])
    assert cluster.run_frames(50) == []
    cluster.start_replica(2, disk=cluster.disks[2])
    assert_service_resumes(cluster)
