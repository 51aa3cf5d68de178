"""Road users and ghosts that only a radar detects."""

from polefuse.constants import CAR
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import RoadUser

RADAR_M = 11 + 11j


class RadarUserSite(DetectionSite):
    """Only the radar detects radar_users, with a score of 0.65."""

    def __init__(self, users, radar_users):
        self._radar_users = radar_users
        case = Case(pole_count=2, sensor_names=(("camera", "radar"), ("camera",)))
        super().__init__(case, [users])

    def _detect_users(self, sensor, name, users, time_s):
        users = [user for user in users if user not in self._radar_users]
        weak = super()._detect_users(sensor, name, self._radar_users * (name == "radar"), time_s)
        detections = super()._detect_users(sensor, name, users, time_s)
        return detections + [item | {"score": 0.65} for item in weak]


def create_car(start_m, speed_m_s, first_step):
    return RoadUser(CAR, 1, first_step, create_path(start_m, speed_m_s)[:300])


def count_second_reflection_errors(excess_m, lane_m):
    """The radar repeats slow cars in the lane at lane_m, further away by excess_m."""
    cars = [create_car(-40 + lane_m, 5, step) for step in (20, 220, 420)]
    paths_m = [[item - RADAR_M for item in car.positions_m] for car in cars]
    ghosts = [
        car._replace(positions_m=[RADAR_M + item * (1 + excess_m / abs(item)) for item in path_m])
        for car, path_m in zip(cars, paths_m, strict=True)
    ]
    return RadarUserSite(cars, ghosts).count_errors(35)
