"""Shared helpers for the tests of detection sweep."""

import numpy as np

from polefuse.constants import BUS, CAR, CLASS_COUNT
from tests.support.fusion.detection_site import Case, DetectionSite, draw_case
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

# The greatest share of the road users in view. Any other kind of error must not occur at all.
ERROR_LIMITS = {"missed": 0.005, "false": 0.005, "misplaced": 0.01, "turned": 0.005}
RADAR, CAMERA_AND_RADAR = (("radar",),), (("camera", "radar"),)
# One 3 Hz camera sees each approach.
SPARSE_NOISY_CASE = draw_case(303, noise_m=0.5, pole_count=4, outward_count=4, field_deg=90)


def check_site(site, min_count=300, limits=ERROR_LIMITS):
    counts = site.count_errors(site.case.duration_s)
    user_count = counts.pop("road_user")
    assert user_count >= min_count
    excesses = {
        kind: count for kind, count in counts.items() if count > limits.get(kind, 0) * user_count
    }
    assert not excesses, f"of {user_count} road users in {site.case}"


def create_column(speed_m_s, class_index=CAR):
    """Return vehicles that pass in both directions at a constant speed, 2.5 s apart."""
    along_m = np.arange(-70, 70, speed_m_s * STEP_S)
    return [
        RoadUser(class_index, direction, first_step, list(direction * (along_m - 2j)))
        for direction, offset in ((1, 0), (-1, 17))
        for first_step in range(offset, round(30 / STEP_S), round(2.5 / STEP_S))
    ]


class DisagreeingSite(DetectionSite):
    """change_detections takes whether a pole is the first, and its detections."""

    def __init__(self, case, users, change_detections):
        self._change_detections = change_detections
        super().__init__(case, [users])

    def _detect_users(self, sensor, *arguments):
        detections = super()._detect_users(sensor, *arguments)
        return self._change_detections(sensor is self.sensors[0], detections)


def measure_bus_size(first_fields, other_fields):
    """Return the published size, if the first pole and the others add these detection fields."""

    def add_fields(is_first, detections):
        return [item | (first_fields if is_first else other_fields) for item in detections]

    users = [RoadUser(BUS, 1, 0, [9j] * 400)]
    site = DisagreeingSite(Case(), users, add_fields)
    return site.run_frames(40)[-1].objects.size_m[0]


def create_standing_users():
    """Return one road user of each class, which has never moved."""
    return [
        RoadUser(index, 1, 0, [complex(-6, 5 * index - 10)] * round(20 / STEP_S))
        for index in range(CLASS_COUNT)
    ]
