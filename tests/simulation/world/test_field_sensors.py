"""Measured statistics of the field profile and the [sensors] keys against the documented ones."""

import math

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, PEDESTRIAN
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.sensors.encoder import standardize_fields
from polefuse.simulation.world.sensors.model import build_sensor_model
from polefuse.simulation.world.sensors.state import FIRST_FALSE_PEDESTRIAN_KEY, NO_OBJECT
from tests.support.simulation.world_scenes import (
    POLE_COUNT,
    build_objects,
    observe_frames,
    select_candidates,
    tabulate_by_pole,
)

OUTLIER_MEAN_SCALE, OUTLIER_VARIANCE_FACTOR = 0.95 + 0.05 * 3, 0.95 + 0.05 * 3**2
# After this many frames, the time-varying noise has a correlation of 0.007.
DECORRELATED_FRAME_COUNT = 26


def build_model(**overrides):
    return build_sensor_model(parse_scenario({"sensors": {"profile": "field", **overrides}}))


def observe_field(*descriptions, frame_count=1, pole_count=POLE_COUNT, **overrides):
    frames = [build_objects(*descriptions)] * frame_count
    return observe_frames(frames, build_model(**overrides), pole_count)


def get_points(records):
    return records["x_m"] + 1j * records["y_m"]


def select_private_clutter(frame):
    keys = frame.sources["key"][frame.candidates["source_index"]]
    return frame.candidates[keys < FIRST_FALSE_PEDESTRIAN_KEY]


def test_camera_errors_are_scaled_and_half_fixed_per_pole_and_object():
    frames = observe_field(
        (CAR, -30, 0, 0, 0), frame_count=DECORRELATED_FRAME_COUNT, pole_count=8000
    )
    first, last = select_candidates(frames[0]), select_candidates(frames[-1])
    range_variance, cross_variance = (1.5 * 1.0) ** 2, (1.5 * 30 * math.radians(0.5)) ** 2
    for field, variance, calibration_variance, centre_variance in (
        ("x_m", range_variance, 0.25**2, (0.04 * 4.5) ** 2),
        ("y_m", cross_variance, 0.25**2 + (30 * math.radians(0.5)) ** 2, (0.04 * 1.8) ** 2),
    ):
        covariance = np.ma.cov(tabulate_by_pole(first, field), tabulate_by_pole(last, field))
        total = OUTLIER_VARIANCE_FACTOR * variance + calibration_variance + centre_variance
        fixed = OUTLIER_MEAN_SCALE**2 * variance / 2 + calibration_variance + 0.6 * centre_variance
        assert covariance[0].tolist() == pytest.approx([total, fixed], rel=0.09)
    for field, size_m in (("length_m", 4.5), ("width_m", 1.8)):
        before, after = (tabulate_by_pole(seen, field) / size_m for seen in (first, last))
        assert (after.mean(), after.std()) == pytest.approx((1.0, 0.15), abs=0.02)
        assert after.std() == pytest.approx(0.15, abs=0.007)
        assert np.ma.corrcoef(before, after)[0, 1] == pytest.approx(0.5, abs=0.04)


@pytest.mark.parametrize(("overrides", "scale"), [({}, 1.5), ({"noise_scale": 4}, 4)])
def test_noise_scale_applies_to_radar_and_microphone(overrides, scale):
    frame = observe_field((CAR, 80, 0, 0, 0), (BUS, 150, 0, 0, 0), **overrides)[0]
    variance = OUTLIER_VARIANCE_FACTOR * (scale * 0.25) ** 2 + 0.25**2 + (0.04 * 4.5) ** 2
    assert abs(get_points(select_candidates(frame))).var() == pytest.approx(variance, rel=0.07)
    assert not select_candidates(frame)["has_size"].any()
    bearings_deg = np.angle(get_points(select_candidates(frame, 1)), deg=True)
    assert bearings_deg.std() == pytest.approx(8 * scale, rel=0.03)


