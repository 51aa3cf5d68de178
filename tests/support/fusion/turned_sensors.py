"""Poles with two sensors, of which one can turn."""

import cmath
import math

import numpy as np

from polefuse.constants import BUS
from tests.support.fusion.detection_site import Case, DetectionSite

HALVES, CAMERA_AND_RADAR = ("left", "right"), ("camera", "radar")


class TwoSensorSite(DetectionSite):
    """The sensors `left` and `right` each see one side of their pole's heading.

    Attributes:
        turns_deg, lags_s: By the name of a sensor of pole 0, how far it has turned and is late.
    """

    def __init__(self, seed, names, pole_count=4, **values):
        self.turns_deg, self.lags_s = {}, {}
        case = Case(seed, duration_s=150, pole_count=pole_count, sensor_names=(names,), **values)
        super().__init__(case)

    def _detect_users(self, sensor, name, users, time_s):
        if sensor is self.sensors[0]:
            time_s -= self.lags_s.get(name, 0)
            turn_rad = math.radians(self.turns_deg.get(name, 0))
            sensor = sensor._replace(heading_rad=sensor.heading_rad + turn_rad)
        detections = super()._detect_users(sensor, name, users, time_s)
        if name not in HALVES:
            return detections
        return [item for item in detections if (item["y_m"] > 0) == (name == "left")]


class GhostSite(TwoSensorSite):
    """The last sensor of pole 0 reports a second object for a share of the vehicles.

    That is a `trailer` 5.5 m behind the vehicle, or an `echo` 17° beside it.
    """

    def __init__(self, seed, names, pole_count, kind, share):
        self._kind, self._share, self._ghosts = kind, share, None
        super().__init__(seed, names, pole_count)

    def _create_ghost(self, user):
        origin_m, positions_m = self.sensors[0].position_m, np.array(user.positions_m)
        if self._kind == "trailer":
            return user._replace(positions_m=(positions_m - 5.5 * user.direction).tolist())
        offsets_m = (positions_m - origin_m) * cmath.rect(1, math.radians(17))
        return user._replace(positions_m=(origin_m + offsets_m).tolist())

    def _detect_users(self, sensor, name, users, time_s):
        if self._ghosts is None:
            random = np.random.default_rng(self.case.seed)
            vehicles = [user for user in users if user.class_index <= BUS]
            self._ghosts = [
                self._create_ghost(user) for user in vehicles if random.random() < self._share
            ]
        has_ghosts = sensor is self.sensors[0] and name == self.case.sensor_names[0][-1]
        return super()._detect_users(sensor, name, users + self._ghosts * has_ghosts, time_s)


def create_knocked_pole(seed, turn_deg, end_s=80):
    """Return a lone pole that has turned at 25 s, and run it until end_s."""
    site = DetectionSite(Case(seed, duration_s=170, pole_count=1))
    site.run_until(site.convert_time(25))
    turn_pole(site, turn_deg)
    site.run_until(site.convert_time(end_s))
    return site


def turn_pole(site, turn_deg):
    sensor = site.sensors[0]
    site.sensors[0] = sensor._replace(heading_rad=sensor.heading_rad + math.radians(turn_deg))


def measure_heading_error_deg(site):
    """Return how far the applied heading of pole 0 is from its true one."""
    error_rad = site.get_fusion().compute_pole_poses()[1][0] - site.sensors[0].heading_rad
    return abs(math.degrees(cmath.phase(cmath.rect(1, error_rad))))


def restart_all_replicas(site):
    site.replicas.clear()
    for node, disk in list(site.disks.items()):
        site.start_replica(node, disk=disk)
    site.run_frames(40)
