"""Marks as unobserved the ground around each road user that only an excluded pole reports.

A pole with a wrong survey has never been fused correctly, so no map shows what the others miss.
Its proposal is too uncertain to publish objects, but it suffices to withdraw a claim.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import XX
from polefuse.constants import PEDESTRIAN
from polefuse.fusion.calibration.applied_poses import MAX_LATENCY_CORRECTION_S
from polefuse.fusion.calibration.state import HEADING, LATENCY, X, Y
from polefuse.jit import kernel
from polefuse.planner.observations import FrameBatch
from polefuse.results.tables import ObjectTable
from polefuse.sector.coverage.grid import (
    CELL_SIZE_M,
    NO_CELL,
    PEDESTRIAN_LAYER,
    VEHICLE_LAYER,
    find_cell,
)

_MIN_SCORE: Final = 0.5
_MATCH_DISTANCE_M: Final = 2.5
# By layer, the cells to each side that a road user may reach before its next token.
_MARGIN_CELL_COUNTS: Final = (2, 1)
_LIFETIME_FRAMES: Final = 20


def locate_tokens(
    batch: FrameBatch,
    object_log_odds: float,
    poses: NDArray[np.float64],
    errors: NDArray[np.float64],
    is_rejected: NDArray[np.bool_],
) -> tuple[NDArray[np.int64], NDArray[np.complex128], NDArray[np.bool_]]:
    """Return the pole row and positions of the rejected poles' likely tokens, and is_pedestrian.

    poses is that of SensorFields, and errors [pole, hypothesis, ERROR_COUNT] are estimated. The
    vehicles of a late pole are left out, because their tokens do not say where they are by now.
    """
    measurements, poles = batch.measurements, batch.pole_rows
    is_pedestrian = measurements.class_log_likelihood.argmax(axis=1) == PEDESTRIAN
    is_used = is_rejected[poles] & (measurements.objectness_log_ratio + object_log_odds > 0)
    is_used &= measurements.position_covariance_m2[:, XX] < np.inf
    is_used &= is_pedestrian | (errors[poles, 0, LATENCY] < MAX_LATENCY_CORRECTION_S)
    poles = poles[is_used]
    x_m, y_m, heading_rad = (poses[poles, None, 1:] + errors[poles][:, :, [X, Y, HEADING]]).T
    local_m = measurements.position_xy_m[is_used] @ np.array([1, 1j])
    positions_m = x_m + 1j * y_m + local_m * np.exp(1j * heading_rad)
    return poles, np.ascontiguousarray(positions_m.T), is_pedestrian[is_used]


@kernel
def mark_missing_users(
    expiry_frames: NDArray[np.int64],
    is_changed: NDArray[np.bool_],
    frame: int,
    objects: ObjectTable,
    rows: NDArray[np.int64],
    positions_m: NDArray[np.complex128],
    is_pedestrian: NDArray[np.bool_],
) -> None:
    """Extend expiry_frames [intersection, near cell] around each token that objects lacks.

    positions_m is [token, hypothesis], and rows holds the tokens' intersections. is_changed is set
    for each with a new cell.
    """
    for row, candidates_m, is_person in zip(rows, positions_m, is_pedestrian):  # noqa: B905
        is_listed = False
        for index in range(objects.offsets[row], objects.offsets[row + 1]):
            object_m = complex(objects.position_xy_m[index, 0], objects.position_xy_m[index, 1])
            is_alike = (objects.class_indices[index] == PEDESTRIAN) == is_person
            for position_m in candidates_m:
                is_near = abs(object_m - position_m) < _MATCH_DISTANCE_M
                is_listed |= is_near and is_alike and objects.scores[index] >= _MIN_SCORE
        if is_listed:
            continue
        layer = PEDESTRIAN_LAYER if is_person else VEHICLE_LAYER
        margin_m = CELL_SIZE_M * _MARGIN_CELL_COUNTS[layer]
        for position_m in candidates_m:
            for east_m in range(-margin_m, margin_m + 1, CELL_SIZE_M):
                for north_m in range(-margin_m, margin_m + 1, CELL_SIZE_M):
                    cell = find_cell(layer, position_m.real + east_m, position_m.imag + north_m)
                    if cell != NO_CELL:
                        is_changed[row] |= expiry_frames[row, cell] <= frame
                        expiry_frames[row, cell] = frame + _LIFETIME_FRAMES
