"""The motion filter of docs/design/fusion.md as float64 NumPy matrices, for one object.

The state is x = (p, v, a, θ, ω): position, velocity and acceleration in the plane, the axis of the
body, and its yaw rate. Each slot has five Kalman filters, one per kind of motion, in an
interacting-multiple-model filter.

Mixing. Mode i is left with probability eᵢ per frame. The next mode is drawn with fixed weights,
except that the weight of rest falls with speed. Each mode starts the frame with the mean and
covariance of the probability that flows into it.

Prediction. With T = 0.1 s, the unit vector n across θ', retentions rho and white noise w:

    ω' = rho_ω ω + w_ω                        θ' = θ + T ω'
    a' = rho_a (I - C) a - C v / T + w_a      v' = v + T a'      p' = p + T (v + v') / 2

Mode:
- Rest. C, the velocity that it cancels: I. Noise: Almost none.
- Steady. C, the velocity that it cancels: n nᵀ. Noise: Small.
- Accelerating. C, the velocity that it cancels: n nᵀ. Noise: Large along the axis.
- Turning. C, the velocity that it cancels: n nᵀ. Noise: Large in the yaw rate.
- Free, for skids and sidesteps. C, the velocity that it cancels: 0. Noise: Large in every
  direction.

Without measured headings, C is 0 for every moving mode. The speed along the axis may be negative.
Headings are compared modulo 180°, and a separate vote decides which end is the front. With
detections, motion overrules that vote for good: above 3 m/s, or above 1 m/s once the vehicle has
travelled 10 m. From then on, a detected heading over 35° off the course counts as an error, and not
as a skid. A vehicle without a measured heading faces along its velocity, and below 3 m/s away from
a point that it pulls 3 m behind it. It therefore keeps the direction in which it came to a stop. If
it has never moved, its published heading is 0, and hazards take it to be parallel to the
approaching vehicle.

Measurement. A token that is τ old, from a pole in direction -u, measures:

    position      h(x) = p - τ v + τ² a / 2 - s d u + b
    radial speed  h(x) = u · (v - τ a)
    heading       h(x) = θ - τ ω

Here d is the distance from the box's centre to its edge along u, s is the pole's estimated bias
towards that edge, and b is a running estimate of this sensor's bias for this object. A sensor's
errors are correlated in time, by a factor f that falls exponentially with the interval at a rate
that is estimated per pole. The filter therefore uses the difference from the sensor's previous
token z₀, whose noise is white:

    nu = (z - h(x)) - f (z₀ - h₀(x))      H = ∂(h - f h₀) / ∂x      R' = (1 - f²) R

f is 0 for a vehicle's token that is older than z₀, which comes from another camera of the pole. An
innovation nu beyond about three standard deviations gets a larger R'. For the detection of a
vehicle or cyclist, that deviation includes 0.6 m per second between a slow sensor's images, which a
start can cause.

For detections, R' also has a factor per sensor (`noise_scale`) between 0.02 and 4.5. It is learned
from the sizes of that sensor's innovations, and replaces the estimate of the rate.

Update. The tokens of a frame are summed into Λ = Σ Hᵀ R'⁻¹ H and η = Σ Hᵀ R'⁻¹ nu, at one predicted
state x̄. Each mode then takes P⁺ = (P⁻¹ + Λ)⁻¹ and x⁺ = x + P⁺ (η - Λ (x - x̄)), and its
probability is multiplied by a power of the likelihood.
"""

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
