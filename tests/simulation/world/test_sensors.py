"""Measured sensor statistics against the documented ones, from many poles in one position."""

import math

import numpy as np
import pytest
from scipy.stats import multivariate_normal, norm

from polefuse.constants import BUS, CAR, PEDESTRIAN, TRUCK
from polefuse.simulation.world.sensors.state import NO_OBJECT
from tests.support.simulation.world_scenes import (
    POLE_COUNT,
    build_objects,
    observe_scene,
    select_candidates,
    tabulate_by_pole,
)

OUTLIER_VARIANCE_FACTOR = 0.95 + 0.05 * 3**2


@pytest.mark.parametrize(
    ("description", "condition", "camera_probability", "radar_probability"),
    [
        ((CAR, 35, 0, 0, 5), "clear", 0.95 * 0.75, 0.9),
        ((CAR, 35, 0, 0, 0.4), "night", 0.7 * 0.95 * 0.75, 0.45),
        ((PEDESTRIAN, 22.5, 0, 0, 1), "rain", 0.85 * 0.95 * 0.75, 0.6),
        ((PEDESTRIAN, 46, 0, math.pi / 2, 1), "clear", 0, 0.3),
        ((CAR, 17.2, 30.5, 0, 5), "clear", 0.95 * 0.75, 0),
        ((CAR, 50, 85, 0, 5), "clear", 0, 0.9),
        ((CAR, 101, 0, 0, 5), "clear", 0, 0),
    ],
)
def test_detection_probability(description, condition, camera_probability, radar_probability):
    seen = select_candidates(observe_scene(build_objects(description), condition)[0])
    assert seen["has_camera"].sum() / POLE_COUNT == pytest.approx(camera_probability, abs=0.012)
    assert seen["has_radar"].sum() / POLE_COUNT == pytest.approx(radar_probability, abs=0.012)


@pytest.mark.parametrize(("has_camera", "has_radar"), [(True, False), (False, True), (True, True)])
def test_position_and_evidence_noise(has_camera, has_radar):
    seen = select_candidates(observe_scene(build_objects((CAR, 45, 0, 0, 0)))[0])
    seen = seen[(seen["has_camera"] == has_camera) & (seen["has_radar"] == has_radar)]
    range_variance = 1 / (has_camera / (0.1 + 0.03 * 45) ** 2 + has_radar / 0.25**2)
    range_variance = OUTLIER_VARIANCE_FACTOR * range_variance + (0.04 * 4.5) ** 2 + 0.1**2
    bearing_variance = OUTLIER_VARIANCE_FACTOR / (has_camera / 0.5**2 + has_radar / 1.5**2) + 0.2**2
    cross_variance = math.radians(45) ** 2 * bearing_variance + (0.04 * 1.8) ** 2 + 0.1**2
    assert seen["x_m"].std() == pytest.approx(math.sqrt(range_variance), rel=0.05)
    assert seen["y_m"].std() == pytest.approx(math.sqrt(cross_variance), rel=0.05)
    separation = math.hypot(has_camera * 1.0, has_radar * 0.5)
    assert seen["objectness_evidence"].mean() == pytest.approx(separation, abs=0.05)
    assert seen["objectness_evidence"].std() == pytest.approx(1, abs=0.05)
    if not has_camera:
        assert seen["class_evidence"].mean(axis=0) == pytest.approx([0.7, 0, 0, 0, 0], abs=0.06)
        assert seen["radial_speed_m_s"].std() == pytest.approx(0.2, rel=0.05)


@pytest.mark.parametrize(("object_class", "sigma_degrees"), [(CAR, 10), (PEDESTRIAN, 30)])
def test_heading_noise_is_correlated_over_half_a_second(object_class, sigma_degrees):
    frames = observe_scene(build_objects((object_class, -10, 0, 0, 0)), frame_count=6)
    first, last = (tabulate_by_pole(select_candidates(frames[i]), "heading_rad") for i in (0, 5))
    assert last.std() == pytest.approx(math.radians(sigma_degrees), rel=0.03)
    assert np.ma.corrcoef(first, last)[0, 1] == pytest.approx(math.exp(-1), abs=0.03)


