"""Measure the generated traffic of one sector, and the cost of a whole simulated frame.

Usage: python -m benchmarks.world_statistics [--set KEY=VALUE]...
"""

import argparse
import itertools
import time
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.spatial import KDTree

from polefuse.constants import BUS, CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN, SCORED_RADIUS_M
from polefuse.simulation.scenario import WARM_UP_FRAMES, BusHerd
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.hazards import compute_time_to_collision
from polefuse.simulation.world.labelled_tokens import label_frame
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.traffic.generated_traffic import GeneratedTraffic
from polefuse.simulation.world.truth import build_truth

STATIONARY_SPEED_M_S = 0.2
MAX_CONTACT_DISTANCE_M = 14.0
COLLISION_CHECK_STRIDE = 10


class Recording(NamedTuple):
    layout: object
    frames: list  # one OBJECT_DTYPE array per step
    near_misses_per_minute: np.ndarray  # per intersection, by kind


def record_traffic(scenario):
    layout = build_sector_layout(scenario, 0)
    traffic = GeneratedTraffic(scenario, layout, np.random.default_rng(scenario.seed))
    initial_counts = np.array(traffic.count_near_misses())
    frames = [traffic.advance_step() for _ in range(scenario.recorded_frame_count)]
    minutes = layout.intersection_count * scenario.duration_s / 60
    return Recording(layout, frames, (traffic.count_near_misses() - initial_counts) / minutes)


def get_positions(objects):
    return np.column_stack((objects["x_m"], objects["y_m"]))


def get_velocities(objects):
    return np.column_stack((objects["velocity_x_m_s"], objects["velocity_y_m_s"]))


def measure_population(layout, frames):
    """Count each scored object at its nearest intersection."""
    objects = np.concatenate(frames)
    distances_m, rows = KDTree(layout.intersection_xy_m).query(get_positions(objects))
    objects, rows = objects[distances_m <= SCORED_RADIUS_M], rows[distances_m <= SCORED_RADIUS_M]
    counts = np.bincount(rows, minlength=layout.intersection_count) / len(frames)
    return {
        "mean_count": counts.mean(),
        "counts_by_rank": np.sort(counts)[::-1],
        "class_shares": np.bincount(objects["object_class"], minlength=CLASS_COUNT) / len(objects),
        "stationary_share": np.mean(np.hypot(*get_velocities(objects).T) < STATIONARY_SPEED_M_S),
    }


def measure_continuity(layout, frames):
    """Find the worst jump, the worst acceleration and the innermost appearance or removal."""
    centres = KDTree(layout.intersection_xy_m)
    jumps_m, accelerations, end_point_distances_m = [0.0], [0.0], [np.inf]
    for before, after in itertools.pairwise(frames):
        _, old, new = np.intersect1d(before["id"], after["id"], return_indices=True)
        old_velocity, new_velocity = get_velocities(before)[old], get_velocities(after)[new]
        displacement_m = get_positions(after)[new] - get_positions(before)[old]
        expected_m = (old_velocity + new_velocity) / 2 * FRAME_PERIOD_S
        jumps_m.append(np.abs(displacement_m - expected_m).max(initial=0))
        speed_change = np.hypot(*(new_velocity - old_velocity).T).max(initial=0)
        accelerations.append(speed_change / FRAME_PERIOD_S)
        removed, added = np.delete(before, old), np.delete(after, new)
        # A removed object disappears somewhere along its last step.
        last_step_m = np.multiply.outer((0, FRAME_PERIOD_S), get_velocities(removed))
        end_point_distances_m.extend(centres.query(get_positions(removed) + last_step_m)[0].max(0))
        end_point_distances_m.extend(centres.query(get_positions(added))[0])
    return {
        "max_jump_m": max(jumps_m),
        "max_acceleration_m_s2": max(accelerations),
        "min_end_point_distance_m": min(end_point_distances_m),
    }


def count_collisions(layout, frames):
    """Count the pairs of scored objects, other than two pedestrians, whose boxes overlap."""
    centres, pairs = KDTree(layout.intersection_xy_m), set()
    for objects in frames[::COLLISION_CHECK_STRIDE]:
        objects = objects[centres.query(get_positions(objects))[0] <= SCORED_RADIUS_M]
        tree = KDTree(get_positions(objects))
        nearby = tree.query_pairs(MAX_CONTACT_DISTANCE_M, output_type="ndarray")
        for first, second in nearby[objects["object_class"][nearby].min(axis=1) < PEDESTRIAN]:
            if compute_time_to_collision(objects[first], objects[second]) == 0:
                pairs.add((objects["id"][first], objects["id"][second]))
    return len(pairs)


def measure_hazards(layout, frames):
    """Return hazard events and hazard pair-frames per intersection and minute."""
    event_count, frame_count, previous_pairs = 0, 0, set()
    for objects in frames:
        hazards = build_truth(layout, objects)[1]
        pairs = set(zip(hazards["a_id"], hazards["b_id"], strict=True))
        event_count += len(pairs - previous_pairs)
        frame_count += len(pairs)
        previous_pairs = pairs
    minutes = layout.intersection_count * len(frames) * FRAME_PERIOD_S / 60
    return {"hazard_events": event_count / minutes, "hazard_pair_frames": frame_count / minutes}


def count_poles_ranking_a_bus_first(frame):
    classes = label_frame(frame).class_index.reshape(frame.salience.shape)
    return np.sum(classes[np.arange(len(classes)), frame.salience.argmax(axis=1)] == BUS)


def measure_herd(scenario):
    world = SectorWorld(replace(scenario, events=(BusHerd(),)), 0)
    frames = (world.advance_frame() for _ in range(WARM_UP_FRAMES + 100))
    counts = [count_poles_ranking_a_bus_first(frame) for frame in frames]
    return {"bus_first_poles_before_and_in_herd": [counts[WARM_UP_FRAMES - 1], counts[-1]]}


def measure_cost(scenario, frame_count=300):
    SectorWorld(scenario, 0).advance_frame()  # loads the compiled kernels
    start_s = time.process_time()
    world = SectorWorld(scenario, 0)
    constructed_s = time.process_time()
    used_counts = [(world.advance_frame().salience > 0).sum(axis=1) for _ in range(frame_count)]
    return {
        "construction_s": constructed_s - start_s,
        "frame_ms": 1000 * (time.process_time() - constructed_s) / frame_count,
        "used_tokens_per_pole": np.mean(used_counts),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    scenario = load_scenario("bolinas", ["duration_s=600", *parser.parse_args().set])
    layout, frames, near_misses_per_minute = record_traffic(scenario)
    statistics = {
        **measure_population(layout, frames[::10]),
        **measure_continuity(layout, frames),
        **measure_hazards(layout, frames),
        "near_misses_per_minute": near_misses_per_minute,
        "collision_count": count_collisions(layout, frames),
        **measure_herd(scenario),
        **measure_cost(scenario),
    }
    for name, value in statistics.items():
        print(f"{name}: {np.round(value, 3).tolist()}")


if __name__ == "__main__":
    main()
