"""Finds crowds so dense that their members hide each other from every pole."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel
from polefuse.results.tables import ObjectTable

# In simulation, fusion finds a third to two thirds of the people in such a crowd.
_CROWD_SIZE: Final = 28
_CROWD_RADIUS_M: Final = 5.0


@internal_kernel
def mark_crowds(objects: ObjectTable, is_incomplete: NDArray[np.bool_]) -> None:
    """Set is_incomplete for each intersection whose objects include a dense crowd."""
    xy_m = objects.position_xy_m
    for intersection_row in range(len(is_incomplete)):
        start, end = objects.offsets[intersection_row], objects.offsets[intersection_row + 1]
        # A crowd has many members near its middle, so every fourth object suffices as a centre.
        for centre in range(start, end if end - start >= _CROWD_SIZE else start, 4):
            expected_count = 0.0
            for row in range(start, end):
                x_m, y_m = xy_m[row, 0] - xy_m[centre, 0], xy_m[row, 1] - xy_m[centre, 1]
                is_near = x_m * x_m + y_m * y_m <= _CROWD_RADIUS_M**2
                expected_count += objects.scores[row] * is_near
            is_incomplete[intersection_row] |= expected_count >= _CROWD_SIZE
