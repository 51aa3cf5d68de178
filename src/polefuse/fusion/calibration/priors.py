"""What is known about a pole's errors before any token: declared means, and their spread."""

import math
from collections.abc import Mapping
from typing import Annotated, Any, Final, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.errors import InputError
from polefuse.fusion.calibration.state import COMMON, ERROR_COUNT, HEADING, LATENCY, X, Y
from polefuse.fusion.geometry import wrap_angle
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

Errors: TypeAlias = NDArray[np.float64]  # of state.ERRORS_SHAPE

# Standard deviations by error column. A deviation from the prior is usual, four times as wide, or
# gross. The mixture attributes a disagreement to one pole instead of dividing it among all.
USUAL_SIGMAS: Final = np.array([0.2, 0.2, math.radians(0.4), 0.012, 0.004, 0.05, 0.02])
_COMMON_SIGMAS: Final = np.array([1e-3, 1e-3, math.radians(0.1), 1e-4, 0.003, 0.08, 0.06])
_GROSS_SIGMAS: Final = np.array([4.0, 4.0, 1.0, 0.5, 0.08, 1.0, 0.5])
# A pole that needs a larger correction is excluded. The first two limit each axis.
MAX_DISPLACEMENT_M: Final = 80.0
MAX_DEVIATIONS: Final = np.array([*[MAX_DISPLACEMENT_M] * 2, math.inf, 10.0, 0.15, 3.0, 1.2])
# A pole that lags more than this is excluded, because its objects may have braked or turned since.
MAX_LATENCY_S: Final = 0.5
# A latency this far below the prior means that all other poles lag, which takes more evidence.
MIN_LATENCY_DEVIATION_S: Final = -0.08
NEGATIVE_LATENCY_COST: Final = 24.0
_UNIFORM_DISPLACEMENT_M: Final = 14.0  # a larger displacement costs the same
_WIDE_FACTOR: Final = 4.0
_CORRECTED_FACTOR: Final = 7.0  # times USUAL_SIGMAS: 1.4 m, 2.8 degrees and 84 ms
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


@internal_kernel
def find_corrected_members(group: Record, errors: Errors) -> int:
    """Return the mask of the members whose pose or latency in errors is far from its prior."""
    mask = 0
    for member in range(group.member_count):
        for column in (X, Y, HEADING, LATENCY):
            deviation = errors[member, column] - group.priors[member, column]
            mask |= (abs(deviation) > _CORRECTED_FACTOR * USUAL_SIGMAS[column]) << member
    return mask


@internal_kernel
def lacks_common_turn(group: Record, errors: Errors, member: int) -> bool:
    """Return whether member's HEADING is near its prior, and far from that of the COMMON row."""
    own_rad = abs(wrap_angle(errors[member, HEADING] - group.priors[member, HEADING]))
    deviation_rad = abs(measure_deviation(group, errors, member, HEADING))
    return bool(own_rad < _CORRECTED_FACTOR * USUAL_SIGMAS[HEADING] < deviation_rad)


@internal_kernel
def get_movement_log_odds(group: Record, member: int, column: int) -> float:
    """Return how much more probable a gross error is because the views were seen to move."""
    if member == COMMON:
        return float(group.movement_log_odds.sum() / group.member_count * (column == HEADING))
    return float(group.movement_log_odds[member] * (column <= HEADING))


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
    components = (1 - gross_peak, sigma), (_WIDE_ODDS / _WIDE_FACTOR, _WIDE_FACTOR * sigma)
    for peak, width in (*components, (gross_peak, _GROSS_SIGMAS[column])):
        term = peak * math.exp(-0.5 * min((deviation / width) ** 2, 200.0))
        density += term
        weighted_precision += term / width**2
    return density, weighted_precision / density


@kernel
def compute_prior_cost(group: Record, errors: Errors, member_mask: int) -> float:
    """Return the negative log-density of the COMMON row and of the members in member_mask."""
    cost = 0.0
    for member in range(COMMON + 1):
        if member == COMMON or member_mask >> member & 1:
            for column in range(ERROR_COUNT):
                deviation = measure_deviation(group, errors, member, column)
                if column == LATENCY and deviation < MIN_LATENCY_DEVIATION_S:
                    cost += NEGATIVE_LATENCY_COST
                # A displacement is one fault, whatever its direction.
                if column == X:
                    deviation = math.hypot(deviation, measure_deviation(group, errors, member, Y))
                    deviation = min(deviation, _UNIFORM_DISPLACEMENT_M)
                if column != Y:
                    log_odds = get_movement_log_odds(group, member, column)
                    cost -= math.log(evaluate_prior(deviation, member, column, log_odds)[0])
    return cost
