"""A vehicle that starts from rest must be followed promptly enough for an alarm."""

import pytest

from tests.support.fusion.starting_vehicles import check_starts


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("rate_hz", [3, 5, 10])
def test_car_that_starts_towards_a_pedestrian_raises_an_alarm(rate_hz, seed):
    check_starts(seed, rate_hz)
