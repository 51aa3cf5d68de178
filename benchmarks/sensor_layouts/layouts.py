"""Draws the sensors, the traffic and the fault of a seed. Vectors are complex, in metres."""

import cmath
import math
from typing import NamedTuple

import numpy as np

from polefuse.constants import CYCLIST, PEDESTRIAN
from tests.support.fusion.signal_traffic import DIRECTIONS, STEP_S, RoadUser, generate_traffic

DURATION_S = 120.0
FAULTS = ("none", "removed", "turned", "knocked")
CONDITIONS = ("clear", "class", "night")
PAVEMENT_OFFSET_M = 11.0
_WALKING_SPEED_M_S = 1.4
_WALKED_LENGTH_M = 38.0  # on each side of a corner


class Sensor(NamedTuple):
    pole: int
    name: str
    field_m: np.ndarray  # the corners of what it sees, in the coordinates of its pole
    is_declared: bool
    rate_hz: float
    delay_s: float
    noise_m: float
    detection_probability: float
    mean_log_odds: float  # of its real detections
    clutter_count: float  # false detections per image
    ghost_count: float  # false sources that last for seconds; those of a radar may move
    is_affected: bool  # it misses the road users that the layout's condition affects


class Layout(NamedTuple):
    seed: int
    poles: list[tuple[complex, float]]  # position and heading_rad
    sensors: list[Sensor]
    users: list[RoadUser]
    condition: str  # of CONDITIONS
    condition_start_s: float
    affected_classes: tuple[int, ...]
    affected_share: float  # of the road users of those classes
    fault: str  # of FAULTS
    fault_start_s: float
    faulty_sensor: int
    turn_rad: float
    duration_s: float


def _draw_field(
    random: np.random.Generator, name: str, pole_m: complex, leg: complex
) -> np.ndarray:
    """Return a polygon, relative to the centre. A common one may lack leg, and radars face it."""
    shares = {"radar": [0.4, 0, 0.15, 0.45], "common": [0.4, 0.6, 0, 0]}
    kinds = "wide", "partial", "sector", "approach"
    kind = random.choice(kinds, p=shares.get(name, [0.3, 0.2, 0.35, 0.15]))
    direction = leg if name in shares else random.choice(DIRECTIONS)
    if kind == "sector":
        width_rad = math.radians(random.choice([70, 90, 120, 180]))
        bearings_rad = cmath.phase(-pole_m) + random.normal(0, 0.4)
        bearings_rad += width_rad * np.linspace(-0.5, 0.5, 5)
        return pole_m + np.append(0, random.uniform(30, 65) * np.exp(1j * bearings_rad))
    west_m, east_m, half_width_m = {
        "wide": (-75, 75, 75),
        "partial": (-75, random.uniform(12, 25), random.choice([22, 75, 75])),
        "approach": (random.uniform(-10, 12), 75, random.uniform(8, 14)),
    }[kind]
    corners = [(west_m, -1), (east_m, -1), (east_m, 1), (west_m, 1)]
    return direction * np.array([complex(x_m, side * half_width_m) for x_m, side in corners])


def _draw_sensors(
    random: np.random.Generator, poles: list[tuple[complex, float]], leg: complex
) -> list[Sensor]:
    declared_share, is_cluttered = random.choice([0, 0.5, 1, 1]), random.random() < 0.6
    sets = ("camera",), ("camera", "radar"), ("camera", "camera2"), ("radar",)
    # In most layouts, cameras face the same ground, as around a crossing's centre.
    common_m, common_share = _draw_field(random, "common", 0j, leg), random.choice([0, 0.8, 1])
    sensors = []
    for pole, (position_m, heading_rad) in enumerate(poles):
        for name in sets[random.choice(len(sets), p=[0.65, 0.2, 0.1, 0.05])]:
            is_common = name == "camera" and random.random() < common_share
            field_m = (
                common_m if is_common else _draw_field(random, name, position_m, leg)
            ) - position_m
            sensor = Sensor(
                pole,
                name,
                field_m * cmath.rect(1, -heading_rad),
                is_declared=random.random() < declared_share,
                rate_hz=random.choice([10, 13, 20] if name == "radar" else [5, 10, 10, 15]),
                delay_s=random.choice([0.02, 0.05, 0.15]),
                noise_m=random.uniform(0.1, 0.3),
                detection_probability=random.choice([1, random.uniform(0.85, 1)]),
                mean_log_odds=random.uniform(1, 3),
                clutter_count=is_cluttered * random.choice([0.1, 0.3, 1]),
                ghost_count=is_cluttered * random.choice([0, 0.5, 1]),
                is_affected=name != "radar" and random.random() < 0.85,
            )
            sensors.append(sensor)
    return sensors


