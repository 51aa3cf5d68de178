"""The numbers of the tracking filter and its networks, as a model bundle stores them."""

import functools
from collections.abc import Mapping
from typing import Annotated, Any, Final

import msgspec
import numpy as np

from polefuse.codec.bundle import SHIPPED_DIRECTORY, ModelBundle, read_parameters
from polefuse.errors import InputError
from polefuse.fusion.slots import RecordArray

# The meaning of fusion.json. Release 0.1 wrote no version.
FORMAT_VERSION: Final = 2

# Release 0.3 wrote these into the filter of a fitted bundle. They have no successor.
_RETIRED_NAMES: Final = {"confirmation_votes", "label_votes", "negative_token_weight"}

Positive = Annotated[float, msgspec.Meta(gt=0, le=1e6)]
LogOdds = Annotated[float, msgspec.Meta(ge=-20, le=20)]
Fraction = Annotated[float, msgspec.Meta(ge=0, lt=1)]
# One value per motion mode: rest, steady, accelerating, turning, free.
PositivePerMode = tuple[Positive, Positive, Positive, Positive, Positive]
FractionPerMode = tuple[Fraction, Fraction, Fraction, Fraction, Fraction]


class MotionParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Noise values are variances added per frame, in SI units. Retentions are per frame too."""

    exit_probability: FractionPerMode
    entry_weight: PositivePerMode
    acceleration_retention: FractionPerMode
    along_noise: PositivePerMode
    across_noise: PositivePerMode
    yaw_rate_retention: FractionPerMode
    yaw_rate_noise: PositivePerMode
    position_noise: PositivePerMode


class FilterParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A bundle may override any of these."""

    vehicle: MotionParameters = MotionParameters(
        exit_probability=(0.02, 0.03, 0.08, 0.08, 0.12),
        entry_weight=(2.0, 1.0, 1.0, 0.5, 0.02),
        acceleration_retention=(0.1, 0.7, 0.92, 0.9, 0.7),
        along_noise=(0.003, 0.02, 1.2, 0.3, 12.0),
        across_noise=(0.003, 0.02, 0.05, 0.3, 10.0),
        yaw_rate_retention=(0.1, 0.5, 0.5, 0.92, 0.9),
        yaw_rate_noise=(0.001, 0.0002, 0.0003, 0.015, 0.05),
        position_noise=(0.0002, 0.001, 0.001, 0.002, 0.01),
    )
    pedestrian: MotionParameters = MotionParameters(
        exit_probability=(0.02, 0.03, 0.25, 0.2, 0.3),
        entry_weight=(2.0, 1.0, 0.5, 0.5, 0.1),
        acceleration_retention=(0.1, 0.3, 0.5, 0.3, 0.3),
        along_noise=(0.003, 0.03, 6.0, 1.0, 20.0),
        across_noise=(0.003, 0.03, 0.3, 1.0, 20.0),
        yaw_rate_retention=(0.1, 0.3, 0.1, 0.3, 0.1),
        yaw_rate_noise=(0.03, 0.01, 0.5, 3.0, 30.0),
        position_noise=(0.0002, 0.0005, 0.001, 0.001, 0.005),
    )
    # Below 1, this discounts the evidence for a motion mode.
    mode_likelihood_weight: Positive = 0.9

    # Correlation times of one sensor's errors for one object.
    position_correlation_s: Positive = 0.45
    motion_correlation_s: Positive = 0.4
    evidence_correlation_s: Positive = 0.4
    # The factor of a token's position variance in the filter.
    position_variance_scale: Positive = 1.0
    # With detections, that variance stays above this share of the sensor's scatter.
    min_scatter_share: Positive = 0.35
    # The least learned factor of that variance. A fitted one includes a sensor's lasting error,
    # which innovations do not show, and weighs the sensors against each other.
    min_noise_scale: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    # The measured change of that error between two tokens, relative to the modelled one.
    step_variance_scale: Positive = 1.0
    # The share of a sensor's mean residual that counts as its bias for the object, and how fast
    # that bias is learned, per independent token.
    bias_share: Fraction = 0.5
    bias_gain: Fraction = 0.3
    # Squared Mahalanobis distances above which an innovation is weighted down.
    position_outlier_threshold: Positive = 7.0
    motion_outlier_threshold: Positive = 9.0
    # The change of speed in one frame that never counts as an outlier, as a variance.
    speed_jump_variance: Positive = 0.15
    # The unmodelled growth of the velocity variance per frame, for association.
    association_velocity_noise: Positive = 0.1

    # The odds against a birth are association_odds * (existence_floor + the slot's existence),
    # per unit of position density (1 / m2).
    association_odds: Positive = 350.0
    existence_floor: Positive = 0.1
    # Odds of a second token of one sensor for a slot, relative to the first.
    long_vehicle_repeat_share: Positive = 1.0
    car_repeat_share: Positive = 0.005
    heading_mismatch_ratio: Positive = 0.03
    speed_mismatch_ratio: Positive = 0.01
    class_mismatch_ratio: Positive = 0.02

    # Whether the tokens are detections. It enables existence/, noise_floor.py and third_steps.py.
    reads_detections: bool = False
    # The log-odds of a real object for a token whose objectness is 0. It defaults to the bundle's.
    object_log_odds: LogOdds = 0.0
    # Added to each token's objectness, which the networks read as a log-likelihood ratio.
    objectness_offset: LogOdds = 0.0

    # With feature tokens, a slot is a duplicate once poles have seen only it or its neighbour this
    # many times. Each time that a pole sees both cancels shared_view_weight of them.
    duplicate_view_count: Positive = 20.0
    shared_view_weight: Positive = 5.0
    # Such a view counts half if the two are this far apart, beyond their own uncertainty.
    duplicate_distance_m: Positive = 1.0
    # A view that would count less than this is evidence that the two are distinct.
    duplicate_view_margin: Fraction = 0.1

    # Relative to the value of starting an alarm for a conflict in this frame. It exceeds 1, because
    # an uncertain conflict can still get its alarm in a later frame.
    false_alarm_cost: Positive = 2.5

    # The frames between two estimates of a slot that is near no hazard. See deferral.py.
    clutter_period_frames: Positive = 48.0
    doubtful_period_frames: Positive = 6.0
    resting_period_frames: Positive = 3.0
    # 2 saves about an eighth of fusion's CPU time, and suits a server that lacks it. It is off
    # because it costs 0.3 points of accuracy on the field world. See journal/fusion-cpu.md.
    steady_period_frames: Positive = 1.0

    # These change only the position covariance in results. The floor is added per axis.
    published_covariance_scale: Positive = 1.0
    published_variance_floor_m2: Annotated[float, msgspec.Meta(ge=0, le=100)] = 0.0
    # A latency that all poles share cannot be observed, and displaces objects along their velocity.
    published_latency_sigma_s: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.055
    # Above 0, scores over 0.5 rank objects by the probability of an error below this distance.
    # On detection lists, whose errors the slot network was not fitted to, that gains 1 to 2 points
    # of AP at 0.5 m (journal/recordings.md). Otherwise it would repeat the network's own estimate.
    published_score_distance_m: Annotated[float, msgspec.Meta(ge=0, le=100)] = 0.0


