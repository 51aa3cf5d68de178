import itertools

import pytest

from benchmarks.loaded_failover import play_failover
from benchmarks.steal_bursts import play_bursts
from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from polefuse.sector.shedding import is_frame_served
from polefuse.wire.drops import DropReason
from tests.support.sector.shared_workers import (
    PLACEMENTS,
    PROFILED_COSTS_MS,
    SHARD_COSTS_MS,
    SharedWorkers,
)
from tests.support.sector.shedding import collect_reasons, pause_two_nodes, run_at_frame_share
from tests.support.sector_cluster import start_cluster


@pytest.mark.parametrize("served_count", range(13))
@pytest.mark.parametrize("phase_ms", [0, 37, 99])
def test_every_sector_gets_its_count_of_any_twelve_frames(served_count, phase_ms):
    frames = range(17_994_155_116, 17_994_155_156)
    flags = [is_frame_served(frame, phase_ms * MILLISECOND_NS, served_count) for frame in frames]
    assert {sum(flags[start : start + 12]) for start in range(28)} == {served_count}
    assert all(map(max, flags, flags[1:])) == (served_count >= 6)


@pytest.mark.parametrize("served_count", [0, 3, 6, 9])
def test_poles_upload_for_served_frames_only(served_count):
    cluster = start_cluster()
    run_at_frame_share(cluster, served_count / 12, 15)
    drop_count = cluster.count_drops(DropReason.OVERLOAD, DropReason.UNGRANTED)
    outcomes = run_at_frame_share(cluster, served_count / 12, 26)[:24]
    reasons = [reason for item in outcomes for reason in item.abstain_reasons]
    assert reasons.count(AbstainReason.NONE) == 4 * served_count
    assert reasons.count(AbstainReason.OVERLOAD) == 4 * (12 - served_count)
    assert cluster.count_drops(DropReason.OVERLOAD, DropReason.UNGRANTED) == drop_count
    assert all(0 <= latency_ns < DEADLINE_NS for latency_ns in cluster.latencies_ns.values())


def test_shed_frame_is_decided_early_but_cannot_be_read_before_its_capture():
    cluster = start_cluster()
    run_at_frame_share(cluster, 0.5, 15)
    for _ in range(20):
        cluster.run_frames(0.1)
        if (frame := cluster.get_status().replica.newest_decided_frame) > cluster.frame:
            break
    assert frame == cluster.frame + 1 and frame not in cluster.outcomes
    assert [item.status for item in cluster.read_frames([frame])] == [ReadStatus.NOT_YET] * 3
    assert [item.outcomes for item in cluster.read_frames([frame])] == [
        [cluster.outcomes[frame]]
    ] * 3


def test_owner_that_dies_during_an_overload_is_replaced():
    cluster = start_cluster()
    run_at_frame_share(cluster, 0.5, 15)
    del cluster.replicas[cluster.owner_node]
    first_frame = cluster.frame
    outcomes = run_at_frame_share(cluster, 0.5, 40)
    assert set(range(first_frame, first_frame + 36)) <= cluster.outcomes.keys()
    assert sum(not item.abstain_reasons.any() for item in outcomes[-12:]) == 6
    assert max(list(cluster.latencies_ns.values())[-20:]) < DEADLINE_NS


def test_owner_that_dies_during_an_overload_is_replaced_on_time():
    cluster = start_cluster()
    run_at_frame_share(cluster, 0.5, 15)
    del cluster.replicas[cluster.owner_node]
    run_at_frame_share(cluster, 0.5, 40)
    assert max(cluster.latencies_ns.values()) <= DEADLINE_NS


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("direction", ["inbound", "outbound"])
@pytest.mark.parametrize(("frame_share", "delay_frames"), [(0, 1.3), (0.5, 1.3), (0.9, 0)])
def test_one_way_partition_during_an_overload_makes_nothing_late(
    node, direction, frame_share, delay_frames
):
    cluster = start_cluster()
    run_at_frame_share(cluster, frame_share, 16)
    cluster.run_frames(delay_frames)
    links = [(peer, node) if direction == "inbound" else (node, peer) for peer in range(3)]
    cluster.cut_links, frames = set(links), range(cluster.frame - 3, cluster.frame + 21)
    run_at_frame_share(cluster, frame_share, 25)
    assert cluster.latencies_ns.keys() >= {*frames}
    assert max(cluster.latencies_ns[frame] for frame in frames) <= DEADLINE_NS


