"""A sector's owner and standby follow the order that the balancer sets."""

from itertools import permutations

import pytest

from polefuse.constants import DEADLINE_NS
from tests.support.sector_cluster import start_cluster


def set_priorities(cluster, order):
    for replica in cluster.replicas.values():
        replica.set_priorities(order)


def list_role_orders(cluster, node):
    return cluster.replicas[node].list_role_orders(cluster.read_clocks())


def test_each_order_takes_effect_without_a_late_result_or_an_abstain():
    cluster = start_cluster()
    cluster.run_frames(50)
    for order in permutations(range(3)):
        assert order in list_role_orders(cluster, 0)
        set_priorities(cluster, order)
        first_frame, outcomes = cluster.frame, cluster.run_frames(15)
        cluster.uplink.clear()
        cluster.run_frames(1)
        assert [list_role_orders(cluster, node)[0] for node in range(3)] == [order] * 3
        assert {item.node for item in cluster.uplink} >= {*order[:2]}
        assert not any(outcome.abstain_reasons.any() for outcome in outcomes)
        frames = range(first_frame, first_frame + 15)
        assert max(cluster.latencies_ns[frame] for frame in frames) <= DEADLINE_NS
    assert not any(cluster.get_status(node).replica.takeover_count for node in range(3))


@pytest.mark.parametrize("order", [(2, 1, 0), (0, 2, 1), (1, 2, 0)])
def test_standby_of_the_order_takes_over_on_time(order):
    cluster = start_cluster()
    set_priorities(cluster, order)
    cluster.run_frames(70)
    del cluster.replicas[order[0]]
    first_frame, outcomes = cluster.frame, cluster.run_frames(40)
    assert list_role_orders(cluster, order[1]) == [order[1:], order[:0:-1]]
    assert not any(outcome.abstain_reasons.any() for outcome in outcomes)
    frames = range(first_frame - 2, first_frame + 35)
    assert max(cluster.latencies_ns[frame] for frame in frames) <= DEADLINE_NS


def test_order_of_other_members_is_ignored():
    cluster = start_cluster()
    owner_node = cluster.settings.members[0]
    set_priorities(cluster, (3, *cluster.settings.members[:0:-1]))
    cluster.run_frames(70)
    assert cluster.owner_node == owner_node


def test_member_that_warms_up_is_no_alternative_owner():
    cluster = start_cluster()
    cluster.run_frames(50)
    node = cluster.settings.members[2]
    cluster.start_replica(node)
    cluster.run_frames(20)
    orders = list_role_orders(cluster, cluster.owner_node)
    assert len(orders) == 2 and {order[-1] for order in orders} == {node}
