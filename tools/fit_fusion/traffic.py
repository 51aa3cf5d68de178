"""Distorts generated traffic, so that the networks cannot rely on the generator's regularities.

The generator has straight lanes, well-spaced pedestrians and drivers who always brake in time.
Distorted traffic has curved roads, other and uneven speeds, crowds, pedestrians next to moving
vehicles, real collisions, and rare motion.
"""

from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.csv
from scipy.spatial import KDTree

from polefuse.constants import CAR, CLASS_NAMES, CYCLIST, FRAME_PERIOD_S, PEDESTRIAN, TRUCK
from polefuse.simulation.scenario import WARM_UP_FRAMES, Scenario
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.traffic.generated_traffic import GeneratedTraffic
from polefuse.simulation.world.truth import build_truth
from tools.fit_fusion.rare_motion import Columns, add_rare_tracks

SPEED_SCALE_RANGE = (0.75, 1.35)
MAX_CURVATURE_PER_M = 0.012
MOTORCYCLE_FRACTION = 0.2
MOTORCYCLE_SCALE = 0.48
MAX_TRUCK_GROWTH = 1.8
DELAYED_FRACTION = 0.04
MAX_DELAY_S = 2.5
GROUPED_PEDESTRIAN_FRACTION = 0.25
GROUP_SPACING_RANGE_M = (0.5, 1.0)
MAX_GROUPING_PASSES = 4
DISPLACED_PEDESTRIAN_FRACTION = 0.5
DISPLACEMENT_SIGMA_M = 1.2
# Each track sways at these periods, with a velocity amplitude of up to this share of its speed.
SWAY_PERIODS_S = np.array([0.5, 1.2, 3.0])
MAX_SWAY_SHARE = 0.08
SWAY_SATURATION_M_S = 1.5
MAX_RARE_TRACKS_PER_INTERSECTION = 14
# A pedestrian's nominal box includes a stride. The body alone has this share of its size.
MIN_BODY_SCALES = {"length_m": 0.45, "width_m": 0.75}
AVOIDED_COLLISION_FRACTION = 0.85
MAX_CONTACT_DISTANCE_M = 8.0


def _generate_tracks(
    scenario: Scenario, frame_count: int, generator: np.random.Generator
) -> Columns:
    layout = build_sector_layout(scenario, 0)
    traffic = GeneratedTraffic(scenario, layout, generator)
    frames = [build_truth(layout, traffic.advance_step())[0] for _ in range(frame_count)]
    tracks = {name: np.concatenate([frame[name] for frame in frames]) for name in frames[0]}
    row_counts = [len(frame["id"]) for frame in frames]
    tracks["time_s"] = FRAME_PERIOD_S * np.arange(frame_count).repeat(row_counts)
    keys = tracks["id"] * layout.intersection_count + tracks["intersection"]
    tracks["id"] = np.unique(keys, return_inverse=True)[1]
    return tracks


def _add_companions(tracks: Columns, generator: np.random.Generator) -> Columns:
    id_count = tracks["id"].max() + 1
    is_grouped = generator.random(id_count) < GROUPED_PEDESTRIAN_FRACTION
    rows = is_grouped[tracks["id"]] & (tracks["class"] == PEDESTRIAN)
    companions = {name: column[rows] for name, column in tracks.items()}
    directions = np.exp(2j * np.pi * generator.random(id_count))
    offsets_m = (generator.uniform(*GROUP_SPACING_RANGE_M, id_count) * directions)[companions["id"]]
    companions["x_m"] += offsets_m.real
    companions["y_m"] += offsets_m.imag
    companions["id"] += id_count
    return {name: np.concatenate([tracks[name], companions[name]]) for name in tracks}


def _displace_pedestrians(tracks: Columns, generator: np.random.Generator) -> None:
    """Move some pedestrians off their paths, so that vehicles pass them closely."""
    id_count = tracks["id"].max() + 1
    offsets_m = generator.normal(0, DISPLACEMENT_SIGMA_M, (2, id_count))
    offsets_m *= generator.random(id_count) < DISPLACED_PEDESTRIAN_FRACTION
    for name, values in zip(("x_m", "y_m"), offsets_m, strict=True):
        tracks[name] = tracks[name] + values[tracks["id"]] * (tracks["class"] == PEDESTRIAN)


def _convert_to_motorcycles(tracks: Columns, generator: np.random.Generator) -> None:
    """Give some cars the class and the size of a motorcycle."""
    is_converted = generator.random(tracks["id"].max() + 1) < MOTORCYCLE_FRACTION
    rows = is_converted[tracks["id"]] & (tracks["class"] == CAR)
    tracks["class"][rows] = CYCLIST
    for name in ("length_m", "width_m"):
        tracks[name][rows] *= MOTORCYCLE_SCALE


def _lengthen_trucks(tracks: Columns, generator: np.random.Generator) -> None:
    """Extend some trucks forwards, so that their followers keep the same distance."""
    growth = generator.uniform(-MAX_TRUCK_GROWTH, MAX_TRUCK_GROWTH, tracks["id"].max() + 1)
    added_m = growth.clip(0)[tracks["id"]] * tracks["length_m"] * (tracks["class"] == TRUCK)
    tracks["length_m"] = tracks["length_m"] + added_m
    tracks["x_m"] = tracks["x_m"] + added_m / 2 * np.cos(tracks["heading_rad"])
    tracks["y_m"] = tracks["y_m"] + added_m / 2 * np.sin(tracks["heading_rad"])


def _shrink_pedestrians(tracks: Columns, generator: np.random.Generator) -> None:
    exponents = generator.random(tracks["id"].max() + 1)[tracks["id"]]
    for name, scale in MIN_BODY_SCALES.items():
        tracks[name] = tracks[name] * scale ** (exponents * (tracks["class"] == PEDESTRIAN))


