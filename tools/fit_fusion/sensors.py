"""Random sensors, so that the networks cannot rely on the regularities of one simulated model."""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.constants import CAMERA, RADAR
from polefuse.simulation.world.sensors.model import SensorModel
from tools.fit_fusion.rare_motion import Columns

# A token this close to a true object, plus three standard deviations, counts as a view of it.
REAL_TOKEN_MARGIN_M = 0.7
DISTORTION_WAVE_NUMBER_PER_M = 0.1


def vary_sensor_model(
    model: SensorModel, share: float, generator: np.random.Generator
) -> SensorModel:
    """Return model with each of its properties drawn anew with probability share."""
    uniform, latency_ms = generator.uniform, generator.uniform(0, 60)
    changes = [
        {"splits_long_vehicles": generator.random() < 0.2},
        {"merge_modalities": generator.random() < 0.5},
        {"measures_size": generator.random() < 0.6, "size_sigma": uniform(0.08, 0.22)},
        {"camera_field_deg": float(generator.choice([360, uniform(70, 200)]))},
        {"camera_detection_factor": uniform(0.6, 1.05)},
        {"camera_separation_factor": uniform(0.7, 1.3)},
        {"radar_detection_factor": uniform(0.4, 1.1)},
        {"noise_scale": uniform(0.5, 1.55) ** 2},
        {"motion_noise_scale": uniform(0.7, 1.8)},
        {"fixed_variance_share": uniform(0, 0.7)},
        {"surface_bias": uniform(0, 0.4)},
        {"heading_reversal_probability": uniform(0, 0.15)},
        {"min_latency_ms": latency_ms, "max_latency_ms": latency_ms + uniform(0, 50)},
        {"calibration_sigma_deg": uniform(0, 0.7), "calibration_sigma_m": uniform(0, 0.35)},
        {"radar_false_candidates": int(generator.integers(9))},
        {"extra_false_candidates": int(generator.integers(15))},
        {"moving_false_candidate_share": uniform(0, 0.4)},
        {"false_pedestrians_per_intersection": int(generator.integers(5))},
        {"ghost_probability": uniform(0, 0.25)},
    ]
    for change in changes:
        if generator.random() < share:
            model = model._replace(**change)
    return model


class Detector(NamedTuple):
    """Properties of real detectors that the simulated sensors lack."""

    has_heading: bool = True
    has_radar: bool = True
    white_noise_share: float = 0.0  # added position variance, relative to the declared one
    distortion_m: float = 0.0  # of a smooth, undeclared error that depends on pole and position
    added_separation: float = 0.0  # of objectness, in standard deviations
    prior_shift: float = 0.0  # of the log-odds of a real object


def draw_detector(generator: np.random.Generator) -> Detector:
    """Return a detector that differs from the simulated one in a few random properties."""
    return Detector(
        has_heading=generator.random() < 0.5,
        has_radar=generator.random() < 0.5,
        white_noise_share=max(0.0, generator.uniform(-0.5, 0.7)),
        distortion_m=max(0.0, generator.uniform(-0.3, 0.6)),
        added_separation=max(0.0, generator.uniform(-1.5, 3.5)),
        prior_shift=generator.normal(0, 1),
    )


def _find_real_tokens(
    layout: SectorLayout, pole_rows: np.ndarray, measurements: Measurements, truth: Columns
) -> np.ndarray:
    local = measurements.position_xy_m @ [1, 1j]
    offsets = local * np.exp(1j * layout.pole_heading_rad[pole_rows])
    xy_m = layout.pole_xy_m[pole_rows] + np.column_stack([offsets.real, offsets.imag])
    true_xy_m = np.column_stack([truth["x_m"], truth["y_m"]])
    distances_m = KDTree(true_xy_m + layout.intersection_xy_m[truth["intersection"]]).query(xy_m)[0]
    sigmas_m = np.sqrt(measurements.position_covariance_m2[:, ::2].mean(axis=1))
    return distances_m < REAL_TOKEN_MARGIN_M + 3 * sigmas_m


def apply_detector(
    detector: Detector,
    layout: SectorLayout,
    pole_rows: np.ndarray,
    measurements: Measurements,
    truth: Columns,
    generator: np.random.Generator,
) -> None:
    """Change one frame's measurements in place."""
    if not detector.has_heading:
        measurements.heading_variance_rad2[:] = np.inf
    if not detector.has_radar:
        measurements.radial_speed_variance_m2_s2[:] = np.inf
        measurements.modalities[:, RADAR] = False
        measurements.position_covariance_m2[~measurements.modalities[:, CAMERA]] = np.inf, 0, np.inf
    measurements.objectness_log_ratio[:] += detector.prior_shift
    if detector.added_separation:
        signs = _find_real_tokens(layout, pole_rows, measurements, truth) - 0.5
        separation = detector.added_separation
        log_ratios = separation * generator.normal(separation * signs)
        for column in (measurements.objectness_log_ratio, measurements.objectness_evidence):
            column[:] = np.clip(column + log_ratios, -6, 6)
    if detector.distortion_m:
        # The same waves in every frame: [pole, axis, wave vector and phase].
        waves = np.random.default_rng(0).normal(size=(layout.pole_count, 2, 3))[pole_rows]
        angles_rad = (waves[..., :2] * measurements.position_xy_m[:, None]).sum(axis=2)
        angles_rad = DISTORTION_WAVE_NUMBER_PER_M * angles_rad + np.pi * waves[..., 2]
        measurements.position_xy_m[:] += detector.distortion_m * np.sin(angles_rad)
    if detector.white_noise_share:
        rows = np.flatnonzero(np.isfinite(measurements.position_covariance_m2[:, 0]))
        xx, xy, yy = detector.white_noise_share * measurements.position_covariance_m2[rows].T
        x_m = generator.normal(0, np.sqrt(xx))
        y_m = generator.normal(xy / xx * x_m, np.sqrt(abs(yy - xy * xy / xx)))
        measurements.position_xy_m[rows] += np.column_stack([x_m, y_m])
        measurements.position_covariance_m2[rows] *= 1 + detector.white_noise_share
