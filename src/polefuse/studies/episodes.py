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
    get_speed,
    get_stop_frame,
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
    "has_long_vehicle",  # whose box errs most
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
_MAX_CLOSING_M_PER_FRAME: Final = 4.0
_SCAN_STEP_FRAMES: Final = 3
_MIN_SMOOTHED_FRAMES: Final = 0.5
_LONG_VEHICLE_M: Final = 7.0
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
def _measure_clearance(a: Box, b: Box) -> float:
    """Return a quick lower bound on compute_gap."""
    x_m, y_m, vx, vy = b.x_m - a.x_m, b.y_m - a.y_m, b.vx_m_s - a.vx_m_s, b.vy_m_s - a.vy_m_s
    time_s = min(max(-(x_m * vx + y_m * vy) / (vx * vx + vy * vy + 1e-9), 0.0), HAZARD_HORIZON_S)
    extent_m = a.half_length_m + a.half_width_m + b.half_length_m + b.half_width_m
    return float(math.sqrt((x_m + time_s * vx) ** 2 + (y_m + time_s * vy) ** 2) - extent_m)


@internal_kernel
def _is_on_course(samples: Rows, first: Any, second: Any, frame: int) -> bool:
    a, b = smooth_box(samples, first, frame), smooth_box(samples, second, frame)
    is_fast = _get_vehicle_speed(first, second, a, b) > _MIN_VEHICLE_SPEED_M_S
    return bool(is_fast and compute_gap(a, b) < _MAX_GAP_M)


@internal_kernel
def _find_episode_start(samples: Rows, first: Any, second: Any, start: int, stop: int) -> int:
    """Return the first frame from start on in which the pair is on course, or else stop."""
    frame = start
    while True:
        frame += -frame % _SCAN_STEP_FRAMES  # the same frames, wherever the period starts
        if frame >= stop:
            return stop
        a, b = get_box(samples, first, frame), get_box(samples, second, frame)
        clearance_m = _measure_clearance(a, b)
        if (
            clearance_m < 0
            and _get_vehicle_speed(first, second, a, b) > 0.75 * _MIN_VEHICLE_SPEED_M_S
            and compute_gap(a, b) < _MAX_UNSMOOTHED_GAP_M
            and _is_on_course(samples, first, second, frame)
        ):
            while frame > start and _is_on_course(samples, first, second, frame - 1):
                frame -= 1
            return frame
        frame += 1 + int(max(clearance_m, 0.0) / _MAX_CLOSING_M_PER_FRAME)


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
    features[9] = max(first["length_m"], second["length_m"]) > _LONG_VEHICLE_M


@kernel
def find_episodes(
    trajectories: Trajectories, live: LiveHazards, first_frame: int, stop_frame: int
) -> Rows:
    """Return the episodes from first_frame to before stop_frame, as rows of EPISODE."""
    users, samples = trajectories.road_users, trajectories.samples
    episodes, count = np.empty(64, EPISODE), 0
    series = np.empty(_LEAD_FRAMES + _JUDGED_FRAMES, _SERIES)
    for first_index, first in enumerate(users):
        for second_index in range(first_index + 1, len(users)):
            second = users[second_index]
            if second["intersection"] != first["intersection"]:
                break
            if min(first["class_index"], second["class_index"]) > BUS:
                continue
            common_start = max(first["first_frame"], second["first_frame"])
            common_stop = min(get_stop_frame(first), get_stop_frame(second))
            frame = max(common_start, first_frame - _MARGIN_FRAMES)
            scan_stop = min(common_stop, stop_frame + _MARGIN_FRAMES)
            while frame < scan_stop:
                start = last = _find_episode_start(samples, first, second, frame, scan_stop)
                if start == scan_stop:
                    break
                frame = start + 1
                while frame < min(common_stop, last + _MAX_PAUSE_FRAMES + 1):
                    last = frame if _is_on_course(samples, first, second, frame) else last
                    frame += 1
                episode = episodes[count]
                frames = max(start - _LEAD_FRAMES, common_start), min(frame, start + _JUDGED_FRAMES)
                _judge_episode(samples, live, first, second, frames, series, episode)
                episode["a"], episode["b"] = first_index, second_index
                if (
                    episode["features"][0] > math.log(_MIN_SMOOTHED_FRAMES)
                    and first_frame <= episode["frame"] < stop_frame
                ):
                    count += 1
                if count == len(episodes):
                    episodes = np.concatenate((episodes, episodes))
    return episodes[:count]
