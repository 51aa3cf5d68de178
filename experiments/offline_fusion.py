"""Scores a codec or a fusion design on simulated sectors, without planner or radio."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy.recordings import concatenate_frames
from polefuse.codec.bundle import ModelBundle
from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.evaluation.scoring import ScoreCounts, allocate_counts, count_matches
from polefuse.fusion.interface import FusedFrame
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.sensors.model import SensorModel
from polefuse.simulation.world.traffic.model import TrafficModel

Columns = dict[str, np.ndarray]
Transcoder = Callable[[np.ndarray], Measurements]

REPORTING_SEEDS = range(101, 105)
INTERSECTION_COUNT = 25
FRAME_COUNT = WARM_UP_FRAMES + 300


class Upload(NamedTuple):
    """The tokens that reach the server in one frame, and that frame's truth."""

    pole_rows: np.ndarray
    token_indices: np.ndarray
    tokens: np.ndarray
    truth_objects: Columns
    truth_hazards: Columns


def create_world(
    seed: int, sensor_model: SensorModel | None = None, traffic_model: TrafficModel | None = None
) -> SectorWorld:
    scenario = parse_scenario({"seed": seed, "site": {"intersections": INTERSECTION_COUNT}})
    return SectorWorld(scenario, 0, sensor_model=sensor_model, traffic_model=traffic_model)


def generate_uploads(world: SectorWorld, upload_period: int = 1) -> Iterator[Upload]:
    """Yield FRAME_COUNT frames. Each pole sends all used tokens in every upload_period-th one."""
    for step in range(FRAME_COUNT):
        frame = world.advance_frame()
        is_sending = (np.arange(world.layout.pole_count) + step) % upload_period == 0
        poles, indices = np.nonzero((frame.salience > 0) & is_sending[:, None])
        tokens = frame.tokens[poles, indices]
        yield Upload(poles, indices, tokens, frame.truth_objects, frame.truth_hazards)


def convert_to_columns(fused: FusedFrame) -> tuple[Columns, Columns]:
    """Return the object and hazard columns that the scorer takes."""
    objects, hazards = fused.objects, fused.hazards
    object_rows, hazard_rows = (
        np.arange(INTERSECTION_COUNT).repeat(np.diff(table.offsets)) for table in (objects, hazards)
    )
    keys = object_rows << 32 | objects.object_ids
    order = keys.argsort()
    first, second = order[keys[order].searchsorted(hazard_rows << 32 | hazards.object_ids.T)]
    x_m, y_m = objects.position_xy_m.T
    object_columns = {"class": objects.class_indices, "x_m": x_m, "y_m": y_m}
    members = {"a_x_m": x_m[first], "a_y_m": y_m[first], "b_x_m": x_m[second], "b_y_m": y_m[second]}
    return (
        {"intersection": object_rows, "score": objects.scores, **object_columns},
        {"intersection": hazard_rows, "score": hazards.scores, **members},
    )


def count_predictions(
    predictions: list[tuple[Columns, Columns]], uploads: list[Upload]
) -> ScoreCounts:
    """Score each frame's objects and hazards after the warm-up."""
    counts = allocate_counts(INTERSECTION_COUNT)
    truths = [(upload.truth_objects, upload.truth_hazards) for upload in uploads]
    for index in range(2):
        tables = (
            concatenate_frames([pair[index] for pair in rows]) for rows in (predictions, truths)
        )
        count_matches(counts, np.arange(INTERSECTION_COUNT), *tables)
    return counts.pool_intersections()


def score_transcoder(
    layout: SectorLayout, uploads: list[Upload], bundle: ModelBundle, transcode: Transcoder
) -> ScoreCounts:
    """Fuse the transcoded uploads with the shipped fusion."""
    fusion = SectorFusion(layout, bundle)
    predictions = [
        convert_to_columns(fusion.fuse_frame(frame, poles, indices, transcode(tokens)))
        for frame, (poles, indices, tokens, *_) in enumerate(uploads)
    ]
    return count_predictions(predictions, uploads)
