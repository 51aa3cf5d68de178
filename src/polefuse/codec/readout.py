"""The network that maps a token to uncalibrated scores."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.quantizer import find_cell
from polefuse.constants import CLASS_COUNT, MODALITY_NAMES
from polefuse.jit import kernel

MODALITY_COUNT: Final = len(MODALITY_NAMES)
# A token has one flag per modality, and a last one that says whether it measures a size.
FLAG_COUNT: Final = MODALITY_COUNT + 1

# Columns of the score matrix. The geometric scores come first.
X_SCORE, Y_SCORE, HEADING_COS_SCORE, HEADING_SIN_SCORE, SPEED_SCORE = range(5)
BEARING_COS_SCORE, BEARING_SIN_SCORE, OBJECTNESS_SCORE, FIRST_CLASS_SCORE = range(5, 9)
# A token with a position needs no bearing scores. It may state its own noise in their columns.
RADIAL_NOISE_SCORE, TANGENTIAL_NOISE_SCORE = BEARING_COS_SCORE, BEARING_SIN_SCORE
GEOMETRY_SCORE_COUNT: Final = OBJECTNESS_SCORE
LENGTH_SCORE: Final = FIRST_CLASS_SCORE + CLASS_COUNT  # sizes are logarithms of metres
WIDTH_SCORE: Final = LENGTH_SCORE + 1
FIRST_FLAG_SCORE: Final = WIDTH_SCORE + 1
SCORE_COUNT: Final = FIRST_FLAG_SCORE + FLAG_COUNT

_FLOAT16_EXPONENT_SCALE: Final = np.float32(2.0**112)  # 2 ** (float32 bias - float16 bias)


class AffineLayer(NamedTuple):
    """outputs = weights @ inputs + bias."""

    weights: NDArray[np.float32]  # [output, input]
    bias: NDArray[np.float32]  # [output]


class Readout(NamedTuple):
    """scores = linear(x) + output(activation(hidden(x))), where x = splines(inputs).

    For a linear encoder, the splines and the hidden layer are empty and are skipped.
    """

    # [2, input, CELL_COUNT + 1]: the knots and values of a piecewise-linear function per input.
    # It inverts the encoder's output activation, which a hidden layer approximates poorly.
    splines: NDArray[np.float32]
    linear: AffineLayer
    hidden: AffineLayer
    output: AffineLayer
    # [flag]; a token with a flag score further than this from 0 and from 1 is unused.
    modality_tolerance: NDArray[np.float32]


@kernel
def convert_float16_bits(
    token_bits: NDArray[np.uint16], rows: NDArray[np.int64]
) -> NDArray[np.float32]:
    """Return the float16 values of token_bits[rows]. Infinity and NaN become finite, >= 65536."""
    width = token_bits.shape[1]
    values = np.empty((len(rows), width), np.float32)
    for index in range(len(rows)):
        row = rows[index]
        for column in range(width):
            bits = token_bits[row, column]
            widened = np.uint32((bits & 0x7FFF) << 13 | (bits & 0x8000) << 16)
            values[index, column] = widened.view(np.float32) * _FLOAT16_EXPONENT_SCALE
    return values


@kernel
def apply_layer(layer: AffineLayer, inputs: NDArray[np.float32]) -> NDArray[np.float32]:
    """Apply layer to each row of inputs.

    Unlike BLAS, this rounds a row identically at any batch size and row index, so a token's
    measurement does not depend on arrival order.
    """
    weights, bias = layer
    last = len(bias) - 1
    outputs = np.empty((len(inputs), len(bias)), np.float32)
    # Four dot products share each load of an input.
    for first in range(0, len(bias), 4):
        second, third, fourth = min(first + 1, last), min(first + 2, last), min(first + 3, last)
        for row in range(len(inputs)):
            first_sum = second_sum = third_sum = fourth_sum = np.float32(0)
            for column in range(inputs.shape[1]):
                value = inputs[row, column]
                first_sum += weights[first, column] * value
                second_sum += weights[second, column] * value
                third_sum += weights[third, column] * value
                fourth_sum += weights[fourth, column] * value
            outputs[row, first] = first_sum + bias[first]
            outputs[row, second] = second_sum + bias[second]
            outputs[row, third] = third_sum + bias[third]
            outputs[row, fourth] = fourth_sum + bias[fourth]
    return outputs


@kernel
def apply_activation(values: NDArray[np.float32]) -> None:
    """Replace each value x with sqrt(1 + x * x), a smooth absolute value that vectorizes."""
    for row in range(values.shape[0]):
        for column in range(values.shape[1]):
            value = values[row, column]
            values[row, column] = math.sqrt(np.float32(1) + value * value)


@kernel
def apply_splines(splines: NDArray[np.float32], inputs: NDArray[np.float32]) -> NDArray[np.float32]:
    """Apply each input's spline. Beyond its outer knots, a spline is constant."""
    knots, values = splines[0], splines[1]
    if not len(knots):
        return inputs
    outputs = np.empty(inputs.shape, np.float32)
    for row in range(len(inputs)):
        for column in range(inputs.shape[1]):
            cell = find_cell(knots, column, inputs[row, column])
            lower, upper = knots[column, cell], knots[column, cell + 1]
            fraction = (min(max(inputs[row, column], lower), upper) - lower) / (upper - lower)
            start, end = values[column, cell], values[column, cell + 1]
            outputs[row, column] = start + fraction * (end - start)
    return outputs


@kernel
def compute_scores(readout: Readout, inputs: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return [token, SCORE_COUNT] for inputs [token, width]."""
    inputs = apply_splines(readout.splines, inputs)
    scores = apply_layer(readout.linear, inputs)
    if len(readout.hidden.bias):
        activations = apply_layer(readout.hidden, inputs)
        apply_activation(activations)
        corrections = apply_layer(readout.output, activations)
        for row in range(len(scores)):
            for column in range(SCORE_COUNT):
                scores[row, column] += corrections[row, column]
    return scores
