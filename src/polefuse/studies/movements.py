"""Names the leg and the movement of each passage, by the intersection's map if it has one."""

import cmath
import math
import statistics
from collections.abc import Mapping
from typing import Any, Final, NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray

from polefuse.maps.geometry import Crosswalk, IntersectionMap
from polefuse.studies.passages import (
    COUNTING_LINE,
    estimate_grid_angles,
    find_crossings,
    find_vehicle_passages,
)
from polefuse.studies.trajectories import Trajectories

Maps = Mapping[int, IntersectionMap]  # by intersection ID
NO_MAP: Final = IntersectionMap()
_SIDE_NAMES: Final = ("east", "north", "west", "south")
_MAX_THROUGH_RAD, _MIN_U_TURN_RAD = math.radians(45), math.radians(150)
_MAX_APPROACH_SKEW_RAD, _LEG_SPREAD_RAD = math.radians(30), math.radians(20)
# Without a map, a crosswalk may lie anywhere from 4 to 20 m along each leg.
_CROSSWALK_DISTANCE_M, _CROSSWALK_HALF_WIDTH_M = 12.0, 8.0
_CROSSWALK_MARGIN_M: Final = 2.0


class Movement(NamedTuple):
    frame: int
    road_user: int
    leg: str
    name: str


def _name_side(bearing_rad: float) -> str:
    return _SIDE_NAMES[round(bearing_rad / (math.pi / 2)) % len(_SIDE_NAMES)]


def _measure_turn(first_rad: float, second_rad: float) -> float:
    return math.remainder(second_rad - first_rad, math.tau)


def _name_turn(passage: Any) -> str:
    turn_rad = _measure_turn(passage["entry_rad"], passage["exit_rad"])
    if abs(turn_rad) < _MAX_THROUGH_RAD:
        return "through"
    return "u_turn" if abs(turn_rad) > _MIN_U_TURN_RAD else "left" if turn_rad > 0 else "right"


def _find_leg_direction(entry_rad: float, entries_rad: NDArray[np.float64]) -> float:
    """Return the median of entries_rad near entry_rad, so that a diagonal leg gets one name."""
    offsets_rad = (entries_rad - entry_rad + math.pi) % math.tau - math.pi
    return entry_rad + float(statistics.median(offsets_rad[abs(offsets_rad) < _LEG_SPREAD_RAD]))


def _name_leg(passage: Any, plan: IntersectionMap, entries_rad: NDArray[np.float64]) -> str:
    """entries_rad has the entry directions of all passages at the same intersection."""
    if approaches := plan.approaches:
        if (index := plan.find_approach_indices([passage["x_m"]], [passage["y_m"]])[0]) >= 0:
            return approaches[int(index)].name
        skews_rad = [
            abs(_measure_turn(item.heading_rad, passage["entry_rad"])) for item in approaches
        ]
        if min(skews_rad) < _MAX_APPROACH_SKEW_RAD:
            return approaches[skews_rad.index(min(skews_rad))].name
    return _name_side(_find_leg_direction(passage["entry_rad"], entries_rad) + math.pi)


def _locate_middle(crosswalk: Crosswalk) -> tuple[float, float, float, float]:
    """Return the fields of COUNTING_LINE after the first. The longer sides run across the road."""
    corners = shapely.get_coordinates(shapely.oriented_envelope(crosswalk.polygon))[:4] @ [1, 1j]
    centre, width = corners.mean(), min(np.diff(corners[:3]), key=abs)
    return centre.real, centre.imag, cmath.phase(width), abs(width) / 2 + _CROSSWALK_MARGIN_M


def _list_crosswalks(trajectories: Trajectories, maps: Maps) -> tuple[list[str], Any]:
    """Return the names and the counting lines. Without a map, they follow the traffic's grid."""
    intersections, names, lines = np.unique(trajectories.road_users["intersection"]), [], []
    for key, grid_rad in zip(
        intersections.tolist(), estimate_grid_angles(trajectories, intersections), strict=True
    ):
        crosswalks = maps.get(key, NO_MAP).crosswalks
        for crosswalk in crosswalks:
            names.append(crosswalk.name)
            lines.append((key, *_locate_middle(crosswalk)))
        for index, name in enumerate(() if crosswalks else _SIDE_NAMES):
            centre = cmath.rect(_CROSSWALK_DISTANCE_M, grid_rad + index * math.pi / 2)
            names.append(name)
            lines.append(
                (key, centre.real, centre.imag, cmath.phase(centre), _CROSSWALK_HALF_WIDTH_M)
            )
    return names, np.array(lines, COUNTING_LINE)


def list_movements(trajectories: Trajectories, maps: Maps, frames: range) -> list[Movement]:
    """Return the vehicles' passages and the pedestrians' crossings in frames, in frame order."""
    names, lines = _list_crosswalks(trajectories, maps)
    movements = [
        Movement(frame, user, names[line], "crosswalk")
        for user, frame, line in find_crossings(trajectories, lines).tolist()
        if frame in frames
    ]
    passages = find_vehicle_passages(trajectories)
    intersections = trajectories.road_users["intersection"][passages["road_user"]]
    for passage, key in zip(passages, intersections.tolist(), strict=True):
        if (frame := int(passage["frame"])) in frames:
            leg = _name_leg(
                passage, maps.get(key, NO_MAP), passages["entry_rad"][intersections == key]
            )
            movements.append(Movement(frame, int(passage["road_user"]), leg, _name_turn(passage)))
    return sorted(movements)
