"""Measures, in the field world, the share of NTCIP zones on constant call with poles cut off.

Each intersection has a zone on both approach lanes of each leg, 12 m from the stop line, and one on
each corner. The coverage maps have --learning-s to learn before the cut. The table also gives the
share of road users that results miss, inside and outside their unobserved area, and mean sizes per
result.
"""

import argparse
import contextlib
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

import numpy as np

from polefuse.adapters.detectors import ControllerSettings, DetectorBank, Zone
from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND, SCORED_RADIUS_M
from polefuse.evaluation.reading import open_directory
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.rendering import render_result
from polefuse.results.schema import UnobservedArea, parse_result
from polefuse.sector.pipeline import SectorPipeline
from polefuse.simulation.preparation import load_inputs
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import VirtualRun
from polefuse.simulation.world.traffic.roads import LANE_WIDTH_M, PAVEMENT_RANGE_M, STOP_LINE_M

PATTERNS = ("none", "one_per_intersection", "random")
REASONS = (*(item.name.lower() for item in ImpairmentReason), "no pole")
SIZES = ("rectangles", "stored bytes", "JSON bytes")
SETTLING_S, MEASURED_S = 8, 20
INTERSECTION_COUNT = 25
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


def play_scenario(arguments: argparse.Namespace, pattern: str, output_directory: Path) -> dict:
    """Return the packed outcomes by frame, since the records lack complete results' areas."""
    cut = {"kind": "cut_poles", "pattern": pattern, "fraction": 0.25, "at_s": arguments.learning_s}
    scenario = parse_scenario(
        {
            "seed": arguments.seed,
            "duration_s": arguments.learning_s + SETTLING_S + MEASURED_S,
            "site": {"intersections": INTERSECTION_COUNT, "budget_mbit_s": arguments.budget_mbit_s},
            "sensors": {"profile": "field", "camera_field_deg": arguments.camera_field_deg},
            "events": [] if pattern == "none" else [cut],
        }
    )
    run = VirtualRun(scenario, load_inputs(scenario), output_directory, process_count=1)
    outcomes, fuse_frame = {}, SectorPipeline.fuse_frame

    def record_outcome(pipeline, collection, *rest):
        outcomes[collection.frame] = yield from fuse_frame(pipeline, collection, *rest)
        return outcomes[collection.frame]

    with contextlib.closing(run), mock.patch.object(SectorPipeline, "fuse_frame", record_outcome):
        run.play_scenario(ProgressDisplay(is_quiet=True))
    return outcomes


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


def count_zones(output_directory: Path, outcomes: dict[int, bytes]) -> Counter:
    datasets, zones, counts = open_directory(output_directory), list_zones(), Counter()
    end_frame = int(datasets["frames"].to_table()["frame"].to_numpy().max()) + 1
    frames = range(end_frame - (MEASURED_S + 2) * FRAMES_PER_SECOND, end_frame)
    truth, objects = (read_rows(datasets, name, frames) for name in ("truth_objects", "objects"))
    for intersection in range(INTERSECTION_COUNT):
        bank = DetectorBank(ControllerSettings(intersection, "controller", "private", zones))
        for frame in frames:
            key, time_s = (intersection, frame), frame * FRAME_PERIOD_S
            result = parse_result(text := render_result(outcomes[frame], frame, intersection))
            bank.add_result(result, result.capture_time_ms / 1000, time_s)
            if frame < end_frame - MEASURED_S * FRAMES_PER_SECOND:
                continue
            counts.update(["outcomes", *(zone.kind for zone in zones)])
            counts.update(f"calling {zones[i].kind}" for i in bank.list_fail_safe_zones(time_s))
            counts["stored bytes"] += len(outcomes[frame]) / INTERSECTION_COUNT
            counts["JSON bytes"] += len(text)
            if result.is_incomplete:
                reasons = {item.reason for item in result.impaired_poles} or ["no pole"]
                counts.update(["incomplete", *reasons])
            if area := result.unobserved_area_m:
                counts["rectangles"] += len(area.vehicles) + len(area.pedestrians)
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
    print("| Cut |", " | ".join(ratios), "| Rectangles | Stored B | JSON B | Reasons |")
    for pattern in arguments.patterns:
        with tempfile.TemporaryDirectory() as directory:
            outcomes = play_scenario(arguments, pattern, Path(directory))
            counts = count_zones(Path(directory), outcomes)
        shares = [f"{counts[part] / max(counts[whole], 1):.1%}" for part, whole in ratios.values()]
        means = [f"{counts[name] / counts['outcomes']:.0f}" for name in SIZES]
        reasons = ", ".join(f"{name} {counts[name]}" for name in REASONS if counts[name])
        cells = [pattern, *shares, *means, reasons]
        print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
