"""Replays an episode through fusion and labels its slots and pairs with the ground truth."""

from functools import partial
from typing import NamedTuple

import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.evaluation.matching import UNMATCHED, match_predictions
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.fusion.slots import ERROR_COUNT, HEADING, VX, VY, X, Y
from tools.fit_fusion.episodes import Episode
from tools.fit_fusion.pair_examples import (
    MATCH_DISTANCE_M,
    label_pairs,
    sample_pairs,
    tabulate_pairs,
)
from tools.fit_fusion.rare_motion import Columns

# Truth ends at 44 m, so a slot further out than this may have an unrecorded object.
LABELLED_RADIUS_M = 42.0
# A confirmed slot still counts as existing at this error, so that its variance can grow.
DRIFT_DISTANCE_M = 4.0
CONFIRMED_EXISTENCE = 0.3
OWNER_CHANGE_PROBABILITY = 0.003
HAZARD_MOTION_WEIGHT = 30.0
MIN_TRACK_PROBABILITY = 0.08
# Without this limit, the few episodes with crowds would supply most examples.
MAX_SLOT_ROWS_PER_EPISODE = 70_000

LABEL_DTYPE = np.dtype(
    [
        *((name, np.float32) for name in ("is_first", "weight", "motion_weight")),
        *((name, np.float32) for name in ("exists", "precision", "class_index", "difficulty")),
        ("errors", np.float32, ERROR_COUNT),  # truth minus filter state
    ]
)


class Examples(NamedTuple):
    """Slot rows are grouped by track and ordered by frame."""

    features: np.ndarray  # [slot row, feature], float16
    baselines: np.ndarray  # [slot row] of BASELINE_DTYPE
    labels: np.ndarray  # [slot row] of LABEL_DTYPE
    pair_features: np.ndarray  # [pair] of PAIR_FEATURE_DTYPE
    pair_labels: np.ndarray  # [pair, PAIR_OUTPUT_COUNT]


