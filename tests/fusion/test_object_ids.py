"""Object IDs after changes of a sector's owner."""

import numpy as np
import pytest

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import BUNDLE, FIRST_FRAME, Actor, Scene, simulate_sector
from tests.support.fusion.sector_fusion import SETTINGS, fuse_batches
from tests.support.sector_cluster import Cluster


@pytest.fixture(scope="module")
def sector():
    return simulate_sector(parse_scenario(SETTINGS), 80)


def list_ids(results):
    return {key for item in results for key in item.objects.object_ids.tolist()}


@pytest.mark.parametrize("id_shift", [2**20, 2**20 + 1, 2**20 + 2, 2**25, 2**30, 2**31 + 2**30])
def test_id_of_another_numbering_causes_no_reuse_at_a_takeover(sector, id_shift):
    layout, batches, _ = sector
    objects = fuse_batches(SectorFusion(layout, BUNDLE), batches[:20])[-1].objects
    # One object remains from a layout whose IDs differed by id_shift. All others are new.
    columns = (column[:1] for column in objects[1:])
    remaining = objects._make((np.minimum(objects.offsets, 1), *columns))
    remaining = remaining._replace(object_ids=remaining.object_ids + np.uint32(id_shift))
    owner_ids = []
    for start in (20, 40):
        fusion = SectorFusion(layout, BUNDLE)
        fusion.seed_slots(batches[start - 1][0], remaining)
        owner_ids.append(list_ids(fuse_batches(fusion, batches[start : start + 20])))
    assert owner_ids[0] & owner_ids[1] <= set(remaining.object_ids.tolist())


def locate_objects(layout, objects):
    """Return each object's position in the sector as a complex number, by ID."""
    centres_m = layout.intersection_xy_m.repeat(np.diff(objects.offsets), axis=0)
    positions_m = (centres_m + objects.position_xy_m) @ [1, 1j]
    return dict(zip(objects.object_ids.tolist(), positions_m, strict=True))


def test_alternating_owners_move_no_id_to_another_road_user(sector):
    layout, batches, _ = sector
    jumps_m = []
    for start in range(20, 70):
        primary, standby = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE)
        standby.object_ids.replica_index = 1
        previous, objects = primary, fuse_batches(primary, batches[start - 20 : start])[-1].objects
        for index, owner in enumerate([standby, standby, primary] * 2, start):
            positions_m = locate_objects(layout, objects)
            if owner is not previous:
                owner.seed_slots(batches[index - 1][0], objects)
            previous, objects = owner, owner.fuse_frame(*batches[index]).objects
            for key, position_m in locate_objects(layout, objects).items():
                jumps_m.append(abs(position_m - positions_m.get(key, position_m)))
    assert max(jumps_m) < 50


def test_each_owner_of_a_cluster_assigns_its_own_ids():
    cluster, remainders = Cluster(), []
    for _ in range(2):
        known_ids = list_ids(cluster.run_frames(15))
        new_ids = list_ids(cluster.run_frames(30)) - known_ids
        # An object is tracked for a while before it enters a result.
        remainders.append({key % 3 for key in sorted(new_ids)[-3:]})
        del cluster.replicas[cluster.owner_node]
    assert len(remainders[0]) == len(remainders[1]) == 1
    assert remainders[0] != remainders[1]


def test_new_fusion_of_a_replica_continues_after_a_burst_of_its_predecessor(sector):
    layout, batches, _ = sector
    predecessor, successor = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE)
    # The first frame starts more slots than it has IDs.
    objects = predecessor.fuse_frame(*batches[0]).objects
    newest = objects._make((np.minimum(objects.offsets, 1), *(item[:1] for item in objects[1:])))
    newest = newest._replace(object_ids=objects.object_ids.max(keepdims=True))
    successor.seed_slots(batches[0][0], newest)
    successor_ids = list_ids([successor.fuse_frame(*batches[1])])
    assert successor_ids & set(objects.object_ids.tolist()) <= set(newest.object_ids.tolist())


def test_object_that_outlasts_the_wrap_of_the_ids_gets_a_new_one():
    scene = Scene([Actor(2 + 2j)])
    objects = scene.advance_frames(10).objects
    old_ids = objects.object_ids + np.uint32(100_000)  # which the counter reaches in 13 s
    scene.fusion = SectorFusion(scene.layout, BUNDLE)
    scene.fusion.seed_slots(FIRST_FRAME + scene.step, objects._replace(object_ids=old_ids))
    [new_id] = scene.advance_frames(65).objects.object_ids
    assert new_id < old_ids[0]
