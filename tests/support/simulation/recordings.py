"""Synthetic recordings whose sensor errors are known."""

import cmath
import csv
from typing import NamedTuple

import numpy as np

HALF_SIDE_M = 14


class Sensor(NamedTuple):
    pole: int
    name: str
    rate_hz: float
    latency_s: float
    distortion: complex  # the factor on pole-local positions
    field_deg: float
    sigma_m: float


POLES = {3: -22 - 18j, 10: 24 - 15j, 41: 2 + 25j}
SENSORS = (
    Sensor(3, "camera", 7, 0.15, cmath.rect(1.04, 0.03), 360, 0.15),
    Sensor(10, "camera", 5, -0.1, cmath.rect(0.96, -0.02), 40, 0.25),
    Sensor(41, "camera", 10, 0.0, cmath.rect(1.0, 0.04), 360, 0.3),
    Sensor(41, "radar", 13, 0.05, 1, 360, 0.3),
)
# Class, amplitude and angular frequencies of a Lissajous curve.
ACTORS = [("pedestrian", 6 + index, 0.07 + index / 200, 0.13 - index / 150) for index in range(7)]
ACTORS += [("car", 17, 0.3, 0.2), ("car", 12, 0.23, 0.37)]


def compute_position(index, time_s):
    _, amplitude_m, first, second = ACTORS[index]
    return amplitude_m * (np.sin(first * time_s + index) + 1j * np.cos(second * time_s + 2 * index))


def write_rows(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(), *rows])


def list_detections(sensor, time_s, random):
    """Return pole-local position, score, class and radial speed. The pole faces the centre."""
    origin_m, rows = POLES[sensor.pole], []
    rotation = -abs(origin_m) / origin_m
    for index, (name, *_) in enumerate(ACTORS):
        now_m, next_m = (
            (compute_position(index, time_s - sensor.latency_s + step_s) - origin_m) * rotation
            for step_s in (0, 0.01)
        )
        position_m = now_m * sensor.distortion + complex(*random.normal(0, sensor.sigma_m, 2))
        speed_m_s = 100 * (abs(next_m) - abs(now_m)) + random.normal(0, 0.15)
        if random.random() < 0.9:
            rows.append((position_m, random.beta(8, 1), name, speed_m_s))
    clutter_m = (complex(*random.uniform(-20, 20, 2)) - origin_m) * rotation
    rows.append((clutter_m, random.beta(3, 3), "pedestrian", 0))
    return [row for row in rows if abs(np.angle(row[0], deg=True)) < sensor.field_deg / 2]


def write_recording(directory, duration_s=24, start_s=0):
    directory.mkdir()
    random, rows = np.random.default_rng(start_s), []
    poles = [(pole, 0, xy.real, xy.imag, cmath.phase(-xy)) for pole, xy in POLES.items()]
    write_rows(directory / "poles.csv", "pole intersection x_m y_m heading_rad", poles)
    for sensor in SENSORS:
        for time_s in np.arange(0, duration_s + 0.01, 1 / sensor.rate_hz).round(3):
            for xy, score, name, speed in list_detections(sensor, start_s + time_s, random):
                values = *np.round([xy.real, xy.imag, score], 3), name, sensor.name
                speed_m_s = round(speed, 2) if sensor.name == "radar" else ""
                rows.append((time_s, sensor.pole, *values, speed_m_s))
    header = "time_s pole x_m y_m score class sensor radial_speed_m_s"
    write_rows(directory / "detections.csv", header, rows)
    truth = [
        (time_s, 0, index, name, round(xy.real, 3), round(xy.imag, 3))
        for time_s in np.arange(0, duration_s + 0.01, 0.2).round(1)
        for index, (name, *_) in enumerate(ACTORS)
        for xy in [compute_position(index, start_s + time_s)]
        if max(abs(xy.real), abs(xy.imag)) < HALF_SIDE_M + 1
    ]
    write_rows(directory / "truth.csv", "time_s intersection id class x_m y_m", truth)
    corners = HALF_SIDE_M * np.array([(1, 1), (-1, 1), (-1, -1), (1, -1)])
    write_rows(directory / "area.csv", "intersection x_m y_m", [(0, *xy) for xy in corners])
    return directory


def edit_rows(path, change_row):
    """Rewrite a CSV file. change_row returns the changed cells of a row, or None to drop it."""
    rows = list(csv.DictReader(path.read_text().splitlines()))
    changed = [row | cells for row in rows if (cells := change_row(row)) is not None]
    write_rows(path, " ".join(changed[0]), [row.values() for row in changed])
