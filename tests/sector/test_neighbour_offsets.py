"""A large offset between the surveys of two intersections is flagged, and outlasts a failover."""

import dataclasses

import pytest

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.results.coverage import SurveyStatus
from tests.support.sector.neighbour_poles import build_street, start_neighbours


def test_new_owner_continues_with_the_offset():
    scene = build_street(200)
    cluster = start_neighbours(scene, shift_m=-8j)
    cluster.run_frames(150)
    del cluster.replicas[cluster.owner_node]
    counts = cluster.count_errors(scene, 80)
    assert counts["missed"] + counts["false"] < 0.01 * counts["road_users"]
    assert not counts["alarms"]


@pytest.mark.parametrize(
    ("shift_m", "expected"), [(0j, SurveyStatus.RELATIVE), (-8j, SurveyStatus.UNVERIFIED)]
)
def test_offset_makes_an_intersection_with_agreeing_poles_unverified(shift_m, expected):
    cluster = start_neighbours(build_street(200), shift_m=shift_m)
    cluster.detectors[2:4] = cluster.detectors[:2]
    cluster.run_frames(250)
    assert {outcome.survey_statuses[0] for outcome in cluster.run_frames(30)} == {expected}


@pytest.mark.parametrize(("shift_m", "is_kept"), [(0, True), (8, False)])
def test_offset_ends_with_a_new_survey_of_the_other_intersection(shift_m, is_kept):
    cluster = start_neighbours(build_street(200), shift_m=-8j)
    cluster.run_frames(150)
    layout = cluster.settings.layout
    pole_xy_m = layout.pole_xy_m.copy()
    pole_xy_m[:4, 1] += shift_m
    successor = SectorFusion(dataclasses.replace(layout, pole_xy_m=pole_xy_m), cluster.bundle)
    owner = cluster.replicas[cluster.owner_node]._proposer.pipeline.fusion
    successor.restore_snapshot(owner.pack_snapshot())
    assert successor._workspace.poles["large_offsets_m"].any() == is_kept
