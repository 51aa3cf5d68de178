"""Scores select_road_users by deleted pedestrians and by riders who become pedestrians.

python -m benchmarks.riders

The table has the percentage of wrong sightings, for sensors of
several rates, scatters and miss rates. The first four scenes have a pedestrian, the others riders.
"""

import argparse
import functools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from polefuse.constants import PEDESTRIAN, SECOND_NS
from polefuse.pole.detection_lines import convert_boxes
from polefuse.pole.labels import get_label, select_road_users
from polefuse.pole.person_history import PersonHistory

# The rate in Hz, the scatter in metres, and the probability that a box is missing
SENSORS = ((10, 0.1, 0), (30, 0.2, 0.05), (10, 0.2, 0.2), (5, 0.3, 0.05), (2, 0.2, 0.05))
DURATION_S, HALF_VIEW_M = 30, 20


def build_row(random, spacings_m=(0.8, 1.6), is_ridden=False):
    """A person walks behind a row and waits there, perhaps after parking the first two-wheeler."""
    row_m = np.cumsum(random.uniform(*spacings_m, 8)) - 5
    speed_m_s = random.uniform(0.7, 1.8)

    def list_positions(time_s):
        walked_m = speed_m_s * (time_s - 10)
        if is_ridden and time_s < 10:
            first_m = row_m[0] - max(5 - time_s, 0) ** 2
            return row_m[1:], [first_m], []
        return row_m, [], [min(row_m[0] + walked_m, row_m[-2])]

    return list_positions


def build_file(random, count, speeds_m_s, spacings_m, abreast_count=1):
    offsets_m = np.cumsum(random.uniform(*spacings_m, (abreast_count, count)), axis=1)
    offsets_m = (offsets_m + 1.1j * np.arange(abreast_count)[:, None]).ravel()
    speed_m_s = random.uniform(*speeds_m_s)
    return lambda time_s: ([], speed_m_s * time_s - HALF_VIEW_M - offsets_m, [])


def build_queue(random):
    """Eight cyclists wait for 12 s in two files, and start one after the other."""
    stops_m = -np.cumsum(random.uniform(1.9, 2.6, (2, 4)), axis=1) + np.array([[0], [1.1j]])
    delays_s = np.cumsum(random.uniform(0.3, 1.2, (2, 4)), axis=1)

    def list_positions(time_s):
        before_s, after_s = (6 + delays_s - time_s).clip(0), (time_s - 18 - delays_s).clip(0)
        return [], (stops_m + (after_s**2 - before_s**2) / 2).ravel(), []

    return list_positions


def build_passing(random):
    """A cyclist comes into view 1 m before a row, and rides along it."""
    row_m = np.cumsum(random.uniform(0.8, 1.2, 20)) - HALF_VIEW_M - 1 + 1j
    speed_m_s = random.uniform(2, 5)
    return lambda time_s: (row_m, [speed_m_s * (time_s - 8) - HALF_VIEW_M], [])


SCENES = {
    "row, 0.8 to 1.6 m apart": build_row,
    "row, 1.6 to 3 m apart": functools.partial(build_row, spacings_m=(1.6, 3)),
    "row, 0.6 to 0.8 m apart": functools.partial(build_row, spacings_m=(0.6, 0.8)),
    "row, after parking": functools.partial(build_row, is_ridden=True),
    "one slow rider": lambda random: build_file(random, 1, (1.2, 2), (0, 1)),
    "file of five": lambda random: build_file(random, 5, (3, 6), (2.5, 4)),
    "slow file of five": lambda random: build_file(random, 5, (1.5, 3), (2.2, 3)),
    "endless file": lambda random: build_file(random, 60, (2, 5), (2.2, 4)),
    "two endless files": lambda random: build_file(random, 60, (2, 5), (2.2, 4), 2),
    "queue at a signal": build_queue,
    "rider beside a row": build_passing,
}


def count_errors(scene, sensor, seed):
    """Return the wrong sightings, and all of them."""
    random, history = np.random.default_rng(seed), PersonHistory()
    (rate_hz, scatter_m, miss_rate), list_positions = sensor, SCENES[scene](random)
    range_m, factor = random.uniform(18, 28), random.uniform(1.045, 1.065)
    error_count = total_count = 0
    for time_s in np.arange(0, DURATION_S, 1 / rate_hz):
        # Each position has its real part along the street.
        parked_m, ridden_m, walking_m = (
            [range_m - 1j * item for item in items if abs(item.real) < HALF_VIEW_M]
            for items in list_positions(time_s)
        )
        names = len(parked_m + ridden_m) * ["bicycle"] + len(ridden_m + walking_m) * ["person"]
        positions_m = np.array(
            parked_m + ridden_m + [factor * item for item in ridden_m + walking_m]
        )
        positions_m = positions_m + random.normal(0, scatter_m, (len(names), 2)) @ [1, 1j]
        boxes, names = convert_boxes(
            [
                {"class": name, "x_m": item.real, "y_m": item.imag, "score": 0.9}
                for name, item in zip(names, positions_m, strict=True)
                if random.random() >= miss_rate
            ]
        )
        labels, capture_ns = list(map(get_label, names)), round(time_s * SECOND_NS)
        users, _ = select_road_users(boxes, labels, capture_ns, history)
        kept_count = np.sum(users["class_index"] == PEDESTRIAN)
        if not scene.startswith("row"):
            error_count, total_count = error_count + kept_count, total_count + names.count("person")
        elif time_s >= 10 and "person" in names:
            error_count, total_count = error_count + 1 - kept_count, total_count + 1
    return error_count, total_count


def compute_percentage(seeds, scene, sensor):
    error_count, total_count = np.sum([count_errors(scene, sensor, item) for item in seeds], axis=0)
    return f"{100 * error_count / total_count:.1f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 1030), help="first and stop")
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    print("| Scene |", " | ".join(map(str, SENSORS)), "|\n|" + "---|" * (1 + len(SENSORS)))
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for scene in SCENES:
            task = functools.partial(compute_percentage, range(*arguments.seeds), scene)
            print("|", " | ".join([scene, *executor.map(task, SENSORS)]), "|")


if __name__ == "__main__":
    main()
