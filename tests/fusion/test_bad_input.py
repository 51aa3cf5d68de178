"""Invalid arguments, invalid bundle parameters and meaningless tokens."""

import dataclasses

import numpy as np
import pytest

from polefuse.codec.bundle import load_bundle
from polefuse.codec.decoding import decode_measurements
from polefuse.constants import TOKENS_PER_POLE
from polefuse.errors import InputError
from polefuse.fusion.parameters import FORMAT_VERSION
from polefuse.fusion.sector_fusion import SectorFusion
from tests.support.fusion.scenes import BUNDLE, FIRST_FRAME, Actor, Scene


def test_invalid_batch_is_refused_and_changes_nothing():
    scene = Scene([Actor(2j)])
    ids = scene.advance_frames(3).objects.object_ids
    frame, (poles, indices, measurements) = scene.fusion.newest_frame, scene.measure_actors([3])
    short_coverage = scene.create_coverage(0)._replace(new_candidates=np.zeros(1, np.float32))
    for message, arguments in {
        "not after newest_frame": (frame, poles, indices, measurements),
        "pole_rows or token_indices": (frame + 1, poles + 1, indices, measurements),
        "out of range": (frame + 1, poles, indices - 1, measurements),
        "lengths": (frame + 1, poles.repeat(2), indices.repeat(2), measurements),
        "coverage": (frame + 1, poles, indices, measurements, short_coverage),
    }.items():
        with pytest.raises(ValueError, match=message):
            scene.fusion.fuse_frame(*arguments)
    assert scene.advance_frames(1).objects.object_ids.tolist() == ids.tolist()


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"filter": {"bias_share": 1.0}}, "bias_share"),
        ({"format_version": 3}, "format_version 3"),
        ({"filter": {"unknown_name": 1.0}}, "unknown_name"),
        ({"networks": {"slot_input": "AAAA"}}, "slot_input"),
        ({"networks": [1]}, "slot_input"),
    ],
)
def test_invalid_bundle_parameter_is_named(parameters, message):
    parameters = {"format_version": FORMAT_VERSION} | parameters
    with pytest.raises(InputError, match=message):
        SectorFusion(Scene([]).layout, dataclasses.replace(BUNDLE, fusion_parameters=parameters))


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 59, 113, 140])
@pytest.mark.parametrize("bundle_name", ["compact", "dense"])
def test_random_bytes_give_finite_results_and_fusion_recovers(bundle_name, seed):
    scene, bundle, generator = (
        Scene([Actor(2j)]),
        load_bundle(bundle_name),
        np.random.default_rng(seed),
    )
    pole_rows, indices = np.divmod(np.arange(4 * TOKENS_PER_POLE), TOKENS_PER_POLE)
    for frame in range(FIRST_FRAME - 300, FIRST_FRAME):
        rates = generator.choice(bundle.rates, len(indices))
        payload = generator.integers(256, size=rates.sum(), dtype=np.uint8)
        measurements = decode_measurements(bundle, payload, rates.cumsum() - rates, rates)
        fused = scene.fusion.fuse_frame(frame, pole_rows, indices, measurements)
        for array in (*fused.objects, *fused.hazards, *scene.fusion.slots):
            assert np.isfinite(array).all()
    assert abs(scene.fusion.pole_health.offset_xy_m).max() < 1.5
    assert (scene.advance_frames(70).objects.scores > 0.5).sum() == 1
    health = scene.fusion.pole_health
    assert health.weights.all()
    assert not (health.is_misaligned | health.is_stale).any()


def test_full_slot_table_refuses_births_and_keeps_confirmed_objects():
    scene, generator = Scene([Actor(2j)]), np.random.default_rng(0)
    fused, incomplete_count = scene.advance_frames(10), 0
    (object_id,) = fused.objects.object_ids
    assert not fused.is_incomplete.any()
    for _ in range(40):
        positions = generator.uniform(10, 55, 63) * np.exp(2j * np.pi * generator.random(63))
        velocities = np.exp(2j * np.pi * generator.random(63))
        scene.actors[1:] = map(Actor, positions, velocities, generator.integers(3, 5, 63))
        refused_count, fused = scene.fusion.refused_birth_count, scene.advance_frames(1)
        assert fused.is_incomplete.item() == (scene.fusion.refused_birth_count > refused_count)
        incomplete_count += fused.is_incomplete.item()
    assert incomplete_count > 0
    assert object_id in fused.objects.object_ids
