import pytest
from msgspec.structs import replace

from polefuse.config.site import merge_sectors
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


def start_shard(routing):
    """Return a cluster in which intersection 1, with poles 4 to 7, is a radio sector of its own."""
    cluster = start_cluster(routing=routing)
    first = cluster.settings.sector
    second = replace(first, id=1, name="S1", intersections=first.intersections[1:], shard=first.id)
    [shard] = merge_sectors([replace(first, intersections=first.intersections[:1]), second])
    cluster.change_sector(joined_sectors=shard.joined_sectors)
    cluster.run_frames(50)
    return cluster


def cut_second_sector(cluster, nodes):
    def find_delay_ns(item):
        return None if item.node in nodes and item.pole >= 4 else RADIO_DELAY_NS

    cluster.filter_uplink = cluster.filter_downlink = find_delay_ns


@pytest.mark.parametrize(
    ("routing", "rank"), [("owner", 0), ("pair", 0), ("pair", 1), ("spread", 2)]
)
def test_node_that_is_cut_off_from_one_radio_sector_of_a_shard_is_passed_over(routing, rank):
    cluster = start_shard(routing)
    cut_second_sector(cluster, [node := cluster.settings.members[rank]])
    cluster.run_frames(25)
    for _ in range(40):
        assert len(list_fused_poles(cluster.run_frames(1))) == 8
        assert node not in cluster.get_status().receivers
    # A primary that was passed over is tried again, at growing intervals.
    outcomes = cluster.run_frames(200)
    assert sum(max(list_fused_poles([item]), default=0) < 4 for item in outcomes) <= 12


@pytest.mark.parametrize("routing", ["owner", "pair"])
def test_radio_sector_that_is_down_changes_no_role(routing):
    cluster = start_shard(routing)
    primary = cluster.owner_node
    cut_second_sector(cluster, cluster.settings.members)
    for _ in range(80):
        cluster.run_frames(1)
        assert cluster.owner_node == primary
        assert primary in cluster.get_status().receivers


def test_node_is_readmitted_once_it_hears_the_radio_sector_again():
    cluster = start_shard("spread")
    cut_second_sector(cluster, cluster.settings.members[2:])
    cluster.run_frames(30)
    assert len(cluster.get_status().receivers) == 2
    cut_second_sector(cluster, [])
    cluster.run_frames(60)
    assert len(cluster.get_status().receivers) == 3
