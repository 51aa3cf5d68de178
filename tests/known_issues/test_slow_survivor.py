"""A node fails while the survivors lack CPU time: see journal/slow-survivor.md."""

from tests.support.known_issues import mark_known_issue
from tests.support.sector.shared_workers import SharedWorkers
from tests.support.sector.slow_survivor import PROFILED_COSTS_MS, play_slow_survivor


@mark_known_issue("the slow survivor delays the takeover of the dead node's frames")
def test_takeover_beside_a_slow_survivor_is_on_time():
    runs = [
        play_slow_survivor(1.0, 0.7, seed, 15, 40, range(25), PROFILED_COSTS_MS) for seed in (0, 1)
    ]
    assert sum(run.late_count for run in runs) == 0


@mark_known_issue("a stream skips a frame that is unknown after 800 ms", is_deterministic=False)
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
