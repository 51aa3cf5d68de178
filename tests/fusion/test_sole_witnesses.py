"""Road users that one sensor keeps reporting, while all others miss them."""

import cmath

import numpy as np
import pytest

from polefuse.constants import CAR, CYCLIST, PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import create_column
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

ARRIVAL_S = 25
WAITING_M = -16 - 9j


class SoleWitnessSite(DetectionSite):
    """Only the first pole's last sensor detects the last of users, with score."""

    def __init__(self, case, users, score):
        self._score = score
        super().__init__(case, [users])

    def _detect_users(self, sensor, name, users, time_s):
        detections = super()._detect_users(sensor, name, users[:-1], time_s)
        if sensor is self.sensors[0] and name == self.case.sensor_names[0][-1]:
            own = super()._detect_users(sensor, name, users[-1:], time_s)
            detections += [item | {"score": self._score} for item in own]
        return detections

    def measure_published_share(self, start_s, end_s):
        self.run_until(self.convert_time(start_s))
        first_count, user = len(self.outcomes), self.users[0][-1]
        outcomes = self.run_frames(10 * (end_s - start_s))
        is_published = []
        for frame, outcome in zip(list(self.outcomes)[first_count:], outcomes, strict=True):
            positions_m = outcome.objects.position_xy_m[outcome.objects.scores >= 0.5] @ [1, 1j]
            errors_m = np.abs(positions_m - user.get_position(self.get_time_s(frame)))
            is_published.append(errors_m.min(initial=9) < 1.5)
        return np.mean(is_published)


def create_user(class_index, start_m, velocity_m_s, start_s=ARRIVAL_S):
    return RoadUser(class_index, 1, round(start_s / STEP_S), create_path(start_m, velocity_m_s))


@pytest.mark.parametrize(
    ("pole_count", "names", "score"),
    [(4, ("camera", "radar"), 0.95), (4, ("camera", "radar"), 0.72), (8, ("camera",), 0.72)],
)
def test_cyclist_whom_all_other_sensors_miss_is_published(pole_count, names, score):
    earlier = [create_user(CYCLIST, -45 - 5.3j, 5, start_s) for start_s in (0, 4, 8, 12)]
    users = [*create_column(10), *earlier, create_user(CYCLIST, -45 - 5.3j, 5)]
    sensor_names = (names, *[("camera",)] * (pole_count - 1))
    case = Case(pole_count=pole_count, sensor_names=sensor_names, clutter_probability=0.1)
    site = SoleWitnessSite(case, users, score)
    assert site.measure_published_share(ARRIVAL_S + 2, ARRIVAL_S + 15) > 0.98


def test_faint_car_on_a_street_where_no_other_sensor_has_seen_traffic_is_published():
    users = [*create_column(10), create_user(CAR, -2 + 55j, -8j)]
    site = SoleWitnessSite(Case(clutter_probability=0.1), users, 0.6)
    assert site.measure_published_share(ARRIVAL_S + 2, ARRIVAL_S + 4) == 1


def test_faint_person_where_no_other_sensor_has_seen_pedestrians_is_published():
    earlier = [create_user(PEDESTRIAN, -20 + 9j, 1.4, start_s) for start_s in (0, 3, 6)]
    users = [*create_column(10), *earlier, create_user(PEDESTRIAN, WAITING_M, 0)]
    site = SoleWitnessSite(Case(clutter_probability=0.2), users, 0.6)
    assert site.measure_published_share(ARRIVAL_S + 12, ARRIVAL_S + 20) == 1


def test_faint_person_outside_the_declared_fields_of_other_poles_is_published():
    """The others have seen people pass 3 m away, which their maps of visibility do not resolve."""
    earlier = [create_user(PEDESTRIAN, -25 - 6j, 1.4, start_s) for start_s in (0, 3, 6, 9)]
    users = [*create_column(10), *earlier, create_user(PEDESTRIAN, WAITING_M, 0)]
    site = SoleWitnessSite(Case(clutter_probability=0.2), users, 0.6)
    corners_m = np.array([-70 - 7.5j, 70 - 7.5j, 70 + 70j, -70 + 70j])
    for sensor, encoder in list(zip(site.sensors, site._encoders, strict=True))[1:]:
        local_m = (corners_m - sensor.position_m) * cmath.rect(1, -sensor.heading_rad)
        encoder.set_field_of_view(np.column_stack([local_m.real, local_m.imag]))
    assert site.measure_published_share(ARRIVAL_S + 12, ARRIVAL_S + 20) == 1
