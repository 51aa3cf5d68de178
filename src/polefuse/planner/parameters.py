"""The planner's parameters. A bundle's planner.json overrides these defaults by name."""

from collections.abc import Mapping
from typing import Annotated, Any, Final, NamedTuple, TypeVar

import msgspec

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import TOKENS_PER_POLE
from polefuse.errors import InputError
from polefuse.planner.hints import UNLIMITED_RANGE, encode_priority

Parameters = TypeVar("Parameters", bound=NamedTuple)
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e6)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e6)]
TokenCount = Annotated[int, msgspec.Meta(ge=1, le=TOKENS_PER_POLE)]
Range = Annotated[float, msgspec.Meta(gt=0, le=600)]


class SensorPrior(NamedTuple):
    """How far the sensors reach, and how long their detections and errors persist."""

    camera_range_m: Range = 70.0
    radar_range_m: Range = 105.0
    detection_probability: Fraction = 0.63  # of a tracked token, long after the last report on it
    sighting_memory_frames: Positive = 18.0  # time constant of a detection or a miss
    error_memory_frames: Positive = 6.0  # time constant of a pole's errors
    repeat_independence: Fraction = 0.33  # of two tokens of one pole with no time between them

    @property
    def max_range_m(self) -> int:
        """The range beyond which a pole sends no token, as a hint states it."""
        return int(min(max(self.camera_range_m, self.radar_range_m), UNLIMITED_RANGE))


class GrantRules(NamedTuple):
    """How values become grants. value.py defines their unit."""

    # A token below the sum of these two is not worth the server's time and the link's.
    min_token_value: Positive = 0.003
    min_value_per_byte: NonNegative = 1.6e-4
    upload_cost_factor: Positive = 2.0  # on the bytes of a datagram's header
    min_retained_information: Fraction = 0.7  # of the lowest rate that is granted
    upgrade_weight: NonNegative = 0.7  # relative gain per relative rise in retained information
    untracked_token_value: NonNegative = 0.5  # of a pole's best untracked token
    # Such tokens per pole, frame and object of its intersection.
    untracked_token_rate: NonNegative = 0.035
    # Of an upload, per object and squared frame since the pole's last one.
    upload_age_value: NonNegative = 0.0004
    abstain_value: NonNegative = 6.0  # of avoiding an abstain, per object
    # If an equal share of the budget holds two headers and this many tokens, grants cover windows.
    window_token_count: TokenCount = 11
    window_retained_information: Fraction = 0.85  # of the one rate
    window_send_probability: Fraction = 0.25  # assumed of the other poles' tokens

    def get_min_token_value(self, rate: int) -> float:
        """Return the value below which a token of rate bytes is not sent under a window."""
        return self.min_token_value + rate * self.min_value_per_byte


class StandingRules(NamedTuple):
    """The grants that stay the same from frame to frame."""

    # They are used if a pole's share holds this many tokens, at the lowest rate that retains this.
    full_token_count: TokenCount = 32
    full_retained_information: Fraction = 0.98
    full_value_factor: Positive = 1.9  # on the value below which a token is not sent
    # Whatever its value, a token is sent when it is new and then at this period.
    full_refresh_frames: Annotated[int, msgspec.Meta(ge=1, le=30)] = 5
    full_repeat_loss: Fraction = 0.25  # a pole that loses more of its uploads repeats them
    # The rest applies while a server sheds load.
    shedding_retained_information: Fraction = 0.85  # of the one rate
    shedding_upload_fraction: Fraction = 0.5  # of an intersection's poles, in each frame
    shedding_value_factor: Positive = 1.0
    # A mode has no effect unless a pole's share of the budget holds this many tokens.
    economy_min_token_count: TokenCount = 16
    minimal_min_token_count: TokenCount = 8


PARAMETER_TYPES: Final = (SensorPrior, GrantRules, StandingRules)
# Bundles of version 0.1.0 may set these, which no longer have an effect.
_RETIRED_NAMES: Final = """
    base_sigma_m camera_bearing_sigma_rad camera_only_weight camera_probability
    camera_range_sigma_per_m class_weight class_weights datagram_cost discovery_value
    duplicate_weight existence_exponent existence_weight forecast_exponent forecast_weight
    full_min_confidence hazard_horizon_s hazard_identity_weight hazard_token_value hazard_weight
    identity_fraction innovation_weight long_duplicate_weight long_log_likelihood match_gate
    min_existence min_gain_per_byte min_hint_probability negligible_variance_m2 novelty_exponent
    novelty_log_odds novelty_range_m novelty_rate novelty_value outside_weight pending_discount
    protection_gain_per_byte proximity_exponent proximity_weight quality_exponent
    quantization_weight radar_bearing_sigma_rad radar_half_angle_cosine radar_only_weight
    radar_probability radar_range_sigma_m relevant_radius_m reported_weight saturation_variance_m2
    scarce_radar_penalty scarce_retained_information scarce_token_count shedding_min_staleness
    small_camera_range_m speed_innovation_weight staleness_camera_only_weight
    staleness_confidence_exponent staleness_long_weight staleness_novelty_weight staleness_range_m
    staleness_speed_weight staleness_weight variance_exponent velocity_correlation velocity_weight
"""


def choose_min_priority(bundle: ModelBundle, price: float) -> int:
    """Return the priority below which a pole withholds a token, although its grant has room.

    Every detection that fits is sent. The token network was fitted on feature tokens, of which
    other poles have more, and would withhold those that show the start of a waiting car.
    """
    return 1 if bundle.sensor_parameters else encode_priority(price)


def read_parameters(parameter_type: type[Parameters], values: Mapping[str, Any]) -> Parameters:
    """Return the defaults of parameter_type, overridden by the values of the same names."""
    fields = dict(parameter_type._field_defaults)
    for name, value in values.items():
        is_known = any(name in known_type._fields for known_type in PARAMETER_TYPES)
        if not is_known and name not in _RETIRED_NAMES.split():
            raise InputError(f"planner.json: unknown parameter {name!r}")
        if name in fields:
            try:
                fields[name] = msgspec.convert(value, parameter_type.__annotations__[name])
            except msgspec.ValidationError as error:
                raise InputError(f"planner.json: {name} = {value!r}: {error}") from error
    return parameter_type._make(fields.values())