def test_misses_are_correlated_over_half_a_second():
    frames = observe_scene(build_objects((CAR, 80, 0, 0, 0)), frame_count=6)
    rows = np.intersect1d(*(select_candidates(frames[step])["pole_row"] for step in (0, 5)))
    latent = multivariate_normal(cov=[[1, math.exp(-1)], [math.exp(-1), 1]])
    assert len(rows) / POLE_COUNT == pytest.approx(latent.cdf([norm.ppf(0.45)] * 2), abs=0.01)


@pytest.mark.parametrize(("condition", "separation"), [("clear", 2.6), ("night", 0.7 * 2.6)])
def test_half_of_the_camera_class_variance_is_fixed_per_object(condition, separation):
    objects, means, variances = build_objects((CAR, -10, 0, 0, 0)), [], []
    for object_id in range(600):
        objects["id"] = object_id
        seen = select_candidates(observe_scene(objects, condition, pole_count=100)[0], object_id)
        means.append(seen["class_evidence"].mean(axis=0))
        variances.append(seen["class_evidence"].var(axis=0))
    assert np.mean(means, axis=0) == pytest.approx([separation, 0, 0, 0, 0], abs=0.1)
    assert np.var(means, axis=0).mean() == pytest.approx(0.5, abs=0.04)
    assert np.mean(variances) == pytest.approx(0.5, abs=0.02)


def test_bus_yields_three_candidates_that_share_most_of_their_noise():
    seen = select_candidates(observe_scene(build_objects((BUS, -20, 0, 0, 0)))[0])
    seen = seen[seen["has_camera"]]
    parts = [seen[seen["key"] == key] for key in np.unique(seen["key"])]
    assert [part["x_m"].mean() for part in parts] == pytest.approx([-20] * 3, abs=0.05)
    headings = [tabulate_by_pole(part, "heading_rad") for part in parts]
    assert np.ma.corrcoef(*headings[:2])[0, 1] == pytest.approx(0.75, abs=0.02)


def test_microphone_reports_four_bands_of_the_three_loudest_sources():
    sounds = [(BUS, 150, 0), (BUS, 0, 190), (TRUCK, 0, -110), (TRUCK, -160, 0), (BUS, -201, 0)]
    frame = observe_scene(build_objects(*[(*sound, 0, 0) for sound in sounds]))[0]
    counts = [len(select_candidates(frame, object_id)) / POLE_COUNT for object_id in range(5)]
    assert counts == pytest.approx([3.6, 3.6, 3.6, 0, 0], abs=0.03)
    heard = select_candidates(frame)
    assert np.arctan2(heard["y_m"], heard["x_m"]).std() == pytest.approx(math.radians(8), rel=0.03)
    assert heard["class_evidence"].mean(axis=0) == pytest.approx([0, 0, 1, 0, 0], abs=0.03)


@pytest.mark.parametrize(("condition", "radar_count"), [("clear", 4), ("rain", 8)])
def test_false_candidates(condition, radar_count):
    frames = observe_scene(build_objects(), condition, frame_count=2)
    first, second = (select_candidates(frame, NO_OBJECT) for frame in frames)
    assert first["has_camera"].sum() == 2 * POLE_COUNT
    assert first["has_radar"].sum() == radar_count * POLE_COUNT
    assert np.hypot(frames[0].sources["x_m"], frames[0].sources["y_m"]).max() <= 40
    assert first["objectness_evidence"].mean() == pytest.approx(0, abs=0.02)
    assert 0.1 / np.mean(first["key"] != second["key"]) == pytest.approx(2, rel=0.05)


