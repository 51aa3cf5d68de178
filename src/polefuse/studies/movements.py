"""Names the leg and the movement of each passage, by the intersection's map if it has one."""

import cmath
import functools
import math
from collections.abc import Iterator, Mapping
from typing import Any, Final, NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray

from polefuse.constants import CYCLIST, PEDESTRIAN
from polefuse.maps.geometry import Approach, Crosswalk, IntersectionMap, name_side
from polefuse.results.row_types import Rows
from polefuse.studies.legs import (
    Leg,
    LegWeights,
    count_directions,
    find_legs,
    match_legs,
    measure_turn_deg,
    name_turn,
)
from polefuse.studies.passages import (
    COUNTING_LINE,
    estimate_grid_angles,
    find_crossings,
    find_truncated_users,
    find_vehicle_passages,
    measure_lane_offsets,
)
from polefuse.studies.trajectories import Trajectories

Maps = Mapping[int, IntersectionMap]  # by intersection ID
NO_MAP: Final = IntersectionMap()
_SIDE_NAMES: Final = ("east", "north", "west", "south")
_MIN_LANE_WIDTH_M: Final = 2.5
_MAX_APPROACH_SKEW_DEG: Final = 30
# Without a map, a crosswalk may lie anywhere from 4 to 20 m along each leg, or up to the setback
# beyond the outermost lane of a wide cross street. Those who cross further out are mid-block.
_MIN_CROSSWALK_DISTANCE_M, _MAX_CROSSWALK_DISTANCE_M, _MAX_SETBACK_M = 4.0, 20.0, 13.0
_CROSSWALK_MARGIN_M: Final = 2.0
# A crosswalk is at most this many times as wide as its street. Below that, the traffic decides.
_MAX_WIDTH_RATIO: Final = 3.0
_FLOW_STRIDE, _FLOW_HALF_SHARE, _MIN_FLOW_M_S = 3, 0.35, 0.6


class Movement(NamedTuple):
    frame: int
    road_user: int
    leg: str
    name: str
    # A vehicle's directions of travel, in compass degrees.
    entry_heading_deg: int | None = None
    exit_heading_deg: int | None = None


def _convert_to_compass(angles_rad: Any) -> Any:
    return (90 - np.degrees(angles_rad)) % 360


def _find_approach(plan: IntersectionMap, index: int, entry: Leg) -> Approach | None:
    """index is that of the approach in which the vehicle has entered, or -1."""
    if index >= 0:
        return plan.approaches[index]
    skews_deg = [
        abs(measure_turn_deg(_convert_to_compass(item.heading_rad), entry.bearing_deg + 180))
        for item in plan.approaches
    ]
    if min(skews_deg, default=math.inf) < _MAX_APPROACH_SKEW_DEG:
        return plan.approaches[skews_deg.index(min(skews_deg))]
    return None


def _has_unmapped_lane(approach: Approach) -> bool:
    """Return whether the approach is wider than its lanes together, by the width of a lane."""

    def measure_width_m(polygon: shapely.Geometry) -> float:
        points_m = shapely.get_coordinates(polygon) @ [1, 1j] * np.exp(-1j * approach.heading_rad)
        return float(polygon.area / np.ptp(points_m.real))

    mapped_m = sum(measure_width_m(lane.polygon) for lane in approach.lanes)
    return measure_width_m(approach.polygon) - mapped_m >= _MIN_LANE_WIDTH_M


def _name_passages(
    passages: Rows, plan: IntersectionMap, earlier_weights: LegWeights | None
) -> Iterator[Movement]:
    """Yield the movements of passages, which are all at one intersection."""
    entries_deg, exits_deg = (
        _convert_to_compass(passages[name]).round().astype(np.int64) % 360
        for name in ("entry_rad", "exit_rad")
    )
    weights = count_directions(entries_deg, exits_deg)
    legs = find_legs(
        weights if earlier_weights is None else earlier_weights + weights,
        (float(_convert_to_compass(item.heading_rad + math.pi)) for item in plan.approaches),
    )

    @functools.cache
    def name_movement(approach_index: int, entry: Leg, exit_: Leg) -> tuple[str, str]:
        if (approach := _find_approach(plan, approach_index, entry)) is None:
            return name_side(math.radians(90 - entry.bearing_deg)), name_turn(legs, entry, exit_)
        declared = {movement for lane in approach.lanes for movement in lane.movements}
        return approach.name, name_turn(legs, entry, exit_, declared, _has_unmapped_lane(approach))

    indices = plan.find_approach_indices(passages["x_m"], passages["y_m"])
    entries, exits = match_legs(legs, entries_deg + 180), match_legs(legs, exits_deg)
    rows = np.column_stack([passages["frame"], passages["road_user"], entries_deg, exits_deg])
    for (frame, user, entry_deg, exit_deg), (leg, name) in zip(
        rows.tolist(), map(name_movement, indices.tolist(), entries, exits), strict=True
    ):
        yield Movement(frame, user, leg, name, entry_deg, exit_deg)


