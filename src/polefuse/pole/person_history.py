"""Follows the people in one sensor's images, to tell who moves with a vehicle."""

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
_TRACK: Final = np.dtype(
    [
        ("position_m", "c16"),
        ("first_ns", "i8"),
        ("seen_ns", "i8"),
        ("image_count", "i8"),
        ("joint_m", "c16"),  # position_m in the newest image with a vehicle
        ("start_m", "c16", 2),  # of the person and the vehicle when they met; NaN once they part
        ("is_carried", "?"),
    ]
)


class PersonHistory:
    """The tracks of one sensor."""

    def __init__(self) -> None:
        self._tracks = np.zeros(0, _TRACK)

    def add_image(self, capture_ns: int, people_m: Points, vehicles_m: Points) -> NDArray[np.bool_]:
        """Record the newest image, and return which of its people no vehicle carries.

        vehicles_m has for each person the position of a vehicle that they may be on, or NaN.
        """
        timeouts_ns = np.where(self._tracks["is_carried"], _CARRIED_TIMEOUT_NS, _TRACK_TIMEOUT_NS)
        old = self._tracks[abs(capture_ns - self._tracks["seen_ns"]) <= timeouts_ns]
        new, is_missed = np.zeros(len(people_m), _TRACK), np.ones(len(old), np.bool_)
        new["first_ns"], new["start_m"] = capture_ns, np.nan
        if len(old) and len(new):
            distances_m = abs(people_m[:, None] - old["position_m"])
            nearest = distances_m.argmin(axis=1)
            is_matched = distances_m.argmin(axis=0)[nearest] == np.arange(len(new))
            is_matched &= distances_m.min(axis=1) < _MAX_STEP_M
            new[is_matched], is_missed[nearest[is_matched]] = old[nearest[is_matched]], False
        new["position_m"], new["seen_ns"] = people_m, capture_ns
        new["image_count"] += 1
        pairs_m, is_joint = np.column_stack([people_m, vehicles_m]), np.isfinite(vehicles_m)
        new["joint_m"][is_joint] = people_m[is_joint]
        has_parted = abs(people_m - new["joint_m"]) > _PARTING_M
        new["start_m"][has_parted], new["is_carried"][has_parted] = np.nan, False
        has_met = is_joint & np.isnan(new["start_m"][:, 0])
        new["start_m"][has_met] = pairs_m[has_met]
        new["is_carried"] |= (abs(pairs_m - new["start_m"]) >= _MIN_CARRIED_M).all(axis=1)
        self._tracks = np.concatenate([new, old[is_missed][:_MAX_MISSED_TRACK_COUNT]])
        is_old = abs(capture_ns - new["first_ns"]) >= _MIN_AGE_NS
        return np.asarray(is_old & (new["image_count"] >= _MIN_IMAGE_COUNT) & ~new["is_carried"])
