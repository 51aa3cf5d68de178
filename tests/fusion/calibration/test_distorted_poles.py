"""A camera with a wrong range scale or a mirrored axis is excluded, until it is repaired."""

import pytest

from tests.support.fusion.distorted_poles import DISTORTIONS, DistortedSite, check_exclusion


@pytest.mark.parametrize("distortion_name", DISTORTIONS)
@pytest.mark.parametrize("seed", [1, 2])
def test_distorted_pole_is_excluded_until_its_repair(seed, distortion_name):
    site = DistortedSite(seed, distortion_name)
    check_exclusion(site)
    site.distortion_name = None
    site.run_until(site.convert_time(65))
    assert site.get_fusion().pole_health.weights.all()


def test_distorted_pole_with_one_partner_is_excluded():
    check_exclusion(DistortedSite(1, "long", pole_count=2))
