"""Shards whose fusions are long, on workers that share their time among several."""

from polefuse.constants import DEADLINE_NS
from polefuse.replication.load.work_meter import WorkMeter
from polefuse.results.packing import unpack_outcome
from polefuse.sector.replica import SectorReplica
from tests.support.sector.shared_workers import DOUBLE_PLACEMENTS, SHARD_COSTS_MS, SharedWorkers
from tests.support.sector_cluster import start_cluster


def split_every_fusion(_meter, _now_ns, steps):
    return (yield from steps)


def test_inputs_between_the_steps_of_a_fusion_change_no_outcome(monkeypatch):
    expected = start_cluster()
    monkeypatch.setattr(WorkMeter, "run_proposal", split_every_fusion)
    cluster, answer_counts = start_cluster(), []
    handle_timer = SectorReplica.handle_timer

    def read_between_steps(replica, now):
        handle_timer(replica, now)
        if replica.get_timer_rank(now.monotonic_ns) == 1:
            replica.read_outcomes(now, 0, cluster.frame - 5)
            answer_counts.append(len(replica.take_effects().read_answers))

    monkeypatch.setattr(SectorReplica, "handle_timer", read_between_steps)
    cluster.run_frames(20)
    monkeypatch.undo()
    expected.run_frames(20)
    assert cluster.outcomes == expected.outcomes
    assert answer_counts == [0] * 120 and len(cluster._read_answers) == 120


def test_shards_share_twice_the_capacity_fairly_and_on_time():
    """A cost factor of 0.68 saturates the workers."""
    workers = SharedWorkers(SHARD_COSTS_MS, DOUBLE_PLACEMENTS)
    workers.set_cost_factor(0.45)
    workers.run_frames(10)
    workers.set_cost_factor(1.35)
    frames = workers.run_frames(40)[10:]
    workers.set_cost_factor(0.45)
    recovered_frames = workers.run_frames(28)[20:25]
    shares = workers.compute_outcome_shares(frames)
    assert shares["late"] < 0.01 and shares["result"] > 0.25
    for cluster in workers.clusters:
        outcomes = [unpack_outcome(cluster.outcomes[frame]) for frame in frames]
        assert sum(not item.abstain_reasons.any() for item in outcomes) >= len(frames) // 6
        assert max(cluster.latencies_ns[frame] for frame in recovered_frames) < DEADLINE_NS
    assert workers.compute_outcome_shares(recovered_frames)["result"] > 0.9
