"""Keeps each intersection's approaches_m equal to the approaches of its map."""

import math
from collections.abc import Callable, Mapping
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.config.site import DEFAULT_RANGE_M, Intersection, Ring, Sector, Site
from polefuse.errors import InputError
from polefuse.maps.documents import Feature

# Returns the encoded features by intersection ID, given a sector's ID and its map's hash.
ArrayLoader = Callable[[int, str], Mapping[int, bytes]]
_APPROACH_KINDS: Final = ("approach", "stop_line")


def derive_approaches(current: Site, target: Site, load_arrays: ArrayLoader) -> Site:
    """Return target with its approaches_m. Only the maps of changed intersections are loaded.

    Raise InputError if a shorter range would leave a detector zone without results.
    """
    old_hashes, hashes = dict(current.map_hashes), dict(target.map_hashes)
    previous = {
        item.id: (item, old_hashes.get(sector.id))
        for sector in current.sectors
        for item in sector.intersections
    }

    def update_sector(sector: Sector) -> Sector:
        map_hash, arrays, items = hashes.get(sector.id), None, []
        for item in sector.intersections:
            old, old_hash = previous.get(item.id, (None, None))
            range_m = target.get_range_m(item)
            old_range_m = current.get_range_m(old) if old else DEFAULT_RANGE_M
            rings: tuple[Ring, ...] = ()
            if map_hash and max(range_m, old_range_m) > DEFAULT_RANGE_M:
                inputs = _get_centre(item), range_m, map_hash
                if old and (_get_centre(old), old_range_m, old_hash) == inputs:
                    rings = old.approaches_m
                else:
                    arrays = load_arrays(sector.id, map_hash) if arrays is None else arrays
                    if array := arrays.get(item.id):
                        rings = _outline_approaches(item, array, range_m, range_m < old_range_m)
            items.append(item if rings == item.approaches_m else replace(item, approaches_m=rings))
        return replace(sector, intersections=tuple(items))

    return replace(target, sectors=tuple(map(update_sector, target.sectors)))


def _get_centre(item: Intersection) -> tuple[float, float]:
    return item.latitude, item.longitude


def _outline_approaches(
    item: Intersection, array: bytes, range_m: float, checks_zones: bool
) -> tuple[Ring, ...]:
    # Imported here because the other changes do not need Shapely.
    from polefuse.maps.geometry import FeatureError, build_intersection_map
    from polefuse.maps.published_area import outline_approaches

    features = msgspec.json.decode(array, type=list[Feature])
    if not checks_zones:  # The other features take most of the time.
        features = [item for item in features if item.properties["kind"] in _APPROACH_KINDS]
    try:
        geometry = build_intersection_map(
            features, *_get_centre(item), range_m if checks_zones else math.inf
        )
    except FeatureError as error:
        raise InputError(
            f"intersection {item.id} with range_m = {range_m:g}: feature {error.index + 1} of its "
            f"map ({features[error.index].properties['kind']}): {error}; change the map first"
        ) from None
    if range_m == DEFAULT_RANGE_M:
        return ()
    return outline_approaches([approach.polygon for approach in geometry.approaches])
