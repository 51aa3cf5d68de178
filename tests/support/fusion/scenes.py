"""Scripted scenes and simulated sectors for the fusion tests."""

import functools
from typing import NamedTuple

import numpy as np

from polefuse.codec.bundle import load_bundle
from polefuse.codec.decoding import read_measurements
from polefuse.codec.measurements import Measurements
from polefuse.constants import CAR, CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN, TOKENS_PER_POLE
from polefuse.evaluation.scoring import score_predictions
from polefuse.fusion.interface import Coverage
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.sector_world import SectorWorld

FIRST_FRAME = 18_000_000_000
BUNDLE = load_bundle("compact")


class Actor(NamedTuple):
    """An object in uniform motion. Vectors are complex, relative to the first intersection."""

    start_m: complex
    velocity_m_s: complex = 0j
    class_index: int = CAR

    def get_position(self, step):
        return self.start_m + self.velocity_m_s * step * FRAME_PERIOD_S


class Scene:
    """Feeds fusion with noisy camera and radar tokens of actors. Actor i has token index i."""

    def __init__(self, actors, **site):
        scenario = parse_scenario({"site": {"intersections": 1} | site})
        self.layout, self.actors, self.step = build_sector_layout(scenario, 0), actors, -1
        self.fusion = SectorFusion(self.layout, BUNDLE)
        self._generator = np.random.default_rng(7)

    def measure_actors(self, poles):
        pole_rows = np.repeat(np.array(poles, np.int64), len(self.actors))
        indices, count = np.tile(np.arange(len(self.actors)), len(poles)), len(pole_rows)
        actors = [self.actors[index] for index in indices]
        origins = (self.layout.pole_xy_m[pole_rows] - self.layout.intersection_xy_m[0]) @ [1, 1j]
        rotations = np.exp(-1j * self.layout.pole_heading_rad[pole_rows])
        positions = ([actor.get_position(self.step) for actor in actors] - origins) * rotations
        velocities = [actor.velocity_m_s or 1e-9 for actor in actors] * rotations
        classes = np.array([actor.class_index for actor in actors], np.int64)
        heading_sigmas = np.where(classes == PEDESTRIAN, 0.5, 0.17)
        noise = self._generator.normal(0, 0.6, (4, count))
        radial_speeds = (velocities * np.conj(positions)).real / abs(positions)
        fields = Measurements(
            objectness_log_ratio=np.full(count, 5.0),
            modalities=np.tile([True, True, False], (count, 1)),
            class_log_likelihood=7.0 * (np.eye(CLASS_COUNT)[classes] - 1),
            position_xy_m=np.column_stack([positions.real, positions.imag]) + 0.3 * noise[:2].T,
            position_covariance_m2=np.tile([0.09, 0, 0.09], (count, 1)),
            heading_rad=np.angle(velocities) + heading_sigmas * noise[2],
            heading_variance_rad2=heading_sigmas**2,
            radial_speed_m_s=radial_speeds + 0.2 * noise[3],
            radial_speed_variance_m2_s2=np.full(count, 0.04),
            bearing_rad=np.zeros(count),
            bearing_variance_rad2=np.full(count, np.inf),
            quantization_variances=np.zeros((count, 3)),
            size_m=np.ones((count, 2)),
            size_variance_m2=np.full((count, 2), np.inf),
            objectness_evidence=np.full(count, 5.0),
        )
        arrays = (
            np.array(field, "?" if field.dtype == bool else "f", order="C") for field in fields
        )
        return pole_rows, indices, Measurements(*arrays)

    def advance_frames(self, count, poles=(0, 1, 2, 3), coverage=None, stride=1):
        for _ in range(count):
            self.step += stride
            batch = self.measure_actors(poles)
            fused = self.fusion.fuse_frame(FIRST_FRAME + self.step, *batch, coverage)
        return fused

    def create_coverage(self, absence, is_alive=False):
        shape = (self.layout.pole_count, TOKENS_PER_POLE)
        absent_tokens = np.full(shape, absence, np.float32)
        return Coverage(absent_tokens[:, 0].copy(), absent_tokens, np.full(shape, is_alive))


@functools.cache
def simulate_sector(scenario, frame_count):
    """Return the layout, each frame's batch of all tokens, and the world's frames."""
    sector_world = SectorWorld(scenario, 0)
    frames, batches = [sector_world.advance_frame() for _ in range(frame_count)], []
    for frame in frames:
        used = np.nonzero(frame.salience)
        batches.append(
            (FIRST_FRAME + frame.step, *used, read_measurements(BUNDLE, frame.tokens[used]))
        )
    return sector_world.layout, batches, frames


def select_rows(batch, rows):
    frame, pole_rows, token_indices, measurements = batch
    selected = Measurements(*(field[rows] for field in measurements))
    return frame, pole_rows[rows], token_indices[rows], selected


def _tabulate_result(fused):
    objects, hazards = fused.objects, fused.hazards
    rows, hazard_rows = (
        np.arange(len(table.offsets) - 1).repeat(np.diff(table.offsets))
        for table in (objects, hazards)
    )
    x_m, y_m = objects.position_xy_m.T
    object_columns = {"intersection": rows, "class": objects.class_indices, "x_m": x_m, "y_m": y_m}
    hazard_columns = {"intersection": hazard_rows, "score": hazards.scores}
    for prefix, ids in zip("ab", hazards.object_ids.T, strict=True):
        is_member = (ids[:, None] == objects.object_ids) & (hazard_rows[:, None] == rows)
        assert (is_member.sum(axis=1) == 1).all(), "a hazard must name objects of its result"
        members = np.nonzero(is_member)[1]
        hazard_columns |= {f"{prefix}_x_m": x_m[members], f"{prefix}_y_m": y_m[members]}
    return object_columns | {"score": objects.scores}, hazard_columns


def score_frames(fused_frames, world_frames):
    tables = []
    for fused, frame in zip(fused_frames, world_frames, strict=True):
        objects, hazards = _tabulate_result(fused)
        parts = objects, frame.truth_objects, hazards, frame.truth_hazards
        tables.append([part | {"frame": frame.step + 0 * part["intersection"]} for part in parts])
    return score_predictions(
        *(
            {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
            for parts in zip(*tables, strict=True)
        )
    )
