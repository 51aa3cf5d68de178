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
    for item in vehicles:
        for approach in geometry.approaches:
            if approach.contains_point(item.x_m, item.y_m):
                if approach.stop_line is not None:
                    yield item, approach
                break


def find_lane(approach: Approach, item: DetectedObject) -> Lane | None:
    """Return the first lane that holds the centre of item."""
    lanes = approach.lanes
    return next(
        (key for key in lanes if shapely.intersects_xy(key.polygon, item.x_m, item.y_m)), None
    )
