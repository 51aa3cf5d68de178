"""Measures, in the field world, the share of NTCIP zones on constant call with poles cut off.

Each intersection has a zone on both approach lanes of each leg, 12 m from the stop line, and one on
each corner. The coverage maps have --learning-s to learn before the cut. The table also gives the
share of road users that results miss, inside and outside their unobserved area.
"""

import argparse
import contextlib
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from polefuse.adapters.detectors import ControllerSettings, DetectorBank, Zone
from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND, SCORED_RADIUS_M
from polefuse.evaluation.reading import open_directory
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.schema import Result, UnobservedArea
from polefuse.simulation.preparation import load_inputs
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import VirtualRun
from polefuse.simulation.world.traffic.roads import LANE_WIDTH_M, PAVEMENT_RANGE_M, STOP_LINE_M

PATTERNS = ("none", "one_per_intersection", "random")
REASONS = (*(item.name.lower() for item in ImpairmentReason), "no pole")
SETTLING_S, MEASURED_S = 8, 20
ZONE_LENGTH_M = 12
MATCH_DISTANCE_M = 2


def list_zones() -> list[Zone]:
    lanes = [
        ("vehicle", -STOP_LINE_M - ZONE_LENGTH_M, -y_m - LANE_WIDTH_M, -STOP_LINE_M, -y_m)
        for y_m in (0, LANE_WIDTH_M)
    ]
    near_m, far_m = PAVEMENT_RANGE_M
    zones = []
    for rotation in (1, 1j, -1, -1j):
        for kind, west, south, east, north in (
            *lanes,
            ("pedestrian", near_m, near_m, far_m, far_m),
        ):
            corners = [(west, south), (east, south), (east, north), (west, north)]
            points_m = [complex(*corner) * rotation for corner in corners]
            zones.append(Zone(kind, len(zones) + 1, [(item.real, item.imag) for item in points_m]))
    return zones


def play_scenario(arguments: argparse.Namespace, pattern: str, output_directory: Path) -> None:
    cut = {"kind": "cut_poles", "pattern": pattern, "fraction": 0.25, "at_s": arguments.learning_s}
    scenario = parse_scenario(
        {
            "seed": arguments.seed,
            "duration_s": arguments.learning_s + SETTLING_S + MEASURED_S,
            "site": {"intersections": 25, "budget_mbit_s": arguments.budget_mbit_s},
            "sensors": {"profile": "field", "camera_field_deg": arguments.camera_field_deg},
            "events": [] if pattern == "none" else [cut],
        }
    )
    run = VirtualRun(scenario, load_inputs(scenario), output_directory, process_count=1)
    with contextlib.closing(run):
        run.play_scenario(ProgressDisplay(is_quiet=True))


def read_rows(datasets: dict, name: str, frames: range) -> dict[tuple[int, int], list[dict]]:
    table, rows = datasets[name].to_table(), defaultdict(list)
    for row in table.filter(table["frame"].to_numpy() >= frames.start).to_pylist():
        rows[row["intersection"], row["frame"]].append(row)
    return rows


def count_misses(counts: Counter, users: list[dict], objects: list[dict], area: UnobservedArea):
    positions_m = np.array(
        [item["x_m"] + 1j * item["y_m"] for item in objects if item["score"] >= 0.5]
    )
    for user in users:
        x_m, y_m = user["x_m"], user["y_m"]
        if np.hypot(x_m, y_m) < SCORED_RADIUS_M - MATCH_DISTANCE_M:
            rectangles = area.pedestrians if user["class"] == "pedestrian" else area.vehicles
            is_inside = any(w <= x_m < e and s <= y_m < n for w, s, e, n in rectangles)
            side = "unobserved" if is_inside else "observed"
            counts[side] += 1
            distances_m = np.abs(positions_m - complex(x_m, y_m))
            counts[f"missed {side}"] += not (distances_m < MATCH_DISTANCE_M).any()


def count_zones(output_directory: Path) -> Counter:
    datasets, zones, counts = open_directory(output_directory), list_zones(), Counter()
    end_frame = int(datasets["frames"].to_table()["frame"].to_numpy().max()) + 1
    frames = range(end_frame - (MEASURED_S + 2) * FRAMES_PER_SECOND, end_frame)
    deliveries, incomplete, truth, objects = (
        read_rows(datasets, name, frames)
        for name in ("deliveries", "incomplete_results", "truth_objects", "objects")
    )
    for intersection in sorted({key for key, _ in deliveries}):
        bank = DetectorBank(ControllerSettings(intersection, "controller", "private", zones))
        for frame in frames:
            key, time_s, area = (
                (intersection, frame),
                frame * FRAME_PERIOD_S,
                UnobservedArea([], []),
            )
            for row in incomplete[key]:
                area = UnobservedArea(row["vehicle_area_m"], row["pedestrian_area_m"])
                counts.update(set(row["impairment_reasons"]) or ["no pole"])
            status = deliveries[key][0]["status"]
            result = Result(*key, 100 * frame, status, None, 0, [], [], [], "", None, [], area)
            bank.add_result(result, time_s, time_s)
            if frame < end_frame - MEASURED_S * FRAMES_PER_SECOND:
                continue
            counts.update(["outcomes", *(zone.kind for zone in zones)])
            counts.update(f"calling {zones[i].kind}" for i in bank.list_fail_safe_zones(time_s))
            counts["incomplete"] += bool(incomplete[key])
            counts["rectangles"] += len(area.vehicles) + len(area.pedestrians)
            if status == "result":
                count_misses(counts, truth[key], objects[key], area)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--budget-mbit-s", type=float, default=20)
    parser.add_argument("--camera-field-deg", type=float, default=360)
    parser.add_argument("--learning-s", type=float, default=120)
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    arguments = parser.parse_args()
    ratios = {
        "Incomplete results": ("incomplete", "outcomes"),
        "Vehicle zones calling": ("calling vehicle", "vehicle"),
        "Pedestrian zones calling": ("calling pedestrian", "pedestrian"),
        "Missed where observed": ("missed observed", "observed"),
        "Missed where unobserved": ("missed unobserved", "unobserved"),
    }
    print("| Cut |", " | ".join(ratios), "| Rectangles per incomplete result | Reasons |")
    for pattern in arguments.patterns:
        with tempfile.TemporaryDirectory() as directory:
            play_scenario(arguments, pattern, Path(directory))
            counts = count_zones(Path(directory))
        shares = [f"{counts[part] / max(counts[whole], 1):.1%}" for part, whole in ratios.values()]
        rectangle_count = counts["rectangles"] / max(counts["incomplete"], 1)
        reasons = ", ".join(f"{name} {counts[name]}" for name in REASONS if counts[name])
        cells = [pattern, *shares, f"{rectangle_count:.0f}", reasons]
        print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
