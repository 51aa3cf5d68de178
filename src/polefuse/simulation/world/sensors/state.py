"""The arrays that hold poles and what lies in their sensor fields."""

import math

import numpy as np

from polefuse.jit import internal_kernel
from polefuse.simulation.scenario import MAX_EXTRA_FALSE_CANDIDATES
from polefuse.simulation.world.objects import Record, wrap_angle
from polefuse.simulation.world.sensors.model import MAX_RADAR_FALSE_CANDIDATES, SensorModel

RADAR_HALF_FIELD_RAD = math.radians(60)
# An advance radar has a narrow beam. From the far right corner, it faces one leg's inbound lanes.
ADVANCE_RADAR_RANGE_M = 210.0
ADVANCE_RADAR_BEARING_RAD = math.radians(42)  # anticlockwise from the pole's heading
ADVANCE_RADAR_HALF_FIELD_RAD = math.radians(15)
ADVANCE_FALSE_CANDIDATE_COUNT = 4
CAMERA_FALSE_CANDIDATE_COUNT = 2
MAX_SHORT_LIVED_FALSE_CANDIDATES = CAMERA_FALSE_CANDIDATE_COUNT + MAX_RADAR_FALSE_CANDIDATES
MAX_FALSE_CANDIDATES = MAX_SHORT_LIVED_FALSE_CANDIDATES + MAX_EXTRA_FALSE_CANDIDATES

POLE_DTYPE = np.dtype(
    [
        ("key", np.int64),  # of the pole's random numbers
        ("x_m", np.float64),  # nominal pose, in sector coordinates
        ("y_m", np.float64),
        ("heading_rad", np.float64),
        ("sensor_x_m", np.float64),  # the viewpoint; it differs from x_m for a misaligned pole
        ("sensor_y_m", np.float64),
        ("error_x_m", np.float64),  # added to every measurement, in pole-local coordinates
        ("error_y_m", np.float64),
        ("error_rad", np.float64),
        ("false_candidate_birth_steps", np.int32, MAX_FALSE_CANDIDATES),
    ],
    align=True,
)

NO_OBJECT = -1

# A pole's source keys ascend through false candidates, false pedestrians, seen objects (the object
# ID), ghosts and sounds.
KEY_RANGE = 1 << 48
FIRST_ADVANCE_FALSE_KEY = -3 * KEY_RANGE // 4
FIRST_FALSE_PEDESTRIAN_KEY = -KEY_RANGE // 2
FIRST_GHOST_KEY = KEY_RANGE // 2
FIRST_SOUND_KEY = KEY_RANGE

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
        ("is_moving", np.bool_),
        ("in_advance_field", np.bool_),  # of the advance radar, which counts as the radar
    ],
    align=True,
)


@internal_kernel
def is_in_camera_field(source: Record, pole: Record, model: SensorModel) -> bool:
    """Return whether source's bearing is within model.camera_field_deg."""
    bearing_rad = wrap_angle(math.atan2(source.y_m, source.x_m) + pole.error_rad)
    return abs(bearing_rad) <= math.radians(model.camera_field_deg / 2)
