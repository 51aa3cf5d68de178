"""Occlusion, by casting rays from the top of a pole to points inside each 3-D box."""

import math

import numpy as np

from polefuse.jit import internal_kernel
from polefuse.simd.arrays import get_block_rows
from polefuse.simd.blocks import Block, load_records
from polefuse.simd.vectors import LANE_COUNT, Mask, find_lowest_bit, pack_mask
from polefuse.simulation.world.objects import Record, RecordArray

POLE_HEIGHT_M = np.float32(6.0)

# A rank-1 lattice in the box: every coordinate takes each of _SAMPLE_COUNT levels exactly once.
_SAMPLE_COUNT = 32
_LATTICE = (np.outer((1, 25, 27), np.arange(_SAMPLE_COUNT)) % _SAMPLE_COUNT + 0.5) / _SAMPLE_COUNT
_SAMPLES_ALONG = (2 * _LATTICE[0] - 1).astype(np.float32)  # in half-lengths
_SAMPLES_ACROSS = (2 * _LATTICE[1] - 1).astype(np.float32)  # in half-widths
_SAMPLES_UP = _LATTICE[2].astype(np.float32)  # in heights

# A box as one pole sees it: the origin is at the pole's foot and the axes are the sector's.
VIEW_DTYPE = np.dtype(
    [
        ("object_index", np.int32),
        ("range_m", np.float32),
        ("unit_x", np.float32),  # towards the box's centre
        ("unit_y", np.float32),
        ("heading_cosine", np.float32),
        ("heading_sine", np.float32),
        ("half_length_m", np.float32),
        ("half_width_m", np.float32),
        ("height_m", np.float32),
        ("radius_m", np.float32),  # of the circle around the footprint
        ("half_angle_cosine", np.float32),  # of the angle that this circle subtends
        ("half_angle_sine", np.float32),
        ("sensor_mask", np.int32),  # the sensors whose field contains the box; 0: only an occluder
        ("hidden_mask", np.int32),  # one bit per sample point
    ],
    align=True,
)


@internal_kernel
def list_views(
    views: RecordArray, objects: RecordArray, pole_x_m: float, pole_y_m: float, max_range_m: float
) -> int:
    """Write the objects whose centres are within max_range_m to views; return their count."""
    count = 0
    for index in range(len(objects)):
        box = objects[index]
        offset_x, offset_y = box.x_m - pole_x_m, box.y_m - pole_y_m
        if offset_x**2 + offset_y**2 > max_range_m**2:
            continue
        view = views[count]
        count += 1
        range_m = max(math.sqrt(offset_x**2 + offset_y**2), 1e-6)
        view.object_index, view.range_m = index, range_m
        view.unit_x, view.unit_y = offset_x / range_m, offset_y / range_m
        view.heading_cosine = math.cos(box.heading_rad)
        view.heading_sine = math.sin(box.heading_rad)
        view.half_length_m, view.half_width_m = box.length_m / 2, box.width_m / 2
        view.height_m, view.hidden_mask = box.height_m, 0
        view.radius_m = math.sqrt(box.length_m**2 + box.width_m**2) / 2
        sine = min(1.0, view.radius_m / range_m)
        view.half_angle_sine, view.half_angle_cosine = sine, math.sqrt(1 - sine**2)
    return count


@internal_kernel
def _can_hide(occluder: Record, target: Block) -> Mask:
    """Return False only if no ray to target passes over occluder's footprint."""
    separation_cosine = occluder.unit_x * target.unit_x + occluder.unit_y * target.unit_y
    limit_cosine = (
        occluder.half_angle_cosine * target.half_angle_cosine
        - occluder.half_angle_sine * target.half_angle_sine
    )
    surrounds_pole = occluder.half_angle_cosine * target.half_angle_cosine == 0
    is_nearer = occluder.range_m - occluder.radius_m < target.range_m + target.radius_m
    return ((separation_cosine > limit_cosine) | surrounds_pole) & is_nearer


@internal_kernel
def _find_hidden_samples(occluder: Record, target: Record) -> int:
    """Return a bit mask of target's sample points whose rays intersect occluder (slab method)."""
    # Coordinates along and across the occluder's heading.
    cosine, sine = occluder.heading_cosine, occluder.heading_sine
    occluder_along = occluder.range_m * (cosine * occluder.unit_x + sine * occluder.unit_y)
    occluder_across = occluder.range_m * (cosine * occluder.unit_y - sine * occluder.unit_x)
    target_along = target.range_m * (cosine * target.unit_x + sine * target.unit_y)
    target_across = target.range_m * (cosine * target.unit_y - sine * target.unit_x)
    turn_cosine = cosine * target.heading_cosine + sine * target.heading_sine
    turn_sine = cosine * target.heading_sine - sine * target.heading_cosine
    mask = 0
    for sample in range(_SAMPLE_COUNT):
        forward = _SAMPLES_ALONG[sample] * target.half_length_m
        left = _SAMPLES_ACROSS[sample] * target.half_width_m
        ray_along = target_along + turn_cosine * forward - turn_sine * left
        ray_across = target_across + turn_sine * forward + turn_cosine * left
        ray_down = POLE_HEIGHT_M - _SAMPLES_UP[sample] * target.height_m
        # Fractions of the ray: the middle and the half-width of its interval inside each slab.
        middle_along, half_along = occluder_along / ray_along, occluder.half_length_m / ray_along
        middle_across = occluder_across / ray_across
        half_across = occluder.half_width_m / ray_across
        roof = (POLE_HEIGHT_M - occluder.height_m) / ray_down
        start = max(roof, middle_along - abs(half_along), middle_across - abs(half_across))
        end = min(np.float32(1), middle_along + abs(half_along), middle_across + abs(half_across))
        mask |= int(start < end) << sample
    return mask


@internal_kernel
def mark_hidden_samples(views: RecordArray) -> None:
    """Set hidden_mask of the views that have a sensor_mask."""
    for start in range(0, len(views), LANE_COUNT):
        targets = load_records(views, get_block_rows(start, len(views)))
        valid_lanes = (1 << min(len(views) - start, LANE_COUNT)) - 1
        sensed_lanes = pack_mask(targets.sensor_mask != 0) & valid_lanes
        for occluder in views:
            is_other = targets.object_index != occluder.object_index
            lanes = pack_mask(_can_hide(occluder, targets) & is_other) & sensed_lanes
            while lanes:
                target = views[start + find_lowest_bit(lanes)]
                target.hidden_mask |= _find_hidden_samples(occluder, target)
                lanes &= lanes - 1


@internal_kernel
def compute_visible_fraction(view: Record) -> float:
    """Return the fraction of a box's volume that no other box hides, after mark_hidden_samples."""
    hidden_count = 0
    for sample in range(_SAMPLE_COUNT):
        hidden_count += (view.hidden_mask >> sample) & 1
    return 1 - hidden_count / _SAMPLE_COUNT
