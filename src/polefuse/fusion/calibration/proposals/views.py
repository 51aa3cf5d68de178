"""One pole's logged sightings, and the poses under which a search compares them with another's."""

import cmath
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.proposals.point_kernels import find_bearing_bins
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    RANGE_OFFSET,
    RANGE_SCALE,
    SURFACE_SHARE,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.slots import Record, RecordArray

_MAX_AGE_S: Final = 180.0


class Pose(NamedTuple):
    """Maps an offset z in a pole's surveyed axes to origin_m + factor * z in sector coordinates."""

    origin_m: complex
    factor: complex  # a rotation, unless the pole is distorted
    latency_s: float
    is_mirrored: bool = False  # z is conjugated first

    def transform_points(self, points: RecordArray) -> RecordArray:
        """Return points in sector coordinates, with their true times."""
        moved = points.copy()
        for name in ("position_m", "velocity_m_s"):
            moved[name] = self.factor * (points[name].conj() if self.is_mirrored else points[name])
        moved["position_m"] += self.origin_m
        moved["time_s"] -= self.latency_s
        return moved

    def follow_change(self, old: "Pose", new: "Pose") -> "Pose":
        """Return this pose after the rigid motion and the delay that turn old into new."""
        rotation = new.factor / old.factor
        return Pose(
            new.origin_m + rotation * (self.origin_m - old.origin_m),
            rotation * self.factor,
            self.latency_s + new.latency_s - old.latency_s,
        )


def _convert_errors(surveyed_m: complex, errors: NDArray[np.float64]) -> Pose:
    origin_m = complex(surveyed_m) + complex(errors[X], errors[Y])
    return Pose(origin_m, cmath.rect(1, errors[HEADING]), float(errors[LATENCY]))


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
    estimate["information"] = estimate["gradient"] = estimate["update_count"] = 0
    group["change_count"] += 1
    group["resume_frame"] = 0


class View:
    """A copy of what one member has seen recently, which later frames do not change.

    Attributes:
        points: In its surveyed axes, without its estimated range biases, and sorted by time.
        pose: Its estimate.
    """

    def __init__(self, state: CalibrationState, group: Record, member: int) -> None:
        row, errors = group["pole_rows"][member], group["estimate"]["errors"][member]
        monitor = state.monitors[row]
        points = state.logs[row, : monitor["log_count"]]
        order = points["time_s"].argsort(kind="stable")
        times_s = points["time_s"][order]
        self.points = points = points.take(order[times_s > times_s.max(initial=0) - _MAX_AGE_S])
        biases_m = errors[RANGE_OFFSET] + errors[SURFACE_SHARE] * points["surface_m"]
        ranges_m = np.maximum(abs(points["position_m"]), 1)
        points["position_m"] *= 1 + errors[RANGE_SCALE] + biases_m / ranges_m
        self.pose = get_estimated_pose(group, member)
        self._seen_ranges_m = monitor["seen_ranges_m"].copy()

    def list_tracks(self, pose: Pose) -> RecordArray:
        """Return under pose the points that have a velocity and an object ID."""
        return pose.transform_points(self.points.compress(self.points["has_velocity"]))

    def find_visible_points(self, points: RecordArray, pose: Pose) -> NDArray[np.bool_]:
        """Return which of another pole's points lie where this one, under pose, is known to see."""
        offsets_m = (points["position_m"] - pose.origin_m) / pose.factor
        offsets_m = offsets_m.conj() if pose.is_mirrored else offsets_m
        bins = find_bearing_bins(offsets_m.astype(np.complex128))
        return np.asarray(abs(offsets_m) < self._seen_ranges_m[points["category"], bins])
