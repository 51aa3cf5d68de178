"""The safe reading of objects whose class, identity or heading a result leaves open."""

import itertools
import math

from msgspec.structs import replace

from polefuse.adapters.zones import MIN_MOVING_SPEED_M_S, VEHICLE_CLASSES
from polefuse.maps.geometry import IntersectionMap
from polefuse.results.schema import DetectedObject, Result


def select_objects(result: Result, min_score: float) -> list[DetectedObject]:
    """Return the objects with min_score, and those that may be a duplicate of one of them.

    Such an object may also be a second road user, such as a pedestrian beside a cyclist.
    """
    objects = [item for item in result.objects if item.score >= min_score]
    if doubtful := [item for item in result.objects if item.duplicate_of is not None]:
        ids = {item.id for item in objects}
        objects += [item for item in doubtful if item.duplicate_of in ids and item.id not in ids]
    return objects


def list_possible_classes(item: DetectedObject) -> tuple[str, ...]:
    """Return the class of item, and the one that it may have instead or may hide."""
    alternative = item.alternative_class
    return (item.class_name, alternative) if alternative else (item.class_name,)


def has_class(item: DetectedObject, classes: frozenset[str]) -> bool:
    """Return whether one of the possible classes of item is in classes."""
    return item.class_name in classes or item.alternative_class in classes


def infer_heading(item: DetectedObject, geometry: IntersectionMap) -> DetectedObject:
    """Return item along its street if it is a vehicle whose heading_rad of 0 may mean unknown.

    Outside the approaches, a street to the north or south is taken to lead to the centre.
    """
    if item.heading_rad or item.class_name not in VEHICLE_CLASSES:
        return item
    if math.hypot(item.vx_m_s, item.vy_m_s) >= MIN_MOVING_SPEED_M_S:
        return item
    for approach in geometry.approaches:
        if approach.contains_point(item.x_m, item.y_m):
            return replace(item, heading_rad=approach.heading_rad)
    if abs(item.y_m) > abs(item.x_m):
        return replace(item, heading_rad=math.atan2(-item.y_m, -item.x_m))
    return item


def exclude_ignored(
    objects: list[DetectedObject], geometry: IntersectionMap
) -> list[DetectedObject]:
    """Return the objects whose centre is in none of the ignored areas of geometry."""
    if not (geometry.ignored_areas and objects):
        return objects
    is_ignored = geometry.is_ignored([item.x_m for item in objects], [item.y_m for item in objects])
    return list(itertools.compress(objects, ~is_ignored))


def exclude_unobserved(vehicles: list[DetectedObject], result: Result) -> list[DetectedObject]:
    """Return those of the vehicles of result that are seen, and not only predicted.

    A provisional area only lacks earlier traffic, so a working sensor reports what is listed in it.
    """
    if (area := result.get_unobserved_area()).is_provisional or not area.vehicles:
        return vehicles
    return [
        item
        for item in vehicles
        if not any(
            west <= item.x_m < east and south <= item.y_m < north
            for west, south, east, north in area.vehicles
        )
    ]
