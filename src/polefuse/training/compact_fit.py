"""The compact objective: quantize the head's fields, each to the error that fusion tolerates."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from polefuse.codec.encoding import select_modes
from polefuse.codec.head import (
    BEARING_FIELD,
    FIELD_COUNT,
    FIRST_CLASS_FIELD,
    GROUP_COUNT,
    HEADING_FIELD,
    LENGTH_FIELD,
    OBJECTNESS_FIELD,
    RADIAL_NOISE_FIELD,
    RANGE_FIELD,
    SPEED_FIELD,
    TANGENTIAL_NOISE_FIELD,
    UNUSED_GROUP,
    WIDTH_FIELD,
    TokenFields,
    TokenHead,
    build_measurements,
)
from polefuse.codec.measurements import Measurements
from polefuse.codec.quantizer import CELL_COUNT
from polefuse.codec.tables import CodecTables
from polefuse.constants import CLASS_COUNT
from polefuse.training.quantizer_fit import (
    CONSTANT_ZERO_QUANTIZER,
    ComponentQuantizer,
    build_quantizer,
    design_compander_edges,
    design_lloyd_edges,
    fit_component,
    sum_samples_by_node,
)
from polefuse.training.readout_fit import build_empty_layer, build_empty_readout
from polefuse.training.regression import FloatArray

COMPACT_RATES: Final = (2, 3, 4, 5, 6, 8)

_MAX_SPEED_M_S: Final = 60.0
_RANGE_HEADROOM: Final = 1.5
# Each mode is also fitted on this many tokens of its whole group, which covers rare classes.
_POOLED_TOKEN_COUNT: Final = 200
# Errors of successive frames are correlated, so fusion scales log-likelihoods down.
_EVIDENCE_SCALE: Final = 0.5
# Within a class: the usual spread of log-size, and the range of its quantizer around the median.
_LOG_SIZE_SIGMA: Final = 0.35
_LOG_SIZE_HALF_WIDTH: Final = 1.15


class FieldImportance(NamedTuple):
    """The cost of an error in each field, relative to a position error of one standard deviation.

    Fused accuracy is flat around the defaults; see journal/codec.md.
    """

    # Added to the sensor's variance: below this error, more precision no longer changes a result.
    position_floor_m: float = 0.1
    speed_floor_m_s: float = 0.1
    heading: float = 0.5
    speed: float = 1.0
    objectness: float = 0.5
    classes: float = 0.1
    size_per_m2: float = 0.3
    log_variance: float = 0.1


def compute_error_weights(
    measurements: Measurements,
    values: FloatArray,
    object_log_odds: float,
    importance: FieldImportance,
) -> FloatArray:
    """Return [token, field], the cost of a unit squared error in each field."""
    xx, xy, yy = np.nan_to_num(measurements.position_covariance_m2, posinf=1).T
    cosine, sine = np.cos(values[:, BEARING_FIELD]), np.sin(values[:, BEARING_FIELD])
    radial = xx * cosine**2 + 2 * xy * cosine * sine + yy * sine**2
    tangential = xx + yy - radial
    floor = importance.position_floor_m**2

    weights = np.empty(values.shape)
    weights[:, RANGE_FIELD] = 1 / (radial + floor)
    weights[:, BEARING_FIELD] = (
        values[:, RANGE_FIELD] ** 2 / (tangential + floor) + 1 / measurements.bearing_variance_rad2
    )
    weights[:, HEADING_FIELD] = importance.heading / measurements.heading_variance_rad2
    speed_variances = measurements.radial_speed_variance_m2_s2 + importance.speed_floor_m_s**2
    weights[:, SPEED_FIELD] = importance.speed / speed_variances
    weights[:, [LENGTH_FIELD, WIDTH_FIELD]] = importance.size_per_m2 * measurements.size_m**2
    weights[:, [RADIAL_NOISE_FIELD, TANGENTIAL_NOISE_FIELD]] = importance.log_variance
    # A log-likelihood ratio matters near 0, where it can change a decision.
    log_odds = measurements.objectness_log_ratio + object_log_odds
    log_ratios = np.column_stack([log_odds, values[:, FIRST_CLASS_FIELD:]])
    weights[:, OBJECTNESS_FIELD:] = np.cosh(_EVIDENCE_SCALE * log_ratios / 2) ** -2
    weights[:, OBJECTNESS_FIELD] *= importance.objectness
    weights[:, FIRST_CLASS_FIELD:] *= importance.classes

    # Only objectness matters for a false candidate.
    weights[:, np.arange(FIELD_COUNT) != OBJECTNESS_FIELD] *= expit(log_odds)[:, None]
    return weights


def _fit_uniform_field(centre: float, half_width: float, weight: float) -> ComponentQuantizer:
    edges = centre + np.linspace(-half_width, half_width, CELL_COUNT + 1)
    samples = np.linspace(edges[0], edges[-1], 64 * CELL_COUNT)
    return fit_component(edges, samples, np.full(len(samples), weight))


def _fit_geometry_field(field: int, samples: FloatArray, weights: FloatArray) -> ComponentQuantizer:
    if field == HEADING_FIELD:
        # Lane directions differ between sites, so no heading is assumed to be more frequent.
        return _fit_uniform_field(0, np.pi, float(weights.mean()))
    if field in (RADIAL_NOISE_FIELD, TANGENTIAL_NOISE_FIELD):
        return fit_component(design_lloyd_edges(samples, weights), samples, weights)
    if field in (LENGTH_FIELD, WIDTH_FIELD):
        # Uniform cells let an unusually long vehicle keep its length. The first bits are worth
        # only the usual spread of sizes.
        centre, weight = float(np.median(samples)), float(np.median(weights))
        quantizer = _fit_uniform_field(centre, _LOG_SIZE_HALF_WIDTH, weight)
        return quantizer._replace(
            distortions=quantizer.distortions.clip(max=weight * _LOG_SIZE_SIGMA**2)
        )
    limits = {
        RANGE_FIELD: (0.0, _RANGE_HEADROOM * float(samples.max())),
        BEARING_FIELD: (-np.pi, np.pi),
        SPEED_FIELD: (-_MAX_SPEED_M_S, _MAX_SPEED_M_S),
    }
    return fit_component(design_compander_edges(samples, weights, limits[field]), samples, weights)


def _fit_log_ratio_field(
    samples: FloatArray, weights: FloatArray, reference_probabilities: FloatArray
) -> ComponentQuantizer:
    """Quantize log p(token | A) / p(token | B), given each token's posterior of B.

    A cell decodes to log p(cell | A) / p(cell | B). The mean of its samples would be overconfident.
    """
    edges = design_lloyd_edges(samples, weights)
    quantizer = fit_component(edges, samples, weights)
    denominators = sum_samples_by_node(edges, samples, reference_probabilities)
    numerators = sum_samples_by_node(edges, samples, reference_probabilities * np.exp(samples))
    is_occupied = denominators > 0
    quantizer.node_values[is_occupied] = np.log(numerators[is_occupied] / denominators[is_occupied])
    return quantizer


def _fit_mode(
    head: TokenHead,
    group: int,
    class_index: int,
    values: FloatArray,
    weights: FloatArray,
    false_probabilities: FloatArray,
) -> list[ComponentQuantizer]:
    posterior = head.class_prior[group] * np.exp(values[:, FIRST_CLASS_FIELD:])
    class_probabilities = (1 - false_probabilities) * posterior[:, class_index] / posterior.sum(1)
    quantizers = []
    for field in range(FIELD_COUNT):
        samples, field_weights = values[:, field], weights[:, field]
        if not head.is_measured[group, field] or field == FIRST_CLASS_FIELD + class_index:
            quantizers.append(CONSTANT_ZERO_QUANTIZER)
        elif field < OBJECTNESS_FIELD:
            quantizers.append(_fit_geometry_field(field, samples, field_weights))
        else:
            references = false_probabilities if field == OBJECTNESS_FIELD else class_probabilities
            quantizers.append(_fit_log_ratio_field(samples, field_weights, references))
    return quantizers


def _number_modes(head: TokenHead) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return mode_by_group_and_class and group_by_mode. Mode 0 is an unused token."""
    groups = np.flatnonzero(head.is_measured.any(axis=1))
    modes = np.zeros((GROUP_COUNT, CLASS_COUNT), np.int64)
    modes[groups] = 1 + np.arange(len(groups) * CLASS_COUNT).reshape(-1, CLASS_COUNT)
    return modes, np.append(UNUSED_GROUP, np.repeat(groups, CLASS_COUNT))


