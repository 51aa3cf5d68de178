"""A detector that mirrors headings about the x axis reports a left turn as a right turn."""

import math

import numpy as np

from polefuse.constants import CAR
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

TIMES_S = STEP_S * np.arange(round(20 / STEP_S))
SPEEDS_M_S = np.interp(TIMES_S, [3, 5, 10, 11], [5, 1.7, 1.7, 2.5])
COURSES_RAD = np.interp(TIMES_S, [5, 10], [0, math.pi / 2])
PATH_M = STEP_S * (SPEEDS_M_S * np.exp(1j * COURSES_RAD)).cumsum() - 28 - 15j


class MirroringSite(DetectionSite):
    def _detect_users(self, sensor, name, users, time_s):
        """The user's direction is east, to which this adds the mirrored course."""
        turn_rad = -np.interp(time_s, TIMES_S, COURSES_RAD)
        detections = super()._detect_users(sensor, name, users, time_s)
        return [item | {"heading_rad": item["heading_rad"] + turn_rad} for item in detections]


def run_mirrored_turn():
    """Return the outcomes of 18 s, in which a car turns from east to north at 1.7 m/s."""
    users = [RoadUser(CAR, 1, 0, list(PATH_M))]
    return MirroringSite(Case(pole_count=1, fields=("heading",)), [users]).run_frames(180)
