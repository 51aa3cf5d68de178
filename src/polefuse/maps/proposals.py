"""Proposes an intersection's approaches and stop lines from its observed vehicles."""

import cmath
import itertools
import math
from collections.abc import Iterator
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.geography import LocalProjection
from polefuse.maps.documents import Feature, Geometry, MapContext
from polefuse.maps.geometry import name_side

_MIN_MOVING_SPEED_M_S: Final = 3.0
_MAX_STANDING_SPEED_M_S: Final = 0.3
# An inbound vehicle is this far before the centre, and at most this far beside it.
_MIN_UPSTREAM_M: Final = 15.0
_MAX_LATERAL_M: Final = 20.0
_MIN_SAMPLE_COUNT: Final = 3
_HEADING_TOLERANCE_RAD: Final = math.radians(15)
_MIN_TRACK_COUNT: Final = 4
_HALF_LANE_M: Final = 1.6
_MIN_STOP_S: Final = 3.0
_MIN_STOP_COUNT: Final = 3
# The fronts of the first vehicles of queues lie within this distance of their median.
_STOP_TOLERANCE_M: Final = 1.0
_MIN_STOP_DISTANCE_M: Final = 4.0
# Fewer vehicles wait beyond the line to turn than before it, and as many at most further back.
_MIN_STOP_SHARE: Final = 0.6
_STOP_LINE_GAP_M: Final = 0.5


# A vehicle in one result, with x as the real part.
SIGHTING: Final = np.dtype(
    [
        ("time_s", np.float64),
        ("position_m", np.complex64),
        ("velocity_m_s", np.complex64),
        ("length_m", np.float32),
        ("id", np.uint32),
    ]
)
Sightings = NDArray[Any]


class _Track(NamedTuple):
    direction: complex  # of length 1, while inbound
    inbound_m: NDArray[np.complex128]
    stops: Sightings


def _build_track(sightings: Sightings) -> _Track | None:
    speeds_m_s = abs(sightings["velocity_m_s"])
    is_moving = speeds_m_s >= _MIN_MOVING_SPEED_M_S
    positions_m = sightings["position_m"][is_moving].astype(complex)
    directions = sightings["velocity_m_s"][is_moving] / speeds_m_s[is_moving]
    local_m = positions_m / directions
    is_inbound = (local_m.real < -_MIN_UPSTREAM_M) & (abs(local_m.imag) < _MAX_LATERAL_M)
    if is_inbound.sum() < _MIN_SAMPLE_COUNT:
        return None
    direction = cmath.rect(1, cmath.phase(directions[is_inbound].sum()))
    edges = np.diff(speeds_m_s < _MAX_STANDING_SPEED_M_S, prepend=False, append=False)
    starts, ends = np.flatnonzero(edges).reshape(-1, 2).T
    is_stop = sightings["time_s"][ends - 1] - sightings["time_s"][starts] >= _MIN_STOP_S
    return _Track(direction, positions_m[is_inbound], sightings[(starts + ends)[is_stop] // 2])


def _group_by_direction(tracks: list[_Track]) -> Iterator[list[_Track]]:
    """Yield the largest group first. Tracks just beside a group, which change lanes, form none."""
    while tracks:
        directions = np.array([track.direction for track in tracks])
        angles_rad = abs(np.angle(directions[:, None] / directions))
        angles_rad = angles_rad[(angles_rad < _HEADING_TOLERANCE_RAD).sum(axis=1).argmax()]
        group = list(itertools.compress(tracks, angles_rad < _HEADING_TOLERANCE_RAD))
        if len(group) < _MIN_TRACK_COUNT:
            return
        yield group
        tracks = list(itertools.compress(tracks, angles_rad > 2 * _HEADING_TOLERANCE_RAD))


def _find_stop_line_m(fronts_m: NDArray[np.float64]) -> float | None:
    """fronts_m holds positions along the direction of travel, in ascending order."""
    is_near = abs(fronts_m[:, None] - fronts_m) <= _STOP_TOLERANCE_M
    counts = is_near.sum(axis=1)
    min_count = max(_MIN_STOP_COUNT, _MIN_STOP_SHARE * counts.max(initial=0))
    if not len(indices := np.flatnonzero(counts >= min_count)):
        return None
    return float(np.median(fronts_m[is_near[indices[-1]]])) + _STOP_LINE_GAP_M


def _unproject(context: MapContext, position_m: complex) -> list[float]:
    projection = LocalProjection(context.latitude, context.longitude)
    return list(projection.unproject_position(position_m.real, position_m.imag))[::-1]


def propose_features(context: MapContext, sightings: Sightings) -> Iterator[Feature]:
    """Yield a straight approach per direction, with a stop line if vehicles have waited.

    sightings are those of one intersection, in the order of their times.
    """
    sightings = sightings.take(sightings["id"].argsort(kind="stable"))
    paths = np.split(sightings, np.flatnonzero(np.diff(sightings["id"])) + 1)
    tracks = list(filter(None, map(_build_track, paths)))
    groups = list(_group_by_direction(tracks))
    headings_rad = [cmath.phase(sum(item.direction for item in group)) for group in groups]
    sides = [name_side(heading_rad + math.pi) for heading_rad in headings_rad]
    for index, group in enumerate(groups):
        direction, name = cmath.rect(1, headings_rad[index]), sides[index]
        if namesake_count := sides[:index].count(name):
            name += f" {namesake_count + 1}"
        paths_m = [track.inbound_m / direction for track in group]
        lateral_m = np.percentile([np.median(path_m.imag) for path_m in paths_m], [2, 98])
        right_m, left_m = lateral_m[0] - _HALF_LANE_M, lateral_m[1] + _HALF_LANE_M
        stops_m = (
            stop["position_m"] / direction + stop["length_m"] / 2
            for track in group
            for stop in track.stops
        )
        fronts_m = [
            front_m.real
            for front_m in stops_m
            if right_m < front_m.imag < left_m and front_m.real < -_MIN_STOP_DISTANCE_M
        ]
        line_m = _find_stop_line_m(np.sort(fronts_m))
        end_m = -_MIN_UPSTREAM_M if line_m is None else line_m
        start_m = min(end_m - _MIN_UPSTREAM_M, *(path_m.real.min() for path_m in paths_m))
        corners_m = [(end_m, right_m), (end_m, left_m), (start_m, left_m), (start_m, right_m)]
        ring = [_unproject(context, complex(*corner) * direction) for corner in corners_m]
        properties = {"intersection": context.intersection, "name": name}
        yield Feature({"kind": "approach", **properties}, Geometry("Polygon", [[*ring, ring[0]]]))
        if line_m is not None:
            yield Feature({"kind": "stop_line", **properties}, Geometry("LineString", ring[:2]))
