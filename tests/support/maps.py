"""Maps drawn in metres from an intersection's centre."""

import json

from polefuse.config.geography import LocalProjection
from polefuse.maps.geojson import MapReader, parse_site_map
from polefuse.maps.geometry import build_intersection_map
from tests.support.sites import build_intersection

CENTRE = build_intersection(0)


def build_rectangle(west_m, south_m, east_m, north_m):
    corners = [(west_m, south_m), (east_m, south_m), (east_m, north_m), (west_m, north_m)]
    return [*corners, corners[0]]


def build_feature(kind, points_m, centre=CENTRE, **properties):
    unproject = LocalProjection(centre.latitude, centre.longitude).unproject_position
    positions = [list(unproject(*point))[::-1] for point in points_m]
    geometry = {"type": "Polygon", "coordinates": [positions]}
    if kind == "stop_line":
        geometry = {"type": "LineString", "coordinates": positions}
    properties = {"kind": kind, "intersection": centre.id} | properties
    return {"type": "Feature", "properties": properties, "geometry": geometry}


def build_south_approach(centre=CENTRE, **properties):
    """Return the northbound approach, 190 m long, and its stop line 10 m south of the centre."""
    return [
        build_feature("approach", build_rectangle(0, -200, 7, -10), centre, **properties),
        build_feature("stop_line", [(0, -10), (7, -10)], centre),
    ]


def format_collection(features, **members):
    return json.dumps({"type": "FeatureCollection", **members, "features": features})


def read_change(text):
    reader = MapReader(map(build_intersection, range(3)))
    reader.add_text("map.geojson", text)
    return reader.build_change()


def build_map(features, centre=CENTRE):
    """Return the IntersectionMap of features, with no limit on the range of detectors."""
    parsed = parse_site_map(format_collection(features, polefuse_map_version=1).encode())
    return build_intersection_map(parsed.get(centre.id, []), centre.latitude, centre.longitude)
