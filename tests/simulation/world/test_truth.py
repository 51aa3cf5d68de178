import math

import numpy as np
import pytest
from scipy.optimize import linprog

from polefuse.constants import CAR, CYCLIST, PEDESTRIAN
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.hazards import compute_time_to_collision
from polefuse.simulation.world.truth import build_truth
from tests.support.simulation.world_scenes import build_objects


def solve_time_to_collision(objects):
    """Minimize t over points (x, y, t) that lie in both moving boxes."""
    rows, limits = [], []
    for box in objects:
        for side in range(4):
            angle_rad = box["heading_rad"] + side * math.pi / 2
            normal = np.array([math.cos(angle_rad), math.sin(angle_rad)])
            half_size_m = box["width_m" if side % 2 else "length_m"] / 2
            rows.append([*normal, -normal @ (box["velocity_x_m_s"], box["velocity_y_m_s"])])
            limits.append(half_size_m + normal @ (box["x_m"], box["y_m"]))
    solution = linprog([0, 0, 1], rows, limits, bounds=[(None, None), (None, None), (0, 1.5)])
    return solution.fun if solution.success else math.inf


def test_time_to_collision_matches_a_linear_program():
    generator, finite_count = np.random.default_rng(0), 0
    for _ in range(400):
        objects = build_objects(
            *[(generator.integers(5), *generator.uniform(-7, 7, 4)) for _ in range(2)]
        )
        expected_s = solve_time_to_collision(objects)
        assert compute_time_to_collision(*objects) == pytest.approx(expected_s, abs=1e-6)
        finite_count += 0 < expected_s < math.inf
    assert finite_count > 30


@pytest.mark.parametrize(
    ("object_class", "speed_m_s", "gap_m", "expected_times_s"),
    [(CAR, 10, 14, [1.4]), (CAR, 10, 16, []), (CAR, 1.9, 1, []), (CYCLIST, 6, 1, [])],
)
def test_hazard_needs_a_fast_motor_vehicle(object_class, speed_m_s, gap_m, expected_times_s):
    objects = build_objects((object_class, 0, 0, 0, speed_m_s), (PEDESTRIAN, 0, 0, 0, 0))
    objects["x_m"][1] = gap_m + objects["length_m"].mean()
    hazards = build_truth(build_sector_layout(parse_scenario({}), 0), objects)[1]
    assert hazards["time_to_collision_s"] == pytest.approx(expected_times_s)


def test_truth_is_relative_to_each_intersection_within_44_m():
    layout = build_sector_layout(parse_scenario({"site": {"block_length_m": 60}}), 1)
    truth = build_truth(layout, build_objects((CAR, 43.9, 0, 0, 0), (CAR, 44.1, 0, 0, 0)))[0]
    assert truth["intersection"].tolist() == [25, 26, 26]
    assert truth["x_m"] == pytest.approx([43.9, -16.1, -15.9])
