"""Simulated sectors cached on disk, so that tuning does not simulate the world again."""

import hashlib
import os
import pickle
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from polefuse.config.layout import SectorLayout
from polefuse.simulation.scenario import WARM_UP_FRAMES, BusHerd, DegradePoles, Scenario
from polefuse.simulation.world.sector_world import SectorWorld

# Delete it after a change to the simulated world.
CACHE_DIRECTORY = Path("build/recordings")


class Recording(NamedTuple):
    """One sector from the start of warm-up. It takes 16 MB of disk per second."""

    layout: SectorLayout
    salience: np.ndarray  # [frame, pole, token]
    location_xy_m: np.ndarray  # [frame, pole, token, 2]
    truth_objects: dict[str, np.ndarray]  # after warm-up
    truth_hazards: dict[str, np.ndarray]
    tokens: np.ndarray  # [frame, pole, token, token_width]


def concatenate_frames(tables: list[dict[str, np.ndarray]]) -> dict[str, np.ndarray]:
    """Join one table per frame, without the warm-up, and add the frame column."""
    tables = tables[WARM_UP_FRAMES:]
    columns = {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}
    row_counts = [len(table["intersection"]) for table in tables]
    return columns | {"frame": np.repeat(WARM_UP_FRAMES + np.arange(len(tables)), row_counts)}


def record_sector(scenario: Scenario, sector: int) -> Recording:
    """Simulate the sector into memory."""
    sector_world = SectorWorld(scenario, sector)
    frame_count = WARM_UP_FRAMES + scenario.recorded_frame_count
    frames = [sector_world.advance_frame()._replace(sensors=None) for _ in range(frame_count)]
    return Recording(
        sector_world.layout,
        np.array([frame.salience for frame in frames]),
        np.array([frame.location_xy_m for frame in frames]),
        concatenate_frames([frame.truth_objects for frame in frames]),
        concatenate_frames([frame.truth_hazards for frame in frames]),
        np.array([frame.tokens for frame in frames]),
    )


def load_recording(scenario: Scenario, sector: int) -> Recording:
    """Return the sector's recording, and simulate it first unless it is cached."""
    events = [event for event in scenario.events if isinstance(event, BusHerd | DegradePoles)]
    site = msgspec.structs.replace(scenario.site, budget_mbit_s=1)
    key = hashlib.sha256(
        repr(
            (
                scenario.seed,
                scenario.duration_s,
                site,
                scenario.traffic,
                scenario.sensors,
                events,
                sector,
            )
        ).encode()
    )
    directory = CACHE_DIRECTORY / key.hexdigest()[:16]
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock:
        os.lockf(lock.fileno(), os.F_LOCK, 0)
        if not (directory / "fields.pickle").exists():
            *fields, tokens = record_sector(scenario, sector)
            np.save(directory / "tokens.npy", tokens)
            (directory / "fields.pickle").write_bytes(pickle.dumps(fields))
    tokens = np.asarray(np.load(directory / "tokens.npy", mmap_mode="c"))
    return Recording(*pickle.loads((directory / "fields.pickle").read_bytes()), tokens)
