"""The baseline for fusion: cluster detections across poles, then track at constant velocity."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S
from polefuse.jit import kernel

# A detection in sector coordinates. Vectors are x + iy.
POINT_DTYPE: Final = np.dtype(
    [
        ("position_m", np.complex128),
        ("direction", np.complex128),  # unit vector of the line of sight
        ("variances_m2", np.float64, 2),  # along and across the line of sight
        ("radial_speed_m_s", np.float64),
        ("speed_precision_s2_m2", np.float64),  # 0 if not measured
        ("heading", np.complex128),  # unit vector times precision; 0 if not measured
        ("probability", np.float64),
        ("age_s", np.float64),
        ("class_votes", np.float64, CLASS_COUNT),
        ("source", np.int64),  # the sensor
    ],
    align=True,
)
TRACK_DTYPE: Final = np.dtype(
    [
        ("id", np.int64),
        ("frame", np.int64),
        ("state", np.float64, 4),  # x, y, vx, vy
        ("covariance", np.float64, (4, 4)),
        ("heading", np.complex128),  # moving sum of its points' headings
        ("support", np.float64),  # moving average of the summed probability of its clusters
        ("missed_count", np.int64),
        ("class_votes", np.float64, CLASS_COUNT),
    ],
    align=True,
)
_NONE: Final = -1
_OUTLIER_GATE: Final = 9.0  # squared standard deviations
_MAX_OFFSET_M: Final = 12.0
_HEADING_RETENTION: Final = 0.7


class TrackerParameters(NamedTuple):
    min_probability: float = 0.5
    # Two points agree within cluster_distance_m plus cluster_sigmas of their standard deviation.
    cluster_distance_m: float = 0.5
    cluster_sigmas: float = 1.5
    # This share of that distance applies to a further point of a source, such as a part of a bus.
    repeat_share: float = 0.0
    gate_m: float = 1.0  # likewise for a cluster and a track, with 2 standard deviations
    variance_scale: float = 1.0
    variance_floor_m2: float = 0.01
    speed_variance_scale: float = 3.0
    acceleration_noise_m2_s3: float = 1.0
    initial_speed_m_s: float = 4.0
    support_gain: float = 0.25
    max_missed_count: float = 6.0


TRACKER_CHOICES: Final[Mapping[str, Sequence[float]]] = {
    "min_probability": (0.1, 0.3, 0.5, 0.7, 0.85, 0.95),
    "cluster_distance_m": (0.1, 0.25, 0.5, 1.0, 1.5, 2.5, 4.0),
    "cluster_sigmas": (0.0, 0.7, 1.5, 2.5, 3.5),
    "repeat_share": (0.0, 0.3, 0.6, 1.0),
    "gate_m": (0.25, 0.5, 1.0, 1.5, 2.5),
    "variance_scale": (0.03, 0.1, 0.3, 1.0, 3.0),
    "variance_floor_m2": (0.001, 0.01, 0.05, 0.3),
    "speed_variance_scale": (0.3, 1.0, 3.0, 10.0, 100.0),
    "acceleration_noise_m2_s3": (0.1, 0.3, 1.0, 3.0, 10.0, 30.0),
    "initial_speed_m_s": (1.0, 2.0, 4.0, 10.0),
    "support_gain": (0.03, 0.06, 0.12, 0.25, 0.5),
    "max_missed_count": (2.0, 4.0, 6.0, 10.0, 20.0),
}


def search_parameters(
    start: Mapping[str, float],
    choices: Mapping[str, Sequence[float]],
    compute_score: Callable[[dict[str, float]], float],
    min_gain: float = 0.0,
    pass_count: int = 2,
) -> dict[str, float]:
    """Move one parameter at a time along its ordered choices while the score gains min_gain."""
    scores: dict[tuple[float, ...], float] = {}

    def get_score(values: dict[str, float]) -> float:
        if (key := tuple(values.values())) not in scores:
            scores[key] = compute_score(values)
        return scores[key]

    best = dict(start)
    for name in list(choices) * pass_count:
        index = choices[name].index(best[name])
        for values in choices[name][index + 1 :], choices[name][:index][::-1]:
            for value in values:
                if get_score(best | {name: value}) <= get_score(best) + min_gain:
                    break
                best[name] = value
    return best


@kernel
def _compute_variance_along(point: Any, offset_m: complex) -> float:
    alignment = (offset_m * point.direction.conjugate()).real ** 2 / (abs(offset_m) ** 2 + 1e-12)
    return float(alignment * point.variances_m2[0] + (1 - alignment) * point.variances_m2[1])


@kernel
def _compute_track_variance(track: Any, offset_m: complex) -> float:
    x, y, covariance = offset_m.real, offset_m.imag, track.covariance
    variance = x * x * covariance[0, 0] + 2 * x * y * covariance[0, 1] + y * y * covariance[1, 1]
    return float(variance / (x * x + y * y + 1e-12))


@kernel
def _apply_measurement(track: Any, model: tuple[float, ...], value: float, variance: float) -> None:
    """Apply the Kalman update for value = model @ state + noise. An outlier gets less weight."""
    state, covariance, cross = track.state, track.covariance, np.zeros(4)
    for row in range(4):
        for column in range(4):
            cross[row] += covariance[row, column] * model[column]
        value -= model[row] * state[row]
        variance += model[row] * cross[row]
    variance = max(variance, value**2 / _OUTLIER_GATE)
    for row in range(4):
        state[row] += cross[row] * value / variance
        for column in range(4):
            covariance[row, column] -= cross[row] * cross[column] / variance


@kernel
def _update_track(track: Any, point: Any, parameters: TrackerParameters) -> None:
    for axis in range(2):
        unit = point.direction * (1j if axis else 1 + 0j)
        model = unit.real, unit.imag, -point.age_s * unit.real, -point.age_s * unit.imag
        variance_m2 = parameters.variance_scale * point.variances_m2[axis]
        value_m = (point.position_m * unit.conjugate()).real
        _apply_measurement(track, model, value_m, variance_m2 + parameters.variance_floor_m2)
    if point.speed_precision_s2_m2:
        model = 0.0, 0.0, point.direction.real, point.direction.imag
        variance_m2_s2 = parameters.speed_variance_scale / point.speed_precision_s2_m2
        _apply_measurement(track, model, point.radial_speed_m_s, variance_m2_s2)
    track.heading += point.heading
    for index in range(CLASS_COUNT):
        track.class_votes[index] += point.class_votes[index]
    track.support += parameters.support_gain * point.probability


@kernel
def _cluster_points(
    points: NDArray[Any], parameters: TrackerParameters
) -> tuple[NDArray[Any], NDArray[np.int64]]:
    """Return the clusters as tracks at rest, and each point's cluster.

    The most precise free point starts a cluster, which repeatedly takes the nearest free point.
    """
    clusters, count = np.zeros(len(points), TRACK_DTYPE), 0
    labels, is_repeat = np.full(len(points), _NONE), np.zeros(len(points), np.bool_)
    priorities = np.empty(len(points))
    for row, point in enumerate(points):
        priorities[row] = point.variances_m2[0] / point.probability**4
    for seed in priorities.argsort():
        if labels[seed] != _NONE or points[seed].probability < parameters.min_probability:
            continue
        cluster, nearest = clusters[count], seed
        cluster.state[0], cluster.state[1] = (
            points[seed].position_m.real,
            points[seed].position_m.imag,
        )
        cluster.covariance[0, 0] = cluster.covariance[1, 1] = 1e4
        is_repeat[:] = False
        while nearest != _NONE:
            _update_track(cluster, points[nearest], parameters)
            labels[nearest], source = count, points[nearest].source
            nearest, nearest_ratio = _NONE, 1.0
            for row, point in enumerate(points):
                is_repeat[row] |= point.source == source
                offset_m = point.position_m - complex(cluster.state[0], cluster.state[1])
                if labels[row] != _NONE or point.probability < parameters.min_probability:
                    continue
                if max(abs(offset_m.real), abs(offset_m.imag)) > _MAX_OFFSET_M:
                    continue
                variance_m2 = _compute_variance_along(point, offset_m)
                variance_m2 += _compute_track_variance(cluster, offset_m)
                limit_m = (
                    parameters.cluster_distance_m + parameters.cluster_sigmas * variance_m2**0.5
                )
                limit_m *= parameters.repeat_share if is_repeat[row] else 1
                if abs(offset_m) < nearest_ratio * limit_m:
                    nearest, nearest_ratio = row, abs(offset_m) / limit_m
        count += 1
    return clusters[:count], labels


@kernel
def _match_clusters(
    tracks: NDArray[Any], clusters: NDArray[Any], gate_m: float
) -> NDArray[np.int64]:
    """Return each cluster's track. Near pairs with much support are matched first."""
    costs = np.full(len(clusters) * len(tracks), np.inf)
    for row, cluster in enumerate(clusters):
        for index, track in enumerate(tracks):
            offset_m = complex(cluster.state[0] - track.state[0], cluster.state[1] - track.state[1])
            if max(abs(offset_m.real), abs(offset_m.imag)) > _MAX_OFFSET_M:
                continue
            variance_m2 = _compute_track_variance(cluster, offset_m)
            limit_m = gate_m + 2 * (variance_m2 + _compute_track_variance(track, offset_m)) ** 0.5
            if abs(offset_m) < limit_m:
                support = np.log(track.support * cluster.support)
                costs[row * len(tracks) + index] = 8 * (abs(offset_m) / limit_m) ** 2 - support
    matches, is_taken = np.full(len(clusters), _NONE), np.zeros(len(tracks), np.bool_)
    pairs = np.flatnonzero(costs < np.inf)
    for pair in pairs[costs[pairs].argsort()]:
        row, index = divmod(pair, len(tracks))
        if matches[row] == _NONE and not is_taken[index]:
            matches[row], is_taken[index] = index, True
    return matches


