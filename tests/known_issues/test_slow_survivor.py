"""A node fails while the survivors lack CPU time: see journal/slow-survivor.md."""

from tests.support.known_issues import mark_known_issue
from tests.support.sector.slow_survivor import PROFILED_COSTS_MS, play_slow_survivor


@mark_known_issue("the slow survivor delays the takeover of the dead node's frames")
def test_takeover_beside_a_slow_survivor_is_on_time():
    runs = [
        play_slow_survivor(1.0, 0.7, seed, 15, 40, range(25), PROFILED_COSTS_MS) for seed in (0, 1)
    ]
    assert sum(run.late_count for run in runs) == 0
