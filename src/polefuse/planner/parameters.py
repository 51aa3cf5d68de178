"""The planner's parameters. A bundle's planner.json overrides these defaults by name."""

from collections.abc import Mapping
from typing import Annotated, Any, Final, NamedTuple, TypeVar

import msgspec

from polefuse.constants import TOKENS_PER_POLE
from polefuse.errors import InputError
from polefuse.planner.hints import UNLIMITED_RANGE

Parameters = TypeVar("Parameters", bound=NamedTuple)
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e6)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e6)]
TokenCount = Annotated[int, msgspec.Meta(ge=1, le=TOKENS_PER_POLE)]
Range = Annotated[float, msgspec.Meta(gt=0, le=600)]


class LossWeights(NamedTuple):
    """What uncertainty costs. The unit is 1 m2 of position variance of a car for one frame."""

    # Rare classes weigh more, because each class has an equal share of mAP.
    class_weights: tuple[float, float, float, float, float] = (1.0, 2.2, 3.9, 1.8, 1.4)
    saturation_variance_m2: Positive = 1.5  # position loss grows less than linearly above it
    variance_exponent: NonNegative = 0.13  # errors far below the matching distance cost little
    hazard_weight: NonNegative = 7.8
    # A slot's conflict is the sum of these two powers of its hazard forecast and proximity.
    forecast_weight: NonNegative = 4.3
    forecast_exponent: Positive = 1.0
    proximity_weight: NonNegative = 0.07
    proximity_exponent: Positive = 2.9
    hazard_token_value: NonNegative = 0.4  # of its heading and speed, for a slot in a conflict
    velocity_weight: NonNegative = 0.12  # the hazard term of a slot that is near no conflict
    hazard_horizon_s: NonNegative = 0.39
    velocity_correlation: Fraction = 0.47  # between a slot's errors in position and velocity
    min_existence: Fraction = 0.26  # a less probable slot is left out of the plan
    existence_exponent: NonNegative = 1.5  # every loss of a slot is scaled by this power of it
    existence_weight: NonNegative = 1.7
    class_weight: NonNegative = 0.61
    staleness_weight: NonNegative = 0.024  # per frame since the slot's newest token
    hazard_identity_weight: NonNegative = 2.3  # of a slot in a conflict, added to its class weight
    pending_discount: Fraction = 0.76  # per frame, for tokens granted in the frames before
    relevant_radius_m: NonNegative = 45.0  # from the intersection's centre
    outside_weight: NonNegative = 0.082  # of a slot beyond that radius, now and in one second


class SensorPrior(NamedTuple):
    """How far the sensors reach, and how long their detections and errors persist."""

    camera_range_m: Range = 70.0
    radar_range_m: Range = 105.0
    detection_probability: Fraction = 0.63  # of a tracked token, long after the last report on it
    sighting_memory_frames: Positive = 18.0  # time constant of a detection or a miss
    error_memory_frames: Positive = 2.2  # time constant of a pole's errors
    repeat_independence: Fraction = 0.33  # of two tokens of one pole with no time between them

    @property
    def max_range_m(self) -> int:
        """The range beyond which a pole sends no token, as a hint states it."""
        return int(min(max(self.camera_range_m, self.radar_range_m), UNLIMITED_RANGE))


class GrantRules(NamedTuple):
    """How values become grants."""

    min_gain_per_byte: Positive = 1e-4  # budget is left unspent below it
    identity_fraction: Fraction = 0.66  # of a slot's identity_loss that one token removes
    # On a datagram's header, because poles that are already open could send many of its objects.
    upload_cost_factor: Positive = 3.2
    quantization_weight: NonNegative = 0.1  # on the position variance that a rate adds
    min_retained_information: Fraction = 0.75  # of the lowest rate that is granted
    negligible_variance_m2: NonNegative = 0.004  # a rate that adds less is not upgraded
    novelty_value: NonNegative = 1.1  # of the first token of a real object that has no slot
    # Below this many tokens per intersection and frame, most objects have no slot, and
    # novelty_value grows in inverse proportion.
    scarce_token_count: NonNegative = 7.0
    # At a quarter of that count, it replaces min_retained_information.
    scarce_retained_information: Fraction = 0.5
    # Most objects then get one token, and one without a camera view loses this much of its value.
    scarce_radar_penalty: Fraction = 0.8
    novelty_rate: NonNegative = 0.027  # such tokens per pole, frame and object of its intersection
    discovery_value: NonNegative = (
        0.0017  # of an upload, per object and squared frame since the last
    )
    abstain_value: NonNegative = 4.0  # of avoiding an abstain, per object
    novelty_range_m: Range = 160.0  # from the pole, at which novelty_value is halved
    radar_penalty: Fraction = 0.38  # the same loss as scarce_radar_penalty, at larger budgets
    age_bonus: NonNegative = 0.014  # relative value per frame since the pole sent the token
    # If an equal share of the budget holds this many tokens, grants cover windows of frames.
    window_token_count: TokenCount = 12
    window_retained_information: Fraction = 0.85  # of the one rate
    window_age_bonus: NonNegative = 0.6
    window_gain_factor: Positive = 2.5  # on min_gain_per_byte, as gains then ignore other poles