@pytest.mark.parametrize(
    ("heading_deg", "surface_distance_m"), [(0, 6), (90, 1.275), (45, 1.275 * math.sqrt(2))]
)
def test_one_candidate_lies_a_quarter_of_the_way_to_the_surface(heading_deg, surface_distance_m):
    seen = select_candidates(observe_field((BUS, -20, 0, math.radians(heading_deg), 0))[0])
    seen = seen[seen["has_camera"]]
    assert np.bincount(seen["pole_row"]).max() == 1
    assert get_points(seen).mean() == pytest.approx(-20 + surface_distance_m / 4, abs=0.04)


@pytest.mark.parametrize(("object_class", "probability"), [(CAR, 0.05), (PEDESTRIAN, 0)])
def test_vehicle_headings_are_reversed_for_whole_seconds(object_class, probability):
    frames = observe_field((object_class, -10, 0, 0, 0), frame_count=11)
    first, middle, last = (
        tabulate_by_pole(select_candidates(frame), "heading_rad") > 2.4 for frame in frames[::5]
    )
    assert first.mean() == pytest.approx(probability, abs=0.005)
    assert (first & middle).mean() == pytest.approx((probability + probability**2) / 2, abs=0.004)
    assert (first & last).mean() == pytest.approx(probability**2, abs=0.0012)


@pytest.mark.parametrize(
    ("overrides", "bounds_ms"), [({}, (30, 60)), ({"latency_ms": [80, 330]}, (80, 330))]
)
def test_each_pole_has_a_fixed_latency(overrides, bounds_ms):
    # The car starts from rest at 8 m/s2, so its position and its speed each tell the time.
    frames = [build_objects((CAR, 20 + 4 * t**2, 0, 0, 8 * t)) for t in np.arange(20) / 10]
    latencies_ms = []
    for step, frame in enumerate(observe_frames(frames, build_model(**overrides), 1000)):
        sources = frame.sources[frame.sources["object_id"] == 0]
        times_s = sources["radial_speed_m_s"] / 8
        assert sources["x_m"] == pytest.approx(20 + 4 * times_s**2, abs=0.011)
        latencies_ms.append(100 * step - 1000 * times_s)
    assert latencies_ms[5] == pytest.approx(latencies_ms[-1])
    assert np.percentile(latencies_ms[-1], (0, 100)) == pytest.approx(bounds_ms, abs=1.5)


@pytest.mark.parametrize(("overrides", "count"), [({}, 6), ({"extra_false_candidates": 15}, 15)])
def test_extra_false_candidates(overrides, count):
    frames = observe_field(frame_count=4, **overrides)
    first, last = select_private_clutter(frames[0]), select_private_clutter(frames[-1])
    is_both = first["has_camera"] & first["has_radar"]
    assert is_both.sum() / POLE_COUNT == 2 * count / 3
    assert (~first["has_radar"]).sum() / POLE_COUNT == 2 + count / 3
    assert (~first["has_camera"]).sum() / POLE_COUNT == 4
    before, after = (
        get_points(frame.sources[seen["source_index"]])
        for frame, seen in ((frames[0], first), (frames[-1], last))
    )
    assert 39.9 < abs(before).max() <= 40
    assert abs(np.angle(before[is_both], deg=True)).max() == pytest.approx(60, abs=0.1)
    assert 0.3 / np.mean((before != after)[is_both]) == pytest.approx(30, rel=0.1)
    assert first["objectness_evidence"][is_both].mean() == pytest.approx(0, abs=0.02)


