"""Random tracks that the traffic generator never produces, so that no motion implies a class.

They include reversing, skidding and speeding vehicles, U-turns, runners, motorcycles, pedestrians
who dodge, objects of any class that stand anywhere, and drivers who brake at the last moment.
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
TRUNCATED_TRACK_SHARE = 0.35  # of the tracks appear and disappear inside the intersection
MAX_RADIUS_M = 56.0
APPROACHES_PER_TRACK = 0.5
OBSTACLE_SHARES = (0.2, 0.4, 0.2, 0.08, 0.12)  # by class
PASSING_SHARE = 0.3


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


def _draw_body(class_index: int, generator: np.random.Generator) -> dict[str, float]:
    length_scale = np.exp(generator.uniform(*np.log(LENGTH_SCALE_RANGES[class_index])))
    length_scale **= generator.choice([0.2, 1])
    width_scale = generator.uniform(0.85, 1.6 if class_index == CYCLIST else 1.1)
    return {
        "class": class_index,
        "length_m": CLASS_LENGTHS_M[class_index] * length_scale,
        "width_m": CLASS_WIDTHS_M[class_index] * width_scale,
    }


def _draw_point(generator: np.random.Generator) -> complex:
    return 38 * np.sqrt(generator.random()) * np.exp(2j * np.pi * generator.random())


def _build_track(
    body: dict[str, float], frames: np.ndarray, positions_m: np.ndarray, headings_rad: np.ndarray
) -> Columns:
    """Return the rows of frames, which index positions_m and headings_rad."""
    return {name: np.full(len(frames), value) for name, value in body.items()} | {
        "time_s": FRAME_PERIOD_S * frames,
        "x_m": positions_m.real[frames],
        "y_m": positions_m.imag[frames],
        "heading_rad": np.angle(np.exp(1j * headings_rad[frames])),
    }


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
    if generator.random() < TRUNCATED_TRACK_SHARE:
        frames = frames[abs(frames - anchor) < generator.integers(20, 120)]
    return _build_track(_draw_body(class_index, generator), frames, position, course + slip)


def _draw_approach(frame_count: int, generator: np.random.Generator) -> list[Columns]:
    """Return an obstacle, and a vehicle that brakes hard just behind it or passes beside it."""
    uniform = generator.uniform
    vehicle = _draw_body(generator.choice(CYCLIST, p=[0.7, 0.2, 0.1]), generator)
    obstacle = _draw_body(generator.choice(len(OBSTACLE_SHARES), p=OBSTACLE_SHARES), generator)
    course_rad, closing_m_s, deceleration = uniform(-np.pi, np.pi), uniform(3, 16), uniform(4, 9)
    # At time 0, the vehicle has slowed to the obstacle's speed.
    times_s = FRAME_PERIOD_S * (np.arange(frame_count) - generator.integers(frame_count))
    braking_s = np.clip(-times_s, 0, closing_m_s / deceleration)
    gaps_m = deceleration * braking_s * (-times_s - braking_s / 2) + uniform(0.2, 2)
    across_m = (vehicle["width_m"] + obstacle["width_m"]) / 2 * generator.choice([-1, 1])
    is_passing = generator.random() < PASSING_SHARE
    across_m *= uniform(1.1, 1.9) if is_passing else generator.random() ** 2
    gaps_m = -closing_m_s * times_s if is_passing else gaps_m
    offsets_m = 1j * across_m - gaps_m - (vehicle["length_m"] + obstacle["length_m"]) / 2
    direction, speed_m_s = np.exp(1j * course_rad), max(0, uniform(-0.4, 0.2))
    speed_m_s *= MAX_SPEEDS_M_S[obstacle["class"]]
    path_m = _draw_point(generator) + direction * speed_m_s * times_s
    tracks = []
    for body, positions_m in ((obstacle, path_m), (vehicle, path_m + direction * offsets_m)):
        is_present = (times_s > -uniform(5, 10)) & (times_s < uniform(1, 4))
        frames = np.flatnonzero(is_present & (abs(positions_m) < MAX_RADIUS_M))
        tracks.append(_build_track(body, frames, positions_m, np.full(frame_count, course_rad)))
    return tracks


def add_rare_tracks(
    tracks: Columns, track_count: int, frame_count: int, generator: np.random.Generator
) -> Columns:
    """Return tracks with track_count random ones, and some late approaches to obstacles."""
    parts = [tracks]
    first_id, intersection_count = tracks["id"].max() + 1, tracks["intersection"].max() + 1
    groups = [[_draw_track(frame_count, generator)] for _ in range(track_count)]
    approach_count = round(APPROACHES_PER_TRACK * track_count)
    groups += [_draw_approach(frame_count, generator) for _ in range(approach_count)]
    for group in groups:
        intersection = generator.integers(intersection_count)
        for track in group:
            keys = {"id": first_id + len(parts), "intersection": intersection}
            row_count = len(track["x_m"])
            parts.append(track | {name: np.full(row_count, key) for name, key in keys.items()})
    return {name: np.concatenate([part[name] for part in parts]) for name in tracks}
