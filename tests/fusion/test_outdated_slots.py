"""The first results after seconds of skipped frames, or without uploads."""

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, PEDESTRIAN
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.scenes import (
    BUNDLE,
    FIRST_FRAME,
    Actor,
    Scene,
    select_rows,
    simulate_sector,
)
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.sector_cluster import RADIO_DELAY_NS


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


def list_confident_ids(objects):
    return set(objects.object_ids[objects.scores >= 0.5].tolist())


@pytest.mark.parametrize("gap_kind", ["skipped_frames", "no_uploads", "new_owner"])
def test_objects_after_a_long_gap_are_real_and_take_no_id_of_another_road_user(gap_kind):
    document = {"site": {"intersections": 6}, "traffic": {"behaviour": "rough"}}
    layout, batches, frames = simulate_sector(parse_scenario(document), 105)
    fusion = SectorFusion(layout, BUNDLE)
    fused = [fusion.fuse_frame(*batch) for batch in batches[:40]][-1]
    if gap_kind == "no_uploads":
        for batch in batches[40:95]:
            fusion.fuse_frame(*select_rows(batch, np.zeros(0, np.int64)))
    elif gap_kind == "new_owner":
        fusion = SectorFusion(layout, BUNDLE)
        fusion.seed_slots(batches[39][0], fused.objects)
    results = [fusion.fuse_frame(*batch) for batch in batches[95:]]
    before, after = match_objects(fused, frames[39]), match_objects(results[-1], frames[-1])
    assert len(before) > 50 and len(after) > 50
    assert [key for key in before.keys() & after.keys() if before[key] != after[key]] == []
    first = results[0].objects
    is_scored = (first.scores > 0.5) & (np.hypot(*first.position_xy_m.T) < 38)
    real_ids = list(match_objects(results[0], frames[95]))
    assert np.isin(first.object_ids[is_scored], real_ids).mean() > 0.9


def test_ids_continue_after_2_s_of_skipped_frames():
    scene = Scene([Actor(-30 - 2j, 8), Actor(12 + 9j, 0, PEDESTRIAN)])
    expected_ids = list_confident_ids(scene.advance_frames(20).objects)
    assert len(expected_ids) == 2
    assert list_confident_ids(scene.advance_frames(1, stride=20).objects) == expected_ids


def test_standing_object_of_a_silent_pole_is_withheld_until_its_next_token():
    scene = Scene([Actor(12 + 9j)])
    old_ids = list_confident_ids(scene.advance_frames(60, [0]).objects)
    scene.step += 30
    fused = scene.fusion.fuse_frame(FIRST_FRAME + scene.step, *scene.measure_actors([]))
    assert len(old_ids) == 1 and fused.objects.scores.max() < 0.25
    fused = scene.advance_frames(1, [0])
    assert len(list_confident_ids(fused.objects) - old_ids) == 1


def test_object_of_a_silent_pole_keeps_its_id_while_another_pole_uploads():
    scene = Scene([Actor(12 + 9j)])
    old_ids = list_confident_ids(scene.advance_frames(60, [0]).objects)
    coverage = scene.create_coverage(0)
    coverage.new_candidates[1] = 1e-3
    scene.advance_frames(27, [], coverage)
    assert len(old_ids) == 1
    assert list_confident_ids(scene.advance_frames(1, [0]).objects) == old_ids


def test_detected_vehicle_that_took_the_position_of_another_in_a_radio_gap_has_a_new_id():
    position_m, step_count = -20 - 2j, round(7 / STEP_S)
    users = [
        RoadUser(CAR, 1, 0, [position_m] * step_count),
        RoadUser(BUS, 1, step_count, [position_m] * 2 * step_count),
    ]
    site = DetectionSite(Case(rates_hz=(5,)), [users])
    old_ids = list_confident_ids(site.run_frames(50)[-1].objects)
    site.filter_uplink = lambda _: None
    site.run_frames(40)
    site.filter_uplink = lambda _: RADIO_DELAY_NS
    outcomes = site.run_frames(25)
    assert len(old_ids) == 1 and len(list_confident_ids(outcomes[-1].objects)) == 1
    assert not any(old_ids & list_confident_ids(item.objects) for item in outcomes)
    for item in outcomes:
        assert list_confident_ids(item.objects) or item.is_incomplete[0] or item.abstain_reasons[0]
    assert outcomes[-1].objects.class_indices[0] == BUS and not outcomes[-1].is_incomplete[0]
