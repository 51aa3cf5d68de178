"""Counts the road users that two poles see alike under a candidate pose, and not under another.

Single points match by chance in any traffic. A road user counts only if the other pole's points
follow its track over some distance, and the members of a crowd count as one.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.matching import measure_length, measure_square
from polefuse.fusion.calibration.proposals.point_kernels import match_points
from polefuse.fusion.calibration.proposals.views import Pose, View, transform_points
from polefuse.fusion.calibration.state import VEHICLE_CATEGORY
from polefuse.fusion.poles import find_bearing_bin
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_MIN_POINT_COUNT: Final = 3
_OFFSET_POINT_COUNT: Final = 64
# A point that misses a track by less than this beyond its gate shows another road user beside it.
_NEAR_MISS_M: Final = 2.5
_MIN_MATCHED_SHARE: Final = 0.75  # of the points that match or nearly miss a followed track
# The following are for the other road users, and for vehicles.
_FULL_TRAVELS_M: Final = (10.0, 20.0)  # a shorter track counts in proportion
_MIN_LOG_RATIOS: Final = (-1.0, -math.inf)  # one pole alone may watch a pavement
_MIN_TRAVEL_SHARE: Final = 0.35
# Under a wrong pose, a vehicle's track is followed if another passes within _GATE_S of it.
# So its chance rate is _GATE_S over its headway, within these limits.
_GATE_S: Final = 0.22
_MIN_CHANCE_RATE: Final = 0.02
_MAX_CHANCE_RATE: Final = 0.12  # and the rate of the other road users
_MIN_ARRIVAL_CHANCE_RATE: Final = 0.035  # adjacent lanes get their platoons from one signal
_LANE_HALF_WIDTH_M: Final = 1.8
_MIN_DETECTION_RATE: Final = 0.25  # at which a track is followed under the right pose
_MAX_RECENT_LOSS: Final = 5  # in points
_WORSE_SHARE: Final = 0.6  # of a track's score under the other pose
_CLOSER_SHARE: Final = 0.95
# Such a track is closer under the right pose in about nine of ten cases, and under a wrong one in
# four. If they all travel one way, an offset explains as much as a latency, so they count little.
_CLOSER_LOG_RATIOS: Final = -1.8, 0.8
_MAX_ONE_WAY_LOG_RATIO: Final = 1.5
_MAX_TWO_WAY_RESULTANT: Final = 0.6
_LOST_TRACK_COST: Final = 3.0
_ONE_WAY_COSINE: Final = 0.8
_QUEUE_SPEED_M_S: Final = 5.0
_RESTART_SPEED_M_S: Final = 0.5  # above its lowest one

_ARRIVAL_DTYPE: Final = np.dtype(
    [
        ("min_speed_m_s", np.float64),
        *((name, np.bool_) for name in ("was_fast", "is_slow", "has_ended")),
    ],
    align=True,
)
# Sums over some points of one track.
_SUBSET_DTYPE: Final = np.dtype(
    [
        *((name, np.float64) for name in ("count", "near_count", "crowd_size", "score")),
        ("position_m", np.complex128),
        ("square_m2", np.float64),
    ]
)
# One track of a reference pole.
_TRACK_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("object_id", "is_vehicle", "count")),
        *((name, np.complex128) for name in ("position_m", "velocity_m_s")),  # means
        *((name, np.float64) for name in ("time_s", "chance_rate")),
        # Weights of at most 1.
        ("gained", np.float64),  # only the candidate follows it
        ("lost", np.float64),  # only the current pose follows it
        ("visible", np.float64),  # the candidate should follow it, and the current pose does not
        ("closer", np.float64),  # both follow it; negative if the current pose is the closer one
    ]
)


def count_matches(view: View, pose: Pose, reference: RecordArray, point_count: int) -> int:
    """Return how many of the newest point_count points of view match reference under pose."""
    moved = transform_points(view.points[-point_count:], pose, False)
    return int(np.count_nonzero(match_points(moved, reference)["score"]))


def measure_offset(view: View, reference: RecordArray) -> float:
    """Return the length of the mean residual of the recent points of view that match reference."""
    matches = match_points(transform_points(view.points, view.pose, False), reference)
    residuals_m = matches["residual_m"][matches["score"] > 0][-_OFFSET_POINT_COUNT:]
    return float(abs(residuals_m.sum()) / max(len(residuals_m), 1))


@kernel
def _list_tracks(reference: RecordArray) -> tuple[RecordArray, NDArray[np.int64]]:
    """Return one record per object ID, and the index of each point's record."""
    tracks, count = np.empty(len(reference), _TRACK_DTYPE), 0
    indices = np.empty(len(reference), np.int64)
    for row, point in enumerate(reference):
        index = count - 1
        while index >= 0 and tracks[index].object_id != point.object_id:
            index -= 1
        if index < 0:
            index, track, count = count, tracks[count], count + 1
            track.object_id, track.is_vehicle = point.object_id, point.category == VEHICLE_CATEGORY
            track.count = track.time_s = track.position_m = track.velocity_m_s = 0
        indices[row], track = index, tracks[index]
        track.count += 1
        gain = 1 / track.count
        track.time_s += gain * (point.time_s - track.time_s)
        track.position_m += gain * (point.position_m - track.position_m)
        track.velocity_m_s += gain * (point.velocity_m_s - track.velocity_m_s)
    return tracks[:count], indices


