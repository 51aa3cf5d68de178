"""Assigns the vehicles of a result to approaches and lanes."""

from collections.abc import Iterator
from typing import Final

import shapely

from polefuse.adapters.ambiguity import exclude_ignored
from polefuse.adapters.zones import VEHICLE_CLASSES
from polefuse.maps.geometry import Approach, IntersectionMap, Lane
from polefuse.results.schema import DetectedObject, Result

_MIN_SCORE: Final = 0.5


def select_vehicles(result: Result, geometry: IntersectionMap) -> list[DetectedObject]:
    """Return the vehicles that count in a measurement."""
    vehicles = [
        item
        for item in result.objects
        if item.score >= _MIN_SCORE
        and item.class_name in VEHICLE_CLASSES
        and item.duplicate_of is None
    ]
    return exclude_ignored(vehicles, geometry)


def pair_with_approaches(
    vehicles: list[DetectedObject], geometry: IntersectionMap
) -> Iterator[tuple[DetectedObject, Approach]]:
    """Yield each of vehicles whose centre is in an approach with a stop line, with that one."""
    if vehicles:
        x_m, y_m = [item.x_m for item in vehicles], [item.y_m for item in vehicles]
        for item, index in zip(vehicles, geometry.find_approach_indices(x_m, y_m), strict=True):
            if index >= 0 and geometry.approaches[index].stop_line is not None:
                yield item, geometry.approaches[index]


def find_lane(approach: Approach, item: DetectedObject) -> Lane | None:
    """Return the first lane that holds the centre of item."""
    lanes = approach.lanes
    return next(
        (key for key in lanes if shapely.intersects_xy(key.polygon, item.x_m, item.y_m)), None
    )
