"""One trajectory per road user: tracks without clutter, joined where the ID changed."""

import cmath
import math
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.jit import internal_kernel, kernel
from polefuse.results.row_types import Rows
from polefuse.results.tables import SIGMA_STEP_CM
from polefuse.studies.tracks import Tracks

# A road user has the samples start to start + frame_count, one per frame from first_frame on.
ROAD_USER: Final = np.dtype(
    [
        (name, "i8")
        for name in ("intersection", "class_index", "first_frame", "frame_count", "start")
    ]
    + [("length_m", "f8"), ("width_m", "f8")]
)
# cosine and sine are those of the heading, and sigma_m is the root mean square of the position's
# error. score is 0 in an interpolated sample.
SAMPLE: Final = np.dtype(
    [(name, "f4") for name in ("x_m", "y_m", "vx_m_s", "vy_m_s", "cosine", "sine", "score")]
    + [("sigma_m", "f4"), ("id", "u4")]
)
# The rows of a track from its first object with _MIN_SCORE_PERMILLE to its last.
_FRAGMENT: Final = np.dtype(
    [(name, "i8") for name in ("intersection", "first_row", "last_row", "successor")]
    + [("has_predecessor", "?")],
    align=True,
)
_MAX_HEADING_CENTIRAD: Final = 315
_HEADINGS_RAD: Final = np.arange(-_MAX_HEADING_CENTIRAD, _MAX_HEADING_CENTIRAD + 1) / 100
_COSINES, _SINES = np.cos(_HEADINGS_RAD), np.sin(_HEADINGS_RAD)
_MAX_PEDESTRIAN_SIZE_M: Final = 0.8
_MIN_SCORE_PERMILLE, _CONFIDENT_SCORE_PERMILLE = 250, 500
_MIN_CONFIDENT_COUNT: Final = 3
# A pedestrian may instead have this many objects with _MIN_SCORE_PERMILLE.
_MIN_FAINT_COUNT: Final = 10
MAX_GAP_FRAMES: Final = 30
# Fusion renews its IDs after a gap, so one that keeps its direction is continued for longer.
_MAX_ONWARD_GAP_FRAMES: Final = 60
# A standing road user is also continued across a period without any object, such as an outage.
MAX_OUTAGE_FRAMES: Final = 300
_MAX_STANDING_SPEED_CM_S: Final = 100
_MAX_OVERLAP_FRAMES: Final = 10
# After this many frames without results, fusion may publish a prediction that no sensor confirms.
_MIN_BLIND_FRAMES: Final = 5
_MAX_PREDICTION_FRAMES: Final = 20
# A new track has its velocity after this many objects.
_SETTLING_ROW_COUNT: Final = 3
# The error that is allowed in the position at which a fragment continues another.
_LINK_DISTANCE_M: Final = 2.5
_PEDESTRIAN_LINK_DISTANCE_M: Final = 1.0
_LINK_DRIFT_M_S: Final = 1.0
_MIN_ONWARD_SPEED_M_S, _ONWARD_LIMIT_SHARE = 0.5, 0.6
_LINK_SPEED_DIFFERENCE_M_S: Final = 4.0
_LINK_ACCELERATION_M_S2: Final = 4.0


class Trajectories(NamedTuple):
    """road_users is sorted by intersection."""

    road_users: Rows  # of ROAD_USER
    samples: Rows  # of SAMPLE


@internal_kernel
def _find_confirmed_stop(tracks: Tracks, start: int, stop: int) -> int:
    """Return stop, or the row from which the track only fades after frames without results."""
    scores = tracks.objects["score_permille"]
    if scores[stop - 1] >= _MIN_SCORE_PERMILLE:
        return stop
    for row in range(stop - 1, start, -1):
        if tracks.frames[row] - tracks.frames[row - 1] > _MIN_BLIND_FRAMES:
            return row
        is_old = tracks.frames[stop - 1] - tracks.frames[row] > _MAX_PREDICTION_FRAMES
        if is_old or scores[row] > scores[row - 1]:
            break
    return stop


@kernel
def _find_fragments(tracks: Tracks) -> Rows:
    fragments, count = np.zeros(len(tracks.intersections), _FRAGMENT), 0
    for track in range(len(fragments)):
        first_row, last_row, confident_count, faint_count = -1, -1, 0, 0
        start = tracks.offsets[track]
        for row in range(start, _find_confirmed_stop(tracks, start, tracks.offsets[track + 1])):
            score_permille = tracks.objects[row]["score_permille"]
            if score_permille >= _MIN_SCORE_PERMILLE:
                first_row, last_row = row if first_row < 0 else first_row, row
                faint_count += tracks.objects[row]["class_index"] == PEDESTRIAN
            confident_count += score_permille >= _CONFIDENT_SCORE_PERMILLE
        if confident_count >= _MIN_CONFIDENT_COUNT or faint_count >= _MIN_FAINT_COUNT:
            fragment = fragments[count]
            fragment["intersection"], fragment["successor"] = tracks.intersections[track], -1
            fragment["first_row"], fragment["last_row"] = first_row, last_row
            count += 1
    return fragments[:count]


