"""The tunable numbers of the tracking filter. A model bundle may override any of them."""

from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
import numpy as np

from polefuse.errors import InputError
from polefuse.fusion.slots import RecordArray

Positive = Annotated[float, msgspec.Meta(gt=0, le=1e6)]
Fraction = Annotated[float, msgspec.Meta(ge=0, lt=1)]


class FilterParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Process noise values are variances added per frame, in SI units."""

    # Correlation of one pole's errors for one object between consecutive frames.
    position_correlation: Fraction = 0.75
    motion_correlation: Fraction = 0.8
    evidence_correlation: Fraction = 0.82
    # Share of a token's position variance that remains without outliers and calibration error.
    position_variance_scale: Positive = 0.8
    # Squared Mahalanobis distances above which an innovation is an outlier or a manoeuvre.
    outlier_threshold: Positive = 5.0
    manoeuvre_threshold: Positive = 7.0
    manoeuvre_gain: Positive = 0.5

    vehicle_acceleration_retention: Fraction = 0.92
    vehicle_acceleration_noise: Positive = 0.4
    vehicle_lateral_noise: Positive = 0.5
    vehicle_yaw_rate_retention: Fraction = 0.92
    vehicle_yaw_rate_noise: Positive = 0.004
    pedestrian_acceleration_retention: Fraction = 0.4
    pedestrian_acceleration_noise: Positive = 0.3
    pedestrian_lateral_noise: Positive = 1.0
    pedestrian_yaw_rate_retention: Fraction = 0.4
    pedestrian_yaw_rate_noise: Positive = 0.6
    sideslip_variance: Positive = 0.003

    # Association odds against a birth, per unit of position density (1 / m2).
    same_index_odds: Positive = 30000.0
    changed_index_odds: Positive = 500.0
    new_pole_odds: Positive = 500.0
    repeated_view_odds: Positive = 1000.0
    repeat_share: Positive = 2.0
    existence_floor: Positive = 0.05
    heading_mismatch_ratio: Positive = 0.03
    speed_mismatch_ratio: Positive = 0.01
    class_mismatch_ratio: Positive = 0.01

    # Growth of the rest position's variance: per frame, and per squared metre travelled.
    rest_noise: Positive = 0.0001
    rest_travel_noise: Positive = 10.0


PARAMETER_DTYPE = np.dtype([(name, np.float32) for name in FilterParameters.__struct_fields__])


def read_filter_parameters(values: Mapping[str, Any]) -> RecordArray:
    """Return the defaults overridden by values, as an array of one record for kernels."""
    try:
        parameters = msgspec.convert(values, FilterParameters)
    except msgspec.ValidationError as error:
        raise InputError(f"the bundle's fusion parameter 'filter' is invalid: {error}") from error
    return np.array([msgspec.structs.astuple(parameters)], PARAMETER_DTYPE)
