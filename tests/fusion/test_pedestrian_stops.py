"""A car that brakes steadily for a standing pedestrian, and is never a hazard."""

import pytest

from tests.support.fusion.pedestrian_stops import count_alarms


@pytest.mark.parametrize("fields", [(), ("heading",)])
@pytest.mark.parametrize("gap_m", [3.2, 5.3])
def test_safe_stop_for_a_pedestrian_has_no_alarm(gap_m, fields):
    assert count_alarms(gap_m, fields) == 0
