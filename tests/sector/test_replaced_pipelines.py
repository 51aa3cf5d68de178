"""A worker seldom collects its oldest generation, so replaced state must have no cycle."""

import gc
import weakref

from tests.support.sector.maintenance import shift_north
from tests.support.sector_cluster import start_cluster


def test_change_of_a_pole_frees_the_previous_fusion_without_the_garbage_collector():
    cluster = start_cluster()
    fusion = cluster.replicas[cluster.owner_node]._proposer.pipeline.fusion
    references = [weakref.ref(item) for item in (fusion, fusion.calibration, fusion._reference)]
    del fusion
    first, second = cluster.all_intersections
    gc.disable()
    try:
        cluster.change_sector(intersections=(shift_north(first, 0.2), second))
        cluster.run_frames(80)
        assert [reference() for reference in references] == [None] * 3
    finally:
        gc.enable()
