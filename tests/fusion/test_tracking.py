"""Tracking and hazards in scripted scenes."""

import math

import numba
import numpy as np
import pytest

from polefuse.constants import CLASS_COUNT, CYCLIST, PEDESTRIAN, RADAR, TOKENS_PER_POLE
from polefuse.fusion.alarms import decide_alarm
from polefuse.fusion.grid import MAX_NEIGHBOURS
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.results.tables import DEFAULT_ALARM_THRESHOLD, HazardKind
from tests.support.fusion.scenes import BUNDLE, FIRST_FRAME, Actor, Scene


@pytest.mark.parametrize("stride", [1, 4])
def test_moving_car_keeps_one_id_and_an_accurate_state(stride):
    car = Actor(-25 + 3j, 9 + 0j)
    scene = Scene([car])
    first_ids = scene.advance_frames(1).objects.object_ids
    objects = scene.advance_frames(32 // stride, stride=stride).objects
    assert objects.object_ids.tolist() == first_ids.tolist()
    assert objects.scores.item() > 0.9
    assert abs(complex(*objects.position_xy_m[0]) - car.get_position(scene.step)) < 0.4
    assert abs(complex(*objects.velocity_xy_m_s[0]) - car.velocity_m_s) < 0.5


@pytest.mark.parametrize("is_alive", [False, True])
def test_withheld_or_lost_tokens_are_not_missed_detections(is_alive):
    scene = Scene([Actor(2 + 2j)])
    scene.advance_frames(20)
    objects = scene.advance_frames(10, [], scene.create_coverage(0, is_alive)).objects
    assert objects.scores.item() > 0.8


def test_object_that_every_pole_misses_is_withdrawn():
    scene = Scene([Actor(2 + 2j)])
    scene.advance_frames(20)
    assert not len(scene.advance_frames(40, [], scene.create_coverage(1)).objects.scores)


def fuse_camera_frame(scene, objectness, has_heading=True, is_detected=True):
    """Return the objects of a frame in which only the camera of pole 0 detects the actors."""
    pole_rows, indices, measurements = scene.measure_actors([0] * is_detected)
    measurements.modalities[:, RADAR] = False
    measurements.radial_speed_variance_m2_s2[:] = math.inf
    measurements.heading_variance_rad2[:] += 0 if has_heading else math.inf
    measurements.objectness_log_ratio[:] = measurements.objectness_evidence[:] = objectness
    batch = FIRST_FRAME + scene.step, pole_rows, indices, measurements
    return scene.fusion.fuse_frame(*batch, scene.create_coverage(1)).objects


@pytest.mark.parametrize("class_index", range(CLASS_COUNT))
@pytest.mark.parametrize("has_heading", [False, True])
@pytest.mark.parametrize(("objectness", "is_real"), [(6.0, True), (-1.0, False)])
def test_objectness_decides_a_stationary_candidate_of_one_camera(
    class_index, has_heading, objectness, is_real
):
    scene = Scene([Actor(2 + 2j, class_index=class_index)])
    for scene.step in range(100):
        objects = fuse_camera_frame(scene, objectness, has_heading)
        if scene.step >= 15:
            is_confirmed = objects.scores > 0.5
            assert objects.class_indices[is_confirmed].tolist() == [class_index] * is_real
            assert (abs(objects.position_xy_m[is_confirmed] - 2) < 0.7).all()
    assert not len(scene.advance_frames(20, [], scene.create_coverage(1)).objects.scores)


def test_pedestrian_of_one_weak_camera_is_published_at_once_with_a_rising_score():
    scene, scores = Scene([Actor(2 + 2j, class_index=PEDESTRIAN)]), []
    for scene.step in range(150):
        scores.append(fuse_camera_frame(scene, objectness=0.2).scores.max(initial=0))
    assert min(scores[3:]) > 0
    assert scores[10] < 0.5 < scores[-1]


@pytest.mark.parametrize(("objectness", "expected_count"), [(0.7, 1), (-0.7, 0)])
def test_weak_objectness_decides_a_pedestrian_after_20_s_and_a_takeover(objectness, expected_count):
    scene = Scene([Actor(2 + 2j, class_index=PEDESTRIAN)])
    for scene.step in range(200):
        objects = fuse_camera_frame(scene, objectness, is_detected=scene.step % 40 >= 4)
    assert (objects.scores > 0.5).sum() == expected_count
    scene.fusion = SectorFusion(scene.layout, BUNDLE)
    scene.fusion.seed_slots(FIRST_FRAME + scene.step, objects)
    for scene.step in range(200, 300):
        assert (fuse_camera_frame(scene, objectness).scores > 0.5).sum() == expected_count


@pytest.mark.parametrize("pole_count", [1, 2])
@pytest.mark.parametrize(("objectness", "expected_count"), [(0.5, 1), (-1.4, 0)])
def test_likelihood_ratio_of_feature_tokens_decides_a_waiting_person(
    pole_count, objectness, expected_count
):
    # With the prior, each token alone is likelier real than false in both cases.
    assert objectness + BUNDLE.object_log_odds > 0
    scene = Scene([Actor(2 + 2j, class_index=PEDESTRIAN)])
    for scene.step in range(600):
        pole_rows, indices, measurements = scene.measure_actors(range(pole_count))
        measurements.objectness_log_ratio[:] = measurements.objectness_evidence[:] = objectness
        batch = FIRST_FRAME + scene.step, pole_rows, indices, measurements
        objects = scene.fusion.fuse_frame(*batch).objects
        if scene.step >= (260 if pole_count == 1 else 40):
            assert (objects.scores > 0.5).sum() == expected_count


def test_crowd_larger_than_the_neighbour_list_is_tracked_without_duplicates():
    positions = [0.75 * complex(*divmod(index, 8)) for index in range(TOKENS_PER_POLE)]
    scene = Scene([Actor(position, class_index=PEDESTRIAN) for position in positions])
    for scene.step in range(50):
        pole_rows, indices, measurements = scene.measure_actors(range(4))
        measurements.position_covariance_m2[:] = 0.6, 0, 0.6
        fused = scene.fusion.fuse_frame(FIRST_FRAME + scene.step, pole_rows, indices, measurements)
    assert (fused.objects.scores > 0.5).sum() == pytest.approx(len(positions), abs=2)
    assert len(positions) > MAX_NEIGHBOURS


def test_slots_expire_during_a_long_gap():
    scene = Scene([Actor(2 + 2j)])
    scene.advance_frames(5)
    assert not len(scene.advance_frames(1, [], stride=10**7).objects.scores)
    assert not scene.fusion.slots.is_active.any()


def test_neighbouring_poles_contribute_and_are_listed():
    scene = Scene([Actor(30 + 2j), Actor(75 + 2j)], intersections=2, block_length_m=60)
    fused = scene.advance_frames(10, poles=[4, 5])
    assert fused.objects.offsets.tolist() == [0, 1, 3]
    assert fused.objects.object_ids[0] in fused.objects.object_ids[1:]
    assert fused.result_token_offsets.tolist() == [0, 2, 6]
    assert fused.result_token_rows.tolist() == [0, 2, 0, 1, 2, 3]


def test_token_far_from_every_intersection_gets_no_slot():
    assert (Scene([Actor(90 + 0j)]).advance_frames(2).token_slots == NO_SLOT).all()


@pytest.mark.parametrize(
    ("other", "kind", "expected_time_s"),
    [
        (Actor(4.5 + 0j), HazardKind.REAR_END, 1.0),
        (Actor(34.5 + 0j, -10 + 0j), HazardKind.HEAD_ON, 1.0),
        (Actor(3.15 - 24j, 8j), HazardKind.CROSSING, 1.0),
        (Actor(2.55 - 4.2j, 1.4j, PEDESTRIAN), HazardKind.PEDESTRIAN, 1.0),
        (Actor(-9 + 0j, 4 + 0j, CYCLIST), HazardKind.CYCLIST, 0.975),
    ],
)
def test_collision_course_raises_an_alarm_until_impact(other, kind, expected_time_s):
    scene = Scene([Actor(-30 + 0j, 10 + 0j), other])
    assert not (scene.advance_frames(11).hazards.scores >= DEFAULT_ALARM_THRESHOLD).any()
    fused = scene.advance_frames(10)
    assert fused.hazards.kinds.tolist() == [kind]
    assert sorted(fused.hazards.object_ids[0]) == sorted(fused.objects.object_ids)
    assert fused.hazards.time_to_collision_s[0] == pytest.approx(expected_time_s, abs=0.1)
    for _ in range(10):
        hazards = scene.advance_frames(1).hazards
        assert hazards.scores.item() >= DEFAULT_ALARM_THRESHOLD
        assert hazards.is_alarm.item()


def test_alarm_outlasts_one_low_score_also_across_a_takeover():
    rows = [(0.05, 0.05, 0.05, 1.0, *past) for past in ((0.9, True), (0.05, True), (0.9, False))]
    pairs = np.rec.array(
        rows, names="score,imminence,conflict,time_to_collision_s,previous_score,is_alarm"
    )
    run_rule = numba.njit(lambda pairs, row: decide_alarm(pairs[row], 2.5))
    assert [run_rule(pairs, row) for row in range(len(pairs))] == [True, False, False]

    # The boxes miss each other narrowly, so the score can hold an alarm but not start one.
    outcomes = set()
    for offset_m in np.arange(1.7, 2.2, 0.05):
        alarms = []
        for was_alarm in (False, True):
            scene = Scene([Actor(-30 + 0j, 10 + 0j), Actor(4.5 + offset_m * 1j)])
            fused = scene.advance_frames(21)
            hazards = fused.hazards._replace(
                is_alarm=np.full_like(fused.hazards.is_alarm, was_alarm)
            )
            scene.fusion = SectorFusion(scene.layout, BUNDLE)
            scene.fusion.seed_slots(FIRST_FRAME + scene.step, fused.objects, hazards)
            alarms.append(scene.advance_frames(1).hazards.is_alarm.any())
        outcomes.add(tuple(alarms))
    assert (False, True) in outcomes
    assert (True, False) not in outcomes


@pytest.mark.parametrize(
    "actors",
    [
        [Actor(-30 + 0j, 10 + 0j), Actor(30 + 3.5j, -10 + 0j)],
        [Actor(-30 + 0j, 10 + 0j), Actor(-20 + 0j, 10 + 0j)],
        [Actor(-9 + 0j, 1 + 0j), Actor(0j)],
        [Actor(-20 + 0j, 5 + 0j, CYCLIST), Actor(2 + 0j, 0j, PEDESTRIAN)],
    ],
    ids=["oncoming lane", "following", "creeping", "no motor vehicle"],
)
def test_ordinary_traffic_raises_no_alarm(actors):
    scene = Scene(actors)
    for _ in range(40):
        assert not (scene.advance_frames(1).hazards.scores >= DEFAULT_ALARM_THRESHOLD).any()
