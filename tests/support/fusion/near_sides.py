"""Where a camera that projects the bottom of a 2-D box reports a road user."""

from polefuse.fusion.sizes import CLASS_SIZES_M
from polefuse.fusion.vehicle_boxes.reference_points import NEAR_CORNER
from tests.support.fusion.detection_site import DetectionSite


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
