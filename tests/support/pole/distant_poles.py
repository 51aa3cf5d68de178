"""Shared helpers for the tests of distant poles."""

from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld


def build_world(distance_m, pole_count=1):
    world = SectorWorld(parse_scenario({"site": {"intersections": 2}}), 0)
    world.layout.pole_xy_m[:pole_count] = world.layout.intersection_xy_m[0] + [0, distance_m]
    return world
