"""Finds the seconds in which two road users may be on a collision course, and the evidence.

An episode depends only on the seconds around it, so overlapping periods agree on its frame.
"""

import math
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, PEDESTRIAN, SCORED_RADIUS_M
from polefuse.fusion.collision import HAZARD_HORIZON_S, Box, compute_gap, estimate_time_to_collision
from polefuse.jit import internal_kernel, kernel
from polefuse.results.row_types import Rows
from polefuse.studies.boxes import (
    get_box,
    get_index,
    get_margin,
    get_speed,
    get_stop_frame,
    measure_manoeuvre,
    measure_relative_velocity,
    measure_separation,
    smooth_box,
)
from polefuse.studies.trajectories import Trajectories

FEATURE_NAMES: Final = (
    "log_smoothed_frames",  # expected frames on a collision course, by the smoothed boxes
    "log_live_frames",  # the same by the live hazard scores, which know each box's uncertainty
    "sustained_live_score",  # the highest that lasts _SUSTAINED_FRAMES
    "sustained_gap_m",  # the least predicted gap that lasts as long
    "separation_m",  # the least actual gap; boxes that overlap are usually misplaced
    "slower_speed_m_s",
    "log_track_frames",  # of the shorter trajectory
    "has_pedestrian",
    "contact_m",  # separation_m, up to _POSITION_ERROR_M
    "margin_m",  # of a poorly seen pedestrian, by which the gaps are scaled down
    "margin_deceleration",  # margin_m times the vehicle's; its reaction shows what the poles missed
    "lateral_acceleration_m_s2",  # of the faster vehicle
    "evasion_m_s",  # the change of the relative velocity, without a pedestrian
    "pedestrian_evasion_m_s",  # the same with one
)
# frame has the least time to collision.
EPISODE: Final = np.dtype(
    [(name, "i8") for name in ("a", "b", "frame")]
    + [("min_time_to_collision_s", "f8"), ("max_speed_m_s", "f8")]
    + [("features", "f8", len(FEATURE_NAMES))]
)
_MIN_VEHICLE_SPEED_M_S: Final = 2.0
# The scale of the error in a predicted gap, and the gap from which a collision is ruled out.
_GAP_ERROR_M, _MAX_GAP_M = 0.15, 0.5
_MAX_UNSMOOTHED_GAP_M: Final = 0.7
_SCAN_STEP_FRAMES: Final = 3
_MIN_SMOOTHED_FRAMES: Final = 0.1
_EVASION_LEAD_FRAMES, _EVASION_LAG_FRAMES = 3, 15
_SUSTAINED_FRAMES: Final = 5
# The least time to collision is that of the frames with this share of the highest weight.
_MIN_WEIGHT_SHARE: Final = 0.7
_POSITION_ERROR_M, _CONTACT_WEIGHT = 0.3, 0.01
# An episode ends with a pause of this length, and is judged by its first frames.
_MAX_PAUSE_FRAMES, _JUDGED_FRAMES = 10, 30
_LEAD_FRAMES: Final = 5  # judged too, since the live scores may rise earlier
_MARGIN_FRAMES: Final = _JUDGED_FRAMES + 2 * _MAX_PAUSE_FRAMES
_SERIES: Final = np.dtype(
    [(name, "f8") for name in ("weight", "live_score", "gap_m", "separation_m", "time_s")]
)


class LiveHazards(NamedTuple):
    """The published hazards, in frame order."""

    frames: NDArray[np.int64]
    hazards: Rows


@internal_kernel
def _get_live_score(live: LiveHazards, frame: int, first_id: int, second_id: int) -> float:
    low, high = 0, len(live.frames)
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if live.frames[middle] < frame else (low, middle)
    score = 0.0
    while low < len(live.frames) and live.frames[low] == frame:
        ids = live.hazards[low]["a_id"], live.hazards[low]["b_id"]
        if min(ids) == min(first_id, second_id) and max(ids) == max(first_id, second_id):
            score = max(score, live.hazards[low]["score_permille"] / 1000)
        low += 1
    return score


@internal_kernel
def _get_vehicle_speed(first: Any, second: Any, a: Box, b: Box) -> float:
    return float(
        max(
            get_speed(a) * (first["class_index"] <= BUS),
            get_speed(b) * (second["class_index"] <= BUS),
        )
    )


@internal_kernel
def _sum_margins(samples: Rows, first: Any, second: Any, frame: int) -> float:
    return get_margin(samples, first, frame) + get_margin(samples, second, frame)


@internal_kernel
def _is_on_course(samples: Rows, first: Any, second: Any, frame: int) -> bool:
    a, b = smooth_box(samples, first, frame), smooth_box(samples, second, frame)
    is_fast = _get_vehicle_speed(first, second, a, b) > _MIN_VEHICLE_SPEED_M_S
    max_gap_m = _MAX_GAP_M + _sum_margins(samples, first, second, frame)
    return bool(is_fast and compute_gap(a, b) < max_gap_m)


