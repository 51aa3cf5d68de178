import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.constants import (
    BUS,
    CYCLIST,
    EVIDENCE_WINDOW_FRAMES,
    FRAME_PERIOD_NS,
)
from polefuse.errors import InputError
from polefuse.planner.allocation import FLOOR_UPLOAD_COUNT
from polefuse.planner.candidates import build_candidates, tabulate_decays
from polefuse.planner.parameters import GrantRules, SensorPrior, read_parameters
from polefuse.planner.sector_planner import POLICY_NAMES
from polefuse.planner.value import ACROSS, ALONG, TARGET
from polefuse.wire.plan import MAX_HINT_BYTES
from tests.support.planner.allocation import assert_higher_priority_than_car
from tests.support.planner.sectors import StaticSector


@settings(derandomize=True, deadline=None, max_examples=80)
@given(
    policy=st.one_of(st.just("marginal"), st.sampled_from(POLICY_NAMES)),
    bundle=st.sampled_from(["compact", "dense"]),
    budgets=st.lists(st.integers(0, 2000) | st.integers(0, 300_000), min_size=1, max_size=5),
    slot_count=st.integers(0, 600),
    seed=st.integers(0, 1000),
)
def test_plan_respects_budget_and_reachability(policy, bundle, budgets, slot_count, seed):
    sector, generator = StaticSector(bundle=bundle, policy=policy), np.random.default_rng(seed)
    for _ in range(slot_count):
        xy_m, variance_m2 = generator.uniform(-30, 30, 2), 10 ** generator.uniform(-5, 3)
        sector.add_slot(generator.integers(2), xy_m, variance_m2, generator.integers(5))
    for budget_bytes in budgets:
        sector.is_reachable = generator.random(16) < 0.8
        plan = sector.plan_next_frame(budget_bytes)
        assert plan.byte_limits.min() >= 0 and plan.byte_limits.sum() <= budget_bytes
        assert not plan.byte_limits[~sector.is_reachable].any()
        assert set(plan.token_rates.ravel()) | set(plan.wildcard_rates) <= {0, *sector.bundle.rates}
        assert plan.hint_lengths.max() <= MAX_HINT_BYTES
        assert 0 <= plan.send_offsets_ns.min() <= plan.send_offsets_ns.max() < FRAME_PERIOD_NS


@pytest.mark.parametrize("axis", [ALONG, ACROSS])
@pytest.mark.parametrize(("noise_xy", "token_count"), [(-0.3, 1), (0, 3)])
def test_gain_equals_kalman_variance_reduction(axis, noise_xy, token_count):
    prior, noise = np.diag([2.0, 1.0]), np.array([[0.3, noise_xy], [noise_xy, 0.9]])
    tracked, targets = StaticSector(1).planner.tracked_tokens, np.zeros(1, TARGET)
    tracked.masks[0], tracked.tokens["covariance"] = 1, noise[np.triu_indices(2)]
    targets["direction"], targets["scales"], targets["variances_m2"] = 1, 1, prior.diagonal()
    targets["losses"][0, axis] = prior[axis, axis]
    decays = tabulate_decays(SensorPrior(detection_probability=1))
    for _ in range(token_count):
        reduction = prior @ np.linalg.inv(prior + noise) @ prior
        (candidate,), _ = build_candidates(tracked, targets, 1, decays, 999, 1.0)
        assert candidate["gain"] == pytest.approx(reduction[axis, axis], rel=1e-5)
        prior -= reduction


def test_floor_holds_while_one_intersection_could_use_the_whole_budget():
    sector = StaticSector(9)
    sector.add_ring(0, 80, 5.0, class_index=BUS, hazard_forecast=1)
    limits = [sector.plan_next_frame(1000).byte_limits for _ in range(30)]
    counts = np.array([sector.sum_by_intersection(frame > 0) for frame in limits])
    windows = np.lib.stride_tricks.sliding_window_view(counts, EVIDENCE_WINDOW_FRAMES, axis=0)
    assert windows.sum(axis=2).min() >= FLOOR_UPLOAD_COUNT
    assert sector.sum_by_intersection(sum(limits)).argmax() == 0


def find_longest_gap(is_granted):
    """Return the most consecutive frames without a grant in any column of is_granted."""
    ends = [np.r_[-1, np.flatnonzero(column), len(column)] for column in is_granted.T]
    return max(np.diff(frames).max() - 1 for frames in ends)


