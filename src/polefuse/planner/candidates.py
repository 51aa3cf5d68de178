"""Predicts which pole will have a token for which slot, from geometry and past sightings."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.parameters import SensorPrior
from polefuse.planner.value import CANDIDATE, NOT_GRANTED, Record, Records

# A slot that matters lies at most this far from its intersection's centre.
_SLOT_RADIUS_M: Final = 40.0
_MIN_DETECTION_PROBABILITY: Final = 0.02
_MAX_DETECTION_PROBABILITY: Final = 0.97
_MAX_AGE_FRAMES: Final = 255
_MEMORY, _INDEPENDENCE = range(2)

POSE: Final = np.dtype([("x_m", "f8"), ("y_m", "f8"), ("cosine", "f8"), ("sine", "f8")])
NO_COLUMN: Final = -1


class Geometry(NamedTuple):
    """Where the poles are, and which intersections' slots each can reach."""

    poses: Records  # [pole], POSE
    # [pole, intersection]: the pole's column in the sighting table of that intersection's slots.
    columns: NDArray[np.int64]
    # [age in frames, 2]: the weight of a sighting, and a token's independence of an earlier grant.
    decays: NDArray[np.float64]


def build_geometry(layout: SectorLayout, prior: SensorPrior) -> Geometry:
    """Return the geometry of layout for sensors of the ranges in prior."""
    poses = np.zeros(layout.pole_count, POSE)
    poses["x_m"], poses["y_m"] = layout.pole_xy_m.T
    poses["cosine"], poses["sine"] = (
        np.cos(layout.pole_heading_rad),
        np.sin(layout.pole_heading_rad),
    )
    distances_m = np.linalg.norm(layout.pole_xy_m[:, None] - layout.intersection_xy_m, axis=2)
    is_near = distances_m < max(prior.camera_range_m, prior.radar_range_m) + _SLOT_RADIUS_M
    is_near[np.arange(layout.pole_count), layout.pole_intersection_rows] = True
    ages = np.arange(_MAX_AGE_FRAMES + 1)
    correlations = (1 - prior.repeat_independence) * np.exp(-ages / prior.error_memory_frames)
    decays = np.column_stack([np.exp(-ages / prior.sighting_memory_frames), 1 - correlations])
    return Geometry(poses, np.where(is_near, is_near.cumsum(axis=0) - 1, NO_COLUMN), decays)


@internal_kernel
def _list_targets_in_range(
    indices: NDArray[np.int64],
    pose: Record,
    positions_m: NDArray[np.float64],
    bounds: tuple[int, int],
    prior: SensorPrior,
) -> int:
    """Fill indices with the targets within bounds that a sensor covers, and return their count."""
    count = 0
    for index in range(bounds[0], bounds[1]):
        east_m, north_m = positions_m[index, 0] - pose["x_m"], positions_m[index, 1] - pose["y_m"]
        range_m2, forward_m = (
            east_m**2 + north_m**2,
            pose["cosine"] * east_m + pose["sine"] * north_m,
        )
        is_in_beam = forward_m > prior.radar_half_angle_cosine * math.sqrt(range_m2)
        # Branches on these conditions would often be mispredicted.
        indices[count] = index
        count += (range_m2 < prior.camera_range_m**2) | is_in_beam & (
            range_m2 < prior.radar_range_m**2
        )
    return count


