"""Finds each vehicle's passage through an intersection, and each crossing of a crosswalk.

Periods that include the start of a passage agree on its frame. find_truncated_users says where a
period starts too late for that.
"""

import cmath
import math
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CYCLIST, PEDESTRIAN
from polefuse.jit import internal_kernel, kernel
from polefuse.results.row_types import Rows
from polefuse.studies.trajectories import MAX_GAP_FRAMES, MAX_OUTAGE_FRAMES, Trajectories

# The directions are those of travel, and x_m and y_m give the point of entry. sample is the index
# in Trajectories.samples of the closest approach to the centre, or of the step across a line.
VEHICLE_PASSAGE: Final = np.dtype(
    [("road_user", "i8"), ("frame", "i8"), ("sample", "i8")]
    + [(name, "f8") for name in ("entry_rad", "exit_rad", "x_m", "y_m")]
)
CROSSING: Final = np.dtype([(name, "i8") for name in ("road_user", "frame", "sample", "line")])
# The middle of a crosswalk: a segment through (x_m, y_m), in the direction of the road.
COUNTING_LINE: Final = np.dtype(
    [("intersection", "i8")]
    + [(name, "f8") for name in ("x_m", "y_m", "direction_rad", "half_length_m")]
)
# A passage has its frame at most this long before the sample that completes it.
MAX_COMPLETION_FRAMES: Final = 60
_INNER_RADIUS_M: Final = 20.0
_OUTER_RADIUS_M: Final = 26.0
# A turn in a slip lane or at a wide median stays outside _INNER_RADIUS_M. It counts if it crosses
# this circle twice, in lanes within _MAX_LANE_OFFSET_M of the centre, which excludes driveways.
_WIDE_OUTER_RADIUS_M: Final = 38.0
_MAX_LANE_OFFSET_M: Final = 17.0
_MAX_WIDE_TURN_COSINE: Final = math.cos(math.radians(45))
_MAX_U_TURN_COSINE, _MAX_U_TURN_RADIUS_M = math.cos(math.radians(135)), 24.0
# A trajectory that starts or ends inside _OUTER_RADIUS_M must show this much of the passage.
_MIN_APPROACH_M, _MIN_DEPARTURE_M, _CENTRE_RADIUS_M = 2.0, 6.0, 7.0
_MIN_TRAVEL_M: Final = 12.0
_DIRECTION_FRAMES: Final = 5
_MIN_DIRECTION_SPEED_M_S: Final = 1.0
_CHORD_M, _CONFIRMING_COSINE = 4.0, math.cos(math.radians(45))
_MIN_LANE_SPEED_M_S, _MIN_LANE_COSINE = 3.0, math.cos(math.radians(10))
_DUPLICATE_FRAMES: Final = 30
# A pedestrian has crossed once they have been this far from the line on both sides.
_CROSSING_DISTANCE_M: Final = 2.5
# A vehicle that has come this much closer to the centre has shown its leg.
_FULL_APPROACH_M: Final = 8.0


@internal_kernel
def _get_radius(sample: Any) -> float:
    return math.sqrt(sample["x_m"] ** 2 + sample["y_m"] ** 2)


@internal_kernel
def _estimate_direction(samples: Rows, index: int, step: int) -> float:
    """Return the direction of travel at index. step, 1 or -1, leads towards the centre."""
    vx = vy = 0.0
    nearby = samples[max(index - _DIRECTION_FRAMES, 0) : index + _DIRECTION_FRAMES + 1]
    for sample in nearby:
        vx, vy = vx + sample["vx_m_s"], vy + sample["vy_m_s"]
    if math.hypot(vx, vy) >= _MIN_DIRECTION_SPEED_M_S * len(nearby):
        return math.atan2(vy, vx)
    # The heading of a standing vehicle may be reversed or unknown, so its path must confirm it.
    start, x_m, y_m = samples[index], 0.0, 0.0
    while 0 <= index < len(samples) and math.hypot(x_m, y_m) < _CHORD_M:
        x_m = step * (samples[index]["x_m"] - start["x_m"])
        y_m = step * (samples[index]["y_m"] - start["y_m"])
        index += step
    if x_m * start["cosine"] + y_m * start["sine"] > _CONFIRMING_COSINE * math.hypot(x_m, y_m):
        return math.atan2(start["sine"], start["cosine"])
    return math.atan2(y_m, x_m)


