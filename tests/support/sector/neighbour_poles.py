"""Two intersections whose poles see the same street. The second one's survey may be wrong."""

import cmath
import math

import numpy as np
from msgspec.structs import replace

from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser


def build_street(seed):
    """Return a scene with a column of cars in each direction, and a queue of three."""
    random = np.random.default_rng(seed)
    speeds_m_s, spacings_m = random.uniform(6, 15, 2), random.uniform(30, 70, 2)
    queue_m = random.uniform(-30, 15) + 7 * np.arange(3) + 6j

    def list_cars(time_s):
        cars = [RoadUser("car", position_m) for position_m in queue_m.tolist()]
        for direction, speed_m_s, spacing_m in zip((1, -1), speeds_m_s, spacings_m, strict=True):
            for x_m in np.arange(speed_m_s * time_s % spacing_m - 150, 150, spacing_m):
                cars.append(RoadUser("car", direction * (x_m - 2j), direction * speed_m_s + 0j))
        return cars

    return list_cars


def count_split_lane_errors(seed, gap_m, spacing_m=14):
    """Each intersection sees one of two lanes, whose cars have one speed. Surveys are exact."""
    spacings_m = 8 + np.random.default_rng(seed).exponential(spacing_m - 8, (2, 200))
    starts_m = np.cumsum(spacings_m, axis=1) - 1500

    def list_cars(time_s):
        positions_m = (starts_m + 10 * time_s - 1j * np.array([[2], [2 + gap_m]])).ravel()
        return [
            RoadUser("car", item, 10 + 0j) for item in positions_m.tolist() if abs(item.real) < 100
        ]

    def is_in_first_lane(car):
        return car.position_m.imag > -3

    cluster = start_neighbours(list_cars, is_visible=is_in_first_lane, is_masked=is_in_first_lane)
    return cluster.count_errors(list_cars, 300)


def start_neighbours(
    scene,
    spacing_m=170,
    shift_m=0j,
    turn_deg=0.0,
    is_visible=None,
    is_masked=None,
    noise_m=0.2,
    range_error_m=0.0,
    **options,
):
    """The first intersection's poles see those cars within 55 m that is_visible accepts.

    Those of the second do not see the cars that is_masked accepts. range_error_m is the amplitude
    of an error along the street that depends on the position.
    """
    site = {"intersections": 2, "block_length_m": spacing_m}
    world = SectorWorld(parse_scenario({"site": site}), 0)
    poles_m = (world.layout.pole_xy_m - world.layout.intersection_xy_m[0]) @ [1, 1j]

    def list_near_cars(time_s):
        cars = [car for car in scene(time_s) if abs(car.position_m) < 55]
        return [car for car in cars if not is_visible or is_visible(car)]

    def build_distorted_scene(pole_m):
        turn = cmath.rect(1, math.radians(turn_deg))

        def distort_position(position_m):
            error_m = range_error_m * math.sin((position_m + pole_m).real / 14)
            return pole_m + (position_m - pole_m) * turn + shift_m + error_m

        return lambda time_s: [
            car._replace(position_m=distort_position(car.position_m))
            for car in scene(time_s)
            if abs(car.position_m - pole_m) < 225 and not (is_masked and is_masked(car))
        ]

    scenes = [list_near_cars] * 2 + [build_distorted_scene(pole_m) for pole_m in poles_m[2:]]
    detectors = [[Detector(item, noise_m=noise_m)] for item in scenes[:6]]
    detectors[2:4] = [], []
    cluster = DetectorCluster(detectors, world=world, **options)
    first, second = cluster.settings.sector.intersections
    cluster.change_sector(intersections=(first, replace(second, range_m=200.0)))
    cluster.run_frames(60)
    return cluster
