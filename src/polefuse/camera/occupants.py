"""Finds the boxes of people inside motor vehicles, which would project to the ground behind them.

One box of a long vehicle fits two mirrored headings, and the driver's seat of one is open ground in
the other. So a person at its end counts as an occupant only after moving with it.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.camera.detector import Boxes
from polefuse.camera.footprints import CLASS_HEIGHTS_M
from polefuse.camera.geometry import CameraModel, Floats
from polefuse.constants import BUS, CAR, PEDESTRIAN
from polefuse.pole.labels import Role, get_label
from polefuse.pole.person_history import Points, match_nearest

# Of an occupant, the windows show the head and the chest, near the middle of the vehicle.
_MAX_OCCUPANT_HEIGHT_M, _HEAD_HEIGHT_SHARE, _CABIN_RADIUS_M = 0.9, 0.85, 1.3
# At the end of a bus or truck: the same limit, and the height of the head above the ground.
_MAX_DRIVER_HEIGHT_M, _DRIVER_HEAD_HEIGHT_M = 1.3, 2.3
_MAX_STEP_M: Final = 4.0  # between two images
_TRACK_TIMEOUT_S: Final = 1.0
# An occupant moves _MIN_TRAVEL_M within _MAX_DURATION_S, which no walker does, and the vehicle's
# displacement differs from theirs by at most _MAX_ERROR_SHARE of it.
_MIN_TRAVEL_M, _MAX_DURATION_S, _MAX_ERROR_SHARE = 2.5, 0.8, 0.5
# They have parted once the vehicle has moved this far, and the person under half as far.
_PARTING_M: Final = 5.0
# A head that moves this much further than its vehicle between two images is another person's.
_MAX_JUMP_M: Final = 2.0
_TRACK: Final = np.dtype(
    [
        ("head_m", "c16"),
        ("vehicle_m", "c16"),  # in the newest image that had one
        ("seen_s", "f8"),
        ("start_m", "c16", 2),  # of the head and the vehicle, at start_s
        ("start_s", "f8"),
        ("is_carried", "?"),
    ]
)


class OccupantTracker:
    """Needs the images of one camera, in order."""

    def __init__(self) -> None:
        self._tracks = np.zeros(0, _TRACK)

    def add_image(self, time_s: float, heads_m: Points, vehicles_m: Points) -> NDArray[np.bool_]:
        """Record the image at the monotonic time_s, and return which of its people are occupants.

        vehicles_m has for each person the centre of a vehicle that they may be in, or NaN.
        """
        old = self._tracks[time_s - self._tracks["seen_s"] <= _TRACK_TIMEOUT_S]
        new = np.zeros(len(heads_m), _TRACK)
        new["start_s"] = -np.inf
        new_indices, old_indices = match_nearest(heads_m, old["head_m"], _MAX_STEP_M)
        new[new_indices] = old[old_indices]
        pairs_m, is_joint = np.column_stack([heads_m, vehicles_m]), np.isfinite(vehicles_m)
        jumps_m = abs(heads_m - new["head_m"]) - abs(vehicles_m - new["vehicle_m"])
        new["is_carried"][jumps_m > _MAX_JUMP_M] = False
        new["head_m"], new["seen_s"] = heads_m, time_s
        new["vehicle_m"][is_joint] = vehicles_m[is_joint]
        head_travels_m, vehicle_travels_m = (pairs_m - new["start_m"]).T
        is_recent = time_s - new["start_s"] <= _MAX_DURATION_S
        has_followed = is_recent & (abs(head_travels_m) >= _MIN_TRAVEL_M)
        errors_m = abs(head_travels_m - vehicle_travels_m)
        has_followed &= errors_m <= _MAX_ERROR_SHARE * abs(head_travels_m)
        has_left = new["is_carried"] & (abs(vehicle_travels_m) >= _PARTING_M)
        new["is_carried"] &= ~has_left | (abs(head_travels_m) >= abs(vehicle_travels_m) / 2)
        is_restarted = is_joint & (has_followed | has_left | ~(is_recent | new["is_carried"]))
        new["start_m"][is_restarted], new["start_s"][is_restarted] = pairs_m[is_restarted], time_s
        new["is_carried"] |= has_followed
        self._tracks = np.concatenate([new, np.delete(old, old_indices)])
        return np.asarray(new["is_carried"] & is_joint)


def find_occupants(
    model: CameraModel,
    boxes: Boxes,
    centres_m: Floats,
    tracker: OccupantTracker,
    time_s: float,
) -> NDArray[np.bool_]:
    """Return which of boxes show a person inside a likely motor vehicle, and update tracker.

    Such a box lies within the vehicle's, and is too short for a person who stands where it
    projects. It has its line of sight through the cabin, or has moved with a bus or truck.
    """
    labels, boxes_px = list(map(get_label, boxes.names)), boxes.edges * (model.size_px * 2)
    classes = np.array([label.class_index for label in labels], np.intp)
    is_occupant, is_person = np.zeros(len(labels), np.bool_), classes == PEDESTRIAN
    if not is_person.any():
        return is_occupant
    is_vehicle = np.array([label.role is Role.ROAD_USER for label in labels])
    is_vehicle &= (classes <= BUS) & (boxes.scores >= 0.5)
    person_px, vehicle_px = boxes_px[is_person], boxes_px[is_vehicle]
    is_within = ((person_px[:, None] - vehicle_px) * [-1, -1, 1, 1] <= 0).all(axis=2)
    camera_m, height_m = complex(*model.position_m[:2]), model.position_m[2]
    columns = person_px[:, ::2].mean(axis=1)
    tops_m, bottoms_m = (
        model.locate_pixels(np.column_stack([columns, person_px[:, edge]])) @ [1, 1j] - camera_m
        for edge in (1, 3)
    )
    heights_m = height_m * (1 - abs(bottoms_m) / abs(tops_m))[:, None]
    vehicles_m = centres_m[is_vehicle] @ [1, 1j]
    # Where the line of sight to the box's top has the height of a head below each vehicle's roof.
    roofs_m = CLASS_HEIGHTS_M[classes[is_vehicle]]
    heads_m = camera_m + tops_m[:, None] * (1 - _HEAD_HEIGHT_SHARE * roofs_m / height_m)
    is_in_cabin = abs(heads_m - vehicles_m) < _CABIN_RADIUS_M
    is_short = heights_m < _MAX_OCCUPANT_HEIGHT_M
    is_occupant[is_person] = (is_short & is_within & is_in_cabin).any(axis=1)
    may_drive = is_within & (heights_m < _MAX_DRIVER_HEIGHT_M) & (classes[is_vehicle] != CAR)
    rows, vehicle_indices = np.nonzero(may_drive)
    carriers_m = np.full(len(person_px), np.nan, np.complex128)
    carriers_m[rows] = vehicles_m[vehicle_indices]
    # A box above the horizon has NaN, which would be nearest to every track.
    driver_heads_m = np.nan_to_num(camera_m + tops_m * (1 - _DRIVER_HEAD_HEIGHT_M / height_m))
    is_occupant[is_person] |= tracker.add_image(time_s, driver_heads_m, carriers_m)
    return is_occupant
