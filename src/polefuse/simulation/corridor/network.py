"""The corridor's roads, its demand, and the map of each of its intersections."""

import itertools
import math
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Final
from xml.etree.ElementTree import Element, ElementTree, SubElement

import sumo
import sumolib

from polefuse.config.geography import LocalProjection
from polefuse.config.site import DEFAULT_RANGE_M
from polefuse.maps.documents import Feature, Geometry
from polefuse.maps.geometry import IntersectionMap, build_intersection_map

BLOCK_LENGTH_M: Final = 300.0
MAIN_SPEED_M_S: Final = 13.9
_SIDE_SPEED_M_S: Final = 11.1
_CORNER_RADIUS_M: Final = 8.0
_MAIN_VEHICLES_PER_S: Final = 900 / 3600  # in each direction
_SIDE_VEHICLES_PER_S: Final = 400 / 3600
_RIGHT_TURN_SHARE: Final = 0.08
_TRUCK_SHARE: Final = 0.04
_BUS_HEADWAY_S: Final = 60.0
_ZONE_LENGTH_M: Final = 18.0
_APPROACH_LENGTH_M: Final = 190.0
# No vehicle departs in this last part of a run, so that all can arrive.
DRAIN_S: Final = 180
# By the direction of travel in quarter turns from east.
PHASES: Final = (2, 4, 6, 8)
_VEHICLE_TYPES: Final = {
    "car": {"vClass": "passenger", "length": 4.5, "width": 1.8},
    "truck": {"vClass": "truck", "length": 8, "width": 2.5},
    "bus": {"vClass": "bus", "length": 12, "width": 2.55},
}


@dataclass(frozen=True)
class Corridor:
    """A main street with two lanes each way, and side streets with one. Signal i is at x = 300i."""

    signal_count: int
    duration_s: int
    directory: Path

    @property
    def network_path(self) -> Path:
        return self.directory / "corridor.net.xml"

    def get_routes_path(self, seed: int) -> Path:
        """Return the file of write_routes."""
        return self.directory / f"seed-{seed}.rou.xml"


def find_program(name: str) -> str:
    """Return the path of one of SUMO's programs."""
    return str(Path(sumo.SUMO_HOME, "bin", name))


def _write_elements(
    path: Path, root_tag: str, elements: Iterable[tuple[str, dict[str, object]]]
) -> None:
    root = Element(root_tag)
    for tag, attributes in elements:
        SubElement(root, tag, {key: str(value) for key, value in attributes.items()})
    ElementTree(root).write(path)


def write_network(corridor: Corridor) -> None:
    """Write network_path. The main street's nodes are numbered from -1 to signal_count."""
    nodes: list[dict[str, object]] = []
    roads: list[tuple[str, str, int, float]] = []
    for index in range(-1, corridor.signal_count + 1):
        x_m = index * BLOCK_LENGTH_M
        nodes.append({"id": f"m{index}", "x": x_m, "y": 0})
        if index >= 0:
            roads.append((f"m{index - 1}", f"m{index}", 2, MAIN_SPEED_M_S))
        if 0 <= index < corridor.signal_count:
            nodes[-1] |= {"type": "traffic_light", "radius": _CORNER_RADIUS_M}
            for side, y_m in (("n", BLOCK_LENGTH_M), ("s", -BLOCK_LENGTH_M)):
                nodes.append({"id": f"{side}{index}", "x": x_m, "y": y_m})
                roads.append((f"{side}{index}", f"m{index}", 1, _SIDE_SPEED_M_S))
    edges = (
        {"id": f"{start}_{end}", "from": start, "to": end, "numLanes": lane_count, "speed": speed}
        for *ends, lane_count, speed in roads
        for start, end in itertools.permutations(ends)
    )
    node_path, edge_path = (corridor.directory / f"corridor.{key}.xml" for key in ("nod", "edg"))
    _write_elements(node_path, "nodes", (("node", item) for item in nodes))
    _write_elements(edge_path, "edges", (("edge", item) for item in edges))
    options = "--no-turnarounds", "--no-left-connections", "--offset.disable-normalization"
    files = f"-n={node_path}", f"-e={edge_path}", f"-o={corridor.network_path}"
    subprocess.run([find_program("netconvert"), *files, *options], check=True, capture_output=True)


