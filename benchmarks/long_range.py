"""Measures what a longer range_m gives and costs, with the vehicles of the SUMO corridor.

The signals keep a fixed plan, so every case gets the same vehicles. The poles have the field
world's sensors, and advance radars and cameras above the default range. A case
with -radar lacks those cameras, and one with -circle lacks the map's approaches.

A vehicle is found if an object with a
score of 0.5 is within 2 m plus 3% of its distance. The first --learning-s are not measured.
"""

import argparse
import contextlib
import functools
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

import numpy as np
import shapely
from msgspec.structs import replace
from scipy.optimize import linear_sum_assignment

from polefuse.constants import BUS, FRAME_PERIOD_S, FRAMES_PER_SECOND, SECOND_NS
from polefuse.fusion.sector_fusion import run_steps
from polefuse.maps.published_area import outline_approaches
from polefuse.results.rendering import render_results
from polefuse.results.schema import parse_result
from polefuse.sector.pipeline import SectorPipeline
from polefuse.simulation.corridor.cluster import CorridorCluster, build_scenario
from polefuse.simulation.corridor.fixed_plan import FixedPlan
from polefuse.simulation.corridor.network import (
    DRAIN_S,
    Corridor,
    build_signal_map,
    write_network,
    write_routes,
)
from polefuse.simulation.corridor.traffic import SumoTraffic

PLAN = FixedPlan(46, 0.54, 23)
BAND_EDGES_M = (0, 40, 70, 100, 125, 150, 175, 200)
SKIPPED_S = 60  # until the roads have filled


def record_vehicles(corridor: Corridor, seed: int, duration_s: int) -> list:
    frames = []
    with contextlib.closing(SumoTraffic(corridor, seed)) as traffic:
        for step in range((SKIPPED_S + duration_s + 1) * FRAMES_PER_SECOND):
            time_s = step * FRAME_PERIOD_S
            traffic.set_signals([PLAN.get_state(i, time_s) for i in range(corridor.signal_count)])
            traffic.advance_to(time_s + FRAME_PERIOD_S)
            frames += [traffic.list_objects()] if time_s >= SKIPPED_S else []
    return frames


