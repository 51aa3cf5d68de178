"""A radar repeats moving cars beside the lanes, where no camera has seen traffic."""

import cmath
import math

from polefuse.constants import CAR
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.known_issues import check_precondition, mark_known_issue

SQUARE_M = ((-90, -90), (90, -90), (90, 90), (-90, 90))


class SideLobeSite(DetectionSite):
    """The radar also reports each car 17 degrees to its side, with a score of 0.6."""

    def _detect_users(self, sensor, name, *arguments):
        detections = super()._detect_users(sensor, name, *arguments)
        for item in detections[: len(detections) * (name == "radar")]:
            ghost_m = complex(item["x_m"], item["y_m"]) * cmath.rect(1, math.radians(17))
            detections.append(item | {"x_m": ghost_m.real, "y_m": ghost_m.imag, "score": 0.6})
        return detections


@mark_known_issue("a camera is no witness where it has seen no traffic, even in its declared field")
def test_weak_radar_ghost_in_the_declared_fields_of_four_cameras_is_not_published():
    sensor_names = (("camera", "radar"), *[("camera",)] * 3)
    users = [RoadUser(CAR, 1, step, create_path(-60 - 2j, 10)[:240]) for step in (140, 340)]
    site = SideLobeSite(Case(sensor_names=sensor_names), [users])
    for encoder in site._encoders:
        encoder.set_field_of_view(SQUARE_M)
    site._encoders[0].set_field_of_view(SQUARE_M, "radar")
    counts = site.count_errors(29)
    check_precondition(counts["road_user"] > 100, "the cars are in view")
    assert counts["false"] <= 0.05 * counts["road_user"]