class StandingRules(NamedTuple):
    """The grants that stay the same from frame to frame."""

    # If the budget covers every token at the lowest rate that retains this much, all are granted.
    full_retained_information: Fraction = 0.98
    full_min_confidence: Fraction = 0.15  # of a token that is then sent
    full_repeat_loss: Fraction = 0.25  # a pole that loses more of its uploads then repeats them
    # The rest applies while a server sheds load.
    shedding_retained_information: Fraction = 0.85  # of the one rate
    shedding_upload_fraction: Fraction = 0.5  # of an intersection's poles, in each frame
    shedding_min_staleness: Positive = 0.3  # of a token that is sent: see RankingWeights
    shedding_staleness_per_byte: NonNegative = 0.005  # added to that minimum
    staleness_range_m: Range = 80.0  # at which a token's value is halved
    # A mode has no effect unless a pole's share of the budget holds this many tokens.
    economy_min_token_count: TokenCount = 16
    minimal_min_token_count: TokenCount = 8


class RankingWeights(NamedTuple):
    """How a pole adjusts the granted priorities with what it sees in the frame itself."""

    speed_innovation_weight: NonNegative = 0.32  # relative value per (m/s)^2 of change in speed
    camera_only_weight: NonNegative = 0.52
    radar_only_weight: NonNegative = 0.47
    quality_exponent: float = 0.26  # on the token's precision relative to the last one sent
    datagram_cost: NonNegative = 10.0  # of each further datagram, in tokens at min_priority
    low_existence_weight: NonNegative = 0.28  # of a token whose object probably does not exist
    # Without a priority, a token's value is the frames since it was last sent, weighted by these.
    staleness_novelty_weight: NonNegative = 2.2  # divided by how often its candidate has been sent
    staleness_speed_weight: NonNegative = 0.43  # per m/s of radial speed
    staleness_camera_only_weight: NonNegative = 1.0
    tentative_view_count: NonNegative = 0.63  # of a track whose value is halved
    range_exponent: NonNegative = 2.7
    staleness_confidence_exponent: NonNegative = 3.1


PARAMETER_TYPES: Final = (LossWeights, SensorPrior, GrantRules, StandingRules, RankingWeights)
# Bundles of version 0.1.0 may set these, which no longer have an effect.
_RETIRED_NAMES: Final = {
    *("small_camera_range_m", "camera_probability", "radar_half_angle_cosine", "radar_probability"),
    *("camera_range_sigma_per_m", "camera_bearing_sigma_rad", "radar_bearing_sigma_rad"),
    *("radar_range_sigma_m", "base_sigma_m", "min_hint_probability", "protection_gain_per_byte"),
    *("match_gate", "innovation_weight", "reported_weight", "novelty_exponent", "duplicate_weight"),
    *("long_duplicate_weight", "long_log_likelihood", "novelty_log_odds", "staleness_long_weight"),
}


def read_parameters(parameter_type: type[Parameters], values: Mapping[str, Any]) -> Parameters:
    """Return the defaults of parameter_type, overridden by the values of the same names."""
    fields = dict(parameter_type._field_defaults)
    for name, value in values.items():
        is_known = any(name in known_type._fields for known_type in PARAMETER_TYPES)
        if not is_known and name not in _RETIRED_NAMES:
            raise InputError(f"planner.json: unknown parameter {name!r}")
        if name in fields:
            try:
                fields[name] = msgspec.convert(value, parameter_type.__annotations__[name])
            except msgspec.ValidationError as error:
                raise InputError(f"planner.json: {name} = {value!r}: {error}") from error
    return parameter_type._make(fields.values())
