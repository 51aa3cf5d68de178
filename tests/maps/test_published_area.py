"""A site's ranges, the outlines of its approaches, and the zones that they admit."""

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from polefuse.admin.approaches import derive_approaches
from polefuse.config.revisions import compute_checksum
from polefuse.config.site import MAX_APPROACH_VERTEX_COUNT
from polefuse.config.site_edits import set_range
from polefuse.config.site_file import format_site, parse_site
from polefuse.errors import InputError
from polefuse.maps.geojson import MapReader
from polefuse.maps.published_area import outline_approaches
from polefuse.sector.settings import build_sector_settings
from tests.support.maps import (
    build_feature,
    build_rectangle,
    build_south_approach,
    format_collection,
)
from tests.support.sites import build_test_site

SITE = replace(build_test_site(), map_hashes=((0, "0" * 32),))
CENTRE = SITE.sectors[0].intersections[0]


def read_arrays(site, *zones):
    features = build_south_approach(CENTRE) + [
        build_feature(kind, build_rectangle(*edges_m), CENTRE, detector=1)
        for kind, edges_m in zones
    ]
    reader = MapReader(site.iterate_intersections(), None, site.range_m)
    reader.add_text("map.geojson", format_collection(features))
    return reader.build_change().arrays


def list_ranges(site):
    return build_sector_settings(site, site.sectors[0]).layout.ranges


def test_ranges_and_approaches_reach_the_layout_through_the_site_file():
    site = set_range(set_range(SITE, 150), 40, ["id:1"])
    site = derive_approaches(SITE, site, lambda *_: read_arrays(site))
    assert parse_site(format_site(site)) == site
    ranges = {item.row: item for item in list_ranges(site)}
    assert 1 not in ranges and {item.range_m for item in ranges.values()} == {150}
    assert shapely.Polygon(*ranges[0].approaches_m).equals(shapely.box(0, -200, 7, -10))
    assert derive_approaches(site, site, None) == site  # No map is read.
    restored = derive_approaches(site, set_range(site, 40), lambda *_: read_arrays(site))
    assert compute_checksum(restored) == compute_checksum(SITE) and not list_ranges(restored)


@pytest.mark.parametrize("line", ["range_m = 39", "range_m = 201", "range_m = nan"])
def test_site_file_with_an_impossible_range_is_refused(line):
    with pytest.raises(InputError, match="range_m"):
        parse_site(format_site(SITE).replace("# range_m = 40", line))


@pytest.mark.parametrize(
    ("zone", "message"),
    [
        (("detector", (0, -160, 7, -140)), "cover only 150 m"),
        (("detector", (-7, -120, 7, -100)), "cover only the approaches"),
        (("pedestrian_detector", (0, -60, 7, -50)), "pedestrians only within 40 m"),
    ],
)
def test_zone_outside_the_published_area_is_refused(zone, message):
    with pytest.raises(InputError, match=message):
        read_arrays(set_range(SITE, 150), zone)


def test_range_cannot_become_shorter_than_a_zone():
    site = set_range(SITE, 150, ["id:0"])
    arrays = read_arrays(site, ("detector", (0, -120, 7, -20)))
    with pytest.raises(InputError, match=r"range_m = 100: feature 3 .* change the map first"):
        derive_approaches(site, set_range(site, 100), lambda *_: arrays)


@pytest.mark.parametrize("count", [1, 4, 30])
def test_outline_of_curved_approaches_is_short_and_encloses_them(count):
    radii_m, polygons = np.linspace(20, 200, 300), []
    for index in range(count):
        points_m = radii_m * np.exp(1j * (2 * np.pi * index / count + radii_m / 200))
        polygons.append(shapely.linestrings(points_m.real, points_m.imag).buffer(1.5))
    rings = outline_approaches(polygons)
    assert sum(map(len, rings)) <= MAX_APPROACH_VERTEX_COUNT
    assert all(shapely.LinearRing(ring).is_ccw for ring in rings)
    outline = shapely.union_all([shapely.Polygon(ring).buffer(1.3) for ring in rings])
    assert outline.covers(shapely.union_all(polygons))
