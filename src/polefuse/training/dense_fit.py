"""The dense objective: quantize principal components to minimize the error of all token values."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.dequantizer import build_dequantizer, decode_components
from polefuse.codec.head import (
    BEARING_FIELD,
    HEADING_FIELD,
    RANGE_FIELD,
    UNUSED_GROUP,
    TokenFields,
    TokenHead,
    read_fields,
)
from polefuse.codec.quantizer import pack_codes, quantize_components
from polefuse.codec.readout import AffineLayer, apply_layer, apply_splines
from polefuse.codec.tables import CodecTables
from polefuse.constants import CLASS_COUNT
from polefuse.training.noise_fit import wrap_angles
from polefuse.training.quantizer_fit import (
    ComponentQuantizer,
    build_quantizer,
    design_compander_edges,
    fit_component,
)
from polefuse.training.readout_fit import build_empty_readout, build_layer, fit_modality_tolerance
from polefuse.training.regression import FloatArray
from polefuse.training.targets import ScoreTargets

DENSE_BITS_PER_VALUE: Final = (4, 5, 6, 7, 8, 9)

_MAX_TOKEN_COUNT: Final = 100_000
_COMPONENT_HEADROOM: Final = 1.5


def _fit_principal_components(tokens: NDArray[np.float32]) -> AffineLayer:
    basis = np.linalg.eigh(np.cov(tokens, rowvar=False)).eigenvectors[:, ::-1]
    return build_layer(basis, -tokens.mean(axis=0, dtype=np.float64) @ basis)


def _compose_with_inverse(layer: AffineLayer, transform: AffineLayer) -> AffineLayer:
    """Return the layer that takes components, so the decoder skips the inverse transform."""
    if not len(layer.bias):
        return layer
    weights = transform.weights.astype(np.float64) @ layer.weights.T
    return build_layer(weights, layer.bias - transform.bias @ weights)


def _fit_principal_component(samples: FloatArray) -> ComponentQuantizer:
    limit, weights = _COMPONENT_HEADROOM * float(np.abs(samples).max()), np.ones(len(samples))
    edges = design_compander_edges(samples, weights, (-limit, limit))
    return fit_component(edges, samples, weights)


def _measure_field_variances(head: TokenHead, exact: TokenFields, coded: TokenFields) -> FloatArray:
    """Return each field's added variance; the bearing's is that of tokens without a position."""
    errors = (coded.values - exact.values).astype(np.float64)
    angle_fields = [BEARING_FIELD, HEADING_FIELD]
    errors[:, angle_fields] = wrap_angles(errors[:, angle_fields])
    is_valid = head.is_measured[exact.groups] & (coded.groups == exact.groups)[:, None]
    is_valid[:, BEARING_FIELD] &= ~is_valid[:, RANGE_FIELD]
    variances: FloatArray = (is_valid * errors**2).sum(axis=0) / np.maximum(is_valid.sum(axis=0), 1)
    return variances


def fit_dense_codec(
    head: TokenHead, tokens: NDArray[np.float32], targets: ScoreTargets
) -> CodecTables:
    """Fit the transform and the quantizers, then measure what they add to each field."""
    rows = np.flatnonzero(targets.groups != UNUSED_GROUP)
    rows = rows[:: -(-len(rows) // _MAX_TOKEN_COUNT)]
    tokens = tokens[rows]
    targets = ScoreTargets(targets.groups[rows], targets.values[rows], targets.weights[rows])

    # Near saturation, a small error in an activation's output is a large one in its input.
    linearized = apply_splines(head.readout.splines, tokens)
    transform = _fit_principal_components(linearized)
    components = apply_layer(transform, linearized)
    mode = [_fit_principal_component(samples.astype(np.float64)) for samples in components.T]
    rates = [-(-bits * tokens.shape[1] // 8) for bits in DENSE_BITS_PER_VALUE]
    quantizer = build_quantizer([mode], np.ones(1), rates)

    modes = np.zeros(len(tokens), np.int64)
    codes = quantize_components(quantizer, modes, components)
    dequantizer = build_dequantizer(quantizer)

    def dequantize_at(rate_index: int) -> NDArray[np.float32]:
        rate_indices, rate = np.full_like(modes, rate_index), rates[rate_index]
        payload, offsets = np.empty(len(modes) * rate, np.uint8), np.arange(len(modes)) * rate
        pack_codes(quantizer, modes, rate_indices, codes, payload, offsets)
        return decode_components(dequantizer, rate_indices, payload, offsets)[1]

    readout = build_empty_readout()._replace(
        linear=_compose_with_inverse(head.readout.linear, transform),
        hidden=_compose_with_inverse(head.readout.hidden, transform),
        output=head.readout.output,
    )
    readout = fit_modality_tolerance(readout, dequantize_at(0), targets)
    exact = read_fields(head, head.readout, tokens)
    field_variances = [
        _measure_field_variances(head, exact, read_fields(head, readout, dequantize_at(index)))
        for index in range(len(rates))
    ]
    return CodecTables(
        head=head,
        quantizer=quantizer,
        mode_by_group_and_class=np.zeros((0, CLASS_COUNT), np.int64),
        group_by_mode=np.zeros(0, np.int64),
        transform=transform,
        component_readout=readout,
        field_variances=np.array(field_variances, np.float32),
    )
