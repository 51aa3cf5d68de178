"""Fusion's box geometry against the simulator's independent definition of a hazard."""

import math

import numba
import numpy as np
import pytest

from polefuse.fusion.collision import Box, compute_gap, estimate_time_to_collision
from polefuse.simulation.world.hazards import compute_time_to_collision
from polefuse.simulation.world.objects import OBJECT_DTYPE


@numba.njit
def measure_boxes(first, second):
    return compute_gap(first, second), estimate_time_to_collision(first, second)


def draw_box(generator):
    x_m, y_m, vx, vy = generator.uniform(-8, 8, 4) * [1, 1, *[generator.random() < 0.7] * 2]
    heading_rad, length_m, width_m = generator.uniform([-4, 0.5, 0.5], [4, 12, 2.6])
    record = np.array([(0, 0, x_m, y_m, heading_rad, vx, vy, length_m, width_m, 1)], OBJECT_DTYPE)
    cosine, sine = math.cos(heading_rad), math.sin(heading_rad)
    return Box(x_m, y_m, vx, vy, cosine, sine, length_m / 2, width_m / 2), record[0]


def test_gaps_and_collision_times_match_the_reference():
    generator, collision_count = np.random.default_rng(0), 0
    for _ in range(3000):
        (first, first_record), (second, second_record) = draw_box(generator), draw_box(generator)
        expected_s = compute_time_to_collision(first_record, second_record)
        gap_m, time_s = measure_boxes(first, second)
        assert (gap_m <= 0) == (expected_s < math.inf)
        if expected_s < math.inf:
            collision_count += 1
            assert time_s == pytest.approx(expected_s, abs=1e-6)
    assert 500 < collision_count < 2500
