"""Map files as editors save them, and the errors of invalid ones."""

import json
import math
from pathlib import Path

import pytest
from msgspec.structs import replace

from polefuse.errors import InputError
from polefuse.maps.geojson import MAX_FEATURE_COUNT, MapReader
from tests.support.maps import (
    CENTRE,
    build_feature,
    build_map,
    build_rectangle,
    build_south_approach,
    format_collection,
    read_change,
)
from tests.support.sites import build_intersection

ZONE_M = build_rectangle(0, -25, 3.5, -10)


def build_features():
    return [
        *build_south_approach(name="Main St", phase=2),
        build_feature("lane", build_rectangle(0, -200, 3.5, -10), movements="left,u_turn", phase=5),
        build_feature("detector", ZONE_M, detector=3, delay_s=1.5),
    ]


def read_features(text):
    return json.loads(read_change(text).arrays[0])


def test_export_by_gdal_has_the_same_features():
    """QGIS saves through GDAL, which adds a crs, null cells, floats and multi-part geometries."""
    text = Path(__file__).with_name("gdal_export.geojson").read_text()
    assert read_features(text) == read_features(format_collection(build_features()))


@pytest.mark.parametrize(("opening", "closing"), [("[", "]"), ('{"a":', "}")])
def test_property_has_a_fixed_maximum_depth(opening, closing):
    text = format_collection([build_feature("ignore", ZONE_M, note="NESTED")])
    assert read_features(text.replace('"NESTED"', f"{opening * 31}1{closing * 31}"))
    with pytest.raises(InputError, match="'note' must have fewer than 32 levels"):
        read_features(text.replace('"NESTED"', f"{opening * 32}1{closing * 32}"))


def test_table_editor_may_write_text_empty_cells_styles_and_heights():
    features = build_features()
    for feature in features:
        properties = {key: str(value) for key, value in feature["properties"].items()}
        feature["properties"] = {"name": "", "phase": "", "stroke-width": 2} | properties
        feature["id"] = "4f0c"
    features[0]["properties"] |= {"intersection": "Crossing 0", "kind": "Approach "}
    features[1]["geometry"]["coordinates"][0].append(12.5)
    features[2]["properties"]["movements"] = "Left; U_turn"
    change = read_change(format_collection(features))
    actual = json.loads(change.arrays[0])
    assert [feature["properties"].pop("stroke-width") for feature in actual] == [2] * 4
    assert actual == read_features(format_collection(build_features()))
    assert not change.unused_keys


def test_keys_match_in_any_case():
    features = build_features()
    for feature in features:
        feature["properties"] = {key.upper(): item for key, item in feature["properties"].items()}
    expected = read_features(format_collection(build_features()))
    assert read_features(format_collection(features)) == expected


def test_intersection_name_matches_with_padding_and_decomposed_accents():
    reader = MapReader([replace(build_intersection(0), name="Pe\u00f1a")])
    feature = build_feature("ignore", ZONE_M)
    feature["properties"]["intersection"] = "Pen\u0303a "
    reader.add_text("map", format_collection([feature]))
    assert list(reader.build_change().arrays) == [0]


def test_empty_file_is_named_as_such():
    with pytest.raises(InputError, match="it is empty"):
        read_change("\r\n")


def test_unknown_properties_are_kept_and_reported():
    feature = build_feature("detector", ZONE_M, detector=1, delay="007", name=12)
    change = read_change(format_collection([feature]))
    assert change.unused_keys == {"delay of detector": 1}
    properties = json.loads(change.arrays[0])[0]["properties"]
    assert (properties["delay"], properties["name"]) == ("007", "12")


def test_saved_features_are_read_unchanged():
    features = read_features(format_collection(build_features()))
    assert read_features(format_collection(features, polefuse_map_version=1)) == features


def test_layers_in_separate_files_need_not_name_the_given_intersection():
    reader = MapReader([CENTRE], CENTRE)
    for feature in build_south_approach(priority_strategy=1, intersection=None):
        reader.add_text("layer", json.dumps(feature))
    assert len(json.loads(reader.build_change().arrays[0])) == 2
    with pytest.raises(InputError, match="unknown intersection 1"):
        reader.add_text("layer", json.dumps(build_feature("ignore", ZONE_M, intersection=1)))


def swap_axes(feature):
    ring = feature["geometry"]["coordinates"][0]
    return feature | {"geometry": {"type": "Polygon", "coordinates": [[p[::-1] for p in ring]]}}


def build_detector(points_m=ZONE_M, **properties):
    return build_feature("detector", points_m, **{"detector": 1} | properties)


