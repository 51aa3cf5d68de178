"""What lies in each pole's sensor fields, before detection and noise."""

import math

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CYCLIST
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import (
    OBJECT_DTYPE,
    Record,
    RecordArray,
    compute_norm,
    rotate_vector,
)
from polefuse.simulation.world.sensors.clutter import (
    list_advance_false_candidates,
    list_false_candidates,
    list_false_pedestrians,
    list_ghosts,
)
from polefuse.simulation.world.sensors.latency import DelayedObjects, interpolate_state
from polefuse.simulation.world.sensors.model import SensorModel
from polefuse.simulation.world.sensors.occlusion import (
    VIEW_DTYPE,
    compute_visible_fraction,
    list_views,
    mark_hidden_samples,
)
from polefuse.simulation.world.sensors.state import (
    ADVANCE_FALSE_CANDIDATE_COUNT,
    ADVANCE_RADAR_BEARING_RAD,
    ADVANCE_RADAR_HALF_FIELD_RAD,
    ADVANCE_RADAR_RANGE_M,
    FIRST_SOUND_KEY,
    MAX_FALSE_CANDIDATES,
    RADAR_HALF_FIELD_RAD,
    SOURCE_DTYPE,
)

CAMERA_RANGE_M = 70.0
CAMERA_SMALL_OBJECT_RANGE_M = 45.0
ADVANCE_CAMERA_ZOOM = 3.0  # a factor on both ranges, in the beam of the advance radar
RADAR_RANGE_M = 100.0
MICROPHONE_RANGE_M = 200.0
MICROPHONE_SOURCE_COUNT = 3
MICROPHONE_BAND_COUNT = 4
_LENGTH_PER_CANDIDATE_M = 4.0
MAX_CANDIDATES_PER_SOURCE = 16
_MIN_MOVING_SPEED_M_S = 0.5

# Sound amplitude at equal range, on the scale of the box diagonal in metres. Indexed by class.
_CLASS_LOUDNESS = np.array([0.0, 7.0, 12.0, 0.0, 0.0])
# The range of the furthest sensor, plus more than an object travels in one frame.
_CLASS_CULLING_RANGES_M = np.where(_CLASS_LOUDNESS > 0, MICROPHONE_RANGE_M, RADAR_RANGE_M) + 6
_CAMERA_BIT, _RADAR_BIT, _ADVANCE_BIT = 1, 2, 4


@internal_kernel
def get_camera_range(object_class: int) -> float:
    """Return the range in metres at which the camera's detection probability reaches 0."""
    return CAMERA_SMALL_OBJECT_RANGE_M if object_class >= CYCLIST else CAMERA_RANGE_M


@internal_kernel
def _list_nearby_objects(
    nearby: RecordArray, objects: DelayedObjects, pole: Record, pole_row: int, radar_range_m: float
) -> int:
    """Write the objects that pole may perceive, as of its view, to nearby; return their count."""
    count, weight = 0, objects.weights[pole_row]
    start, end = objects.starts[pole_row], objects.ends[pole_row]
    later, earlier = objects.later[start:end], objects.earlier[start:end]
    x_m, y_m = pole.sensor_x_m, pole.sensor_y_m
    for index in range(len(later)):
        box = later[index]
        squared_range = (box.x_m - x_m) ** 2 + (box.y_m - y_m) ** 2
        if squared_range <= max(_CLASS_CULLING_RANGES_M[box.object_class], radar_range_m + 6) ** 2:
            nearby[count] = box
            if weight > 0:
                interpolate_state(nearby[count], earlier[index], weight)
            count += 1
    return count


@internal_kernel
def _describe_object(source: Record, pole: Record, box: Record) -> None:
    source.key = source.object_id = box.id
    source.object_class, source.is_sound, source.in_advance_field = box.object_class, False, False
    offset_x, offset_y = box.x_m - pole.x_m, box.y_m - pole.y_m
    source.x_m, source.y_m = rotate_vector(offset_x, offset_y, -pole.heading_rad)
    source.heading_rad = box.heading_rad - pole.heading_rad
    ray_x, ray_y = box.x_m - pole.sensor_x_m, box.y_m - pole.sensor_y_m
    range_rate = ray_x * box.velocity_x_m_s + ray_y * box.velocity_y_m_s
    source.radial_speed_m_s = range_rate / max(compute_norm(ray_x, ray_y), 1e-9)
    source.is_moving = box.velocity_x_m_s**2 + box.velocity_y_m_s**2 > _MIN_MOVING_SPEED_M_S**2
    source.length_m, source.width_m = box.length_m, box.width_m
    source.strength = math.sqrt(box.length_m**2 + box.width_m**2 + box.height_m**2)


