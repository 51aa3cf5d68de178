"""Counter-based random numbers.

A value is a pure function of a 64-bit key and an index. Adding or removing one object therefore
changes no other object's noise, and a trial run of the traffic replays exactly.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from polefuse.jit import internal_kernel, kernel

_QUANTILE_BITS = 12
_QUANTILE_COUNT = 1 << _QUANTILE_BITS
NORMALS_PER_KEY = 4


def _tabulate_normal_quantiles() -> NDArray[np.float32]:
    quantiles = ndtri((np.arange(_QUANTILE_COUNT) + 0.5) / _QUANTILE_COUNT)
    return np.asarray(quantiles / quantiles.std(), np.float32)


# The table fits the L1 cache. Its tails end at 3.7 standard deviations.
_NORMAL_QUANTILES = _tabulate_normal_quantiles()


@kernel
def derive_key(key: int, index: int) -> int:
    """Return output number index of the SplitMix64 sequence that key seeds."""
    state = np.uint64(key) + np.uint64(index + 1) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64(state ^ (state >> np.uint64(31))))


@internal_kernel
def draw_uniform(key: int, index: int) -> float:
    """Return a value that is uniform in [0, 1)."""
    return (derive_key(key, index) & (2**53 - 1)) / 2**53


@internal_kernel
def draw_between(key: int, index: int, bounds: tuple[float, float]) -> float:
    """Return a value that is uniform between the two bounds."""
    return bounds[0] + (bounds[1] - bounds[0]) * draw_uniform(key, index)


@internal_kernel
def derive_period_key(key: int, step: int, period_steps: int) -> int:
    """Return a key that changes every period_steps, at a phase that depends on key."""
    phase_steps = int(period_steps * draw_uniform(key, -2))
    return derive_key(key, (step + phase_steps) // period_steps)


@kernel
def fill_normal(key: int, values: NDArray[np.float32]) -> None:
    """Fill values, whose length is a multiple of NORMALS_PER_KEY, with standard normal values."""
    for group in range(len(values) // NORMALS_PER_KEY):
        bits = derive_key(key, group)
        for offset in range(NORMALS_PER_KEY):
            quantile = (bits >> (_QUANTILE_BITS * offset)) & (_QUANTILE_COUNT - 1)
            values[NORMALS_PER_KEY * group + offset] = _NORMAL_QUANTILES[quantile]
