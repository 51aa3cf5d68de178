"""Decides which episodes were near misses, and gives them the measures of FHWA's SSAM."""

import math
from typing import Final

import numpy as np

from polefuse.constants import BUS
from polefuse.jit import kernel
from polefuse.results.batches import OutcomeBatch
from polefuse.results.row_types import Rows
from polefuse.studies.boxes import classify_conflict, get_speed, measure_encroachment, smooth_box
from polefuse.studies.episodes import LiveHazards, find_episodes
from polefuse.studies.trajectories import Trajectories

# a is the faster motor vehicle. frame has the least time to collision, and x_m and y_m are those of
# the smaller road user then. post_encroachment_time_s is NaN if the two paths do not overlap,
# and below LISTED_PROBABILITY.
CONFLICT: Final = np.dtype(
    [(name, "i8") for name in ("a", "b", "frame", "kind")]
    + [(name, "f8") for name in ("min_time_to_collision_s", "post_encroachment_time_s")]
    + [(name, "f8") for name in ("max_speed_m_s", "relative_speed_m_s", "delta_v_m_s")]
    + [(name, "f8") for name in ("severity", "x_m", "y_m", "probability")]
)
# The log odds that an episode is a conflict, from `python -m benchmarks.study_accuracy --fit`.
_FEATURE_WEIGHTS: Final = np.array(
    [0.0, 1.6, 1.97, -1.54, 0.21, 0.38, 1.86, 1.71, 2.8, -0.37, 0.2, 0.52, 0.2, -0.05]
)
_BIAS: Final = -12.67
# Conflicts are listed from the first probability, and add to expected counts from the second.
LISTED_PROBABILITY, _MIN_PROBABILITY = 0.5, 0.05
_MASSES_KG: Final = np.array([1500.0, 9000.0, 14000.0, 90.0, 75.0])  # by class index
_SEVERITY_TIME_S: Final = 1.0


@kernel
def _describe_episodes(trajectories: Trajectories, episodes: Rows, probabilities: Rows) -> Rows:
    users, samples = trajectories.road_users, trajectories.samples
    conflicts = np.empty(len(episodes), CONFLICT)
    for index, episode in enumerate(episodes):
        conflict, frame, indices = conflicts[index], episode["frame"], (episode["a"], episode["b"])
        ranks = [
            (users[item]["class_index"] <= BUS, get_speed(smooth_box(samples, users[item], frame)))
            for item in indices
        ]
        conflict["a"], conflict["b"] = indices[::-1] if ranks[0] < ranks[1] else indices
        first, second = users[conflict["a"]], users[conflict["b"]]
        a, b = smooth_box(samples, first, frame), smooth_box(samples, second, frame)
        conflict["frame"], conflict["kind"] = frame, classify_conflict(a, b, second["class_index"])
        conflict["min_time_to_collision_s"] = time_s = episode["min_time_to_collision_s"]
        conflict["probability"] = probabilities[index]
        conflict["post_encroachment_time_s"] = (
            measure_encroachment(samples, first, second, frame)
            if probabilities[index] >= LISTED_PROBABILITY
            else math.nan
        )
        conflict["max_speed_m_s"] = episode["max_speed_m_s"]
        conflict["relative_speed_m_s"] = math.hypot(a.vx_m_s - b.vx_m_s, a.vy_m_s - b.vy_m_s)
        masses_kg = _MASSES_KG[first["class_index"]], _MASSES_KG[second["class_index"]]
        conflict["delta_v_m_s"] = conflict["relative_speed_m_s"] * max(masses_kg) / sum(masses_kg)
        conflict["severity"] = conflict["delta_v_m_s"] * math.exp(-time_s / _SEVERITY_TIME_S)
        smaller = a if first["length_m"] < second["length_m"] else b
        conflict["x_m"], conflict["y_m"] = smaller.x_m, smaller.y_m
    return conflicts


def list_episodes(batch: OutcomeBatch, trajectories: Trajectories, frames: range) -> Rows:
    """Return the candidates for conflicts in frames. trajectories are those of batch."""
    live = LiveHazards(batch.frames.repeat(batch.results["hazard_count"]), batch.hazards)
    return find_episodes(trajectories, live, frames.start, frames.stop)


def find_conflicts(batch: OutcomeBatch, trajectories: Trajectories, frames: range) -> Rows:
    """Return the possible near misses in frames, as CONFLICT. trajectories are those of batch."""
    episodes = list_episodes(batch, trajectories, frames)
    log_odds = episodes["features"] @ _FEATURE_WEIGHTS + _BIAS
    probabilities = (1 / (1 + np.exp(-log_odds))).round(2)
    is_kept = probabilities >= _MIN_PROBABILITY
    return _describe_episodes(trajectories, episodes[is_kept], probabilities[is_kept])
