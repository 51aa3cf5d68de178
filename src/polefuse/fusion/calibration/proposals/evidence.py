"""Counts the road users that two poles see alike under a candidate pose, and not under another.

Single points match by chance in any traffic. A road user counts only if the other pole's points
follow its track over some distance, and the members of a crowd count as one.
"""

import math
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.proposals.point_kernels import Matches, match_points
from polefuse.fusion.calibration.proposals.views import Pose, View
from polefuse.fusion.calibration.state import VEHICLE_CATEGORY
from polefuse.fusion.slots import RecordArray

_MIN_POINT_COUNT: Final = 3
_OFFSET_POINT_COUNT: Final = 64
# A point that misses a track by less than this beyond its gate shows another road user beside it.
_NEAR_MISS_M: Final = 2.5
_MIN_MATCHED_SHARE: Final = 0.75  # of the points that match or nearly miss a followed track
# The following are for the other road users, and for vehicles.
_FULL_TRAVELS_M: Final = np.array([10.0, 20.0])  # a shorter track counts in proportion
_MIN_TRAVEL_SHARE: Final = 0.35
# Under a wrong pose, a vehicle's track is followed if another passes within _GATE_S of it.
# So its chance rate is _GATE_S over its headway, within these limits.
_GATE_S: Final = 0.22
_MIN_CHANCE_RATE: Final = 0.02
_MAX_CHANCE_RATE: Final = 0.12  # and the rate of the other road users
_MIN_ARRIVAL_CHANCE_RATE: Final = 0.035  # adjacent lanes get their platoons from one signal
_LANE_HALF_WIDTH_M: Final = 1.8
_MIN_DETECTION_RATE: Final = 0.25  # at which a track is followed under the right pose
_MIN_LOG_RATIOS: Final = (-1.0, -math.inf)  # one pole alone may watch a pavement
_MAX_RECENT_LOSS: Final = 5  # in points
_WORSE_SHARE: Final = 0.6  # of a track's score under the other pose
_LOST_TRACK_COST: Final = 3.0
_ONE_WAY_COSINE: Final = 0.8
_QUEUE_SPEED_M_S: Final = 5.0


class TrackCounts(NamedTuple):
    """By the tracks of one reference pole, each as a weight of at most 1."""

    object_ids: NDArray[np.uint32]
    is_vehicle: NDArray[np.bool_]
    directions: NDArray[np.complex128]  # of travel, with unit length
    chance_rates: NDArray[np.float64]
    gained: NDArray[np.float64]  # only the candidate follows it
    lost: NDArray[np.float64]  # only the current pose follows it
    visible: NDArray[np.float64]  # the candidate should follow it, and the current pose does not


def find_matched_points(view: View, pose: Pose, tracks: RecordArray) -> NDArray[np.bool_]:
    """Return which points of view match tracks under pose."""
    return match_points(pose.transform_points(view.points), tracks).scores > 0


def measure_offset(view: View, tracks: RecordArray) -> float:
    """Return the length of the mean residual of the recent points of view that match tracks."""
    matches = match_points(view.pose.transform_points(view.points), tracks)
    residuals_m = matches.residuals_m[matches.scores > 0][-_OFFSET_POINT_COUNT:]
    return float(abs(residuals_m.sum()) / max(len(residuals_m), 1))


def _weigh_tracks(
    tracks: RecordArray, indices: NDArray[np.int64], rows: NDArray[np.int64], count: int
) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Return by track index the weight of the travel among tracks[rows], and their number."""
    indices, counts = indices[rows], np.bincount(indices[rows], minlength=count)
    positions_m, means_m = tracks["position_m"][rows].astype(complex), np.zeros(count, complex)
    np.add.at(means_m, indices, positions_m / counts[indices])
    is_vehicle = tracks["category"][rows] == VEHICLE_CATEGORY
    offsets = abs(positions_m - means_m[indices]) / _FULL_TRAVELS_M[is_vehicle.view(np.int8)]
    # Points that are uniform along a line have a variance of a twelfth of its squared length.
    shares = np.sqrt(12 * np.bincount(indices, offsets**2 / counts[indices], count))
    is_counted = (shares > _MIN_TRAVEL_SHARE) & (counts >= _MIN_POINT_COUNT)
    return np.minimum(shares, 1) * is_counted, counts


def _follow_tracks(
    tracks: RecordArray, indices: NDArray[np.int64], matches: Matches, count: int
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return by track index the weight with which matches follow it, and their total score."""
    is_matched = matches.scores > 0
    weights, counts = _weigh_tracks(tracks, indices, matches.rows[is_matched], count)
    is_near = abs(matches.residuals_m) < matches.gates_m + _NEAR_MISS_M
    near_counts = np.bincount(indices[matches.rows[is_near]], minlength=count)
    sizes = np.bincount(indices[matches.rows[is_matched]], matches.crowd_sizes[is_matched], count)
    weights *= (counts >= _MIN_MATCHED_SHARE * near_counts) * counts / np.maximum(sizes, 1)
    scores = np.bincount(indices[matches.rows[is_matched]], matches.scores[is_matched], count)
    return weights, scores.astype(np.float64)


def _average_tracks(values: NDArray[Any], indices: NDArray[np.int64]) -> NDArray[np.complex128]:
    sums = np.bincount(indices, values.real) + 1j * np.bincount(indices, values.imag)
    return np.asarray(sums / np.bincount(indices))


