"""When frames close and are taken over, on near and on distant nodes."""

import numpy as np
import pytest

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.sector.replica import SectorReplica
from tests.support.sector.ownership import assert_fresh_results
from tests.support.sector.shared_workers import SharedWorkers
from tests.support.sector_cluster import RADIO_DELAY_NS, Cluster, list_fused_poles, start_cluster


def start_distant_cluster(monkeypatch, round_trip_ms):
    monkeypatch.setattr(
        "tests.support.sector_cluster.PEER_DELAY_NS", round_trip_ms * MILLISECOND_NS // 2
    )
    cluster = start_cluster()
    cluster.run_frames(20)
    cluster.latencies_ns.clear()
    return cluster


def test_frame_closes_when_its_uploads_have_arrived():
    cluster = start_cluster()
    assert all(len(list_fused_poles([item])) == 8 for item in cluster.run_frames(20))
    assert max(cluster.latencies_ns.values()) < 40 * MILLISECOND_NS


def test_frame_waits_for_a_pole_that_is_always_slow_but_not_for_a_brief_spike():
    cluster = start_cluster()
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS * (3 if item.pole == 5 else 1)
    assert 5 not in list_fused_poles(cluster.run_frames(6)[1:])
    assert max(cluster.latencies_ns.values()) < 45 * MILLISECOND_NS
    assert all(len(list_fused_poles([item])) == 8 for item in cluster.run_frames(100)[-10:])


@pytest.mark.parametrize("dead_rank", [0, 1])
@pytest.mark.parametrize("offset_frames", [0.1, 0.31, 0.32, 0.33, 0.34, 0.9])
def test_slowest_frame_of_a_failover_takes_under_100_ms(offset_frames, dead_rank):
    cluster = start_cluster()
    cluster.run_frames(offset_frames)
    del cluster.replicas[cluster.settings.members[dead_rank]]
    assert_fresh_results(cluster, cluster.run_frames(15))
    assert len(cluster.latencies_ns) >= 15
    assert max(cluster.latencies_ns.values()) < 100 * MILLISECOND_NS


def test_new_owner_does_not_take_a_spike_for_a_slow_pole():
    cluster = start_cluster()
    del cluster.replicas[cluster.owner_node]
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS * (4 if item.pole == 5 else 1)
    cluster.run_frames(6)
    cluster.latencies_ns.clear()
    cluster.run_frames(6)
    assert max(cluster.latencies_ns.values()) < 50 * MILLISECOND_NS


@pytest.mark.parametrize("dead_rank", [0, 1])
@pytest.mark.parametrize("radio_delay_ms", [20, 90])
@pytest.mark.parametrize("offset_frames", [0.1, 0.7])
@pytest.mark.parametrize("round_trip_ms", [10, 30, 60])
def test_distant_nodes_meet_the_deadline_through_a_failure_in_a_delay_spike(
    monkeypatch, round_trip_ms, offset_frames, radio_delay_ms, dead_rank
):
    cluster = start_distant_cluster(monkeypatch, round_trip_ms)
    cluster.filter_uplink = lambda _: radio_delay_ms * MILLISECOND_NS
    cluster.run_frames(1 + offset_frames)
    del cluster.replicas[cluster.settings.members[dead_rank]]
    outcomes = cluster.run_frames(20)
    assert len(outcomes) >= 19
    assert not any(item.abstain_reasons.any() for item in outcomes)
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS


def test_status_reports_the_round_trips(monkeypatch):
    peers = start_distant_cluster(monkeypatch, 30).get_status().replica.peers
    assert np.allclose([peer.round_trip_ns for peer in peers], 30 * MILLISECOND_NS)


@pytest.mark.parametrize("faulty_node", [0, 1])
def test_busy_node_that_sends_but_cannot_receive_costs_no_result(faulty_node):
    workers = SharedWorkers()
    workers.set_cost_factor(1.0)
    for cluster in workers.clusters:
        cluster.filter_uplink = lambda _: 25 * MILLISECOND_NS
    workers.run_frames(30 + faulty_node)
    for cluster in workers.clusters:
        cluster.cut_links = {(node, faulty_node) for node in range(3)}
        cluster.filter_uplink = lambda item: (
            None if item.node == faulty_node else 25 * MILLISECOND_NS
        )
    frames = workers.run_frames(20)[:15]
    assert workers.compute_outcome_shares(frames).keys() == {"result"}


@pytest.mark.parametrize("stall_ms", [140, 150, 160])
def test_stalled_owner_does_not_preempt_the_takeover_of_a_distant_standby(monkeypatch, stall_ms):
    cluster = start_distant_cluster(monkeypatch, 60)
    owner_node, end_ns = cluster.owner_node, cluster.now_ns + stall_ms * MILLISECOND_NS
    delay_links(cluster, lambda node, _: (node == owner_node) * max(end_ns - cluster.now_ns, 0))
    del cluster.replicas[cluster.settings.members[2]]
    assert len(cluster.run_frames(8)) >= 7
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS


def test_slow_third_member_does_not_make_a_standby_preempt_the_owner():
    cluster = start_cluster()
    slow_node = cluster.settings.members[2]
    delay_links(cluster, lambda node, _: (node == slow_node) * 140 * MILLISECOND_NS)
    for _ in range(100):
        assert all(len(list_fused_poles([item])) == 8 for item in cluster.run_frames(1))
        assert cluster.owner_node == cluster.settings.members[0]