@internal_kernel
def _add_point(subset: Record, point: Record) -> None:
    subset.count += 1
    subset.position_m += point.position_m
    subset.square_m2 += measure_square(complex(point.position_m))


@internal_kernel
def _weigh_travel(subset: Record, track: Record) -> float:
    if subset.count < _MIN_POINT_COUNT:
        return 0.0
    variance_m2 = (
        subset.square_m2 - measure_square(subset.position_m) / subset.count
    ) / subset.count
    # Points that are uniform along a line have a variance of a twelfth of its squared length.
    share = math.sqrt(12 * max(variance_m2, 0.0)) / _FULL_TRAVELS_M[track.is_vehicle]
    return min(share, 1.0) * (share > _MIN_TRAVEL_SHARE)


@internal_kernel
def _weigh_followers(subset: Record, track: Record) -> float:
    is_followed = subset.count >= _MIN_MATCHED_SHARE * subset.near_count
    return float(
        _weigh_travel(subset, track) * is_followed * subset.count / max(subset.crowd_size, 1)
    )


@internal_kernel
def _add_matches(
    subsets: RecordArray, matches: RecordArray, reference: RecordArray, indices: NDArray[np.int64]
) -> None:
    for match in matches:
        if measure_square(match.residual_m) < (match.gate_m + _NEAR_MISS_M) ** 2:
            subset = subsets[indices[match.row]]
            subset.near_count += 1
            if match.score > 0:
                _add_point(subset, reference[match.row])
                subset.crowd_size += match.crowd_size
                subset.score += match.score


@internal_kernel
def _compute_chance_rate(tracks: RecordArray, track: Record) -> float:
    """Return it for a vehicle, from the time to the second nearest track in its lane."""
    speed_m_s = measure_length(track.velocity_m_s)
    axis = track.velocity_m_s.conjugate() * (1 / (speed_m_s + 1e-9))
    nearest_s = second_s = math.inf
    for other in tracks:
        offset_m = (other.position_m - track.position_m) * axis
        travel_s = offset_m.real / max(speed_m_s, _QUEUE_SPEED_M_S)
        headway_s = abs(travel_s - (other.time_s - track.time_s))
        is_in_lane = (
            abs(offset_m.imag) < _LANE_HALF_WIDTH_M and (other.velocity_m_s * axis).real >= 0
        )
        if is_in_lane and headway_s > 3 * _GATE_S:  # An occluded vehicle has several tracks.
            nearest_s, second_s = (
                min(nearest_s, headway_s),
                min(max(nearest_s, headway_s), second_s),
            )
    return min(max(_GATE_S / second_s, _MIN_CHANCE_RATE), _MAX_CHANCE_RATE)