@internal_kernel
def _find_closest_sample(samples: Rows, start: int, last: int) -> int:
    closest = start
    for index in range(start, last + 1):
        if _get_radius(samples[index]) < _get_radius(samples[closest]):
            closest = index
    return closest


@internal_kernel
def _is_departing(sample: Any, closest_radius_m: float) -> bool:
    """Return whether sample moves outwards, far enough beyond the closest approach."""
    radius_m = _get_radius(sample)
    return bool(
        radius_m > max(closest_radius_m, _CENTRE_RADIUS_M) + _MIN_DEPARTURE_M
        and sample["x_m"] * sample["vx_m_s"] + sample["y_m"] * sample["vy_m_s"]
        > _MIN_DIRECTION_SPEED_M_S * radius_m
    )


@internal_kernel
def _find_completion(samples: Rows, closest: int, last: int) -> int:
    """Return the first sample after closest that shows the departure, or else last."""
    for index in range(closest, last):
        if _is_departing(samples[index], _get_radius(samples[closest])):
            return index
    return last


@internal_kernel
def _is_passage(samples: Rows, entry: int, last: int) -> bool:
    index = _find_closest_sample(samples, entry, last)
    closest, departure = samples[index], samples[_find_completion(samples, index, last)]
    radius_m, travel_m = _get_radius(closest), 0.0
    for end in (samples[entry], samples[last]):
        travel_m += math.hypot(end["x_m"] - closest["x_m"], end["y_m"] - closest["y_m"])
    has_approach = _get_radius(samples[entry]) > radius_m + _MIN_APPROACH_M
    return (
        (has_approach or radius_m < _CENTRE_RADIUS_M)
        and _get_radius(departure) > radius_m + _MIN_DEPARTURE_M
        and travel_m > _MIN_TRAVEL_M
    )


@internal_kernel
def _measure_offset(sample: Any, direction_rad: float) -> float:
    """Return the distance from the centre of the line through sample."""
    sine, cosine = math.sin(direction_rad), math.cos(direction_rad)
    return float(abs(sample["x_m"] * sine - sample["y_m"] * cosine))


@internal_kernel
def _is_counted(samples: Rows, entry: int, last: int, is_wide: bool) -> bool:
    """Return whether the samples from entry to last are a passage or, with is_wide, a wide turn."""
    if last - entry < 2:
        return False
    radius_m = _get_radius(samples[_find_closest_sample(samples, entry, last)])
    is_inside = radius_m < _INNER_RADIUS_M
    if is_inside == is_wide or not _is_passage(samples, entry, last):
        return False
    entry_rad, exit_rad = (
        _estimate_direction(samples, entry, 1),
        _estimate_direction(samples, last, -1),
    )
    offset_m = max(
        _measure_offset(samples[entry], entry_rad), _measure_offset(samples[last], exit_rad)
    )
    cosine = math.cos(exit_rad - entry_rad)
    is_turn = cosine < _MAX_WIDE_TURN_COSINE and offset_m < _MAX_LANE_OFFSET_M
    is_mid_block = cosine < _MAX_U_TURN_COSINE and radius_m > _MAX_U_TURN_RADIUS_M
    return is_inside or (is_turn and not is_mid_block)


@internal_kernel
def _find_observed_sample(samples: Rows, index: int) -> int:
    """Return the first sample from index on that is not interpolated."""
    while index < len(samples) - 1 and samples[index]["score"] == 0:
        index += 1
    return index


