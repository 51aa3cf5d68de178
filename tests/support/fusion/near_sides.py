"""Where a camera that projects the bottom of a 2-D box reports a road user."""

import numpy as np

from polefuse.constants import BUS, CAR
from polefuse.fusion.sizes import CLASS_SIZES_M
from polefuse.fusion.vehicle_boxes.reference_points import NEAR_CORNER
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

LIMITS = {"missed": 0.02, "false": 0.02, "misplaced": 0.02}


def find_near_side(point, pole_m, centre_m, axis, size_m):
    """Return the nearest corner, or for NEAR_EDGE its projection on the line of sight."""
    corners_m = [
        centre_m + axis * complex(along * size_m[0], across * size_m[1]) / 2
        for along in (-1, 1)
        for across in (-1, 1)
    ]
    corner_m = min(corners_m, key=lambda item: abs(item - pole_m))
    direction = (centre_m - pole_m) / abs(centre_m - pole_m)
    range_m = ((corner_m - pole_m) / direction).real
    return corner_m if point == NEAR_CORNER else pole_m + range_m * direction


class DisplacedSite(DetectionSite):
    """find_point(pole, pole_m, user, time_s) is where a pole reports a road user, or None."""

    def __init__(self, case, find_point, users=None):
        self._find_point = find_point
        super().__init__(case, users and [users])

    def _detect_users(self, sensor, name, users, time_s):
        pole, points = self.sensors.index(sensor), []
        for user in users:
            if user.get_position(time_s) is not None:
                point_m = self._find_point(pole, sensor.position_m, user, time_s)
                points += [user._replace(first_step=0, positions_m=[point_m] * 2)] * bool(point_m)
        return super()._detect_users(sensor, name, points, 0)

    def get_evidence(self):
        return self.get_fusion().box_corrector.evidence[0]


def create_near_side_site(case, point, users=None):
    def find_point(_, pole_m, user, time_s):
        size_m = CLASS_SIZES_M[:, user.class_index]
        return find_near_side(point, pole_m, user.get_position(time_s), user.direction, size_m)

    return DisplacedSite(case, find_point, users)


def create_turning_bus_site(point):
    """Two cars pass, and from 12 s a bus turns right with a radius of 9 m at its rear axle."""
    distances_m = np.arange(0, 90, 6 * STEP_S)
    axes = np.exp(-1j * np.clip((distances_m - 34) / 9, 0, np.pi / 2))
    path_m = -45 - 1.75j + np.cumsum(6 * STEP_S * axes) + 3 * axes
    bus = RoadUser(BUS, 1, round(12 / STEP_S), path_m.tolist())
    cars = [RoadUser(CAR, 1, step, list(distances_m - 45 - 1.75j)) for step in (-60, 0)]

    def find_point(_, pole_m, user, time_s):
        axis = bus._replace(positions_m=axes).get_position(time_s) if user is bus else 1
        size_m = CLASS_SIZES_M[:, user.class_index]
        return find_near_side(point, pole_m, user.get_position(time_s), axis, size_m)

    return DisplacedSite(Case(), find_point, [*cars, bus])
