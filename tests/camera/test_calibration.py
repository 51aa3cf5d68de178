"""The camera model that control points give, and its field of view."""

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from polefuse.camera.calibration import calibrate_camera
from polefuse.camera.field_of_view import GroundProjection, draw_region
from polefuse.camera.settings import ControlPoint, Lens
from polefuse.errors import InputError
from polefuse.pole.declaration import convert_field_of_view
from tests.support.camera import POINTS_M, SIZE_PX, build_model, build_settings, project_points

BARREL = {"distortion": (-0.3, 0.08), "lens": Lens(focal_length_px=500, distortion=(-0.3, 0.08))}


@pytest.mark.parametrize("options", [{}, {"points_m": POINTS_M[:4]}, BARREL])
def test_model_locates_other_points_and_the_camera(options):
    model = build_model(**options)
    points_m = np.array([(11, 5, 0), (15, -8, 0), (30, 15, 0)])
    pixels = project_points(points_m, distortion=options.get("distortion", ()))
    assert np.abs(model.locate_pixels(pixels) - points_m[:, :2]).max() < 0.3
    assert np.abs(model.project_points(points_m) - pixels).max() < 2
    assert np.abs(model.position_m - (0, 0, 7)).max() < 0.3


@pytest.mark.parametrize(
    ("points_m", "message"),
    [
        (POINTS_M[:3], "has 3 points"),
        ([(12, 0), (16, 1), (20, 2), (28, 4)], "on a line"),
        ([(12, 0), (16, 1), (20, 2), (28, 4), (20, -6)], "on a line"),
        (2 * POINTS_M[:3], "coincide"),
        ([*POINTS_M, (5, 0)], "point 7 is outside"),
    ],
)
def test_degenerate_points_are_refused(points_m, message):
    with pytest.raises(InputError, match=message):
        build_model(points_m=points_m)


@pytest.mark.parametrize(
    ("change_point", "message"),
    [
        (lambda x_m, y_m: (x_m, -y_m), "mirrored"),
        (lambda x_m, y_m: (y_m, x_m), "mirrored"),
        (lambda x_m, y_m: (x_m, y_m + 4 * (x_m == 18)), "check point 6"),
        (lambda x_m, y_m: (x_m / 8, y_m / 8), "0.9 m above the ground"),
    ],
)
def test_wrong_coordinates_are_refused(change_point, message):
    settings = build_settings()
    points = [ControlPoint(item.pixel, change_point(*item.position_m)) for item in settings.points]
    with pytest.raises(InputError, match=message):
        calibrate_camera(replace(settings, points=tuple(points)), SIZE_PX)


def test_camera_that_looks_straight_down_needs_its_lens():
    options = {"points_m": [(-2, -3), (2, -3), (2, 3), (-2, 3)], "pitch_deg": 90}
    with pytest.raises(InputError, match="horizontal_field_deg"):
        build_model(**options)
    model = build_model(lens=Lens(horizontal_field_deg=65.2), **options)
    assert model.position_m[2] == pytest.approx(7, abs=0.1)


@pytest.mark.parametrize("options", [{}, BARREL])
def test_field_of_view_ends_at_the_border_and_where_objects_are_too_small(options):
    field = GroundProjection(
        build_model(**options), draw_region(SIZE_PX, ()), 1
    ).compute_field_of_view()
    assert convert_field_of_view(field) == field
    vehicles, pedestrians = map(shapely.Polygon, field)
    for point_m in [(10, 0), (20, 11), (20, -11), (40, 0)]:
        assert pedestrians.contains(shapely.Point(point_m))
    for point_m in [(6, 0), (-20, 0), (20, 19), (10, 40), (60, 0)]:
        assert not vehicles.contains(shapely.Point(point_m))
    assert vehicles.contains(shapely.Point(50, 0)) and pedestrians.bounds[2] < 45


def test_field_of_view_is_limited_to_the_region():
    region = draw_region(SIZE_PX, ((0, 0), (320, 0), (320, 360), (0, 360)))
    _, south_m, _, north_m = shapely.Polygon(
        GroundProjection(build_model(), region, 1).compute_field_of_view()[0]
    ).bounds
    assert abs(south_m) <= 0.5 and north_m > 30
