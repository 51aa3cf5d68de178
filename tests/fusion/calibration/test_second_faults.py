"""A displaced pole that moves or becomes late is handled as a correctly surveyed one is."""

import pytest

from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
)
from tests.support.fusion.second_faults import OccludedSite


@pytest.mark.parametrize(
    ("seed", "shift_m", "turn_deg"),
    [(0, 3 + 1j, 20), (3, 3 + 1j, 20), (3, 3, 5), (3, 4j, 0), (0, 4j, 0), (12, 4j, 0), (13, 4j, 0)],
)
def test_pole_that_moves_soon_after_a_first_fault_is_reconciled(seed, shift_m, turn_deg):
    site = OccludedSite(seed, 2, 0.75)
    site.move_pole(1, shift_m, turn_deg)
    site.run_until(site.convert_time(20))
    site.move_pole(1, 8j, 10)
    check_reconciliation(site, 1, 32)


@pytest.mark.parametrize(
    ("seed", "shift_m", "turn_deg"),
    [(0, 3 + 1j, 20), (2, 3 + 1j, 20), (3, 3 + 1j, 20), (0, 4j, 0), (1, 3, 5)],
)
def test_displaced_pole_that_becomes_late_is_excluded_alone(seed, shift_m, turn_deg):
    site = OccludedSite(seed, 4, 0.6)
    site.move_pole(1, shift_m, turn_deg)
    site.run_until(site.convert_time(20))
    site.lag_s = 0.8
    assert_no_faults(site, 40, [0, 2, 3])
    assert site.get_fusion().pole_health.weights[1] == 0