@internal_kernel
def _compute_link_cost(last: Any, first: Any, gap_s: float) -> float:
    """Return a cost below 1 if the object first may be the object last, gap_s later."""
    is_pedestrian = last["class_index"] == PEDESTRIAN
    if is_pedestrian != (first["class_index"] == PEDESTRIAN):
        return math.inf
    velocities = (
        complex(last["vx_cm_s"], last["vy_cm_s"]) / 100,
        complex(first["vx_cm_s"], first["vy_cm_s"]) / 100,
    )
    # The chord of an arc is longer than the mean of the velocities at its ends suggests.
    half_turn_rad = min(abs(cmath.phase(velocities[1] * velocities[0].conjugate())) / 2, 1.0) + 1e-6
    chord_m = gap_s * (velocities[0] + velocities[1]) / 2 * math.tan(half_turn_rad) / half_turn_rad
    step_m = complex(first["x_cm"] - last["x_cm"], first["y_cm"] - last["y_cm"]) / 100
    change_m_s = abs(velocities[1] - velocities[0])
    if change_m_s > _LINK_SPEED_DIFFERENCE_M_S + _LINK_ACCELERATION_M_S2 * abs(gap_s):
        return math.inf
    limit_m = _PEDESTRIAN_LINK_DISTANCE_M if is_pedestrian else _LINK_DISTANCE_M
    return abs(step_m - chord_m) / (limit_m + _LINK_DRIFT_M_S * abs(gap_s))


@internal_kernel
def _is_standing(item: Any) -> bool:
    return abs(complex(item["vx_cm_s"], item["vy_cm_s"])) < _MAX_STANDING_SPEED_CM_S


@internal_kernel
def _compute_onward_cost(last: Any, first: Any, gap_s: float) -> float:
    """Like _compute_link_cost, but stricter, and infinite unless both move in one direction."""
    before = complex(last["vx_cm_s"], last["vy_cm_s"]) / 100
    after = complex(first["vx_cm_s"], first["vy_cm_s"]) / 100
    if (before * after.conjugate()).real < _MIN_ONWARD_SPEED_M_S**2:
        return math.inf
    return _compute_link_cost(last, first, gap_s) / _ONWARD_LIMIT_SHARE


@kernel
def _is_outage(tracks: Tracks, intersection: int, start: int, stop: int) -> bool:
    """Return whether under MAX_GAP_FRAMES frames from start to stop have any object."""
    is_occupied = np.zeros(stop - start, np.bool_)
    for track in range(len(tracks.intersections)):
        if tracks.intersections[track] == intersection:
            for row in range(tracks.offsets[track], tracks.offsets[track + 1]):
                is_object = tracks.objects[row]["score_permille"] >= _MIN_SCORE_PERMILLE
                if is_object and start <= tracks.frames[row] < stop:
                    is_occupied[tracks.frames[row] - start] = True
    return bool(is_occupied.sum() < MAX_GAP_FRAMES)


@kernel
def _list_links(tracks: Tracks, fragments: Rows) -> list[tuple[float, int, int]]:
    """Return the cost, the earlier fragment and the later fragment of each plausible link.

    A link across an outage costs more than any other.
    """
    links = []
    frames, start = tracks.frames, 0
    first_frames, last_frames = frames[fragments["first_row"]], frames[fragments["last_row"]]
    for earlier in range(len(fragments)):
        if fragments[earlier]["intersection"] != fragments[start]["intersection"]:
            start = earlier
        for later in range(start, len(fragments)):
            if fragments[later]["intersection"] != fragments[start]["intersection"]:
                break
            gap = first_frames[later] - last_frames[earlier]
            if (
                -_MAX_OVERLAP_FRAMES <= gap <= MAX_OUTAGE_FRAMES
                and first_frames[later] > first_frames[earlier]
                and last_frames[later] > last_frames[earlier]
            ):
                last = tracks.objects[fragments[earlier]["last_row"]]
                first = tracks.objects[fragments[later]["first_row"]]
                is_long = gap > MAX_GAP_FRAMES
                row = fragments[later]["first_row"] + _SETTLING_ROW_COUNT
                row = min(row, fragments[later]["last_row"])
                if is_long and gap <= _MAX_ONWARD_GAP_FRAMES:
                    gap_s = (frames[row] - last_frames[earlier]) * FRAME_PERIOD_S
                    cost = _compute_onward_cost(last, tracks.objects[row], gap_s)
                    if cost < 1:
                        links.append((cost + 1, earlier, later))
                if is_long and not (_is_standing(last) and _is_standing(first)):
                    continue
                cost = _compute_link_cost(last, first, 0.0 if is_long else gap * FRAME_PERIOD_S)
                if _MIN_BLIND_FRAMES < gap <= MAX_GAP_FRAMES:
                    gap_s = (frames[row] - last_frames[earlier]) * FRAME_PERIOD_S
                    cost = min(cost, _compute_link_cost(last, tracks.objects[row], gap_s))
                key, frame = fragments[earlier]["intersection"], last_frames[earlier] + 1
                if cost < 1 and (not is_long or _is_outage(tracks, key, frame, frame + gap - 1)):
                    links.append((cost + is_long, earlier, later))
    return links


