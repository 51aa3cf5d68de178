import pytest

from polefuse.constants import MILLISECOND_NS
from tests.support.sector_cluster import RADIO_DELAY_NS, list_fused_poles, start_cluster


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
    cluster.filter_uplink = lambda item: None if item.node == standby else RADIO_DELAY_NS
    cluster.run_frames(10)
    cluster.timer_lags_ns[third] = 90 * MILLISECOND_NS
    assert list_receivers(cluster, 20) == {(primary, third)}


@pytest.mark.parametrize("bundle", ["compact", "dense"])
@pytest.mark.parametrize("dead_rank", range(3))
def test_nothing_is_relayed_while_a_member_is_down(bundle, dead_rank):
    cluster = start_cluster(bundle=bundle)
    del cluster.replicas[dead_node := cluster.settings.members[dead_rank]]
    outcomes = cluster.run_frames(15)
    assert list_receivers(cluster, 10) == {(cluster.owner_node,)}
    cluster.start_replica(dead_node)
    outcomes += cluster.run_frames(40)
    assert all(list_fused_poles([outcome]) for outcome in outcomes)
    assert min(map(len, list_receivers(cluster, 10))) >= 2


def test_two_late_standbys_are_not_both_excluded():
    cluster = start_cluster(routing="spread")
    for node in cluster.settings.members[1:]:
        cluster.timer_lags_ns[node] = 90 * MILLISECOND_NS
    assert min(map(len, list_receivers(cluster, 30))) == 2


def test_owner_that_hears_no_peer_does_not_become_the_only_receiver():
    cluster = start_cluster()
    primary, standby, third = cluster.settings.members
    cluster.filter_uplink = lambda item: None if item.node == standby else 90 * MILLISECOND_NS
    cluster.run_frames(20)
    assert cluster.get_status().receivers == (primary, third)
    cluster.cut_links = {(standby, primary), (third, primary)}
    outcomes = cluster.run_frames(10)
    assert len(outcomes) >= 9
    assert all(list_fused_poles([outcome]) for outcome in outcomes)


def test_owner_is_the_only_receiver_if_both_peers_lose_their_poles():
    cluster = start_cluster()
    primary = cluster.settings.members[0]
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS if item.node == primary else None
    cluster.run_frames(20)
    assert list_receivers(cluster, 10) == {(primary,)}
