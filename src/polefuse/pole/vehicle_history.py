"""Follows the vehicles in one sensor's images, to tell their occupants from people beside them."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import SECOND_NS

Points = NDArray[np.complex128]

_MAX_STEP_M: Final = 2.5  # between two images; a faster vehicle starts a new track in each
_TRACK_TIMEOUT_NS: Final = SECOND_NS
_MAX_MISSED_TRACK_COUNT: Final = 512
_SMOOTHING_NS: Final = 3 * SECOND_NS // 10
# A vehicle stands once its smoothed position has stayed within this radius for this long.
_STANDING_RADIUS_M, _STANDING_RANGE_SHARE = 0.4, 0.02
_MIN_STANDING_NS: Final = 12 * SECOND_NS // 10
# A person is an occupant once the vehicle has carried them this far at about one offset.
_MIN_CARRIED_M, _MAX_OFFSET_ERROR_M = 2.5, 0.8
_TRACK: Final = np.dtype(
    [
        ("position_m", "c16"),
        ("smoothed_m", "c16"),
        ("seen_ns", "i8"),
        ("anchor_m", "c16"),  # where smoothed_m was at anchor_ns
        ("anchor_ns", "i8"),
        ("person_offset_m", "c16"),  # NaN before the first person
        ("boarding_m", "c16"),  # position_m when a person first had that offset
    ]
)


class VehicleHistory:
    """Results have one entry for each vehicle of the newest image."""

    def __init__(self) -> None:
        self._tracks = np.zeros(0, _TRACK)  # those of the newest image come first
        self._is_standing = np.zeros(0, np.bool_)

    def add_image(self, capture_ns: int, positions_m: Points) -> NDArray[np.bool_]:
        """Record the vehicles of the newest image, and return which of them stand."""
        old = self._tracks[abs(capture_ns - self._tracks["seen_ns"]) <= _TRACK_TIMEOUT_NS]
        new, is_missed = np.zeros(len(positions_m), _TRACK), np.ones(len(old), np.bool_)
        new["smoothed_m"], new["person_offset_m"] = positions_m, math.nan
        new["anchor_m"], new["anchor_ns"] = positions_m, capture_ns
        if len(old) and len(new):
            distances_m = abs(positions_m[:, None] - old["position_m"])
            nearest = distances_m.argmin(axis=1)
            is_matched = distances_m.argmin(axis=0)[nearest] == np.arange(len(new))
            is_matched &= distances_m.min(axis=1) < _MAX_STEP_M
            new[is_matched], is_missed[nearest[is_matched]] = old[nearest[is_matched]], False
        gains = -np.expm1(-abs(capture_ns - new["seen_ns"]) / _SMOOTHING_NS)
        new["smoothed_m"] += gains * (positions_m - new["smoothed_m"])
        new["position_m"], new["seen_ns"] = positions_m, capture_ns
        radii_m = _STANDING_RADIUS_M + _STANDING_RANGE_SHARE * abs(positions_m)
        has_moved = abs(new["smoothed_m"] - new["anchor_m"]) > radii_m
        new["anchor_m"][has_moved] = new["smoothed_m"][has_moved]
        new["anchor_ns"][has_moved] = capture_ns
        self._tracks = np.concatenate([new, old[is_missed][:_MAX_MISSED_TRACK_COUNT]])
        self._is_standing = capture_ns - new["anchor_ns"] >= _MIN_STANDING_NS
        return np.asarray(self._is_standing)

    def mark_occupants(self, people_m: Points, is_near: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return [person, vehicle]: whether it has carried them. is_near limits the pairs."""
        tracks = self._tracks[: len(self._is_standing)]
        offsets_m = people_m[:, None] - tracks["position_m"]
        is_same = is_near & (abs(offsets_m - tracks["person_offset_m"]) < _MAX_OFFSET_ERROR_M)
        has_carried = abs(tracks["position_m"] - tracks["boarding_m"]) >= _MIN_CARRIED_M
        columns = np.flatnonzero(is_near.any(axis=0) & ~is_same.any(axis=0) & ~self._is_standing)
        tracks["person_offset_m"][columns] = offsets_m[is_near.argmax(axis=0)[columns], columns]
        tracks["boarding_m"][columns] = tracks["position_m"][columns]
        return np.asarray(is_same & has_carried)
