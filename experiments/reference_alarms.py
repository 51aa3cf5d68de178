"""A reference Kalman filter, in three scenes that show what noisy positions alone can tell.

The filter knows the sensors' noise, the association, all sizes and the other road user's true
motion. It has constant acceleration and white jerk, whose density is its only parameter. An alarm
starts at a hazard probability of 0.7, as in the service. See journal/detection-alarms.md.
Run it as `python -m experiments.reference_alarms`.
"""

import argparse
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from tests.support.fusion.detection_site import DetectionSite
from tests.support.fusion.detection_sweep import SPARSE_NOISY_CASE

NOISE_M = 0.1
HORIZON_S = 1.5
MIN_SPEED_M_S = 2.0
ALARM_PROBABILITY = 0.7
SAMPLE_COUNT = 200
JERK_DENSITIES_M2_S5 = (0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300)


class Scene(NamedTuple):
    """Times end at end_s. Sizes are length + i * width, and the other box lies along y."""

    get_vehicle_position: Callable[[float], complex]
    get_other_state: Callable[[float], tuple[complex, complex]]  # position and velocity
    vehicle_size_m: complex
    other_size_m: complex
    sensor_count: int
    rate_hz: float
    delay_s: float
    end_s: float


def get_turning_position(time_s: float) -> complex:
    """A truck turns from east to north at 6.5 m/s until time 0."""
    distance_m, radius_m = 6.5 * time_s, 10.75
    angle_rad = np.clip(distance_m / radius_m, -np.pi / 2, 0)
    return -9 + 9j + (radius_m + 1j * (distance_m - radius_m * angle_rad)) * np.exp(1j * angle_rad)


def get_starting_position(time_s: float) -> complex:
    """A car starts at 3 m/s2, and has covered the 4.5 m to a pedestrian's path at time 0."""
    return 1.5 * max(time_s + 3**0.5, 0) ** 2 - 7.05 + 0j


LEFT_TURN = Scene(
    get_turning_position, lambda _: (-1.75 + 25.5j, 0j), 8 + 2.5j, 8 + 2.5j, 4, 10, 0.05, 3
)
HARD_START = Scene(
    get_starting_position, lambda t: (-1.4j * t, -1.4j), 4.5 + 1.8j, 0.6 + 0.6j, 2, 2, 0.1, 0
)


def predict_state(
    mean: np.ndarray, covariance: np.ndarray, period_s: float, density: float
) -> tuple[np.ndarray, np.ndarray]:
    """Advance a complex position, velocity and acceleration, whose axes share one covariance."""
    transition = np.array([[1, period_s, period_s**2 / 2], [0, 1, period_s], [0, 0, 1]])
    powers = 5 - np.add.outer(range(3), range(3))
    noise = period_s**powers / (powers * np.outer([2, 1, 1], [2, 1, 1]))
    return transition @ mean, transition @ covariance @ transition.T + density * noise


def draw_error(random: np.random.Generator, noise_m: float) -> complex:
    return complex(*random.normal(0, noise_m, 2))


def update_state(
    mean: np.ndarray, covariance: np.ndarray, measured_m: complex, noise_m: float
) -> tuple[np.ndarray, np.ndarray]:
    gain = covariance[0] / (covariance[0, 0] + noise_m**2)
    return mean + gain * (measured_m - mean[0]), covariance - np.outer(gain, covariance[0])


def compute_hazard_probability(
    scene: Scene, time_s: float, mean: np.ndarray, covariance: np.ndarray, noise: np.ndarray
) -> float:
    positions_m, velocities_m_s = mean[:2, None] + np.linalg.cholesky(covariance[:2, :2]) @ noise
    other_m, other_m_s = scene.get_other_state(time_s)
    headings = velocities_m_s / abs(velocities_m_s)
    first_s, last_s = np.zeros(SAMPLE_COUNT), np.full(SAMPLE_COUNT, HORIZON_S)
    for axis in (headings.conj(), 1j * headings.conj(), 1, 1j):
        extent_m = sum(
            (abs((heading * axis).real) * size_m.real + abs((heading * axis).imag) * size_m.imag)
            for heading, size_m in ((headings, scene.vehicle_size_m), (1j, scene.other_size_m))
        )
        offset_m = ((other_m - positions_m) * axis).real
        rate_m_s = ((other_m_s - velocities_m_s) * axis).real + 1e-12
        first_s = np.maximum(first_s, -offset_m / rate_m_s - extent_m / 2 / abs(rate_m_s))
        last_s = np.minimum(last_s, -offset_m / rate_m_s + extent_m / 2 / abs(rate_m_s))
    return float(np.mean((first_s <= last_s) & (abs(velocities_m_s) > MIN_SPEED_M_S)))