def _measure_flow(trajectories: Trajectories, key: int, centre: complex, sides: Any) -> float:
    """Return a positive value if the road runs along the second of a crosswalk's two sides.

    Within the crosswalk, vehicles move along the road, and pedestrians across it.
    """
    users = trajectories.road_users[trajectories.road_users["intersection"] == key]
    rows = users["start"][0] + np.arange(0, users["frame_count"].sum(), _FLOW_STRIDE)
    samples = trajectories.samples.take(rows)
    classes = users["class_index"][np.searchsorted(users["start"], rows, "right") - 1]
    shares = ((samples["x_m"] + 1j * samples["y_m"] - centre) / sides[:, None]).real
    velocities = (samples["vx_m_s"] + 1j * samples["vy_m_s"]) * abs(sides[1]) / sides[1]
    flows = (abs(velocities.real) - abs(velocities.imag)) * np.where(classes == PEDESTRIAN, -1, 1)
    is_evidence = (abs(shares).max(0) < _FLOW_HALF_SHARE) & (abs(velocities) > _MIN_FLOW_M_S)
    return float(flows[is_evidence & (classes != CYCLIST)].sum())


def _locate_middle(
    crosswalk: Crosswalk, trajectories: Trajectories, key: int
) -> tuple[float, float, float, float]:
    """Return the fields of COUNTING_LINE after the first, for a crosswalk of intersection key."""
    corners = shapely.get_coordinates(shapely.oriented_envelope(crosswalk.polygon))[:4] @ [1, 1j]
    centre, sides = corners.mean(), np.array(sorted(np.diff(corners[:3]), key=abs))
    is_ambiguous = abs(sides[1]) < _MAX_WIDTH_RATIO * abs(sides[0])
    width = sides[int(is_ambiguous and _measure_flow(trajectories, key, centre, sides) > 0)]
    return centre.real, centre.imag, cmath.phase(width), abs(width) / 2 + _CROSSWALK_MARGIN_M


def _list_crosswalks(trajectories: Trajectories, maps: Maps) -> tuple[list[str], Any]:
    """Return the names and the counting lines. Without a map, they follow the traffic's grid."""
    intersections, names, lines = np.unique(trajectories.road_users["intersection"]), [], []
    grids_rad = estimate_grid_angles(trajectories, intersections)
    offsets_m = measure_lane_offsets(trajectories, intersections, grids_rad)
    limits_m = np.maximum(offsets_m + _MAX_SETBACK_M, _MAX_CROSSWALK_DISTANCE_M)
    for key, grid_rad, limit_m in zip(intersections.tolist(), grids_rad, limits_m, strict=True):
        crosswalks = maps.get(key, NO_MAP).crosswalks
        for crosswalk in crosswalks:
            names.append(crosswalk.name)
            lines.append((key, *_locate_middle(crosswalk, trajectories, key)))
        for index, name in enumerate(() if crosswalks else _SIDE_NAMES):
            half_length_m = (limit_m[1 - index % 2] - _MIN_CROSSWALK_DISTANCE_M) / 2
            distance_m = _MIN_CROSSWALK_DISTANCE_M + half_length_m
            centre = cmath.rect(distance_m, grid_rad + index * math.pi / 2)
            names.append(name)
            lines.append((key, centre.real, centre.imag, cmath.phase(centre), half_length_m))
    return names, np.array(lines, COUNTING_LINE)


def list_truncated_intersections(
    trajectories: Trajectories, maps: Maps, frames: range, counted_frame: int
) -> NDArray[np.int64]:
    """Return the sorted IDs whose counts from counted_frame on need tracks from before frames."""
    _, lines = _list_crosswalks(trajectories, maps)
    is_truncated = find_truncated_users(
        trajectories, lines, frames.start, frames.stop, counted_frame
    )
    return np.unique(trajectories.road_users["intersection"][is_truncated])


def _select_counted(rows: Rows, trajectories: Trajectories, maps: Maps, frames: range) -> Rows:
    """Return those of the passages or crossings rows that lie in frames and in no ignored area."""
    is_counted = (rows["frame"] >= frames.start) & (rows["frame"] < frames.stop)
    intersections = trajectories.road_users["intersection"][rows["road_user"]]
    for key in (key for key, plan in maps.items() if plan.ignored_areas):
        samples = trajectories.samples[rows["sample"][intersections == key]]
        is_counted[intersections == key] &= ~maps[key].is_ignored(samples["x_m"], samples["y_m"])
    selected: Rows = rows[is_counted]
    return selected


def list_movements(
    trajectories: Trajectories, maps: Maps, history: Mapping[int, LegWeights], frames: range
) -> list[Movement]:
    """Return the vehicles' passages and the pedestrians' crossings in frames, in frame order.

    history has the weights of the passages before frames, by intersection ID.
    """
    names, lines = _list_crosswalks(trajectories, maps)
    crossings = _select_counted(find_crossings(trajectories, lines), trajectories, maps, frames)
    movements = [
        Movement(frame, user, names[line], "crosswalk")
        for user, frame, _, line in crossings.tolist()
    ]
    passages = _select_counted(find_vehicle_passages(trajectories), trajectories, maps, frames)
    intersections = trajectories.road_users["intersection"][passages["road_user"]]
    for key in np.unique(intersections).tolist():
        plan = maps.get(key, NO_MAP)
        movements += _name_passages(passages[intersections == key], plan, history.get(key))
    return sorted(movements, key=lambda item: item[:4])
