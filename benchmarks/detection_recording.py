"""Writes the simulator's traffic as a recording, to measure the servers' cost of detections.

python -m benchmarks.detection_recording TARGET INTERSECTION_COUNT [--duration-s SECONDS]

Each pole has one sensor, which reports the positions of its confident candidates, clutter included.
Play it with `polefuse run bolinas --set sensors.recording=TARGET`. The scores and sizes are not a
real detector's, so the run says nothing about accuracy.
"""

import argparse
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from polefuse.constants import CLASS_NAMES, FRAMES_PER_SECOND
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld

MIN_SCORE = 0.7  # leaves about as many detections as tokens of the `compact` bundle are sent


def write_recording(target: Path, intersection_count: int, duration_s: float, seed: int) -> None:
    scenario = parse_scenario({"seed": seed, "site": {"intersections": intersection_count}})
    tables, class_names = defaultdict(list), np.array(CLASS_NAMES)
    for sector in range(scenario.sector_count):
        world = SectorWorld(scenario, sector)
        layout, rows = world.layout, world.layout.pole_intersection_rows
        x_m, y_m = (layout.pole_xy_m - layout.intersection_xy_m[rows]).T
        poles = {"pole": layout.pole_ids, "intersection": layout.intersection_ids[rows]}
        poles |= {"x_m": x_m, "y_m": y_m, "heading_rad": layout.pole_heading_rad}
        tables["poles"].append(pa.table(poles))
        for step in range(round(duration_s * FRAMES_PER_SECOND)):
            frame, time_s = world.advance_frame(), step / FRAMES_PER_SECOND
            indices = frame.sensors.candidate_indices
            candidates = frame.sensors.candidates[indices[indices >= 0]]
            scores = 1 / (1 + np.exp(-candidates["confidence"]))
            candidates, scores = candidates[scores > MIN_SCORE], scores[scores > MIN_SCORE]
            detections = {name: candidates[name] for name in ("x_m", "y_m")} | {
                "time_s": np.full(len(scores), time_s),
                "pole": layout.pole_ids[candidates["pole_row"]],
                "score": scores,
                "class": class_names[candidates["class_evidence"].argmax(axis=1)],
            }
            tables["detections"].append(pa.table(detections))
            objects = frame.truth_objects
            truth = {name: objects[name] for name in ("intersection", "x_m", "y_m")} | {
                "time_s": np.full(len(objects["id"]), time_s),
                "id": objects["id"] * intersection_count + objects["intersection"],
                "class": class_names[objects["class"]],
            }
            tables["truth"].append(pa.table(truth))
    target.mkdir(parents=True)
    pq.write_table(pa.concat_tables(tables.pop("detections")), target / "detections.parquet")
    for name, parts in tables.items():
        arrow_csv.write_csv(pa.concat_tables(parts), target / f"{name}.csv")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", type=Path)
    parser.add_argument("intersection_count", type=int)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    write_recording(**vars(parser.parse_args()))
