"""Shared helpers for the tests of ambiguous detections."""

import numpy as np

from polefuse.constants import CYCLIST, PEDESTRIAN
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser


def create_path(start_m, speed_m_s):
    return [start_m + speed_m_s * STEP_S * step for step in range(1000)]


def count_objects_from_disjoint_views(class_index, spacing_m):
    """Return the object count after 30 s in which each of two poles reports one of two points."""

    def select_side(is_first, detections):
        return detections[:1] if is_first else detections[1:]

    offsets_m = (spacing_m / 2, -spacing_m / 2)
    sides = [RoadUser(class_index, 1, 0, create_path(x_m + 9j, 0)) for x_m in offsets_m]
    site = DisagreeingSite(Case(pole_count=2), sides, select_side)
    return (site.run_frames(300)[-1].objects.scores >= 0.5).sum()


def create_adjacent_pair_site(case, offset_m):
    """Return a site whose first pole sees only a pedestrian, and the others only a cyclist."""

    def hide_user(is_first, detections):
        return detections[:1] if is_first else detections[1:]

    users = [
        RoadUser(PEDESTRIAN, 1, 0, create_path(-9 + 9j, 0)),
        RoadUser(CYCLIST, 1, 0, create_path(-9 + 9j + offset_m, 0)),
    ]
    return DisagreeingSite(case, users, hide_user)


def measure_merged_share(spacing_m):
    """Return the share of results that lack a runner or a cyclist, if no pole sees both."""

    def hide_user(is_first, detections):
        return detections[:1] if is_first else detections[1:]

    users = [
        RoadUser(PEDESTRIAN, 1, 0, create_path(-27 + 9j, 3)),
        RoadUser(CYCLIST, 1, 0, create_path(-27 + (9 - spacing_m) * 1j, 3)),
    ]
    sites = [DisagreeingSite(Case(seed, noise_m=0.3), users, hide_user) for seed in range(10)]
    outcomes = [item for site in sites for item in site.run_frames(150)[10:]]
    return np.mean([(item.objects.scores >= 0.5).sum() < 2 for item in outcomes])


def count_mislabelled_duplicates(seed):
    """Count the false objects in 10 s of a pedestrian whom one of four poles calls a cyclist."""

    def change_labels(is_first, detections):
        return [item | {"class": "cyclist"} if is_first else item for item in detections]

    users = [RoadUser(PEDESTRIAN, 1, 0, create_path(-6 - 15j, 1.4))]
    site = DisagreeingSite(Case(seed, duration_s=10, noise_m=0.5), users, change_labels)
    return site.count_errors(10)["false"]
