"""A pole's own view shows its turn, at any phase of the comparison period."""

import pytest

from tests.support.fusion.sudden_turns import measure_residual_turn


@pytest.mark.parametrize("turn_deg", [0, 8, 20, -45, 120])
def test_sudden_turn_of_a_lone_pole_is_corrected(turn_deg):
    for seed in range(6):
        assert measure_residual_turn(seed, turn_deg, 6 + 0.1 * seed) < 3, f"seed {seed}"
