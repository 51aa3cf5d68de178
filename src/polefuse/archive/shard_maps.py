"""Builds the maps with which a shard is archived. An invalid one affects only its intersection."""

import contextlib
from collections.abc import Mapping

import msgspec

from polefuse.config.topology import Centre, SectorTopology
from polefuse.errors import InputError
from polefuse.logs import log_error
from polefuse.maps.geojson import parse_site_map
from polefuse.maps.geometry import IntersectionMap, build_intersection_map
from polefuse.studies.movements import Maps


def build_shard_maps(
    shard: SectorTopology, content: bytes, centres: Mapping[int, Centre] = {}
) -> tuple[Maps, int]:
    """Return the maps in the GeoJSON content, and the number of intersections with an invalid one.

    centres replace those of shard, by intersection ID. A new centre can invalidate a map. Its
    intersection then keeps only the ignored areas.
    """
    try:
        features = parse_site_map(content) if content else {}
    except msgspec.DecodeError as error:
        log_error("map_invalid", shard=shard.id, cause=str(error))
        return {}, len(shard.intersections)
    maps, invalid_count = dict[int, IntersectionMap](), 0
    for item in (item for item in shard.intersections if item.id in features):
        centre = centres.get(item.id) or item
        try:
            maps[item.id] = build_intersection_map(
                features[item.id], centre.latitude, centre.longitude
            )
        except InputError as error:
            log_error("map_invalid", shard=shard.id, intersection=item.id, cause=str(error))
            invalid_count += 1
            areas = [area for area in features[item.id] if area.properties["kind"] == "ignore"]
            with contextlib.suppress(InputError):
                maps[item.id] = build_intersection_map(areas, centre.latitude, centre.longitude)
    return maps, invalid_count
