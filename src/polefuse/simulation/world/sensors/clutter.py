"""Sources that are no object: false candidates, false pedestrians and radar ghosts."""

import math

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CLASS_COUNT, FRAME_PERIOD_S, FRAMES_PER_SECOND, PEDESTRIAN
from polefuse.jit import internal_kernel
from polefuse.simulation.world.objects import (
    CLASS_HEIGHTS_M,
    CLASS_LENGTHS_M,
    CLASS_SHARES,
    CLASS_WIDTHS_M,
    Record,
    RecordArray,
    compute_norm,
    draw_box_size,
    rotate_vector,
)
from polefuse.simulation.world.random_numbers import (
    derive_key,
    derive_period_key,
    draw_between,
    draw_uniform,
)
from polefuse.simulation.world.sensors.model import SensorModel
from polefuse.simulation.world.sensors.state import (
    ADVANCE_FALSE_CANDIDATE_COUNT,
    ADVANCE_RADAR_BEARING_RAD,
    ADVANCE_RADAR_HALF_FIELD_RAD,
    ADVANCE_RADAR_RANGE_M,
    CAMERA_FALSE_CANDIDATE_COUNT,
    FIRST_ADVANCE_FALSE_KEY,
    FIRST_FALSE_PEDESTRIAN_KEY,
    FIRST_GHOST_KEY,
    KEY_RANGE,
    MAX_FALSE_CANDIDATES,
    MAX_SHORT_LIVED_FALSE_CANDIDATES,
    NO_OBJECT,
    RADAR_HALF_FIELD_RAD,
    is_in_camera_field,
)
from polefuse.simulation.world.traffic.roads import DIRECTION_COUNT, PAVEMENT_RANGE_M

CLASS_DIAGONALS_M = np.sqrt(CLASS_LENGTHS_M**2 + CLASS_WIDTHS_M**2 + CLASS_HEIGHTS_M**2)
_CUMULATIVE_CLASS_SHARES = np.cumsum(CLASS_SHARES)

_FALSE_CANDIDATE_RANGE_M = 40.0
_SHORT_LIFETIME_S = 2.0
_EXTRA_LIFETIME_S = 30.0
_EXTRA_CANDIDATES_PER_CAMERA_ONLY = 3
_CLASS_MAX_FALSE_SPEEDS_M_S = np.array([10.0, 10.0, 10.0, 10.0, 1.6])

_FALSE_PEDESTRIAN_DTYPE = np.dtype(
    [
        ("id", np.int64),
        ("size_key", np.int64),
        ("x_m", np.float64),
        ("y_m", np.float64),
        ("heading_rad", np.float64),
    ],
    align=True,
)
_FALSE_PEDESTRIAN_STATIONS_M = (10.0, 30.0)
_FALSE_PEDESTRIAN_CAMERA_RANGE_M = 30.0

_GHOST_PERIOD_STEPS = 2 * FRAMES_PER_SECOND
_GHOST_MAX_VEHICLE_RANGE_M = 60.0
_GHOST_RANGE_OFFSETS_M = (3.0, 8.0)
_GHOST_BEARING_OFFSETS_RAD = (-math.radians(10), math.radians(10))


def create_false_pedestrians(
    centres_xy_m: NDArray[np.float64], count_per_intersection: int, generator: np.random.Generator
) -> RecordArray:
    """Return false pedestrians on the pavements around each centre, in sector coordinates."""
    centres_m = np.repeat(centres_xy_m @ (1, 1j), count_per_intersection)
    count = len(centres_m)
    stations_m = generator.uniform(*_FALSE_PEDESTRIAN_STATIONS_M, count)
    offsets_m = generator.uniform(*PAVEMENT_RANGE_M, count) * generator.choice((-1, 1), count)
    legs = 1j ** generator.integers(DIRECTION_COUNT, size=count)
    points_m = centres_m + legs * (stations_m + 1j * offsets_m)
    pedestrians: RecordArray = np.zeros(count, _FALSE_PEDESTRIAN_DTYPE)
    pedestrians["id"] = np.arange(count)
    pedestrians["x_m"], pedestrians["y_m"] = points_m.real, points_m.imag
    pedestrians["heading_rad"] = generator.uniform(-math.pi, math.pi, count)
    pedestrians["size_key"] = generator.integers(2**63, size=count)
    return pedestrians


