"""Losses of both networks and their gradients. The tests check them by finite differences."""

import numpy as np
from scipy.special import expit, log_softmax

from polefuse.fusion.estimates import (
    MAX_CLASS_CORRECTION,
    MAX_CORRECTION_SIGMAS,
    MAX_LOG_SIGMA_RATIO,
    PRECISE_BASE_LOG_ODDS,
)
from polefuse.fusion.networks import HIDDEN_WIDTH, MEMORY_WIDTH, Networks
from polefuse.fusion.slots import OUTPUT_DTYPE
from tools.fit_fusion.examples import view_as_matrix

MOTION_LOSS_WEIGHT = 0.15
# Errors below these do not matter, and must not dominate the likelihood. In m, m/s and rad.
ERROR_FLOORS = np.array([0.06, 0.06, 0.04, 0.04, 0.012], np.float32)
STUDENT_DEGREES = 5

Gradients = dict[str, np.ndarray]  # by layer name


def _apply_layer(layer: np.ndarray, inputs: np.ndarray, is_rectified: bool) -> np.ndarray:
    outputs = inputs @ layer[:-1]
    outputs += layer[-1]
    return np.maximum(outputs, 0, out=outputs) if is_rectified else outputs


def _differentiate_layer(inputs: np.ndarray, output_gradient: np.ndarray) -> np.ndarray:
    return np.vstack([inputs.T @ output_gradient, output_gradient.sum(axis=0)])


def _compute_cross_entropy(
    log_odds: np.ndarray, labels: np.ndarray, weights: np.ndarray | float
) -> tuple[float, np.ndarray]:
    losses = np.maximum(log_odds, 0) + np.log1p(np.exp(-abs(log_odds))) - labels * log_odds
    return (weights * losses).sum(), weights * (expit(log_odds) - labels)


def _saturate_values(values: np.ndarray, limit: float) -> tuple[np.ndarray, np.ndarray]:
    """Return polefuse.fusion.geometry.saturate_value and its derivative."""
    scales = 1 / np.sqrt(1 + (values / limit) ** 2)
    return values * scales, scales * scales * scales


def _compute_motion_loss(
    outputs: np.ndarray,
    baselines: np.ndarray,
    errors: np.ndarray,
    weights: np.ndarray,
    gradient: np.ndarray,
) -> float:
    """Return the Student t negative log-likelihood of the estimates, and fill gradient for it."""
    sigmas = baselines["sigmas"]
    corrections, derivatives = _saturate_values(outputs["corrections"], MAX_CORRECTION_SIGMAS)
    residuals = corrections * sigmas - errors
    log_ratios = outputs["log_sigma_ratios"].clip(-MAX_LOG_SIGMA_RATIO, MAX_LOG_SIGMA_RATIO)
    predicted_variances = (sigmas * np.exp(log_ratios)) ** 2
    variances = predicted_variances + ERROR_FLOORS**2
    squares = residuals**2 + ERROR_FLOORS**2 / 2
    spreads = (STUDENT_DEGREES - 2) * variances
    precisions = (STUDENT_DEGREES + 1) / (spreads + squares)

    slopes = weights[:, None] * precisions * residuals
    gradient["corrections"] = slopes * sigmas * derivatives
    slopes = weights[:, None] * (1 - precisions * squares) * predicted_variances / variances
    gradient["log_sigma_ratios"] = slopes * (abs(log_ratios) < MAX_LOG_SIGMA_RATIO)
    losses = np.log(variances) + (STUDENT_DEGREES + 1) * np.log1p(squares / spreads)
    return (weights @ losses).sum() / 2


