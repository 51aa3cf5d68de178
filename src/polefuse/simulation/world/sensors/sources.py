"""What lies in each pole's sensor fields, before detection and noise."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CLASS_COUNT, CYCLIST, FRAME_PERIOD_S, TRUCK
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import (
    CLASS_HEIGHTS_M,
    CLASS_LENGTHS_M,
    CLASS_SHARES,
    CLASS_WIDTHS_M,
    Record,
    RecordArray,
    compute_norm,
    rotate_vector,
)
from polefuse.simulation.world.random_numbers import derive_key, draw_between, draw_uniform
from polefuse.simulation.world.sensors.occlusion import (
    VIEW_DTYPE,
    compute_visible_fraction,
    list_views,
    mark_hidden_samples,
)

CAMERA_RANGE_M = 70.0
CAMERA_SMALL_OBJECT_RANGE_M = 45.0
RADAR_RANGE_M = 100.0
RADAR_HALF_FIELD_RAD = math.radians(60)
MICROPHONE_RANGE_M = 200.0
MICROPHONE_SOURCE_COUNT = 3
MICROPHONE_BAND_COUNT = 4
CAMERA_FALSE_CANDIDATE_COUNT = 2
RADAR_FALSE_CANDIDATE_COUNT = 4
_MAX_FALSE_CANDIDATES = CAMERA_FALSE_CANDIDATE_COUNT + 2 * RADAR_FALSE_CANDIDATE_COUNT
_FALSE_CANDIDATE_RANGE_M = 40.0
_FALSE_CANDIDATE_LIFETIME_S = 2.0
_LENGTH_PER_CANDIDATE_M = 4.0
MAX_CANDIDATES_PER_SOURCE = 16

# Sound amplitude at equal range, on the scale of the box diagonal in metres. Indexed by class.
_CLASS_LOUDNESS = np.array([0.0, 7.0, 12.0, 0.0, 0.0])
_CLASS_DIAGONALS_M = np.sqrt(CLASS_LENGTHS_M**2 + CLASS_WIDTHS_M**2 + CLASS_HEIGHTS_M**2)
_CUMULATIVE_CLASS_SHARES = np.cumsum(CLASS_SHARES)
# Source keys ascend through false candidates (negative), seen objects (the ID) and sounds.
_KEY_RANGE = 1 << 48
_CAMERA_BIT, _RADAR_BIT = 1, 2


class Condition(NamedTuple):
    """The effect of light and weather on the sensors."""

    camera_detection_factor: float
    camera_separation_factor: float
    radar_false_candidate_count: int


CONDITIONS = {
    "clear": Condition(1.0, 1.0, RADAR_FALSE_CANDIDATE_COUNT),
    "night": Condition(0.7, 0.7, RADAR_FALSE_CANDIDATE_COUNT),
    "rain": Condition(0.85, 1.0, 2 * RADAR_FALSE_CANDIDATE_COUNT),
}

POLE_DTYPE = np.dtype(
    [
        ("key", np.int64),  # of the pole's random numbers
        ("x_m", np.float64),  # nominal pose, in sector coordinates
        ("y_m", np.float64),
        ("heading_rad", np.float64),
        ("error_x_m", np.float64),  # added to every measurement, in pole-local coordinates
        ("error_y_m", np.float64),
        ("error_rad", np.float64),
        ("false_candidate_birth_steps", np.int64, _MAX_FALSE_CANDIDATES),
    ],
    align=True,
)

NO_OBJECT = -1

# An object, a sound or a false target, with true values in nominal pole-local coordinates.
SOURCE_DTYPE = np.dtype(
    [
        ("pole_row", np.int64),
        ("key", np.int64),  # identifies the source at this pole across frames
        ("object_id", np.int64),  # NO_OBJECT for a false target
        ("object_class", np.int32),
        ("candidate_count", np.int32),
        ("x_m", np.float64),
        ("y_m", np.float64),
        ("heading_rad", np.float64),
        ("radial_speed_m_s", np.float64),
        ("length_m", np.float64),
        ("width_m", np.float64),
        ("visible_fraction", np.float64),
        ("strength", np.float64),  # size or loudness
        ("in_camera_field", np.bool_),
        ("in_radar_field", np.bool_),
        ("is_sound", np.bool_),
    ],
    align=True,
)


@internal_kernel
def get_camera_range(object_class: int) -> float:
    """Return the range in metres at which the camera's detection probability reaches 0."""
    return CAMERA_SMALL_OBJECT_RANGE_M if object_class >= CYCLIST else CAMERA_RANGE_M


@internal_kernel
def _describe_false_target(source: Record, pole: Record, index: int, step: int) -> None:
    """Fill source with the pole's false target number index, replacing it when it expires."""
    index_key = derive_key(pole.key, -1 - index)
    if draw_uniform(index_key, 2 * step) < FRAME_PERIOD_S / _FALSE_CANDIDATE_LIFETIME_S:
        pole.false_candidate_birth_steps[index] = step
    birth_step = pole.false_candidate_birth_steps[index]
    key = derive_key(index_key, 2 * birth_step + 1)
    source.key = (index - _MAX_FALSE_CANDIDATES) * _KEY_RANGE + birth_step
    source.object_id, source.candidate_count, source.is_sound = NO_OBJECT, 1, False
    source.in_camera_field = index < CAMERA_FALSE_CANDIDATE_COUNT
    source.in_radar_field = not source.in_camera_field
    half_field_rad = math.pi if source.in_camera_field else RADAR_HALF_FIELD_RAD
    range_m = _FALSE_CANDIDATE_RANGE_M * math.sqrt(draw_uniform(key, 0))
    bearing_rad = draw_between(key, 1, (-half_field_rad, half_field_rad))
    source.x_m, source.y_m = rotate_vector(range_m, 0.0, bearing_rad)
    source.heading_rad = draw_between(key, 2, (-math.pi, math.pi))
    source.object_class = 0
    for object_class in range(CLASS_COUNT - 1):
        source.object_class += draw_uniform(key, 3) >= _CUMULATIVE_CLASS_SHARES[object_class]
    source.radial_speed_m_s = source.length_m = source.width_m = 0.0
    source.visible_fraction, source.strength = 1.0, _CLASS_DIAGONALS_M[source.object_class]