def compute_visibility_by_marching(target, occluder, generator):
    """Test points along 2,000 random rays from the pole's top for containment in occluder."""
    along, across, up = generator.uniform(-0.5, 0.5, (3, 2000, 1))
    offsets = along * target["length_m"] + 1j * across * target["width_m"]
    ends = target["x_m"] + 1j * target["y_m"] + offsets * np.exp(1j * target["heading_rad"])
    fractions = np.linspace(0.3, 1, 300)
    points = ends * fractions - occluder["x_m"] - 1j * occluder["y_m"]
    points *= np.exp(-1j * occluder["heading_rad"])
    is_inside = 6 + ((up + 0.5) * target["height_m"] - 6) * fractions < occluder["height_m"]
    is_inside &= 2 * abs(points.real) < occluder["length_m"]
    is_inside &= 2 * abs(points.imag) < occluder["width_m"]
    return 1 - is_inside.any(axis=1).mean()


def test_occlusion_matches_ray_marching():
    generator, actual, expected = np.random.default_rng(0), [], []
    for _ in range(100):
        target = (generator.integers(5), *generator.uniform((24, -3, 0), (34, 3, 6)), 0)
        objects = build_objects(target, (generator.integers(3), 18, 0, generator.uniform(0, 6), 0))
        sources = observe_scene(objects, pole_count=1)[0].sources
        actual.append(sources["visible_fraction"][sources["object_id"] == 0][0])
        expected.append(compute_visibility_by_marching(*objects, generator))
    assert sum(0.1 < fraction < 0.9 for fraction in expected) > 20
    assert actual == pytest.approx(expected, abs=0.13)
    assert np.mean(actual) == pytest.approx(np.mean(expected), abs=0.01)


def test_occlusion_scales_detection_and_camera_evidence():
    frame = observe_scene(build_objects((CAR, 35, 0, 0, 5), (BUS, 17.4, 0, math.pi / 2, 0)))[0]
    visible = frame.sources["visible_fraction"][frame.sources["object_id"] == 0][0]
    seen = select_candidates(frame)
    assert 0.3 < visible < 0.7
    assert seen["has_camera"].sum() / POLE_COUNT == pytest.approx(0.95 * 0.75 * visible, abs=0.012)
    assert seen["has_radar"].sum() / POLE_COUNT == pytest.approx(0.9 * visible, abs=0.012)
    camera_evidence = seen["objectness_evidence"][~seen["has_radar"]]
    assert camera_evidence.mean() == pytest.approx(math.sqrt(visible), abs=0.05)


@pytest.mark.parametrize(("distance_m", "swap_probability"), [(0.7, 0.05), (8, 0)])
def test_indices_persist_unless_candidates_are_close(distance_m, swap_probability):
    objects = build_objects((PEDESTRIAN, -3, 0, 0, 0), (PEDESTRIAN, -3, distance_m, 0, 0))
    indices = np.full((2, 2, POLE_COUNT), -1)  # [step, object, pole]
    for step, frame in enumerate(observe_scene(objects, frame_count=2)):
        rows, tokens = np.nonzero(frame.candidate_indices >= 0)
        source_indices = frame.candidates["source_index"][frame.candidate_indices[rows, tokens]]
        ids = frame.sources["object_id"][source_indices]
        indices[step, ids[ids >= 0], rows[ids >= 0]] = tokens[ids >= 0]
    before, after = indices[:, 0, (indices >= 0).all(axis=(0, 1))]
    # The absolute tolerance covers swaps with a false candidate that happens to be close.
    assert np.mean(before != after) == pytest.approx(swap_probability, rel=0.1, abs=0.001)


def test_pole_keeps_its_64_most_confident_candidates():
    positions_m = np.random.default_rng(0).uniform(-20, 20, (150, 2))
    objects = build_objects(*[(PEDESTRIAN, x_m, y_m, 0, 0) for x_m, y_m in positions_m])
    for frame in observe_scene(objects, frame_count=10, pole_count=1):
        assert len(frame.candidates) > 64
        expected_indices = np.argsort(frame.candidates["confidence"])[-64:]
        assert set(frame.candidate_indices[0]) == set(expected_indices)
