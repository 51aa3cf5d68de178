"""Runs the plain tracker on a recording. It gets every detection at once, without a radio."""

import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.sensor_calibration import SensorSettings, read_sensor_settings
from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_NS, SECOND_NS
from polefuse.evaluation.baselines import CALIBRATED_TRACKER, PLAIN_TRACKER, SINGLE_POLE
from polefuse.evaluation.columns import Columns, select_rows
from polefuse.evaluation.plain_tracker import (
    POINT_DTYPE,
    TrackerParameters,
    tabulate_tracks,
    track_points,
)
from polefuse.evaluation.reading import open_directory
from polefuse.evaluation.records import RecordWriter
from polefuse.pole.detections import calibrate_image
from polefuse.pole.encoder import MAX_SENSORS_PER_POLE
from polefuse.simulation.replay.files import Recording, load_recording
from polefuse.simulation.replay.world import group_images_by_step
from polefuse.simulation.scenario import WARM_UP_FRAMES, Scenario
from polefuse.simulation.world.objects import RECORDED_RADIUS_M, RecordArray

_ALL_POLES: Final = -1


class PointStream(NamedTuple):
    """The arguments of track_points."""

    points: RecordArray
    offsets: NDArray[np.int64]
    has_image: NDArray[np.bool_]


def project_detections(
    recording: Recording, settings: SensorSettings, poles: RecordArray, steps: range
) -> PointStream:
    """Return the detections of some poles of one intersection, relative to its centre."""
    batches: list[list[RecordArray]] = [[] for _ in steps]
    for pole, _, x_m, y_m, heading_rad in poles.tolist():
        rotation = complex(math.cos(heading_rad), math.sin(heading_rad))
        images = group_images_by_step(recording.images[pole])
        for step, batch in zip(steps, batches, strict=True):
            for index, image in enumerate(images.get(step, ())):
                _, capture_ns, detections, _ = calibrate_image(settings, pole, image)
                points: RecordArray = np.zeros(len(detections), POINT_DTYPE)
                offsets_m = detections["position_m"] * rotation
                points["position_m"] = complex(x_m, y_m) + offsets_m
                points["direction"] = np.exp(1j * np.angle(offsets_m))
                points["variances_m2"] = detections["variances_m2"]
                points["probability"] = expit(detections["log_odds"])
                points["age_s"] = (step * FRAME_PERIOD_NS - capture_ns) / SECOND_NS
                points["class_votes"] = np.eye(CLASS_COUNT)[detections["class_index"]]
                points["source"] = pole * MAX_SENSORS_PER_POLE + index
                batch.append(points)
    arrays = [points for batch in batches for points in batch]
    return PointStream(
        np.concatenate([np.zeros(0, POINT_DTYPE), *arrays]),
        np.cumsum([0, *(sum(map(len, batch)) for batch in batches)]),
        np.array([bool(batch) for batch in batches]),
    )


def list_baseline_streams(
    recording: Recording, settings: SensorSettings, intersection: int, steps: range
) -> dict[str, dict[int, PointStream]]:
    """Return the input of each baseline. That of SINGLE_POLE has one alternative per pole."""
    poles = recording.poles[recording.poles["intersection"] == intersection]
    return {
        PLAIN_TRACKER: {_ALL_POLES: project_detections(recording, SensorSettings(), poles, steps)},
        CALIBRATED_TRACKER: {_ALL_POLES: project_detections(recording, settings, poles, steps)},
        SINGLE_POLE: {
            pole: project_detections(recording, settings, poles[row : row + 1], steps)
            for row, pole in enumerate(poles["pole"].tolist())
        },
    }


def track_stream(
    stream: PointStream, values: Mapping[str, float], intersection: int, first_frame: int
) -> Columns:
    """Return the plain tracker's objects, with values instead of its default parameters."""
    known: dict[str, Any] = {
        name: values[name] for name in TrackerParameters._fields if name in values
    }
    objects = tabulate_tracks(track_points(*stream, TrackerParameters(**known)), intersection)
    objects["frame"] += first_frame
    return select_rows(objects, np.hypot(objects["x_m"], objects["y_m"]) <= RECORDED_RADIUS_M)


def record_baselines(scenario: Scenario, bundle: ModelBundle, output_directory: Path) -> None:
    """Add `baseline_objects` to the records of a finished run, if it replayed a recording."""
    if scenario.sensors.recording is None:
        return
    recording, settings = load_recording(scenario.sensors.recording), read_sensor_settings(bundle)
    frames = open_directory(output_directory)["frames"].to_table(["frame"])["frame"].to_numpy()
    if recording.truth is None or not len(frames):
        return
    first_frame = int(frames.min()) - WARM_UP_FRAMES
    steps = range(WARM_UP_FRAMES + scenario.recorded_frame_count)
    records = RecordWriter(output_directory, "baselines")
    for intersection in range(recording.intersection_count):
        for name, streams in list_baseline_streams(
            recording, settings, intersection, steps
        ).items():
            for pole, stream in streams.items():
                values = settings.baselines.get(name, {})
                objects = track_stream(stream, values, intersection, first_frame)
                row_count = len(objects["id"])
                labels = {"baseline": [name] * row_count, "source_pole": np.full(row_count, pole)}
                records.append_rows("baseline_objects", {**objects, **labels})
    records.close()
