"""Detectors that report one road user twice in an image."""

import numpy as np

from polefuse.constants import PEDESTRIAN
from tests.fusion.detection_site import Case
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_detection_sweep import ERROR_LIMITS, DisagreeingSite
from tests.known_issues.marks import check_precondition, mark_known_issue


def measure_duplicate_share(max_score):
    """Return the false objects per pedestrian, if each has a second box with up to max_score."""
    random = np.random.default_rng(0)

    def add_boxes(_, detections):
        return detections + [
            item | {"score": random.uniform(0.2, max_score), "x_m": random.normal(item["x_m"], 0.1)}
            for item in detections
        ]

    paths = [create_path(-8 + 8j, 0), create_path(8 - 8j, 0), create_path(-20 - 4j, 1.4)]
    users = [RoadUser(PEDESTRIAN, 1, 0, path) for path in paths]
    counts = DisagreeingSite(Case(noise_m=0.15), users, add_boxes).count_errors(30)
    return counts["false"] / counts["road_user"]


@mark_known_issue("the pole drops only the second boxes with a score below 0.5")
def test_intermittent_second_box_duplicates_no_pedestrian():
    check_precondition(measure_duplicate_share(0.49) == 0, "boxes below 0.5 cause no duplicate")
    assert measure_duplicate_share(0.52) <= ERROR_LIMITS["false"]