def _build_dtype(values: msgspec.Struct) -> np.dtype[Any]:
    return np.dtype(
        [
            (name, _build_dtype(value))
            if isinstance(value, msgspec.Struct)
            else (name, np.float32, np.shape(value))
            for name, value in msgspec.structs.asdict(values).items()
        ]
    )


def _convert_to_tuple(value: Any) -> Any:
    if isinstance(value, msgspec.Struct):
        return tuple(map(_convert_to_tuple, msgspec.structs.astuple(value)))
    return value


PARAMETER_DTYPE: Final = _build_dtype(FilterParameters())


def read_filter_parameters(values: Mapping[str, Any]) -> RecordArray:
    """Return the defaults overridden by values, as an array of one record for kernels."""
    try:
        parameters = msgspec.convert(values, FilterParameters)
    except msgspec.ValidationError as error:
        raise InputError(f"the bundle's fusion parameter 'filter' is invalid: {error}") from error
    return np.array([_convert_to_tuple(parameters)], PARAMETER_DTYPE)


def _merge_sections(defaults: Mapping[str, Any], overrides: Mapping[str, Any]) -> dict[str, Any]:
    merged = {**defaults, **overrides}
    for name, value in overrides.items():
        if name != "networks" and isinstance(value, dict) and isinstance(defaults.get(name), dict):
            merged[name] = _merge_sections(defaults[name], value)
    return merged


@functools.cache
def _read_shipped_parameters() -> Mapping[str, Any]:
    return read_parameters(SHIPPED_DIRECTORY / "compact", "fusion")


def _derive_filter_defaults(bundle: ModelBundle) -> dict[str, float]:
    defaults = {"object_log_odds": bundle.object_log_odds}
    if bundle.sensor_parameters:
        # The slot network reads a detection's log-odds, and not their ratio to the prior.
        defaults |= {"objectness_offset": bundle.object_log_odds, "reads_detections": True}
        defaults["resting_period_frames"] = 2.0  # only positions may show a start
        defaults["clutter_period_frames"] = 16.0
        defaults["position_correlation_s"] = 0.1  # noise_scale.py absorbs a longer one
        defaults["min_noise_scale"] = float(bool(bundle.sensor_parameters.get("calibrations")))
        defaults["false_alarm_cost"] = 2.8  # the geometry does not know how rare collisions are
    return defaults


def select_fusion_parameters(bundle: ModelBundle) -> Mapping[str, Any]:
    """Return the shipped fusion parameters, overridden key by key by those of bundle.

    A filter or networks without a format_version describe an earlier design, and are ignored.
    Fusion works on calibrated measurements, so the shipped parameters suit every token head.
    """
    overrides = dict(bundle.fusion_parameters)
    version = overrides.get("format_version")
    if version is None:
        overrides = {name: overrides[name] for name in overrides.keys() - {"filter", "networks"}}
    elif version != FORMAT_VERSION:
        raise InputError(
            f"the bundle's fusion.json has format_version {version!r}, expected {FORMAT_VERSION}"
        )
    if isinstance(values := overrides.get("filter"), dict):
        overrides["filter"] = {name: values[name] for name in values.keys() - _RETIRED_NAMES}
    defaults = {"filter": _derive_filter_defaults(bundle)}
    return _merge_sections(_merge_sections(_read_shipped_parameters(), defaults), overrides)