@internal_kernel
def _measure_clearances(
    motions: NDArray[np.float32], first: int, count: int, clearances: NDArray[np.float32]
) -> None:
    """Fill clearances with a number that is negative unless compute_gap to first is positive."""
    xs, ys, vxs, vys, extents = motions[0], motions[1], motions[2], motions[3], motions[4]
    x0, y0, vx0, vy0, extent0 = xs[first], ys[first], vxs[first], vys[first], extents[first]
    for index in range(count):
        x, y, vx, vy = xs[index] - x0, ys[index] - y0, vxs[index] - vx0, vys[index] - vy0
        time_s = -(x * vx + y * vy) / (vx * vx + vy * vy + np.float32(1e-9))
        time_s = min(max(time_s, np.float32(0)), np.float32(HAZARD_HORIZON_S))
        x, y, extent = x + time_s * vx, y + time_s * vy, extents[index] + extent0
        clearances[index] = x * x + y * y - extent * extent


@kernel
def _list_candidates(
    users: Rows, samples: Rows, start: int, stop: int
) -> list[tuple[int, int, int]]:
    """Return two indices of users and a frame wherever their published boxes are on course.

    users are of one intersection. Only every _SCAN_STEP_FRAMES-th frame is examined, the same ones
    wherever start is.
    """
    candidates = []
    active, is_fast = np.empty(len(users), np.int64), np.empty(len(users), np.bool_)
    motions = np.empty((5, len(users)), np.float32)  # the position, the velocity and the extent
    clearances = np.empty(len(users), np.float32)
    for frame in range(start + -start % _SCAN_STEP_FRAMES, stop, _SCAN_STEP_FRAMES):
        count = 0
        for index, user in enumerate(users):
            if user["first_frame"] <= frame < get_stop_frame(user):
                box = get_box(samples, user, frame)
                motions[0, count], motions[1, count] = box.x_m, box.y_m
                motions[2, count], motions[3, count] = box.vx_m_s, box.vy_m_s
                motions[4, count] = box.half_length_m + box.half_width_m
                motions[4, count] += get_margin(samples, user, frame)
                is_moving = get_speed(box) > 0.75 * _MIN_VEHICLE_SPEED_M_S
                active[count], is_fast[count] = index, is_moving and user["class_index"] <= BUS
                count += 1
        for first in range(count):
            if not is_fast[first]:
                continue
            _measure_clearances(motions, first, count, clearances)
            for second in range(count):
                if clearances[second] < 0 and (second > first or not is_fast[second]):
                    a, b = active[min(first, second)], active[max(first, second)]
                    boxes = get_box(samples, users[a], frame), get_box(samples, users[b], frame)
                    margin_m = _sum_margins(samples, users[a], users[b], frame)
                    if compute_gap(*boxes) < _MAX_UNSMOOTHED_GAP_M + margin_m:
                        candidates.append((a, b, frame))
    candidates.sort()
    return candidates


@internal_kernel
def _summarize_series(series: Rows, first_frame: int, episode: Any) -> None:
    """Fill the time to collision, the frame and the first four features of episode."""
    smoothed_frames = live_frames = sustained_score = max_weight = 0.0
    sustained_gap_m = 1.0
    for index, item in enumerate(series):
        smoothed_frames += item["weight"]
        live_frames += item["live_score"]
        item["weight"] *= item["live_score"] + 0.05
        if item["separation_m"] < _POSITION_ERROR_M:  # A contact would be a guess.
            item["weight"] *= _CONTACT_WEIGHT
        max_weight = max(max_weight, item["weight"])
        if index + _SUSTAINED_FRAMES <= len(series):
            score, gap_m = 1.0, -1.0
            for later in series[index : index + _SUSTAINED_FRAMES]:
                score, gap_m = min(score, later["live_score"]), max(gap_m, later["gap_m"])
            sustained_score = max(sustained_score, score)
            sustained_gap_m = min(sustained_gap_m, gap_m)
    episode["min_time_to_collision_s"] = math.inf
    for index, item in enumerate(series):
        if (
            item["weight"] >= _MIN_WEIGHT_SHARE * max_weight
            and item["time_s"] < episode["min_time_to_collision_s"]
        ):
            episode["min_time_to_collision_s"] = item["time_s"]
            episode["frame"] = first_frame + index
    features = episode["features"]
    features[0], features[1] = math.log(smoothed_frames + 1e-9), math.log(live_frames + 0.2)
    features[2], features[3] = sustained_score, sustained_gap_m


