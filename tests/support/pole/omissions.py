"""Shared helpers for the tests of omissions."""

from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.pole.detectors import Detector, DetectorCluster


def list_missed_users(outcome, users):
    positions_m = outcome.objects.position_xy_m[outcome.objects.scores >= 0.5] @ [1, 1j]
    return [user for user in users if not any(abs(positions_m - user.position_m) < 2)]


def run_with_distant_pole(distance_m, users, near_users=(), **options):
    world = SectorWorld(parse_scenario({"site": {"intersections": 2}}), 0)
    world.layout.pole_xy_m[0] = world.layout.intersection_xy_m[0] + [0, distance_m]
    detectors = [[Detector(lambda _: users, **options)], *[[Detector(lambda _: near_users)]] * 3]
    return DetectorCluster(detectors, world=world).run_frames(50)