@internal_kernel
def _find_onset(new: RecordArray, old: RecordArray) -> int:
    """Return the index of the point from which new is better than old by the most."""
    total = lowest = highest = 0.0
    start = peak = 0
    for index in range(len(new)):
        if total < lowest:
            lowest, highest, start, peak = total, total, index, index
        elif total > highest:
            highest, peak = total, index
        total += new[index].score - old[index].score
    # A pose that was right before a change must not count the road users of that time.
    return peak if total < highest - _MAX_RECENT_LOSS else start


@kernel
def compare_poses(
    points: RecordArray,
    old_pose: Pose,
    pose: Pose,
    seen_ranges_m: NDArray[np.float32],
    reference: RecordArray,
) -> RecordArray:
    """Return the tracks of reference, weighed from the time after which pose beats old_pose.

    If the poses are the same, every track that they follow counts as gained.
    """
    moved = transform_points(points, pose, False)
    new = match_points(moved, reference)
    old_count = 0 if pose == old_pose else len(reference)
    old = match_points(transform_points(points, old_pose, False), reference[:old_count])
    start, (tracks, indices) = _find_onset(new, old), _list_tracks(reference)
    subsets = np.zeros(3 * len(tracks), _SUBSET_DTYPE)
    new_subsets, old_subsets, visible_subsets = (
        subsets,
        subsets[len(tracks) :],
        subsets[2 * len(tracks) :],
    )
    _add_matches(new_subsets, new[start:], reference, indices)
    _add_matches(old_subsets, old[start:], reference, indices)
    inverse = 1 / pose.factor
    for row, point in enumerate(reference[: len(reference) * (len(points) > 0)]):
        offset_m = (point.position_m - pose.origin_m) * inverse
        index = find_bearing_bin(offset_m.real, offset_m.imag * (1 - 2 * pose.is_mirrored))
        is_visible = measure_square(offset_m) < seen_ranges_m[point.category, index] ** 2
        if is_visible and point.time_s >= moved[start].time_s:
            _add_point(visible_subsets[indices[row]], point)
    for index, track in enumerate(tracks):
        new_weight, new_score = (
            _weigh_followers(new_subsets[index], track),
            new_subsets[index].score,
        )
        old_weight, old_score = (
            _weigh_followers(old_subsets[index], track),
            old_subsets[index].score,
        )
        track.gained = new_weight * (old_score < _WORSE_SHARE * new_score)
        track.lost = old_weight * (new_score < _WORSE_SHARE * old_score)
        sign = int(old_score < _CLOSER_SHARE * new_score) - int(
            new_score < _CLOSER_SHARE * old_score
        )
        track.closer = sign * min(new_weight, old_weight) * (track.gained + track.lost == 0)
        is_missed = new_weight + old_weight == 0
        track.visible = track.gained + is_missed * _weigh_travel(visible_subsets[index], track)
        is_rated = track.is_vehicle and track.visible > 0
        track.chance_rate = _compute_chance_rate(tracks, track) if is_rated else _MAX_CHANCE_RATE
    return tracks


def count_tracks(view: View, pose: Pose, reference: RecordArray) -> RecordArray:
    """Return compare_poses of view.pose and pose."""
    return compare_poses(view.points, view.pose, pose, view.seen_ranges_m, reference)


@kernel
def select_arrivals(reference: RecordArray) -> RecordArray:
    """Return the points of each vehicle until it starts again in a queue.

    A vehicle that was never seen at speed has points only until it is known to be slow.
    """
    tracks, indices = _list_tracks(reference)
    selected, count, arrivals = np.empty_like(reference), 0, np.zeros(len(tracks), _ARRIVAL_DTYPE)
    for row, point in enumerate(reference):
        arrival, speed_m_s = arrivals[indices[row]], measure_length(point.velocity_m_s)
        arrival.was_fast |= speed_m_s >= _QUEUE_SPEED_M_S
        if arrival.is_slow:
            arrival.has_ended |= speed_m_s > arrival.min_speed_m_s + _RESTART_SPEED_M_S
            arrival.min_speed_m_s = min(arrival.min_speed_m_s, speed_m_s)
        # A new slot's speed is low and uncertain, which must not end its track.
        elif speed_m_s + 2 * math.sqrt(point.velocity_m2_s2) < _QUEUE_SPEED_M_S:
            arrival.is_slow, arrival.min_speed_m_s = True, speed_m_s
            arrival.has_ended = not arrival.was_fast
        selected[count] = point
        count += not arrival.has_ended or point.category != VEHICLE_CATEGORY
    return selected[:count]


