"""Fitting of the readout, and the test that decides whether it needs a hidden layer."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.head import UNUSED_GROUP
from polefuse.codec.readout import (
    SCORE_COUNT,
    AffineLayer,
    Readout,
    apply_activation,
    apply_layer,
    apply_splines,
    compute_scores,
)
from polefuse.training.network import train_network
from polefuse.training.regression import RIDGE_PENALTY, FloatArray, fit_least_squares
from polefuse.training.targets import (
    BEARING_SCORES,
    FLAG_SCORES,
    POSITION_SCORES,
    SCORE_BLOCKS,
    ScoreTargets,
)

DEFAULT_HIDDEN_WIDTH: Final = 128
DEFAULT_TRAINING_STEPS: Final = 12_000

_PROBE_HIDDEN_WIDTH: Final = 64
_PROBE_TRAINING_STEPS: Final = 2_000
_PROBE_ROW_COUNT: Final = 100_000
# The probe network must reduce the held-out squared position error to this fraction.
_NONLINEAR_ERROR_RATIO: Final = 0.9
# Hidden units are nearly collinear, and the scores depend on their small differences.
_NETWORK_RIDGE_PENALTY: Final = 1e-5
_MODALITY_TOLERANCE_LIMITS: Final = (0.05, 0.5)


def build_layer(weights: FloatArray, bias: FloatArray) -> AffineLayer:
    """Return the layer that computes inputs @ weights + bias."""
    return AffineLayer(np.ascontiguousarray(weights.T, np.float32), bias.astype(np.float32))


def build_empty_layer() -> AffineLayer:
    """Return a layer without outputs."""
    return build_layer(np.zeros((0, 0)), np.zeros(0))


def build_empty_readout() -> Readout:
    """Return a readout without splines, layers or outputs."""
    layer = build_empty_layer()
    return Readout(np.zeros((2, 0, 0), np.float32), layer, layer, layer, np.zeros(0, np.float32))


def fit_modality_tolerance(
    readout: Readout, inputs: NDArray[np.float32], targets: ScoreTargets
) -> Readout:
    """Return readout with the tightest tolerance that safely accepts the used tokens."""
    errors = (compute_scores(readout, inputs) - targets.values)[:, FLAG_SCORES]
    errors *= targets.weights[:, FLAG_SCORES]
    tolerance = 2 * np.quantile(np.abs(errors[targets.groups != UNUSED_GROUP]), 0.999, axis=0)
    tolerance = np.clip(tolerance, *_MODALITY_TOLERANCE_LIMITS)
    return readout._replace(modality_tolerance=tolerance.astype(np.float32))


def _fit_output_layers(
    tokens: NDArray[np.float32], targets: ScoreTargets, readout: Readout
) -> Readout:
    """Return readout with the best linear and output layers for its splines and hidden layer."""
    tokens = apply_splines(readout.splines, tokens)
    activations = apply_layer(readout.hidden, tokens)
    apply_activation(activations)
    # The ridge penalty is shared, so tokens are scaled to the magnitude of the activations.
    scale = 0.5 / float(np.sqrt(tokens.var(axis=0).mean()))
    features = np.column_stack([tokens * scale, activations])
    weights, bias = np.zeros((features.shape[1], SCORE_COUNT)), np.zeros(SCORE_COUNT)
    penalty = _NETWORK_RIDGE_PENALTY if activations.size else RIDGE_PENALTY
    for block in SCORE_BLOCKS:
        row_weights = targets.weights[:, block.start]
        if row_weights.any():
            solution = fit_least_squares(features, targets.values[:, block], row_weights, penalty)
            weights[:, block], bias[block] = solution
    width = tokens.shape[1]
    linear = build_layer(weights[:width] * scale, bias)
    output = build_layer(weights[width:], np.zeros(SCORE_COUNT))
    return readout._replace(linear=linear, output=output)


def _fit_network(
    tokens: NDArray[np.float32], targets: ScoreTargets, hidden_width: int, step_count: int
) -> Readout:
    importance = np.ones(SCORE_COUNT, np.float32)
    importance[POSITION_SCORES] = 4
    importance[BEARING_SCORES] = importance[FLAG_SCORES] = 0.2
    splines, hidden = train_network(tokens, targets, importance, hidden_width, step_count)
    readout = build_empty_readout()._replace(splines=splines, hidden=hidden)
    return _fit_output_layers(tokens, targets, readout)


def is_encoder_nonlinear(tokens: NDArray[np.float32], targets: ScoreTargets) -> bool:
    """Return whether a small network predicts held-out positions better than a linear map."""
    rows = np.flatnonzero(targets.weights[:, POSITION_SCORES.start])[:_PROBE_ROW_COUNT]
    fitted_rows, held_out_rows = np.split(rows, [len(rows) * 4 // 5])
    fitted = ScoreTargets(
        targets.groups[fitted_rows], targets.values[fitted_rows], targets.weights[fitted_rows]
    )

    def compute_position_error(readout: Readout) -> float:
        errors = compute_scores(readout, tokens[held_out_rows]) - targets.values[held_out_rows]
        return float((targets.weights[held_out_rows] * errors**2)[:, POSITION_SCORES].sum())

    linear = _fit_output_layers(tokens[fitted_rows], fitted, build_empty_readout())
    network = _fit_network(tokens[fitted_rows], fitted, _PROBE_HIDDEN_WIDTH, _PROBE_TRAINING_STEPS)
    return compute_position_error(network) < _NONLINEAR_ERROR_RATIO * compute_position_error(linear)


def fit_readout(
    tokens: NDArray[np.float32], targets: ScoreTargets, hidden_width: int | None, step_count: int
) -> Readout:
    """Fit the readout. With hidden_width None, add a hidden layer only if the encoder needs it."""
    if hidden_width is None:
        hidden_width = DEFAULT_HIDDEN_WIDTH if is_encoder_nonlinear(tokens, targets) else 0
    if hidden_width:
        readout = _fit_network(tokens, targets, hidden_width, step_count)
    else:
        readout = _fit_output_layers(tokens, targets, build_empty_readout())
    return fit_modality_tolerance(readout, tokens, targets)
