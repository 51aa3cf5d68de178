"""Compares what the NTCIP adapter derives from results with what it derives from the truth.

Each intersection gets examples/map.geojson. Every phase counts as red throughout, so that each
crossing of a stop line is a red-light entry.
"""

import argparse
import contextlib
import math
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from polefuse.adapters.controller_file import ControllerSettings, PrioritySettings
from polefuse.adapters.detectors import DetectorBank
from polefuse.adapters.priority.buses import BusTracker
from polefuse.adapters.signal_log.queues import QueueMeter
from polefuse.adapters.signal_log.red_light import RedLightMonitor
from polefuse.config.site import DEFAULT_RANGE_M
from polefuse.evaluation.reading import open_directory
from polefuse.maps.geojson import parse_site_map
from polefuse.maps.geometry import build_intersection_map
from polefuse.results.rendering import render_result
from polefuse.results.schema import DetectedObject, Result, parse_result
from polefuse.sector.pipeline import SectorPipeline
from polefuse.simulation.preparation import load_inputs
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import VirtualRun

MAP_PATH = Path(__file__).parents[1] / "examples/map.geojson"
MAP = build_intersection_map(parse_site_map(MAP_PATH.read_bytes())[0], 37.9, -122.7)
PULSE_GROUP, PULSE_MASK = ("vehicle", 1), 0xF0
# The records lack the true sizes, so these are the classes' means.
SIZES_M = {"car": (4.5, 1.8), "truck": (8, 2.5), "bus": (12, 2.55), "cyclist": (1.8, 0.6)}
MATCH_TOLERANCE_S = 1.0


def play_scenario(arguments, output_directory):
    """Return the packed outcomes by frame, since the records lack sizes and headings."""
    scenario = parse_scenario(
        {
            "seed": arguments.seed,
            "duration_s": arguments.duration_s,
            "site": {"intersections": arguments.intersections},
            "sensors": {"profile": arguments.profile},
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


def generate_true_results(rows, frames):
    objects, headings_rad = defaultdict(list), {}
    for row in sorted(
        (row for row in rows if row["class"] in SIZES_M), key=lambda row: row["frame"]
    ):
        position, velocity = (row["x_m"], row["y_m"]), (row["vx_m_s"], row["vy_m_s"])
        if math.hypot(*velocity) > 0.1:
            headings_rad[row["id"]] = math.atan2(*velocity[::-1])
        heading_rad = headings_rad.get(
            row["id"], math.pi / 2 * (abs(position[1]) > abs(position[0]))
        )
        if math.hypot(*position) < DEFAULT_RANGE_M:
            shape = heading_rad, *SIZES_M[row["class"]], (0, 0, 0)
            objects[row["frame"]].append(
                DetectedObject(row["id"], row["class"], 1, *position, *velocity, *shape)
            )
    return (
        Result(0, key, 100 * key, "result", None, 0, objects[key], [], [], "") for key in frames
    )


def derive_measures(results):
    """Return the times of events by their kind and source, and the queue lengths of each second."""
    bank = DetectorBank(ControllerSettings(0, "controller", "private"))
    buses, meter = BusTracker(PrioritySettings(), None, 0), QueueMeter(MAP, DEFAULT_RANGE_M)
    red_lights = RedLightMonitor(MAP, SimpleNamespace(find_red_s=lambda *_: 1.0))
    bank.set_map(MAP, DEFAULT_RANGE_M)
    buses.set_map(MAP)
    events, lengths_m, previous_bits, previous_demands = defaultdict(list), [], 0, set()
    for result in results:
        bank.add_result(result, time_s := result.capture_time_ms / 1000, time_s)
        bits = bank.get_occupied_bits()[PULSE_GROUP] & PULSE_MASK
        for bit in (bit for bit in range(8) if (bits & ~previous_bits) >> bit & 1):
            events["pulses", bit].append(time_s)
        buses.add_result(result, time_s)
        demands = {(key, item.sequence) for key, item in buses.list_demands(time_s).items()}
        for strategy, _ in demands - previous_demands:
            events["priority requests", strategy].append(time_s)
        for entry in red_lights.add_result(result):
            events["stop line crossings", entry.leg].append(entry.time_s)
        if result.frame % 10 == 0:
            lengths_m += [queue.length_m for queue in meter.measure_queues(result)]
        previous_bits, previous_demands = bits, demands
    return events, lengths_m


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", default="field")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--intersections", type=int, default=9)
    parser.add_argument("--duration-s", type=int, default=400)
    arguments, counts, errors_m = parser.parse_args(), defaultdict(Counter), []
    with tempfile.TemporaryDirectory() as path:
        outcomes = play_scenario(arguments, Path(path))
        truth = open_directory(Path(path))["truth_objects"].to_table()
    frames = sorted(set(truth["frame"].to_pylist()) & outcomes.keys())
    for key in range(arguments.intersections):
        rows = truth.filter(truth["intersection"].to_numpy() == key).to_pylist()
        expected, true_lengths_m = derive_measures(generate_true_results(rows, frames))
        results = (parse_result(render_result(outcomes[frame], frame, key)) for frame in frames)
        actual, lengths_m = derive_measures(results)
        for source in sorted(expected.keys() | actual.keys()):
            counts[source[0]].update(true=len(expected[source]), derived=len(actual[source]))
            for time_s in expected[source]:
                nearest_s = min(actual[source], key=lambda item: abs(item - time_s), default=0)
                if abs(nearest_s - time_s) <= MATCH_TOLERANCE_S:
                    actual[source].remove(nearest_s)
                    counts[source[0]]["matched"] += 1
        for true_m, length_m in zip(true_lengths_m, lengths_m, strict=True):
            counts["queue samples"].update(all=1, unknown=length_m is None)
            if length_m is not None and (true_m or length_m):
                errors_m.append(abs(length_m - true_m))
    for name, values in counts.items():
        print(f"{name}: {dict(values)}")
    share = sum(error_m <= 2 for error_m in errors_m) / len(errors_m)
    print(f"{share:.1%} of {len(errors_m)} queues are within 2 m")


if __name__ == "__main__":
    main()
