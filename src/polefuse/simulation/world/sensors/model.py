"""The parameters that distinguish one set of simulated sensors from another."""

from typing import NamedTuple, get_args

from polefuse.simulation.scenario import Scenario, TokenOrder

TOKEN_ORDER_NAMES = get_args(TokenOrder)
STABLE_ORDER, SORTED_ORDER, SHUFFLED_ORDER = range(len(TOKEN_ORDER_NAMES))
MAX_RADAR_FALSE_CANDIDATES = 8


class SensorModel(NamedTuple):
    """The defaults are the standard profile in clear weather. Fitting tools may vary any field."""

    # Tokens
    token_order: int = STABLE_ORDER
    splits_long_vehicles: bool = True  # into one candidate per 4 m
    merge_modalities: bool = True
    has_measured_salience: bool = False  # False: from the true size and range
    measures_size: bool = False
    size_sigma: float = 0.15  # of the logarithms of length and width
    # Detection
    camera_field_deg: float = 360.0
    camera_detection_factor: float = 1.0
    camera_separation_factor: float = 1.0
    radar_detection_factor: float = 1.0
    advance_radar: bool = False  # on each pole, along one leg; see state.py
    advance_camera: bool = False  # with a long lens, beside that radar
    # Errors
    noise_scale: float = 1.0  # of every range and bearing sigma
    motion_noise_scale: float = 1.0  # of the heading and radial speed sigmas
    fixed_variance_share: float = 0.0  # of range, bearing and size, per pole and object
    surface_bias: float = 0.0  # 1 moves the measured centre to the surface that faces the pole
    heading_reversal_probability: float = 0.0  # per pole, motor vehicle and 1 s period
    # Poles
    min_latency_ms: float = 0.0
    max_latency_ms: float = 0.0
    frame_rate_hz: float = 10.0
    calibration_sigma_deg: float = 0.2
    calibration_sigma_m: float = 0.1  # per axis
    # Clutter
    radar_false_candidates: int = 4  # at most MAX_RADAR_FALSE_CANDIDATES
    extra_false_candidates: int = 0  # long-lived; at most MAX_EXTRA_FALSE_CANDIDATES
    moving_false_candidate_share: float = 0.0  # of the short-lived ones; 0 in both profiles
    false_pedestrians_per_intersection: int = 0
    ghost_probability: float = 0.0  # per pole, moving motor vehicle and 2 s period
    # SectorWorld copies this from the TrafficModel, so that sizes do not identify clutter.
    length_variation: float = 0.0


SENSOR_PROFILES = {
    "standard": SensorModel(),
    "field": SensorModel(
        token_order=SORTED_ORDER,
        splits_long_vehicles=False,
        has_measured_salience=True,
        measures_size=True,
        noise_scale=1.5,
        fixed_variance_share=0.5,
        surface_bias=0.25,
        heading_reversal_probability=0.05,
        min_latency_ms=30.0,
        max_latency_ms=60.0,
        calibration_sigma_deg=0.5,
        calibration_sigma_m=0.25,
        extra_false_candidates=6,
        false_pedestrians_per_intersection=3,
        ghost_probability=0.1,
    ),
}


def apply_condition(model: SensorModel, condition: str) -> SensorModel:
    """Return model with the effect of the light and weather that traffic.condition names."""
    if condition == "night":
        return model._replace(camera_detection_factor=0.7, camera_separation_factor=0.7)
    if condition == "rain":
        count = 2 * model.radar_false_candidates
        return model._replace(camera_detection_factor=0.85, radar_false_candidates=count)
    return model


def build_sensor_model(scenario: Scenario) -> SensorModel:
    """Return the scenario's profile, with its condition and its [sensors] overrides applied."""
    settings = scenario.sensors
    overrides = {name: getattr(settings, name, None) for name in SensorModel._fields}
    if settings.token_order is not None:
        overrides["token_order"] = TOKEN_ORDER_NAMES.index(settings.token_order)
    if settings.latency_ms is not None:
        overrides["min_latency_ms"], overrides["max_latency_ms"] = settings.latency_ms
    model = apply_condition(SENSOR_PROFILES[settings.profile], scenario.traffic.condition)
    return model._replace(**{name: value for name, value in overrides.items() if value is not None})
