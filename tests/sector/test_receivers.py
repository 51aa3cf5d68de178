import pytest

from polefuse.constants import MILLISECOND_NS
from tests.sector.cluster import list_fused_poles, start_cluster


def list_receivers(cluster, frame_count):
    """Run frame_count frames, and return the distinct receivers of their plans."""
    receivers = set()
    for _ in range(frame_count):
        cluster.run_frames(1)
        receivers.add(cluster.get_status().receivers)
    return receivers


def test_standby_with_late_relays_is_replaced_by_the_third_replica():
    cluster = start_cluster()
    primary, standby, third = cluster.settings.members
    cluster.timer_lags_ns[standby] = 90 * MILLISECOND_NS
    assert len(list_fused_poles(cluster.run_frames(10)[-1:])) == 8
    assert cluster.get_status().receivers == (primary, third)


@pytest.mark.parametrize("routing", ["pair", "spread"])
def test_last_standby_keeps_receiving_although_its_relays_are_late(routing):
    cluster = start_cluster(routing=routing)
    primary, standby, third = cluster.settings.members
    del cluster.replicas[standby]
    cluster.run_frames(10)
    cluster.timer_lags_ns[third] = 90 * MILLISECOND_NS
    assert list_receivers(cluster, 20) == {(primary, third)}


def test_two_late_standbys_are_not_both_excluded():
    cluster = start_cluster(routing="spread")
    for node in cluster.settings.members[1:]:
        cluster.timer_lags_ns[node] = 90 * MILLISECOND_NS
    assert min(map(len, list_receivers(cluster, 30))) == 2
