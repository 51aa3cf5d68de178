"""The floor of two grants in any three frames, across a change of owner."""

import numpy as np

from polefuse.constants import EVIDENCE_WINDOW_FRAMES
from polefuse.planner.allocation import FLOOR_UPLOAD_COUNT
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.sector_cluster import inspect_traffic, start_cluster

INTERSECTION_COUNT = 9


def count_grants(cluster, frame_count):
    """Return [frame, intersection] for the newest frame_count frames that have grants."""
    grants, _ = inspect_traffic(cluster)
    frames, poles = np.unique([grants["frame"], grants["pole"]], axis=1)
    counts = np.zeros((np.ptp(frames) + 1, INTERSECTION_COUNT), np.int64)
    np.add.at(
        counts, (frames - frames.min(), cluster.settings.layout.pole_intersection_rows[poles]), 1
    )
    return counts[-frame_count:]


def test_new_owner_knows_that_an_intersection_has_had_no_grant_for_two_frames():
    world = SectorWorld(parse_scenario({"site": {"intersections": INTERSECTION_COUNT}}), 0)
    cluster = start_cluster(budget_mbit_s=0.08, world=world)
    for _ in range(3):
        cluster.run_frames(60.9)
        for _ in range(1000):
            cluster.uplink.clear()
            cluster.downlink.clear()
            cluster.run_frames(4)
            if not count_grants(cluster, 2).sum(axis=0).all():
                break
        else:
            raise AssertionError("every intersection had a grant in any two frames")
        del cluster.replicas[node := cluster.owner_node]
        cluster.run_frames(10.1)
        windows = np.lib.stride_tricks.sliding_window_view(
            count_grants(cluster, 13), EVIDENCE_WINDOW_FRAMES, axis=0
        )
        assert windows.sum(axis=2).min() >= FLOOR_UPLOAD_COUNT
        cluster.start_replica(node, disk=cluster.disks[node])