@internal_kernel
def _precedes_outage(samples: Rows, index: int) -> bool:
    """Return whether a period may end before the sample that continues the one at index."""
    is_observed = samples[index]["score"] > 0
    return bool(is_observed and _find_observed_sample(samples, index + 1) - index > MAX_GAP_FRAMES)


@internal_kernel
def _is_second_box(trajectories: Trajectories, index: int, other_index: int, frame: int) -> bool:
    """Return whether, around frame, road user index mostly lies on the longer-lived other_index."""
    user, other = trajectories.road_users[index], trajectories.road_users[other_index]
    if (user["frame_count"], index) >= (other["frame_count"], other_index):
        return False
    first = max(user["first_frame"], other["first_frame"], frame - _DUPLICATE_FRAMES)
    stop = min(user["first_frame"] + user["frame_count"], frame + _DUPLICATE_FRAMES)
    stop, overlap_count = min(stop, other["first_frame"] + other["frame_count"]), 0
    for current in range(first, stop):
        sample = trajectories.samples[user["start"] + current - user["first_frame"]]
        box = trajectories.samples[other["start"] + current - other["first_frame"]]
        x_m, y_m = sample["x_m"] - box["x_m"], sample["y_m"] - box["y_m"]
        cosine, sine = box["cosine"], box["sine"]
        overlap_count += (
            abs(x_m * cosine + y_m * sine) < (user["length_m"] + other["length_m"]) / 2.5
            and abs(y_m * cosine - x_m * sine) < (user["width_m"] + other["width_m"]) / 2.5
        )
    return bool(2 * overlap_count > max(stop - first, 0))


@kernel
def find_vehicle_passages(trajectories: Trajectories) -> Rows:
    """Return the passages of vehicles and cyclists, each at its closest approach to the centre."""
    users, found = trajectories.road_users, []
    for user_index, user in enumerate(users):
        if user["class_index"] == PEDESTRIAN:
            continue
        samples = trajectories.samples[user["start"] : user["start"] + user["frame_count"]]
        for outer_radius_m in (_OUTER_RADIUS_M, _WIDE_OUTER_RADIUS_M):
            entry, is_wide = 0, outer_radius_m == _WIDE_OUTER_RADIUS_M
            for index in range(len(samples)):
                has_ended = (
                    _get_radius(samples[index]) > outer_radius_m or index == len(samples) - 1
                )
                # A period that ends in an outage counts a passage there.
                if has_ended or _precedes_outage(samples, index):
                    is_counted = _is_counted(samples, entry, index, is_wide)
                    if is_counted:
                        found.append((user_index, entry, index))
                    entry = index if has_ended or is_counted else entry
    passages = np.empty(len(found), VEHICLE_PASSAGE)
    for index, (user_index, entry, last) in enumerate(found):
        user, passage = users[user_index], passages[index]
        samples = trajectories.samples[user["start"] : user["start"] + user["frame_count"]]
        closest = _find_closest_sample(samples, entry, last)
        end = _find_completion(samples, closest, last)
        dated = _find_closest_sample(samples, max(entry, end - MAX_COMPLETION_FRAMES), end)
        dated = _find_observed_sample(samples, dated)  # The archive may lack the other frames.
        passage["road_user"], passage["frame"] = user_index, user["first_frame"] + dated
        passage["sample"] = user["start"] + closest
        passage["entry_rad"] = _estimate_direction(samples, entry, 1)
        passage["exit_rad"] = _estimate_direction(samples, last, -1)
        passage["x_m"], passage["y_m"] = samples[entry]["x_m"], samples[entry]["y_m"]
    count, start = 0, 0
    unique = np.empty_like(passages)
    for index, passage in enumerate(passages):
        intersection, is_duplicate = users[passage["road_user"]]["intersection"], False
        start = (
            start if users[passages[start]["road_user"]]["intersection"] == intersection else index
        )
        for other in passages[start:]:
            if users[other["road_user"]]["intersection"] != intersection:
                break
            if abs(other["frame"] - passage["frame"]) < _DUPLICATE_FRAMES:
                is_duplicate |= _is_second_box(
                    trajectories, passage["road_user"], other["road_user"], passage["frame"]
                )
        unique[count] = passage
        count += not is_duplicate
    return unique[:count]