@internal_kernel
def _describe_object(source: Record, pole: Record, box: Record) -> None:
    offset_x, offset_y = box.x_m - pole.x_m, box.y_m - pole.y_m
    source.key = source.object_id = box.id
    source.object_class, source.is_sound = box.object_class, False
    candidate_count = int(box.length_m / _LENGTH_PER_CANDIDATE_M + 0.5)
    source.candidate_count = min(max(candidate_count, 1), MAX_CANDIDATES_PER_SOURCE)
    source.x_m, source.y_m = rotate_vector(offset_x, offset_y, -pole.heading_rad)
    source.heading_rad = box.heading_rad - pole.heading_rad
    range_rate = offset_x * box.velocity_x_m_s + offset_y * box.velocity_y_m_s
    source.radial_speed_m_s = range_rate / max(compute_norm(offset_x, offset_y), 1e-9)
    source.length_m, source.width_m = box.length_m, box.width_m
    source.strength = math.sqrt(box.length_m**2 + box.width_m**2 + box.height_m**2)


@internal_kernel
def _list_seen_objects(
    sources: RecordArray, pole: Record, objects: RecordArray, views: RecordArray
) -> int:
    """Write the objects in the camera's or the radar's field to sources; return their count."""
    axis_x, axis_y = rotate_vector(1.0, 0.0, pole.heading_rad - pole.error_rad)
    for view in views:
        in_camera_field = view.range_m < get_camera_range(objects[view.object_index].object_class)
        is_ahead = axis_x * view.unit_x + axis_y * view.unit_y >= math.cos(RADAR_HALF_FIELD_RAD)
        in_radar_field = is_ahead & (view.range_m <= RADAR_RANGE_M)
        view.sensor_mask = in_camera_field * _CAMERA_BIT | in_radar_field * _RADAR_BIT
    mark_hidden_samples(views)
    count = 0
    for view in views:
        if view.sensor_mask:
            source = sources[count]
            _describe_object(source, pole, objects[view.object_index])
            source.in_camera_field = view.sensor_mask & _CAMERA_BIT != 0
            source.in_radar_field = view.sensor_mask & _RADAR_BIT != 0
            source.visible_fraction = compute_visible_fraction(view)
            count += 1
    return count


@kernel
def _list_sounds(
    sources: RecordArray, pole: Record, objects: RecordArray, loud_indices: NDArray[np.int64]
) -> int:
    """Write the loudest of objects[loud_indices] to sources, and return their count."""
    amplitudes = np.empty(len(loud_indices))
    for index in range(len(loud_indices)):
        box = objects[loud_indices[index]]
        range_m = compute_norm(box.x_m - pole.x_m, box.y_m - pole.y_m)
        is_audible = range_m <= MICROPHONE_RANGE_M
        amplitudes[index] = _CLASS_LOUDNESS[box.object_class] / range_m if is_audible else 0.0
    count = 0
    for index in range(len(loud_indices)):
        if amplitudes[index] == 0 or count == MICROPHONE_SOURCE_COUNT:
            continue
        louder_count = 0
        for other in range(len(amplitudes)):
            louder_count += amplitudes[other] > amplitudes[index]
        if louder_count < MICROPHONE_SOURCE_COUNT:
            source = sources[count]
            _describe_object(source, pole, objects[loud_indices[index]])
            source.key += _KEY_RANGE
            source.in_camera_field, source.in_radar_field, source.is_sound = False, False, True
            source.candidate_count, source.visible_fraction = MICROPHONE_BAND_COUNT, 1.0
            source.strength = _CLASS_LOUDNESS[source.object_class]
            count += 1
    return count


def allocate_sources(pole_count: int, object_count: int) -> RecordArray:
    """Return an uninitialized array that list_sources cannot overflow."""
    max_per_pole = _MAX_FALSE_CANDIDATES + object_count + MICROPHONE_SOURCE_COUNT
    return np.empty(pole_count * max_per_pole, SOURCE_DTYPE)


def find_loud_objects(objects: RecordArray) -> NDArray[np.int64]:
    """Return the indices of the objects that a microphone can detect."""
    return np.flatnonzero((objects["object_class"] == TRUCK) | (objects["object_class"] == BUS))


@kernel
def list_sources(
    sources: RecordArray,
    poles: RecordArray,
    objects: RecordArray,
    loud_indices: NDArray[np.int64],
    condition: Condition,
    step: int,
) -> int:
    """Write every pole's sources, sorted by pole_row and key, and return their count."""
    views = np.empty(len(objects), VIEW_DTYPE)
    count = 0
    for pole_row in range(len(poles)):
        pole, first_index = poles[pole_row], count
        for index in range(CAMERA_FALSE_CANDIDATE_COUNT + condition.radar_false_candidate_count):
            _describe_false_target(sources[count], pole, index, step)
            count += 1
        view_count = list_views(views, objects, pole.x_m, pole.y_m, RADAR_RANGE_M)
        count += _list_seen_objects(sources[count:], pole, objects, views[:view_count])
        count += _list_sounds(sources[count:], pole, objects, loud_indices)
        for index in range(first_index, count):
            sources[index].pole_row = pole_row
    return count
