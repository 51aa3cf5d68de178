"""The motion filter of docs/internals/fusion.md as float64 NumPy matrices, for one object."""

from typing import NamedTuple

import numpy as np

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.motion import (
    MIN_MODE_PROBABILITY,
    MIN_YAW_NOISE_SHARE,
    STOPPING_VARIANCE,
    TURNING_SPEED_M_S,
)
from polefuse.fusion.slots import FREE_MODE, HEADING, REST_MODE, STATE_SIZE, YAW_RATE

POSITION, VELOCITY, ACCELERATION = slice(0, 2), slice(2, 4), slice(4, 6)


class Gaussian(NamedTuple):
    mean: np.ndarray
    covariance: np.ndarray


def merge_gaussians(gaussians, weights):
    """Return the Gaussian with the moments of a mixture."""
    mean = np.average([item.mean for item in gaussians], 0, weights)
    moments = [item.covariance + np.outer(item.mean - mean, item.mean - mean) for item in gaussians]
    return Gaussian(mean, np.average(moments, 0, weights))


def mix_modes(modes, probabilities, model):
    """Return the modes and their probabilities after one step of the Markov chain."""
    changing = merge_gaussians(modes, probabilities * model.exit_probability)
    variance = STOPPING_VARIANCE + np.trace(changing.covariance[VELOCITY, VELOCITY])
    entries = np.array(model.entry_weight)
    entries[REST_MODE] *= np.sqrt(STOPPING_VARIANCE / variance)
    entries[REST_MODE] *= np.exp(-np.sum(changing.mean[VELOCITY] ** 2) / variance / 2)
    exits = np.array(model.exit_probability)
    transitions = np.diag(1 - exits) + np.outer(exits, entries / entries.sum())
    flows = probabilities[:, None] * transitions  # [from, to]
    return [merge_gaussians(modes, column) for column in flows.T], flows.sum(axis=0)


def predict_mode(gaussian, mode, model, is_pedestrian, has_heading):
    """Return x' = F x + c and P' = F P F' + Q."""
    (mean, covariance), period = gaussian, FRAME_PERIOD_S
    ratio = np.sum(mean[VELOCITY] ** 2) / TURNING_SPEED_M_S**2
    yaw_noise_scale = MIN_YAW_NOISE_SHARE + 2 * ratio / (1 + ratio**2)
    yaw_noise = model.yaw_rate_noise[mode] * (
        1 / (1 + 4 * ratio) if is_pedestrian else yaw_noise_scale
    )

    # The yaw rate changes, and turns the heading.
    transition, noise_input = np.eye(STATE_SIZE), np.zeros(STATE_SIZE)
    noise_input[[HEADING, YAW_RATE]] = period, 1
    transition[:, YAW_RATE] = has_heading * model.yaw_rate_retention[mode] * noise_input
    mean = transition @ mean
    covariance = transition @ covariance @ transition.T
    covariance += yaw_noise * np.outer(noise_input, noise_input)

    # The acceleration changes, and cancels the velocity that the mode does not allow.
    along = np.array([np.cos(mean[HEADING]), np.sin(mean[HEADING])])
    across, speed = np.array([-along[1], along[0]]), along @ mean[VELOCITY]
    has_grip = has_heading and mode not in (REST_MODE, FREE_MODE)
    cancelled = np.eye(2) if mode == REST_MODE else has_grip * np.outer(across, across)
    across_noise = model.across_noise[mode]
    if has_grip:
        speed_variance = along @ covariance[VELOCITY, VELOCITY] @ along
        across_noise += covariance[HEADING, HEADING] * speed_variance / period**2
    if not has_heading:
        across_noise += yaw_noise * speed**2 + model.along_noise[mode] / (1 + speed**2)
    transition = np.eye(STATE_SIZE)
    retention = model.acceleration_retention[mode]
    transition[ACCELERATION, ACCELERATION] = retention * (np.eye(2) - cancelled)
    transition[ACCELERATION, VELOCITY] = -cancelled / period
    mean = transition @ mean
    transition[ACCELERATION, HEADING] = has_grip * across * speed / period
    covariance = transition @ covariance @ transition.T
    covariance[ACCELERATION, ACCELERATION] += model.along_noise[mode] * np.outer(along, along)
    covariance[ACCELERATION, ACCELERATION] += across_noise * np.outer(across, across)

    # The acceleration is integrated.
    transition = np.eye(STATE_SIZE)
    transition[:6, :6] = np.kron([[1, period, period**2 / 2], [0, 1, period], [0, 0, 1]], np.eye(2))
    covariance = transition @ covariance @ transition.T
    covariance[POSITION, POSITION] += model.position_noise[mode] * np.eye(2)
    return Gaussian(transition @ mean, covariance)


def update_mode(gaussian, matrix, values, variances):
    """Apply the measurements values = matrix @ x + noise. Also return their log-likelihood."""
    mean, covariance = gaussian
    innovation = values - matrix @ mean
    innovation_covariance = matrix @ covariance @ matrix.T + np.diag(variances)
    gain = covariance @ matrix.T @ np.linalg.inv(innovation_covariance)
    surprise = innovation @ np.linalg.solve(innovation_covariance, innovation)
    log_likelihood = -(surprise + np.linalg.slogdet(innovation_covariance)[1]) / 2
    return Gaussian(
        mean + gain @ innovation, covariance - gain @ matrix @ covariance
    ), log_likelihood


def filter_frame(modes, probabilities, parameters, is_pedestrian, has_heading, measurements):
    """Return the modes and their probabilities after one frame."""
    model = parameters.pedestrian if is_pedestrian else parameters.vehicle
    modes, probabilities = mix_modes(modes, probabilities, model)
    modes = [
        predict_mode(gaussian, mode, model, is_pedestrian, has_heading)
        for mode, gaussian in enumerate(modes)
    ]
    modes, log_likelihoods = zip(*(update_mode(mode, *measurements) for mode in modes), strict=True)
    log_ratios = np.array(log_likelihoods) - max(log_likelihoods)
    probabilities = probabilities * np.exp(parameters.mode_likelihood_weight * log_ratios)
    return modes, np.maximum(probabilities / probabilities.sum(), MIN_MODE_PROBABILITY)
