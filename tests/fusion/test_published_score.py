import dataclasses

import pytest

from polefuse.fusion.parameters import FORMAT_VERSION
from polefuse.fusion.sector_fusion import SectorFusion
from tests.support.fusion.scenes import BUNDLE, Actor, Scene


def publish_objects(distance_m, poles):
    values = {"published_score_distance_m": distance_m, "published_latency_sigma_s": 0}
    values |= {"published_covariance_scale": 1, "published_variance_floor_m2": 0}
    parameters = {"format_version": FORMAT_VERSION, "filter": values}
    scene = Scene([Actor(2 + 2j, 3 + 0j)])
    bundle = dataclasses.replace(BUNDLE, fusion_parameters=parameters)
    scene.fusion = SectorFusion(scene.layout, bundle)
    return scene.advance_frames(20, poles).objects


@pytest.mark.parametrize("poles", [(0, 1), (0, 1, 2, 3)])
def test_score_distance_discounts_the_score_above_one_half_by_the_position_variance(poles):
    original, discounted = publish_objects(0, poles), publish_objects(0.5, poles)
    xx_m2, _, yy_m2 = original.position_covariance_m2[0]
    expected = 0.5 + (original.scores - 0.5) / (1 + (xx_m2 + yy_m2) / 0.25)
    assert discounted.scores == pytest.approx(expected, rel=1e-4)
    assert discounted.scores < 0.99 * original.scores
    assert discounted.position_xy_m.tolist() == original.position_xy_m.tolist()
