import numpy as np
import pytest

from benchmarks.accuracy.trials import summarize_results
from polefuse.constants import FRAMES_PER_SECOND, LATEST_CLOSE_NS, MILLISECOND_NS
from polefuse.planner.sector_planner import POLICY_NAMES
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.wire.sizes import compute_upload_wire_bytes
from tests.support.planner.sectors import StaticSector, run_replay

TARGET_CLOSE_NS = 40 * MILLISECOND_NS


def select_frames(start_s, end_s):
    return slice(*(WARM_UP_FRAMES + round(s * FRAMES_PER_SECOND) for s in (start_s, end_s)))


@pytest.mark.parametrize(
    ("policy", "bundle", "budget_mbit_s"),
    [("marginal", "dense", 3), *((policy, "compact", 0.2) for policy in POLICY_NAMES)],
)
def test_selections_stay_within_grants(policy, bundle, budget_mbit_s):
    replay, result = run_replay(budget_mbit_s, bundle, planner={"policy": policy})
    assert result.totals["token_count"] > 300
    for frame, (plan, uploads) in enumerate(replay.history):
        assert plan.byte_limits.sum() <= replay.budget_bytes
        for pole, upload in uploads.items():
            indices, rates, summary = upload.selection
            sizes = len(indices), rates.sum(), len(summary), plan.protections[pole]
            assert compute_upload_wire_bytes(*sizes, 0) <= plan.byte_limits[pole]
            named_rates = plan.token_rates[pole, indices]
            assert (rates == np.where(named_rates, named_rates, plan.wildcard_rates[pole])).all()
            assert (named_rates == 0).sum() <= plan.wildcard_counts[pole]
            assert len(set(indices)) == len(indices)
            assert replay.saliences[frame][pole][indices].all()


@pytest.mark.parametrize(("bundle", "budget_mbit_s"), [("dense", 7), ("compact", 0.7)])
def test_silent_poles_lose_their_bytes_within_one_second(bundle, budget_mbit_s):
    cut = {"kind": "cut_poles", "at_s": 1, "fraction": 0.25, "pattern": "one_per_intersection"}
    replay, _ = run_replay(budget_mbit_s, bundle, events=[cut])
    limits = replay.get_byte_limits()
    before, after = (limits[select_frames(*span)].mean(axis=0) for span in ((0, 1), (2, 3)))
    is_cut = select_poles(replay.scenario, replay.scenario.events[0])
    assert after[is_cut].sum() < 0.1 * before[is_cut].sum()
    assert after[~is_cut].sum() > 0.9 * before[~is_cut].sum()


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_ample_budget_gives_repeatable_grants_and_is_mostly_unspent(bundle):
    replay, result = run_replay(7.2, bundle)
    assert summarize_results([result])["sent_mbit_s"] < 3.6
    assert np.mean([plan.is_repeatable for plan, _ in replay.history[WARM_UP_FRAMES:]]) > 0.95


@pytest.mark.parametrize("policy", ["filling", "sector_top_k"])
def test_baselines_name_the_tokens_of_a_forecast_hazard_at_every_pole(policy):
    sector = StaticSector(9, policy=policy)
    sector.add_ring(0, 20, 0.3)
    sector.add_slot(0, (0, 0), 0.3, hazard_forecast=1)
    assert sector.plan_next_frame(1100).token_rates[:4, 20].all()


def test_full_grants_are_one_repeatable_plan_while_nothing_changes():
    replay, _ = run_replay(7)
    plans = [plan for plan, _ in replay.history[select_frames(0, 10)]]
    assert len({id(plan) for plan in plans}) <= len(plans) // 10
    assert plans[-1].is_repeatable.all() and plans[-1].byte_limits.all()


def test_silent_pole_keeps_its_full_grant_and_delays_no_close():
    cut = {"kind": "cut_poles", "at_s": 1, "fraction": 0.25, "pattern": "one_per_intersection"}
    replay, result = run_replay(7, events=[cut])
    assert replay.get_byte_limits()[select_frames(0, 10)].all()
    assert np.median(result.close_offsets_ns) <= TARGET_CLOSE_NS


@pytest.mark.parametrize(("bundle", "budget_mbit_s"), [("dense", 7), ("compact", 0.7)])
def test_returning_poles_are_served_within_two_seconds_without_hellos(bundle, budget_mbit_s):
    cut = {"kind": "cut_poles", "at_s": 0, "duration_s": 5, "fraction": 1, "pattern": "random"}
    replay, _ = run_replay(budget_mbit_s, bundle, events=[cut])
    is_served = np.array([plan.hint_lengths > 0 for plan, _ in replay.history])
    assert not is_served[select_frames(2, 5)].any()
    assert is_served[select_frames(5, 7)].any(axis=0).all()


@pytest.mark.parametrize(
    ("bundle", "budget_mbit_s", "fraction"), [("dense", 6, 0.5), ("compact", 7, 0.04)]
)
def test_planner_backs_off_to_the_capacity(bundle, budget_mbit_s, fraction):
    event = {"kind": "set_radio", "at_s": 0, "capacity_mbit_s": fraction * budget_mbit_s}
    replay, _ = run_replay(budget_mbit_s, bundle, events=[event])
    granted_bytes = replay.get_byte_limits()[select_frames(2, 10)].sum(axis=1).mean()
    assert 0.75 < granted_bytes / (fraction * replay.budget_bytes) < 1.1


def test_loss_and_delay_without_congestion_do_not_collapse_the_budget():
    event = {"kind": "set_radio", "at_s": 0, "loss": 0.4, "delay_ms": 50}
    replay, _ = run_replay(3, "dense", events=[event])
    [uplink] = replay.planner.radio.uplinks
    assert uplink.limit_budget(replay.budget_bytes) > 0.6 * replay.budget_bytes


def test_close_rule_waits_longer_only_for_a_worse_radio():
    radios = {"loss": 0, "spike_fraction": 0}, {}, {"loss": 0.15, "spike_fraction": 0.2}
    results = [run_replay(7, radio=radio)[1] for radio in radios]
    assert all(np.median(item.close_offsets_ns) <= TARGET_CLOSE_NS for item in results[:2])
    perfect_ns, _, straggler_ns = (np.percentile(item.close_offsets_ns, 97) for item in results)
    assert perfect_ns <= TARGET_CLOSE_NS < 1.5 * TARGET_CLOSE_NS < straggler_ns <= LATEST_CLOSE_NS
    assert (np.diff([np.mean(item.close_offsets_ns) for item in results]) > 0).all()
    assert max(results[2].close_offsets_ns) <= LATEST_CLOSE_NS
    assert np.median(results[2].close_offsets_ns) > 1.5 * TARGET_CLOSE_NS
    for result, max_late_percent in zip(results, (0.5, 4, 2), strict=True):
        assert summarize_results([result])["late_percent"] < max_late_percent


def test_frame_stays_open_for_an_intersection_that_would_abstain():
    cut = {"kind": "cut_poles", "at_s": 5, "fraction": 0.12, "pattern": "whole_intersections"}
    _, result = run_replay(7, events=[cut], radio={"spike_fraction": 0})
    first_ns, second_ns, third_ns = result.close_offsets_ns[5 * FRAMES_PER_SECOND :][:3]
    assert max(first_ns, second_ns) <= TARGET_CLOSE_NS < third_ns