@internal_kernel
def _initialize_clutter(source: Record, object_class: int, key: int, model: SensorModel) -> None:
    """Make source a stationary false target, whose size key draws like a real object's."""
    source.object_id, source.object_class, source.candidate_count = NO_OBJECT, object_class, 1
    source.is_sound, source.is_moving, source.radial_speed_m_s = False, False, 0.0
    source.in_advance_field = False
    source.length_m, source.width_m, _ = draw_box_size(object_class, key, model.length_variation)
    source.visible_fraction, source.strength = 1.0, CLASS_DIAGONALS_M[object_class]


@internal_kernel
def _move_false_candidate(source: Record, speed_m_s: float, age_s: float) -> None:
    velocity_x, velocity_y = rotate_vector(speed_m_s, 0.0, source.heading_rad)
    source.x_m += velocity_x * age_s
    source.y_m += velocity_y * age_s
    range_m = compute_norm(source.x_m, source.y_m)
    source.radial_speed_m_s = (velocity_x * source.x_m + velocity_y * source.y_m) / range_m
    source.is_moving = True


@internal_kernel
def _describe_false_candidate(
    source: Record, pole: Record, model: SensorModel, index: int, step: int
) -> None:
    """Fill source with false candidate index, replacing it on expiry. Extra ones are negative."""
    is_extra, slot = index < 0, index % MAX_FALSE_CANDIDATES
    slot_key = derive_key(pole.key, -1 - slot)
    lifetime_s = _EXTRA_LIFETIME_S if is_extra else _SHORT_LIFETIME_S
    if draw_uniform(slot_key, 2 * step) < FRAME_PERIOD_S / lifetime_s:
        pole.false_candidate_birth_steps[slot] = step
    birth_step = pole.false_candidate_birth_steps[slot]
    key = derive_key(slot_key, 2 * birth_step + 1)
    object_class = 0
    for lower_class in range(CLASS_COUNT - 1):
        object_class += draw_uniform(key, 3) >= _CUMULATIVE_CLASS_SHARES[lower_class]
    _initialize_clutter(source, object_class, derive_key(key, 4), model)
    source.key = (index - MAX_SHORT_LIVED_FALSE_CANDIDATES) * KEY_RANGE + birth_step
    is_camera_only = index < CAMERA_FALSE_CANDIDATE_COUNT
    if is_extra:
        is_camera_only = index % _EXTRA_CANDIDATES_PER_CAMERA_ONLY == 1
    half_field_rad = RADAR_HALF_FIELD_RAD
    if is_camera_only:
        half_field_rad = math.radians(model.camera_field_deg / 2)
    range_m = _FALSE_CANDIDATE_RANGE_M * math.sqrt(draw_uniform(key, 0))
    bearing_rad = draw_between(key, 1, (-half_field_rad, half_field_rad))
    source.x_m, source.y_m = rotate_vector(range_m, 0.0, bearing_rad)
    source.heading_rad = draw_between(key, 2, (-math.pi, math.pi))
    source.in_radar_field = not is_camera_only
    is_seen_by_both = is_extra and is_in_camera_field(source, pole, model)
    source.in_camera_field = is_camera_only or is_seen_by_both
    if not is_extra and draw_uniform(key, 5) < model.moving_false_candidate_share:
        speed_m_s = draw_uniform(key, 6) * _CLASS_MAX_FALSE_SPEEDS_M_S[object_class]
        _move_false_candidate(source, speed_m_s, (step - birth_step) * FRAME_PERIOD_S)


@internal_kernel
def list_false_candidates(sources: RecordArray, pole: Record, model: SensorModel, step: int) -> int:
    """Write the false candidates that only pole perceives to sources; return their count."""
    extra_count = model.extra_false_candidates
    count = extra_count + CAMERA_FALSE_CANDIDATE_COUNT + model.radar_false_candidates
    for row in range(count):
        _describe_false_candidate(sources[row], pole, model, row - extra_count, step)
    return count


