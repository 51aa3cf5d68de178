"""Shared helpers for the tests of allocation."""

import numpy as np

from polefuse.constants import CAR
from polefuse.planner.hints import read_level
from tests.support.planner.sectors import StaticSector


def assert_higher_priority_than_car(vulnerable_class):
    levels = []
    for class_index in (CAR, vulnerable_class):
        sector = StaticSector(1, "dense")
        for variance_m2 in np.geomspace(0.15, 0.6, 10):
            sector.add_slot(0, (0, 0), variance_m2, class_index)
        hint = sector.plan_next_frame(10_000).hints[0]
        levels.append(np.array([read_level(hint, position) for position in range(10)]))
    assert (levels[0] <= levels[1]).all() and (levels[0] < levels[1]).sum() >= 5
