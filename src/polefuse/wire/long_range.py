"""The code of the tokens of a grant with is_long_range.

A bundle's quantizer is fitted to poles at their intersection. Its last cell of the range starts at
about 100 m, is about 50 m wide, and clips longer ranges. The long-range code has uniform cells.
"""

import dataclasses
import functools
from typing import Final

import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.head import RANGE_FIELD
from polefuse.codec.quantizer import CELL_COUNT

MAX_LONG_RANGE_M: Final = 250
_CACHED_BUNDLE_COUNT: Final = 8


def has_long_range_code(bundle: ModelBundle) -> bool:
    """Return whether bundle quantizes the range itself, and not principal components."""
    return not len(bundle.tables.transform.bias)


@functools.lru_cache(_CACHED_BUNDLE_COUNT)
def derive_long_range_bundle(bundle: ModelBundle) -> ModelBundle:
    """Return bundle with the long-range code, for encoding and decoding only."""
    if not has_long_range_code(bundle):
        return bundle
    tables, fitted = bundle.tables, bundle.tables.quantizer
    quantizer = fitted._replace(
        cell_edges=fitted.cell_edges.copy(),
        node_values=fitted.node_values.copy(),
        node_variances=fitted.node_variances.copy(),
    )
    nodes = np.arange(1, 2 * CELL_COUNT)
    code_counts = 2 ** np.floor(np.log2(nodes))
    steps_m = MAX_LONG_RANGE_M / code_counts
    has_range = tables.head.is_measured[tables.group_by_mode, RANGE_FIELD]
    quantizer.cell_edges[has_range, RANGE_FIELD] = np.linspace(0, MAX_LONG_RANGE_M, CELL_COUNT + 1)
    quantizer.node_values[has_range, RANGE_FIELD, 1:] = (nodes - code_counts + 0.5) * steps_m
    quantizer.node_variances[has_range, RANGE_FIELD, 1:] = steps_m**2 / 12
    derived = dataclasses.replace(bundle, tables=tables._replace(quantizer=quantizer))
    _ = derived.reference  # cached here, so that no frame waits for it
    return derived
