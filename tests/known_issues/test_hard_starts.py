"""A hard start between the images of slow cameras."""

from tests.support.fusion.starting_vehicles import check_starts
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the speed of a starting car lags by two images")
def test_hard_start_at_2_hz_raises_an_alarm_before_the_contact():
    for seed in range(8):
        check_starts(seed, rate_hz=2)
