"""A corrected pole that moves or becomes late is handled as a correctly surveyed one is."""

import pytest

from tests.support.fusion.second_faults import OccludedSite, check_move_after_correction


def check_latency_after_correction(seed, shift_m, turn_deg):
    site = OccludedSite(seed, 4, 0.6)
    site.move_pole(1, shift_m, turn_deg)
    site.run_until(site.convert_time(20))
    site.lag_s = 0.8
    for time_s in range(21, 40):
        site.run_until(site.convert_time(time_s))
        assert site.get_fusion().pole_health.weights[[0, 2, 3]].all(), time_s
    assert site.get_fusion().pole_health.weights[1] == 0


@pytest.mark.parametrize(
    ("seed", "shift_m", "turn_deg"),
    [(0, 3 + 1j, 20), (3, 3 + 1j, 20), (3, 3, 5), (3, 4j, 0), (0, 4j, 0), (13, 4j, 0)],
)
def test_corrected_pole_that_moves_is_corrected_again(seed, shift_m, turn_deg):
    check_move_after_correction(seed, shift_m, turn_deg)


@pytest.mark.parametrize(
    ("seed", "shift_m", "turn_deg"),
    [(0, 3 + 1j, 20), (2, 3 + 1j, 20), (3, 3 + 1j, 20), (0, 4j, 0), (1, 3, 5)],
)
def test_corrected_pole_that_becomes_late_is_excluded_alone(seed, shift_m, turn_deg):
    check_latency_after_correction(seed, shift_m, turn_deg)
