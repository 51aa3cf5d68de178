import numpy as np
import pytest

from benchmarks.accuracy.replay import Replay
from benchmarks.accuracy.trials import summarize_results
from polefuse.planner.hints import SKIP_PERIOD_FRAMES
from polefuse.planner.modes import PlanMode
from polefuse.planner.thinning import exclude_skipping_poles
from tests.support.planner.sectors import StaticSector, run_replay


def tabulate_uploads(plan):
    """Return [frame, pole]: whether the pole uploads under plan."""
    frames = range(SKIP_PERIOD_FRAMES)
    return np.array([exclude_skipping_poles(plan, frame).byte_limits > 0 for frame in frames])


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_poles_alternate_under_one_repeatable_plan(bundle):
    sector = StaticSector(1, bundle)
    plan = sector.plan_next_frame(10_000, PlanMode.MINIMAL)
    assert plan.is_repeatable.all() and sector.plan_next_frame(10_000, PlanMode.MINIMAL) is plan
    has_upload = tabulate_uploads(plan)
    assert (has_upload.sum(axis=1) == 2).all() and (has_upload[1:] | has_upload[:-1]).all()


@pytest.mark.parametrize("fault", ["unreachable", "distrusted", "silent"])
def test_only_healthy_poles_take_turns(fault):
    sector = StaticSector(1)
    sector.is_reachable[:2] = fault != "unreachable"
    sector.fusion.pole_weights[:2] = fault != "distrusted"
    sector.planner.radio.links["is_silent"][:2] = fault == "silent"
    has_upload = tabulate_uploads(sector.plan_next_frame(10_000, PlanMode.MINIMAL))
    assert (has_upload == sector.is_reachable).all()


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_no_mode_exceeds_a_changing_budget(bundle):
    sector, generator = StaticSector(bundle=bundle), np.random.default_rng(0)
    sector.add_ring(0, 30, 0.3)
    for budget_bytes in generator.permutation(np.geomspace(50, 200_000, 100).astype(int)):
        mode = PlanMode(generator.integers(len(PlanMode)))
        for limit in (budget_bytes, int(0.97 * budget_bytes)):
            assert sector.plan_next_frame(limit, mode).byte_limits.sum() <= limit


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_each_mode_sends_fewer_datagrams_and_still_finds_the_objects(bundle, monkeypatch):
    results = []
    for mode in PlanMode:
        monkeypatch.setattr(Replay, "mode", mode)
        results.append(summarize_results([run_replay(7.2, bundle)[1]]))
    normal, economy, minimal = results
    assert minimal["datagrams_per_frame"] < 0.7 * normal["datagrams_per_frame"]
    assert economy["datagrams_per_frame"] < normal["datagrams_per_frame"]
    assert economy["mean_ap"] > normal["mean_ap"] - 1 and minimal["mean_ap"] > normal["mean_ap"] - 3


def test_economy_mode_keeps_choosing_tokens_if_the_budget_binds_hard():
    sector = StaticSector(1, "dense")
    assert not sector.plan_next_frame(5000, PlanMode.ECONOMY).is_repeatable.any()
    assert sector.plan_next_frame(5000, PlanMode.MINIMAL).is_repeatable.all()


def test_each_frame_starts_with_uploads_of_half_the_intersections():
    sector = StaticSector(24, "dense")
    plan = sector.plan_next_frame(240_000, PlanMode.ECONOMY)
    is_early = plan.send_offsets_ns < np.sort(plan.send_offsets_ns)[24]
    assert (sector.sum_by_intersection(is_early) == 1).all()
    assert ((tabulate_uploads(plan) & is_early).sum(axis=1) == 12).all()


def test_scarce_probes_reach_silent_poles_in_turn():
    sector = StaticSector(25)
    for row in range(25):
        sector.add_ring(row, 30, 0.5)
    sector.planner.radio.links["is_silent"][::4] = True
    probe_counts = sum(sector.plan_next_frame(3000).byte_limits[::4] > 0 for _ in range(30))
    assert probe_counts.min() >= 1 and np.ptp(probe_counts) <= 1


def test_priority_windows_are_planned_once_and_omit_a_silent_pole_at_once():
    sector = StaticSector(1, "dense")
    plan = sector.plan_next_frame(10_000)
    assert plan.is_repeatable.all() and sector.plan_next_frame(10_000) is plan
    sector.planner.radio.links["is_silent"][0] = True
    assert sector.plan_next_frame(10_000).is_repeatable.tolist() == [False, True, True, True]
    assert plan.is_repeatable.all()
