"""What is known about a pole's errors before any token: declared means, and their spread."""

import math
from collections.abc import Mapping
from typing import Annotated, Any, Final, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.errors import InputError
from polefuse.fusion.calibration.state import COMMON, HEADING
from polefuse.fusion.geometry import wrap_angle
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

Errors: TypeAlias = NDArray[np.float64]  # of state.ERRORS_SHAPE

# Standard deviations by error column. A deviation from the prior is usual, four times as wide, or
# gross. The mixture attributes a disagreement to one pole instead of dividing it among all.
USUAL_SIGMAS: Final = np.array([0.2, 0.2, math.radians(0.4), 0.012, 0.004, 0.05, 0.02])
_COMMON_SIGMAS: Final = np.array([0.0, 0.0, 0.0, 0.0, 0.003, 0.08, 0.06])  # only biases are shared
_GROSS_SIGMAS: Final = np.array([4.0, 4.0, 1.0, 0.5, 0.08, 1.0, 0.5])
# The limits of an estimate. applied_poses.py has those of the correction that fusion applies.
MAX_DISPLACEMENT_M: Final = 80.0
MAX_DEVIATIONS: Final = np.array([*[MAX_DISPLACEMENT_M] * 2, math.inf, 10.0, 0.15, 3.0, 1.2])
_WIDE_FACTOR: Final = 4.0
_WIDE_ODDS: Final = 0.05
_GROSS_ODDS: Final = 0.02
_MAX_GROSS_PEAK: Final = 0.3  # of the mixture's peak, for a pole that was seen to move


class PolePrior(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A pole's known errors. The first ERROR_COUNT fields are the columns of an error vector."""

    # True minus surveyed pose, in sector axes.
    x_m: Annotated[float, msgspec.Meta(ge=-50, le=50)] = 0.0
    y_m: Annotated[float, msgspec.Meta(ge=-50, le=50)] = 0.0
    heading_rad: Annotated[float, msgspec.Meta(ge=-math.tau, le=math.tau)] = 0.0
    latency_s: Annotated[float, msgspec.Meta(ge=-0.5, le=0.5)] = 0.0  # that it does not report
    # True range = measured range * (1 + range_scale_error) + range_offset_m.
    range_scale_error: Annotated[float, msgspec.Meta(ge=-0.5, le=0.5)] = 0.0
    range_offset_m: Annotated[float, msgspec.Meta(ge=-50, le=50)] = 0.0
    surface_share: Annotated[float, msgspec.Meta(ge=-2, le=2)] = 0.0
    variance_scale: Annotated[float, msgspec.Meta(ge=0.01, le=100)] = 1.0


class _CalibrationSection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    default: dict[str, float] = {}
    poles: dict[int, dict[str, float]] = {}


def read_pole_priors(section: Mapping[str, Any], pole_ids: list[int]) -> list[PolePrior]:
    """Return the prior of each pole: the section's `default`, overridden by its `poles` entry."""
    try:
        values = msgspec.convert(section, _CalibrationSection, str_keys=True)
        default = msgspec.convert(values.default, PolePrior)
        priors = {
            pole_id: msgspec.convert(values.default | fields, PolePrior)
            for pole_id, fields in values.poles.items()
        }
    except msgspec.ValidationError as error:
        raise InputError(
            f"the bundle's fusion parameter 'calibration' is invalid: {error}"
        ) from error
    return [priors.get(pole_id, default) for pole_id in pole_ids]


@internal_kernel
def measure_deviation(group: Record, errors: Errors, member: int, column: int) -> float:
    """Return an error minus its prior mean, which for a pole includes the COMMON row."""
    deviation = errors[member, column] - group.priors[member, column]
    deviation -= errors[COMMON, column] * (member != COMMON)
    return float(wrap_angle(deviation) if column == HEADING else deviation)


@kernel
def evaluate_prior(
    deviation: float, member: int, column: int, log_odds: float
) -> tuple[float, float]:
    """Return the mixture's density relative to its peak, and its expected precision.

    log_odds is added to the log-odds of a gross error.
    """
    sigma = _COMMON_SIGMAS[column] if member == COMMON else USUAL_SIGMAS[column]
    gross_peak = _GROSS_ODDS * sigma / _GROSS_SIGMAS[column]
    if log_odds:
        gross_peak = min(gross_peak * math.exp(log_odds), _MAX_GROSS_PEAK)
    density = weighted_precision = 0.0
    for peak, width in (
        (1 - gross_peak, sigma),
        (_WIDE_ODDS / _WIDE_FACTOR, _WIDE_FACTOR * sigma),
        (gross_peak, _GROSS_SIGMAS[column]),
    ):
        term = peak * math.exp(-0.5 * min((deviation / width) ** 2, 200.0))
        density += term
        weighted_precision += term / width**2
    return density, weighted_precision / density
