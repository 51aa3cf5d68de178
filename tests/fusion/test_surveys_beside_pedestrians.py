"""Pedestrians must not prevent the correction of a wrong survey."""

import math

import pytest

from polefuse.constants import CAR
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.surveys_beside_pedestrians import create_misplaced_site


@pytest.mark.parametrize("seed", range(2))
def test_common_heading_error_is_corrected_if_one_pole_alone_sees_a_pavement(seed, monkeypatch):
    users = generate_street(seed, 10, 15)

    def is_visible(pole, index):
        user = users[index]
        return user.class_index == CAR or (pole == 2 and user.positions_m[0].imag < 0)

    site = create_misplaced_site(monkeypatch, seed, users, is_visible, [(0, 13)] * 3)
    site.run_until(site.convert_time(15))
    errors_rad = site.get_fusion().pole_health.heading_error_rad
    assert abs(abs(errors_rad) - math.radians(13)).max() < math.radians(1)
