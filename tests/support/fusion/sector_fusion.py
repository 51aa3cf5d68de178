"""Shared helpers for the tests of sector fusion."""

import numpy as np
import pytest

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import BUNDLE, simulate_sector

SETTINGS = {"seed": 11, "site": {"intersections": 9}, "traffic": {"hazards_per_minute": 8}}
FRAME_COUNT = 150


@pytest.fixture(scope="module")
def sector():
    return simulate_sector(parse_scenario(SETTINGS), FRAME_COUNT)


def fuse_batches(fusion, batches):
    return [fusion.fuse_frame(*batch) for batch in batches]


def check_object_ids_after_takeovers(sector, id_shift):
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
        results = fuse_batches(fusion, batches[start : start + 20])
        owner_ids.append({key for item in results for key in item.objects.object_ids.tolist()})
    assert owner_ids[0] & owner_ids[1] <= set(remaining.object_ids.tolist())