@internal_kernel
def _judge_episode(
    samples: Rows,
    live: LiveHazards,
    first: Any,
    second: Any,
    frames: tuple[int, int],
    series: Rows,
    episode: Any,
) -> None:
    """Fill episode from the frames between the two of frames. series is workspace."""
    start, stop = frames
    separation_m, episode["max_speed_m_s"] = 2.0, 0.0
    for frame in range(start, stop):
        a, b = smooth_box(samples, first, frame), smooth_box(samples, second, frame)
        p, q = samples[get_index(first, frame)], samples[get_index(second, frame)]
        item = series[frame - start]
        item["gap_m"], item["time_s"] = compute_gap(a, b), estimate_time_to_collision(a, b)
        item["gap_m"] *= _MAX_GAP_M / (_MAX_GAP_M + _sum_margins(samples, first, second, frame))
        item["live_score"], item["weight"] = _get_live_score(live, frame, p["id"], q["id"]), 0.0
        item["separation_m"] = measure_separation(a, b)
        separation_m = min(separation_m, item["separation_m"])
        radius_m = math.sqrt(max(a.x_m**2 + a.y_m**2, b.x_m**2 + b.y_m**2))
        if radius_m > SCORED_RADIUS_M:
            item["live_score"], item["gap_m"] = 0.0, 1.0
        elif (
            _get_vehicle_speed(first, second, a, b) > _MIN_VEHICLE_SPEED_M_S
            and item["gap_m"] < _MAX_GAP_M
        ):
            item["weight"] = min(p["score"], q["score"]) / (
                1 + math.exp(item["gap_m"] / _GAP_ERROR_M)
            )
            episode["max_speed_m_s"] = max(episode["max_speed_m_s"], get_speed(a), get_speed(b))
        else:
            item["gap_m"] = max(item["gap_m"], _MAX_GAP_M)
    _summarize_series(series[: stop - start], start, episode)
    a = smooth_box(samples, first, episode["frame"])
    b = smooth_box(samples, second, episode["frame"])
    features = episode["features"]
    features[4], features[5] = max(separation_m, -0.5), min(get_speed(a), get_speed(b), 3.0)
    features[6] = math.log(min(first["frame_count"], second["frame_count"], 50))
    features[7] = max(first["class_index"], second["class_index"]) == PEDESTRIAN
    features[8] = min(features[4], _POSITION_ERROR_M)
    is_first_faster = _get_vehicle_speed(first, first, a, a) > _get_vehicle_speed(
        second, second, b, b
    )
    frame = episode["frame"]
    deceleration_m_s2, features[11] = measure_manoeuvre(
        samples, first if is_first_faster else second, frame
    )
    features[9] = _sum_margins(samples, first, second, frame)
    features[10] = features[9] * deceleration_m_s2
    evasion_m_s = abs(
        measure_relative_velocity(samples, first, second, frame + _EVASION_LAG_FRAMES)
        - measure_relative_velocity(samples, first, second, frame - _EVASION_LEAD_FRAMES)
    )
    features[12], features[13] = evasion_m_s * (1 - features[7]), evasion_m_s * features[7]


@kernel
def find_episodes(
    trajectories: Trajectories, live: LiveHazards, first_frame: int, stop_frame: int
) -> Rows:
    """Return the episodes from first_frame to before stop_frame, as rows of EPISODE."""
    users, samples = trajectories.road_users, trajectories.samples
    episodes, count = np.empty(64, EPISODE), 0
    series = np.empty(_LEAD_FRAMES + _JUDGED_FRAMES, _SERIES)
    scan_start, scan_stop, offset = first_frame - _MARGIN_FRAMES, stop_frame + _MARGIN_FRAMES, 0
    for end in range(1, len(users) + 1):
        if end < len(users) and users[end]["intersection"] == users[offset]["intersection"]:
            continue
        pair, frame = (-1, -1), 0  # frame is the first that no episode of pair has examined
        for a, b, start in _list_candidates(users[offset:end], samples, scan_start, scan_stop):
            first, second = users[offset + a], users[offset + b]
            common_start = max(first["first_frame"], second["first_frame"])
            common_stop = min(get_stop_frame(first), get_stop_frame(second))
            if (a, b) != pair:
                pair, frame = (a, b), max(common_start, scan_start)
            if start < frame or not _is_on_course(samples, first, second, start):
                continue
            while start > frame and _is_on_course(samples, first, second, start - 1):
                start -= 1
            last, frame = start, start + 1
            while frame < min(common_stop, last + _MAX_PAUSE_FRAMES + 1):
                last = frame if _is_on_course(samples, first, second, frame) else last
                frame += 1
            episode = episodes[count]
            frames = max(start - _LEAD_FRAMES, common_start), min(frame, start + _JUDGED_FRAMES)
            _judge_episode(samples, live, first, second, frames, series, episode)
            episode["a"], episode["b"] = offset + a, offset + b
            if (
                episode["features"][0] > math.log(_MIN_SMOOTHED_FRAMES)
                and first_frame <= episode["frame"] < stop_frame
            ):
                count += 1
            if count == len(episodes):
                episodes = np.concatenate((episodes, episodes))
        offset = end
    return episodes[:count]
