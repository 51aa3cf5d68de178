"""A takeover while a car accelerates towards a waiting one."""

import numpy as np

from polefuse.constants import CAR
from polefuse.fusion.sizes import CLASS_SIZES_M
from tests.support.fusion.collision_alarms import CONTACT_S, count_one_pole_alarm_frames
from tests.support.fusion.signal_traffic import STEP_S
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("a new owner lacks the slot network's memory of each object")
def test_late_takeover_does_not_delay_the_alarm_of_a_starting_car():
    times_s, duration_s = np.arange(0, CONTACT_S + 1, STEP_S), 1.9
    elapsed_s = np.maximum(times_s - CONTACT_S + duration_s, 0)
    path_m = 1.25 * (elapsed_s**2 - duration_s**2) - CLASS_SIZES_M[0, CAR]
    path_m -= 0.75 * np.maximum(4 - times_s, 0) ** 2  # its arrival
    expected = np.mean([count_one_pole_alarm_frames(path_m, seed) for seed in range(3)])
    check_precondition(expected >= 5, "the alarm starts without a takeover")
    counts = [count_one_pole_alarm_frames(path_m, seed, CONTACT_S - 1.2) for seed in range(3)]
    assert np.mean(counts) >= expected - 1