def play_cluster(scenario, rings, frames: list, counts: Counter) -> dict[int, bytes]:
    """Return the outcomes by index in frames. counts gets the CPU time and the uplink's bytes."""

    def time_call(name, function, *arguments):
        start_s = time.thread_time()
        value = function(*arguments)
        times_s[name].append(time.thread_time() - start_s)
        return value

    def fuse_at_once(*arguments):
        yield from ()
        return time_call("fusion", run_steps, fuse_frame(*arguments))

    def plan_timed(*arguments):
        return time_call("plan", plan_frame, *arguments)

    outcomes, times_s = {}, defaultdict(list)
    fuse_frame, plan_frame = SectorPipeline.fuse_frame, SectorPipeline.plan_frame
    with mock.patch.multiple(SectorPipeline, fuse_frame=fuse_at_once, plan_frame=plan_timed):
        cluster = CorridorCluster(
            scenario,
            rings,
            functools.partial(next, iter(frames)),
            lambda decision: outcomes.update({decision.frame: decision.outcome}),
        )
        cluster.run_until(cluster.context.start_ns + round(scenario.duration_s * SECOND_NS))
    counts["cpu_s"] = sum(np.mean(items[len(items) // 2 :]) for items in times_s.values())
    uplink_bytes = cluster.records.get_table("uploads")["wire_bytes"].to_numpy().sum()
    counts["uplink_bytes"] = uplink_bytes / scenario.duration_s / FRAMES_PER_SECOND
    return {frame - cluster.context.warm_up_frame: item for frame, item in outcomes.items()}


def count_matches(counts: Counter, ids: dict, result, vehicles, lanes, range_m: float) -> None:
    objects = [item for item in result.objects if item.score >= 0.5]
    true_m = vehicles["x_m"] + 1j * vehicles["y_m"]
    found_m = np.array([complex(item.x_m, item.y_m) for item in objects], complex)
    errors_m = abs(true_m[:, None] - found_m)
    is_near = errors_m < 2 + 0.03 * abs(true_m)[:, None]
    # As in CLEAR MOT, a vehicle keeps its object while that is near.
    previous_ids = np.array([ids.get(key, -1) for key in vehicles["id"]])
    costs = errors_m - 100 * (previous_ids[:, None] == np.array([item.id for item in objects]))
    pairs = zip(*linear_sum_assignment(np.where(is_near, costs, 1e3)), strict=True)
    matches = {row: column for row, column in pairs if is_near[row, column]}
    is_due = shapely.contains_xy(lanes, true_m.real, true_m.imag) & (abs(true_m) < range_m)
    rectangles = result.get_unobserved_area().vehicles
    for row in np.flatnonzero(is_due | (abs(true_m) < BAND_EDGES_M[1])).tolist():
        band, x_m, y_m = np.digitize(abs(true_m[row]), BAND_EDGES_M), *vehicles[row][["x_m", "y_m"]]
        keys = ["true", *["bus"] * int(vehicles[row]["object_class"] == BUS)]
        keys += ["unobserved"] * any(w <= x_m < e and s <= y_m < n for w, s, e, n in rectangles)
        if row in matches:
            item = objects[matches[row]]
            keys += ["found", *["found bus"] * ("bus" in keys and item.class_name == "bus")]
            keys += ["false bus"] * ("bus" not in keys and item.class_name == "bus")
            counts["error", band] += errors_m[row, matches[row]]
            previous = ids.get(vehicles[row]["id"])
            keys += ["switch"] * (previous not in (None, item.id))
            counts["vehicles"] += previous is None
            ids[vehicles[row]["id"]] = item.id
        counts.update((key, band) for key in keys)
    for column, band in enumerate(np.digitize(abs(found_m), BAND_EDGES_M)):
        counts["listed", band] += 1
        counts["false", band] += column not in matches.values()


def measure_case(arguments, corridor: Corridor, frames: list, case: str) -> None:
    range_m, counts, ids = float(case.split("-")[0]), Counter(), {}
    polygons = [item.polygon for item in build_signal_map(corridor, range_m).approaches]
    scenario = build_scenario(corridor, arguments.seed, "field", range_m, False)
    budget_mbit_s = arguments.budget_mbit_s * corridor.signal_count / 25
    scenario = replace(
        scenario,
        duration_s=arguments.duration_s,
        sensors=replace(scenario.sensors, advance_camera=range_m > 40 and "-radar" not in case),
        site=replace(scenario.site, budget_mbit_s=budget_mbit_s),
    )
    rings = () if "-circle" in case else outline_approaches(polygons)
    outcomes, lanes = play_cluster(scenario, rings, frames, counts), shapely.union_all(polygons)
    for step, outcome in outcomes.items():
        if step >= arguments.learning_s * FRAMES_PER_SECOND:
            counts["stored_bytes"] += len(outcome)
            for key, text in render_results(outcome, step).items():
                result = parse_result(text)
                counts.update(results=1, json_bytes=len(text), objects=len(result.objects))
                counts["incomplete"] += result.status != "result" or result.is_incomplete
                count_matches(counts, ids, result, frames[step][key], lanes, range_m)
    print_case(case, counts, corridor.signal_count)


def print_case(case: str, counts: Counter, signal_count: int) -> None:
    count = counts["results"]
    print(
        f"\nrange_m {case}, per result: {counts['objects'] / count:.1f} objects, uplink "
        f"{counts['uplink_bytes'] / signal_count:.0f} B, stored "
        f"{counts['stored_bytes'] / count:.0f} B, JSON {counts['json_bytes'] / count:.0f} B, "
        "fusion and plan "
        f"{1e6 * counts['cpu_s'] / signal_count:.0f} µs, {counts['incomplete'] / count:.1%} "
        f"incomplete; {counts['vehicles']} vehicles"
    )
    print("| Up to | Found | False | Error | Buses | False buses | Unobserved | ID changes |")
    ratios = ("found", "true"), ("false", "listed"), ("found bus", "bus"), ("false bus", "found")
    for band, edge_m in enumerate(BAND_EDGES_M):
        if counts["found", band]:
            cells = [
                f"{counts[part, band] / max(counts[whole, band], 1):.1%}"
                for part, whole in (*ratios, ("unobserved", "true"))
            ]
            cells.insert(2, f"{counts['error', band] / counts['found', band]:.2f} m")
            print(f"| {edge_m} m |", " | ".join(cells), f"| {counts['switch', band]} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["40", "150", "150-radar", "150-circle"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--signals", type=int, default=5)
    parser.add_argument("--duration-s", type=int, default=180)
    parser.add_argument("--learning-s", type=int, default=60)
    parser.add_argument("--budget-mbit-s", type=float, default=20, help="for 25 intersections")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        duration_s = SKIPPED_S + arguments.duration_s + DRAIN_S
        corridor = Corridor(arguments.signals, duration_s, Path(directory))
        write_network(corridor)
        write_routes(corridor, arguments.seed)
        frames = record_vehicles(corridor, arguments.seed, arguments.duration_s)
        for case in arguments.cases:
            measure_case(arguments, corridor, frames, case)


if __name__ == "__main__":
    main()
