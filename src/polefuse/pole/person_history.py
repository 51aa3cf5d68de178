"""Follows the people in one sensor's images, to tell who moves with a vehicle."""

from collections import deque
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import SECOND_NS

Points = NDArray[np.complex128]

_MAX_STEP_M: Final = 2.5  # between two images; a faster person starts a new track in each
# A waiting rider stays one through a longer occlusion.
_TRACK_TIMEOUT_NS, _CARRIED_TIMEOUT_NS = 3 * SECOND_NS, 15 * SECOND_NS
_MAX_MISSED_TRACK_COUNT: Final = 512
# A vehicle carries a person once both have moved this far since they met. That takes a moving one
# less than _MIN_AGE_NS.
_MIN_CARRIED_M: Final = 2.0
_MIN_AGE_NS: Final = 12 * SECOND_NS // 10
# In slow images, a file of riders can resemble one that moves slowly backwards.
_MIN_IMAGE_COUNT: Final = 5
# They have parted once the person is alone this far from their last position together.
_PARTING_M: Final = 1.5
# A position has a parked two-wheeler if one was within _PARKED_RADIUS_M of it in _MIN_PARKED_SHARE
# of the samples. A file of riders has gaps, and so a lower share.
_SAMPLE_INTERVAL_NS, _MIN_SAMPLE_COUNT, _MAX_SAMPLE_COUNT = 3 * SECOND_NS // 10, 5, 24
_PARKED_RADIUS_M, _MIN_PARKED_SHARE = 0.6, 0.5
# A rider has dismounted after moving this far with only parked two-wheelers.
_MIN_WALKED_M: Final = 2.5
# A faster one rides in a file, which is dense enough to resemble a parked row.
_MIN_WALK_NS: Final = 11 * SECOND_NS // 10
_TRACK: Final = np.dtype(
    [
        ("position_m", "c16"),
        ("first_ns", "i8"),
        ("seen_ns", "i8"),
        ("image_count", "i8"),
        ("joint_m", "c16"),  # position_m in the newest image with a vehicle
        ("start_m", "c16", 2),  # of the person and the vehicle when they met; NaN once they part
        ("riding_m", "c16"),  # the same, with a vehicle that is not parked
        ("riding_ns", "i8"),  # of riding_m
        ("is_carried", "?"),
    ]
)


def match_nearest(
    new_m: Points, old_m: Points, max_distance_m: float
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the indices in new_m and in old_m of the points that are each other's nearest."""
    if not (len(new_m) and len(old_m)):
        return np.zeros(0, np.intp), np.zeros(0, np.intp)
    distances_m = abs(new_m[:, None] - old_m)
    nearest = distances_m.argmin(axis=1)
    is_matched = distances_m.argmin(axis=0)[nearest] == np.arange(len(new_m))
    is_matched &= distances_m.min(axis=1) < max_distance_m
    return np.flatnonzero(is_matched), nearest[is_matched]


class PersonHistory:
    """The tracks of one sensor's people, and samples of its two-wheelers' positions."""

    def __init__(self) -> None:
        self._tracks = np.zeros(0, _TRACK)
        self._samples_m: deque[Points] = deque(maxlen=_MAX_SAMPLE_COUNT)
        self._sampled_ns = 0

    def add_two_wheelers(self, capture_ns: int, positions_m: Points) -> None:
        """Record the two-wheelers of the newest image, also if it has no people."""
        if abs(capture_ns - self._sampled_ns) >= _SAMPLE_INTERVAL_NS:
            self._samples_m.append(positions_m)
            self._sampled_ns = capture_ns

    def mark_parked(self, positions_m: Points) -> NDArray[np.bool_]:
        """Return which of positions_m have had a two-wheeler in most of the recent images."""
        if len(self._samples_m) < _MIN_SAMPLE_COUNT or not len(positions_m):
            return np.zeros(len(positions_m), np.bool_)
        sample_indices = np.repeat(range(len(self._samples_m)), [*map(len, self._samples_m)])
        distances_m = abs(positions_m[:, None] - np.concatenate(self._samples_m))
        rows, columns = np.nonzero(distances_m < _PARKED_RADIUS_M)
        is_present = np.zeros((len(positions_m), len(self._samples_m)), np.bool_)
        is_present[rows, sample_indices[columns]] = True
        return np.asarray(is_present.mean(axis=1) >= _MIN_PARKED_SHARE)

    def add_image(
        self, capture_ns: int, people_m: Points, vehicles_m: Points, is_parked: NDArray[np.bool_]
    ) -> NDArray[np.bool_]:
        """Record the newest image, and return which of its people no vehicle carries.

        vehicles_m has for each person the position of a vehicle that they may be on, or NaN.
        is_parked marks the people for whom that is a parked two-wheeler.
        """
        timeouts_ns = np.where(self._tracks["is_carried"], _CARRIED_TIMEOUT_NS, _TRACK_TIMEOUT_NS)
        old = self._tracks[abs(capture_ns - self._tracks["seen_ns"]) <= timeouts_ns]
        new = np.zeros(len(people_m), _TRACK)
        new["first_ns"], new["start_m"] = capture_ns, np.nan
        new_indices, old_indices = match_nearest(people_m, old["position_m"], _MAX_STEP_M)
        new[new_indices] = old[old_indices]
        new["position_m"], new["seen_ns"] = people_m, capture_ns
        new["image_count"] += 1
        pairs_m, is_joint = np.column_stack([people_m, vehicles_m]), np.isfinite(vehicles_m)
        new["joint_m"][is_joint] = people_m[is_joint]
        has_parted = abs(people_m - new["joint_m"]) > _PARTING_M
        new["start_m"][has_parted], new["is_carried"][has_parted] = np.nan, False
        is_riding = is_joint & ~is_parked
        is_fast = capture_ns - new["riding_ns"] < _MIN_WALK_NS
        is_riding |= is_joint & is_fast & (abs(people_m - new["riding_m"]) >= _MIN_WALKED_M)
        new["riding_m"][is_riding], new["riding_ns"][is_riding] = people_m[is_riding], capture_ns
        new["is_carried"] &= ~is_parked | (abs(people_m - new["riding_m"]) < _MIN_WALKED_M)
        # Passing from one parked two-wheeler to the next is no travel of a vehicle.
        has_met = is_parked | (is_joint & np.isnan(new["start_m"][:, 0]))
        new["start_m"][has_met] = pairs_m[has_met]
        new["is_carried"] |= (abs(pairs_m - new["start_m"]) >= _MIN_CARRIED_M).all(axis=1)
        self._tracks = np.concatenate([new, np.delete(old, old_indices)[:_MAX_MISSED_TRACK_COUNT]])
        is_old = abs(capture_ns - new["first_ns"]) >= _MIN_AGE_NS
        return np.asarray(is_old & (new["image_count"] >= _MIN_IMAGE_COUNT) & ~new["is_carried"])
