"""The two small networks that value tokens. `python -m tools.fit_planner` fits them."""

import functools
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from polefuse.jit import kernel
from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.vectors import LANE_COUNT

WEIGHTS_PATH: Final = Path(__file__).with_name("networks.safetensors")
HIDDEN_COUNT: Final = 16
MAX_LOG_OUTPUT: Final = 8.0

# [HIDDEN_COUNT + output, feature + HIDDEN_COUNT]. The first rows are rectified linear units of the
# features. Each further row gives the logarithm of an output, from the features and those units.
Weights = NDArray[np.float32]


class ValueNetworks(NamedTuple):
    """The weights of the planner's network for slots, and of the pole's for tokens."""

    slot: Weights
    token: Weights


@functools.cache
def load_networks() -> ValueNetworks:
    """Return the shipped networks, as the same arrays in every call."""
    return ValueNetworks(**safetensors.numpy.load_file(WEIGHTS_PATH))


@kernel
def evaluate_network(weights: Weights, features: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return the logarithms [output, row] for features [feature, row]."""
    feature_count, row_count = features.shape
    outputs = np.empty((len(weights) - HIDDEN_COUNT, row_count), np.float32)
    # One vector per feature and per unit, for LANE_COUNT rows at a time.
    block = np.zeros((feature_count + len(weights)) * LANE_COUNT, np.float32)
    for start in range(0, row_count, LANE_COUNT):
        lane_count = min(LANE_COUNT, row_count - start)
        for column in range(feature_count):
            for lane in range(lane_count):
                block[column * LANE_COUNT + lane] = features[column, start + lane]
        for unit in range(len(weights)):
            is_hidden, position = unit < HIDDEN_COUNT, (feature_count + unit) * LANE_COUNT
            sums = weights[unit, 0] * load_vector(block, 0)
            for column in range(1, feature_count if is_hidden else weights.shape[1]):
                sums += weights[unit, column] * load_vector(block, column * LANE_COUNT)
            lowest = np.float32(0 if is_hidden else -np.inf)
            highest = np.float32(np.inf if is_hidden else MAX_LOG_OUTPUT)
            store_vector(block, position, min(max(sums, lowest), highest))
            for lane in range(0 if is_hidden else lane_count):
                outputs[unit - HIDDEN_COUNT, start + lane] = block[position + lane]
    return outputs
