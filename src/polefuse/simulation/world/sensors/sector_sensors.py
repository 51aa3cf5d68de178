"""The sensors of all poles in one sector."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAMES_PER_SECOND, TOKENS_PER_POLE
from polefuse.simulation.scenario import MAX_EXTRA_FALSE_CANDIDATES
from polefuse.simulation.world.objects import RecordArray, concatenate_records, convert_field_types
from polefuse.simulation.world.sensors.candidates import measure_candidates
from polefuse.simulation.world.sensors.clutter import create_false_pedestrians
from polefuse.simulation.world.sensors.latency import ObjectHistory
from polefuse.simulation.world.sensors.model import MAX_RADAR_FALSE_CANDIDATES, SensorModel
from polefuse.simulation.world.sensors.noise import CHANNEL_COUNT, NOISE_DTYPE, advance_noise
from polefuse.simulation.world.sensors.sources import allocate_sources, list_sources
from polefuse.simulation.world.sensors.state import POLE_DTYPE, SOURCE_DTYPE
from polefuse.simulation.world.sensors.token_indices import (
    NO_CANDIDATE,
    assign_token_indices,
    create_tracks,
)

_NEARBY_RANGE_M = 40.0


class SensorFrame(NamedTuple):
    """What the poles perceive in one frame, and what caused it."""

    sources: RecordArray  # SOURCE_DTYPE
    candidates: RecordArray  # CANDIDATE_DTYPE
    candidate_indices: NDArray[np.int64]  # [pole, token]; NO_CANDIDATE for an unused token


def find_truncated_poles(frame: SensorFrame) -> NDArray[np.bool_]:
    """Return a mask of the poles that have more candidates within _NEARBY_RANGE_M than tokens."""
    candidates = frame.candidates
    is_nearby = candidates["x_m"] ** 2 + candidates["y_m"] ** 2 <= _NEARBY_RANGE_M**2
    counts = np.bincount(candidates["pole_row"][is_nearby], minlength=len(frame.candidate_indices))
    return counts > TOKENS_PER_POLE


def _merge_rows(
    current: RecordArray, previous: RecordArray, is_repeated: NDArray[np.bool_]
) -> tuple[RecordArray, NDArray[np.int64], NDArray[np.int64]]:
    """Return each pole's rows from current or previous, and the new indices of both arrays."""
    is_current, is_previous = ~is_repeated[current["pole_row"]], is_repeated[previous["pole_row"]]
    rows = concatenate_records([current.compress(is_current), previous.compress(is_previous)])
    return rows, np.cumsum(is_current) - 1, np.cumsum(is_previous) - 1 + is_current.sum()


def repeat_views(
    current: SensorFrame, previous: SensorFrame, is_repeated: NDArray[np.bool_]
) -> SensorFrame:
    """Return current, except that the poles in the mask is_repeated keep their previous view."""
    sources, *source_maps = _merge_rows(current.sources, previous.sources, is_repeated)
    candidates, *maps = _merge_rows(current.candidates, previous.candidates, is_repeated)
    offsets = len(current.sources) * is_repeated[candidates["pole_row"]]
    candidates["source_index"] = np.concatenate(source_maps)[candidates["source_index"] + offsets]
    current_indices, previous_indices = (
        np.append(index_map, NO_CANDIDATE)[frame.candidate_indices]
        for index_map, frame in zip(maps, (current, previous), strict=True)
    )
    indices = np.where(is_repeated[:, None], previous_indices, current_indices)
    return SensorFrame(sources, candidates, indices)


