"""Tunes the plain tracker on a simulated world, and scores it on other seeds.

python benchmarks/plain_tracker.py field

The tracker gets every token as float16 without a radio. Its hazards are those of its tracks, with
the nominal size of each class.
"""

from typing import NamedTuple

import numpy as np
import typer
from scipy.special import expit

from polefuse.codec.bundle import load_bundle
from polefuse.codec.decoding import read_measurements
from polefuse.config.layout import SectorLayout
from polefuse.evaluation.columns import Columns, concatenate_columns
from polefuse.evaluation.plain_tracker import (
    POINT_DTYPE,
    TRACKER_CHOICES,
    TrackerParameters,
    search_parameters,
    tabulate_tracks,
    track_points,
)
from polefuse.evaluation.scoring import Accuracy, score_predictions
from polefuse.simulation.fit_bundles import FIRST_FITTING_SEED
from polefuse.simulation.replay.baselines import PointStream
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.world.objects import (
    CLASS_LENGTHS_M,
    CLASS_SHARES,
    CLASS_WIDTHS_M,
    OBJECT_DTYPE,
    RecordArray,
    concatenate_records,
)
from polefuse.simulation.world.sector_world import SectorWorld, WorldFrame
from polefuse.simulation.world.truth import build_truth

FRAME_COUNT = WARM_UP_FRAMES + 300
BUNDLE = load_bundle("compact")
# A track's votes are a sum of correlated log-likelihoods, so each carries a share of the prior.
CLASS_PRIOR_VOTES = 0.1 * np.log(CLASS_SHARES)


class Episode(NamedTuple):
    layout: SectorLayout
    stream: PointStream
    truth: list[Columns]  # objects and hazards


def project_tokens(layout: SectorLayout, frame: WorldFrame) -> RecordArray:
    is_used = frame.salience > 0
    poles, measurements = np.nonzero(is_used)[0], read_measurements(BUNDLE, frame.tokens[is_used])
    xx, xy, yy = np.nan_to_num(measurements.position_covariance_m2, posinf=0).T
    cosine, sine = np.cos(measurements.bearing_rad), np.sin(measurements.bearing_rad)
    radial_m2 = xx * cosine**2 + 2 * xy * cosine * sine + yy * sine**2
    points: RecordArray = np.zeros(len(poles), POINT_DTYPE)
    points["direction"] = np.exp(1j * (measurements.bearing_rad + layout.pole_heading_rad[poles]))
    points["position_m"] = points["direction"] * np.hypot(*measurements.position_xy_m.T)
    points["position_m"] += layout.pole_xy_m[poles] @ [1, 1j]
    points["variances_m2"] = np.column_stack([radial_m2, xx + yy - radial_m2])
    points["probability"] = expit(measurements.objectness_log_ratio + BUNDLE.object_log_odds)
    points["class_votes"] = measurements.class_log_likelihood + CLASS_PRIOR_VOTES
    headings_rad = measurements.heading_rad + layout.pole_heading_rad[poles]
    points["heading"] = np.exp(1j * headings_rad) / measurements.heading_variance_rad2
    points["radial_speed_m_s"] = measurements.radial_speed_m_s
    points["speed_precision_s2_m2"] = 1 / measurements.radial_speed_variance_m2_s2
    points["source"] = poles
    return points[xx > 0]


def join_frames(frames: list[tuple[Columns, Columns]]) -> list[Columns]:
    """Return the objects and the hazards of the frames after the warm-up."""
    return [
        concatenate_columns(
            [
                {**table, "frame": np.full(len(table["intersection"]), frame)}
                for frame, table in enumerate(tables[WARM_UP_FRAMES:])
            ]
        )
        for tables in zip(*frames, strict=True)
    ]


def record_episode(scenario_name: str, seed: int, intersection_count: int) -> Episode:
    overrides = [f"seed={seed}", f"site.intersections={intersection_count}"]
    world, batches, truth = SectorWorld(load_scenario(scenario_name, overrides), 0), [], []
    for _ in range(FRAME_COUNT):
        frame = world.advance_frame()
        batches.append(project_tokens(world.layout, frame))
        truth.append((frame.truth_objects, frame.truth_hazards))
    offsets = np.cumsum([0, *map(len, batches)])
    stream = PointStream(concatenate_records(batches), offsets, np.ones(FRAME_COUNT, np.bool_))
    return Episode(world.layout, stream, join_frames(list(truth)))


def tabulate_frame(
    layout: SectorLayout, tracks: RecordArray, width_scale: float
) -> tuple[Columns, Columns]:
    columns = tabulate_tracks(tracks, 0)
    boxes: RecordArray = np.zeros(len(tracks), OBJECT_DTYPE)
    boxes["id"], boxes["object_class"] = np.arange(len(tracks)), columns["class"]
    boxes["x_m"], boxes["y_m"], boxes["velocity_x_m_s"], boxes["velocity_y_m_s"] = tracks["state"].T
    boxes["heading_rad"] = np.angle(tracks["heading"])
    boxes["length_m"] = CLASS_LENGTHS_M[columns["class"]]
    boxes["width_m"] = width_scale * CLASS_WIDTHS_M[columns["class"]]
    objects, hazards = build_truth(layout, boxes)
    objects["score"] = columns["score"][objects["id"]]
    hazards["score"] = np.minimum(*(columns["score"][hazards[name]] for name in ("a_id", "b_id")))
    # Boxes that overlap already are usually two tracks of one object.
    hazards["score"] *= np.where(hazards["time_to_collision_s"] > 0, 1, 0.3)
    return objects, hazards


def score_episode(episode: Episode, values: dict[str, float]) -> Accuracy:
    values = dict(values)
    width_scale = values.pop("width_scale")
    tracks = track_points(*episode.stream, TrackerParameters(**values))
    frames = np.split(tracks, np.searchsorted(tracks["frame"], np.arange(1, FRAME_COUNT)))
    objects, hazards = join_frames(
        [tabulate_frame(episode.layout, frame, width_scale) for frame in frames]
    )
    return score_predictions(objects, episode.truth[0], hazards, episode.truth[1])


def measure_tracker(scenario_name: str, first_seed: int = 11, seed_count: int = 3) -> None:
    """Print the tuned parameters, then the accuracy of 25 intersections over 30 s for each seed."""
    episode = record_episode(scenario_name, FIRST_FITTING_SEED + 500, 9)
    values = search_parameters(
        TrackerParameters()._asdict() | {"width_scale": 1.0},
        {**TRACKER_CHOICES, "width_scale": (0.4, 0.6, 0.8, 1.0)},
        lambda candidate: score_episode(episode, candidate).accuracy or 0,
        pass_count=3,
    )
    print(values)
    for seed in range(first_seed, first_seed + seed_count):
        result = score_episode(record_episode(scenario_name, seed, 25), values)
        print(f"seed {seed}: {result.accuracy:.1f}, mAP {result.mean_ap:.1f}")


if __name__ == "__main__":
    typer.run(measure_tracker)