@internal_kernel
def _interpolate_samples(samples: Rows, start: int, stop: int) -> None:
    """Fill the samples between those at start and stop."""
    first, last = samples[start], samples[stop]
    for index in range(start + 1, stop):
        sample, share = samples[index], (index - start) / (stop - start)
        sample["x_m"] = first["x_m"] + share * (last["x_m"] - first["x_m"])
        sample["y_m"] = first["y_m"] + share * (last["y_m"] - first["y_m"])
        sample["vx_m_s"] = first["vx_m_s"] + share * (last["vx_m_s"] - first["vx_m_s"])
        sample["vy_m_s"] = first["vy_m_s"] + share * (last["vy_m_s"] - first["vy_m_s"])
        nearest = first if share < 0.5 else last
        sample["cosine"], sample["sine"] = nearest["cosine"], nearest["sine"]
        sample["score"], sample["id"] = 0, first["id"]
        sample["sigma_m"] = max(first["sigma_m"], last["sigma_m"])


@internal_kernel
def _fill_samples(
    tracks: Tracks, fragments: Rows, index: int, user: Any, samples: Rows, sums: NDArray[np.float64]
) -> None:
    """Copy fragment index and its successors. sums gets each class's weight, length and width."""
    previous = user["start"] - 1
    while index >= 0:
        for row in range(fragments[index]["first_row"], fragments[index]["last_row"] + 1):
            current = user["start"] + tracks.frames[row] - user["first_frame"]
            if current <= previous:
                continue
            item, sample = tracks.objects[row], samples[current]
            sample["x_m"], sample["y_m"] = 0.01 * item["x_cm"], 0.01 * item["y_cm"]
            sample["vx_m_s"], sample["vy_m_s"] = 0.01 * item["vx_cm_s"], 0.01 * item["vy_cm_s"]
            heading = min(max(item["heading_centirad"] + _MAX_HEADING_CENTIRAD, 0), len(_SINES) - 1)
            sample["cosine"], sample["sine"], sample["id"] = (
                _COSINES[heading],
                _SINES[heading],
                item["id"],
            )
            squared_steps = (
                np.int64(item["sigma_x_steps"]) ** 2 + np.int64(item["sigma_y_steps"]) ** 2
            )
            sample["sigma_m"] = 0.01 * SIGMA_STEP_CM * math.sqrt(squared_steps)
            sample["score"] = weight = 0.001 * item["score_permille"]
            sums[item["class_index"], 0] += weight
            sums[item["class_index"], 1] += weight * (item["length_dm"] + item["extra_length_dm"])
            sums[item["class_index"], 2] += weight * item["width_dm"]
            if current > previous + 1:
                _interpolate_samples(samples, previous, current)
            previous = current
        index = fragments[index]["successor"]


@kernel
def _join_fragments(tracks: Tracks, fragments: Rows) -> tuple[Rows, Rows]:
    heads = np.flatnonzero(~fragments["has_predecessor"])
    users, sample_count = np.zeros(len(heads), ROAD_USER), 0
    for index, head in enumerate(heads):
        user, tail = users[index], head
        while fragments[tail]["successor"] >= 0:
            tail = fragments[tail]["successor"]
        user["intersection"], user["start"] = fragments[head]["intersection"], sample_count
        user["first_frame"] = tracks.frames[fragments[head]["first_row"]]
        user["frame_count"] = tracks.frames[fragments[tail]["last_row"]] - user["first_frame"] + 1
        sample_count += user["frame_count"]
    samples, sums = np.empty(sample_count, SAMPLE), np.empty((CLASS_COUNT, 3))
    for index, head in enumerate(heads):
        user, sums[:] = users[index], 0
        _fill_samples(tracks, fragments, int(head), user, samples, sums)
        best = 0
        for class_index in range(CLASS_COUNT):
            best = class_index if sums[class_index, 0] > sums[best, 0] else best
        user["class_index"] = best
        max_size_m = _MAX_PEDESTRIAN_SIZE_M if best == PEDESTRIAN else math.inf
        user["length_m"] = min(0.1 * sums[best, 1] / sums[best, 0], max_size_m)
        user["width_m"] = min(0.1 * sums[best, 2] / sums[best, 0], max_size_m)
    return users, samples


def build_trajectories(tracks: Tracks) -> Trajectories:
    """Return the road users of tracks. Each has one class and size, and no gap."""
    fragments = _find_fragments(tracks)
    successors, has_predecessor = fragments["successor"], fragments["has_predecessor"]
    for _, earlier, later in sorted(_list_links(tracks, fragments)):
        if successors[earlier] < 0 and not has_predecessor[later]:
            successors[earlier], has_predecessor[later] = later, True
    return Trajectories(*_join_fragments(tracks, fragments))
