"""Measured sizes in scripted scenes."""

import numpy as np
import pytest

from polefuse.constants import BUS
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.scenes import FIRST_FRAME, Actor, Scene
from tests.support.fusion.signal_traffic import RoadUser


@pytest.mark.parametrize("absent_axis", [0, 1])
def test_token_with_one_dimension_leaves_the_other_unchanged(absent_axis):
    scene, size_m = Scene([Actor(-20 + 3j, 5 + 0j)]), np.array([5.2, 2.0])
    for scene.step in range(60):
        *batch, measurements = scene.measure_actors(range(4))
        measurements.size_m[:], measurements.size_variance_m2[:] = size_m, (0.1 * size_m) ** 2
        if scene.step % 2:
            measurements.size_variance_m2[:, absent_axis] = np.inf
        fused = scene.fusion.fuse_frame(FIRST_FRAME + scene.step, *batch, measurements)
    assert fused.objects.size_m[0] == pytest.approx(size_m, rel=0.03)


@pytest.mark.parametrize(("fields", "length_m"), [({"length_m": 18}, 18), ({"width_m": 2.5}, 12)])
def test_detection_with_one_dimension_gets_the_typical_other_one(fields, length_m):
    users = [RoadUser(BUS, 1, 0, [9j] * 200)]
    site = DisagreeingSite(Case(), users, lambda _, items: [item | fields for item in items])
    assert site.run_frames(40)[-1].objects.size_m[0] == pytest.approx([length_m, 2.55], rel=0.1)
