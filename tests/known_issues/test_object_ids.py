"""Object IDs after changes of a sector's owner."""

import numpy as np

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import BUNDLE, simulate_sector
from tests.support.fusion.sector_fusion import (
    SETTINGS,
    check_object_ids_after_takeovers,
    fuse_batches,
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("seed_slots takes an ID that leads the counter by under 2**24 for a recent one")
def test_small_id_shift_causes_no_reuse_at_a_takeover():
    check_object_ids_after_takeovers(simulate_sector(parse_scenario(SETTINGS), 60), 2**20)


def locate_objects(layout, objects):
    """Return each object's position in the sector as a complex number, by ID."""
    centres_m = layout.intersection_xy_m.repeat(np.diff(objects.offsets), axis=0)
    positions_m = (centres_m + objects.position_xy_m) @ [1, 1j]
    return dict(zip(objects.object_ids.tolist(), positions_m, strict=True))


@mark_known_issue("seed_slots keeps an unpublished slot whose ID the other owner has also assigned")
def test_alternating_owners_move_no_id_to_another_road_user():
    layout, batches, _ = simulate_sector(parse_scenario(SETTINGS), 80)
    jumps_m = []
    for start in range(20, 70):
        primary, standby = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE)
        previous, objects = primary, fuse_batches(primary, batches[start - 20 : start])[-1].objects
        for index, owner in enumerate([standby, standby, primary] * 2, start):
            positions_m = locate_objects(layout, objects)
            if owner is not previous:
                owner.seed_slots(batches[index - 1][0], objects)
            previous, objects = owner, owner.fuse_frame(*batches[index]).objects
            for key, position_m in locate_objects(layout, objects).items():
                jumps_m.append(abs(position_m - positions_m.get(key, position_m)))
    assert max(jumps_m) < 50
