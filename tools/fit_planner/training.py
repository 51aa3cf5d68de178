"""Regresses both networks on measured effects, whose variance grows with their mean."""

import numpy as np

from polefuse.planner.networks import HIDDEN_COUNT, MAX_LOG_OUTPUT, ValueNetworks
from polefuse.planner.targets import SLOT_FEATURE_COUNT, SLOT_FEATURES
from polefuse.planner.value import ASPECT_COUNT
from polefuse.pole.ranking import (
    LOG_VALUE_SCALE,
    TOKEN_FEATURE_COUNT,
    TOKEN_FEATURES,
    TYPICAL_LOG_VALUE,
)

STEP_COUNT, BATCH_SIZE, LEARNING_RATE, WEIGHT_DECAY = 4000, 8192, 0.01, 0.03
HAZARD_WEIGHT, MAX_EFFECT = 170.0, 20.0
# This fraction of its grant's price is added to every effect, whose mean must be positive.
MIN_PRICE_FRACTION = 0.15
# Effects are small at large budgets, so samples are weighted by this power of the price.
PRICE_EXPONENT = -0.6
LOG_LEVEL_RANGE = -2.6, 3.5  # of the gains that a hint can state, relative to its price


def create_networks() -> ValueNetworks:
    """Return networks that prefer uncertain slots and hazards, from which fitting starts."""
    generator, networks = np.random.default_rng(0), []
    slot_terms = {"bias": -3.5, "along_variance": 1.5, "log_forecast": 1.5, "outside_distance": -1}
    token_terms = {"bias": TYPICAL_LOG_VALUE, "gain": LOG_VALUE_SCALE, "is_improbable": -2}
    for dtype, count, terms, valued_count, output_count in (
        (SLOT_FEATURES, SLOT_FEATURE_COUNT, slot_terms, ASPECT_COUNT, 2 * ASPECT_COUNT),
        (TOKEN_FEATURES, TOKEN_FEATURE_COUNT, token_terms | {"confidence": 0.5}, 1, 1),
    ):
        weights = np.zeros((HIDDEN_COUNT + output_count, count + HIDDEN_COUNT), np.float32)
        weights[:HIDDEN_COUNT, :count] = generator.normal(0, count**-0.5, (HIDDEN_COUNT, count))
        for name, weight in terms.items():
            weights[HIDDEN_COUNT:][:valued_count, dtype.fields[name][1] // 4] = weight
        networks.append(weights)
    return ValueNetworks(*networks)


def apply_network(weights: np.ndarray, features: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the outputs [row, output], and the inputs of the output layer."""
    hidden = np.maximum(features @ weights[:HIDDEN_COUNT, : features.shape[1]].T, 0)
    inputs = np.concatenate([features, hidden], axis=1)
    return np.exp(np.minimum(inputs @ weights[HIDDEN_COUNT:].T, MAX_LOG_OUTPUT)), inputs


def compute_gains(outputs, information, other_information) -> tuple[np.ndarray, np.ndarray]:
    """Return value.compute_gain, and its derivatives by the logarithms of outputs."""
    losses, scales = np.split(outputs, 2, axis=1)
    before = 1 / (1 + scales * np.maximum(other_information, 0))
    after = 1 / (1 / before + scales * information)
    gains = losses * before * after * scales * information
    return gains.sum(axis=1), np.concatenate([gains, gains * (before + after - 1)], axis=1)


def fit_network(weights, features, effects, prices, predict_effects) -> np.ndarray:
    """Return weights after AdamW. predict_effects(outputs, rows) is like compute_gains."""
    weights, count = weights.copy(), features.shape[1]
    mean, square, gradient = (np.zeros_like(weights) for _ in range(3))
    effects = effects.clip(-MAX_EFFECT, MAX_EFFECT).astype(np.float32) + MIN_PRICE_FRACTION * prices
    for step in range(STEP_COUNT):
        start = step * BATCH_SIZE % max(len(effects) - BATCH_SIZE, 1)
        rows = slice(start, start + BATCH_SIZE)
        outputs, inputs = apply_network(weights, features[rows].astype(np.float32))
        values, derivatives = predict_effects(outputs, rows)
        variances = (values + MIN_PRICE_FRACTION / 3 * prices[rows]) / prices[
            rows
        ] ** PRICE_EXPONENT
        errors = ((values - effects[rows]) / variances)[:, None] * derivatives
        gradient[HIDDEN_COUNT:] = errors.T @ inputs
        errors = errors @ weights[HIDDEN_COUNT:, count:] * (inputs[:, count:] > 0)
        gradient[:HIDDEN_COUNT, :count] = errors.T @ inputs[:, :count]
        mean += 0.05 * (gradient - mean)
        square += max(0.002, 1 / (step + 1)) * (gradient**2 - square)
        rate = LEARNING_RATE * (1 - step / STEP_COUNT)
        weights -= rate * (mean / np.sqrt(square + 1e-12) + WEIGHT_DECAY * weights)
    return weights


def fit_networks(samples: dict[str, np.ndarray]) -> ValueNetworks:
    """Fit the slot network to shuffled samples, and then the token network to its gains."""
    samples["effect"] = samples["effects"] @ [1, HAZARD_WEIGHT]
    initial, features = create_networks(), samples["token_features"].astype(np.float32)
    fields = features.view(TOKEN_FEATURES)[:, 0]
    # The samples of window grants do not describe their slots, and keep the gain of their hint.
    has_gain = (fields["has_gain"] > 0) & samples["information"].any(axis=1)
    log_prices = LOG_VALUE_SCALE * fields["price"] + TYPICAL_LOG_VALUE
    prices = np.exp(log_prices)
    names = "slot_features", "effect", "information", "arrived_information", "planned_information"
    slot_features, effects, information, arrived, planned = (samples[n][has_gain] for n in names)
    slot_weights = fit_network(
        initial.slot,
        slot_features,
        effects,
        prices[has_gain],
        lambda outputs, rows: compute_gains(outputs, information[rows], arrived[rows]),
    )
    outputs, _ = apply_network(slot_weights, slot_features.astype(np.float32))
    log_gains = np.log(compute_gains(outputs, information, planned)[0] + 1e-9)
    log_gains = log_gains.clip(*(log_prices[has_gain] + limit for limit in LOG_LEVEL_RANGE))
    fields["gain"][has_gain] = (log_gains - TYPICAL_LOG_VALUE) / LOG_VALUE_SCALE
    token_weights = fit_network(
        initial.token,
        features,
        samples["effect"],
        prices,
        lambda outputs, _: (outputs[:, 0], outputs),
    )
    return ValueNetworks(slot_weights, token_weights)