def test_false_pedestrians_are_permanent_and_seen_by_every_camera_within_30_m():
    document = {"traffic": {"mean_objects": 0}, "sensors": {"profile": "field"}}
    world = SectorWorld(parse_scenario(document), 0)
    poles_m, centres_m = world.layout.pole_xy_m @ (1, 1j), world.layout.intersection_xy_m @ (1, 1j)
    frames_m, evidence = [], []
    for _ in range(30):
        sources, candidates, _ = world.advance_frame().sensors
        sources = sources[candidates["source_index"]]
        is_shared = sources["key"] >= FIRST_FALSE_PEDESTRIAN_KEY
        rows = sources["pole_row"][is_shared]
        rotations = np.exp(1j * world.layout.pole_heading_rad[rows])
        frames_m.append(np.round(poles_m[rows] + rotations * get_points(sources[is_shared]), 6))
        evidence.append(candidates["objectness_evidence"][is_shared])
    assert np.array_equal(frames_m[0], frames_m[-1])
    assert np.mean(evidence) == pytest.approx(0, abs=0.15)
    assert candidates["class_evidence"][is_shared].mean(axis=0).argmax() == PEDESTRIAN
    assert not candidates["has_radar"][is_shared].any()
    points_m, view_counts = np.unique(frames_m[0], return_counts=True)
    assert np.array_equal(view_counts, (abs(points_m[:, None] - poles_m) <= 30).sum(axis=1))
    nearest_rows = abs(points_m[:, None] - centres_m).argmin(axis=1)
    assert np.bincount(nearest_rows).tolist() == [3] * 25
    offsets_m = points_m - centres_m[nearest_rows]
    across_m, along_m = np.sort(np.abs([offsets_m.real, offsets_m.imag]), axis=0)
    assert 10 <= across_m.min() < across_m.max() <= 14
    assert 28 < along_m.max() <= 30


def test_moving_vehicles_within_60_m_have_ghosts_in_a_tenth_of_two_second_periods():
    ineligible = (CAR, 20, 9, 0, 0), (CAR, 60, -15, 0, 8), (PEDESTRIAN, 20, -9, 0, 2)
    frames = observe_field(
        (CAR, 59, 0, 0, 8), *ineligible, frame_count=21, pole_count=8000, latency_ms=[0, 0]
    )
    first, middle, last = (
        frame.sources[(frame.sources["object_id"] == NO_OBJECT) & (frame.sources["key"] > 0)]
        for frame in frames[::10]
    )
    shares = [np.isin(first["pole_row"], ghosts["pole_row"]).mean() for ghosts in (middle, last)]
    assert len(first) / 8000 == pytest.approx(0.1, abs=0.01)
    assert shares == pytest.approx([0.55, 0.1], abs=0.05)
    points_m = get_points(first)
    assert np.percentile(abs(points_m), (0, 100)) == pytest.approx((62, 67), abs=0.05)
    assert np.percentile(np.angle(points_m, deg=True), (0, 100)) == pytest.approx(
        (-10, 10), abs=0.2
    )
    seen = select_candidates(frames[0], NO_OBJECT)
    seen = seen[seen["key"] > 0]
    assert len(seen) == len(first) == (seen["has_radar"] & ~seen["has_camera"]).sum()
    assert seen["radial_speed_m_s"].mean() == pytest.approx(8, abs=0.03)
    assert seen["objectness_evidence"].mean() == pytest.approx(0, abs=0.1)


@pytest.mark.parametrize(("behaviour", "sigma"), [("calm", 0.058), ("rough", 0.131)])
def test_clutter_has_the_size_distribution_of_real_objects(behaviour, sigma):
    document = {"traffic": {"behaviour": behaviour}, "sensors": {"profile": "field"}}
    sources = SectorWorld(parse_scenario(document), 0).advance_frame().sensors.sources
    sources = sources[sources["object_class"] == PEDESTRIAN]
    kinds = np.digitize(sources["key"], (FIRST_FALSE_PEDESTRIAN_KEY, 0))
    private, shared, real = (sources[kinds == kind] for kind in range(3))
    for group in (private, shared, real):
        assert np.log(group["length_m"]).std() == pytest.approx(sigma, rel=0.2)
    assert len(np.unique(shared["length_m"])) == len(np.unique(shared["key"]))