def _compute_slot_losses(
    output_matrix: np.ndarray, baselines: np.ndarray, labels: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the existence, precision, class and motion losses, and the gradient of their sum."""
    outputs = output_matrix.reshape(-1).view(OUTPUT_DTYPE)
    gradient, weights = np.empty_like(outputs), labels["weight"] / len(labels)
    existence_loss, gradient["existence_log_odds"] = _compute_cross_entropy(
        baselines["existence_log_odds"] + outputs["existence_log_odds"], labels["exists"], weights
    )
    weights *= labels["exists"]
    precision_loss, gradient["precise_log_odds"] = _compute_cross_entropy(
        PRECISE_BASE_LOG_ODDS + outputs["precise_log_odds"], labels["precision"], weights
    )
    corrections, derivatives = _saturate_values(outputs["class_logits"], MAX_CLASS_CORRECTION)
    logits = log_softmax(baselines["class_logits"] + corrections, axis=1)
    is_class = labels["class_index"][:, None] == np.arange(logits.shape[1])
    gradient["class_logits"] = weights[:, None] * (np.exp(logits) - is_class) * derivatives
    motion_loss = _compute_motion_loss(
        outputs,
        baselines,
        labels["errors"],
        MOTION_LOSS_WEIGHT * weights * labels["motion_weight"],
        gradient,
    )
    losses = [existence_loss, precision_loss, -weights @ logits[is_class], motion_loss]
    return np.array(losses), view_as_matrix(gradient)


class SlotPass:
    """A forward pass of the slot network over [frame, stream], which updates memory in place."""

    def __init__(
        self, networks: Networks, memory: np.ndarray, features: np.ndarray, is_first: np.ndarray
    ) -> None:
        self._networks, self._retained = networks, 1 - is_first[..., None]
        self._features = features.reshape(is_first.size, -1)
        self._inputs = _apply_layer(networks.slot_input, self._features, True)
        driven = self._inputs @ networks.slot_memory[:HIDDEN_WIDTH] + networks.slot_memory[-1]
        self._before, after = np.empty((2, *is_first.shape, MEMORY_WIDTH), np.float32)
        self._steps = []
        for frame, values in enumerate(driven.reshape(*is_first.shape, -1)):
            memory *= self._retained[frame]
            self._before[frame] = memory
            values += memory @ networks.slot_memory[HIDDEN_WIDTH:-1]
            scales = 1 / np.sqrt(1 + values * values)
            values *= scales
            gates, changes = 0.5 + 0.5 * values[:, :MEMORY_WIDTH], values[:, MEMORY_WIDTH:] - memory
            memory += gates * changes
            after[frame] = memory
            self._steps.append((gates, changes, scales))
        self._joined = np.hstack([self._inputs, after.reshape(-1, MEMORY_WIDTH)])
        self._hidden = _apply_layer(networks.slot_hidden, self._joined, True)
        self.outputs = _apply_layer(networks.slot_output, self._hidden, False)

    def backpropagate(self, output_gradient: np.ndarray) -> Gradients:
        """Return the gradient of each layer, given that of outputs."""
        networks = self._networks
        hidden_gradient = output_gradient @ networks.slot_output[:-1].T * (self._hidden > 0)
        joined_gradient = hidden_gradient @ networks.slot_hidden[:-1].T
        after_gradient = joined_gradient[:, HIDDEN_WIDTH:].reshape(self._before.shape)
        carried, value_gradients = 0, []
        for frame, (gates, changes, scales) in reversed(list(enumerate(self._steps))):
            carried = carried + after_gradient[frame]
            gradient = np.hstack([0.5 * carried * changes, carried * gates])
            gradient *= scales * scales * scales
            carried += gradient @ networks.slot_memory[HIDDEN_WIDTH:-1].T - carried * gates
            carried *= self._retained[frame]
            value_gradients.append(gradient)
        value_gradient = np.vstack(value_gradients[::-1])
        input_gradient = value_gradient @ networks.slot_memory[:HIDDEN_WIDTH].T
        input_gradient += joined_gradient[:, :HIDDEN_WIDTH]
        input_gradient *= self._inputs > 0
        memory_inputs = np.hstack([self._inputs, self._before.reshape(-1, MEMORY_WIDTH)])
        return {
            "slot_input": _differentiate_layer(self._features, input_gradient),
            "slot_memory": _differentiate_layer(memory_inputs, value_gradient),
            "slot_hidden": _differentiate_layer(self._joined, hidden_gradient),
            "slot_output": _differentiate_layer(self._hidden, output_gradient),
        }


def differentiate_slot_loss(
    networks: Networks,
    memory: np.ndarray,
    features: np.ndarray,
    baselines: np.ndarray,
    labels: np.ndarray,
) -> tuple[np.ndarray, Gradients]:
    """Return the losses on a window [frame, stream] of tracks, and the gradient of their sum."""
    forward = SlotPass(networks, memory, features, labels["is_first"])
    losses, gradient = _compute_slot_losses(forward.outputs, baselines.ravel(), labels.ravel())
    return losses, forward.backpropagate(gradient)


def differentiate_pair_loss(
    networks: Networks, features: np.ndarray, labels: np.ndarray
) -> tuple[np.ndarray, Gradients]:
    """Return the cross-entropy of a batch of pairs, and its gradient."""
    inputs = {"pair_input": view_as_matrix(features)}
    inputs["pair_hidden"] = _apply_layer(networks.pair_input, inputs["pair_input"], True)
    inputs["pair_output"] = _apply_layer(networks.pair_hidden, inputs["pair_hidden"], True)
    log_odds = _apply_layer(networks.pair_output, inputs["pair_output"], False)
    log_odds[:, 0] += features["baseline_log_odds"]
    log_odds[:, 1:] += features["imminent_log_odds"][:, None]
    loss, gradient = _compute_cross_entropy(log_odds, labels, 1 / len(labels))
    gradients = {}
    for name, layer_inputs in reversed(inputs.items()):
        gradients[name] = _differentiate_layer(layer_inputs, gradient)
        gradient = gradient @ getattr(networks, name)[:-1].T * (layer_inputs > 0)
    return np.array([loss]), gradients
