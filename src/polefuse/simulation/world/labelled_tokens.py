"""Tokens of the simulated world with their true values, for fitting a model bundle."""

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MODALITY_NAMES
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.world.sector_world import SectorWorld, TokenEncoder, WorldFrame
from polefuse.simulation.world.sensors.model import SensorModel
from polefuse.simulation.world.sensors.state import NO_OBJECT
from polefuse.simulation.world.sensors.token_indices import NO_CANDIDATE
from polefuse.training.labels import UNLABELLED, LabelledTokens, concatenate_labelled_tokens


def _mask_values(values: NDArray[np.float64], is_valid: NDArray[np.bool_]) -> NDArray[np.float32]:
    return np.where(is_valid, values, np.nan).astype(np.float32)


def get_token_object_ids(frame: WorldFrame) -> NDArray[np.int64]:
    """Return the [pole, token] true object IDs; NO_OBJECT for false and unused tokens."""
    sources, candidates, candidate_indices = frame.sensors
    object_ids = sources["object_id"][candidates["source_index"][candidate_indices]]
    return np.where(candidate_indices == NO_CANDIDATE, NO_OBJECT, object_ids)


def get_token_sizes(frame: WorldFrame) -> NDArray[np.float32]:
    """Return the true [pole * token, 2] length and width; NaN if the token measures no size."""
    sources, candidates, candidate_indices = frame.sensors
    sizes_m = np.column_stack((sources["length_m"], sources["width_m"]))[candidates["source_index"]]
    indices = candidate_indices.ravel()
    has_size = candidates["has_size"][indices] & (indices != NO_CANDIDATE)
    return _mask_values(sizes_m[indices], has_size[:, None])


def label_frame(frame: WorldFrame) -> LabelledTokens:
    """Return every token of frame, in [pole, token] order, labelled in the nominal pole frame."""
    candidate_indices = frame.sensors.candidate_indices.ravel()
    candidates = frame.sensors.candidates.take(candidate_indices)
    sources = frame.sensors.sources.take(candidates["source_index"])
    is_used = candidate_indices != NO_CANDIDATE
    is_real = get_token_object_ids(frame).ravel() != NO_OBJECT
    modalities = np.column_stack([candidates[f"has_{name}"] & is_used for name in MODALITY_NAMES])
    has_camera, has_radar, has_microphone = modalities.T & is_real
    position_xy_m = np.column_stack((sources["x_m"], sources["y_m"]))
    heading_rad = (sources["heading_rad"] + np.pi) % (2 * np.pi) - np.pi
    return LabelledTokens(
        tokens=frame.tokens.reshape(len(candidate_indices), -1),
        modalities=modalities,
        is_object=np.where(is_used, is_real, UNLABELLED).astype(np.int8),
        class_index=np.where(is_real, sources["object_class"], UNLABELLED).astype(np.int8),
        position_xy_m=_mask_values(position_xy_m, (has_camera | has_radar)[:, None]),
        heading_rad=_mask_values(heading_rad, has_camera),
        radial_speed_m_s=_mask_values(sources["radial_speed_m_s"], has_radar),
        bearing_rad=_mask_values(np.arctan2(sources["y_m"], sources["x_m"]), has_microphone),
        size_m=get_token_sizes(frame),
    )


def record_labelled_tokens(
    scenario: Scenario,
    frame_stride: int = 10,
    encode_tokens: TokenEncoder | None = None,
    sensor_model: SensorModel | None = None,
) -> LabelledTokens:
    """Return all tokens of every frame_stride-th frame of each sector, over duration_s."""
    batches = []
    for sector in range(scenario.sector_count):
        world = SectorWorld(scenario, sector, encode_tokens, sensor_model)
        for step in range(scenario.recorded_frame_count):
            frame = world.advance_frame()
            if step % frame_stride == 0:
                batches.append(label_frame(frame))
    return concatenate_labelled_tokens(batches)