def test_appearance_holds_half_of_a_field_tokens_variance():
    frame = SectorWorld(parse_scenario({"sensors": {"profile": "field"}}), 0).advance_frame()
    is_used, tokens = frame.salience > 0, frame.tokens.astype(np.float64)
    fields = standardize_fields(frame.sensors.candidates)[frame.sensors.candidate_indices[is_used]]
    variance = tokens[is_used].var(axis=0).sum()
    assert fields.var(axis=0).sum() / variance == pytest.approx(0.5, abs=0.02)
    assert tokens[~is_used].var(axis=0).sum() == pytest.approx(variance, rel=0.05)


def test_salience_follows_the_measured_and_not_the_true_size():
    seen = select_candidates(observe_field((CAR, -30, 0, 0, 0))[0])
    diagonals_m = np.sqrt(seen["length_m"] ** 2 + seen["width_m"] ** 2 + 1.7**2)
    ratios = seen["salience"] * 16 * (1 + abs(get_points(seen)) / 60) / diagonals_m
    assert (ratios.mean(), ratios.std()) == pytest.approx((1, 0.1), abs=0.005)
    objects, saliences = build_objects((CAR, 80, 0, math.pi / 2, 0)), []
    for length_m in (3, 9):
        objects["length_m"] = length_m
        frame = observe_frames([objects], build_model(), 1000)[0]
        saliences.append(select_candidates(frame)["salience"])
    assert saliences[0] == pytest.approx(saliences[1], rel=0.001)


def test_sorted_tokens_are_the_most_confident_candidates_in_order():
    positions_m = np.random.default_rng(0).uniform(-20, 20, (150, 2))
    for count in (5, 150):
        crowd = [(PEDESTRIAN, x_m, y_m, 0, 0) for x_m, y_m in positions_m[:count]]
        _, candidates, indices = observe_field((BUS, 150, 0, 0, 0), *crowd, pole_count=1)[0]
        order = np.lexsort((-candidates["salience"], -candidates["confidence"])).tolist()
        assert indices[0].tolist() == (order + [-1] * 64)[:64]


def test_shuffled_tokens_have_independent_uniform_indices():
    frames = observe_field(frame_count=2, token_order="shuffled")
    before, after = (frame.candidate_indices.argmax(axis=1) for frame in frames)
    assert np.bincount(before) / POLE_COUNT == pytest.approx([1 / 64] * 64, rel=0.25)
    assert np.mean(before == after) == pytest.approx(1 / 64, rel=0.2)
    indices = frames[0].candidate_indices
    assert np.array_equal(np.sort(indices[indices >= 0]), np.arange(len(frames[0].candidates)))


def test_camera_field_limits_objects_and_clutter():
    points_m = 20 * np.exp(1j * np.radians([-42, 42, 48, 180]))
    people = [(PEDESTRIAN, point.real, point.imag, 0, 0) for point in points_m]
    frame = observe_field(*people, pole_count=1000, camera_field_deg=90)[0]
    sources = frame.sources[frame.candidates["source_index"][frame.candidates["has_camera"]]]
    assert set(sources["object_id"]) == {NO_OBJECT, 0, 1}
    assert abs(np.angle(get_points(sources), deg=True)).max() == pytest.approx(45, abs=2)


@pytest.mark.parametrize("profile", ["standard", "field"])
def test_unmerged_modalities_yield_one_candidate_per_sensor(profile):
    merged, separate = (
        observe_field((BUS, 35, 0, 0, 5), pole_count=1000, profile=profile, merge_modalities=value)
        for value in (True, False)
    )
    candidates = separate[0].candidates
    assert not (candidates["has_camera"] & candidates["has_radar"]).any()
    for flag in ("has_camera", "has_radar", "has_microphone"):
        assert candidates[flag].sum() == merged[0].candidates[flag].sum()
    assert (np.diff(candidates["key"]) > 0)[np.diff(candidates["pole_row"]) == 0].all()
    assert (separate[0].candidate_indices >= 0).sum() == len(candidates)
