"""Detectors that report one road user twice in an image."""

import numpy as np
import pytest

from polefuse.constants import CYCLIST, PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import ERROR_LIMITS, DisagreeingSite, check_site
from tests.support.fusion.signal_traffic import RoadUser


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


def test_intermittent_second_box_duplicates_no_pedestrian():
    assert measure_duplicate_share(0.49) == 0
    assert measure_duplicate_share(0.52) <= ERROR_LIMITS["false"]


def test_intermittent_box_of_a_rider_neither_duplicates_nor_relabels_the_cyclist():
    random = np.random.default_rng(0)

    def add_riders(_, detections):
        rider = {"class": "pedestrian", "score": random.uniform(0.2, 0.6)}
        return detections + [item | rider for item in detections]

    users = [RoadUser(CYCLIST, 1, 0, create_path(*path)) for path in [(8j, 0), (-35 - 4j, 4)]]
    check_site(DisagreeingSite(Case(duration_s=18, pole_count=2), users, add_riders))


@pytest.mark.parametrize(
    ("case", "spacing_m"),
    [(Case(pole_count=1), 0.5), (Case(noise_m=0.3), 0.6), (Case(miss_probability=0.2), 0.6)],
)
def test_pedestrians_in_a_close_group_are_all_published_and_keep_their_ids(case, spacing_m):
    users = [
        RoadUser(PEDESTRIAN, 1, 0, create_path(start_m + 1j * spacing_m * index, speed_m_s))
        for start_m, speed_m_s in [(-8 + 8j, 0), (-15 - 6j, 1.4)]
        for index in range(3)
    ]
    outcomes = DetectionSite(case, [users]).run_frames(150)[10:]
    (ids,) = {frozenset(item.objects.object_ids[item.objects.scores >= 0.5]) for item in outcomes}
    assert len(ids) == len(users)


@pytest.mark.parametrize("speed_m_s", [0, 4])
@pytest.mark.parametrize(("score", "rider_score"), [(0.5, 0.9), (0.7, 0.9), (0.85, 0.99)])
def test_rider_box_with_a_higher_score_does_not_erase_the_cyclist(score, rider_score, speed_m_s):
    def add_riders(_, detections):
        rider = {"class": "pedestrian", "score": rider_score}
        return detections + [item | rider for item in detections]

    users = [RoadUser(CYCLIST, 1, 0, create_path(-25 - 4j, speed_m_s))]
    site = DisagreeingSite(Case(pole_count=2, scores=(score, score)), users, add_riders)
    for outcome in site.run_frames(150)[15:]:
        assert CYCLIST in outcome.objects.class_indices[outcome.objects.scores >= 0.5]


def test_frequent_second_box_duplicates_no_pedestrian():
    random = np.random.default_rng(0)

    def add_boxes(_, detections):
        return detections + [
            item
            | {"score": random.uniform(0.2, 0.9)}
            | {name: random.normal(item[name], 0.2) for name in ("x_m", "y_m")}
            for item in detections
        ]

    users = [RoadUser(PEDESTRIAN, 1, 0, create_path(-20 + y_m * 1j, 1.4)) for y_m in (-8, 0, 8)]
    check_site(DisagreeingSite(Case(noise_m=0.15), users, add_boxes))


def test_noisy_group_is_published_promptly():
    users = [
        RoadUser(PEDESTRIAN, 1, 0, create_path(start_m + 0.7j * index, speed_m_s))
        for start_m, speed_m_s in [(-8 + 8j, 0), (-15 - 6j, 1.4)]
        for index in range(3)
    ]
    counts = []
    for seed in range(10):
        case = Case(seed, pole_count=1, noise_m=0.3, miss_probability=0.3, scores=(0.5, 0.9))
        outcomes = DetectionSite(case, [users]).run_frames(150)[8:]
        counts += [min((item.objects.scores >= 0.5).sum(), len(users)) for item in outcomes]
    assert sum(counts) > 0.99 * len(users) * len(counts)