def _generate_trips(corridor: Corridor, random: Random) -> Iterator[tuple[float, str, str, str]]:
    """Yield each vehicle's departure time, type, first edge and last edge."""
    count, end_s = corridor.signal_count, corridor.duration_s - DRAIN_S

    def generate_arrivals(rate_per_s: float) -> Iterator[tuple[float, str]]:
        time_s = 0.0
        while (time_s := time_s + random.expovariate(rate_per_s)) < end_s:
            yield time_s, "truck" if random.random() < _TRUCK_SHARE else "car"

    def choose_exit(step: int, first_index: int) -> str:
        for index in range(first_index, count if step > 0 else -1, step):
            if random.random() < _RIGHT_TURN_SHARE:
                return f"m{index}_{'s' if step > 0 else 'n'}{index}"
        return exits[step]

    exits = {1: f"m{count - 1}_m{count}", -1: "m0_m-1"}
    for step, first_index in ((1, 0), (-1, count - 1)):
        entry = f"m{first_index - step}_m{first_index}"
        for time_s, kind in generate_arrivals(_MAIN_VEHICLES_PER_S):
            yield time_s, kind, entry, choose_exit(step, first_index)
        for number in range(math.floor(end_s / _BUS_HEADWAY_S)):
            yield _BUS_HEADWAY_S * (number + random.random()), "bus", entry, exits[step]
    for index, (start, end, step) in itertools.product(
        range(count), (("s", "n", 1), ("n", "s", -1))
    ):
        for time_s, kind in generate_arrivals(_SIDE_VEHICLES_PER_S):
            is_turning = random.random() < 2 * _RIGHT_TURN_SHARE
            last = choose_exit(step, index + step) if is_turning else f"m{index}_{end}{index}"
            yield time_s, kind, f"{start}{index}_m{index}", last


def write_routes(corridor: Corridor, seed: int) -> None:
    """Write the demand of seed, which is the same under every control."""
    elements: list[tuple[str, dict[str, object]]] = [
        ("vType", {"id": name, **values}) for name, values in _VEHICLE_TYPES.items()
    ]
    for number, (time_s, kind, first, last) in enumerate(
        sorted(_generate_trips(corridor, Random(seed)))
    ):
        trip = {"id": number, "type": kind, "depart": f"{time_s:.1f}", "from": first, "to": last}
        elements.append(("trip", trip | {"departLane": "best", "departSpeed": "max"}))
    _write_elements(corridor.get_routes_path(seed), "routes", elements)


def build_signal_map(corridor: Corridor, range_m: float = DEFAULT_RANGE_M) -> IntersectionMap:
    """Return the map that fits each intersection: a presence zone at each stop line."""
    network, unproject = (
        sumolib.net.readNet(corridor.network_path),
        LocalProjection(0, 0).unproject_position,
    )
    features = []
    for turn_count, start in enumerate(("m-1", "s0", "m1", "n0")):
        lanes, direction = network.getEdge(f"{start}_m0").getLanes(), 1j**turn_count
        line_m = (complex(*lanes[0].getShape()[-1]) / direction).real
        width_m, phase = sum(lane.getWidth() for lane in lanes), PHASES[turn_count]
        strategy = phase if turn_count % 2 == 0 else None
        for kind, length_m, margin_m, properties in (
            ("approach", _APPROACH_LENGTH_M, 0, {"phase": phase, "priority_strategy": strategy}),
            ("stop_line", 0, 0, {}),
            ("detector", _ZONE_LENGTH_M, 0.7, {"detector": phase}),
        ):
            right_m, left_m, far_m = margin_m - width_m, -margin_m, line_m - length_m
            corners_m = [(line_m, right_m), (line_m, left_m), (far_m, left_m), (far_m, right_m)]
            points_m = [complex(*corner) * direction for corner in corners_m]
            ring = [unproject(point.real, point.imag)[::-1] for point in points_m]
            geometry = Geometry("Polygon", [ring]) if length_m else Geometry("LineString", ring[:2])
            features.append(Feature({"kind": kind, **properties}, geometry))
    return build_intersection_map(features, 0, 0, range_m)
