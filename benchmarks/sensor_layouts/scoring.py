"""Compares a layout's results with its road users and with its sensors' true fields."""

import bisect
from collections import Counter

import numpy as np
from scipy.optimize import linear_sum_assignment

from benchmarks.sensor_layouts.layouts import Layout
from benchmarks.sensor_layouts.site import LayoutSite
from polefuse.constants import PEDESTRIAN
from polefuse.results.coverage import PEDESTRIAN_BIT, VEHICLE_BIT
from polefuse.results.tables import SectorOutcome

FIRST_SCORED_S = 10.0
_SCORED_RADIUS_M = 36.0
_MATCH_DISTANCE_M = 2.5
_REPORT_WINDOW_S = 1.5
_MAX_REPORT_AGE_S = 0.25
_MIN_REPORTED_SHARE = 0.7
_MIN_CONFIDENT_SCORE = 0.7
_MARGINS_M = 3.0 * np.exp(2j * np.pi * np.arange(8) / 8)
_AREA_PERIOD_FRAMES = 10


def _find_observed_points(
    outcome: SectorOutcome, points_m: np.ndarray, is_pedestrian: np.ndarray
) -> np.ndarray:
    """Return at which of points_m the result claims to observe that kind of road user."""
    area = outcome.unobserved
    if outcome.abstain_reasons[0] or (outcome.is_incomplete[0] and not len(area.user_masks)):
        return np.zeros(len(points_m), np.bool_)
    (west, south, east, north), x_m, y_m = area.rectangles_m.T, points_m.real, points_m.imag
    is_inside = (west <= x_m[:, None]) & (x_m[:, None] <= east)
    is_inside &= (south <= y_m[:, None]) & (y_m[:, None] <= north)
    bits = np.where(is_pedestrian, PEDESTRIAN_BIT, VEHICLE_BIT)
    return ~(is_inside & (area.user_masks & bits[:, None] > 0)).any(axis=1)


def _find_covered_points(site: LayoutSite, time_s: float, points_m: np.ndarray) -> np.ndarray:
    indices = range(len(site.scene.sensors))
    return np.any([site.find_faced_points(index, time_s, points_m) for index in indices], axis=0)


def _classify_reports(site: LayoutSite, user_index: int, time_s: float) -> tuple[bool, bool, bool]:
    """Return whether a working sensor can detect a road user, is confident, and is the only one."""
    visible_count, is_confident = 0, False
    for index in range(len(site.scene.sensors)):
        reports = site.scores.get((index, user_index), [])
        first, end = (bisect.bisect(reports, (time_s - age_s,)) for age_s in (_REPORT_WINDOW_S, 0))
        if 0 < first < end and time_s - reports[end - 1][0] <= _MAX_REPORT_AGE_S:
            scores = [score for _, score in reports[first:end] if score]
            visible_count += 1
            is_steady = len(scores) >= _MIN_REPORTED_SHARE * (end - first)
            is_confident |= is_steady and sum(scores) >= _MIN_CONFIDENT_SCORE * len(scores)
    return visible_count > 0, is_confident, is_confident and visible_count == 1


def _count_users(site: LayoutSite, outcome: SectorOutcome, time_s: float) -> Counter:
    objects, counts = outcome.objects, Counter()
    objects_m = objects.position_xy_m[objects.scores >= 0.5] @ [1, 1j]
    indices, users_m = site.list_users(time_s)
    distances_m = np.abs(users_m[:, None] - objects_m)
    rows, columns = linear_sum_assignment(np.minimum(distances_m, _MATCH_DISTANCE_M))
    is_match = distances_m[rows, columns] < _MATCH_DISTANCE_M
    counts["false"] = int(
        (np.abs(np.delete(objects_m, columns[is_match])) < _SCORED_RADIUS_M).sum()
    )
    classes = np.array([site.scene.users[index].class_index for index in indices])
    is_absent = _find_observed_points(outcome, users_m, classes == PEDESTRIAN)
    is_absent[rows[is_match]] = False
    is_near_field = _find_covered_points(site, time_s, (users_m[:, None] + _MARGINS_M).ravel())
    is_hidden = ~is_near_field.reshape(-1, len(_MARGINS_M)).any(axis=1)
    for row in np.flatnonzero(np.abs(users_m) < _SCORED_RADIUS_M):
        states = (*_classify_reports(site, indices[row], time_s), is_hidden[row])
        for kind, applies in zip(("visible", "confident", "sole", "hidden"), states, strict=True):
            counts[kind] += int(applies)
            counts[f"{kind}_absent"] += int(applies and is_absent[row])
    return counts


def _list_road_points(layout: Layout) -> tuple[np.ndarray, np.ndarray]:
    """Return the centre of each square metre that road users cross, and if they are pedestrians."""
    cells = {
        (np.floor(point_m.real), np.floor(point_m.imag), user.class_index == PEDESTRIAN)
        for user in layout.users
        for point_m in user.positions_m[::2]
        if abs(point_m) < _SCORED_RADIUS_M
    }
    x_m, y_m, is_pedestrian = np.array(sorted(cells)).T
    return x_m + 1j * y_m + (0.5 + 0.5j), is_pedestrian > 0


def score_layout(layout: Layout) -> Counter:
    """Play layout, and return the counts of COLUMNS in __main__.py."""
    site, counts = LayoutSite(layout), Counter()
    site.run_until(site.convert_time(layout.duration_s))
    road_m, is_pavement = _list_road_points(layout)
    for frame, packed in site.outcomes.items():
        if (time_s := site.get_time_s(frame)) < FIRST_SCORED_S:
            continue
        outcome = site.read_outcome(packed)
        counts.update(_count_users(site, outcome, time_s))
        if frame % _AREA_PERIOD_FRAMES == 0:
            is_covered = _find_covered_points(site, time_s, road_m)
            is_observed = _find_observed_points(outcome, road_m, is_pavement)
            counts["covered"] += int(is_covered.sum())
            counts["covered_unobserved"] += int((is_covered & ~is_observed).sum())
    return counts
