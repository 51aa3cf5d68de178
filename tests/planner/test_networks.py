import numpy as np

from polefuse.planner.networks import evaluate_network, load_networks
from polefuse.planner.targets import SLOT_FEATURE_COUNT
from polefuse.planner.value import ASPECT_COUNT
from polefuse.pole.ranking import TOKEN_FEATURE_COUNT
from tools.fit_planner import episodes
from tools.fit_planner.effects import measure_effects
from tools.fit_planner.training import apply_network, compute_gains


def test_kernel_equals_the_network_that_is_fitted():
    counts = SLOT_FEATURE_COUNT, TOKEN_FEATURE_COUNT
    for weights, count in zip(load_networks(), counts, strict=True):
        features = np.random.default_rng(0).normal(size=(count, 37)).astype(np.float32)
        expected = np.log(apply_network(weights, features.T)[0].T)
        np.testing.assert_allclose(evaluate_network(weights, features), expected, atol=1e-4)


def test_derivatives_of_the_gain_equal_finite_differences():
    generator = np.random.default_rng(0)
    outputs = generator.lognormal(size=(1, 2 * ASPECT_COUNT))
    information = generator.random((2, ASPECT_COUNT))
    gain, derivatives = compute_gains(outputs, *information)
    changed_gains, _ = compute_gains(outputs * np.exp(1e-6 * np.eye(outputs.size)), *information)
    np.testing.assert_allclose((changed_gains - gain) / 1e-6, derivatives[0], atol=1e-5)


def test_tokens_of_a_high_value_have_most_of_the_measured_effect(monkeypatch):
    monkeypatch.setattr(episodes, "INTERSECTION_COUNT", 4)
    monkeypatch.setattr(episodes, "SITES", episodes.SITES[:3])
    samples = measure_effects(next(episodes.play_episodes(999)), np.random.default_rng(0))
    values, _ = apply_network(load_networks().token, samples["token_features"].astype(np.float32))
    lower, upper = np.array_split(samples["effects"][values[:, 0].argsort()], 2)
    assert (upper.sum(axis=0) > 4 * abs(lower.sum(axis=0))).all()
