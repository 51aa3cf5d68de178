"""How soon a standing car is published that only one sensor reports, with a low score."""

import cmath

from tests.support.fusion.signal_traffic import STEP_S
from tests.support.sector.weak_sources import WeakSourceSite

START_S = 5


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


class ClutteredSourceSite(WeakSourceSite):
    """The first pole also has a false source for 1 s in every 1.5 s, with a score of 0.55."""

    def _detect_users(self, sensor, name, users, time_s):
        detections, (cycle, cycle_s) = (
            super()._detect_users(sensor, name, users, time_s),
            divmod(time_s, 1.5),
        )
        if sensor is self.sensors[0] and cycle_s < 1:
            local_m = cmath.rect(25, 2.4 * cycle)
            detections.append(
                {"x_m": local_m.real, "y_m": local_m.imag, "score": 0.55, "class": "car"}
            )
        return detections


def test_standing_car_that_a_cluttered_sensor_scores_0_7_is_published_within_12_s():
    site = ClutteredSourceSite(0, 40, "car", 0.7)
    site.run_until(site.convert_time(52))
    assert site.list_publications(100).mean() > 0.95
