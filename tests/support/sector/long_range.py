"""A virtual cluster whose first intersection has a range_m beyond 40 m."""

from msgspec.structs import replace

from polefuse.results.rendering import render_result
from polefuse.results.schema import parse_result
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.pole.detectors import Detector, DetectorCluster, list_nothing

WEST_APPROACH = (((-190, -7), (-10, -7), (-10, 0), (-190, 0)),)


def start_cluster(scene, approaches_m=(), range_m=150.0, field_m=None, **options):
    """Pole 1 sees scene, and pole 0 its part within 30 m."""

    def list_near_users(time_s):
        return [user for user in scene(time_s) if abs(user.position_m) < 30]

    detectors = [[Detector(item)] for item in (list_near_users, scene, list_nothing, list_nothing)]
    if field_m:
        detectors = [
            [item._replace(field_of_view_m=(-9 - 9j, 9 - 9j, 9j))] for (item,) in detectors
        ]
        detectors[1] = [Detector(scene, field_of_view_m=field_m)]
    world = SectorWorld(parse_scenario({"site": {"intersections": 2, "block_length_m": 600}}), 0)
    cluster = DetectorCluster(detectors, world=world, **options)
    first, second = cluster.settings.sector.intersections
    first = replace(first, range_m=range_m, approaches_m=approaches_m)
    cluster.change_sector(intersections=(first, second))
    cluster.run_frames(40)
    return cluster


def run_results(cluster, frame_count):
    known_count = len(cluster.outcomes)
    cluster.run_frames(frame_count)
    outcomes = list(cluster.outcomes.items())[known_count:]
    return [parse_result(render_result(packed, frame, 0)) for frame, packed in outcomes]


def list_confident(result):
    return [item for item in result.objects if item.score >= 0.5]