@kernel
def find_crossings(trajectories: Trajectories, lines: Rows) -> Rows:
    """Return the pedestrians' crossings of lines, which are sorted by intersection."""
    found, keys = [], lines["intersection"].copy()
    for user_index, user in enumerate(trajectories.road_users):
        if user["class_index"] != PEDESTRIAN:
            continue
        samples = trajectories.samples[user["start"] : user["start"] + user["frame_count"]]
        for line_index in range(np.searchsorted(keys, user["intersection"]), len(lines)):
            line = lines[line_index]
            if line["intersection"] != user["intersection"]:
                break
            cosine, sine = math.cos(line["direction_rad"]), math.sin(line["direction_rad"])
            side, previous_m, crossing, is_on_line = 0.0, 0.0, 0, False
            for index in range(len(samples)):
                x_m, y_m = samples[index]["x_m"] - line["x_m"], samples[index]["y_m"] - line["y_m"]
                across_m = y_m * cosine - x_m * sine
                if (across_m < 0) != (previous_m < 0):
                    crossing, is_on_line = (
                        index,
                        abs(x_m * cosine + y_m * sine) < line["half_length_m"],
                    )
                if abs(previous_m := across_m) > _CROSSING_DISTANCE_M:
                    if side * across_m < 0 and is_on_line:
                        dated = max(crossing, index - MAX_COMPLETION_FRAMES)
                        frame = user["first_frame"] + _find_observed_sample(samples, dated)
                        found.append((user_index, frame, user["start"] + crossing, line_index))
                    side = across_m
    crossings = np.empty(len(found), CROSSING)
    for index, item in enumerate(found):
        row = crossings[index]
        row["road_user"], row["frame"], row["sample"], row["line"] = item
    return crossings


@internal_kernel
def _leaves_without_approach(samples: Rows, first_index: int, has_ended: bool) -> bool:
    """Return whether a vehicle may complete, from first_index on, a passage begun before samples.

    has_ended says that samples end before their period does.
    """
    last, is_moving = 0, False
    is_wide = _get_radius(samples[0]) >= _INNER_RADIUS_M
    outer_radius_m = _WIDE_OUTER_RADIUS_M if is_wide else _OUTER_RADIUS_M
    while last < len(samples) - 1 and _get_radius(samples[last]) <= outer_radius_m:
        last += 1
        is_moving |= last >= first_index and _is_departing(samples[last], 0.0)
    closest = samples[_find_closest_sample(samples, 0, last)]
    has_left = last >= first_index and (has_ended or last < len(samples) - 1)
    is_near = _get_radius(samples[0]) - _get_radius(closest) < _FULL_APPROACH_M
    return last > 0 and is_near and (is_moving or has_left)


@internal_kernel
def _leaves_line(samples: Rows, first_index: int, line: Any) -> bool:
    """Return whether a pedestrian starts on line, and first leaves it from first_index on."""
    cosine, sine = math.cos(line["direction_rad"]), math.sin(line["direction_rad"])
    for index in range(len(samples)):
        x_m, y_m = samples[index]["x_m"] - line["x_m"], samples[index]["y_m"] - line["y_m"]
        if not index and abs(x_m * cosine + y_m * sine) > line["half_length_m"] + _CHORD_M:
            return False
        if abs(y_m * cosine - x_m * sine) > _CROSSING_DISTANCE_M:
            return index >= first_index
    return False


