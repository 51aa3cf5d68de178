"""Error and calibration of a fitted codec and head at each rate, measured on labelled tokens."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import log_softmax

from polefuse.codec.bundle import RateNoise
from polefuse.codec.decoding import decode_payload
from polefuse.codec.encoding import encode_into
from polefuse.codec.measurements import Measurements
from polefuse.codec.tables import CodecTables, create_reference
from polefuse.training.labels import UNLABELLED, LabelledTokens
from polefuse.training.noise_fit import compute_heading_errors
from polefuse.training.regression import FloatArray


class RateQuality(NamedTuple):
    """Errors are root mean squares per axis. A variance ratio is squared error over reported
    variance, so 1 is calibrated. A figure without labels is NaN."""

    rate: int
    added_position_error_m: float  # against the float16 token
    retained_information: float  # position precision relative to the float16 token
    position_error_m: float
    position_variance_ratio: float
    heading_error_rad: float
    heading_variance_ratio: float
    speed_error_m_s: float
    speed_variance_ratio: float
    size_error_m: float
    size_variance_ratio: float
    class_log_loss: float  # nats, with equally frequent classes
    objectness_log_loss: float  # nats
    modality_error_fraction: float  # of used tokens
    accepted_unused_fraction: float  # of unused tokens


def transcode_tokens(tables: CodecTables, tokens: NDArray[np.float16], rate: int) -> Measurements:
    """Encode tokens at rate and decode them."""
    rows, rates = np.arange(len(tokens)), np.full(len(tokens), rate)
    payload = np.empty(len(tokens) * rate, np.uint8)
    reference = create_reference(tables)
    encode_into(reference, np.array(tokens, order="C").view(np.uint16), rows, rates, payload, 0)
    return decode_payload(reference, payload, rows * rate, rates)


def _compute_mean(values: NDArray[Any]) -> float:
    return float(values.mean(dtype=np.float64)) if values.size else np.nan


def _compute_determinants(covariances: FloatArray) -> FloatArray:
    xx, xy, yy = covariances.astype(np.float64).T
    determinants: FloatArray = xx * yy - xy * xy
    return determinants


def _measure_scalar(errors: FloatArray, variances: FloatArray) -> tuple[float, float]:
    is_valid = np.isfinite(errors) & np.isfinite(variances)
    squares = errors[is_valid] ** 2
    return _compute_mean(squares) ** 0.5, _compute_mean(squares / variances[is_valid])


def mark_located_objects(labels: LabelledTokens) -> NDArray[np.bool_]:
    """Return the rows that have a true position."""
    return np.asarray(np.isfinite(labels.position_xy_m[:, 0]) & (labels.is_object != 0))


def _mark_located_tokens(coded: Measurements, exact: Measurements) -> NDArray[np.bool_]:
    return np.asarray(
        np.isfinite(coded.position_covariance_m2 + exact.position_covariance_m2)[:, 0]
    )


def _measure_quantization(
    coded: Measurements, exact: Measurements, rows: NDArray[np.bool_]
) -> tuple[float, float]:
    """Return the added position error per axis, and the retained information."""
    determinants = _compute_determinants(coded.position_covariance_m2[rows])
    retained = np.sqrt(_compute_determinants(exact.position_covariance_m2[rows]) / determinants)
    added_errors = (coded.position_xy_m - exact.position_xy_m)[rows]
    return _compute_mean(added_errors**2) ** 0.5, _compute_mean(retained)


def measure_rate_noise(tables: CodecTables, tokens: NDArray[np.float16]) -> RateNoise:
    """Return what each rate, ending with float16, costs those of tokens that have a position."""
    rates = [*tables.quantizer.rates.tolist(), 2 * tokens.shape[1]]
    decoded = [transcode_tokens(tables, tokens, rate) for rate in rates]
    exact = decoded[-1]
    costs = [
        _measure_quantization(coded, exact, _mark_located_tokens(coded, exact)) for coded in decoded
    ]
    errors_m, retained = np.transpose(costs)
    return RateNoise(errors_m**2, retained)


def _measure_position(
    coded: Measurements, exact: Measurements, labels: LabelledTokens
) -> tuple[float, float, float, float]:
    rows = _mark_located_tokens(coded, exact) & mark_located_objects(labels)
    determinants = _compute_determinants(coded.position_covariance_m2[rows])
    x, y = (coded.position_xy_m - labels.position_xy_m)[rows].T
    xx, xy, yy = coded.position_covariance_m2[rows].T
    return (
        *_measure_quantization(coded, exact, rows),
        _compute_mean((x * x + y * y) / 2) ** 0.5,
        _compute_mean((yy * x * x - 2 * xy * x * y + xx * y * y) / determinants) / 2,
    )


def _measure_class_log_loss(coded: Measurements, labels: LabelledTokens) -> float:
    rows = (labels.class_index != UNLABELLED) & np.isfinite(coded.position_covariance_m2[:, 0])
    losses, classes = (
        -log_softmax(coded.class_log_likelihood, axis=1)[rows],
        labels.class_index[rows],
    )
    means = [_compute_mean(losses[classes == index, index]) for index in np.unique(classes)]
    return _compute_mean(np.array(means))


def compare_measurements(
    rate: int,
    coded: Measurements,
    exact: Measurements,
    object_log_odds: float,
    labels: LabelledTokens,
) -> RateQuality:
    """Compare the measurements at one rate with labels and with those of the float16 tokens."""
    is_used = labels.modalities.any(axis=1)
    has_wrong_modalities = (coded.modalities != labels.modalities).any(axis=1)
    log_odds = coded.objectness_log_ratio + object_log_odds
    objectness_losses = np.logaddexp(0, np.where(labels.is_object == 1, -log_odds, log_odds))
    heading_errors = compute_heading_errors(coded.heading_rad, labels.heading_rad)
    # A heading that got no bits has a uniform error, of which no part is a reversal.
    heading_errors[coded.heading_variance_rad2 > np.pi**2 / 4] = np.nan
    speed_errors = coded.radial_speed_m_s - labels.radial_speed_m_s
    log_size_errors = np.log(coded.size_m / labels.size_m)
    return RateQuality(
        rate,
        *_measure_position(coded, exact, labels),
        *_measure_scalar(heading_errors, coded.heading_variance_rad2),
        *_measure_scalar(speed_errors, coded.radial_speed_variance_m2_s2),
        _measure_scalar(coded.size_m - labels.size_m, coded.size_variance_m2)[0],
        _measure_scalar(log_size_errors, coded.size_variance_m2 / coded.size_m**2)[1],
        _measure_class_log_loss(coded, labels),
        _compute_mean(objectness_losses[is_used & (labels.is_object != UNLABELLED)]),
        _compute_mean(has_wrong_modalities[is_used]),
        _compute_mean(has_wrong_modalities[~is_used]),
    )


def measure_rate_quality(
    tables: CodecTables, object_log_odds: float, labels: LabelledTokens
) -> list[RateQuality]:
    """Return the quality of each rate in ascending order, ending with float16."""
    rates = [*tables.quantizer.rates.tolist(), 2 * labels.tokens.shape[1]]
    decoded = [transcode_tokens(tables, labels.tokens, rate) for rate in rates]
    return [
        compare_measurements(rate, coded, decoded[-1], object_log_odds, labels)
        for rate, coded in zip(rates, decoded, strict=True)
    ]