def iterate_probabilities(scene: Scene, density: float, seed: int) -> Iterator[float]:
    """Yield the hazard probability of each frame in the last 4 s of scene."""
    random, start_s = np.random.default_rng(seed), scene.end_s - 10
    phases_s = random.uniform(0, 1 / scene.rate_hz, scene.sensor_count)
    image_times_s = np.add.outer(np.arange(start_s, scene.end_s, 1 / scene.rate_hz), phases_s)
    pending_s = sorted(image_times_s.flat, reverse=True)
    mean, covariance, state_s = np.zeros(3, complex), 1e4 * np.eye(3), start_s
    for time_s in np.arange(scene.end_s - 4, scene.end_s, 0.1) + random.uniform(0, 0.1):
        while pending_s and pending_s[-1] <= time_s - scene.delay_s:
            mean, covariance = predict_state(mean, covariance, pending_s[-1] - state_s, density)
            state_s = pending_s.pop()
            measured_m = scene.get_vehicle_position(state_s) + draw_error(random, NOISE_M)
            mean, covariance = update_state(mean, covariance, measured_m, NOISE_M)
        predicted = predict_state(mean, covariance, time_s - state_s, density)
        noise = random.normal(size=(2, SAMPLE_COUNT, 2)) @ [1, 1j]
        yield compute_hazard_probability(scene, time_s, *predicted, noise)


def count_alarms(scene: Scene, density: float, seed_count: int) -> int:
    return sum(
        max(iterate_probabilities(scene, density, seed)) > ALARM_PROBABILITY
        for seed in range(seed_count)
    )


def measure_misplaced_share(site: DetectionSite, density: float) -> float:
    """Return the share of errors over 1.5 m among the road users that site.count_errors checks."""
    case, random, errors_m = site.case, np.random.default_rng(0), []
    [rate_hz], delay_s = case.rates_hz, case.delays_s[0]
    for user in site.users[0]:
        pending = sorted(
            (time_s, position_m.real, position_m.imag)
            for sensor in site.sensors
            for time_s in np.arange(sensor.phase_s - 3, case.duration_s, 1 / rate_hz)
            if (position_m := user.get_position(time_s)) and site.is_in_view(sensor, position_m)
        )[::-1]
        if not pending:
            continue
        first_s = state_s = pending[-1][0]
        mean, covariance = np.zeros(3, complex), np.diag([1e6, 50, 1])
        for time_s in np.arange(
            max(first_s + 0.5 + delay_s + 2 / rate_hz, 0), case.duration_s, 0.1
        ):
            while pending and pending[-1][0] <= time_s - delay_s:
                mean, covariance = predict_state(
                    mean, covariance, pending[-1][0] - state_s, density
                )
                state_s, x_m, y_m = pending.pop()
                measured_m = complex(x_m, y_m) + draw_error(random, case.noise_m)
                mean, covariance = update_state(mean, covariance, measured_m, case.noise_m)
            true_m = user.get_position(time_s)
            if (
                true_m
                and abs(true_m) < 38
                and any(site.is_in_view(x, true_m) for x in site.sensors)
            ):
                predicted_m = predict_state(mean, covariance, time_s - state_s, density)[0][0]
                errors_m.append(abs(predicted_m - true_m))
    return float(np.mean(np.array(errors_m) > 1.5))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=100)
    seed_count = parser.parse_args().seed_count
    sites = [DetectionSite(SPARSE_NOISY_CASE._replace(seed=seed)) for seed in range(303, 309)]
    print(f"Jerk density; of {seed_count} left turns, with an alarm; of as many hard starts,")
    print("without one; percent misplaced at 3 Hz and 0.5 m of noise")
    for density in JERK_DENSITIES_M2_S5:
        missed_count = seed_count - count_alarms(HARD_START, density, seed_count)
        share = np.mean([measure_misplaced_share(site, density) for site in sites])
        print(density, count_alarms(LEFT_TURN, density, seed_count), missed_count, f"{share:.1%}")


if __name__ == "__main__":
    main()
