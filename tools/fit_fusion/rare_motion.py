"""Random tracks that the traffic generator never produces, so that no motion implies a class.

They include reversing, skidding and speeding vehicles, U-turns, runners, motorcycles, pedestrians
who dodge, and objects of any class that stand anywhere.
"""

import numpy as np

from polefuse.constants import CYCLIST, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.simulation.world.objects import CLASS_LENGTHS_M, CLASS_WIDTHS_M

Columns = dict[str, np.ndarray]

# Indexed by class.
CLASS_SHARES = (0.27, 0.1, 0.05, 0.2, 0.38)
MAX_SPEEDS_M_S = (48.0, 30.0, 26.0, 30.0, 7.0)
LENGTH_SCALE_RANGES = ((0.6, 1.4), (0.65, 2.8), (0.6, 1.6), (0.7, 1.4), (0.5, 1.5))
STATIONARY_SHARE = 0.2
DOORWAY_SHARE = 0.35  # of the tracks appear and disappear inside the intersection
MAX_RADIUS_M = 56.0


def _draw_motion(class_index: int, frame_count: int, generator: np.random.Generator) -> np.ndarray:
    """Return [3, frame]: signed speed, direction of travel, and heading minus that direction."""
    is_pedestrian, uniform = class_index == PEDESTRIAN, generator.uniform
    cruise = speed = target = MAX_SPEEDS_M_S[class_index] * uniform(0.3, 1) ** 2
    course, slip = uniform(-np.pi, np.pi), 0.0
    yaw_rate = target_slip = acceleration = 0.0
    change_probability = generator.choice([0.004, 0.03, 0.15 if is_pedestrian else 0.05])
    if generator.random() < STATIONARY_SHARE:
        cruise, speed, target, change_probability = min(cruise, 6), 0.0, 0.0, 0.003
    elif class_index < CYCLIST and generator.random() < 0.25:
        cruise = speed = target = -uniform(0.7, 6)
    motion = np.empty((3, frame_count))
    for frame in range(frame_count):
        if generator.random() < change_probability:
            target = generator.choice(
                [0, cruise * uniform(0.5, 1.1), -uniform(0.5, 1.5)], p=[0.25, 0.7, 0.05]
            )
            acceleration = uniform(1, 3) ** 2
            yaw_rate = (generator.random() < 0.4) * generator.normal(
                0, 1.5 if is_pedestrian else 0.7
            )
            is_slipping = generator.random() < (0.2 if is_pedestrian else 0.12 * (speed > 5))
            target_slip = is_slipping * uniform(-1.6, 1.6)
            course += is_pedestrian * (generator.random() < 0.3) * uniform(-np.pi, np.pi)
        speed += np.clip(
            target - speed, -acceleration * FRAME_PERIOD_S, acceleration * FRAME_PERIOD_S
        )
        # A vehicle's turn is limited by its steering and by its tyres.
        limit = 9.0 if is_pedestrian else min(abs(speed) / 4, 8 / (abs(speed) + 0.1))
        course += FRAME_PERIOD_S * np.clip(yaw_rate, -limit, limit)
        slip += (abs(speed) > 0.3) * np.clip(target_slip - slip, -0.12, 0.12)
        motion[:, frame] = speed, course, slip
    return motion


def _draw_track(frame_count: int, generator: np.random.Generator) -> Columns:
    class_index = generator.choice(len(CLASS_SHARES), p=CLASS_SHARES)
    speed, course, slip = _draw_motion(class_index, frame_count, generator)
    velocity = speed * np.exp(1j * course)
    position = FRAME_PERIOD_S * (velocity.cumsum() - velocity / 2)
    # The track passes a random point at a random time.
    anchor = generator.integers(frame_count)
    position += (
        38 * np.sqrt(generator.random()) * np.exp(2j * np.pi * generator.random())
        - position[anchor]
    )
    visits = (abs(position) > MAX_RADIUS_M).cumsum()
    frames = np.flatnonzero(visits == visits[anchor])
    if generator.random() < DOORWAY_SHARE:
        frames = frames[abs(frames - anchor) < generator.integers(20, 120)]
    length_scale = np.exp(generator.uniform(*np.log(LENGTH_SCALE_RANGES[class_index])))
    length_scale **= generator.choice([0.2, 1])
    width_scale = generator.uniform(0.85, 1.6 if class_index == CYCLIST else 1.1)
    constants = {
        "class": class_index,
        "length_m": CLASS_LENGTHS_M[class_index] * length_scale,
        "width_m": CLASS_WIDTHS_M[class_index] * width_scale,
    }
    return {name: np.full(len(frames), value) for name, value in constants.items()} | {
        "time_s": FRAME_PERIOD_S * frames,
        "x_m": position.real[frames],
        "y_m": position.imag[frames],
        "heading_rad": np.angle(np.exp(1j * (course + slip)))[frames],
    }


def add_rare_tracks(
    tracks: Columns, track_count: int, frame_count: int, generator: np.random.Generator
) -> Columns:
    """Return tracks with track_count further ones, at random intersections."""
    parts = [tracks]
    first_id, intersection_count = tracks["id"].max() + 1, tracks["intersection"].max() + 1
    for track_id in range(first_id, first_id + track_count):
        track = _draw_track(frame_count, generator)
        keys = {"id": track_id, "intersection": generator.integers(intersection_count)}
        parts.append(track | {name: np.full(len(track["x_m"]), key) for name, key in keys.items()})
    return {name: np.concatenate([part[name] for part in parts]) for name in tracks}