def view_as_matrix(records: np.ndarray) -> np.ndarray:
    """Return records whose fields are all float32 as [record, value], without a copy."""
    return records.view(np.float32).reshape(len(records), records.itemsize // 4)


def _convert_truth(episode: Episode, frame: int, origin_xy_m: np.ndarray) -> Columns:
    """Return the frame's distinct true objects in the coordinates of slots."""
    truth = episode.truth_objects[frame]
    rows = np.unique(truth["id"], return_index=True)[1]
    truth = {name: column[rows] for name, column in truth.items()}
    centres_xy_m = episode.layout.intersection_xy_m - origin_xy_m
    centre_x_m, centre_y_m = centres_xy_m[truth["intersection"]].T
    return truth | {"x_m": truth["x_m"] + centre_x_m, "y_m": truth["y_m"] + centre_y_m}


def _match_slots(estimates: np.ndarray, truth: Columns) -> np.ndarray:
    """Return each slot's truth row or UNMATCHED. Confirmed slots of the right class go first."""
    slots = {name: estimates[name] for name in ("x_m", "y_m", "score")}
    slots["class"] = estimates["class_index"]
    matches = np.full(len(estimates), UNMATCHED)
    for needs_class, min_existence, distance_m in (
        (True, CONFIRMED_EXISTENCE, MATCH_DISTANCE_M),
        (False, CONFIRMED_EXISTENCE, MATCH_DISTANCE_M),
        (True, CONFIRMED_EXISTENCE, DRIFT_DISTANCE_M),
        (False, 0, MATCH_DISTANCE_M),
    ):
        rows = np.flatnonzero((matches == UNMATCHED) & (estimates["existence"] >= min_existence))
        truth_rows = np.setdiff1d(np.arange(len(truth["id"])), matches)
        tables = [
            {name: table[name][selected] for name in ("x_m", "y_m")}
            | {"class": needs_class * table["class"][selected]}
            | dict.fromkeys(("intersection", "frame"), 0 * selected)
            for table, selected in ((slots, rows), (truth, truth_rows))
        ]
        tables[0]["score"] = slots["score"][rows]
        found = match_predictions(*tables, (distance_m,))[0].truth_rows
        matches[rows[found != UNMATCHED]] = truth_rows[found[found != UNMATCHED]]
    return matches


def _build_labels(slots: np.ndarray, truth: Columns, matches: np.ndarray) -> np.ndarray:
    truth = {name: column[matches] for name, column in truth.items()}
    state, estimates = slots["state"].T, slots["estimate"]
    labels = np.zeros(len(slots), LABEL_DTYPE)
    labels["weight"] = slots["centre_distance_m"] < LABELLED_RADIUS_M
    labels["exists"], labels["class_index"] = matches != UNMATCHED, truth["class"]
    distance_m = np.hypot(truth["x_m"] - estimates["x_m"], truth["y_m"] - estimates["y_m"])
    labels["precision"] = 0.5 * (distance_m < 1) + 0.5 * (distance_m < 2)
    rotation = slots["cosine"] - 1j * slots["sine"]
    position = rotation * (truth["x_m"] - state[X] + 1j * (truth["y_m"] - state[Y]))
    velocity = truth["velocity_x_m_s"] - state[VX] + 1j * (truth["velocity_y_m_s"] - state[VY])
    velocity *= rotation
    heading = (truth["heading_rad"] - state[HEADING] + np.pi / 2) % np.pi - np.pi / 2
    errors = position.real, position.imag, velocity.real, velocity.imag, heading
    labels["errors"] = np.column_stack(errors) * labels["exists"][:, None]
    # Weighting by true hazards would bias the estimates towards collision courses.
    risk = 0.2 * slots["hazard_proximity"] ** 2 + np.sqrt(slots["hazard_forecast"])
    labels["motion_weight"] = 1 + HAZARD_MOTION_WEIGHT * risk
    is_correct = labels["exists"] * (truth["class"] == estimates["class_index"])
    labels["difficulty"] = abs(estimates["score"] - is_correct * labels["precision"])
    labels["difficulty"] += 4 * slots["hazard_forecast"]
    labels["difficulty"] *= labels["weight"]
    return labels


class LabelledSlots(NamedTuple):
    """The slots of one frame, without deferred clutter."""

    indices: np.ndarray
    slots: np.ndarray
    labels: np.ndarray
    truth_ids: np.ndarray  # [all slots], or UNMATCHED


def label_slots(fusion: SectorFusion, episode: Episode, frame: int) -> LabelledSlots:
    """Match fusion's slots, just after it has fused frame, to the truth."""
    is_ignored = fusion.table.slots["is_deferred"] & (fusion.slots.existence < CONFIRMED_EXISTENCE)
    indices = np.flatnonzero(fusion.slots.is_active & ~is_ignored)
    slots = fusion.table.slots.take(indices)
    truth = _convert_truth(episode, frame, fusion.origin_xy_m)
    matches = _match_slots(slots["estimate"], truth)
    truth_ids = np.full(fusion.slot_count, UNMATCHED)
    truth_ids[indices] = np.where(matches == UNMATCHED, UNMATCHED, truth["id"][matches])
    return LabelledSlots(indices, slots, _build_labels(slots, truth, matches), truth_ids)


def _sample_tracks(
    track_keys: np.ndarray, labels: np.ndarray, generator: np.random.Generator
) -> np.ndarray:
    """Return the rows of an importance sample of whole tracks, and reweight labels for it."""
    _, first_rows, tracks = np.unique(track_keys, return_index=True, return_inverse=True)
    labels["is_first"][first_rows] = 1
    difficulty = np.bincount(tracks, labels["difficulty"]) / np.bincount(tracks)
    probability = np.minimum(MIN_TRACK_PROBABILITY + 2 * difficulty, 1)
    labels["weight"] /= probability[tracks]
    is_kept = generator.random(len(probability)) < probability
    is_kept &= np.bincount(tracks, labels["weight"]) > 0
    rows = np.flatnonzero(is_kept[tracks])
    return rows[np.argsort(generator.permutation(len(is_kept))[tracks[rows]], kind="stable")]


def extract_examples(episode: Episode, bundle: ModelBundle, seed: int) -> Examples:
    """Fuse episode with bundle's current networks, changing the sector's owner at random."""
    generator = np.random.default_rng(seed)
    create_fusion = partial(SectorFusion, episode.layout, bundle, is_recorded=True)
    fusion, owner_count, parts, pair_tables = create_fusion(), 0, [], []
    for frame, batch in enumerate(episode.batches):
        objects = fusion.fuse_frame(*batch).objects
        *columns, _ = label_slots(fusion, episode, frame)
        indices, slots, labels = (column.compress(~columns[1]["is_deferred"]) for column in columns)
        pair_tables.append(tabulate_pairs(fusion, episode))
        parts.append(
            (
                slots["object_id"].astype(np.int64) + (owner_count << 32),
                fusion.pairs["is_kept"].copy(),
                fusion.pair_features.take(np.arange(len(fusion.pairs))),
                view_as_matrix(fusion.recording.features)[indices].astype(np.float16),
                fusion.recording.baselines.take(indices),
                labels,
            )
        )
        if generator.random() < OWNER_CHANGE_PROBABILITY:
            fusion, owner_count = create_fusion(), owner_count + 1
            fusion.seed_slots(frame, objects)
    track_keys, is_kept, pair_features, *columns = map(np.concatenate, zip(*parts, strict=True))
    rows = _sample_tracks(track_keys, columns[-1], generator)
    pair_labels = label_pairs(pair_tables, episode)
    pair_rows = sample_pairs(pair_labels, is_kept, generator)
    return Examples(
        *(column.take(rows[:MAX_SLOT_ROWS_PER_EPISODE], axis=0) for column in columns),
        pair_features.take(pair_rows),
        pair_labels[pair_rows],
    )
