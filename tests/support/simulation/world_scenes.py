"""Fixed scenes for the sensor and truth tests."""

import math

import numpy as np

from polefuse.config.layout import SectorLayout
from polefuse.simulation.world.degradations import DEGRADATION_DTYPE
from polefuse.simulation.world.objects import (
    CLASS_HEIGHTS_M,
    CLASS_LENGTHS_M,
    CLASS_WIDTHS_M,
    OBJECT_DTYPE,
)
from polefuse.simulation.world.sensors.model import SensorModel, apply_condition
from polefuse.simulation.world.sensors.sector_sensors import SectorSensors

POLE_COUNT = 20_000


def build_objects(*descriptions):
    """Return objects of nominal size from (class, x_m, y_m, heading_rad, speed_m_s) tuples."""
    rows = []
    for index, (object_class, x_m, y_m, heading_rad, speed_m_s) in enumerate(descriptions):
        velocity = speed_m_s * math.cos(heading_rad), speed_m_s * math.sin(heading_rad)
        size = [sizes[object_class] for sizes in (CLASS_LENGTHS_M, CLASS_WIDTHS_M, CLASS_HEIGHTS_M)]
        rows.append((index, object_class, x_m, y_m, heading_rad, *velocity, *size))
    return np.array(rows, OBJECT_DTYPE)


def observe_frames(frames, model, pole_count=POLE_COUNT):
    """Return the SensorFrames of independent poles that all stand at the origin, facing east."""
    zeros, origin = np.zeros(pole_count, np.int64), np.zeros((pole_count, 2))
    layout = SectorLayout(0, 0, zeros[:1], origin[:1], np.arange(pole_count), zeros, origin, zeros)
    sensors = SectorSensors(layout, model, np.random.default_rng(3))
    healthy = np.zeros(pole_count, DEGRADATION_DTYPE)
    return [sensors.observe_objects(objects, healthy, step) for step, objects in enumerate(frames)]


def observe_scene(objects, condition="clear", frame_count=1, pole_count=POLE_COUNT):
    """Return what the standard sensors perceive of objects that keep their positions."""
    model = apply_condition(SensorModel(), condition)
    return observe_frames([objects] * frame_count, model, pole_count)


def select_candidates(frame, object_id=0):
    object_ids = frame.sources["object_id"][frame.candidates["source_index"]]
    return frame.candidates[object_ids == object_id]


def tabulate_by_pole(candidates, field):
    values = np.full(POLE_COUNT, np.nan)
    values[candidates["pole_row"]] = candidates[field]
    return np.ma.masked_invalid(values)