def fit_compact_codec(
    head: TokenHead,
    fields: TokenFields,
    object_log_odds: float,
    importance: FieldImportance,
    rates: tuple[int, ...] = COMPACT_RATES,
) -> CodecTables:
    """Fit one set of field quantizers for each group and most likely class."""
    measurements, values = build_measurements(head, fields), fields.values.astype(np.float64)
    weights = compute_error_weights(measurements, values, object_log_odds, importance)
    false_probabilities = expit(-measurements.objectness_log_ratio - object_log_odds)
    mode_by_group_and_class, group_by_mode = _number_modes(head)
    token_modes = select_modes(mode_by_group_and_class, fields)
    modes = [[CONSTANT_ZERO_QUANTIZER] * FIELD_COUNT]
    for group, class_index in np.argwhere(mode_by_group_and_class):
        group_rows = np.flatnonzero(fields.groups == group)
        pooled_rows = group_rows[:: max(1, len(group_rows) // _POOLED_TOKEN_COUNT)]
        rows = np.append(np.flatnonzero(token_modes == len(modes)), pooled_rows)
        samples = values[rows], weights[rows], false_probabilities[rows]
        modes.append(_fit_mode(head, group, class_index, *samples))
    mode_counts = np.bincount(token_modes, minlength=len(modes)).astype(np.float64)
    return CodecTables(
        head=head,
        quantizer=build_quantizer(modes, mode_counts, rates),
        mode_by_group_and_class=mode_by_group_and_class,
        group_by_mode=group_by_mode,
        transform=build_empty_layer(),
        component_readout=build_empty_readout(),
        field_variances=np.zeros((0, FIELD_COUNT), np.float32),
    )