def count_arrivals(
    view: View, pose: Pose, reference: RecordArray, counts_stops: bool
) -> RecordArray:
    """Count tracks only until they stand, because adjacent queues leave a signal alike.

    Without counts_stops, they end when they are slow. Opposite approaches also stop at one red.
    """
    points = select_arrivals(reference)
    if not counts_stops:
        speeds_m_s = abs(points["velocity_m_s"]) + 2 * np.sqrt(points["velocity_m2_s2"])
        is_other = points["category"] != VEHICLE_CATEGORY
        points = points.compress(is_other | (speeds_m_s >= _QUEUE_SPEED_M_S))
    tracks = count_tracks(view, pose, points)
    tracks["chance_rate"] = np.maximum(tracks["chance_rate"], _MIN_ARRIVAL_CHANCE_RATE)
    return tracks


def merge_tracks(items: list[RecordArray]) -> RecordArray:
    """Return tracks in which a road user that several reference poles see appears once."""
    tracks: RecordArray = np.frombuffer(bytearray().join(map(bytes, items)), _TRACK_DTYPE)
    order = np.lexsort((-tracks["lost"], -tracks["gained"]))
    return tracks.take(order[np.unique(tracks["object_id"][order], return_index=True)[1]])


@kernel
def compute_log_ratio(tracks: RecordArray) -> float:
    """Return the binomial log-likelihood ratio of the gained tracks, against chance."""
    total = 0.0
    for is_vehicle in range(2):
        gained_count = visible_count = log_ratio = 0.0
        for track in tracks:
            if track.is_vehicle == is_vehicle:
                gained_count, visible_count = (
                    gained_count + track.gained,
                    visible_count + track.visible,
                )
                total -= _LOST_TRACK_COST * track.lost
        rate = min(max(gained_count / max(visible_count, 1e-6), _MIN_DETECTION_RATE), 0.95)
        for track in tracks:
            if track.is_vehicle == is_vehicle and track.visible > 0:
                log_ratio += track.gained * math.log(rate / track.chance_rate)
                missed_weight = track.visible - track.gained
                log_ratio += missed_weight * math.log((1 - rate) / (1 - track.chance_rate))
        total += max(log_ratio, _MIN_LOG_RATIOS[is_vehicle])
    return total


def weigh_closer_tracks(tracks: RecordArray) -> float:
    """Return the log-likelihood ratio of a small latency, by a sign test on the shared tracks."""
    weights = np.maximum(tracks["closer"], 0)
    log_ratio = float(
        np.dot(_CLOSER_LOG_RATIOS, [(weights - tracks["closer"]).sum(), weights.sum()])
    )
    resultant = abs(weights @ np.exp(1j * np.angle(tracks["velocity_m_s"])))
    limit = (
        math.inf if resultant < _MAX_TWO_WAY_RESULTANT * weights.sum() else _MAX_ONE_WAY_LOG_RATIO
    )
    return min(max(log_ratio, -_MAX_ONE_WAY_LOG_RATIO), limit)


@kernel
def is_one_way(tracks: RecordArray) -> bool:
    """Return whether less than about one gained road user travels in another direction."""
    total, other_count = 0j, 0.0
    for track in tracks:
        total += track.velocity_m_s * (track.gained / (measure_length(track.velocity_m_s) + 1e-9))
    for track in tracks:
        product = track.velocity_m_s * total.conjugate()
        other_count += track.gained * (product.real < _ONE_WAY_COSINE * measure_length(product))
    return other_count < 0.7