class SectorSensors:
    """Holds recent objects, the correlated noise and the token indices between frames."""

    def __init__(
        self,
        layout: SectorLayout,
        model: SensorModel,
        generator: np.random.Generator,
        max_delay_s: float = 0,
    ) -> None:
        """max_delay_s bounds the delay_s of the degradations that observe_objects receives."""
        assert 0 <= model.radar_false_candidates <= MAX_RADAR_FALSE_CANDIDATES
        assert 0 <= model.extra_false_candidates <= MAX_EXTRA_FALSE_CANDIDATES
        assert 0 <= model.min_latency_ms <= model.max_latency_ms
        self._model = convert_field_types(model)
        count = layout.pole_count
        poles: RecordArray = np.zeros(count, POLE_DTYPE)
        poles["key"] = generator.integers(2**63, size=count)
        poles["x_m"], poles["y_m"] = layout.pole_xy_m.T
        poles["heading_rad"] = layout.pole_heading_rad
        self._poles = poles
        # Complex values are pole-local vectors, x + iy.
        errors_xy_m = generator.normal(0, model.calibration_sigma_m, (2, count))
        self._calibration_errors_m = errors_xy_m[0] + 1j * errors_xy_m[1]
        sigma_rad = math.radians(model.calibration_sigma_deg)
        self._calibration_errors_rad = generator.normal(0, sigma_rad, count)
        self._class_noise_key = int(generator.integers(2**63))
        latencies_ms = generator.uniform(model.min_latency_ms, model.max_latency_ms, count)
        self._latencies_s = latencies_ms / 1000
        self._capture_phases = generator.random(count)
        self._offset_directions = np.exp(1j * generator.uniform(0, math.tau, count))
        self._false_pedestrians = create_false_pedestrians(
            layout.intersection_xy_m, model.false_pedestrians_per_intersection, generator
        )
        self._history = ObjectHistory(model.max_latency_ms / 1000 + max_delay_s)
        self._tracks = create_tracks(count)
        self._sources: RecordArray = np.empty(0, SOURCE_DTYPE)
        self._noise = np.empty((0, CHANNEL_COUNT), np.float32)

    def observe_objects(
        self, objects: RecordArray, degradations: RecordArray, step: int
    ) -> SensorFrame:
        """Return the poles' view of objects, which are sorted by id. Call it once per step."""
        poles, model = self._poles, self._model
        self._update_poses(degradations)
        self._history.append_frame(objects)
        delayed = self._history.delay_objects(self._latencies_s + degradations["delay_s"])
        sources = allocate_sources(delayed, len(self._false_pedestrians))
        count = list_sources(sources, poles, delayed, self._false_pedestrians, model, step)
        sources = sources[:count]
        noise = np.empty((sources["candidate_count"].sum(), CHANNEL_COUNT), np.float32)
        advance_noise(noise, sources, self._noise, self._sources, poles, step)
        self._sources, self._noise = sources, noise
        candidates = measure_candidates(
            sources, noise.ravel().view(NOISE_DTYPE), poles, model, self._class_noise_key, step
        )
        assign_token_indices(self._tracks, candidates, poles, model.token_order, step)
        return SensorFrame(sources, candidates, self._tracks["candidate_index"].copy())

    def find_capturing_poles(self, step: int) -> NDArray[np.bool_]:
        """Return a mask of the poles whose frame rate gives them a new view at step."""
        views_per_step, phases = self._model.frame_rate_hz / FRAMES_PER_SECOND, self._capture_phases
        return np.asarray((phases + step * views_per_step) % 1 < views_per_step)

    def _update_poses(self, degradations: RecordArray) -> None:
        poles = self._poles
        offsets_m = degradations["offset_m"] * self._offset_directions
        errors_m = self._calibration_errors_m - offsets_m
        poles["error_x_m"], poles["error_y_m"] = errors_m.real, errors_m.imag
        poles["error_rad"] = self._calibration_errors_rad - degradations["angle_rad"]
        sector_offsets_m = offsets_m * np.exp(1j * poles["heading_rad"])
        poles["sensor_x_m"] = poles["x_m"] + sector_offsets_m.real
        poles["sensor_y_m"] = poles["y_m"] + sector_offsets_m.imag
