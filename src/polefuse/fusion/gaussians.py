"""Linear algebra on Gaussian state estimates, one per lane.

A Gaussian is a block of GAUSSIAN_WIDTH columns: the mean x, then one triangle of the covariance P.
"""

from typing import Final

import numpy as np

from polefuse.fusion.geometry import rotate_covariance, rotate_vector
from polefuse.fusion.slots import ENTRY, ENTRY_COUNT, HEADING, INFORMATION_ENTRY, STATE_SIZE
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, allocate_rows, slice_columns
from polefuse.simd.triangles import add_outer_product
from polefuse.simd.vectors import Mask, Value, Vector, select_lanes

# P[i, j] is gaussian[COVARIANCE[i, j]].
COVARIANCE: Final = STATE_SIZE + ENTRY
# The end of each state index's block in an information matrix.
_GROUP_ENDS: Final = np.where(np.arange(STATE_SIZE) < HEADING, HEADING, STATE_SIZE)
# An update removes at most this share of a variance, which exceeds the rounding error of float32
# and so keeps the covariance positive definite.
_MAX_VARIANCE_REDUCTION: Final = 0.99998
# A pivot below this share of its diagonal entry is rounding error.
_MIN_PIVOT_SHARE: Final = 1e-4


@internal_kernel
def add_component(gaussian: Block, target: int, source: int, factor: Vector) -> None:
    """Apply x[target] += factor * x[source]."""
    gaussian[target] += factor * gaussian[source]
    cross = COVARIANCE[target, source]
    variance = gaussian[COVARIANCE[target, target]] + factor * gaussian[cross]
    for index in range(STATE_SIZE):
        gaussian[COVARIANCE[target, index]] += factor * gaussian[COVARIANCE[source, index]]
    gaussian[COVARIANCE[target, target]] = abs(variance + factor * gaussian[cross])


@internal_kernel
def scale_component(gaussian: Block, target: int, factor: Vector) -> None:
    """Apply x[target] *= factor."""
    gaussian[target] *= factor
    gaussian[COVARIANCE[target, target]] *= factor
    for index in range(STATE_SIZE):
        gaussian[COVARIANCE[target, index]] *= factor


@internal_kernel
def rotate_components(gaussian: Block, first: int, cosine: Vector, sine: Vector) -> None:
    """Rotate the vector (x[first], x[first + 1]) anticlockwise."""
    second = first + 1
    xx, xy, yy = COVARIANCE[first, first], COVARIANCE[first, second], COVARIANCE[second, second]
    rotated = rotate_covariance(gaussian[xx], gaussian[xy], gaussian[yy], cosine, sine)
    for index in range(STATE_SIZE):
        x, y = COVARIANCE[first, index], COVARIANCE[second, index]
        gaussian[x], gaussian[y] = rotate_vector(gaussian[x], gaussian[y], cosine, sine)
    gaussian[xx], gaussian[xy], gaussian[yy] = rotated
    mean = rotate_vector(gaussian[first], gaussian[second], cosine, sine)
    gaussian[first], gaussian[second] = mean


@internal_kernel
def reset_component(
    gaussian: Block, target: int, is_reset: Mask, mean: Vector, variance: Vector
) -> None:
    """Where is_reset, replace x[target] with a value that is independent of the others."""
    gaussian[target] = select_lanes(is_reset, mean, gaussian[target])
    for index in range(STATE_SIZE):
        column = COVARIANCE[target, index]
        gaussian[column] = select_lanes(is_reset, variance * (index == target), gaussian[column])


@internal_kernel
def merge_gaussians(target: Block, source: Block, weight: Vector) -> None:
    """Give target the moments of the mixture (1 - weight) * target + weight * source."""
    differences, retained = allocate_rows(STATE_SIZE), 1 - weight
    for row in range(STATE_SIZE):
        differences[row] = source[row] - target[row]
        target[row] += weight * differences[row]
    for column in range(STATE_SIZE, STATE_SIZE + ENTRY_COUNT):
        target[column] = retained * target[column] + weight * source[column]
    add_outer_product(slice_columns(target, STATE_SIZE), differences, retained * weight)


@internal_kernel
def add_measurement(
    sums: Block, weights: Block, start: int, end: int, innovation: Vector, precision: Value
) -> None:
    """Add a scalar measurement of the sum of weights[i] * x[i], for i from start to end."""
    for row in range(start, end):
        scaled = precision * weights[row]
        sums.information_vector[row] += scaled * innovation
        for column in range(start, end):
            if column <= row and row < _GROUP_ENDS[column]:
                sums.information_matrix[INFORMATION_ENTRY[row, column]] += scaled * weights[column]


@internal_kernel
def factor_information(matrix: Block, vector: Block) -> None:
    """Replace summed measurements with STATE_SIZE independent scalar ones.

    This is the factorization matrix = L D L', vector = L D y, in place. Measurement k has the
    weights L[:, k], the precision D[k, k] and the innovation y[k].
    """
    limits = allocate_rows(STATE_SIZE)
    for pivot in range(STATE_SIZE):
        limits[pivot] = _MIN_PIVOT_SHARE * matrix[INFORMATION_ENTRY[pivot, pivot]] + 1e-9
    for pivot in range(STATE_SIZE):
        precision = matrix[INFORMATION_ENTRY[pivot, pivot]]
        is_measured = precision > limits[pivot]
        inverse = select_lanes(is_measured, 1 / precision, 0.0)
        matrix[INFORMATION_ENTRY[pivot, pivot]] = select_lanes(is_measured, precision, 0.0)
        for row in range(_GROUP_ENDS[pivot] - 1, pivot, -1):
            factor = matrix[INFORMATION_ENTRY[row, pivot]] * inverse
            for column in range(pivot + 1, row + 1):
                matrix[INFORMATION_ENTRY[row, column]] -= (
                    factor * matrix[INFORMATION_ENTRY[column, pivot]]
                )
            vector[row] -= factor * vector[pivot]
            matrix[INFORMATION_ENTRY[row, pivot]] = factor
        vector[pivot] *= inverse


@internal_kernel
def apply_measurement(
    gaussian: Block, matrix: Block, vector: Block, pivot: int, reference: Block
) -> tuple[Vector, Vector]:
    """Apply the Kalman update for measurement number pivot of factor_information.

    Its innovation is relative to the state reference. Return its squared Mahalanobis distance,
    and the ratio of its variance to that of its noise.
    """
    cross = allocate_rows(STATE_SIZE)  # P h
    innovation = vector[pivot] + reference[pivot] - gaussian[pivot]
    for index in range(STATE_SIZE):
        cross[index] = gaussian[COVARIANCE[pivot, index]]
    for row in range(pivot + 1, _GROUP_ENDS[pivot]):
        weight = matrix[INFORMATION_ENTRY[row, pivot]]
        innovation += weight * (reference[row] - gaussian[row])
        for index in range(STATE_SIZE):
            cross[index] += weight * gaussian[COVARIANCE[row, index]]
    variance = cross[pivot]  # h' P h
    for row in range(pivot + 1, _GROUP_ENDS[pivot]):
        variance += matrix[INFORMATION_ENTRY[row, pivot]] * cross[row]
    precision = matrix[INFORMATION_ENTRY[pivot, pivot]]
    ratio = 1 + precision * abs(variance) / _MAX_VARIANCE_REDUCTION
    precision /= ratio
    for row in range(STATE_SIZE):
        gaussian[row] += cross[row] * precision * innovation
    add_outer_product(slice_columns(gaussian, STATE_SIZE), cross, -precision)
    return precision * innovation * innovation, ratio
