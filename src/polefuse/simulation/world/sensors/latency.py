"""The objects as they were a pole's latency ago, interpolated between two frames."""

import math
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, RecordArray, concatenate_records, wrap_angle


class DelayedObjects(NamedTuple):
    """Pole p sees rows starts[p] to ends[p] of later, moved weights[p] of the way to earlier."""

    later: RecordArray  # OBJECT_DTYPE; one or more frames, concatenated
    earlier: RecordArray  # the same objects one frame before
    starts: NDArray[np.int64]
    ends: NDArray[np.int64]
    weights: NDArray[np.float64]


@kernel
def _find_earlier_states(objects: RecordArray, previous: RecordArray) -> RecordArray:
    """Return each object's row of previous; a new object is extrapolated. Both are sorted by id."""
    earlier, row = objects.copy(), 0
    for index in range(len(objects)):
        while row < len(previous) and previous[row].id < objects[index].id:
            row += 1
        if row < len(previous) and previous[row].id == objects[index].id:
            earlier[index] = previous[row]
        else:
            earlier[index].x_m -= objects[index].velocity_x_m_s * FRAME_PERIOD_S
            earlier[index].y_m -= objects[index].velocity_y_m_s * FRAME_PERIOD_S
    return earlier


@internal_kernel
def interpolate_state(box: Record, earlier: Record, weight: float) -> None:
    """Move box's pose and velocity the fraction weight of the way to earlier's."""
    box.x_m += weight * (earlier.x_m - box.x_m)
    box.y_m += weight * (earlier.y_m - box.y_m)
    box.heading_rad += weight * wrap_angle(earlier.heading_rad - box.heading_rad)
    box.velocity_x_m_s += weight * (earlier.velocity_x_m_s - box.velocity_x_m_s)
    box.velocity_y_m_s += weight * (earlier.velocity_y_m_s - box.velocity_y_m_s)


class ObjectHistory:
    """The frames of the last max_latency_s, newest first."""

    def __init__(self, max_latency_s: float) -> None:
        frame_count = math.ceil(max_latency_s * FRAMES_PER_SECOND) + 1
        self._frames: deque[tuple[RecordArray, RecordArray]] = deque(maxlen=frame_count)

    def append_frame(self, objects: RecordArray) -> None:
        previous = self._frames[0][0] if self._frames else objects[:0]
        self._frames.appendleft((objects, _find_earlier_states(objects, previous)))

    def delay_objects(self, latencies_s: NDArray[np.float64]) -> DelayedObjects:
        """Return what poles with latencies_s see. Before the history begins, nothing moves."""
        lags = latencies_s * FRAMES_PER_SECOND
        whole_lags = np.minimum(lags.astype(np.int64), len(self._frames) - 1)
        used_lags, indices = np.unique(whole_lags, return_inverse=True)
        frames = [self._frames[lag] for lag in used_lags]
        later, earlier = map(concatenate_records, zip(*frames, strict=True))
        offsets = np.cumsum([0, *(len(objects) for objects, _ in frames)])
        weights = np.minimum(lags - whole_lags, 1.0)
        return DelayedObjects(later, earlier, offsets[indices], offsets[indices + 1], weights)
