"""The two small networks that value tokens. `python -m tools.fit_planner` fits them."""

import functools
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from polefuse.jit import kernel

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
    units = np.zeros((len(weights), row_count), np.float32)
    for unit in range(len(weights)):
        is_hidden, sums = unit < HIDDEN_COUNT, units[unit]
        for column in range(feature_count if is_hidden else weights.shape[1]):
            inputs = features[column] if column < feature_count else units[column - feature_count]
            weight = weights[unit, column]
            for row in range(row_count):
                sums[row] += weight * inputs[row]
        lowest = np.float32(0 if is_hidden else -np.inf)
        highest = np.float32(np.inf if is_hidden else MAX_LOG_OUTPUT)
        for row in range(row_count):
            sums[row] = min(max(sums[row], lowest), highest)
    return units[HIDDEN_COUNT:]