def delay_links(cluster, get_delay_ns):
    """Add get_delay_ns(source, destination) to the delay of each peer message."""
    call_later = cluster.call_later

    def delay_message(delay_ns, function, *arguments):
        if arguments[1:2] == (SectorReplica.receive_message,):
            delay_ns += get_delay_ns(arguments[2], arguments[0].identity.node)
        call_later(delay_ns, function, *arguments)

    cluster.call_later = delay_message


@pytest.mark.parametrize("dead_node", range(3))
@pytest.mark.parametrize("round_trips_ms", [(10, 30, 30), (10, 60, 60), (60, 30, 10)])
def test_nodes_at_mixed_distances_meet_the_deadline_through_a_failure_in_a_delay_spike(
    round_trips_ms, dead_node
):
    cluster = Cluster()
    delay_links(cluster, lambda *nodes: round_trips_ms[sum(nodes) - 1] * MILLISECOND_NS // 2)
    cluster.run_frames(60)
    cluster.latencies_ns.clear()
    cluster.filter_uplink = lambda _: 90 * MILLISECOND_NS
    cluster.run_frames(2.1)
    del cluster.replicas[dead_node]
    outcomes = cluster.run_frames(20)
    assert len(outcomes) >= 19
    assert not any(item.abstain_reasons.any() for item in outcomes)
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS


def test_standby_that_stops_receiving_in_a_delay_spike_fuses_nothing():
    cluster = start_cluster()
    standby = cluster.settings.members[1]
    previous_count = cluster.replicas[standby].fused_frame_count
    cluster.cut_links = {(node, standby) for node in cluster.replicas}
    cluster.filter_uplink = lambda _: 90 * MILLISECOND_NS
    assert_fresh_results(cluster, cluster.run_frames(8))
    assert cluster.replicas[standby].fused_frame_count == previous_count
    assert max(cluster.latencies_ns.values()) < 180 * MILLISECOND_NS


def test_standby_that_learned_frames_late_does_not_shorten_the_wait_for_a_delay_spike():
    cluster = start_cluster()
    standby, end_ns = cluster.settings.members[1], cluster.now_ns + 1500 * MILLISECOND_NS
    delay_links(
        cluster, lambda _, node: (node == standby and cluster.now_ns < end_ns) * DEADLINE_NS
    )
    cluster.run_frames(18)
    cluster.filter_uplink = lambda _: 100 * MILLISECOND_NS
    assert all(list_fused_poles([item]) for item in cluster.run_frames(8))


def test_second_of_three_distant_members_stays_the_standby_through_a_delay_spike(monkeypatch):
    cluster = start_distant_cluster(monkeypatch, 60)
    primary, second, _ = cluster.settings.members
    cluster.filter_uplink = lambda _: 90 * MILLISECOND_NS
    for _ in range(6):
        cluster.run_frames(1)
        assert cluster.get_status().receivers == (primary, second)


def test_owner_whose_messages_become_slow_loses_the_sector_within_5_s():
    cluster = start_cluster()
    cluster.run_frames(100)
    slow_node, start_ns = cluster.owner_node, cluster.now_ns

    def get_delay_ns(node, _):  # It grows gradually, so that no frame is taken over.
        return (node == slow_node) * min((cluster.now_ns - start_ns) // 25, 40 * MILLISECOND_NS)

    delay_links(cluster, get_delay_ns)
    cluster.run_frames(60)
    assert cluster.owner_node != slow_node


@pytest.mark.parametrize("slow_node", [1, 2])
def test_owner_whose_timers_have_lagged_still_replaces_a_slow_voter_at_once(slow_node):
    cluster = start_cluster()
    cluster.disk_stall_ends_ns[3 - slow_node] = cluster.now_ns + 200 * MILLISECOND_NS
    cluster.run_frames(25)  # slow_node is now the voter
    for lag_ms in [10, 20, 30, 40, 50, 60, 60, 60, 0]:
        cluster.timer_lags_ns[0] = lag_ms * MILLISECOND_NS
        cluster.run_frames(1)
    cluster.latencies_ns.clear()
    cluster.disk_stall_ends_ns[slow_node] = cluster.now_ns + 500 * MILLISECOND_NS
    cluster.run_frames(5)
    assert max(cluster.latencies_ns.values()) < 70 * MILLISECOND_NS


def measure_takeover_ns(monkeypatch, frame_count):
    """Return the slowest frame if the primary dies frame_count frames after its return."""
    cluster = start_distant_cluster(monkeypatch, 60)
    cluster.filter_uplink = lambda _: 50 * MILLISECOND_NS
    primary, second, last = cluster.settings.members
    for order, count in ((last, primary, second), 60), ((primary, last, second), frame_count):
        for replica in cluster.replicas.values():
            replica.set_priorities(order)
        cluster.run_frames(count)
    assert cluster.owner_node == primary
    cluster.latencies_ns.clear()
    del cluster.replicas[primary]
    assert len(cluster.run_frames(20)) >= 19
    return max(cluster.latencies_ns.values())


def test_distant_standby_that_has_just_been_the_owner_takes_over_as_soon_as_usual(monkeypatch):
    latency_ns, usual_ns = (measure_takeover_ns(monkeypatch, count) for count in (7.5, 40.5))
    assert latency_ns < min(usual_ns + 5 * MILLISECOND_NS, DEADLINE_NS)