@pytest.mark.parametrize(
    ("bundle", "budget_bytes", "upload_count"),
    [("compact", 370, 6), ("compact", 130, 2), ("dense", 370, 2)],
)
def test_intersections_and_poles_take_turns_below_the_floor(bundle, budget_bytes, upload_count):
    sector = StaticSector(25, bundle)
    sector.add_ring(0, 40, 5.0, hazard_forecast=1)
    is_granted = np.array([sector.plan_next_frame(budget_bytes).byte_limits for _ in range(400)])
    turn_frames = -(-25 // upload_count)
    assert find_longest_gap(is_granted.reshape(-1, 25, 4).any(axis=2)) <= turn_frames
    assert find_longest_gap(is_granted) <= 30 + 4 * turn_frames


@pytest.mark.parametrize("state", ["silent", "excluded"])
def test_poles_outside_the_floor_are_probed_at_a_small_budget(state):
    sector = StaticSector(25)
    sector.planner.radio.links["is_silent"][-4:] = state == "silent"
    sector.fusion.pole_weights[-4:] = state != "excluded"
    is_granted = np.array([sector.plan_next_frame(370).byte_limits for _ in range(400)])
    assert find_longest_gap(is_granted[:, -4:]) <= (40 if state == "silent" else 90)


@pytest.mark.parametrize(
    "fields",
    [
        {"variance_m2": 1.0},
        {"variance_m2": 0.2, "hazard_forecast": 1},
        {"variance_m2": 0.2, "class_index": CYCLIST},
    ],
)
def test_more_valuable_slots_get_more_bytes(fields):
    sector = StaticSector(2, "dense")
    for index in range(25):
        xy_m = 2 * np.array(divmod(index, 5)) - 4
        sector.add_slot(0, xy_m, 0.2)
        sector.add_slot(1, xy_m, **fields)
    limits = sum(sector.plan_next_frame(8000).byte_limits for _ in range(20))
    plain_bytes, valuable_bytes = sector.sum_by_intersection(limits)
    assert valuable_bytes > plain_bytes


def test_cyclist_has_a_higher_priority_than_a_car():
    assert_higher_priority_than_car(CYCLIST)


def test_rates_rise_with_the_budget():
    mean_rates = []
    for budget_bytes in (1500, 100_000):
        sector = StaticSector(1, "dense")
        sector.add_ring(0, 30, 0.3)
        plan = [sector.plan_next_frame(budget_bytes) for _ in range(8)][-1]
        mean_rates.append(plan.wildcard_rates[plan.byte_limits > 0].mean())
    assert mean_rates[0] < mean_rates[1]


def test_first_plan_without_slots_grants_wildcards_to_every_intersection():
    sector = StaticSector(9)
    plan = sector.plan_next_frame(2250)
    assert sector.sum_by_intersection(plan.wildcard_counts).min() >= 3


def test_distrusted_pole_does_not_count_toward_the_floor():
    sector = StaticSector(1)
    sector.fusion.pole_weights[:3] = 0
    is_granted = [sector.plan_next_frame(60).byte_limits[3] > 0 for _ in range(30)]
    assert np.convolve(is_granted, np.ones(3), "valid").min() >= FLOOR_UPLOAD_COUNT


def test_distrusted_pole_sends_many_tokens_once_a_second():
    sector = StaticSector(9)
    sector.add_ring(0, 30, 0.3)
    sector.fusion.pole_weights[0] = 0
    counts = np.array([sector.plan_next_frame(1100).wildcard_counts[0] for _ in range(30)])
    assert np.count_nonzero(counts) == 3 and counts[counts > 0].min() >= 12


def test_every_intersection_sends_early_once_per_evidence_window():
    sector = StaticSector(25, "dense")
    for row in range(25):
        sector.add_ring(row, 40 - row, 0.5)
    plans = [sector.plan_next_frame(25_000) for _ in range(15)][3:]
    is_early = [(plan.byte_limits > 0) & (plan.send_offsets_ns < 12_000_000) for plan in plans]
    counts = np.array([sector.sum_by_intersection(frame) for frame in is_early])
    windows = np.lib.stride_tricks.sliding_window_view(counts, EVIDENCE_WINDOW_FRAMES, axis=0)
    assert np.count_nonzero(windows.sum(axis=2), axis=1).min() >= 20


def test_unknown_policy_is_named():
    with pytest.raises(InputError, match=r"planner\.policy .*'greedy'"):
        StaticSector(policy="greedy")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("abstain_value", "high"),
        ("abstain_value", -1),
        ("abstain_valeu", 1),
        ("window_token_count", [1, 2]),
        ("window_send_probability", 1.5),
        ("min_token_value", 0),
    ],
)
def test_invalid_parameter_is_named(name, value):
    with pytest.raises(InputError, match=name):
        read_parameters(GrantRules, {name: value})


def test_budget_that_buys_nothing_is_unspent():
    sector = StaticSector()
    sector.add_ring(0, 20, 0.1)
    plan = [sector.plan_next_frame(100_000) for _ in range(5)][-1]
    assert plan.byte_limits.sum() < 50_000
