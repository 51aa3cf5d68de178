"""The rounds of saturated workers: early abstains, backlogs and faults."""

import itertools
from collections import Counter

import pytest

from benchmarks.overload_schedules import Case, count_outcomes
from polefuse.constants import DEADLINE_NS
from polefuse.replication.consensus.voters import UNFENCED_WEIGHT
from polefuse.replication.interface import ReadStatus
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.replication.messages import Accept, Prepare
from polefuse.replication.outbox import Outbox
from polefuse.results.tables import AbstainReason
from polefuse.sector.replica import SectorReplica
from polefuse.storage.values import Ballot
from tests.support.sector.shedding import run_at_frame_share
from tests.support.sector_cluster import start_cluster


def record_messages(monkeypatch, cluster, kind):
    """Return a list that gets the time and each later message of kind."""
    sent, send_message = [], Outbox.send_message

    def record_message(outbox, nodes, message, is_bulk=False):
        if isinstance(message, kind):
            sent.append((cluster.now_ns, message))
        send_message(outbox, nodes, message, is_bulk)

    monkeypatch.setattr(Outbox, "send_message", record_message)
    return sent


def test_replica_that_has_missed_an_early_abstain_does_not_serve_it_from_a_peer():
    cluster = start_cluster()
    run_at_frame_share(cluster, 0, 15)
    for _ in range(40):
        cluster.run_frames(0.1)
        if (frame := cluster.get_status().replica.newest_decided_frame) > cluster.frame:
            break
    assert frame > cluster.frame
    node = cluster.settings.members[2]
    cluster.start_replica(node, disk=cluster.disks[node])
    cluster.run_frames(0.2)
    cluster.replicas[node]._replica._fence.observe_frame(frame)  # as if it had voted
    statuses = {answer.status for answer in cluster.read_frames([frame])}
    assert statuses == {ReadStatus.NOT_YET}


def test_saturated_members_decide_a_backlog_in_one_round(monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(WorkerLoad, "_update_level", lambda *_: None)
    for load in cluster.worker_loads.values():
        load.level = LoadLevel.SATURATED
    cluster.cut_links = set(itertools.permutations(range(3), 2))
    cluster.run_frames(25)
    cluster.cut_links, first_frame = set(), cluster.frame
    prepares = record_messages(monkeypatch, cluster, Prepare)
    outcomes = cluster.run_frames(40)
    # No member has heard from another yet, so two may start such a round.
    stops = [item.stop for item in {item for _, item in prepares} if item.start <= first_frame + 5]
    live_stops = [stop for stop in stops if stop > first_frame]
    assert 0 < len(live_stops) <= 2
    frames = range(max(live_stops), cluster.frame - 2)
    assert max(cluster.latencies_ns[frame] for frame in frames) < DEADLINE_NS
    assert not outcomes[-1].abstain_reasons.any()


def test_saturated_member_that_resumes_preempts_no_frame_of_its_peers(monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(WorkerLoad, "_update_level", lambda *_: None)
    node = cluster.owner_node
    paused = cluster.replicas.pop(node)
    cluster.worker_loads[node].level = LoadLevel.SATURATED
    cluster.run_frames(9)
    cluster.replicas[node], first_frame = paused, cluster.frame
    prepares = record_messages(monkeypatch, cluster, Prepare)
    cluster._drive_replica(paused, SectorReplica.handle_timer)
    outcomes = cluster.run_frames(20)
    assert [item for _, item in prepares if item.stop > max(item.start + 1, first_frame)] == []
    assert len(outcomes) == 20 and not any(item.abstain_reasons.any() for item in outcomes)


def test_idle_standby_replaces_an_overloaded_owner_on_time_however_slow_that_was():
    cluster = start_cluster()
    run_at_frame_share(cluster, 0.5, 15)
    for replica in cluster.replicas.values():
        replica._replica._timing.add_duration = lambda _: None
        replica._replica._timing.work_ns = DEADLINE_NS // 2
    del cluster.replicas[cluster.owner_node]
    run_at_frame_share(cluster, 0.5, 20)
    assert max(cluster.latencies_ns.values()) <= DEADLINE_NS


@pytest.mark.parametrize("table", ["measured", "large"])
def test_overload_is_on_time_after_its_first_second_and_ends_within_two(table):
    """Before, about 4% of these frames were late."""
    counts = count_outcomes(Case(table, demand=1.5, has_fault=False), seed=1)
    assert counts["overloaded_frames", "late"] <= 1 and counts["outage"] == 0
    assert counts["overloaded_frames", AbstainReason.NONE] > counts["overloaded_frames"] / 4
    assert counts["recovered_frames", AbstainReason.NONE] > 0.9 * counts["recovered_frames"]


def test_node_fault_during_an_overload_delays_only_the_frames_in_flight():
    """Before, about 20 frames were late."""
    counts = count_outcomes(Case("measured", demand=1.3, has_fault=True), seed=1)
    assert counts["fault_frames", "late"] <= 5


def test_slowed_workers_serve_results_although_a_fusion_takes_most_of_a_frame():
    """Before, 5% of these frames had results, and 10% were late."""
    runs = [count_outcomes(Case("slowed", 1.5, has_fault=False), seed) for seed in range(4)]
    counts = sum(runs, Counter())
    assert counts["overloaded_frames", AbstainReason.NONE] > 0.2 * counts["overloaded_frames"]
    assert counts["overloaded_frames", "late"] < 0.06 * counts["overloaded_frames"]
    assert counts["fewest"] > 0.12 * counts["overloaded_frames"]


def test_backlog_round_that_no_peer_accepts_stops_no_takeover():
    cluster = start_cluster()
    owner, standby, third = cluster.settings.members
    replica, sender = cluster.replicas[standby], cluster.replicas[third]._replica
    # The request names an unknown revision, as that of a member with other epochs does.
    request = Prepare(99, Ballot(1, *sender.identity), cluster.frame, cluster.frame + 2)
    sender._outbox.send_message((standby,), request)
    for message in sender.take_effects().messages:
        cluster._drive_replica(replica, SectorReplica.receive_message, third, message.payload)
    del cluster.replicas[owner]
    frames = range(cluster.frame, cluster.frame + 20)
    cluster.run_frames(25)
    assert max(cluster.latencies_ns[frame] for frame in frames) < DEADLINE_NS


def test_owner_that_withholds_grants_in_a_backlog_does_not_count_as_starved(monkeypatch):
    cluster = start_cluster()
    owner = cluster.owner_node
    monkeypatch.setattr(WorkerLoad, "is_backlogged", True)
    cluster.filter_uplink = lambda _: None
    for _ in range(8):
        cluster.run_frames(1)
        assert cluster.owner_node == owner


def test_saturated_owner_returns_to_one_voter_after_both_peers_have_voted_first(monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(WorkerLoad, "is_short_of_time", True)
    proposer = cluster.replicas[cluster.owner_node]._replica._proposer
    cluster.run_frames(0.9)
    peers = {*cluster.settings.members} - {cluster.owner_node}
    proposer._previous_round.weights = dict.fromkeys(peers, UNFENCED_WEIGHT)
    accepts = record_messages(monkeypatch, cluster, Accept)
    cluster.run_frames(3)
    assert {len(item.learners) for _, item in accepts} == {2}
