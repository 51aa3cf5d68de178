"""One node is lost, and another one loses 55% of its CPU time: see journal/slow-survivor.md."""

import pytest

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS
from tests.support.sector.shared_workers import SharedWorkers
from tests.support.sector.slow_survivor import PROFILED_COSTS_MS, SLOW_NODE, play_slow_survivor
from tests.support.sector_cluster import RADIO_DELAY_NS, start_cluster


def test_busy_peer_fuses_all_frames_of_a_slow_survivor_and_routes_name_it():
    run = play_slow_survivor(cost_factor=0.35, stolen_share=0.55, seed=0)
    assert run.late_count == run.abstain_count == 0
    assert run.slow_owner_share < 0.05
    for cluster in run.workers.clusters:
        for replica in cluster.replicas.values():
            assert replica.find_slow_member(cluster.read_clocks()) == SLOW_NODE


def test_survivor_that_loses_a_third_of_its_time_keeps_the_frames_that_its_peer_would_shed():
    run = play_slow_survivor(cost_factor=0.55, stolen_share=0.35, seed=0, frame_count=80)
    assert run.slow_owner_share > 0.4 and run.late_count == 0


@pytest.mark.parametrize("seed", range(2))
def test_steal_that_begins_with_the_loss_leaves_no_frame_to_the_dead_node(seed):
    run = play_slow_survivor(1.0, 0.5, seed, 30, 40, range(25), PROFILED_COSTS_MS)
    assert run.slowest_ms < 320  # Such a frame would wait for LAST_TURN_NS.


def start_with_slow_quorum(monkeypatch, commit_ms):
    """With a member down, each commit takes two slow writes in parallel."""
    cluster = start_cluster()
    del cluster.replicas[cluster.settings.members[2]]
    cluster.run_frames(20)
    monkeypatch.setattr("tests.support.sector_cluster.DISK_DELAY_NS", commit_ms * 10**6)
    cluster.run_frames(50)
    return cluster


@pytest.mark.parametrize("spike_ms", [90, 160])
def test_radio_spike_beside_a_slow_quorum_is_on_time_and_keeps_the_owner(monkeypatch, spike_ms):
    cluster = start_with_slow_quorum(monkeypatch, 140)
    owner_node, first_frame = cluster.owner_node, cluster.frame
    cluster.filter_uplink = lambda _: RADIO_DELAY_NS + spike_ms * MILLISECOND_NS
    outcomes = cluster.run_frames(2)
    cluster.filter_uplink = lambda _: RADIO_DELAY_NS
    outcomes += cluster.run_frames(12)
    frames = range(first_frame, first_frame + 10)
    assert max(cluster.latencies_ns[frame] for frame in frames) <= DEADLINE_NS
    assert cluster.owner_node == owner_node
    assert not any(item.abstain_reasons.any() for item in outcomes[-8:])


def test_slowest_of_two_slow_members_is_neither_owner_nor_standby():
    cluster = start_cluster()
    owner_node, standby_node, third_node = cluster.settings.members
    for node in (standby_node, third_node):
        load = cluster.worker_loads[node]
        load._update_steal = lambda *_: None
        load.lacks_cpu, load.needs_relief = True, node == standby_node
    cluster.run_frames(15)
    assert set(cluster.get_status().receivers) == {owner_node, third_node}


def start_with_relieved_survivor():
    """The relieved member has the top priority."""
    cluster = start_cluster()
    slow_node, healthy_node, dead_node = cluster.settings.members
    load = cluster.worker_loads[slow_node]
    load._update_steal = lambda *_: None
    load.lacks_cpu = load.needs_relief = True
    del cluster.replicas[dead_node]
    cluster.run_frames(40)
    return cluster, healthy_node, slow_node


@pytest.mark.parametrize("stall_frames", [7, 12, 18])
def test_stall_of_a_relieved_survivor_does_not_return_the_frames_to_it(stall_frames):
    cluster, healthy_node, slow_node = start_with_relieved_survivor()
    cluster.disk_stall_ends_ns[slow_node] = cluster.now_ns + stall_frames * FRAME_PERIOD_NS
    cluster.run_frames(stall_frames + 12)
    for _ in range(40):
        outcomes = cluster.run_frames(1)
        assert cluster.owner_node == healthy_node
    assert not any(item.abstain_reasons.any() for item in outcomes)


def test_relieved_survivor_owns_the_frames_if_its_peer_receives_no_uploads():
    cluster, healthy_node, slow_node = start_with_relieved_survivor()
    cluster.filter_uplink = lambda item: None if item.node == healthy_node else RADIO_DELAY_NS
    outcomes = cluster.run_frames(25)
    assert cluster.owner_node == slow_node and not outcomes[-1].abstain_reasons.any()


def test_few_frames_without_uploads_do_not_return_the_frames_to_a_relieved_survivor():
    cluster, healthy_node, _ = start_with_relieved_survivor()
    cluster.filter_uplink = lambda _: None
    cluster.run_frames(3)
    cluster.filter_uplink = lambda _: RADIO_DELAY_NS
    for _ in range(10):
        cluster.run_frames(1)
        assert cluster.owner_node == healthy_node


def test_peer_in_a_back_off_keeps_the_frames_of_a_relieved_survivor():
    cluster, healthy_node, _ = start_with_relieved_survivor()
    cluster.replicas[healthy_node]._replica._ownership.report_overload(cluster.frame)
    cluster.run_frames(12)
    assert cluster.owner_node == healthy_node


def test_standby_whose_relays_were_late_is_not_replaced_by_a_slow_member():
    cluster = start_cluster()
    owner_node, standby_node, slow_node = cluster.settings.members
    load = cluster.worker_loads[slow_node]
    load._update_steal = lambda *_: None
    load.lacks_cpu = load.needs_relief = True
    cluster.run_frames(10)
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS * (4 if item.node == standby_node else 1)
    cluster.run_frames(3)
    cluster.filter_uplink = lambda _: RADIO_DELAY_NS
    cluster.run_frames(6)
    assert set(cluster.get_status().receivers) == {owner_node, standby_node}


def test_kill_beside_starved_survivors_skips_no_frame():
    workers = SharedWorkers()
    workers.set_cost_factor(0.5)
    for worker in workers.workers:
        worker.stolen_share = 0.95
    workers.run_frames(10)
    workers.kill_node(0)
    frames = workers.run_frames(20)
    for worker in workers.workers:
        worker.stolen_share = 0
    workers.run_frames(30)
    assert all(frame in cluster.outcomes for cluster in workers.clusters for frame in frames)