def _list_colliding_ids(tracks: Columns) -> np.ndarray:
    """Return the tracks that a motor vehicle touches, taking each as a square of its width."""
    keys = 100.0 * tracks["intersection"], 100 * np.round(tracks["time_s"] / FRAME_PERIOD_S)
    tree = KDTree(np.column_stack([*keys, tracks["x_m"], tracks["y_m"]]))
    pairs = tree.query_pairs(MAX_CONTACT_DISTANCE_M, output_type="ndarray")
    vehicles, others = np.vstack([pairs, pairs[:, ::-1]]).T
    positions_m, widths_m, ids = tracks["x_m"] + 1j * tracks["y_m"], tracks["width_m"], tracks["id"]
    offsets_m = positions_m[others] - positions_m[vehicles]
    offsets_m *= np.exp(-1j * tracks["heading_rad"][vehicles])
    is_colliding = (tracks["class"][vehicles] < CYCLIST) & (ids[vehicles] != ids[others])
    is_colliding &= 2 * abs(offsets_m.real) < tracks["length_m"][vehicles] + widths_m[others]
    is_colliding &= 2 * abs(offsets_m.imag) < widths_m[vehicles] + widths_m[others]
    return np.unique(ids[others[is_colliding]])


def _avoid_collisions(tracks: Columns, id_count: int, generator: np.random.Generator) -> Columns:
    """Remove most struck tracks with IDs below id_count, so that near misses outnumber them."""
    is_removable = generator.random(id_count) < AVOIDED_COLLISION_FRACTION
    removed_ids = np.intersect1d(_list_colliding_ids(tracks), np.flatnonzero(is_removable))
    is_kept = ~np.isin(tracks["id"], removed_ids)
    return {name: column[is_kept] for name, column in tracks.items()}


def _add_sway(tracks: Columns, generator: np.random.Generator) -> None:
    """Make speeds uneven, and the directions of pedestrians too."""
    shape = tracks["id"].max() + 1, 2, len(SWAY_PERIODS_S)
    rates_rad_s = (2 * np.pi / SWAY_PERIODS_S * generator.uniform(0.7, 1.4, shape))[tracks["id"]]
    phases = generator.uniform(0, 2 * np.pi, shape)[tracks["id"]]
    waves_s = np.sin(phases + rates_rad_s * tracks["time_s"][:, None, None]) / rates_rad_s
    along_s, across_s = waves_s.sum(axis=2).T
    speeds_m_s = np.hypot(tracks["velocity_x_m_s"], tracks["velocity_y_m_s"])
    speeds_m_s = np.minimum(speeds_m_s, SWAY_SATURATION_M_S) * generator.uniform(0, MAX_SWAY_SHARE)
    offsets_m = speeds_m_s * (along_s + 1j * across_s * (tracks["class"] == PEDESTRIAN))
    offsets_m *= np.exp(1j * tracks["heading_rad"])
    tracks["x_m"], tracks["y_m"] = tracks["x_m"] + offsets_m.real, tracks["y_m"] + offsets_m.imag


def _bend_roads(tracks: Columns, generator: np.random.Generator) -> None:
    """Apply the conformal map z -> a z + b z^2 to each intersection, with random a and b."""
    count, rows = tracks["intersection"].max() + 1, tracks["intersection"]
    rotation, direction = np.exp(2j * np.pi * generator.random((2, count)))[:, rows]
    bend = generator.uniform(0, MAX_CURVATURE_PER_M / 2, count)[rows] * direction
    positions = tracks["x_m"] + 1j * tracks["y_m"]
    tracks["heading_rad"] = tracks["heading_rad"] + np.angle(rotation + 2 * bend * positions)
    positions = rotation * positions + bend * positions**2
    tracks["x_m"], tracks["y_m"] = positions.real, positions.imag


def write_distorted_traffic(scenario: Scenario, path: Path) -> None:
    """Write a trajectory file that covers scenario, which has one sector."""
    generator = np.random.default_rng(scenario.seed)
    speed_scale = generator.uniform(*SPEED_SCALE_RANGE)
    frame_count = round(speed_scale * (WARM_UP_FRAMES + scenario.recorded_frame_count)) + 5
    tracks = _generate_tracks(scenario, frame_count, generator)
    _displace_pedestrians(tracks, generator)
    for _ in range(generator.integers(MAX_GROUPING_PASSES + 1)):
        tracks = _add_companions(tracks, generator)
    _convert_to_motorcycles(tracks, generator)
    _lengthen_trucks(tracks, generator)
    _shrink_pedestrians(tracks, generator)
    _add_sway(tracks, generator)
    _bend_roads(tracks, generator)
    id_count = tracks["id"].max() + 1
    is_delayed = generator.random(id_count) < DELAYED_FRACTION
    delays_s = is_delayed * generator.uniform(0, MAX_DELAY_S, id_count)
    tracks["time_s"] = tracks["time_s"] / speed_scale + delays_s[tracks["id"]]
    del tracks["velocity_x_m_s"], tracks["velocity_y_m_s"]
    track_count = generator.uniform(0.3, 1) * MAX_RARE_TRACKS_PER_INTERSECTION
    tracks = add_rare_tracks(
        tracks,
        round(track_count * scenario.site.intersections),
        WARM_UP_FRAMES + scenario.recorded_frame_count,
        generator,
    )
    tracks = _avoid_collisions(tracks, id_count, generator)
    tracks["class"] = np.array(CLASS_NAMES)[tracks["class"]]
    pyarrow.csv.write_csv(pyarrow.table(tracks), path)
