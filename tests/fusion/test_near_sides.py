"""Cameras that report the near side of trucks and buses."""

import pytest

from polefuse.fusion.vehicle_boxes.reference_points import NEAR_CORNER, NEAR_EDGE
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import check_site
from tests.support.fusion.near_sides import LIMITS, create_near_side_site


@pytest.mark.parametrize(("seed", "duration_s"), [(6, 20), (4802, 30), (4812, 30), (4815, 30)])
def test_cameras_that_report_the_near_corner_of_long_vehicles_place_them_right(seed, duration_s):
    site = create_near_side_site(Case(seed, duration_s), NEAR_CORNER)
    site.run_frames(80)
    check_site(site, limits=LIMITS)


@pytest.mark.parametrize(("point", "seed"), [(NEAR_EDGE, 4823), (NEAR_CORNER, 4835)])
def test_braking_bus_keeps_its_axis_when_the_reference_point_is_learned(point, seed):
    site = create_near_side_site(Case(seed, duration_s=20), point)
    site.run_frames(80)
    check_site(site, limits=LIMITS)
