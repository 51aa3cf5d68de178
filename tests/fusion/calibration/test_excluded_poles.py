"""What only a pole with a wrong survey or a turned sensor sees is unobserved while excluded."""

from collections import Counter

import pytest

from polefuse.constants import PEDESTRIAN
from polefuse.results.rendering import render_result
from polefuse.results.schema import parse_result
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.fusion.surveys_beside_pedestrians import create_misplaced_site
from tests.support.fusion.turned_sensors import CAMERA_AND_RADAR, TwoSensorSite


def count_road_users(site, users, first_s, last_s, expected_weights):
    """Count the positions of users by whether they are listed, unobserved, or absent."""
    site.run_until(site.convert_time(first_s))
    assert site.get_fusion().pole_health.weights.tolist() == expected_weights
    known_count, counts = len(site.outcomes), Counter()
    site.run_until(site.convert_time(last_s))
    for frame, packed in list(site.outcomes.items())[known_count:]:
        result = parse_result(render_result(packed, frame, 0))
        listed_m = [complex(item.x_m, item.y_m) for item in result.objects if item.score >= 0.5]
        area = result.get_unobserved_area()
        for user in users:
            position_m = user.get_position(site.get_time_s(frame))
            if position_m is not None and abs(position_m) < 35:
                rectangles = area.pedestrians if user.class_index == PEDESTRIAN else area.vehicles
                x_m, y_m = position_m.real, position_m.imag
                is_unobserved = any(w <= x_m <= e and s <= y_m <= n for w, s, e, n in rectangles)
                is_listed = any(abs(item - position_m) < 2.5 for item in listed_m)
                counts[is_listed, is_unobserved] += 1
    return counts


@pytest.mark.parametrize("seed", [0, 1])
def test_road_users_that_the_fused_poles_miss_are_unobserved(monkeypatch, seed):
    """Poles 0 and 1 see every lane and pavement, but miss each fourth road user."""
    users = generate_street(seed, 10, 2)

    def is_visible(pole, index):
        return pole == 2 or index % 4 > 0

    site = create_misplaced_site(monkeypatch, seed, users, is_visible, [(0, 0), (0, 0), (0, 15)])
    counts = count_road_users(site, users, 30, 55, [1, 1, 0])
    missing_count = counts[False, False] + counts[False, True]
    assert missing_count > 100 and counts[False, False] < 0.01 * missing_count, counts
    assert counts[True, True] < 0.3 * counts[True, False], counts


class ShelterSite(TwoSensorSite):
    """From 55 s, a person waits on a pavement where only sensor_name of pole 0 detects her."""

    person = RoadUser(PEDESTRIAN, 1, round(55 / STEP_S), [20 + 9j] * 1000)
    sensor_name = "radar"

    def _detect_users(self, sensor, name, users, time_s):
        if sensor is self.sensors[0] and name == self.sensor_name:
            users = [*users, self.person]
        return super()._detect_users(sensor, name, users, time_s)


@pytest.mark.parametrize("sensor_name", CAMERA_AND_RADAR)
def test_person_that_only_a_pole_with_a_turned_sensor_sees_is_unobserved(sensor_name):
    site = ShelterSite(2, CAMERA_AND_RADAR, 2)
    site.sensor_name = sensor_name
    site.run_until(site.convert_time(25))
    site.turns_deg["camera"] = 25
    counts = count_road_users(site, [site.person], 57, 67, [0, 1])
    assert counts[False, True] > 50 and not counts[False, False], counts
