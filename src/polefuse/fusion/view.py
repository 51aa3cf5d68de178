"""Copies the slots to the form that the planner reads."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.geometry import rotate_covariance
from polefuse.fusion.interface import SlotView
from polefuse.fusion.slots import VX, VY, X, Y, count_frames
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import store_vector
from polefuse.simd.blocks import Block, allocate_rows, load_fields, store_block
from polefuse.simd.reference import Reference
from polefuse.simd.vectors import LANE_COUNT, Vector, get_lane_indices

# Typical growth of the velocity variance without tokens, in m2/s3.
_VEHICLE_VELOCITY_NOISE: Final = 1.5
_PEDESTRIAN_VELOCITY_NOISE: Final = 0.15
_REST_NOISE_SHARE: Final = 0.1
_VIEW_SIZE: Final = 4  # position and velocity
_VIEW_ENTRY_COUNT: Final = _VIEW_SIZE**2


def allocate_view(slot_count: int) -> SlotView:
    """Return slot_count inactive slots. slot_count is a multiple of LANE_COUNT."""
    return SlotView(
        is_active=np.zeros(slot_count, np.bool_),
        object_ids=np.zeros(slot_count, np.uint32),
        states=np.zeros((slot_count, 4), np.float32),
        covariances=np.zeros((slot_count, 4, 4), np.float32),
        velocity_noise_m2_s3=np.zeros(slot_count, np.float32),
        existence=np.zeros(slot_count, np.float32),
        class_probabilities=np.zeros((slot_count, CLASS_COUNT), np.float32),
        frames_since_update=np.zeros(slot_count, np.int64),
        intersection_rows=np.zeros(slot_count, np.int64),
        hazard_proximity=np.zeros(slot_count, np.float32),
        hazard_forecast=np.zeros(slot_count, np.float32),
    )


@internal_kernel
def _store_motion(
    view: SlotView, rows: Vector, estimate: Block, origin_xy_m: NDArray[np.float64]
) -> None:
    state, covariance = allocate_rows(_VIEW_SIZE), allocate_rows(_VIEW_ENTRY_COUNT)
    state[X], state[Y] = origin_xy_m[0] + estimate.x_m, origin_xy_m[1] + estimate.y_m
    state[VX], state[VY] = estimate.vx_m_s, estimate.vy_m_s
    for first, along, across in (
        (X, estimate.along_sigma_m, estimate.across_sigma_m),
        (VX, estimate.along_sigma_m_s, estimate.across_sigma_m_s),
    ):
        xx, xy, yy = rotate_covariance(along**2, 0.0, across**2, estimate.cosine, estimate.sine)
        upper, lower = first * _VIEW_SIZE + first, (first + 1) * _VIEW_SIZE + first
        covariance[upper], covariance[upper + 1] = xx, xy
        covariance[lower], covariance[lower + 1] = xy, yy
    store_block(view.states, rows, state)
    store_block(view.covariances, rows, covariance)


@kernel
def fill_slot_view(reference: Reference, origin_xy_m: NDArray[np.float64]) -> None:
    """Copy the estimates to the workspace's view."""
    table, view = reference.value.table, reference.value.slot_view
    counters = table.counters[0]
    for index in range(counters.slot_limit, len(view.is_active)):
        view.is_active[index] = False
    for start in range(0, counters.slot_limit, LANE_COUNT):
        rows = start + get_lane_indices()
        block = load_fields(table.slots, rows, "hazard_proximity", "estimate")
        estimate = block.estimate
        _store_motion(view, rows, estimate, origin_xy_m)
        store_block(view.class_probabilities, rows, estimate.class_probabilities)
        share = estimate.class_probabilities[PEDESTRIAN]
        noise = share * _PEDESTRIAN_VELOCITY_NOISE + (1 - share) * _VEHICLE_VELOCITY_NOISE
        noise *= 1 - (1 - _REST_NOISE_SHARE) * estimate.rest_probability
        store_vector(view.velocity_noise_m2_s3, start, noise)
        store_vector(view.existence, start, estimate.existence)
        store_vector(view.hazard_proximity, start, block.hazard_proximity)
        store_vector(view.hazard_forecast, start, block.hazard_forecast)
        for index in range(start, start + LANE_COUNT):
            slot = table.slots[index]
            view.is_active[index], view.object_ids[index] = slot.is_active, slot.object_id
            view.frames_since_update[index] = count_frames(slot.update_frame, counters.frame)
            view.intersection_rows[index] = slot.intersection_row