@kernel
def _predict_track(track: Any, noise_m2_s3: float) -> None:
    state, covariance, step_s = track.state, track.covariance, FRAME_PERIOD_S
    for axis in range(2):
        state[axis] += step_s * state[axis + 2]
        for index in range(4):
            covariance[axis, index] += step_s * covariance[axis + 2, index]
        for index in range(4):
            covariance[index, axis] += step_s * covariance[index, axis + 2]
        covariance[axis, axis] += noise_m2_s3 * step_s**3 / 3
        covariance[axis, axis + 2] += noise_m2_s3 * step_s**2 / 2
        covariance[axis + 2, axis] += noise_m2_s3 * step_s**2 / 2
        covariance[axis + 2, axis + 2] += noise_m2_s3 * step_s
    track.heading *= _HEADING_RETENTION
    track.frame += 1


@kernel
def track_points(
    points: NDArray[Any],
    offsets: NDArray[np.int64],
    has_image: NDArray[np.bool_],
    parameters: TrackerParameters,
) -> NDArray[Any]:
    """Return the tracks of every frame, where frame f has points[offsets[f] : offsets[f + 1]].

    A frame's tracks depend on no later frame. A frame without any image counts as no miss.
    """
    history = np.zeros(len(points), TRACK_DTYPE)
    start = end = next_id = 0
    for frame in range(len(has_image)):
        frame_points = points[offsets[frame] : offsets[frame + 1]]
        required_count = 2 * end - start + len(frame_points)
        if required_count > len(history):
            history = np.concatenate((history, np.zeros(required_count, TRACK_DTYPE)))
        previous_rows = range(start, end)
        start = end
        for row in previous_rows:
            if history[row].missed_count < parameters.max_missed_count:
                history[end] = history[row]
                _predict_track(history[end], parameters.acceleration_noise_m2_s3)
                history[end].support *= 1 - parameters.support_gain * has_image[frame]
                history[end].missed_count += has_image[frame]
                end += 1
        tracks = history[start:end]
        clusters, labels = _cluster_points(frame_points, parameters)
        matches = _match_clusters(tracks, clusters, parameters.gate_m)
        for row, label in enumerate(labels):
            if label != _NONE and matches[label] != _NONE:
                _update_track(tracks[matches[label]], frame_points[row], parameters)
                tracks[matches[label]].missed_count = 0
        for unmatched_row in np.flatnonzero(matches == _NONE):
            history[end] = clusters[unmatched_row]
            track = history[end]
            track.id, track.frame = next_id, frame
            track.covariance[2, 2] = track.covariance[3, 3] = parameters.initial_speed_m_s**2
            end, next_id = end + 1, next_id + 1
    return history[:end]


def tabulate_tracks(tracks: NDArray[Any], intersection: int) -> dict[str, NDArray[Any]]:
    """Return the output of track_points as the columns of the `objects` records."""
    columns = dict(zip(("x_m", "y_m", "vx_m_s", "vy_m_s"), tracks["state"].T, strict=True))
    return columns | {
        "intersection": np.full(len(tracks), intersection),
        "frame": tracks["frame"],
        "id": tracks["id"],
        "class": tracks["class_votes"].argmax(axis=1),
        "score": tracks["support"] / (1 + tracks["support"]),
    }