@internal_kernel
def _list_seen_objects(
    sources: RecordArray, pole: Record, objects: RecordArray, views: RecordArray, model: SensorModel
) -> int:
    """Write the objects in the camera's or the radar's field to sources; return their count."""
    axis_x, axis_y = rotate_vector(1.0, 0.0, pole.heading_rad - pole.error_rad)
    beam_x, beam_y = rotate_vector(axis_x, axis_y, ADVANCE_RADAR_BEARING_RAD)
    # The tolerance keeps a 360 degree field closed despite rounding.
    camera_cosine = math.cos(math.radians(model.camera_field_deg / 2)) - 1e-6
    for view in views:
        cosine = axis_x * view.unit_x + axis_y * view.unit_y
        camera_range_m = get_camera_range(objects[view.object_index].object_class)
        in_camera_field = view.range_m < camera_range_m and cosine >= camera_cosine
        in_radar_field = cosine >= math.cos(RADAR_HALF_FIELD_RAD)
        view.sensor_mask = in_camera_field * _CAMERA_BIT
        if model.advance_radar:
            in_radar_field &= view.range_m <= RADAR_RANGE_M
            cosine = beam_x * view.unit_x + beam_y * view.unit_y
            if cosine >= math.cos(ADVANCE_RADAR_HALF_FIELD_RAD):
                view.sensor_mask |= _RADAR_BIT | _ADVANCE_BIT
                is_in_range = view.range_m < ADVANCE_CAMERA_ZOOM * camera_range_m
                view.sensor_mask |= (model.advance_camera and is_in_range) * _CAMERA_BIT
        view.sensor_mask |= in_radar_field * _RADAR_BIT
    mark_hidden_samples(views)
    max_candidate_count = MAX_CANDIDATES_PER_SOURCE if model.splits_long_vehicles else 1
    count = 0
    for view in views:
        if view.sensor_mask:
            source = sources[count]
            _describe_object(source, pole, objects[view.object_index])
            candidate_count = int(source.length_m / _LENGTH_PER_CANDIDATE_M + 0.5)
            source.candidate_count = min(max(candidate_count, 1), max_candidate_count)
            source.in_camera_field = view.sensor_mask & _CAMERA_BIT != 0
            source.in_radar_field = view.sensor_mask & _RADAR_BIT != 0
            source.in_advance_field = view.sensor_mask & _ADVANCE_BIT != 0
            source.visible_fraction = compute_visible_fraction(view)
            count += 1
    return count


@internal_kernel
def _list_sounds(
    sources: RecordArray, pole: Record, objects: RecordArray, amplitudes: NDArray[np.float64]
) -> int:
    """Write the loudest of objects to sources, and return their count. amplitudes is scratch."""
    for index in range(len(objects)):
        box = objects[index]
        range_m = compute_norm(box.x_m - pole.sensor_x_m, box.y_m - pole.sensor_y_m)
        loudness = _CLASS_LOUDNESS[box.object_class] * (range_m <= MICROPHONE_RANGE_M)
        amplitudes[index] = loudness / max(range_m, 1e-9)
    count = 0
    for index in range(len(objects)):
        if amplitudes[index] == 0 or count == MICROPHONE_SOURCE_COUNT:
            continue
        louder_count = 0
        for other in range(len(objects)):
            louder_count += amplitudes[other] > amplitudes[index]
        if louder_count < MICROPHONE_SOURCE_COUNT:
            source = sources[count]
            _describe_object(source, pole, objects[index])
            source.key += FIRST_SOUND_KEY
            source.in_camera_field, source.in_radar_field, source.is_sound = False, False, True
            source.candidate_count, source.visible_fraction = MICROPHONE_BAND_COUNT, 1.0
            source.strength = _CLASS_LOUDNESS[source.object_class]
            count += 1
    return count


def allocate_sources(objects: DelayedObjects, false_pedestrian_count: int) -> RecordArray:
    """Return an uninitialized array that list_sources cannot overflow."""
    other_count = MAX_FALSE_CANDIDATES + false_pedestrian_count + MICROPHONE_SOURCE_COUNT
    other_count += ADVANCE_FALSE_CANDIDATE_COUNT
    object_and_ghost_counts = 2 * (objects.ends - objects.starts)
    return np.empty((object_and_ghost_counts + other_count).sum(), SOURCE_DTYPE)


@kernel
def list_sources(
    sources: RecordArray,
    poles: RecordArray,
    objects: DelayedObjects,
    false_pedestrians: RecordArray,
    model: SensorModel,
    step: int,
) -> int:
    """Write every pole's sources, sorted by pole_row and key, and return their count."""
    capacity = len(objects.later)
    boxes, views = np.empty(capacity, OBJECT_DTYPE), np.empty(capacity, VIEW_DTYPE)
    amplitudes = np.empty(capacity)
    range_m = ADVANCE_RADAR_RANGE_M if model.advance_radar else RADAR_RANGE_M
    count = 0
    for pole_row in range(len(poles)):
        pole, first_index = poles[pole_row], count
        count += list_false_candidates(sources[count:], pole, model, step)
        count += list_advance_false_candidates(sources[count:], pole, model, step)
        count += list_false_pedestrians(sources[count:], pole, false_pedestrians, model)
        nearby = boxes[: _list_nearby_objects(boxes, objects, pole, pole_row, range_m)]
        view_count = list_views(views, nearby, pole.sensor_x_m, pole.sensor_y_m, range_m)
        first_seen_index = count
        count += _list_seen_objects(sources[count:], pole, nearby, views[:view_count], model)
        count += list_ghosts(sources[count:], pole, sources[first_seen_index:count], model, step)
        count += _list_sounds(sources[count:], pole, nearby, amplitudes)
        for index in range(first_index, count):
            sources[index].pole_row = pole_row
    return count
