import numpy as np
import pytest

from polefuse.simulation.replay.tuning import compute_gain_bound


@pytest.mark.parametrize(
    ("block_gains", "expected"), [([1, 1, 1, 1, 1, 1], 1), ([6, 0, 0, 0, 0, 0], -1)]
)
def test_gain_counts_only_if_it_recurs_across_blocks_of_time(block_gains, expected):
    gains = [np.mean(block_gains), *(np.delete(block_gains, block).mean() for block in range(6))]
    assert compute_gain_bound(np.array(gains)) == pytest.approx(expected)