@kernel
def find_truncated_users(
    trajectories: Trajectories, lines: Rows, start_frame: int, stop_frame: int, counted_frame: int
) -> NDArray[np.bool_]:
    """Return by road user whether counting it from counted_frame on needs earlier samples.

    trajectories cover start_frame to stop_frame. lines are sorted by intersection.
    """
    is_truncated = np.zeros(len(trajectories.road_users), np.bool_)
    keys = lines["intersection"].copy()
    users, intersection, occupied_frame = trajectories.road_users, -1, start_frame
    for index, user in enumerate(users):
        if user["intersection"] != intersection:  # The period may start in an outage.
            intersection, occupied_frame = user["intersection"], start_frame + MAX_OUTAGE_FRAMES
            for other in users[index:]:
                if other["intersection"] != intersection:
                    break
                occupied_frame = min(occupied_frame, other["first_frame"])
        if user["first_frame"] > occupied_frame + MAX_GAP_FRAMES:
            continue
        samples = trajectories.samples[user["start"] : user["start"] + user["frame_count"]]
        first_index = counted_frame - user["first_frame"]
        if user["class_index"] != PEDESTRIAN:
            has_ended = user["first_frame"] + user["frame_count"] < stop_frame
            is_truncated[index] = _leaves_without_approach(samples, first_index, has_ended)
            continue
        for line in lines[np.searchsorted(keys, user["intersection"]) :]:
            if line["intersection"] != user["intersection"]:
                break
            is_truncated[index] |= _leaves_line(samples, first_index, line)
    return is_truncated


@kernel
def estimate_grid_angles(trajectories: Trajectories, intersections: Rows) -> Rows:
    """Return by how much the streets of each of the sorted intersections are turned, in radians."""
    sums = np.zeros(len(intersections), np.complex128)
    for user in trajectories.road_users:
        row = np.searchsorted(intersections, user["intersection"])
        for sample in trajectories.samples[user["start"] : user["start"] + user["frame_count"] : 5]:
            velocity = complex(sample["vx_m_s"], sample["vy_m_s"])
            square = sample["vx_m_s"] ** 2 + sample["vy_m_s"] ** 2
            if square > _MIN_DIRECTION_SPEED_M_S**2 and _get_radius(sample) > _INNER_RADIUS_M:
                sums[row] += (velocity * velocity) * (velocity * velocity) / square**2
    return np.angle(sums) / 4


@kernel
def measure_lane_offsets(trajectories: Trajectories, intersections: Rows, grids_rad: Rows) -> Rows:
    """Return how far from the first and the second axis of each grid its outermost lane runs."""
    offsets_m = np.zeros((len(intersections), 2))
    for user in trajectories.road_users:
        if user["class_index"] in (PEDESTRIAN, CYCLIST):
            continue
        row = np.searchsorted(intersections, user["intersection"])
        rotation = cmath.rect(1.0, -grids_rad[row])
        least_m, counts = np.full(2, _INNER_RADIUS_M), np.zeros(2, np.int64)  # A track can drift.
        for sample in trajectories.samples[user["start"] : user["start"] + user["frame_count"] : 5]:
            velocity = complex(sample["vx_m_s"], sample["vy_m_s"]) * rotation
            position = complex(sample["x_m"], sample["y_m"]) * rotation
            axis = int(abs(velocity.imag) > abs(velocity.real))
            offset_m = abs(position.real if axis else position.imag)
            speed_m_s = abs(velocity.imag if axis else velocity.real)
            is_in_lane = speed_m_s > max(_MIN_LANE_SPEED_M_S, _MIN_LANE_COSINE * abs(velocity))
            if is_in_lane and abs(position) > _OUTER_RADIUS_M and offset_m < _INNER_RADIUS_M:
                least_m[axis], counts[axis] = min(least_m[axis], offset_m), counts[axis] + 1
        for axis in range(2):
            if counts[axis] > 1:
                offsets_m[row, axis] = max(offsets_m[row, axis], least_m[axis])
    return offsets_m
