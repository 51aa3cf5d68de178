"""Records what fusion receives from the planner, poles and radio, on random sites and budgets."""

import tempfile
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.accuracy.recordings import Recording
from benchmarks.accuracy.replay import Replay
from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.simulation.scenario import WARM_UP_FRAMES, Scenario
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.sensors.model import SensorModel, build_sensor_model
from tools.fit_fusion.rare_motion import Columns
from tools.fit_fusion.sensors import Detector, apply_detector, draw_detector, vary_sensor_model
from tools.fit_fusion.traffic import write_distorted_traffic

FIRST_SEED = 1_100_000
EPISODE_DURATION_S = 37
INTERSECTION_COUNT = 12
DISTORTED_EPISODE_PERIOD = 3
RANDOM_DETECTOR_PERIOD = 5
NARROW_CAMERA_PERIOD = 8
NARROW_CAMERA_RANGE_DEG = (45, 180)
# The share of a sensor profile's properties that an episode draws anew.
SENSOR_VARIATION_SHARES = (0, 0, 0.15, 0.15, 0.5)
# For a sector of 25 intersections.
BUDGETS_MBIT_S = {
    "compact": (0.2, 0.25, 0.25, 0.35, 0.5, 1, 1, 2, 20, 20, 20),
    "dense": (2.5, 4, 7, 20, 20),
}
# Baselines share this fusion, so it is fitted on their uploads too.
POLICY_SHARES = {
    "marginal": 0.66,
    "confidence": 0.04,
    "rotating": 0.1,
    "sector_top_k": 0.08,
    "filling": 0.08,
    "object_list": 0.04,
}


class Episode(NamedTuple):
    """One sector from the start of warm-up."""

    layout: SectorLayout
    batches: list[tuple]  # [frame], the arguments of SectorFusion.fuse_frame
    truth_objects: list[Columns]  # [frame]
    truth_hazards: list[Columns]  # [frame]


def draw_scenario(seed: int) -> Scenario:
    """Return a random site, budget, policy, weather and pole cut."""
    generator = np.random.default_rng(seed)
    bundle = str(generator.choice(["compact", "dense"], p=[0.8, 0.2]))
    cut = {
        "kind": "cut_poles",
        "fraction": generator.uniform(0.1, 0.5),
        "at_s": generator.uniform(0, EPISODE_DURATION_S / 4),
    }
    outage = {
        "kind": "set_radio",
        "loss": generator.uniform(0.5, 1),
        "at_s": generator.uniform(0, EPISODE_DURATION_S - 3),
        "duration_s": generator.uniform(0.5, 3),
    }
    budget_mbit_s = float(generator.choice(BUDGETS_MBIT_S[bundle])) * INTERSECTION_COUNT / 25
    is_field = generator.random() < 0.6
    is_rough = generator.random() < (0.85 if is_field else 0.3)
    return parse_scenario(
        {
            "seed": seed,
            "duration_s": EPISODE_DURATION_S,
            "site": {
                "intersections": INTERSECTION_COUNT,
                "block_length_m": float(generator.choice([70, 90, 100, 100, 100, 100, 130, 300])),
                "pole_offset_m": float(generator.choice([9, 10, 11, 11, 11, 12, 14])),
                "budget_mbit_s": budget_mbit_s,
            },
            "model": {"bundle": bundle},
            "planner": {
                "policy": str(generator.choice([*POLICY_SHARES], p=[*POLICY_SHARES.values()]))
            },
            "traffic": {
                "mean_objects": generator.uniform(12, 30),
                "hazards_per_minute": generator.uniform(2, 5),
                "condition": str(generator.choice(["clear", "rain", "night"], p=[0.65, 0.15, 0.2])),
                "behaviour": "rough" if is_rough else "calm",
            },
            "sensors": {"profile": "field" if is_field else "standard"},
            "radio": {"loss": generator.uniform(0, 0.16)},
            "events": [event for event in (cut, outage) if generator.random() < 0.35],
        }
    )


def record_episode(
    scenario: Scenario,
    bundle: ModelBundle,
    sensor_model: SensorModel | None = None,
    detector: Detector | None = None,
) -> Episode:
    """Run the first sector of scenario with the planner in the loop."""
    sector_world = SectorWorld(scenario, 0, sensor_model=sensor_model)
    frame_count = WARM_UP_FRAMES + scenario.recorded_frame_count
    frames = [sector_world.advance_frame()._replace(sensors=None) for _ in range(frame_count)]
    _, tokens, salience, location_xy_m, truth_objects, truth_hazards, *_ = zip(*frames, strict=True)
    recording = Recording(
        sector_world.layout, np.array(salience), np.array(location_xy_m), {}, {}, np.array(tokens)
    )
    episode = Episode(sector_world.layout, [], list(truth_objects), list(truth_hazards))
    replay = Replay(scenario, recording, bundle)
    fuse_frame = replay.fusion.fuse_frame

    generator = np.random.default_rng([scenario.seed, 2])

    def record_batch(*arguments, **keywords):
        batch = frame, pole_rows, _, measurements, *_ = (*arguments, *keywords.values())
        if detector:
            truth = episode.truth_objects[frame]
            apply_detector(detector, episode.layout, pole_rows, measurements, truth, generator)
        episode.batches.append(batch)
        return fuse_frame(*batch)

    replay.fusion.fuse_frame = record_batch
    for frame in range(frame_count):
        replay.run_frame(frame, replay.get_plan(frame))
        replay.plan_ahead(frame)
    return episode


def record_fitting_episode(index: int, bundles: dict[str, ModelBundle]) -> Episode:
    """Return fitting episode number index."""
    scenario = draw_scenario(FIRST_SEED + index)
    generator = np.random.default_rng([scenario.seed, 1])
    share = generator.choice(SENSOR_VARIATION_SHARES)
    model = vary_sensor_model(build_sensor_model(scenario), share, generator)
    detector = draw_detector(generator) if index % RANDOM_DETECTOR_PERIOD == 1 else None
    if index % NARROW_CAMERA_PERIOD == 2:
        model = model._replace(camera_field_deg=generator.uniform(*NARROW_CAMERA_RANGE_DEG))
    with tempfile.TemporaryDirectory() as directory:
        if index % DISTORTED_EPISODE_PERIOD == 0:
            path = Path(directory, "tracks.csv")
            write_distorted_traffic(scenario, path)
            traffic = msgspec.structs.replace(scenario.traffic, trajectories=str(path))
            scenario = msgspec.structs.replace(scenario, traffic=traffic)
        return record_episode(scenario, bundles[scenario.model.bundle], model, detector)
