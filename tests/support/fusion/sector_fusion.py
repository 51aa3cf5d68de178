"""Shared helpers for the tests of sector fusion."""

import pytest

from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import simulate_sector

SETTINGS = {"seed": 11, "site": {"intersections": 9}, "traffic": {"hazards_per_minute": 8}}
FRAME_COUNT = 150


@pytest.fixture(scope="module")
def sector():
    return simulate_sector(parse_scenario(SETTINGS), FRAME_COUNT)


def fuse_batches(fusion, batches):
    return [fusion.fuse_frame(*batch) for batch in batches]
