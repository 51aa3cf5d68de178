"""Conversion of the tables of bundle format 1, which has no sizes, to the current layout."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.head import LENGTH_FIELD, LENGTH_NOISE, OBJECTNESS_FIELD, TokenHead
from polefuse.codec.quantizer import CELL_COUNT, Quantizer
from polefuse.codec.readout import LENGTH_SCORE, MODALITY_COUNT, AffineLayer, Readout
from polefuse.codec.tables import CodecTables

# The tensors that format 1 lacks, in its layout.
FORMAT_1_DEFAULTS = {"tables.head.modality_masks": np.arange(1 << MODALITY_COUNT)}
# Format 1 indices before which an entry is inserted.
_NEW_SCORES = [LENGTH_SCORE, LENGTH_SCORE, LENGTH_SCORE + MODALITY_COUNT]
_NEW_FIELDS = [LENGTH_FIELD] * (OBJECTNESS_FIELD - LENGTH_FIELD)
_NEW_NOISE_COLUMNS = [LENGTH_NOISE, LENGTH_NOISE]


def _insert_zeros(array: NDArray[Any], indices: list[int], axis: int) -> NDArray[Any]:
    return np.ascontiguousarray(np.insert(array, indices, 0, axis))


def _append_size_groups(array: NDArray[Any]) -> NDArray[Any]:
    return np.concatenate([array, np.zeros_like(array)])


def _migrate_readout(readout: Readout) -> Readout:
    """Add scores that are always 0, so that no token has the size flag."""
    if not len(readout.linear.bias):
        return readout
    linear, output = (
        AffineLayer(*(_insert_zeros(array, _NEW_SCORES, 0) for array in layer))
        for layer in (readout.linear, readout.output)
    )
    tolerance = np.append(readout.modality_tolerance, np.float32(0))
    return readout._replace(linear=linear, output=output, modality_tolerance=tolerance)


def _migrate_head(head: TokenHead) -> TokenHead:
    head = head._replace(
        is_measured=_insert_zeros(head.is_measured, _NEW_FIELDS, 1),
        calibration=_insert_zeros(_insert_zeros(head.calibration, _NEW_SCORES, 1), _NEW_SCORES, 2),
        class_noise=_insert_zeros(head.class_noise, _NEW_NOISE_COLUMNS, 2),
    )
    return TokenHead(_migrate_readout(head.readout), *map(_append_size_groups, head[1:]))


def _migrate_field_quantizer(quantizer: Quantizer) -> Quantizer:
    edges = _insert_zeros(quantizer.cell_edges, _NEW_FIELDS, 1)
    edges[:, LENGTH_FIELD : LENGTH_FIELD + len(_NEW_FIELDS)] = np.arange(CELL_COUNT + 1)
    return quantizer._replace(
        bit_counts=_insert_zeros(quantizer.bit_counts, _NEW_FIELDS, 2),
        cell_edges=edges,
        node_values=_insert_zeros(quantizer.node_values, _NEW_FIELDS, 1),
        node_variances=_insert_zeros(quantizer.node_variances, _NEW_FIELDS, 1),
    )


def migrate_format_1(tables: CodecTables) -> CodecTables:
    """Return tables that write the same codes and read the same measurements, without sizes."""
    is_dense = bool(len(tables.transform.bias))
    return tables._replace(
        head=_migrate_head(tables.head),
        quantizer=tables.quantizer if is_dense else _migrate_field_quantizer(tables.quantizer),
        mode_by_group_and_class=_append_size_groups(tables.mode_by_group_and_class),
        component_readout=_migrate_readout(tables.component_readout),
        field_variances=_insert_zeros(tables.field_variances, _NEW_FIELDS, 1),
    )