def test_busy_standby_makes_the_owner_grant_less():
    granted_bytes = []
    for utilization in (0.5, 1.0):
        cluster = start_cluster(bundle="dense")
        for _ in range(60):
            cluster.worker_loads[cluster.settings.members[1]].utilization = utilization
            assert not any(item.abstain_reasons.any() for item in cluster.run_frames(1))
        counters = cluster.get_status().counters
        assert (counters.economy_frame_count > 20) == (utilization > 0.65)
        granted_bytes.append(counters.granted_bytes)
    assert granted_bytes[1] < granted_bytes[0]


# A cost factor of 1.65 saturates three workers, and 1.35 saturates two.
@pytest.mark.parametrize(
    ("cost_factor", "dead_nodes", "min_result_share"),
    [(2.0, (), 0.65), (2.6, (), 0.25), (1.7, (0,), 0.65)],
)
def test_overloaded_workers_abstain_on_time_for_the_excess(
    cost_factor, dead_nodes, min_result_share
):
    workers = SharedWorkers()
    for node in dead_nodes:
        workers.kill_node(node)
    workers.set_cost_factor(cost_factor)
    workers.run_frames(40)
    overloaded_frames = workers.run_frames(50)
    workers.set_cost_factor(1.0)
    recovered_frames = workers.run_frames(50)[30:47]
    shares = workers.compute_outcome_shares(overloaded_frames)
    assert shares["late"] < 0.05 and shares["result"] > min_result_share
    assert workers.compute_outcome_shares(recovered_frames).keys() == {"result"}


def test_survivor_that_loses_a_third_of_its_cpu_time_makes_nothing_late():
    for node in range(3):
        assert max(play_failover(1.0, node, 0, slowdown=1.5)[0]) <= DEADLINE_NS


@pytest.mark.parametrize("node", range(3))
def test_node_that_loses_most_of_its_cpu_time_is_avoided_until_it_has_it_again(node):
    workers = SharedWorkers()
    workers.set_cost_factor(1.1)
    workers.run_frames(30)
    workers.workers[node].stolen_share = 0.6
    frames = workers.run_frames(40)
    statuses = [cluster.get_status((node + 1) % 3) for cluster in workers.clusters]
    assert not any(node in (item.replica.owner_node, *item.receivers) for item in statuses)
    workers.workers[node].stolen_share = 0
    later_frames = workers.run_frames(80)
    assert workers.compute_outcome_shares([*frames, *later_frames[:-3]]).keys() == {"result"}
    assert [cluster.owner_node for cluster in workers.clusters].count(node) == 2


def test_overload_of_connected_nodes_is_not_saved_as_an_outage():
    workers = SharedWorkers()
    workers.set_cost_factor(3.3)
    frames = workers.run_frames(40)
    workers.set_cost_factor(0.5)
    workers.run_frames(40)
    outcomes = [cluster.outcomes.get(frame) for cluster in workers.clusters for frame in frames]
    reasons = {unpack_outcome(packed).abstain_reasons[0] for packed in outcomes if packed}
    assert AbstainReason.OUTAGE not in reasons


@pytest.mark.parametrize(("nodes", "cost_factor"), [((0, 1), 8.0), ((1, 2), 5.0), ((0, 1, 2), 8.0)])
def test_overload_of_two_nodes_is_not_saved_as_an_outage(nodes, cost_factor):
    workers = SharedWorkers()
    for node in nodes:
        workers.workers[node].cost_factor = cost_factor
    frames = workers.run_frames(55)
    workers.set_cost_factor(0.5)
    workers.run_frames(60)
    reasons = collect_reasons(workers, frames)
    assert AbstainReason.OVERLOAD in reasons and AbstainReason.OUTAGE not in reasons


