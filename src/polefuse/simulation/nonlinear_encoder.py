"""A second stand-in encoder, nonlinear and of another width, to test `polefuse fit` with."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.simulation.world.random_numbers import fill_normal
from polefuse.simulation.world.sensors.encoder import FIELD_COUNT, FIRST_SIZE_FIELD
from polefuse.simulation.world.sensors.token_indices import NO_CANDIDATE

TOKEN_WIDTH: Final = 96

_WEIGHT_KEY: Final = 20_260_096
# The fields x and y come first. They become a direction, and log-distance is one more input.
_POSITION_FIELDS: Final = slice(0, 2)
# The other half of the inputs is appearance. The size fields have weights of their own.
_INPUT_WIDTH: Final = 2 * (FIRST_SIZE_FIELD + 1)
_BIAS_SIGMA: Final = 0.3


def _draw_normal(key: int, row_count: int, column_count: int) -> NDArray[np.float32]:
    values = np.empty(row_count * column_count, np.float32)
    fill_normal(key, values)
    return values.reshape(row_count, column_count)


class NonlinearEncoder:
    """Encodes position in log-polar form, mixes all inputs randomly, and applies tanh."""

    def __init__(self) -> None:
        values = _draw_normal(_WEIGHT_KEY, _INPUT_WIDTH + 1, TOKEN_WIDTH)
        self._weights, self._bias = values[:-1] / math.sqrt(_INPUT_WIDTH), _BIAS_SIGMA * values[-1]
        values = _draw_normal(_WEIGHT_KEY + 1, FIELD_COUNT - FIRST_SIZE_FIELD, TOKEN_WIDTH)
        self._size_weights = values / math.sqrt(_INPUT_WIDTH)

    def __call__(
        self, fields: NDArray[np.float32], candidate_indices: NDArray[np.int64], key: int
    ) -> NDArray[np.float16]:
        """Return [token, TOKEN_WIDTH] tokens. All inputs of an unused token are noise."""
        distances = np.linalg.norm(fields[:, _POSITION_FIELDS], axis=1, keepdims=True)
        features = np.column_stack([fields[:, :FIRST_SIZE_FIELD], np.log(0.25 + distances)])
        features[:, _POSITION_FIELDS] /= np.maximum(distances, 1e-6)
        inputs = _draw_normal(key, len(candidate_indices), _INPUT_WIDTH)
        is_used = candidate_indices != NO_CANDIDATE
        inputs[is_used, : features.shape[1]] = features[candidate_indices[is_used]]
        sums = inputs @ self._weights + self._bias
        sums[is_used] += fields[candidate_indices[is_used], FIRST_SIZE_FIELD:] @ self._size_weights
        return np.asarray(np.tanh(sums), np.float16)
