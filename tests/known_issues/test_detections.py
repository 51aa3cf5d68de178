"""Wrong results from detectors that disagree."""

import itertools

import numpy as np

from polefuse.constants import PEDESTRIAN
from tests.fusion.detection_site import Case
from tests.fusion.signal_traffic import STEP_S, RoadUser
from tests.fusion.test_detection_sweep import ERROR_LIMITS, DisagreeingSite, check_site
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a noisy token with another label starts a second slot")
def test_mislabelled_pedestrian_is_published_once():
    random = np.random.default_rng(0)

    def change_labels(_, detections):
        return [
            item | {"class": "cyclist"} if random.random() < 0.2 else item for item in detections
        ]

    path_m = [-6 - 15j + 1.4 * STEP_S * step for step in range(400)]
    case = Case(duration_s=10, noise_m=0.5)
    site = DisagreeingSite(case, [RoadUser(PEDESTRIAN, 1, 0, path_m)], change_labels)
    counts = site.count_errors(case.duration_s)
    assert counts["false"] <= ERROR_LIMITS["false"] * counts["road_user"]


@mark_known_issue("one low score lets the other poles' low scores count for eight frames")
def test_score_dips_do_not_erase_a_waiting_pedestrian():
    scores = itertools.cycle([0.75] * 9 + [0.4])

    def set_scores(is_first, detections):
        return [item | {"score": next(scores) if is_first else 0.3} for item in detections]

    users = [RoadUser(PEDESTRIAN, 1, 0, [5 - 15j] * 400)]
    check_site(DisagreeingSite(Case(duration_s=15), users, set_scores), min_count=100)