@pytest.mark.parametrize(
    ("feature", "cause"),
    [
        (build_feature("detecter", ZONE_M), "kind = 'detecter' is unknown"),
        (build_feature(None, ZONE_M), "no property kind"),
        (build_detector(intersection=None), "no property intersection"),
        (build_detector(intersection="Elm"), "unknown intersection 'Elm'"),
        (build_detector(detector=None), "missing required field `detector`"),
        (build_detector(detector=256), "detector = 256"),
        (build_detector(delay_s="1,5"), "delay_s = '1,5'"),
        (build_detector(delay_s="nan"), "delay_s = 'nan'"),
        (build_detector(classes="bus, tram"), "'bus, tram': expected car, truck, bus"),
        (build_south_approach()[0], "lies in another approach"),
        (build_detector(min_speed_m_s=5, max_speed_m_s=2), "must exceed min_speed_m_s"),
        (build_detector(mode="pulse", extension_s=1), "extension_s does not apply"),
        (build_detector(build_rectangle(0, -60, 3, -10)), "results cover only 40 m"),
        (build_detector(build_rectangle(-9, 10, -1, 20), max_arrival_s=5), "with a stop_line"),
        (build_detector([(0, 0), (5, 5), (5, 0), (0, 5)]), "crosses itself"),
        (build_detector([(0, 0), (5, 5), (0, 0)]), "no area"),
        (build_detector([(0, 0), (5, 5)]), "length >= 3"),
        (build_feature("ignore", build_rectangle(0, 0, 9, 300)), "300 m from the intersection"),
        (swap_axes(build_detector()), "not a longitude and a latitude"),
        (build_detector() | {"geometry": None}, "must be a Polygon, but is none"),
        (build_detector() | {"geometry": {"type": "Point", "coordinates": [0, 0]}}, "is Point"),
        (build_detector() | {"properties": 5}, "Expected `object | null`"),
        (build_feature("stop_line", [(-7, 10), (0, 10)]), "no approach is within 5 m"),
        (build_feature("stop_line", [(0, -12), (7, -12)]), "already has a stop line"),
        (build_feature("lane", build_rectangle(-7, 10, 0, 40)), "must lie in an approach"),
        (build_feature("approach", build_rectangle(8, -50, 12, -10)), "also called 'south'"),
        (
            build_feature("approach", build_rectangle(-7, 10, 0, 40), priority_strategy=1),
            "priority_strategy needs a stop_line",
        ),
    ],
)
def test_error_names_the_feature_and_the_cause(feature, cause):
    with pytest.raises(InputError, match=r"^map\.geojson: feature 3\b") as error:
        read_change(format_collection([*build_south_approach(), feature]))
    assert cause in str(error.value)


@pytest.mark.parametrize("points_m", [[(0, -199), (7, -199)], [(3, -20), (3, -10)]])
def test_stop_line_at_the_far_end_or_along_the_road_is_refused(points_m):
    features = [build_south_approach()[0], build_feature("stop_line", points_m)]
    with pytest.raises(InputError, match=r"feature 2 .* must cross its approach"):
        read_change(format_collection(features))


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("<kml/>", "expected a GeoJSON FeatureCollection"),
        ("[" * 100_000, "expected a GeoJSON FeatureCollection"),
        ('{"type": "FeatureCollection"}', "no member features"),
        (format_collection([], polefuse_map_version=2), "reads only 1"),
        (format_collection([], crs={"properties": {"name": "EPSG::3857"}}), "not WGS 84"),
        (format_collection([build_detector()] * (MAX_FEATURE_COUNT + 1)), "at most 500 features"),
    ],
    ids=lambda value: value[:20],
)
def test_invalid_file_is_refused(text, cause):
    with pytest.raises(InputError, match=cause):
        read_change(text)


def test_features_are_related_by_their_positions():
    north = build_feature("approach", build_rectangle(-7, 10, 0, 100))
    crosswalk = build_feature("crosswalk", build_rectangle(8, -7, 11, 7))
    ignored = build_feature("ignore", build_rectangle(5, -90, 7, -50))
    other = build_feature("ignore", ZONE_M, build_intersection(1))
    geometry = build_map([*build_features(), north, crosswalk, ignored, other])
    south, north = geometry.approaches
    assert [south.name, north.name, geometry.crosswalks[0].name] == ["Main St", "north", "east"]
    assert south.heading_rad == pytest.approx(math.pi / 2)
    assert [(lane.movements, lane.phase) for lane in south.lanes] == [(("left", "u_turn"), 5)]
    assert [(zone.approach, zone.phase) for zone in geometry.zones] == [(south, 5)]
    distances_m = [south.measure_distance_m(3, y_m) for y_m in (-160, -8)]
    assert distances_m == pytest.approx([150, -2], abs=0.01)
    x_m, y_m = [6, -3, 9], [-60, 50, 0]
    assert geometry.find_approach_indices(x_m, y_m).tolist() == [0, 1, -1]
    assert geometry.find_crosswalk_indices(x_m, y_m).tolist() == [-1, -1, 0]
    assert geometry.is_ignored(x_m, y_m).tolist() == [True, False, False]


def test_example_is_valid():
    change = read_change((Path(__file__).parents[2] / "examples/map.geojson").read_text())
    assert list(change.arrays) == [0] and not change.unused_keys


def test_processes_validate_a_large_map_like_one(monkeypatch):
    def read_map(bad_ids=()):
        reader = MapReader(centres := [build_intersection(key) for key in range(200)])
        features = [
            build_feature(
                "ignore", build_rectangle(0, 0, 5, 5 * (item.id not in bad_ids)), item, a=1
            )
            for item in centres
        ]
        reader.add_text("map.geojson", format_collection(features))
        return reader.build_change()

    monkeypatch.setattr("polefuse.parallel.count_cores", lambda: 1)
    expected = read_map()
    monkeypatch.setattr("polefuse.parallel.count_cores", lambda: 2)
    assert read_map() == expected
    with pytest.raises(InputError, match=r"feature 71 \(.*has no area"):
        read_map(bad_ids=(70, 160))


@pytest.mark.parametrize(
    "prefix", ["EPSG:", "urn:ogc:def:crs:EPSG:6.6:", "http://www.opengis.net/def/crs/EPSG/0/"]
)
def test_crs_may_be_any_ogc_identifier_of_wgs_84(prefix):
    def format_map(code):
        return format_collection(build_features(), crs={"properties": {"name": f"{prefix}{code}"}})

    assert read_features(format_map(4326)) == read_features(format_collection(build_features()))
    with pytest.raises(InputError, match="not WGS 84"):
        read_features(format_map(3857))