@pytest.mark.parametrize("frame_count", [6, 10, 13])
def test_pause_of_two_busy_nodes_is_saved_as_an_outage(frame_count):
    reasons = set().union(*pause_two_nodes(frame_count).values())
    assert AbstainReason.OUTAGE in reasons and AbstainReason.OVERLOAD not in reasons


def test_long_pause_of_two_busy_nodes_is_saved_with_no_other_reason():
    reasons = pause_two_nodes(13)
    assert reasons[0] == reasons[1] == {AbstainReason.OUTAGE}
    # The primary that keeps running has the uploads, so it can save results.
    assert reasons[2] <= {AbstainReason.OUTAGE, AbstainReason.NONE}


def test_partition_of_overloaded_nodes_is_saved_as_an_outage():
    cluster = start_cluster()
    run_at_frame_share(cluster, 0.5, 15)
    cluster.cut_links = set(itertools.permutations(range(3), 2))
    frames = range(cluster.frame + 5, cluster.frame + 20)
    run_at_frame_share(cluster, 0.5, 30)
    cluster.cut_links = set()
    run_at_frame_share(cluster, 0.5, 50)
    outcomes = [unpack_outcome(answer.outcomes[0]) for answer in cluster.read_frames(frames)]
    assert {outcome.abstain_reasons[0] for outcome in outcomes} == {AbstainReason.OUTAGE}


def test_failover_between_nearly_saturated_servers_is_on_time():
    for cost_factor, node in itertools.product((1.3, 1.4), range(3)):
        assert max(play_failover(cost_factor, node, 0, slowdown=1)[0]) <= DEADLINE_NS


def test_bursts_of_steal_time_shed_no_frame_after_their_end():
    workers, frames = play_bursts(True, 0.5, burst_frame_count=5, gap_frame_count=10)
    later_frames = [frame for index, frame in enumerate(frames[15:]) if 7 <= index % 15 < 14]
    assert workers.compute_outcome_shares(later_frames).keys() == {"result"}
    assert workers.compute_outcome_shares(frames)["abstain"] < 0.04


def count_results(cluster, frames):
    return sum(not unpack_outcome(cluster.outcomes[item]).abstain_reasons.any() for item in frames)


@pytest.mark.parametrize("cost_factor", [2.0, 2.4, 2.7])
def test_shards_with_equal_phases_share_an_overloaded_worker_fairly(cost_factor):
    """A cost factor of 2.7 is twice the capacity. Node n owns shards n and n + 3."""
    members = [(0, 1, 2), (1, 2, 0), (2, 0, 1), (0, 2, 1), (1, 0, 2), (2, 1, 0)]
    workers = SharedWorkers(SHARD_COSTS_MS, [(0, nodes) for nodes in members])
    workers.set_cost_factor(0.45)
    workers.run_frames(10)
    workers.set_cost_factor(cost_factor)
    frames = workers.run_frames(80)[10:70]
    assert [cluster.owner_node for cluster in workers.clusters] == [0, 1, 2, 0, 1, 2]
    result_counts = [count_results(cluster, frames) for cluster in workers.clusters]
    pairs = [result_counts[node::3] for node in range(3)]
    assert [pair for pair in pairs if max(pair) > 3 * min(pair)] == []


def test_first_frame_of_an_extreme_overload_is_not_saved_as_an_outage():
    workers = SharedWorkers(PROFILED_COSTS_MS, PLACEMENTS[:3])
    workers.set_cost_factor(0.5)
    workers.run_frames(5)
    for worker in workers.workers[:2]:
        worker.slowdown = 40
    frames = workers.run_frames(20)
    reasons = collect_reasons(workers, frames)
    assert AbstainReason.OVERLOAD in reasons and AbstainReason.OUTAGE not in reasons
