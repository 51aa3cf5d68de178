"""Finds crowds so dense that their members hide each other from every pole."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel
from polefuse.results.tables import ObjectTable
from polefuse.simd.blocks import load_rows
from polefuse.simd.vectors import LANE_COUNT, get_lane_indices, pack_mask

# In simulation, fusion finds a third to two thirds of the people in such a crowd.
_CROWD_SIZE: Final = 28
_CROWD_RADIUS_M: Final = 5.0


@internal_kernel
def mark_crowds(objects: ObjectTable, is_incomplete: NDArray[np.bool_]) -> None:
    """Set is_incomplete for each intersection whose objects include a dense crowd."""
    for intersection_row in range(len(is_incomplete)):
        start, end = objects.offsets[intersection_row], objects.offsets[intersection_row + 1]
        # A crowd has many members near its middle, so every fourth object suffices as a centre.
        for first in range(0, end - start if end - start >= _CROWD_SIZE else 0, 4 * LANE_COUNT):
            centres = start + min(first + 4 * get_lane_indices(), (end - start - 1) // 4 * 4)
            centre_xy_m, expected_counts = load_rows(objects.position_xy_m, centres, 2), 0.0
            for row in range(np.uint64(start), np.uint64(end)):
                x_m = objects.position_xy_m[row, 0] - centre_xy_m[0]
                y_m = objects.position_xy_m[row, 1] - centre_xy_m[1]
                is_near = x_m * x_m + y_m * y_m <= _CROWD_RADIUS_M**2
                expected_counts += objects.scores[row] * is_near
            is_incomplete[intersection_row] |= pack_mask(expected_counts >= _CROWD_SIZE) != 0
