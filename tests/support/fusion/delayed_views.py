"""Shared helpers for the tests of unreported latencies."""

import numpy as np

from polefuse.constants import FRAME_PERIOD_S, PEDESTRIAN
from tests.support.fusion.scenes import FIRST_FRAME, Actor


def fuse_views(scene, actors_by_pole):
    """Advance scene by one frame, in which each pole sees its own list of actors."""
    scene.step += 1
    parts = []
    for pole, scene.actors in enumerate(actors_by_pole):
        parts.append(scene.measure_actors([pole]))
    pole_rows, indices, measurements = zip(*parts, strict=True)
    joined = measurements[0]._make(map(np.concatenate, zip(*measurements, strict=True)))
    batch = np.concatenate(pole_rows), np.concatenate(indices), joined
    scene.fusion.calibration.monitor.run_steps()
    return scene.fusion.fuse_frame(FIRST_FRAME + scene.step, *batch)


def create_actor(step, position_m, velocity_m_s, *class_index):
    return Actor(position_m - velocity_m_s * step * FRAME_PERIOD_S, velocity_m_s, *class_index)


def create_pedestrians(step, delay_s, speed_m_s):
    """Return eight pedestrians on concentric circles, as they were delay_s before step."""
    actors = []
    for index in range(8):
        radius_m, velocity_m_s = 6 + 2 * index, speed_m_s * (-1) ** index
        angle_rad = 2.4 * index + velocity_m_s * (step * FRAME_PERIOD_S - delay_s) / radius_m
        unit = np.exp(1j * angle_rad)
        actors.append(create_actor(step, radius_m * unit, 1j * velocity_m_s * unit, PEDESTRIAN))
    return actors
