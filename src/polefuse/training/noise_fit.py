"""Fitting of the head's sensor noise model to the errors of its fields."""

from typing import Final

import numpy as np
from scipy.optimize import nnls

from polefuse.codec.head import (
    BEARING_FIELD,
    BEARING_NOISE,
    FIRST_CLASS_FIELD,
    GROUP_COUNT,
    HEADING_FIELD,
    HEADING_NOISE,
    LATERAL_NOISE,
    LENGTH_FIELD,
    LENGTH_NOISE,
    LONGITUDINAL_NOISE,
    RANGE_FIELD,
    SPEED_FIELD,
    SPEED_NOISE,
    TokenFields,
    TokenHead,
)
from polefuse.constants import CLASS_COUNT
from polefuse.training.labels import LabelledTokens
from polefuse.training.regression import FloatArray

# Keeps every covariance invertible, in m^2, rad^2 or m^2/s^2.
_MIN_VARIANCE: Final = 1e-4
_REWEIGHTING_STEPS: Final = 4
# Each class's variance is shrunk towards its group's, with the weight of this many tokens.
_PRIOR_TOKEN_COUNT: Final = 5
_REVERSAL_THRESHOLD_RAD: Final = 0.75 * np.pi


def wrap_angles(angles_rad: FloatArray) -> FloatArray:
    """Return the equivalent angles in [-pi, pi)."""
    return (angles_rad + np.pi) % (2 * np.pi) - np.pi


def compute_heading_errors(measured_rad: FloatArray, true_rad: FloatArray) -> FloatArray:
    """Return the errors after turning back the headings that have front and back exchanged."""
    errors = wrap_angles(measured_rad - true_rad)
    return np.where(np.abs(errors) > _REVERSAL_THRESHOLD_RAD, wrap_angles(errors + np.pi), errors)


def _fit_variance_terms(terms: FloatArray, squared_errors: FloatArray) -> FloatArray:
    """Return c >= 0 that maximizes the Gaussian likelihood of errors with variance terms @ c."""
    variances = np.ones(len(terms))
    for _ in range(_REWEIGHTING_STEPS):
        weighted = np.column_stack([terms, squared_errors]) / variances[:, None]
        triangle = np.asarray(np.linalg.qr(weighted, mode="r"))
        coefficients: FloatArray = nnls(triangle[:, :-1], triangle[:, -1], maxiter=1000)[0]
        variances = terms @ coefficients + 0.01 * squared_errors.mean() + _MIN_VARIANCE
    return coefficients


def _fit_class_variances(posterior: FloatArray, errors: FloatArray) -> FloatArray:
    is_valid = np.isfinite(errors)
    squared_errors = errors[is_valid] ** 2
    prior_terms = np.tile(np.eye(CLASS_COUNT), (_PRIOR_TOKEN_COUNT, 1))
    terms = np.vstack([posterior[is_valid], prior_terms])
    squared_errors = np.append(squared_errors, np.full(len(prior_terms), squared_errors.mean()))
    return _fit_variance_terms(terms, squared_errors) + _MIN_VARIANCE


def _fit_position_noise(
    head: TokenHead, group: int, values: FloatArray, posterior: FloatArray, truth_xy_m: FloatArray
) -> None:
    """Fit range polynomials along and across the line of sight, and each class's centre error."""
    is_valid = np.isfinite(truth_xy_m).all(axis=1)
    values, posterior, truth_xy_m = values[is_valid], posterior[is_valid], truth_xy_m[is_valid]
    ranges, bearings = values[:, RANGE_FIELD], values[:, BEARING_FIELD]
    errors = ranges - (truth_xy_m @ np.array([1, 1j])) * np.exp(-1j * bearings)

    # The fraction of the longitudinal centre error that lies along the line of sight.
    alignment = np.cos(values[:, HEADING_FIELD] - bearings)[:, None] ** 2
    if not head.is_measured[group, HEADING_FIELD]:
        alignment[:] = 0.5
    aligned, crossed = posterior * alignment, posterior * (1 - alignment)
    powers = np.vander(ranges, 3, increasing=True)
    terms = np.block(
        [[powers, 0 * powers, aligned, crossed], [0 * powers, powers, crossed, aligned]]
    )
    coefficients = _fit_variance_terms(terms, np.concatenate([errors.real, errors.imag]) ** 2)

    polynomials, centre_variances = np.split(coefficients, [head.range_noise[group].size])
    head.range_noise[group] = polynomials.reshape(2, 3) + np.array([_MIN_VARIANCE, 0, 0])
    longitudinal, lateral = centre_variances.reshape(2, CLASS_COUNT)
    if not head.is_measured[group, HEADING_FIELD]:
        longitudinal = lateral = (longitudinal + lateral) / 2
    head.class_noise[group, :, LONGITUDINAL_NOISE] = longitudinal
    head.class_noise[group, :, LATERAL_NOISE] = lateral


def fit_sensor_noise(head: TokenHead, fields: TokenFields, labels: LabelledTokens) -> None:
    """Fill head.range_noise and head.class_noise from the errors of fields against labels."""
    for group in range(GROUP_COUNT):
        rows = np.flatnonzero((fields.groups == group) & (labels.is_object != 0))
        is_measured, values = head.is_measured[group], fields.values[rows].astype(np.float64)
        posterior = head.class_prior[group] * np.exp(values[:, FIRST_CLASS_FIELD:])
        posterior /= posterior.sum(axis=1, keepdims=True)
        if is_measured[RANGE_FIELD]:
            _fit_position_noise(head, group, values, posterior, labels.position_xy_m[rows])
        elif is_measured[BEARING_FIELD]:
            errors = wrap_angles(values[:, BEARING_FIELD] - labels.bearing_rad[rows])
            head.class_noise[group, :, BEARING_NOISE] = _fit_class_variances(posterior, errors)
        if is_measured[HEADING_FIELD]:
            errors = compute_heading_errors(values[:, HEADING_FIELD], labels.heading_rad[rows])
            head.class_noise[group, :, HEADING_NOISE] = _fit_class_variances(posterior, errors)
        if is_measured[SPEED_FIELD]:
            errors = values[:, SPEED_FIELD] - labels.radial_speed_m_s[rows]
            head.class_noise[group, :, SPEED_NOISE] = _fit_class_variances(posterior, errors)
        for axis in range(2 * is_measured[LENGTH_FIELD]):
            errors = values[:, LENGTH_FIELD + axis] - np.log(labels.size_m[rows, axis])
            variances = _fit_class_variances(posterior, errors)
            head.class_noise[group, :, LENGTH_NOISE + axis] = variances
