"""Conversion of a SUMO network and its floating car data (FCD) to trajectory rows.

SUMO | Trajectory file
- Traffic-light junctions within `--merge-distance-m` (25) of each other: One intersection at their
  mean position, with all traffic within 60 m.
- First timestep: Time 0.
- Middle of a vehicle's front bumper: Moved back by half the length; persons are not moved.
- Degrees clockwise from north: Radians anticlockwise from east.
- `vType` without `length` or `width`: SUMO's default for its `vClass`.
- Bus or truck class of at most 6 m; car class over 6 m: `car`; `truck`.
- Bicycle, scooter, moped, motorcycle; tram: `cyclist`; `bus`.
- Passengers, trains, ships, aircraft: Left out.

The sources are FCDOutput.md and Vehicle_Type_Parameter_Defaults.md in SUMO's documentation.
"""

import contextlib
import itertools
import math
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element, iterparse
from xml.sax import SAXException

import numpy as np
import pyarrow as pa
import sumolib
from numpy.typing import NDArray
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from polefuse.errors import InputError
from polefuse.simulation.world.trajectories import TRAJECTORY_COLUMNS

EXPORT_RADIUS_M = 60.0
# Scenarios give cars the vClass "bus" to admit them to bus lanes, so the length decides.
_MAX_CAR_LENGTH_M = 6.0


class VehicleType(NamedTuple):
    class_name: str
    length_m: float
    width_m: float


class Intersection(NamedTuple):
    """One or more signal nodes, centred on their mean position in network coordinates."""

    node_ids: list[str]
    x_m: float
    y_m: float


# SUMO's default sizes by vClass. Any other road vehicle has the size of "passenger".
_VEHICLE_CLASSES = {
    "passenger": VehicleType("car", 5.0, 1.8),
    "pedestrian": VehicleType("pedestrian", 0.215, 0.478),
    "wheelchair": VehicleType("pedestrian", 0.5, 0.8),
    "bicycle": VehicleType("cyclist", 1.6, 0.65),
    "scooter": VehicleType("cyclist", 1.2, 0.5),
    "moped": VehicleType("cyclist", 2.1, 0.8),
    "motorcycle": VehicleType("cyclist", 2.2, 0.9),
    "emergency": VehicleType("truck", 6.5, 2.16),
    "delivery": VehicleType("truck", 6.5, 2.16),
    "truck": VehicleType("truck", 7.1, 2.4),
    "trailer": VehicleType("truck", 16.5, 2.55),
    "bus": VehicleType("bus", 12.0, 2.5),
    "coach": VehicleType("bus", 14.0, 2.6),
    "tram": VehicleType("bus", 22.0, 2.4),
}
_OFF_ROAD_CLASS_PREFIXES = ("rail", "subway", "cable_car", "ship", "aircraft", "drone", "container")
_BUILT_IN_TYPES: dict[str, VehicleType | None] = {
    "DEFAULT_VEHTYPE": _VEHICLE_CLASSES["passenger"],
    "DEFAULT_TAXITYPE": _VEHICLE_CLASSES["passenger"],
    "DEFAULT_PEDTYPE": _VEHICLE_CLASSES["pedestrian"],
    "DEFAULT_BIKETYPE": _VEHICLE_CLASSES["bicycle"],
    "DEFAULT_RAILTYPE": None,
}


@contextlib.contextmanager
def _translate_errors(path: Path) -> Iterator[str]:
    """Yield the name to pass to sumolib, and turn its parsing errors into InputError."""
    if not path.is_file():
        raise InputError(f"{path}: no such file")
    try:
        # sumolib would treat some relative names as URLs or standard streams.
        yield str(path.absolute())
    except KeyError as error:
        raise InputError(f"{path}: {error} is missing") from None
    except (OSError, EOFError, zlib.error, SyntaxError, SAXException, ValueError) as error:
        raise InputError(f"{path}: {error}") from None


def _iterate_elements(file_name: str, tag: str) -> Iterator[Element]:
    """Stream the elements named tag. sumolib.xml.parse is many times slower on large files."""
    with sumolib.openz(file_name, "rb") as file:
        for _, element in iterparse(file):
            if element.tag == tag:
                yield element
                element.clear()


def _parse_attribute(element: Element, name: str, default: float | str = "") -> float:
    text = element.get(name, default)
    with contextlib.suppress(ValueError):
        if math.isfinite(value := float(text)):
            return value
    element_id = element.get("id")
    raise ValueError(f"{element.tag} {element_id!r}: {name} = {text!r}: expected a number")


def find_intersections(network_path: Path, merge_distance_m: float) -> list[Intersection]:
    """Return the network's signal nodes, merging those within merge_distance_m of each other."""
    with _translate_errors(network_path) as name:
        network = sumolib.net.readNet(name, withConnections=False, withFoes=False)
    nodes = [node for node in network.getNodes() if "traffic_light" in (node.getType() or "")]
    if not nodes:
        raise InputError(f"{network_path}: no junction has the type traffic_light")
    nodes.sort(key=lambda node: node.getID())
    positions_m = np.array([node.getCoord() for node in nodes])
    tree = KDTree(positions_m)
    count, groups = connected_components(tree.sparse_distance_matrix(tree, merge_distance_m))
    return [
        Intersection(
            [nodes[index].getID() for index in np.flatnonzero(groups == group)],
            *positions_m[groups == group].mean(axis=0).tolist(),
        )
        for group in range(count)
    ]


