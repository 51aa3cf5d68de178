"""Rebuild the shipped bundles: `python -m polefuse.simulation.fit_bundles`.

`compact` and `dense` are each fitted on 24 simulated sites of both worlds, with randomized sensor
noise, clutter, weather and geometry. The command rebuilds the codecs and heads in about two
minutes; `--labels FILE` also saves the tokens as an example label file.
"""

from pathlib import Path
from typing import Annotated, Final

import msgspec
import numpy as np
import typer

from polefuse.codec.bundle import (
    DETECTION_BUNDLE_NAME,
    SHIPPED_DIRECTORY,
    SHIPPED_NAMES,
    load_bundle,
    write_bundle,
    write_parameters,
)
from polefuse.codec.sensor_calibration import SensorSettings
from polefuse.fusion.parameters import FORMAT_VERSION
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.labelled_tokens import record_labelled_tokens
from polefuse.simulation.world.sector_world import TokenEncoder
from polefuse.simulation.world.sensors.model import SensorModel, build_sensor_model
from polefuse.training.detection_model import FieldVariances, draw_detections, fit_detection_model
from polefuse.training.fitting import fit_model, save_model
from polefuse.training.label_file import write_label_file
from polefuse.training.labels import LabelledTokens, concatenate_labelled_tokens

FIRST_FITTING_SEED: Final = 1_000_000

# The assumed error that all poles share, which comparing them cannot reveal.
_UNCALIBRATED_BIAS_M: Final = 0.25
_SITE_COUNT: Final = 24
_INTERSECTIONS_PER_SITE: Final = 9
_DURATION_S: Final = 30
_FRAME_STRIDE: Final = 20


def _draw_scenario(index: int, random: np.random.Generator) -> Scenario:
    """Sites alternate between the two worlds, and differ in geometry, traffic and weather."""
    profile, behaviour = (("standard", "calm"), ("field", "rough"))[index % 2]
    site = {
        "intersections": _INTERSECTIONS_PER_SITE,
        "block_length_m": random.uniform(70, 130),
        "pole_offset_m": random.uniform(9, 14),
    }
    traffic = {
        "behaviour": behaviour,
        "condition": ("clear", "night", "clear", "clear", "rain", "clear")[index // 2 % 6],
        "mean_objects": random.uniform(12, 35),
    }
    tables = {"site": site, "traffic": traffic, "sensors": {"profile": profile}}
    return parse_scenario({"seed": FIRST_FITTING_SEED + index, "duration_s": _DURATION_S} | tables)


def _draw_sensor_model(scenario: Scenario, random: np.random.Generator) -> SensorModel:
    model = build_sensor_model(scenario)
    return model._replace(
        merge_modalities=bool(random.random() < 0.8),
        noise_scale=model.noise_scale * random.uniform(0.75, 1.25),
        motion_noise_scale=random.uniform(0.8, 1.2),
        size_sigma=model.size_sigma * random.uniform(0.8, 1.2),
        surface_bias=model.surface_bias * random.uniform(0.5, 1.5),
        extra_false_candidates=model.extra_false_candidates + int(random.integers(3)),
    )


def record_fitting_tokens(encode_tokens: TokenEncoder | None = None) -> LabelledTokens:
    """Return the labelled tokens of the fitting sites, by default from the built-in encoder."""
    batches = []
    for index in range(_SITE_COUNT):
        random = np.random.default_rng(FIRST_FITTING_SEED + index)
        scenario = _draw_scenario(index, random)
        sensor_model = _draw_sensor_model(scenario, random)
        batches.append(record_labelled_tokens(scenario, _FRAME_STRIDE, encode_tokens, sensor_model))
    return concatenate_labelled_tokens(batches)


def write_detection_bundle(directory: Path) -> None:
    """Write the bundle for detectors that no recording has calibrated."""
    write_bundle(directory, *fit_detection_model(draw_detections(50_000), FieldVariances()))
    write_parameters(directory, "sensors", msgspec.to_builtins(SensorSettings()))
    values = {
        "published_variance_floor_m2": _UNCALIBRATED_BIAS_M**2,
        "published_score_distance_m": 2.0,
    }
    write_parameters(directory, "fusion", {"format_version": FORMAT_VERSION, "filter": values})


def rebuild_bundles(
    output_directory: Annotated[Path, typer.Option("--output")] = SHIPPED_DIRECTORY,
    label_path: Annotated[
        Path | None, typer.Option("--labels", help="Also save the tokens as a label file.")
    ] = None,
) -> None:
    """Fit the codec and token head of each shipped bundle on simulated tokens."""
    write_detection_bundle(output_directory / DETECTION_BUNDLE_NAME)
    labels = record_fitting_tokens()
    if label_path is not None:
        write_label_file(label_path, labels)
    for objective in SHIPPED_NAMES:
        directory = output_directory / objective
        save_model(fit_model(labels, objective), directory)
        print(f"{directory}: {len(labels.tokens):,} tokens, hash {load_bundle(directory).hash}")


if __name__ == "__main__":
    typer.run(rebuild_bundles)