def _measure_headways(tracks: RecordArray, indices: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return by track index the time to the second nearest track in its lane, at its speed."""
    times_s, positions_m, velocities_m_s = (
        _average_tracks(tracks[name], indices) for name in ("time_s", "position_m", "velocity_m_s")
    )
    speeds_m_s = np.maximum(abs(velocities_m_s), _QUEUE_SPEED_M_S)
    axes = np.exp(-1j * np.angle(velocities_m_s))[:, None]
    offsets_m = (positions_m - positions_m[:, None]) * axes
    headways_s = abs(offsets_m.real / speeds_m_s[:, None] - (times_s - times_s[:, None]).real)
    is_in_lane = (abs(offsets_m.imag) < _LANE_HALF_WIDTH_M) & ((velocities_m_s * axes).real >= 0)
    # A vehicle that was occluded has several tracks.
    is_in_lane &= headways_s > 3 * _GATE_S
    headways_s = np.pad(np.where(is_in_lane, headways_s, np.inf), (0, 2), constant_values=np.inf)
    return np.sort(headways_s[:-2])[:, 1]


def count_tracks(view: View, pose: Pose, tracks: RecordArray) -> TrackCounts:
    """Compare pose with view.pose, from the time after which pose is better by the most points.

    If they are the same, every track that pose follows counts as gained.
    """
    moved = pose.transform_points(view.points)
    new = match_points(moved, tracks)
    old = match_points(
        view.pose.transform_points(view.points), tracks[: 0 if pose == view.pose else None]
    )
    totals = np.append(0, (new.scores - old.scores).cumsum())
    start = int(totals[:-1].argmin())
    # A pose that was right before a change must not count the road users of that time.
    if totals[-1] < totals[start:].max() - _MAX_RECENT_LOSS:
        start = int(totals[start:-1].argmax()) + start
    new, old = (Matches._make(field[start:] for field in item) for item in (new, old))
    object_ids, first_rows, indices = np.unique(tracks["object_id"], True, True)
    new_weights, new_scores = _follow_tracks(tracks, indices, new, len(object_ids))
    old_weights, old_scores = _follow_tracks(tracks, indices, old, len(object_ids))
    gained = new_weights * (old_scores < _WORSE_SHARE * new_scores)
    is_visible = view.find_visible_points(tracks, pose)
    is_visible &= tracks["time_s"] >= moved["time_s"][start]
    visible = _weigh_tracks(tracks, indices, np.flatnonzero(is_visible), len(object_ids))[0]
    visible *= (new_weights == 0) & (old_weights == 0)
    is_vehicle = tracks["category"][first_rows] == VEHICLE_CATEGORY
    lost = old_weights * (new_scores < _WORSE_SHARE * old_scores)
    directions = np.exp(1j * np.angle(_average_tracks(tracks["velocity_m_s"], indices)))
    rates = np.where(is_vehicle, _GATE_S / _measure_headways(tracks, indices), _MAX_CHANCE_RATE)
    rates = rates.clip(_MIN_CHANCE_RATE, _MAX_CHANCE_RATE)
    return TrackCounts(object_ids, is_vehicle, directions, rates, gained, lost, visible + gained)


def merge_counts(items: list[TrackCounts]) -> TrackCounts:
    """Return counts in which a road user that several reference poles see appears once."""
    counts = TrackCounts._make(map(np.concatenate, zip(*items, strict=True)))
    order = np.lexsort((-counts.lost, -counts.gained))
    rows = order[np.unique(counts.object_ids[order], return_index=True)[1]]
    return TrackCounts._make(field[rows] for field in counts)


def compute_log_ratio(counts: TrackCounts) -> float:
    """Return the binomial log-likelihood ratio of the gained tracks, against chance."""
    total = -_LOST_TRACK_COST * counts.lost.sum()
    for is_vehicle, min_log_ratio in enumerate(_MIN_LOG_RATIOS):
        rows = counts.is_vehicle == is_vehicle
        gained, visible, chances = (
            counts.gained[rows],
            counts.visible[rows],
            counts.chance_rates[rows],
        )
        rate = min(max(gained.sum() / max(visible.sum(), 1e-6), _MIN_DETECTION_RATE), 0.95)
        log_ratio = gained @ np.log(rate / chances)
        log_ratio += (visible - gained) @ np.log((1 - rate) / (1 - chances))
        total += max(log_ratio, min_log_ratio)
    return float(total)


def is_one_way(counts: TrackCounts) -> bool:
    """Return whether less than about one gained road user travels in another direction."""
    total = counts.gained @ counts.directions
    is_other = (counts.directions * total.conjugate()).real < _ONE_WAY_COSINE * abs(total)
    return bool(counts.gained[is_other].sum() < 0.7)


def count_arrivals(view: View, pose: Pose, tracks: RecordArray) -> TrackCounts:
    """Count tracks up to where each vehicle slows down. Adjacent queues leave a signal alike."""
    # A new slot's speed is low and uncertain, which must not end its track.
    speeds_m_s = abs(tracks["velocity_m_s"]) + 2 * np.sqrt(tracks["velocity_m2_s2"])
    is_slow = speeds_m_s < _QUEUE_SPEED_M_S
    is_slow &= tracks["category"] == VEHICLE_CATEGORY
    indices = np.unique(tracks["object_id"], return_inverse=True)[1]
    ends_s = np.full(len(tracks), np.inf)
    np.minimum.at(ends_s, indices[is_slow], tracks["time_s"][is_slow])
    counts = count_tracks(view, pose, tracks.compress(tracks["time_s"] < ends_s[indices]))
    return counts._replace(chance_rates=np.maximum(counts.chance_rates, _MIN_ARRIVAL_CHANCE_RATE))
