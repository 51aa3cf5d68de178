"""A sensor's statistics are learned again after all replicas restart."""

from tests.support.fusion.signal_traffic import STEP_S
from tests.support.known_issues import mark_known_issue
from tests.support.sector.weak_sources import WeakSourceSite

START_S = 5


@mark_known_issue("the car is taken for a transient false source for about 1.5 s")
def test_weak_standing_car_is_published_within_0_6_s_after_a_start():
    site = WeakSourceSite(0, START_S, "car", 0.6)
    # No other car passes through it.
    site.users[0][:] = [
        user
        for user in site.users[0]
        if user.direction == -1 or user.first_step * STEP_S + 10 < START_S
    ]
    site.run_until(site.convert_time(START_S + 0.6))
    assert site.list_publications(30).all()