def _draw_pedestrians(random: np.random.Generator, duration_s: float) -> list[RoadUser]:
    """Return people who walk around the corners, and some who leave a building and stand."""
    users, step_m = [], _WALKING_SPEED_M_S * STEP_S
    along_m = np.arange(-_WALKED_LENGTH_M, _WALKED_LENGTH_M, step_m)
    path_m = np.minimum(along_m, 0) - 1j * np.maximum(along_m, 0) - PAVEMENT_OFFSET_M * (1 + 1j)
    for direction in DIRECTIONS:
        headway_s = random.choice([15, 40, 1000])
        start_s = -50 + random.exponential(headway_s)
        while start_s < duration_s:
            positions_m = (direction * path_m).tolist()
            users.append(RoadUser(PEDESTRIAN, direction, round(start_s / STEP_S), positions_m))
            start_s += 3 + random.exponential(headway_s)
        if random.random() < 0.3:
            position_m = direction * complex(-random.uniform(16, 30), -PAVEMENT_OFFSET_M - 2)
            first_step, step_count = random.uniform([0, 20], [duration_s, 60]) / STEP_S
            positions_m = [position_m] * int(step_count)
            users.append(RoadUser(PEDESTRIAN, direction, int(first_step), positions_m))
    return users


def _draw_traffic(random: np.random.Generator, duration_s: float, leg: complex) -> list[RoadUser]:
    # The street of leg is often one-way, and then mostly towards the centre.
    unused_direction = random.choice([leg, leg, -leg, 0, 0])
    headways_s = random.choice([4, 6, 9, 25], len(DIRECTIONS))
    users = generate_traffic(random, duration_s, random.uniform(12, 25), headways_s)
    users = [item for item in users if item.direction != unused_direction]
    vehicles = [item for item in users if item.class_index != PEDESTRIAN]
    return vehicles + _draw_pedestrians(random, duration_s)


def draw_layout(seed: int, duration_s: float = DURATION_S) -> Layout:
    """Return the layout of seed."""
    random = np.random.default_rng(seed)
    corners_m = [13 * (1 + 1j) * item for item in random.permutation(DIRECTIONS)]
    positions_m = corners_m + [(22 + 8j) * item for item in DIRECTIONS]
    pole_count = random.choice([1, 2, 3, 4, 4, 4, 4, 6, 8])
    poles = [(item, cmath.phase(-item)) for item in positions_m[:pole_count]]
    leg = random.choice(DIRECTIONS)
    sensors = _draw_sensors(random, poles, leg)
    condition = str(random.choice(CONDITIONS, p=[0.4, 0.3, 0.3]))
    affected_classes = {
        "clear": (),
        "class": (int(random.choice([CYCLIST, PEDESTRIAN])),),
        "night": tuple(range(PEDESTRIAN + 1)),
    }[condition]
    fault = str(random.choice(FAULTS, p=[0.64, 0.12, 0.12, 0.12]))
    return Layout(
        seed,
        poles,
        sensors,
        condition=condition,
        condition_start_s=duration_s * max(random.uniform(-0.1, 0.6), 0),
        affected_classes=affected_classes,
        affected_share=random.choice([0.2, 0.5, 1]) if condition == "night" else 1,
        fault="none" if fault == "removed" and len(sensors) == 1 else fault,
        fault_start_s=duration_s * random.uniform(0.35, 0.55),
        faulty_sensor=int(random.integers(len(sensors))),
        turn_rad=math.radians(random.choice([-1, 1]) * random.uniform(6, 20)),
        duration_s=duration_s,
        users=_draw_traffic(random, duration_s, leg),
    )
