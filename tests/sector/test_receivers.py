import pytest

from polefuse.constants import MILLISECOND_NS
from polefuse.wire.downlink import GRANT_TYPE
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


@pytest.mark.parametrize(
    ("is_peer_dead", "lag_ms", "expected_count"), [(False, 12, 8), (True, 0, 8), (True, 12, 4)]
)
def test_only_busy_survivors_halve_their_grant_datagrams(is_peer_dead, lag_ms, expected_count):
    cluster = start_cluster(bundle="dense")
    if is_peer_dead:
        del cluster.replicas[cluster.settings.members[-1]]
    cluster.timer_lags_ns = dict.fromkeys(range(3), lag_ms * MILLISECOND_NS)
    cluster.run_frames(30)
    cluster.downlink.clear()
    outcomes = cluster.run_frames(10)
    assert {len(list_fused_poles([outcome])) for outcome in outcomes} == {8}
    datagram_count = sum(item.datagram[0] == GRANT_TYPE for item in cluster.downlink)
    assert datagram_count == expected_count * len(outcomes)
