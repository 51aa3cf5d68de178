"""One pole's logged sightings, and the poses under which a search compares them with another's."""

import cmath
import functools
from types import EllipsisType
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.matching import measure_length
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    LOG_LENGTH,
    RANGE_OFFSET,
    RANGE_SCALE,
    SURFACE_SHARE,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import kernel

_MAX_AGE_S: Final = 180.0


class Pose(NamedTuple):
    """Maps an offset z in a pole's surveyed axes to origin_m + factor * z in sector coordinates.

    The fields must have exactly these types, or a kernel would be compiled for other ones.
    """

    origin_m: complex
    factor: complex  # a rotation, unless the pole is distorted
    latency_s: float
    is_mirrored: bool  # z is conjugated first

    def follow_change(self, old: "Pose", new: "Pose") -> "Pose":
        """Return this pose after the rigid motion and the delay that turn old into new."""
        rotation = new.factor / old.factor
        origin_m = new.origin_m + rotation * (self.origin_m - old.origin_m)
        latency_s = self.latency_s + new.latency_s - old.latency_s
        return Pose(origin_m, rotation * self.factor, latency_s, False)


IDENTITY: Final = Pose(0j, 1 + 0j, 0.0, False)


@kernel
def transform_points(points: RecordArray, pose: Pose, needs_velocity: bool) -> RecordArray:
    """Return points in sector coordinates, with their true times."""
    moved, count = np.empty_like(points), 0
    for point in points:
        moved[count] = point
        position_m, velocity_m_s, target = point.position_m, point.velocity_m_s, moved[count]
        if pose.is_mirrored:
            position_m, velocity_m_s = position_m.conjugate(), velocity_m_s.conjugate()
        target.position_m = pose.origin_m + pose.factor * position_m
        target.velocity_m_s, target.time_s = (
            pose.factor * velocity_m_s,
            point.time_s - pose.latency_s,
        )
        count += point.has_velocity or not needs_velocity
    return moved[:count]


@kernel
def list_points(log: RecordArray, log_count: int, errors: NDArray[np.float64]) -> RecordArray:
    """Return the recent points of a ring buffer by time, without the range biases in errors."""
    count = min(log_count, LOG_LENGTH)
    points = np.empty_like(log[:count])
    for index in range(count):  # An insertion sort, since the log is nearly sorted.
        point = log[(log_count - count + index) % LOG_LENGTH]
        row = index
        while row and points[row - 1].time_s > point.time_s:
            points[row], row = points[row - 1], row - 1
        points[row] = point
        bias_m = errors[RANGE_OFFSET] + errors[SURFACE_SHARE] * point.surface_m
        range_m = max(measure_length(point.position_m), 1.0)
        points[row].position_m *= 1 + errors[RANGE_SCALE] + bias_m / range_m
    start = 0
    while start < count and points[start].time_s <= points[count - 1].time_s - _MAX_AGE_S:
        start += 1
    return points[start:]


def _convert_errors(surveyed_m: complex, errors: NDArray[np.float64]) -> Pose:
    values = errors.tolist()
    origin_m = complex(surveyed_m) + complex(values[X], values[Y])
    return Pose(origin_m, cmath.rect(1, values[HEADING]), values[LATENCY], False)


def get_estimated_pose(group: Record, member: int) -> Pose:
    """Return the pose under which member agrees best with the others."""
    return _convert_errors(group["origins_m"][member], group["estimate"]["errors"][member])


def get_accepted_pose(group: Record, member: int, knock: NDArray[np.float64] | None = None) -> Pose:
    """Return the pose that the site file and the bundle declare, after knock."""
    errors = group["priors"][member].copy()
    if knock is not None:
        errors[: len(knock)] += knock
    return _convert_errors(group["origins_m"][member], errors)


def set_estimated_poses(group: Record, poses: dict[int, Pose]) -> None:
    """Replace the estimates of the members in poses, and restart the refinement."""
    estimate = group["estimate"]
    for member, pose in poses.items():
        shift_m = pose.origin_m - group["origins_m"][member]
        values = shift_m.real, shift_m.imag, cmath.phase(pose.factor), pose.latency_s
        estimate["errors"][member, [X, Y, HEADING, LATENCY]] = values
    restart_refinement(np.asarray(group), ...)


def restart_refinement(groups: RecordArray, rows: list[int] | EllipsisType) -> None:
    """Discard what the refinement has accumulated for the rows of groups."""
    for name in ("information", "gradient", "update_count"):
        groups["estimate"][name][rows] = 0
    groups["change_count"][rows] += 1
    groups["resume_frame"][rows] = 0


class View:
    """A copy of what one member has seen recently, which later frames do not change.

    Attributes:
        points: In its surveyed axes, without its estimated range biases, and sorted by time.
        pose: Its estimate.
        seen_ranges_m: By category and bearing bin, how far it is known to see.
    """

    def __init__(self, state: CalibrationState, group: Record, member: int) -> None:
        row, errors = group["pole_rows"][member], group["estimate"]["errors"][member]
        monitor = state.monitors[row]
        self.points = list_points(state.logs[row], monitor["log_count"], errors)
        self.pose = _convert_errors(group["origins_m"][member], errors)
        self.seen_ranges_m = monitor["seen_ranges_m"].copy()

    @functools.cached_property
    def tracks(self) -> RecordArray:
        """The points that have a velocity and an object ID, in sector coordinates."""
        return transform_points(self.points, self.pose, True)