@internal_kernel
def list_advance_false_candidates(
    sources: RecordArray, pole: Record, model: SensorModel, step: int
) -> int:
    """Write the false candidates in the beam of pole's advance radar; return their count."""
    count = ADVANCE_FALSE_CANDIDATE_COUNT * model.advance_radar
    for index in range(count):
        lifetime_s = _EXTRA_LIFETIME_S if index % 2 else _SHORT_LIFETIME_S
        period = (step + 7 * index) // int(lifetime_s * FRAMES_PER_SECOND)
        source, source_key = sources[index], FIRST_ADVANCE_FALSE_KEY + (index << 32) + period
        key = derive_key(pole.key, source_key)
        _initialize_clutter(source, int(draw_uniform(key, 3) * CLASS_COUNT), key, model)
        range_m = ADVANCE_RADAR_RANGE_M * math.sqrt(draw_uniform(key, 4))
        offset_rad = ADVANCE_RADAR_HALF_FIELD_RAD * (2 * draw_uniform(key, 5) - 1)
        source.x_m, source.y_m = rotate_vector(range_m, 0.0, ADVANCE_RADAR_BEARING_RAD + offset_rad)
        source.key, source.heading_rad = source_key, 0.0
        source.in_radar_field, source.in_advance_field, source.in_camera_field = True, True, False
    return count


@internal_kernel
def list_false_pedestrians(
    sources: RecordArray, pole: Record, pedestrians: RecordArray, model: SensorModel
) -> int:
    """Write the false pedestrians that pole's camera sees to sources; return their count."""
    count = 0
    for box in pedestrians:
        squared_range = (box.x_m - pole.sensor_x_m) ** 2 + (box.y_m - pole.sensor_y_m) ** 2
        if squared_range > _FALSE_PEDESTRIAN_CAMERA_RANGE_M**2:
            continue
        source = sources[count]
        _initialize_clutter(source, PEDESTRIAN, box.size_key, model)
        source.key = FIRST_FALSE_PEDESTRIAN_KEY + box.id
        offset_x, offset_y = box.x_m - pole.x_m, box.y_m - pole.y_m
        source.x_m, source.y_m = rotate_vector(offset_x, offset_y, -pole.heading_rad)
        source.heading_rad = box.heading_rad - pole.heading_rad
        source.in_camera_field, source.in_radar_field = True, False
        count += is_in_camera_field(source, pole, model)
    return count


@internal_kernel
def list_ghosts(
    sources: RecordArray, pole: Record, seen_objects: RecordArray, model: SensorModel, step: int
) -> int:
    """Write the multipath echoes of the sources seen_objects to sources; return their count."""
    count = 0
    for vehicle in seen_objects:
        if not (vehicle.in_radar_field & vehicle.is_moving & (vehicle.object_class <= BUS)):
            continue
        range_m = compute_norm(vehicle.x_m, vehicle.y_m)
        ghost_key = FIRST_GHOST_KEY + vehicle.object_id
        key = derive_period_key(derive_key(~pole.key, ghost_key), step, _GHOST_PERIOD_STEPS)
        if draw_uniform(key, 0) >= model.ghost_probability or range_m > _GHOST_MAX_VEHICLE_RANGE_M:
            continue
        source = sources[count]
        _initialize_clutter(source, vehicle.object_class, derive_key(key, 3), model)
        range_m += draw_between(key, 1, _GHOST_RANGE_OFFSETS_M)
        bearing_rad = math.atan2(vehicle.y_m, vehicle.x_m)
        bearing_rad += draw_between(key, 2, _GHOST_BEARING_OFFSETS_RAD)
        source.x_m, source.y_m = rotate_vector(range_m, 0.0, bearing_rad)
        source.key, source.heading_rad, source.is_moving = ghost_key, vehicle.heading_rad, True
        source.radial_speed_m_s = vehicle.radial_speed_m_s
        source.in_camera_field, source.in_radar_field = False, True
        count += 1
    return count