@internal_kernel
def _apply_prior(candidate: Record, pose: Record, target: Record, prior: SensorPrior) -> bool:
    """Set the detection probability and covariance; return whether a detection is plausible."""
    east_m, north_m = target["x_m"] - pose["x_m"], target["y_m"] - pose["y_m"]
    range_m2 = max(east_m**2 + north_m**2, 0.01)
    forward_m = pose["cosine"] * east_m + pose["sine"] * north_m
    candidate["range_m"] = math.sqrt(range_m2)
    is_in_beam = forward_m > prior.radar_half_angle_cosine * candidate["range_m"]
    radar = prior.radar_probability if is_in_beam else 0.0
    small = target["small_probability"]
    camera = (1 - small) * max(1 - range_m2 / prior.camera_range_m**2, 0.0)
    camera += small * max(1 - range_m2 / prior.small_camera_range_m**2, 0.0)
    camera *= prior.camera_probability
    probability = 1 - (1 - camera) * (1 - radar)
    if probability < _MIN_DETECTION_PROBABILITY:
        return False
    candidate["detection_probability"] = probability
    candidate["camera_probability"] = camera / probability

    # Radar gives the better range and the camera the better bearing; average their precisions.
    base_m2 = prior.base_sigma_m**2
    camera_range_m2 = base_m2 + range_m2 * prior.camera_range_sigma_per_m**2
    radial_m2 = probability / (
        radar / prior.radar_range_sigma_m**2 + (probability - radar) / camera_range_m2
    )
    lateral_m2 = probability / (
        camera / (base_m2 + range_m2 * prior.camera_bearing_sigma_rad**2)
        + (probability - camera) / (base_m2 + range_m2 * prior.radar_bearing_sigma_rad**2)
    )
    excess = (radial_m2 - lateral_m2) / range_m2
    candidate["covariance"][0] = lateral_m2 + excess * east_m**2
    candidate["covariance"][1] = excess * east_m * north_m
    candidate["covariance"][2] = lateral_m2 + excess * north_m**2
    return True


@internal_kernel
def _apply_sighting(
    candidate: Record, sighting: Record, frame: int, decays: NDArray[np.float64]
) -> None:
    probability = candidate["detection_probability"]
    memory = decays[min(max(frame - sighting["observed_frame"], 0), _MAX_AGE_FRAMES), _MEMORY]
    probability += memory * (sighting["was_detected"] - probability)
    candidate["detection_probability"] = min(
        max(probability, _MIN_DETECTION_PROBABILITY), _MAX_DETECTION_PROBABILITY
    )
    age = min(max(frame - sighting["granted_frame"], 0), _MAX_AGE_FRAMES)
    candidate["independence"] = decays[age, _INDEPENDENCE]


@kernel
def build_candidates(
    geometry: Geometry,
    arrival_probabilities: NDArray[np.float64],
    targets: Records,
    target_offsets: NDArray[np.int64],
    sightings: Records,
    frame: int,
    prior: SensorPrior,
) -> tuple[Records, NDArray[np.int64]]:
    """Return the candidates grouped by pole, and the groups' offsets."""
    pole_count, intersection_count = geometry.columns.shape
    candidates = np.empty(len(targets) * sightings.shape[1] + 1, CANDIDATE)
    offsets = np.zeros(pole_count + 1, np.int64)
    positions_m, indices = np.empty((len(targets), 2)), np.empty(len(targets), np.int64)
    for index, target in enumerate(targets):
        positions_m[index, 0], positions_m[index, 1] = target["x_m"], target["y_m"]
    count = 0
    for pole, pose in enumerate(geometry.poses):
        for row in range(intersection_count):
            column = geometry.columns[pole, row]
            if column == NO_COLUMN or not arrival_probabilities[pole]:
                continue
            bounds = target_offsets[row], target_offsets[row + 1]
            for rank in range(_list_targets_in_range(indices, pose, positions_m, bounds, prior)):
                index = indices[rank]
                target, candidate = targets[index], candidates[count]
                if not _apply_prior(candidate, pose, target, prior):
                    continue
                count += 1
                candidate["target"], candidate["column"] = index, column
                candidate["rate_index"], candidate["gain"] = NOT_GRANTED, 0
                candidate["independence"], candidate["gain_per_byte_bound"] = 1, np.inf
                sighting = sightings[target["slot"], column]
                if sighting["object_id"] == target["object_id"] and sighting["pole"] == pole:
                    _apply_sighting(candidate, sighting, frame, geometry.decays)
        offsets[pole + 1] = count
    return candidates[:count], offsets