def _parse_vehicle_type(element: Element) -> VehicleType | None:
    vehicle_class = element.get("vClass", "passenger")
    if vehicle_class.startswith(_OFF_ROAD_CLASS_PREFIXES):
        return None
    defaults = _VEHICLE_CLASSES.get(vehicle_class, _VEHICLE_CLASSES["passenger"])
    length_m = _parse_attribute(element, "length", defaults.length_m)
    class_name = defaults.class_name
    if class_name in ("truck", "bus") and length_m <= _MAX_CAR_LENGTH_M:
        class_name = "car"
    elif class_name == "car" and length_m > _MAX_CAR_LENGTH_M:
        class_name = "truck"
    return VehicleType(class_name, length_m, _parse_attribute(element, "width", defaults.width_m))


def read_vehicle_types(paths: Sequence[Path]) -> dict[str, VehicleType | None]:
    """Return the vType elements of paths and SUMO's own by id; None if not a road user."""
    types = dict(_BUILT_IN_TYPES)
    for path in paths:
        with _translate_errors(path) as name:
            for element in _iterate_elements(name, "vType"):
                types[element.attrib["id"]] = _parse_vehicle_type(element)
    return types


def _list_road_users(timestep: Element) -> Iterator[Element]:
    """Yield the vehicles, and the persons who are not riding one."""
    vehicles = timestep.findall("vehicle")
    yield from vehicles
    # The vehicle attribute is optional output. Without it, a passenger is known by its position.
    positions = {(vehicle.get("x"), vehicle.get("y")) for vehicle in vehicles}
    for person in timestep.findall("person"):
        if not person.get("vehicle") and (person.get("x"), person.get("y")) not in positions:
            yield person


def _convert_road_user(
    element: Element, types: dict[str, VehicleType | None]
) -> dict[str, Any] | None:
    """Return the trajectory columns of element, in network coordinates."""
    is_person = element.tag == "person"
    type_id = element.get("type", "DEFAULT_PEDTYPE" if is_person else "")
    type_id = type_id.partition("@")[0]  # SUMO names a per-vehicle copy TYPE@VEHICLE
    if type_id not in types:
        raise ValueError(
            f"type {type_id!r} is not defined; pass the file with its vType as --types"
        )
    if not element.get("id"):
        raise ValueError(f"a {element.tag} element has no id")
    if (vehicle_type := types[type_id]) is None:
        return None
    # FCD gives the middle of a vehicle's front bumper, and degrees clockwise from north.
    heading_rad = math.remainder(math.radians(90 - _parse_attribute(element, "angle")), math.tau)
    setback_m = 0 if is_person else vehicle_type.length_m / 2
    return {
        "id": f"{element.tag}:{element.get('id')}",  # a person and a vehicle may share an id
        "class": "pedestrian" if is_person else vehicle_type.class_name,
        "x_m": _parse_attribute(element, "x") - setback_m * math.cos(heading_rad),
        "y_m": _parse_attribute(element, "y") - setback_m * math.sin(heading_rad),
        "heading_rad": round(heading_rad, 4),
        "length_m": vehicle_type.length_m,
        "width_m": vehicle_type.width_m,
    }


def _assign_to_intersections(users: pa.Table, centres: KDTree, time_s: float) -> pa.Table:
    """Return one row per user and intersection within EXPORT_RADIUS_M, relative to its centre."""
    positions_m = np.column_stack((users["x_m"], users["y_m"]))
    neighbours = centres.query_ball_point(positions_m, EXPORT_RADIUS_M)
    rows = np.repeat(np.arange(len(users)), list(map(len, neighbours)))
    indices: NDArray[np.int64] = np.fromiter(itertools.chain.from_iterable(neighbours), np.int64)
    x_m, y_m = np.round(positions_m[rows] - centres.data[indices], 3).T
    columns = dict(zip(users.column_names, users.take(rows).columns, strict=True))
    columns.update(time_s=np.full(len(rows), time_s), intersection=indices, x_m=x_m, y_m=y_m)
    return pa.table({name: columns[name] for name in TRAJECTORY_COLUMNS})


def convert_timesteps(
    fcd_path: Path, intersections: Sequence[Intersection], types: dict[str, VehicleType | None]
) -> Iterator[pa.Table]:
    """Yield the trajectory rows of each timestep that has any. The first timestep is time 0."""
    centres = KDTree([(intersection.x_m, intersection.y_m) for intersection in intersections])
    start_s = None
    with _translate_errors(fcd_path) as name:
        for timestep in _iterate_elements(name, "timestep"):
            time_s = sumolib.miscutils.parseTime(timestep.get("time", "nan"))
            if time_s is None or not math.isfinite(time_s):
                raise ValueError("a timestep element has no valid time")
            start_s = time_s if start_s is None else start_s
            users = [_convert_road_user(element, types) for element in _list_road_users(timestep)]
            if any(users):
                table = pa.Table.from_pylist([user for user in users if user])
                if len(
                    rows := _assign_to_intersections(table, centres, round(time_s - start_s, 6))
                ):
                    yield rows
