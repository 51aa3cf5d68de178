"""The first results after seconds without fusion: see journal/bug-stale-slots-after-a-gap.md."""

import numpy as np

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import BUNDLE, simulate_sector
from tests.support.known_issues import check_precondition, mark_known_issue


def match_objects(fused, world_frame):
    """Return, by the ID of each confident object, that of the road user within 1.5 m of it."""
    objects, truth, matches = fused.objects, world_frame.truth_objects, {}
    rows = np.arange(len(objects.offsets) - 1).repeat(np.diff(objects.offsets))
    for index in np.flatnonzero(objects.scores > 0.5):
        x_m, y_m = objects.position_xy_m[index]
        distances_m = np.hypot(truth["x_m"] - x_m, truth["y_m"] - y_m)
        is_near = (distances_m < 1.5) & (truth["intersection"] == rows[index])
        if is_near.sum() == 1:
            matches[objects.object_ids[index]] = truth["id"][is_near].item()
    return matches


@mark_known_issue("slots outlast 6 s of skipped frames, and then take other road users' tokens")
def test_object_ids_name_the_same_road_users_after_seconds_of_skipped_frames():
    document = {"site": {"intersections": 6}, "traffic": {"behaviour": "rough"}}
    layout, batches, frames = simulate_sector(parse_scenario(document), 105)
    fusion = SectorFusion(layout, BUNDLE)
    before = match_objects([fusion.fuse_frame(*batch) for batch in batches[:40]][-1], frames[39])
    after = match_objects([fusion.fuse_frame(*batch) for batch in batches[95:]][-1], frames[-1])
    check_precondition(len(before) > 50 and len(after) > 50, "most road users are published")
    assert [key for key in before.keys() & after.keys() if before[key] != after[key]] == []
